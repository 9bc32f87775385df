//! Measures how long each item takes to reach 50%, 90% and 99% of the measured nodes, and what those nodes send.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;
use nilvara_network::{Action, ControlFrame, Frame, PayloadFrame};
use nilvara_types::Transaction;

const NODE_PERCENTS: [usize; 3] = [50, 90, 99];
/// One transaction in this many is measured.
const SAMPLE_INTERVAL: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Vote,
    Transaction,
    /// A prepare, from its signing.
    Signature,
    Block,
    Payload,
    /// From the proposal to the node's own prepare.
    Signed,
    /// From the proposal to the prepare certificate.
    Prepared,
    /// From the proposal to the commit certificate.
    Committed,
}

pub type ItemKey = (Kind, u64);

pub fn get_transaction_key(transaction: &Transaction) -> Option<ItemKey> {
    let prefix = transaction.witness_hash().get_prefix();
    prefix.is_multiple_of(SAMPLE_INTERVAL).then_some((Kind::Transaction, prefix))
}

struct Progress {
    start_time: Duration,
    node_count: usize,
    /// By [`NODE_PERCENTS`].
    latencies: [Option<Duration>; 3],
}

#[derive(Default)]
pub struct Recorder {
    pub is_measuring: bool,
    /// By node index. Faulty and slow nodes are not measured.
    pub is_measured: Vec<bool>,
    items: HashMap<ItemKey, Progress>,
    measured_count: usize,
    sent_bytes: BTreeMap<&'static str, usize>,
}

/// Formats the median, the 99th percentile and the mean of `latencies` in milliseconds. `None` counts as infinite.
pub fn format_latencies(latencies: impl Iterator<Item = Option<Duration>>) -> String {
    let mut values: Vec<_> = latencies.map(|time| time.map_or(f64::INFINITY, |time| time.as_millis() as f64)).collect();
    values.sort_by(f64::total_cmp);
    let [median, tail] = [50, 99].map(|percent| values.get(values.len() * percent / 100).unwrap_or(&f64::NAN));
    format!("{median:>4} {tail:>4} {:>4.0}", values.iter().sum::<f64>() / values.len() as f64)
}

impl Recorder {
    pub fn new(is_measured: Vec<bool>) -> Self {
        Self {
            measured_count: is_measured.iter().filter(|&&is_measured| is_measured).count(),
            is_measured,
            ..Self::default()
        }
    }

    pub fn record_creation(&mut self, now: Duration, key: ItemKey) {
        if self.is_measuring {
            self.items.insert(key, Progress { start_time: now, node_count: 0, latencies: [None; 3] });
        }
    }

    pub fn record_arrival(&mut self, now: Duration, node_index: usize, key: ItemKey) {
        let Some(progress) = self.items.get_mut(&key).filter(|_| self.is_measured[node_index]) else { return };
        progress.node_count += 1;
        for (latency, percent) in progress.latencies.iter_mut().zip(NODE_PERCENTS) {
            if progress.node_count * 100 >= self.measured_count * percent {
                latency.get_or_insert(now - progress.start_time);
            }
        }
    }

    pub fn record_action(&mut self, node_index: usize, action: &Action) {
        let (Action::Send(_, frame), true) = (action, self.is_measuring && self.is_measured[node_index]) else {
            return;
        };
        let name = match frame {
            Frame::Control(ControlFrame::Votes(_)) => "votes",
            Frame::Control(ControlFrame::Gossip(_)) => "heartbeats",
            Frame::Control(ControlFrame::Signatures(_) | ControlFrame::PushFilter(_)) => "signatures",
            Frame::Control(_) => "other",
            Frame::Block(_) => "blocks and certificates",
            Frame::Payload(_, PayloadFrame::Keys { .. }) => "keys",
            Frame::Payload(..) => "chunks",
            Frame::Transactions(_) | Frame::Sync(_) => "transactions",
        };
        *self.sent_bytes.entry(name).or_default() += borsh::object_length(frame).unwrap();
    }

    pub fn print_report(&self, duration: Duration) {
        println!("The p50, p99 and mean over the items of the time in ms to 50% | 90% | 99% of the nodes");
        for kind in [
            Kind::Vote,
            Kind::Transaction,
            Kind::Signature,
            Kind::Block,
            Kind::Payload,
            Kind::Signed,
            Kind::Prepared,
            Kind::Committed,
        ] {
            let items = self.items.iter().filter(|(key, _)| key.0 == kind).map(|(_, progress)| progress.latencies);
            let cells = [0, 1, 2].map(|index| format_latencies(items.clone().map(|latencies| latencies[index])));
            println!("{:<12} {} of {}", format!("{kind:?}"), cells.join(" | "), items.count());
        }
        let divisor = 1000.0 * self.measured_count as f64 * duration.as_secs_f64();
        let rates = self.sent_bytes.iter().map(|(name, &bytes)| format!("{name} {:.0}", bytes as f64 / divisor));
        println!("kB/s per node: {}", Vec::from_iter(rates).join(", "));
    }
}
