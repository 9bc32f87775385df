//! Measures how long each item takes to reach 99% of the honest nodes, and what those nodes send.

use std::time::Duration;

use foldhash::HashMap;
use nilvara_network::{Action, Event, Frame, PayloadFrame};
use nilvara_types::{ConsensusMessage, PeerId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Vote,
    Block,
    Payload,
    Transaction,
}

pub type ItemKey = (Kind, u64);

pub fn find_message_key(message: &ConsensusMessage) -> Option<ItemKey> {
    match message {
        ConsensusMessage::Vote(vote) => Some((Kind::Vote, vote.nonce())),
        ConsensusMessage::Block(block) => Some((Kind::Block, block.hash().get_prefix())),
        _ => None,
    }
}

struct Progress {
    start_time: Duration,
    node_count: usize,
    latency: Option<Duration>,
}

#[derive(Default)]
pub struct Recorder {
    pub is_measuring: bool,
    pub is_honest: Vec<bool>,
    items: HashMap<ItemKey, Progress>,
    honest_count: usize,
    /// By stream index.
    sent_bytes: [usize; 5],
    key_bytes: usize,
    write_times: HashMap<(PeerId, usize), Duration>,
    write_count: usize,
}

impl Recorder {
    pub fn new(is_honest: Vec<bool>) -> Self {
        Self { honest_count: is_honest.iter().filter(|&&is_honest| is_honest).count(), is_honest, ..Self::default() }
    }

    pub fn record_creation(&mut self, now: Duration, key: ItemKey) {
        if self.is_measuring {
            self.items.insert(key, Progress { start_time: now, node_count: 1, latency: None });
        }
    }

    fn record_arrivals(&mut self, now: Duration, keys: impl IntoIterator<Item = ItemKey>) {
        for key in keys {
            let Some(progress) = self.items.get_mut(&key) else { continue };
            progress.node_count += 1;
            if progress.node_count * 100 >= self.honest_count * 99 {
                progress.latency.get_or_insert(now - progress.start_time);
            }
        }
    }

    pub fn record_action(&mut self, now: Duration, node_index: usize, action: &Action) {
        match action {
            _ if !self.is_honest[node_index] => {}
            Action::Deliver(Event::Messages(messages), _) => {
                self.record_arrivals(now, messages.iter().filter_map(|(_, message)| find_message_key(message)));
            }
            Action::Deliver(Event::Transactions { transactions, .. }, _) => {
                let keys = transactions.iter().map(|item| (Kind::Transaction, item.witness_hash().get_prefix()));
                self.record_arrivals(now, keys);
            }
            Action::Deliver(Event::PayloadComplete { block, .. }, _) => {
                self.record_arrivals(now, [(Kind::Payload, block.get_prefix())]);
            }
            Action::Send(peer, frame) if self.is_measuring => {
                let (stream, byte_count) = (frame.get_stream(), borsh::object_length(frame).unwrap());
                self.sent_bytes[stream.index] += byte_count;
                let previous_time = self.write_times.insert((*peer, stream.channel as usize), now);
                self.write_count += usize::from(previous_time != Some(now));
                if matches!(frame, Frame::Payload(_, PayloadFrame::Keys { .. })) {
                    self.key_bytes += byte_count;
                }
            }
            _ => {}
        }
    }

    pub fn print_report(&self, duration: Duration) {
        for kind in [Kind::Vote, Kind::Transaction, Kind::Block, Kind::Payload] {
            let items = self.items.iter().filter(|(key, _)| key.0 == kind).map(|(_, progress)| progress);
            let convert_latency = |item: &Progress| item.latency.map_or(f64::INFINITY, |time| time.as_millis() as f64);
            let mut latencies: Vec<_> = items.clone().map(convert_latency).collect();
            latencies.sort_by(f64::total_cmp);
            let (count, Some(maximum)) = (latencies.len(), latencies.last()) else { continue };
            let (p50, p99) = (latencies[count / 2], latencies[count * 99 / 100]);
            let arrival_count: usize = items.map(|progress| progress.node_count).sum();
            let percentage = 100.0 * arrival_count as f64 / (count * self.honest_count) as f64;
            println!("{kind:?}: p50 {p50} ms, p99 {p99} ms, max {maximum} ms, {percentage:.3}% of {count} delivered");
        }
        let get_rate = |total: usize| total as f64 / self.honest_count as f64 / duration.as_secs_f64();
        let [votes, blocks, payloads, transactions, _] = self.sent_bytes.map(|bytes| get_rate(bytes) / 1000.0);
        println!(
            "Per node: {:.0} writes/s; kB/s of votes {votes:.0}, blocks {blocks:.0}, \
             transactions {transactions:.0}, payloads {payloads:.0} (keys {:.0})",
            get_rate(self.write_count),
            get_rate(self.key_bytes) / 1000.0
        );
    }
}
