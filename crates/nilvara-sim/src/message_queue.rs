//! Messages in transit. Each is stored once, and a delivery costs four bytes.

use std::collections::VecDeque;

use nilvara_types::{ConsensusMessage, PeerId};

/// Counts messages, and wraps around.
pub(crate) type MessageId = u32;

struct Entry {
    source: PeerId,
    message: ConsensusMessage,
    last_tick: u64,
}

pub(crate) struct MessageQueue {
    node_count: usize,
    tick: u64,
    first_id: MessageId,
    entries: VecDeque<Entry>,
    /// Indexed by the ticks from now, and by recipient.
    inboxes: VecDeque<Vec<Vec<MessageId>>>,
}

impl MessageQueue {
    pub fn new(node_count: usize) -> Self {
        let inboxes = VecDeque::from([vec![Vec::new(); node_count]]);
        Self { node_count, tick: 0, first_id: 0, entries: VecDeque::new(), inboxes }
    }

    /// `deliveries` has pairs of a recipient and a delay in ticks.
    pub fn push_message(&mut self, source: PeerId, message: ConsensusMessage, deliveries: &[(usize, usize)]) {
        let Some(max_delay) = deliveries.iter().map(|delivery| delivery.1).max() else { return };
        if self.inboxes.len() <= max_delay {
            self.inboxes.resize(max_delay + 1, vec![Vec::new(); self.node_count]);
        }
        let id = self.first_id.wrapping_add(self.entries.len() as MessageId);
        self.entries.push_back(Entry { source, message, last_tick: self.tick + max_delay as u64 });
        for &(recipient, delay) in deliveries {
            self.inboxes[delay][recipient].push(id);
        }
    }

    /// Returns the messages that reach `recipient` in the current tick.
    pub fn list_arrivals(&self, recipient: usize) -> impl Iterator<Item = (PeerId, &ConsensusMessage)> {
        let entries =
            self.inboxes[0][recipient].iter().map(|id| &self.entries[id.wrapping_sub(self.first_id) as usize]);
        entries.map(|entry| (entry.source, &entry.message))
    }

    pub fn discard_deliveries(&mut self, recipient: usize) {
        self.inboxes.iter_mut().for_each(|inboxes| inboxes[recipient].clear());
    }

    pub fn advance_tick(&mut self) {
        self.inboxes[0].iter_mut().for_each(Vec::clear);
        self.inboxes.rotate_left(1);
        self.tick += 1;
        while self.entries.pop_front_if(|entry| entry.last_tick < self.tick).is_some() {
            self.first_id = self.first_id.wrapping_add(1);
        }
    }
}
