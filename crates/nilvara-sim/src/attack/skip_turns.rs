//! Keeps two branches level at different heights, and keeps each drawn signer off the branch that has its height.
//!
//! If signers named only their tips, the long branch would get no name, and its miners drop those of the short branch.
//! Every honest message is delayed by `Δ`. The attacker forwards one branch earlier to each peer, which selects that peer's
//! tip. It signs no name and no attestation.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{Effect, TreeBlock, finality::draw_tie_break_signer};
use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, PublicKey, Vote};

use super::{
    Delivery, Strategy,
    balance::Balancer,
    participant::{Audience, Participant},
};

/// The indices of the branches.
const LONG: usize = 0;
const SHORT: usize = 1;
/// A peer drops a name that is over this many heights below its tip.
const MAX_NAME_LAG_HEIGHTS: u64 = 8;
/// A peer sees its branch ahead by `k` divided by this.
const MARGIN_DIVISOR: usize = 24;
/// A peer changes its branch, or validates a block, within `Δ` divided by this.
const SWITCH_TIME_DIVISOR: u32 = 10;

/// How soon a peer would take its turn on a branch, in ascending urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TurnRisk {
    /// The peer has no turn, and the branch needs its proposal.
    Leader,
    None,
    /// The peer would extend the short branch, or publish a name that the peers on the long branch drop.
    Minor,
    AdjacentHeight,
    /// The block of its turn has been delayed for this long.
    DelayedBlock(Duration),
    /// That block has a child, so the peer can skip its turn now.
    Skippable,
    OwnProposal,
    Immediate,
}

/// What one peer has received of one branch. The times are those of the first transmission.
#[derive(Default)]
struct BranchView {
    pending_votes: Vec<(Duration, Vote)>,
    pending_blocks: Vec<(Duration, Arc<Block>)>,
    height: u64,
    /// Until then, the branch may end at the height of the peer's turn.
    turn_ends_at: Duration,
}

struct PeerView {
    /// The index of the branch that the peer is meant to vote on.
    side: usize,
    branches: [BranchView; 2],
}

#[derive(Default)]
pub struct SkipTurns {
    /// Creates the forks.
    balancer: Balancer,
    branches: Option<[Hash; 2]>,
    /// The peer that first delivered a vote of each honest miner.
    miner_peers: BTreeMap<PublicKey, PeerId>,
    views: BTreeMap<PublicKey, PeerView>,
    /// Own votes that are the smallest on their parent, and would cost the honest leader a timeout.
    reserved_votes: Vec<Vote>,
}

fn has_turn(participant: &Participant, key: PublicKey, height: u64) -> bool {
    draw_tie_break_signer(participant.consensus.checkpoint(), height) == Some(key)
}

fn find_tips(participant: &Participant, branches: [Hash; 2]) -> [&TreeBlock; 2] {
    let tree = participant.tree();
    branches.map(|branch| participant.find_branch_tip(tree.get_block(&branch).unwrap_or(tree.tip())))
}

impl BranchView {
    fn assess_risk(&self, participant: &Participant, key: PublicKey, tip: &TreeBlock) -> TurnRisk {
        let (now, delay_bound) = (participant.now.monotonic, participant.delay_bound());
        let turn_block = self.pending_blocks.iter().find(|(_, block)| has_turn(participant, key, block.height()));
        let is_proposing = tip.leading_votes().first().is_some_and(|entry| entry.vote.miner() == key)
            && tip.votes().len() * 4 >= participant.quorum_size() * 3;
        let has_next_turn = has_turn(participant, key, tip.height() + 1);
        match turn_block.map(|(sent_at, _)| now - *sent_at) {
            _ if now < self.turn_ends_at => TurnRisk::Immediate,
            Some(age) if age + 2 * delay_bound / SWITCH_TIME_DIVISOR >= delay_bound => TurnRisk::Immediate,
            Some(_) if !has_turn(participant, key, tip.height()) => TurnRisk::Skippable,
            Some(age) => TurnRisk::DelayedBlock(age),
            None if has_next_turn && is_proposing => TurnRisk::OwnProposal,
            // The child of the block of its turn may be held out.
            None if has_next_turn || now < self.turn_ends_at + delay_bound => TurnRisk::AdjacentHeight,
            None if is_proposing => TurnRisk::Leader,
            None => TurnRisk::None,
        }
    }

    /// Removes the votes that have arrived anyway, and further ones on known parents until `hidden_count` remain.
    fn take_votes(&mut self, participant: &Participant, hidden_count: usize) -> Vec<ConsensusMessage> {
        let mut remaining_count = self.pending_votes.len();
        let votes = self.pending_votes.extract_if(.., |(sent_at, vote)| {
            let is_due = *sent_at + participant.delay_bound() <= participant.now.monotonic
                || (remaining_count > hidden_count
                    && self.pending_blocks.iter().all(|(_, block)| block.hash() != vote.parent()));
            remaining_count -= usize::from(is_due);
            is_due
        });
        votes.map(|(_, vote)| ConsensusMessage::Vote(vote)).collect()
    }

    /// Removes the first `min_count` blocks, and those that have arrived anyway.
    fn take_blocks(&mut self, participant: &Participant, key: PublicKey, min_count: usize) -> Vec<ConsensusMessage> {
        let (now, delay_bound) = (participant.now.monotonic, participant.delay_bound());
        let count = min_count.max(self.pending_blocks.partition_point(|(sent_at, _)| *sent_at + delay_bound <= now));
        let old_height = self.height;
        self.height = self.pending_blocks[..count].iter().map(|(_, block)| block.height()).fold(old_height, u64::max);
        if (old_height..=self.height).any(|height| has_turn(participant, key, height)) {
            self.turn_ends_at = now + delay_bound / SWITCH_TIME_DIVISOR;
        }
        self.pending_blocks.drain(..count).map(|(_, block)| ConsensusMessage::Block(block)).collect()
    }
}

impl SkipTurns {
    fn find_side(&self, participant: &Participant, block: Hash) -> Option<usize> {
        self.branches?.iter().position(|branch| participant.tree().is_ancestor(branch, &block))
    }

    /// Returns the views of the branch of `parent` that lack a new message of `author`.
    fn list_recipient_views(
        &mut self,
        participant: &Participant,
        parent: Hash,
        author: PublicKey,
    ) -> impl Iterator<Item = &mut BranchView> {
        let side = self.find_side(participant, parent);
        let views = self.views.iter_mut().filter(move |(key, _)| **key != author);
        views.filter_map(move |(_, view)| Some(&mut view.branches[side?]))
    }

    fn queue_vote(&mut self, participant: &Participant, vote: Vote) {
        for view in self.list_recipient_views(participant, vote.parent(), vote.miner()) {
            view.pending_votes.push((participant.now.monotonic, vote));
        }
    }

    /// Takes over the balancer's fork, if it has one.
    fn adopt_fork(&mut self, participant: &Participant) -> Option<()> {
        let parent = participant.tree().get_best_block(self.balancer.find_fork_height(participant)? - 1)?;
        let mut children = *participant.rank_children(parent).first_chunk::<2>()?;
        // The block with the larger leader vote is held out at first, so it starts the short branch.
        children.sort_by_key(|child| child.block().body().votes[0].hash());
        let blocks = children.map(|child| (participant.now.monotonic, child.block().clone()));
        self.branches = Some(children.map(TreeBlock::hash));
        self.balancer = Balancer::default();
        for (&key, peer) in &self.miner_peers {
            let side = participant.peer_tips.get(peer).and_then(|tip| self.find_side(participant, *tip));
            let branches = blocks.clone().map(|block| BranchView {
                pending_blocks: vec![block],
                height: parent.height(),
                ..Default::default()
            });
            self.views.insert(key, PeerView { side: side.unwrap_or(LONG), branches });
        }
        Some(())
    }

    /// Mines on the short branch's first block, which adds support but no height. Own votes are queued like honest ones.
    fn level_branches(&mut self, participant: &mut Participant, branches: [Hash; 2]) {
        let mut votes = std::mem::take(&mut self.reserved_votes);
        votes.extend(participant.take_hidden_votes());
        for vote in votes {
            let Some(parent) = participant.tree().get_block(&vote.parent()) else { continue };
            let is_smallest = parent.leading_votes().first().is_none_or(|entry| vote.hash() < entry.vote.hash());
            if !is_smallest || vote.parent() == branches[SHORT] {
                participant.publish_message(ConsensusMessage::Vote(vote), Audience::Peers(&[]));
                participant.add_count("released_votes", 1);
                self.queue_vote(participant, vote);
            } else if participant.rank_children(parent).is_empty() {
                self.reserved_votes.push(vote);
            }
        }
        let [long, short] = branches.map(|branch| participant.count_support(&branch));
        let is_short_ahead = short > long + participant.quorum_size() / 4;
        let long_tip = find_tips(participant, branches)[LONG].hash();
        participant.mine_on(if is_short_ahead { long_tip } else { branches[SHORT] });
    }

    /// Assigns each peer the branch with the lower risk. Peers without any level the branches.
    fn assign_sides(&mut self, participant: &Participant, branches: [Hash; 2]) {
        let (tips, table) = (find_tips(participant, branches), &participant.consensus.checkpoint().table);
        let [long, short] = branches.map(|branch| participant.count_support(&branch) as f64);
        let vote_count = participant.parameters().get_vote_rate() * participant.delay_bound().as_secs_f64() / 2.0;
        // A peer's contribution to the long branch's lead after `Δ/2`. Its weight stands for its hash rate.
        let predict_votes = |key: &PublicKey, side: usize| {
            let weight = table.find_index(key).map_or(0, |index| table.signers[usize::from(index)].weight);
            [vote_count, -vote_count][side] * weight as f64 / table.compute_total_weight() as f64
        };
        // The short branch needs a surplus, because the votes on its delayed blocks count for no other peer.
        let (mut lead, mut unassigned) = (long - short + participant.quorum_size() as f64 / 8.0, Vec::new());
        lead += participant.keyrings.keys().map(|key| predict_votes(key, SHORT)).sum::<f64>();
        let drops_short_names = tips[LONG].height() > tips[SHORT].height() + MAX_NAME_LAG_HEIGHTS;
        for (key, view) in &mut self.views {
            let mut risks = [0, 1].map(|side| view.branches[side].assess_risk(participant, *key, tips[side]));
            if risks[SHORT] == TurnRisk::Leader || (drops_short_names && risks[SHORT] != TurnRisk::None) {
                risks[SHORT] = TurnRisk::Minor;
            }
            if risks != [TurnRisk::None; 2] {
                view.side = if risks[SHORT] <= risks[LONG] { SHORT } else { LONG };
            }
            lead += predict_votes(key, view.side);
            unassigned.extend((risks == [TurnRisk::None; 2]).then_some((key, view)));
        }
        for (key, view) in unassigned {
            let votes = predict_votes(key, view.side);
            if (lead - 3.0 * votes).abs() < lead.abs() {
                (view.side, lead) = (1 - view.side, lead - 2.0 * votes);
            }
        }
    }

    /// Shows each peer its branch up to the lighter branch's support, so that it can change its branch at any time.
    fn forward_messages(&mut self, participant: &mut Participant, branches: [Hash; 2]) {
        let supports = branches.map(|branch| participant.count_support(&branch));
        let margin = participant.quorum_size().div_ceil(MARGIN_DIVISOR);
        for (&key, &mut PeerView { side, branches: ref mut views }) in &mut self.views {
            let [own, rival] = views.get_disjoint_mut([side, 1 - side]).expect("side is 0 or 1");
            let (own_support, rival_support) = (supports[side], supports[1 - side]);
            let is_safe = |block: &Block| !has_turn(participant, key, block.height());
            // Delayed blocks keep the short branch short.
            let is_useful = |block: &Block| is_safe(block) && (side == LONG || block.hash() == branches[SHORT]);
            let own_count = own.pending_blocks.iter().take_while(|(_, block)| is_useful(block)).count();
            let mut messages = own.take_blocks(participant, key, own_count);
            messages.extend(rival.take_votes(participant, usize::MAX));
            let visible_rival_support = rival_support.saturating_sub(rival.pending_votes.len());
            let target = own_support.min(rival_support).max(visible_rival_support + margin);
            messages.extend(own.take_votes(participant, own_support.saturating_sub(target)));
            // A rival block reveals the votes that precede it.
            let last_rival_index = rival.pending_blocks.iter().rposition(|(sent_at, block)| {
                let later_count =
                    rival.pending_votes.len() - rival.pending_votes.partition_point(|vote| vote.0 <= *sent_at);
                is_safe(block) && rival_support + own.pending_votes.len() + margin <= own_support + later_count
            });
            messages.extend(rival.take_blocks(participant, key, last_rival_index.map_or(0, |index| index + 1)));
            let peer = self.miner_peers[&key];
            participant.effects.extend(messages.into_iter().map(|message| Effect::Send { peer, message }));
        }
    }
}

impl Strategy for SkipTurns {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        self.balancer.observe_message(source, message);
        match message {
            ConsensusMessage::Vote(vote) if !participant.owns_key(&vote.miner()) => {
                let miner_peer = *self.miner_peers.entry(vote.miner()).or_insert(source);
                if miner_peer == source {
                    self.queue_vote(participant, *vote);
                }
            }
            ConsensusMessage::Block(block) if self.miner_peers.get(&block.header().leader) == Some(&source) => {
                if let Some(side) = self.find_side(participant, block.parent())
                    && let Some(view) = self.views.get_mut(&block.header().leader)
                {
                    view.branches[side].height = block.height();
                }
                for view in self.list_recipient_views(participant, block.parent(), block.header().leader) {
                    view.pending_blocks.push((participant.now.monotonic, block.clone()));
                }
            }
            _ => {}
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let max_lead = participant.parameters().get_vote_rate() * participant.delay_bound().as_secs_f64();
        self.branches.take_if(|branches| {
            let (tree, [long, short]) = (participant.tree(), branches.map(|hash| participant.count_support(&hash)));
            let is_open = branches.iter().all(|branch| tree.is_ancestor(&tree.root().hash(), branch));
            // A forwarded message would join the sides of a partition.
            participant.is_fault_active || !is_open || long.abs_diff(short) > max_lead as usize
        });
        let Some(branches) = self.branches else {
            self.balancer.run_step(participant);
            if !participant.is_fault_active {
                self.adopt_fork(participant);
            }
            return;
        };
        self.level_branches(participant, branches);
        self.assign_sides(participant, branches);
        self.forward_messages(participant, branches);
    }

    fn is_delayed(&self, delivery: Delivery) -> bool {
        self.branches.is_some() || Balancer::is_delayed(delivery)
    }
}
