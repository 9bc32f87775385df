//! Runs a [`Strategy`] as an [`Engine`], in the simulator or in a node process.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use nilvara_consensus::{
    ConsensusStatus, Effect, Engine, EngineSetup, Input, Keyring, Now, PayloadVerdict, SetupError,
};
use nilvara_types::{Block, ConsensusMessage, Hash, Heartbeat, PeerId, Phase, PublicKey, Statement};

use super::{
    AttackOptions, ChunkDelays,
    delays::{DelayChooser, DelayPolicy},
    participant::{Audience, Participant},
    proposals::{BlockPlan, Proposals, Withholding},
    strategies::create_strategy,
};
use crate::{Attacker, Conditions, Delivery};

/// The longest time between two steps of a strategy.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SEEN_STATEMENT_COUNT: usize = 512;

/// Which of the statements that honest nodes sign the attacker signs too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Signing {
    Nothing,
    /// The commits on its own blocks, which keeps the nodes out of backoff.
    OwnCommits,
    Everything,
}

/// What an attacker does apart from proposing.
#[derive(Clone, Copy)]
pub struct Policy {
    /// Heartbeats and decoy prepares make the honest nodes wait for the attacker's ranks.
    pub sends_heartbeats: bool,
    /// Otherwise its votes appear only in its own blocks.
    pub publishes_votes: bool,
    pub signing: Signing,
    /// Completes the prepare certificates of losing blocks once the tip has passed them, which contests their heights.
    pub contests_heights: bool,
    pub delays: DelayPolicy,
}

impl Policy {
    pub const DEFAULT: Self = Self {
        sends_heartbeats: true,
        publishes_votes: false,
        signing: Signing::Nothing,
        contests_heights: false,
        delays: DelayPolicy::All,
    };
}

/// The attacker's ranks at the height above the tip.
pub struct Ranks {
    /// Its keys among the possible leaders, best first.
    pub keys: Vec<PublicKey>,
    /// How many of `keys` precede every honest leader.
    pub leading_count: usize,
    /// The honest leaders that precede all of `keys`.
    pub better_leaders: Vec<PublicKey>,
    /// The time from the start of the height until the best honest leader is due, while a better payload is fetched.
    pub honest_wait: Duration,
}

impl Ranks {
    pub fn find_leading_key(&self) -> Option<PublicKey> {
        self.keys[..self.leading_count].first().copied()
    }
}

pub trait Strategy: Send {
    fn get_policy(&self) -> Policy;

    /// Called when a height starts.
    fn plan_blocks(&mut self, _participant: &mut Participant, _ranks: &Ranks) -> Vec<BlockPlan> {
        Vec::new()
    }

    /// Returns whether [`Participant::consensus`] gets the message.
    fn observe_message(&mut self, _source: PeerId, _message: &ConsensusMessage) -> bool {
        true
    }

    /// Called with the heartbeat that an honest node in the attacker's position would send.
    fn observe_heartbeat(&mut self, _participant: &mut Participant, _heartbeat: &Heartbeat) {}

    /// Called only by the simulator.
    fn observe_conditions(&mut self, _now: Now, _conditions: &Conditions) {}

    /// Returns the block to mine on. `None` selects a hidden own block, or else the tip.
    fn run_step(&mut self, _participant: &mut Participant) -> Option<Arc<Block>> {
        None
    }
}

/// Runs one strategy. It relays no consensus message.
pub struct AttackEngine {
    participant: Participant,
    strategy: Box<dyn Strategy>,
    proposals: Proposals,
    delays: DelayChooser,
    /// The epoch and height of the last planned round, and whether it was in backoff.
    planned_round: Option<((u64, u64), bool)>,
    /// The recent statements that honest nodes have signed, and those of them that the next step handles.
    seen_statements: BTreeSet<Statement>,
    new_statements: Vec<Statement>,
    last_tip: Hash,
}

impl AttackEngine {
    pub fn new(setup: EngineSetup, now: Now, options: AttackOptions) -> Result<Self, SetupError> {
        Self::from_strategy(setup, now, create_strategy(options.attack, options.account), options.chunk_delays)
    }

    pub(super) fn from_strategy(
        setup: EngineSetup,
        now: Now,
        strategy: Box<dyn Strategy>,
        chunk_delays: ChunkDelays,
    ) -> Result<Self, SetupError> {
        Ok(Self {
            participant: Participant::new(setup, now)?,
            strategy,
            proposals: Proposals::new(chunk_delays),
            delays: DelayChooser::default(),
            planned_round: None,
            seen_statements: BTreeSet::new(),
            new_statements: Vec::new(),
            last_tip: Hash::ZERO,
        })
    }

    /// Polls the honest engine, and passes on what the driver needs to follow the chain.
    fn follow_chain(&mut self, policy: &Policy) -> Duration {
        let (participant, mut effects) = (&mut self.participant, Vec::new());
        let deadline = participant.consensus.poll_effects(participant.now, &mut effects);
        for mut effect in effects {
            // The attacker waives no commit.
            if let Effect::Persist { messages, .. } = &effect
                && let [ConsensusMessage::Heartbeat(heartbeat)] = &messages[..]
            {
                let heartbeat = Arc::new(Heartbeat { has_waiver: false, ..Heartbeat::clone(heartbeat) });
                effect = Effect::Broadcast { message: ConsensusMessage::Heartbeat(heartbeat), source: None };
            }
            match &mut effect {
                Effect::Broadcast { message: ConsensusMessage::Heartbeat(heartbeat), source: None } => {
                    // The copies for the other keys return here once the honest engine has verified them.
                    let index = participant.consensus.pool().checkpoint().table.find_index(&heartbeat.key);
                    if policy.sends_heartbeats && index == participant.consensus.find_signer_index() {
                        for keyring in participant.keyrings.clone().values() {
                            participant
                                .publish_message(&Audience::All, participant.sign_heartbeat(heartbeat, &**keyring));
                        }
                        self.strategy.observe_heartbeat(participant, heartbeat);
                    }
                    continue;
                }
                // Another side of a partition would fetch the candidate, and halt on the certificate that it carries.
                Effect::Send { message: ConsensusMessage::Progress(progress), .. }
                    if policy.signing == Signing::Everything =>
                {
                    progress.candidate = None;
                }
                Effect::Broadcast { message: ConsensusMessage::ReportRequest(_), source: None }
                | Effect::Send { message: ConsensusMessage::Progress(_), .. }
                    if policy.sends_heartbeats => {}
                Effect::Broadcast { .. }
                | Effect::Send { .. }
                | Effect::Mine(_)
                | Effect::ExpectProposal { .. }
                | Effect::CheckOmissions { .. }
                | Effect::BuildPayload(_)
                | Effect::Penalize { .. }
                | Effect::Halt(_) => continue,
                Effect::Persist { messages, .. } => messages.clear(),
                Effect::DiscardBlocks(hashes) => self.proposals.remove_blocks(hashes),
                Effect::CheckPayload { block, .. } => match self.proposals.find_withholding(&block.hash()) {
                    None => {}
                    Some(Withholding::Chunk | Withholding::Payload) => continue,
                    Some(_) => {
                        let input = Input::PayloadChecked { block: block.hash(), verdict: PayloadVerdict::Valid };
                        participant.consensus.handle_input(participant.now, input);
                        continue;
                    }
                },
                _ => {}
            }
            participant.effects.push(effect);
        }
        deadline
    }

    fn plan_round(&mut self) {
        let participant = &mut self.participant;
        let Some(round) = participant.consensus.round() else { return };
        if self.planned_round.replace((round.position, round.is_in_backoff))
            == Some((round.position, round.is_in_backoff))
        {
            return;
        }
        let is_own = |key: &PublicKey| participant.keyrings.contains_key(key);
        let keys = round.leaders().iter().map(|(key, _)| *key);
        let leading_count = keys.clone().take_while(is_own).count();
        let honest_wait = round.get_due_time(leading_count, true) - round.start_time;
        let better_leaders = keys.clone().take_while(|key| !is_own(key)).collect();
        let own_keys = keys.filter(is_own).collect();
        let plans = self
            .strategy
            .plan_blocks(participant, &Ranks { keys: own_keys, leading_count, better_leaders, honest_wait });
        self.proposals.request_blocks(participant, plans);
    }

    fn sign_statements(&mut self, signing: Signing) {
        let participant = &mut self.participant;
        for statement in self.new_statements.drain(..) {
            let is_own = participant
                .tree()
                .find_block(&statement.block)
                .is_some_and(|entry| participant.is_own_block(&entry.block));
            if signing == Signing::Everything
                || (signing == Signing::OwnCommits && is_own && statement.phase == Phase::Commit)
            {
                let is_rival = |other: &Statement| other.height == statement.height && other.block != statement.block;
                let has_rival = signing == Signing::Everything && self.seen_statements.iter().any(is_rival);
                participant.add_count("rival_signatures", has_rival.into());
                match signing == Signing::Everything && !participant.is_current_epoch(&statement) {
                    true => participant.send_signatures(statement),
                    false => participant.publish_signatures(statement),
                }
            }
            while self.seen_statements.len() > MAX_SEEN_STATEMENT_COUNT {
                self.seen_statements.pop_first();
            }
        }
    }

    fn contest_heights(&mut self) {
        let (participant, tree) = (&self.participant, self.participant.tree());
        let heights = (tree.stored().height() + 1).min(tree.tip().height())..tree.tip().height();
        let pool = participant.consensus.pool();
        let losers =
            tree.list_blocks(heights).filter(|entry| !pool.is_certified(entry.epoch, entry.height(), entry.hash()));
        for certificate in Vec::from_iter(losers.filter_map(|entry| participant.complete_certificate(&entry.block))) {
            self.participant.add_count("late_certificates", 1);
            self.participant.publish_message(&Audience::All, ConsensusMessage::Certificate(certificate));
        }
    }
}

impl Engine for AttackEngine {
    fn handle_input(&mut self, now: Now, input: Input) {
        let participant = &mut self.participant;
        participant.now = now;
        match &input {
            Input::VoteMined(vote, _) => return participant.record_vote(*vote),
            Input::PayloadBuilt { request_id, commitment } => {
                return self.proposals.sign_block(participant, *request_id, *commitment);
            }
            Input::PeerConnected(peer) => drop(participant.peer_tips.insert(*peer, Hash::ZERO)),
            Input::PeerDisconnected(peer) => drop(participant.peer_tips.remove(peer)),
            Input::Message { source, message } if !self.strategy.observe_message(*source, message) => return,
            Input::Message { source, message: ConsensusMessage::Vote(vote) } => {
                participant.peer_tips.entry(*source).and_modify(|tip| *tip = vote.parent());
            }
            // A peer answers its own summary with the prepares on its candidate, which the attacker may have missed.
            Input::Message { source, message: ConsensusMessage::Progress(progress) }
                if progress.candidate.is_some() && self.strategy.get_policy().signing == Signing::Everything =>
            {
                let mut progress = progress.clone();
                progress.candidate_signers.fill(0);
                participant.send_message(&Audience::Peer(*source), ConsensusMessage::Progress(progress));
            }
            Input::Message { message: ConsensusMessage::Attestation(attestation), .. } => {
                self.new_statements
                    .extend(Some(attestation.statement).filter(|statement| self.seen_statements.insert(*statement)));
            }
            _ => {}
        }
        participant.consensus.handle_input(now, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        self.participant.now = now;
        let policy = self.strategy.get_policy();
        let deadline = self.follow_chain(&policy);
        let tip = self.participant.tree().tip().hash();
        if std::mem::replace(&mut self.last_tip, tip) != tip
            && policy.sends_heartbeats
            && policy.signing != Signing::Everything
        {
            self.participant.publish_decoy_prepares();
        }
        self.plan_round();
        self.proposals.release_blocks(&mut self.participant);
        self.sign_statements(policy.signing);
        if policy.contests_heights {
            self.contest_heights();
        }
        let (participant, hidden_block) = (&mut self.participant, self.proposals.find_hidden_block());
        if policy.publishes_votes {
            participant.publish_votes(usize::MAX, |_, hash| hidden_block.is_none_or(|block| block.hash() != *hash));
        }
        let parent = self.strategy.run_step(participant);
        let parent = parent.unwrap_or_else(|| hidden_block.unwrap_or(&participant.tree().tip().block).clone());
        participant.mine_on(&parent);
        effects.append(&mut participant.effects);
        deadline.min(now.monotonic + STEP_INTERVAL)
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.participant.consensus.get_status(now)
    }
}

impl Attacker for AttackEngine {
    fn get_counters(&self) -> BTreeMap<&'static str, u64> {
        self.participant.counters.clone()
    }

    fn add_keyring(&mut self, keyring: Arc<dyn Keyring>) {
        self.participant.keyrings.insert(keyring.public_key(), keyring);
    }

    fn get_chunk_delay(&self, block: &Hash) -> Duration {
        self.proposals.get_chunk_delay(block)
    }

    fn observe_conditions(&mut self, now: Now, conditions: &Conditions) {
        self.strategy.observe_conditions(now, conditions);
    }

    fn choose_delay(&mut self, _now: Now, delivery: Delivery) -> Duration {
        if matches!(delivery.message, ConsensusMessage::Heartbeat(_)) {
            self.participant.peer_keys.insert(delivery.recipient, delivery.recipient_key);
        }
        let is_delayed = self.delays.is_delayed(&self.participant, self.strategy.get_policy().delays, delivery);
        self.participant.delay_bound() * u32::from(is_delayed)
    }
}
