//! Unverified messages: those of the next poll, and those that wait for a block or an epoch.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use nilvara_types::{ChainOperation, ConsensusMessage, PeerId};

use crate::LOCAL_PEER;

/// The limit on the votes and signatures in one peer's deferred messages. Its oldest messages are evicted.
const MAX_DEFERRED_ITEMS: usize = 1 << 15;

#[derive(Default)]
struct DeferredQueue {
    /// With their arrival times.
    messages: VecDeque<(Duration, ConsensusMessage)>,
    item_count: usize,
}

pub(crate) struct Received {
    pub time: Duration,
    pub source: PeerId,
    pub message: ConsensusMessage,
}

#[derive(Default)]
pub(crate) struct Inbox {
    pub ready: Vec<Received>,
    /// One peer cannot displace another's messages.
    deferred: BTreeMap<PeerId, DeferredQueue>,
}

fn count_items(message: &ConsensusMessage) -> usize {
    1 + match message {
        ConsensusMessage::Certificate(certificate) => certificate.signatures.len(),
        ConsensusMessage::Block(block) => {
            let body = block.body();
            let signature_count: usize = body.certificates.iter().map(|certificate| certificate.signatures.len()).sum();
            let signature_count =
                signature_count + body.operations.iter().map(ChainOperation::count_signatures).sum::<usize>();
            body.votes.len() + body.late_votes.len() + body.uncle_headers.len() + signature_count
        }
        ConsensusMessage::Echo(_, echo) => {
            echo.digests.iter().map(|digest| 32 + digest.signers.count_bytes()).sum::<usize>() / 64
        }
        ConsensusMessage::Recovery(message) => message.count_signatures(),
        _ => 0,
    }
}

impl DeferredQueue {
    fn evict_while(&mut self, is_evicted: impl Fn(Duration, usize) -> bool) {
        while let Some((_, message)) = self.messages.pop_front_if(|(time, _)| is_evicted(*time, self.item_count)) {
            self.item_count -= count_items(&message);
        }
    }
}

impl Inbox {
    pub fn defer_message(&mut self, Received { time, source, message }: Received) {
        let queue = self.deferred.entry(source).or_default();
        queue.item_count += count_items(&message);
        queue.messages.push_back((time, message));
        queue.evict_while(|_, item_count| source != LOCAL_PEER && item_count > MAX_DEFERRED_ITEMS);
    }

    /// Makes every deferred message ready, after the arrival of a block or the start of an epoch.
    pub fn release_deferred(&mut self) {
        for (source, queue) in mem::take(&mut self.deferred) {
            self.ready.extend(queue.messages.into_iter().map(|(time, message)| Received { time, source, message }));
        }
    }

    /// Drops the peers' deferred messages that arrived before `oldest_time`.
    pub fn prune_deferred(&mut self, oldest_time: Duration) {
        self.deferred.retain(|source, queue| {
            queue.evict_while(|time, _| *source != LOCAL_PEER && time < oldest_time);
            !queue.messages.is_empty()
        });
    }
}
