//! `--network messages`: who receives a message, and when.
//!
//! A broadcast goes from its origin to every reachable node at once, with the delay of the fastest path, so relays cost
//! nothing. Only a message that was sent to single nodes is broadcast on its first relay.

use std::time::Duration;

use foldhash::HashMap;
use nilvara_network::Command;
use nilvara_types::{Attestation, Certificate, ConsensusMessage, Hash, PeerId, Signature, Statement};
use rand::RngExt;

use super::Cluster;
use crate::{DelayMode, Delivery};

/// A node that relays a directly sent message later than this is ignored.
const RELAY_TIMEOUT: Duration = Duration::from_secs(90);
/// Peers can request blocks down to this many heights below the stored height.
const SERVED_HEIGHT_COUNT: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum MessageKey {
    Hash(Hash),
    /// An insecure signature contains the key and the hash of the signed message.
    Signature(Signature),
    Certificate(Statement),
}

fn get_message_key(message: &ConsensusMessage) -> Option<MessageKey> {
    Some(match message {
        ConsensusMessage::Vote(vote) => MessageKey::Hash(vote.hash()),
        ConsensusMessage::Block(block) => MessageKey::Hash(block.hash()),
        ConsensusMessage::Attestation(attestation) => MessageKey::Signature(attestation.signature),
        ConsensusMessage::ReportRequest(request) => MessageKey::Signature(request.signature),
        ConsensusMessage::Heartbeat(heartbeat) => MessageKey::Signature(heartbeat.signature),
        ConsensusMessage::Certificate(certificate) => MessageKey::Certificate(certificate.statement),
        ConsensusMessage::Progress(_) | ConsensusMessage::Recovery(_) | ConsensusMessage::Echo(..) => return None,
    })
}

/// The send time of each message that has reached a side of the partition without a broadcast there.
#[derive(Default)]
pub(super) struct DirectMessages(HashMap<(MessageKey, usize), Duration>);

impl DirectMessages {
    pub fn remove_expired(&mut self, now: Duration) {
        self.0.retain(|_, sent_at| now < *sent_at + RELAY_TIMEOUT);
    }
}

impl Cluster {
    pub(super) fn model_command(&mut self, index: usize, command: Command) {
        if let Command::Broadcast { message: ConsensusMessage::Block(block), .. }
        | Command::FetchPayload { block, .. }
        | Command::PublishPayload { block, .. } = &command
            && self.is_honest(index)
        {
            self.get_process(index).served_blocks.insert(block.hash(), block.clone());
        }
        match command {
            Command::Broadcast { message, source: None } => self.broadcast_message(index, message),
            Command::Broadcast { message, source: Some(_) } => self.relay_message(index, message),
            Command::Send { peer, message } => self.send_message(index, peer.0 as usize, message),
            Command::RequestBlock { hash, peer } => self.request_block(index, &hash, peer),
            Command::FetchPayload { block, .. } => self.fetch_payload(index, block.hash()),
            Command::PublishPayload { block, .. } => self.release_payload(block.hash()),
            Command::Prune { final_height } => {
                self.get_process(index)
                    .served_blocks
                    .retain(|_, block| block.height() + SERVED_HEIGHT_COUNT >= final_height);
            }
            Command::DiscardBlocks(hashes) => {
                self.get_process(index).served_blocks.retain(|hash, _| !hashes.contains(hash))
            }
            _ => {}
        }
    }

    fn get_side(&self, index: usize) -> usize {
        self.conditions.sides.get(index).copied().unwrap_or(0)
    }

    pub(super) fn is_honest(&self, index: usize) -> bool {
        index < self.honest_count
    }

    pub(super) fn can_reach(&self, sender: usize, recipient: usize) -> bool {
        self.nodes[recipient].process.is_some() && self.conditions.is_connected(sender, recipient)
    }

    /// Returns the reachable peers in the message model. The attacker is a peer of every node.
    pub(super) fn list_peers(&self, index: usize) -> Vec<usize> {
        let mut peers = match self.is_honest(index) {
            _ if self.transport.is_some() => return Vec::new(),
            true => {
                Vec::from_iter(self.topology.list_peers(index).iter().copied().filter(|peer| self.is_honest(*peer)))
            }
            false => Vec::from_iter(0..self.honest_count),
        };
        peers.extend((self.honest_count..self.nodes.len()).filter(|attacker| *attacker != index));
        peers.retain(|peer| self.can_reach(index, *peer));
        peers
    }

    pub(super) fn get_extra_delay(&self, sender: usize, recipient: usize) -> Duration {
        let is_honest_link = sender != recipient && self.is_honest(sender.max(recipient));
        if is_honest_link { self.conditions.extra_delay } else { Duration::ZERO }
    }

    /// Returns the longest delay after which `message` is still validated within the delay bound.
    fn compute_delay_limit(&self, message: &ConsensusMessage) -> Duration {
        let check_time = match message {
            ConsensusMessage::Block(block) => self.workload.get_payload(&block.hash()).compute_check_time(),
            _ => Duration::ZERO,
        };
        // A vote is found up to one tick before it is sent.
        self.options.get_delay_bound().saturating_sub(check_time + self.options.tick)
    }

    fn choose_delay(
        &mut self,
        sender: usize,
        recipient: usize,
        message: &ConsensusMessage,
        limit: Duration,
    ) -> Duration {
        let mode = self.options.delay_mode;
        let is_honest_link = self.is_honest(sender.max(recipient));
        let ordinary_delay = match is_honest_link || mode == DelayMode::Ordinary {
            true => self.topology.compute_message_delay(sender, recipient, message),
            false => Duration::ZERO,
        };
        match mode {
            DelayMode::Random if is_honest_link => limit.mul_f64(self.random.random()),
            DelayMode::Maximal if is_honest_link => limit,
            DelayMode::Chosen if is_honest_link && self.honest_count < self.nodes.len() => {
                let recipient_key = self.nodes[recipient].key;
                let node = &mut self.nodes[self.honest_count];
                let now = node.read_clocks(self.now);
                let (sender, recipient) = (PeerId(sender as u64), PeerId(recipient as u64));
                let attacker = node.get_attacker().expect("the attacker never crashes");
                let delay =
                    attacker.choose_delay(now, Delivery { message, sender, recipient, recipient_key, ordinary_delay });
                delay.min(limit.max(ordinary_delay))
            }
            _ => ordinary_delay,
        }
    }

    fn transmit_message(&mut self, sender: usize, recipients: std::ops::Range<usize>, message: ConsensusMessage) {
        match &message {
            ConsensusMessage::Block(block) => self.workload.bind_block(block),
            ConsensusMessage::Attestation(Attestation { statement, .. })
            | ConsensusMessage::Certificate(Certificate { statement, .. })
                if self.conditions.first_dropped_phase.is_some_and(|phase| statement.phase >= phase) =>
            {
                return;
            }
            _ => {}
        }
        let limit = self.compute_delay_limit(&message);
        // Rounding down after a uniform offset is unbiased, and adds jitter of up to one tick.
        let tick_microseconds = self.options.tick.as_micros() as u64;
        let offset = self.random.random_range(0..tick_microseconds);
        self.deliveries.clear();
        for recipient in recipients {
            if recipient != sender && self.can_reach(sender, recipient) {
                let delay =
                    self.choose_delay(sender, recipient, &message, limit) + self.get_extra_delay(sender, recipient);
                let tick_count = (delay.as_micros() as u64 + offset) / tick_microseconds;
                // The attacker runs last in each tick, so only it can receive a message within the tick.
                let tick_count = (tick_count as usize).max(usize::from(self.is_honest(recipient)));
                self.deliveries.push((recipient, tick_count));
            }
        }
        self.queue.push_message(PeerId(sender as u64), message, &self.deliveries);
    }

    fn broadcast_message(&mut self, sender: usize, message: ConsensusMessage) {
        self.transmit_message(sender, 0..self.nodes.len(), message);
    }

    fn send_message(&mut self, sender: usize, recipient: usize, message: ConsensusMessage) {
        if let Some(key) = get_message_key(&message).filter(|_| self.is_honest(recipient)) {
            self.direct_messages.0.insert((key, self.get_side(recipient)), self.now);
        }
        self.transmit_message(sender, recipient..recipient + 1, message);
    }

    fn relay_message(&mut self, sender: usize, message: ConsensusMessage) {
        if !self.direct_messages.0.is_empty()
            && self.is_honest(sender)
            && let Some(key) = get_message_key(&message)
            && self.direct_messages.0.remove(&(key, self.get_side(sender))).is_some()
        {
            self.broadcast_message(sender, message);
        }
    }

    /// Asks `peer` and then the node's other honest peers. The request takes as long as the response.
    fn request_block(&mut self, index: usize, hash: &Hash, peer: Option<PeerId>) {
        let peers = peer.map(|peer| peer.0 as usize).into_iter().chain(self.list_peers(index));
        let response = peers
            .filter(|peer| self.can_reach(index, *peer))
            .find_map(|peer| Some((peer, self.nodes[peer].process.as_ref()?.served_blocks.get(hash)?.clone())));
        if let Some((peer, block)) = response {
            let message = ConsensusMessage::Block(block);
            let delay = self.choose_delay(peer, index, &message, self.compute_delay_limit(&message));
            let input = nilvara_consensus::Input::Message { source: PeerId(peer as u64), message };
            self.schedule_event(
                index,
                2 * (delay + self.get_extra_delay(peer, index)),
                super::LocalEvent::Input(input),
            );
        }
    }
}
