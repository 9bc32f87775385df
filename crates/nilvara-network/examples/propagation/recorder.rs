//! Measures how long each item takes to reach 99% of the measured nodes, and what those nodes send.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;
use nilvara_network::{Action, ControlFrame, Frame, PayloadFrame};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Vote,
    Transaction,
    Block,
    Payload,
    /// From the proposal to the prepare certificate.
    Prepared,
    /// From the proposal to the commit certificate.
    Committed,
}

pub type ItemKey = (Kind, u64);

struct Progress {
    start_time: Duration,
    node_count: usize,
    latency: Option<Duration>,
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

/// Prints the percentiles of `latencies`, of which `None` counts as infinite.
pub fn print_latencies(name: &str, latencies: impl Iterator<Item = Option<Duration>>) {
    let mut values: Vec<_> = latencies.map(|time| time.map_or(f64::INFINITY, |time| time.as_millis() as f64)).collect();
    values.sort_by(f64::total_cmp);
    let (count, Some(maximum)) = (values.len(), values.last()) else { return };
    println!("{name}: p50 {} ms, p99 {} ms, max {maximum} ms of {count}", values[count / 2], values[count * 99 / 100]);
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
            self.items.insert(key, Progress { start_time: now, node_count: 0, latency: None });
        }
    }

    pub fn record_arrival(&mut self, now: Duration, node_index: usize, key: ItemKey) {
        let Some(progress) = self.items.get_mut(&key).filter(|_| self.is_measured[node_index]) else { return };
        progress.node_count += 1;
        if progress.node_count * 100 >= self.measured_count * 99 {
            progress.latency.get_or_insert(now - progress.start_time);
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
        for kind in [Kind::Vote, Kind::Transaction, Kind::Block, Kind::Payload, Kind::Prepared, Kind::Committed] {
            let items = self.items.iter().filter(|(key, _)| key.0 == kind);
            print_latencies(&format!("{kind:?}"), items.map(|(_, progress)| progress.latency));
        }
        let divisor = 1000.0 * self.measured_count as f64 * duration.as_secs_f64();
        let rates = self.sent_bytes.iter().map(|(name, &bytes)| format!("{name} {:.0}", bytes as f64 / divisor));
        println!("kB/s per node: {}", Vec::from_iter(rates).join(", "));
    }
}
