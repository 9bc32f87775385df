//! Signs rival blocks, prepares and commits, and gives each side of a partition the votes and signatures that it lacks.

use std::collections::{BTreeMap, BTreeSet};

use nilvara_types::{ConsensusMessage, Hash, PeerId, Statement};

use super::{
    Delivery, Strategy,
    participant::{Audience, DraftId, Participant},
    payloads::PayloadSource,
    private_fork::request_double_spend,
};

/// The limit on the remembered pairs of a statement and a peer.
const MAX_ANSWERED_COUNT: usize = 1 << 14;
const MAX_VARIANT_COUNT: usize = 32;
/// How long the attacker mines for one side before it turns to the next.
const MINING_SLICE_MS: u128 = 100;

pub struct Equivocate {
    payloads: PayloadSource,
    drafts: Option<Vec<DraftId>>,
    /// The number of blocks in the last equivocation. Peer `i` got block `i % variant_count`.
    variant_count: u64,
    unanswered: Vec<(Statement, PeerId)>,
    answered: BTreeSet<(Statement, PeerId)>,
    /// The last block that a tie-break has named to each peer.
    named_blocks: BTreeMap<PeerId, Hash>,
}

impl Equivocate {
    pub fn new(payloads: PayloadSource) -> Self {
        let (unanswered, answered, named_blocks) = Default::default();
        Self { payloads, drafts: None, variant_count: 2, unanswered, answered, named_blocks }
    }

    /// Signs two blocks at an even height, and one for each peer at an odd height.
    fn propose_rivals(&mut self, participant: &mut Participant) {
        self.drafts.take_if(|drafts| participant.is_obsolete(drafts[0]));
        // A quorum excludes the votes below its leader's, so further keys need spare votes to lead.
        let awaits_votes = participant.keyrings.len() > 1
            && participant.tree().tip().votes().len() < participant.quorum_size() * 9 / 8;
        // In a partition, a block would show one side's branch to the other.
        if self.drafts.is_none() && !awaits_votes && !participant.triggers.is_partitioned {
            let is_even = (participant.tree().tip().height() + 1).is_multiple_of(2);
            let count = if is_even { 2 } else { participant.peer_tips.len().clamp(2, MAX_VARIANT_COUNT) };
            self.drafts = request_double_spend(participant, &self.payloads, count);
        }
        let is_built = |drafts: &mut Vec<DraftId>| drafts.iter().all(|id| participant.find_block(*id).is_some());
        let Some(drafts) = self.drafts.take_if(is_built) else { return };
        self.variant_count = drafts.len() as u64;
        for (index, id) in (0..).zip(drafts) {
            let peers = Vec::from_iter(
                participant.peer_tips.keys().copied().filter(|peer| peer.0 % self.variant_count == index),
            );
            if let Some(block) = participant.release_block(id, Audience::Peers(&peers)) {
                participant.prepare_and_commit(&block, Audience::Peers(&peers));
            }
        }
        participant.add_count("equivocated_heights", 1);
    }

    /// Names each peer's own tip to it.
    fn use_tie_break_turns(&mut self, participant: &mut Participant) {
        let named_blocks = std::mem::replace(&mut self.named_blocks, participant.peer_tips.clone());
        for (peer, tip) in self.named_blocks.iter().filter(|(peer, tip)| named_blocks.get(peer) != Some(tip)) {
            let height = participant.tree().get_block(tip).map(|block| block.height());
            if let Some(height) = height.filter(|height| participant.has_tie_break_turn(*height)) {
                participant.publish_tie_break(height, *tip, Audience::Peers(&[*peer]));
            }
        }
    }
}

/// Mines on the end of each branch in turn, and sends the votes only to the peers on that branch.
fn vote_on_branches(participant: &mut Participant) {
    let tree = participant.tree();
    let tips: BTreeSet<Hash> =
        participant.peer_tips.values().filter(|tip| tree.get_block(tip).is_some()).copied().collect();
    let is_end = |tip: &&Hash| tips.iter().all(|other| other == *tip || !tree.is_ancestor(tip, other));
    let ends: Vec<Hash> = tips.iter().filter(is_end).copied().collect();
    let slice_index = (participant.now.monotonic.as_millis() / MINING_SLICE_MS) as usize;
    let parent = ends.get(slice_index % ends.len().max(1)).copied().unwrap_or(tree.tip().hash());
    participant.mine_on(parent);
    if ends.len() < 2 && !participant.triggers.is_partitioned {
        participant.release_all_votes();
        return;
    }
    for end in &ends {
        let followers = participant.peer_tips.iter().filter(|(_, tip)| participant.tree().is_ancestor(tip, end));
        let peers: Vec<PeerId> = followers.map(|(peer, _)| *peer).collect();
        let count = participant.release_votes(end, usize::MAX, Audience::Peers(&peers));
        participant.add_count("votes_to_one_side", count);
    }
}

impl Strategy for Equivocate {
    fn observe_message(&mut self, _participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        if let ConsensusMessage::Attestation(attestation) = message
            && self.answered.insert((attestation.statement, source))
        {
            self.unanswered.push((attestation.statement, source));
            if self.answered.len() > MAX_ANSWERED_COUNT {
                self.answered.pop_first();
            }
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        // A node accepts one attestation per signer, height and phase, so each peer gets the one that it supports.
        for (statement, peer) in self.unanswered.drain(..) {
            participant.publish_attestation(statement, Audience::Peers(&[peer]));
        }
        vote_on_branches(participant);
        self.propose_rivals(participant);
        self.use_tie_break_turns(participant);
    }

    fn is_delayed(&self, delivery: Delivery) -> bool {
        delivery.sender.0 % self.variant_count != delivery.recipient.0 % self.variant_count
            || !matches!(delivery.message, ConsensusMessage::Vote(_) | ConsensusMessage::Block(_))
    }

    fn sends_heartbeats(&self) -> bool {
        true
    }
}
