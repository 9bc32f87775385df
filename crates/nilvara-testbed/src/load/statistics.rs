//! Counts and latency distributions, for the whole run and per interval.

use std::{collections::BTreeMap, time::Duration};

use hdrhistogram::Histogram;

use super::{
    plan::{Delivery, Kind, NodeGroup},
    report::{IntervalReport, Latency, LoadReport},
};

/// A distribution in which every expected sample that was not recorded is infinite.
pub(super) struct Distribution {
    microseconds: Histogram<u64>,
    pub expected_count: u64,
}

impl Default for Distribution {
    fn default() -> Self {
        Self { microseconds: Histogram::new(3).expect("3 significant digits are supported"), expected_count: 0 }
    }
}

impl Distribution {
    pub fn record_latency(&mut self, latency: Duration, count: u64) {
        self.microseconds.record_n(latency.as_micros() as u64, count).expect("the histogram resizes itself");
    }

    fn count_samples(&self) -> u64 {
        self.microseconds.len()
    }

    fn get_quantile_seconds(&self, quantile: f64) -> Option<f64> {
        let (rank, sample_count) = ((quantile * self.expected_count as f64).ceil(), self.count_samples() as f64);
        let get_seconds = || self.microseconds.value_at_quantile((rank - 0.5) / sample_count) as f64 / 1e6;
        (1.0..=sample_count).contains(&rank).then(get_seconds)
    }

    fn summarize_latency(&self) -> Latency {
        let [p50_seconds, p99_seconds, max_seconds] =
            [0.5, 0.99, 1.0].map(|quantile| self.get_quantile_seconds(quantile));
        Latency { p50_seconds, p99_seconds, max_seconds }
    }
}

/// What a client learns when its node reports a block final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Observation {
    FinalAtSender,
    FinalAtRecipient,
    /// The last payment of a chain is final at its recipient.
    ChainFinal,
    /// The workload meant the transaction to be rejected, so it has no latency.
    ExpectedRejection,
    /// Counts as an infinite latency.
    UnexpectedRejection,
}

/// The latencies of the clients whose preferred node is selected, also after a failover. Leaves out double spends and
/// overdrafts.
pub(super) struct Selection {
    /// By node index.
    is_selected: Vec<bool>,
    sender_latency: Distribution,
    recipient_latency: Distribution,
}

impl Selection {
    pub fn new(is_selected: Vec<bool>) -> Self {
        Self { is_selected, sender_latency: Distribution::default(), recipient_latency: Distribution::default() }
    }

    /// Returns whether the sender and the recipient are selected.
    pub fn record_submission(&mut self, delivery: &Delivery, transfer_count: u64) -> [bool; 2] {
        let is_selected = |group: NodeGroup| {
            let preferred_index = group.list_candidates(self.is_selected.len()).next();
            delivery.kind == Kind::Normal && preferred_index.is_some_and(|index| self.is_selected[index])
        };
        let flags = [delivery.sender_nodes, delivery.recipient_nodes].map(is_selected);
        self.sender_latency.expected_count += transfer_count * u64::from(flags[0]);
        self.recipient_latency.expected_count += transfer_count * u64::from(flags[1]);
        flags
    }

    pub fn record_observation(&mut self, observation: Observation, latency: Duration, transfer_count: u64) {
        match observation {
            Observation::FinalAtSender => self.sender_latency.record_latency(latency, transfer_count),
            Observation::FinalAtRecipient => self.recipient_latency.record_latency(latency, transfer_count),
            _ => {}
        }
    }
}

#[derive(Default)]
struct Interval {
    counts: IntervalReport,
    latency: Distribution,
}

#[derive(Default)]
pub(super) struct Statistics {
    /// Holds the counters. [`Self::build_report`] adds the derived fields.
    pub counts: LoadReport,
    pub query_latency: Distribution,
    pub chain_latency: Distribution,
    /// With `--report-nodes`.
    pub selection: Option<Selection>,
    /// When the highest final height last increased.
    last_progress_time: Duration,
    sender_latency: Distribution,
    recipient_latency: Distribution,
    interval_duration: Duration,
    intervals: Vec<Interval>,
}

impl Statistics {
    pub fn new(interval_duration: Duration) -> Self {
        Self { interval_duration, ..Self::default() }
    }

    fn get_interval(&mut self, time: Duration) -> &mut Interval {
        let index = time.div_duration_f64(self.interval_duration) as usize;
        if index >= self.intervals.len() {
            self.intervals.resize_with(index + 1, Interval::default);
        }
        &mut self.intervals[index]
    }

    pub fn record_release(&mut self, send_time: Duration, now: Duration, skipped_transfer_count: u64) {
        let lag_seconds = &mut self.counts.max_schedule_lag_seconds;
        *lag_seconds = lag_seconds.max(now.saturating_sub(send_time).as_secs_f64());
        self.counts.skipped_count += skipped_transfer_count;
        self.record_submission(send_time, skipped_transfer_count);
    }

    /// Ends an interval in which no node reported a new final height.
    pub fn end_stall(&mut self, now: Duration) {
        let duration = now.saturating_sub(std::mem::replace(&mut self.last_progress_time, now));
        self.counts.longest_stall_seconds = self.counts.longest_stall_seconds.max(duration.as_secs_f64());
    }

    pub fn record_submission(&mut self, send_time: Duration, transfer_count: u64) {
        self.counts.submitted_count += transfer_count;
        self.counts.pending_count += transfer_count;
        self.sender_latency.expected_count += transfer_count;
        self.recipient_latency.expected_count += transfer_count;
        let interval = self.get_interval(send_time);
        interval.counts.submitted_count += transfer_count;
        interval.latency.expected_count += transfer_count;
    }

    pub fn record_observation(&mut self, observation: Observation, send_time: Duration, time: Duration, count: u64) {
        let latency = time.saturating_sub(send_time);
        match observation {
            Observation::FinalAtRecipient => return self.recipient_latency.record_latency(latency, count),
            Observation::ChainFinal => return self.chain_latency.record_latency(latency, 1),
            Observation::FinalAtSender => {
                self.counts.final_count += count;
                self.sender_latency.record_latency(latency, count);
                self.get_interval(send_time).latency.record_latency(latency, count);
            }
            Observation::ExpectedRejection => {
                self.counts.rejected_count += count;
                self.sender_latency.expected_count -= count;
                self.recipient_latency.expected_count -= count;
                self.get_interval(send_time).latency.expected_count -= count;
            }
            Observation::UnexpectedRejection => {
                self.counts.rejected_count += count;
                self.counts.unexpected_rejection_count += count;
            }
        }
        self.counts.pending_count -= count;
        self.get_interval(time).counts.outcome_count += count;
    }

    pub fn build_report(&self) -> LoadReport {
        let mut backlog_count = 0;
        let timeline = self.intervals.iter().enumerate().map(|(index, interval)| {
            backlog_count =
                (backlog_count + interval.counts.submitted_count).saturating_sub(interval.counts.outcome_count);
            IntervalReport {
                start_seconds: index as f64 * self.interval_duration.as_secs_f64(),
                backlog_count,
                latency: interval.latency.summarize_latency(),
                ..interval.counts
            }
        });
        LoadReport {
            sender: self.sender_latency.summarize_latency(),
            recipient: self.recipient_latency.summarize_latency(),
            selected_sender: self.selection.as_ref().map(|selection| selection.sender_latency.summarize_latency()),
            selected_recipient: self
                .selection
                .as_ref()
                .map(|selection| selection.recipient_latency.summarize_latency()),
            payment_chain: (self.chain_latency.expected_count > 0).then(|| self.chain_latency.summarize_latency()),
            query_count: self.query_latency.count_samples(),
            query_failure_count: self.query_latency.expected_count - self.query_latency.count_samples(),
            query: self.query_latency.summarize_latency(),
            timeline: timeline.collect(),
            ..self.counts.clone()
        }
    }
}

/// Adds `count` to the entry for the JSON name of `key`.
pub(super) fn increase_count(counts: &mut BTreeMap<String, u64>, key: impl serde::Serialize, count: u64) {
    *counts.entry(std::fmt::from_fn(|formatter| key.serialize(formatter)).to_string()).or_default() += count;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_samples_are_infinite() {
        let mut distribution = Distribution { expected_count: 100, ..Distribution::default() };
        distribution.record_latency(Duration::from_millis(1), 98);
        let expected = Latency { p50_seconds: Some(0.001), p99_seconds: None, max_seconds: None };
        assert_eq!(distribution.summarize_latency(), expected);
        distribution.record_latency(Duration::from_millis(2), 1);
        assert_eq!(distribution.summarize_latency(), Latency { p99_seconds: Some(0.002), ..expected });
    }
}
