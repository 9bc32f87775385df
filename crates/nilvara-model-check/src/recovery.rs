//! Checks every interleaving of recoveries (section G) for two final blocks that are not on one chain.
//!
//! It drives the node's [`SigningRules`] and [`RecoveryProposal::is_approved`]. The other model covers the order of single
//! prepares and commits, so here a quorum signs a block in one step. Approvals and restart reports arrive one by one. The
//! faulty signer signs, reports and approves anything, and composes every proposal.

use std::collections::{BTreeMap, HashMap, VecDeque};

use nilvara_consensus::signing::{Listing, Position, SigningRules, Term};
use nilvara_types::{Hash, Pledge, PublicKey, RecoveryProposal, Signer, SignerTable, is_quorum};

const HONEST_COUNT: usize = 3;
/// A block of the model stands for this many heights, so that a restored signer may commit the next one (rule R2).
const HEIGHT_STEP: u64 = 4;
/// The first block closes epoch 0.
const BOUNDARY_HEIGHT: u64 = HEIGHT_STEP;

#[derive(Clone, Copy, Debug)]
pub struct RecoveryModel {
    /// For epochs 0 and 1: the weights of the honest signers, and then that of the faulty one.
    pub weights: [[u64; HONEST_COUNT + 1]; 2],
    /// Otherwise all blocks lie within epoch 0.
    pub has_boundary: bool,
    pub max_block_count: usize,
    /// Whether a block can also stay prepared, without a commit.
    pub has_uncommitted_blocks: bool,
    pub max_proposal_count: usize,
    pub max_begin_counts: [u64; HONEST_COUNT],
    /// Whether signer 0 can return from a copy of its disk, once.
    pub has_restore: bool,
    /// Whether the operators truly confirm the loss of the signers that never begin. Those return and sign at any time.
    /// Signer 0 is restored only after its approval, with or without its `key-state`.
    pub is_confirmed: bool,
    pub weakening: Option<RecoveryWeakening>,
}

/// A deviation from one rule, which must yield a conflict.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RecoveryWeakening {
    /// G1: a stopped signer still gives trusted reports.
    StoppedReports,
    /// G3: approves a proposal with a pledge that it has withdrawn.
    StalePledge,
    /// G3: approves a base below its own commit.
    LowBase,
    /// G4: the pledge of a restored disk, or of a key with an open approval, is binding.
    BindingPledge,
    /// G4: aborts after an approval.
    LateAbort,
    /// G5: over `(1 + f)/2` suffices.
    MajorityThreshold,
    /// G5: operators confirm the loss of signers that are only cut off.
    FalseConfirmation,
    /// G6: a base at a boundary needs the weight only in the epoch that it closes.
    OneTable,
    /// G8: a key that has lost its approval resumes on reports of 60%.
    LostPromise,
}

#[derive(Debug)]
pub struct RecoveryOutcome {
    pub state_count: usize,
    /// The most recoveries that precede a final block.
    pub max_recovery_count: u32,
    /// A shortest sequence of steps that ends with a conflict.
    pub trace: Option<Vec<Step>>,
}

/// Indexes of signers, blocks and proposals. Block 0 is the genesis block.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Sign { signers: u8, parent: u8, is_committed: bool },
    EnterEpoch { signer: usize },
    Begin { signer: usize },
    Abort { signer: usize },
    Approve { signer: usize, proposal: usize },
    Follow { signer: usize, proposal: usize },
    Restore { is_empty: bool, has_promise: bool },
    Report { reporter: usize },
    Resume { block: u8 },
}

/// What the `boundary` of a statement names.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Context {
    last_recovery: Option<u8>,
    /// The block that has closed epoch 0, or 0.
    boundary: u8,
}

/// A prepared block.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Block {
    parent: u8,
    height: u64,
    context: Context,
    is_committed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Proposal {
    previous: Option<u8>,
    base: u8,
    /// The nonce of each honest reporter, and whether its pledge is binding.
    pledges: [Option<(u64, bool)>; HONEST_COUNT],
    approvers: u8,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Node {
    rules: SigningRules,
    context: Context,
    pledge: Option<(u64, bool)>,
    has_approval: bool,
    is_pledge_used: bool,
    begin_count: u64,
    /// The lowest nonce that this disk has drawn since its last recovery.
    first_nonce: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; HONEST_COUNT],
    blocks: Vec<Block>,
    proposals: Vec<Proposal>,
    /// Once signer 0 is restored: the signers that have reported to it, and their highest position.
    reports: Option<(u8, Position)>,
}

fn to_key(index: usize) -> PublicKey {
    PublicKey([index as u8 + 16; 32])
}

/// The faulty signer is in every set.
fn contains_key(signers: u8, key: &PublicKey) -> bool {
    (signers | 1 << HONEST_COUNT) & 1 << (key.0[0] - 16) != 0
}

impl State {
    fn get_block(&self, index: u8) -> Block {
        self.blocks[usize::from(index)]
    }

    fn list_ancestors(&self, index: u8) -> impl Iterator<Item = u8> {
        std::iter::successors(Some(index), |&index| (index > 0).then(|| self.get_block(index).parent))
    }

    fn list_recoveries(&self, last_recovery: Option<u8>) -> impl Iterator<Item = Proposal> {
        let get_proposal = |index: u8| self.proposals[usize::from(index)];
        std::iter::successors(last_recovery.map(get_proposal), move |proposal| proposal.previous.map(get_proposal))
    }

    fn get_term(&self, context: Context) -> Term {
        Term::new(self.list_recoveries(context.last_recovery).count() as u32, (context.boundary > 0).into())
    }

    /// Returns the first block of `context`, and the blocks that it has prepared.
    fn list_blocks(&self, context: Context) -> impl Iterator<Item = u8> {
        let base = self.list_recoveries(context.last_recovery).next().map_or(0, |proposal| proposal.base);
        let start = std::cmp::max_by_key(base, context.boundary, |&index| self.get_block(index).height);
        let prepared = (1..self.blocks.len() as u8).filter(move |&index| self.get_block(index).context == context);
        [start].into_iter().chain(prepared)
    }
}

impl RecoveryModel {
    fn is_weakened(&self, weakening: RecoveryWeakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn get_end_height(&self, context: Context) -> u64 {
        if self.has_boundary && context.boundary == 0 { BOUNDARY_HEIGHT } else { u64::MAX }
    }

    fn cut_at_boundary(&self, state: &State, index: u8, context: Context) -> u8 {
        let is_within = |&index: &u8| state.get_block(index).height <= self.get_end_height(context);
        state.list_ancestors(index).find(is_within).unwrap_or(0)
    }

    fn list_final_blocks(&self, state: &State) -> impl Iterator<Item = (u8, Context)> {
        let committed = (0..).zip(&state.blocks).filter(|(_, block)| block.is_committed);
        committed.map(|(index, block)| (self.cut_at_boundary(state, index, block.context), block.context))
    }

    fn build_table(&self, state: &State, last_recovery: Option<u8>, epoch: usize) -> SignerTable {
        let is_reporter = |index: &usize| {
            let mut recoveries = state.list_recoveries(last_recovery);
            recoveries.all(|proposal| proposal.pledges.get(*index).is_none_or(Option::is_some))
        };
        let to_signer = |index| Signer { key: to_key(index), weight: self.weights[epoch][index] };
        let signers = (0..=HONEST_COUNT).filter(is_reporter).map(to_signer).collect();
        SignerTable { signers, signer_risk: 0.0, bounds: None }
    }

    /// Returns the weight of `signers` with the faulty one, that of the faulty one, and the total.
    fn sum_weights(&self, state: &State, context: Context, signers: u8) -> [u128; 3] {
        let table = self.build_table(state, context.last_recovery, (context.boundary > 0).into());
        [signers, 0, u8::MAX].map(|signers| table.sum_weight(|key| contains_key(signers, key)))
    }

    fn is_complete(&self, state: &State, proposal: Proposal) -> bool {
        let height = if self.has_boundary { state.get_block(proposal.base).height } else { 0 };
        let last_epoch =
            height > BOUNDARY_HEIGHT || (height == BOUNDARY_HEIGHT && !self.is_weakened(RecoveryWeakening::OneTable));
        let pledges = (0..).zip(proposal.pledges.into_iter().chain([Some((0, true))]));
        let to_entry = |(index, pledge): (_, Option<_>)| {
            pledge.map(|(nonce, is_binding)| (to_key(index), Pledge { nonce, is_binding }))
        };
        let reporters = BTreeMap::from_iter(pledges.filter_map(to_entry));
        (usize::from(height > BOUNDARY_HEIGHT)..=last_epoch.into()).all(|epoch| {
            let table = self.build_table(state, proposal.previous, epoch);
            let [weight, faulty_weight, total_weight] =
                [proposal.approvers, 0, u8::MAX].map(|signers| table.sum_weight(|key| contains_key(signers, key)));
            if self.is_weakened(RecoveryWeakening::MajorityThreshold) {
                return 2 * weight > total_weight + faulty_weight && reporters.values().all(|pledge| pledge.is_binding);
            }
            let encoded = RecoveryProposal {
                attacker_share: (faulty_weight * 1_000_000).div_ceil(total_weight) as u32,
                needs_confirmation: self.is_confirmed || self.is_weakened(RecoveryWeakening::FalseConfirmation),
                reporters: reporters.clone(),
                ..RecoveryProposal::default()
            };
            encoded.is_approved(&table, |key| contains_key(proposal.approvers, key))
        })
    }

    fn sign_block(&self, state: &State, signers: u8, parent: u8, is_committed: bool) -> Option<State> {
        let context = state.nodes[signers.trailing_zeros() as usize].context;
        let [weight, faulty_weight, total_weight] = self.sum_weights(state, context, signers);
        let is_final = 3 * weight > total_weight + 3 * faulty_weight;
        (is_quorum(weight, total_weight) && if is_committed { is_final } else { self.has_uncommitted_blocks })
            .then_some(())?;
        state.list_blocks(context).find(|index| *index == parent)?;
        let (mut next, height) = (state.clone(), state.get_block(parent).height + HEIGHT_STEP);
        let hash = Hash([state.blocks.len() as u8; 32]);
        for (_, node) in (0..).zip(&mut next.nodes).filter(|(index, _)| signers & 1 << index != 0) {
            let is_signed = node.context == context
                && node.rules.try_prepare(height, hash)
                && (!is_committed || node.rules.try_commit(height, hash));
            is_signed.then_some(())?;
        }
        next.blocks.push(Block { parent, height, context, is_committed });
        Some(next)
    }

    fn begin_recovery(&self, node: &mut Node) {
        let is_binding =
            (node.rules.state().is_trusted && !node.has_approval) || self.is_weakened(RecoveryWeakening::BindingPledge);
        node.begin_count += 1;
        (node.pledge, node.is_pledge_used) = (Some((node.begin_count, is_binding)), false);
        node.rules.set_stopped(true);
    }

    /// `index` is that of `proposal`, or the next one if it is new.
    fn approve_proposal(&self, state: &State, signer: usize, index: usize, proposal: Proposal) -> Option<State> {
        let node = &state.nodes[signer];
        let has_pledge = proposal.pledges[signer] == node.pledge
            || (self.is_weakened(RecoveryWeakening::StalePledge) && proposal.pledges[signer].is_some());
        let is_justified = |block: u8| {
            let position = (state.get_term(node.context), state.get_block(block).height);
            self.cut_at_boundary(state, block, node.context) == proposal.base
                && (node.rules.may_approve(position) || self.is_weakened(RecoveryWeakening::LowBase))
        };
        let is_allowed = node.pledge.is_some()
            && has_pledge
            && !node.is_pledge_used
            && proposal.previous == node.context.last_recovery
            && state.list_blocks(node.context).any(is_justified);
        is_allowed.then_some(())?;
        let mut state = state.clone();
        state.proposals.extend((index == state.proposals.len()).then_some(proposal));
        state.proposals[index].approvers |= 1 << signer;
        (state.nodes[signer].has_approval, state.nodes[signer].is_pledge_used) = (true, true);
        Some(state)
    }

    fn follow_recovery(&self, state: &State, signer: usize, index: usize) -> Option<State> {
        let proposal = state.proposals[index];
        let (node, base_height) = (&state.nodes[signer], state.get_block(proposal.base).height);
        let is_in_epoch = base_height <= self.get_end_height(node.context)
            && state.list_ancestors(proposal.base).any(|block| block == node.context.boundary);
        (proposal.previous == node.context.last_recovery && is_in_epoch && self.is_complete(state, proposal))
            .then_some(())?;
        let listing = match proposal.pledges[signer] {
            Some((nonce, _)) if nonce >= node.first_nonce => Listing::OwnPledge,
            Some(_) => Listing::OtherPledge,
            None => Listing::Absent,
        };
        let mut next = state.clone();
        let node = &mut next.nodes[signer];
        node.context.last_recovery = Some(index as u8);
        node.rules.enter_recovery(state.get_term(node.context), base_height, listing);
        node.rules.set_stopped(false);
        (node.pledge, node.has_approval, node.first_nonce) = (None, false, node.begin_count + 1);
        Some(next)
    }

    fn add_signer_steps(&self, state: &State, signer: usize, steps: &mut Vec<(Step, Option<State>)>) {
        let node = &state.nodes[signer];
        let edit_node = |edit: &dyn Fn(&mut Node)| {
            let mut next = state.clone();
            edit(&mut next.nodes[signer]);
            Some(next)
        };
        if node.begin_count < self.max_begin_counts[signer] && (node.pledge.is_none() || node.is_pledge_used) {
            steps.push((Step::Begin { signer }, edit_node(&|node| self.begin_recovery(node))));
        }
        if node.pledge.is_some() && (!node.has_approval || self.is_weakened(RecoveryWeakening::LateAbort)) {
            let abort_recovery = |node: &mut Node| {
                (node.pledge, node.has_approval) = (None, false);
                node.rules.set_stopped(false);
            };
            steps.push((Step::Abort { signer }, edit_node(&abort_recovery)));
        }
        for (boundary, context) in self.list_final_blocks(state) {
            let base = state.list_blocks(node.context).next().unwrap_or(0);
            if state.get_block(boundary).height == self.get_end_height(node.context)
                && (context == node.context || boundary == base)
            {
                let enter_epoch = |node: &mut Node| {
                    node.context.boundary = boundary;
                    node.rules.enter_epoch(state.get_term(node.context), BOUNDARY_HEIGHT);
                };
                steps.push((Step::EnterEpoch { signer }, edit_node(&enter_epoch)));
            }
        }
        for proposal in 0..state.proposals.len() {
            steps.push((
                Step::Approve { signer, proposal },
                self.approve_proposal(state, signer, proposal, state.proposals[proposal]),
            ));
            steps.push((Step::Follow { signer, proposal }, self.follow_recovery(state, signer, proposal)));
        }
        let proposal = state.proposals.len();
        let reporter_sets = (0..1_u8 << HONEST_COUNT).filter(|_| proposal < self.max_proposal_count);
        for reporters in reporter_sets.filter(|set| node.pledge.is_some() && set & 1 << signer != 0) {
            let pledges =
                std::array::from_fn(|index| state.nodes[index].pledge.filter(|_| reporters & 1 << index != 0));
            for base in (0..state.blocks.len() as u8)
                .filter(|_| pledges.iter().flatten().count() as u32 == reporters.count_ones())
            {
                let content = Proposal { previous: node.context.last_recovery, base, pledges, approvers: 0 };
                steps.push((
                    Step::Approve { signer, proposal },
                    self.approve_proposal(state, signer, proposal, content),
                ));
            }
        }
    }

    /// Rules R1 and R2 for signer 0.
    fn add_restore_steps(&self, state: &State, steps: &mut Vec<(Step, Option<State>)>) {
        let Some((reporters, highest_report)) = state.reports else {
            let has_approved = state.proposals.iter().any(|proposal| proposal.approvers & 1 != 0);
            // A recovery without a confirmation is safe even if the key has lost its `key-state`.
            let cases = [(false, false), (true, false), (false, true), (true, true)].into_iter();
            for (is_empty, has_promise) in cases.filter(|case| if self.is_confirmed { has_approved } else { !case.1 }) {
                let mut next = State { reports: Some(Default::default()), ..state.clone() };
                let node = &mut next.nodes[0];
                node.rules = SigningRules::new(Some(*node.rules.state()).filter(|_| !is_empty), false);
                (node.context, node.pledge, node.has_approval) = (Context::default(), None, has_promise);
                node.rules.set_stopped(has_promise);
                node.first_nonce = node.begin_count + 1;
                steps.push((Step::Restore { is_empty, has_promise }, Some(next)));
            }
            return;
        };
        let (rules, context) = (&state.nodes[0].rules, state.nodes[0].context);
        if rules.is_resumed() {
            return;
        }
        for (reporter, Node { rules, .. }) in
            (1..).zip(&state.nodes[1..]).filter(|(index, _)| reporters & 1 << index == 0)
        {
            let reports = Some((reporters | 1 << reporter, highest_report.max(rules.get_report_position())));
            let is_trusted = rules.has_trusted_report() || self.is_weakened(RecoveryWeakening::StoppedReports);
            steps.push((Step::Report { reporter }, is_trusted.then(|| State { reports, ..state.clone() })));
        }
        let [weight, faulty_weight, total_weight] = self.sum_weights(state, context, reporters);
        let needs_two_thirds =
            self.is_confirmed && !state.nodes[0].has_approval && !self.is_weakened(RecoveryWeakening::LostPromise);
        let has_reports = 5 * weight >= 3 * total_weight
            && 3 * weight > total_weight + 3 * faulty_weight
            && (!needs_two_thirds || 3 * weight >= 2 * total_weight);
        for block in state.list_blocks(context).filter(|_| has_reports) {
            let (mut next, height) = (state.clone(), state.get_block(block).height);
            next.nodes[0].rules.resume_signing(height, self.get_end_height(context));
            // No block of this model lies at the locked height, which the other model covers.
            next.nodes[0].rules.remove_lock();
            let has_caught_up = (state.get_term(context), height) >= highest_report.max(rules.get_report_position());
            steps.push((Step::Resume { block }, has_caught_up.then_some(next)));
        }
    }

    fn list_steps(&self, state: &State) -> impl Iterator<Item = (Step, State)> + use<> {
        let mut steps = Vec::new();
        for signers in (1..1 << HONEST_COUNT).filter(|_| state.blocks.len() <= self.max_block_count) {
            for parent in 0..state.blocks.len() as u8 {
                steps.extend([false, true].map(|is_committed| {
                    (
                        Step::Sign { signers, parent, is_committed },
                        self.sign_block(state, signers, parent, is_committed),
                    )
                }));
            }
        }
        (0..HONEST_COUNT).for_each(|signer| self.add_signer_steps(state, signer, &mut steps));
        if self.has_restore {
            self.add_restore_steps(state, &mut steps);
        }
        steps.into_iter().filter_map(|(step, next)| Some((step, next?)))
    }

    /// Returns whether two final blocks are rivals.
    fn has_conflict(&self, state: &State) -> bool {
        let blocks = Vec::from_iter(self.list_final_blocks(state).map(|(block, _)| block));
        let extends = |block, ancestor| state.list_ancestors(block).any(|other| other == ancestor);
        blocks.iter().any(|&left| blocks.iter().any(|&right| !extends(left, right) && !extends(right, left)))
    }

    /// Searches breadth-first.
    pub fn check_states(&self) -> RecoveryOutcome {
        let mut rules = SigningRules::new(None, true);
        rules.resume_signing(0, 0);
        let (context, pledge) = (Context::default(), None);
        let node =
            Node { rules, context, pledge, has_approval: false, is_pledge_used: false, begin_count: 0, first_nonce: 1 };
        let nodes = std::array::from_fn(|_| node.clone());
        let first = State { nodes, blocks: vec![Block::default()], proposals: Vec::new(), reports: None };
        // For each state, the index of its predecessor and the step from there.
        let mut origins: Vec<Option<(usize, Step)>> = vec![None];
        let (mut indexes, mut queue) = (HashMap::from([(first.clone(), 0)]), VecDeque::from([(0, first)]));
        let mut max_recovery_count = 0;
        while let Some((index, state)) = queue.pop_front() {
            let terms = self.list_final_blocks(&state).map(|(_, context)| state.get_term(context));
            max_recovery_count = terms.map(Term::get_recovery_count).fold(max_recovery_count, u32::max);
            if self.has_conflict(&state) {
                let steps = std::iter::successors(origins[index], |(previous, _)| origins[*previous]);
                let trace = Vec::from_iter(steps.map(|(_, step)| step)).into_iter().rev().collect();
                return RecoveryOutcome { state_count: origins.len(), max_recovery_count, trace: Some(trace) };
            }
            for (step, next) in self.list_steps(&state) {
                indexes.entry(next).or_insert_with_key(|next| {
                    queue.push_back((origins.len(), next.clone()));
                    origins.push(Some((index, step)));
                    origins.len() - 1
                });
            }
        }
        RecoveryOutcome { state_count: origins.len(), max_recovery_count, trace: None }
    }
}
