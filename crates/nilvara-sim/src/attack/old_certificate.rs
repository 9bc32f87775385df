//! Collects hidden certificates of childless blocks during a partition, and releases them one by one after the heal.
//!
//! The attacker's heartbeats let the sides sign only in its own tie-break turns. In each turn, three quarters of the
//! signers prepare its childless block and the others an honest sibling, so the heal completes no certificate. Each
//! release moves the root to such a block, and P1 forbids all prepares until the chain has regrown to the last turn.
//! If all honest nodes have evicted the block, they wait for it instead, and no further certificate is released.
//!
//! [`SplitLock`] instead releases one certificate during the partition, to one side.

mod split_lock;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use nilvara_consensus::TreeBlock;
use nilvara_types::{ConsensusMessage, Hash, Heartbeat, PeerId, PublicKey, Signature, is_quorum};
pub use split_lock::SplitLock;

use super::{
    Delivery, Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
    prepare_tallies::PrepareTallies,
};

#[derive(Default)]
pub struct OldCertificate {
    tallies: PrepareTallies,
    /// The height of the last released certificate.
    released_height: u64,
    is_partitioned: bool,
    peer_weights: BTreeMap<PeerId, u128>,
    unrelayed_heartbeats: Vec<(PeerId, Heartbeat)>,
    relayed_blocks: BTreeSet<Hash>,
    /// The height of the last own turn for which a block was requested.
    turn_height: u64,
    draft: Option<DraftId>,
    /// When the last own heartbeat expires. Signing resumes at once only after an absence.
    absent_at: Duration,
    /// The heartbeat that suspends the honest signers again, and when to send it.
    late_heartbeat: Option<(Duration, Heartbeat)>,
}

/// Returns the highest honest tip that extends the root. Hold-outs can keep the attacker's own tip lower.
fn find_highest_tip(participant: &Participant) -> &TreeBlock {
    let tree = participant.tree();
    let hashes = participant.peer_tips.values().filter(|hash| tree.is_ancestor(&tree.root().hash(), hash));
    let tips = hashes.filter_map(|hash| tree.get_block(hash));
    tips.max_by_key(|block| (block.height(), block.votes().len())).unwrap_or(tree.tip())
}

fn build_heartbeat(participant: &Participant, key: PublicKey, timestamp_ms: u64) -> Heartbeat {
    let final_height = participant.tree().final_block().height();
    Heartbeat { key, timestamp_ms, final_height, is_signing: true, signature: Signature([0; 64]) }
}

impl OldCertificate {
    /// Gives each side just enough of the other sides' heartbeats that the attacker's own complete a quorum.
    fn relay_heartbeats(&mut self, participant: &mut Participant) {
        let sides = participant.partition_sides.clone();
        let total_weight = participant.consensus.checkpoint().table.compute_total_weight();
        for (source, heartbeat) in self.unrelayed_heartbeats.drain(..) {
            for side in BTreeSet::from_iter(&sides) {
                let is_member = |peer: &PeerId| sides.get(peer.0 as usize) == Some(side);
                let present = self.peer_weights.iter().filter(|(peer, _)| is_member(peer) || **peer < source);
                let weight = present.map(|(_, weight)| weight).sum::<u128>() + participant.compute_own_weight();
                if !is_member(&source) && !is_quorum(weight, total_weight) {
                    let members = Vec::from_iter(participant.peer_tips.keys().copied().filter(is_member));
                    participant.publish_message(ConsensusMessage::Heartbeat(heartbeat), Audience::Peers(&members));
                }
            }
        }
    }

    /// Sends the best chain to all sides, because a signer prepares only validated blocks.
    fn relay_blocks(&mut self, participant: &mut Participant) {
        let tree = participant.tree();
        let ancestors = tree
            .list_ancestors(find_highest_tip(participant))
            .take_while(|block| block.height() > tree.root().height());
        let new_blocks = ancestors.take_while(|block| self.relayed_blocks.insert(block.hash()));
        for block in Vec::from_iter(new_blocks.map(|block| block.block().clone())).into_iter().rev() {
            participant.publish_message(ConsensusMessage::Block(block), Audience::All);
        }
    }

    /// In an own turn, names the tip to a quarter of the peers and an own sibling to the rest, and resumes their signing.
    fn split_signers(&mut self, participant: &mut Participant) -> Option<()> {
        let tip = find_highest_tip(participant).block().clone();
        let is_absent = participant.now.monotonic >= self.absent_at;
        if is_absent && tip.height() > self.turn_height && participant.has_tie_break_turn(tip.height()) {
            self.draft = Some(participant.request_block(tip.parent(), BlockPlan::without_transactions())?);
            self.turn_height = tip.height();
        }
        // The tip's support keeps the miners off the sibling.
        let has_support = participant.count_support(&tip.hash()) >= participant.quorum_size() / 16;
        let id = self.draft.filter(|_| tip.height() == self.turn_height && has_support)?;
        let sibling = participant.release_block(id, Audience::All)?;
        self.draft = None;
        participant.release_all_votes();
        let peers = Vec::from_iter(participant.peer_tips.keys().copied());
        let (majority, minority) = peers.split_at(peers.len() * 3 / 4);
        participant.publish_exclusive_tie_break(&sibling, majority);
        participant.publish_exclusive_tie_break(&tip, minority);
        participant.add_count("split_turns", 1);

        // The timestamp is timely now, and late by the time that peers accept the next heartbeat.
        let timestamp_ms = participant.now.wall_ms - participant.parameters().delay_bound_ms * 3 / 4;
        let heartbeat = build_heartbeat(participant, sibling.header().leader, timestamp_ms);
        participant.broadcast_heartbeats(heartbeat);
        self.absent_at = participant.now.monotonic + 6 * participant.delay_bound();
        let send_at = participant.now.monotonic + participant.delay_bound() * 9 / 16;
        self.late_heartbeat = Some((send_at, Heartbeat { timestamp_ms: timestamp_ms + 1, ..heartbeat }));
        Some(())
    }

    /// Releases the lowest certificate that shortens the chain, once the next height could be prepared.
    fn release_certificate(&mut self, participant: &mut Participant) -> Option<()> {
        let tree = participant.tree();
        let prepared_height = self.tallies.0.keys().next_back()?.height;
        let tip_height = find_highest_tip(participant).height();
        if tip_height < prepared_height || tree.root().height() < self.released_height {
            return None;
        }
        let (&statement, _) = self.tallies.0.iter().find(|(statement, tally)| {
            let is_short = |block| participant.find_branch_tip(block).height() < tip_height;
            tally.is_completable(participant) && tree.get_block(&statement.block).is_none_or(is_short)
        })?;
        self.tallies.release_certificate(participant, statement, Audience::All);
        self.released_height = statement.height;
        Some(())
    }
}

impl Strategy for OldCertificate {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        self.tallies.observe_message(participant, message);
        let table = &participant.consensus.checkpoint().table;
        if let ConsensusMessage::Heartbeat(heartbeat) = message
            && let Some(index) = table.find_index(&heartbeat.key)
        {
            self.peer_weights.insert(source, table.signers[usize::from(index)].weight.into());
            self.unrelayed_heartbeats.push((source, *heartbeat));
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let (root_height, epoch) = (participant.tree().root().height(), participant.consensus.checkpoint().epoch);
        self.tallies.0.retain(|statement, _| statement.epoch == epoch && statement.height > root_height);
        self.is_partitioned = !participant.partition_sides.is_empty();
        participant.ignores_attestations = self.is_partitioned;
        self.relay_heartbeats(participant);
        if let Some((_, heartbeat)) = self.late_heartbeat.take_if(|(time, _)| *time <= participant.now.monotonic) {
            participant.broadcast_heartbeats(heartbeat);
        }
        if self.is_partitioned {
            self.relay_blocks(participant);
            self.split_signers(participant);
        } else {
            self.relayed_blocks.clear();
            self.release_certificate(participant);
        }
        // The smallest vote delays a height by a leader timeout, and other votes accelerate it.
        let tip = find_highest_tip(participant);
        let (hash, is_leader) = (tip.hash(), participant.is_leader(tip));
        if is_leader != self.is_partitioned && tip.votes().len() >= participant.quorum_size() / 4 {
            participant.release_all_votes();
        }
        participant.mine_on(hash);
    }

    /// The chain grows fast during the partition, and regrows slowly.
    fn is_delayed(&self, _delivery: Delivery) -> bool {
        !self.is_partitioned
    }
}
