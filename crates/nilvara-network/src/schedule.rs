//! When gossip goes to the node, and when it is written to the peers.
//!
//! A write costs more than its bytes, and signatures are verified in batches, so gossip moves in cycles. A cycle delivers
//! what has arrived, and flushes once the node has had time to verify that. An item therefore waits for one timer per hop,
//! and on an idle node for none. See `journal/message-delay.md`.
//!
//! Each height waits for prepares, so they are delivered twice per cycle, and flushed at the first poll after their verification.

use std::time::Duration;

use nilvara_config::NetworkConfig;

use crate::context::Context;

/// The time between two polls, and the time that the node gets to answer a delivery.
pub const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The longest time between two polls while the node has no gossip, or cycles are long.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The shortest intervals of votes and of transactions while packets are scarce.
const ECONOMICAL_INTERVALS: [Duration; 2] = [Duration::from_millis(40), Duration::from_millis(70)];
/// How long polls stay frequent after the start of a fetch, or a frame that advances a download.
pub const TRANSFER_TIME: Duration = Duration::from_millis(50);

pub struct Schedule {
    /// Of votes and of transactions.
    intervals: [Duration; 2],
    cycle_time: Duration,
    /// The earliest cycle that includes transactions.
    transaction_cycle_time: Duration,
    /// Present between the delivery of a cycle and its flush.
    flush_time: Option<Duration>,
    includes_transactions: bool,
    transfer_end_time: Duration,
    /// Of the last messages.
    delivery_time: Duration,
}

/// Returns whether packets are scarce.
pub fn is_economical(context: &Context) -> bool {
    context.is_overloaded || context.is_bandwidth_limited() || context.is_self_slow()
}

impl Schedule {
    pub fn new(config: &NetworkConfig) -> Self {
        let (cycle_time, transaction_cycle_time, flush_time, includes_transactions, transfer_end_time, delivery_time) =
            Default::default();
        let intervals = [config.vote_flush_interval, config.transaction_flush_interval];
        Self {
            intervals,
            cycle_time,
            transaction_cycle_time,
            flush_time,
            includes_transactions,
            transfer_end_time,
            delivery_time,
        }
    }

    pub fn record_transfer(&mut self, now: Duration) {
        self.transfer_end_time = now + TRANSFER_TIME;
    }

    pub fn record_delivery(&mut self, now: Duration) {
        self.delivery_time = now;
    }

    pub fn is_prepare_delivery_due(&self, context: &Context) -> bool {
        !is_economical(context) && context.now >= self.delivery_time + self.intervals[0] / 2
    }

    pub fn is_cycle_due(&self, now: Duration) -> bool {
        self.flush_time.is_none() && now >= self.cycle_time
    }

    /// Returns whether the cycle includes transactions.
    pub fn start_cycle(&mut self, context: &mut Context) -> bool {
        let min_intervals = if is_economical(context) { ECONOMICAL_INTERVALS } else { Default::default() };
        let [interval, transaction_interval] = [0, 1].map(|index| self.intervals[index].max(min_intervals[index]));
        (self.cycle_time, self.flush_time) = (context.now + interval, Some(context.now + POLL_INTERVAL));
        context.transaction_interval = transaction_interval;
        self.includes_transactions = context.now >= self.transaction_cycle_time;
        if self.includes_transactions {
            self.transaction_cycle_time = context.now + transaction_interval;
        }
        self.includes_transactions
    }

    /// If the cycle's flush is due, ends the cycle and returns whether it includes transactions. A poll that an urgent
    /// command has caused shortly before that time flushes too.
    pub fn take_flush(&mut self, now: Duration) -> Option<bool> {
        self.flush_time.take_if(|time| now + POLL_INTERVAL / 5 >= *time).map(|_| self.includes_transactions)
    }

    /// Polls between two cycles shorten the wait of a block, which is relayed at once.
    pub fn compute_poll_time(&self, context: &Context) -> Duration {
        let (now, is_active) = (context.now, context.now < self.cycle_time + IDLE_POLL_INTERVAL);
        let is_frequent = now < self.transfer_end_time || is_active && !is_economical(context);
        let poll_time = now + if is_frequent { POLL_INTERVAL } else { IDLE_POLL_INTERVAL };
        self.flush_time
            .or(Some(self.cycle_time).filter(|&time| time > now))
            .map_or(poll_time, |time| time.min(poll_time))
    }
}
