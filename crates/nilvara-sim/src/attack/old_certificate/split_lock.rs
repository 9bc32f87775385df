//! Makes node 0's side of a partition commit a block, while the other signers prepare ever higher on a rival branch.
//!
//! The attacker is silent after the heal. P2 restricts the first side to the committed branch, and P1 forbids the other
//! signers to prepare there until it has grown past their prepares.

use std::time::Duration;

use nilvara_consensus::TreeBlock;
use nilvara_types::{ConsensusMessage, PeerId, Phase, Statement};

use super::{OldCertificate, build_heartbeat};
use crate::attack::{
    Delivery, Strategy,
    participant::{Audience, Participant},
};

#[derive(Default)]
pub struct SplitLock {
    collector: OldCertificate,
    /// The commit that the released certificate allows.
    expected_commit: Option<Statement>,
    is_locked: bool,
    delayed_peers: Vec<PeerId>,
    next_heartbeat_at: Duration,
    /// When to let the other side prepare the named block.
    rival_heartbeat_at: Option<Duration>,
}

fn find_side_tip<'a>(participant: &'a Participant, peers: &[PeerId]) -> Option<&'a TreeBlock> {
    let tips = peers.iter().filter_map(|peer| participant.tree().get_block(&participant.peer_tips[peer]));
    tips.max_by_key(|block| (block.height(), block.votes().len()))
}

fn send_timely_heartbeats(participant: &mut Participant, peers: &[PeerId]) {
    let key = *participant.keyrings.keys().next().expect("the attacker has a key");
    let heartbeat = build_heartbeat(participant, key, participant.now.wall_ms);
    participant.send_heartbeats(heartbeat, Audience::Peers(peers));
}

impl SplitLock {
    /// In an own turn, names the tip of `peers` to both sides, and resumes the signing of the other side.
    fn name_tip(&mut self, participant: &mut Participant, peers: &[PeerId]) -> Option<()> {
        let (tree, tip) = (participant.tree(), find_side_tip(participant, peers)?);
        let (height, hash) = (tip.height(), tip.hash());
        if participant.now.monotonic < self.collector.absent_at || !participant.has_tie_break_turn(height) {
            return None;
        }
        let branch = tree.list_ancestors(tip).take_while(|block| block.height() > tree.final_block().height());
        for block in Vec::from_iter(branch.map(|block| block.block().clone())).into_iter().rev() {
            participant.publish_message(ConsensusMessage::Block(block), Audience::All);
        }
        participant.publish_tie_break(height, hash, Audience::All);
        self.collector.turn_height = height;
        // The other side must validate the branch first, or it prepares its own block at `height`.
        self.rival_heartbeat_at = Some(participant.now.monotonic + participant.delay_bound() / 2);
        self.collector.absent_at = participant.now.monotonic + 6 * participant.delay_bound();
        Some(())
    }

    /// Releases the certificate of the last own turn to `peers`, if it is completable.
    fn release_certificate(&mut self, participant: &mut Participant, peers: &[PeerId]) -> Option<()> {
        let OldCertificate { tallies, turn_height, .. } = &self.collector;
        let (&statement, _) = (tallies.0.iter())
            .find(|(statement, tally)| statement.height == *turn_height && tally.is_completable(participant))?;
        let tip = find_side_tip(participant, peers)?.hash();
        if participant.tree().is_ancestor(&statement.block, &tip) {
            tallies.release_certificate(participant, statement, Audience::Peers(peers));
            self.expected_commit = Some(Statement { phase: Phase::Commit, ..statement });
        }
        Some(())
    }

    fn mine_for_side(&self, participant: &mut Participant, peers: &[PeerId]) -> Option<()> {
        let tip = find_side_tip(participant, peers)?;
        let (hash, awaits_commit) = (tip.hash(), self.expected_commit.is_some() && !self.is_locked);
        // Confirmation needs every vote. At other times, the smallest vote would only cost a leader timeout.
        if awaits_commit || (!participant.is_leader(tip) && tip.votes().len() >= participant.quorum_size() / 4) {
            participant.release_votes(&tip.block().parent(), usize::MAX, Audience::Peers(peers));
        }
        participant.mine_on(hash);
        Some(())
    }
}

impl Strategy for SplitLock {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        match message {
            // Relaying an own heartbeat would let the other side sign.
            ConsensusMessage::Heartbeat(heartbeat) if participant.owns_key(&heartbeat.key) => {}
            ConsensusMessage::Attestation(found) if Some(found.statement) == self.expected_commit => {
                self.is_locked = true;
            }
            _ => self.collector.observe_message(participant, source, message),
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let (sides, now) = (&participant.partition_sides, participant.now.monotonic);
        self.collector.is_partitioned = !sides.is_empty();
        participant.ignores_attestations = !sides.is_empty();
        if sides.is_empty() {
            *self = Self::default();
            // Signers accept names only after the stall timeout.
            self.collector.absent_at = now + 6 * participant.delay_bound();
            return participant.mine_on(participant.tree().tip().hash());
        }
        let (locked_peers, rival_peers): (Vec<_>, Vec<_>) =
            participant.peer_tips.keys().partition(|peer| sides.get(peer.0 as usize) == sides.first());
        self.collector.relay_heartbeats(participant);
        // Until its commit, the first side needs a quorum without interruption, or the named block has no anchor.
        let mut peers = if self.is_locked { &rival_peers } else { &locked_peers };
        if now >= self.next_heartbeat_at {
            self.next_heartbeat_at = now + participant.delay_bound();
            send_timely_heartbeats(participant, peers);
        }
        if self.expected_commit.is_none() {
            self.name_tip(participant, &locked_peers);
            if self.rival_heartbeat_at.take_if(|time| *time <= now).is_some() {
                send_timely_heartbeats(participant, &rival_peers);
            }
            self.release_certificate(participant, &locked_peers);
            // A name must be near the tips of both sides.
            let find_height = |peers: &&Vec<PeerId>| find_side_tip(participant, peers).map(TreeBlock::height);
            peers = std::cmp::min_by_key(&locked_peers, &rival_peers, find_height);
        }
        self.mine_for_side(participant, peers);
        if self.is_locked {
            self.delayed_peers = locked_peers;
        }
    }

    /// The committed branch grows slowly, both before and after the heal.
    fn is_delayed(&self, delivery: Delivery) -> bool {
        self.collector.is_delayed(delivery) || self.delayed_peers.contains(&delivery.recipient)
    }
}
