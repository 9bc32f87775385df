//! The results of one run, or of several runs together.

use std::{collections::BTreeMap, fmt, time::Duration};

use nilvara_types::{Domain, Hash};
use serde::{Serialize, Serializer, ser::SerializeMap};

/// A ratio that keeps its terms, so that runs can be added. It serializes as the quotient.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Share {
    pub part: u64,
    pub total: u64,
}

impl Share {
    pub fn to_ratio(self) -> f64 {
        self.part as f64 / self.total.max(1) as f64
    }

    pub(crate) fn add_sample(&mut self, is_part: bool, weight: u64) {
        self.add_share(Self { part: u64::from(is_part) * weight, total: weight });
    }

    pub(crate) fn add_share(&mut self, other: Self) {
        self.part += other.part;
        self.total += other.total;
    }
}

impl Serialize for Share {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.to_ratio())
    }
}

/// The number of transfers by submit-to-final time. `Duration::MAX` stands for never.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Latencies(BTreeMap<Duration, u64>);

impl Latencies {
    pub(crate) fn record_latency(&mut self, latency: Duration, count: u32) {
        *self.0.entry(latency).or_default() += u64::from(count);
    }

    /// Returns seconds: infinite if the quantile falls on transfers that never became final, or if there are none.
    pub fn compute_quantile(&self, quantile: f64) -> f64 {
        let mut remaining = quantile * self.0.values().sum::<u64>() as f64;
        let entry = self.0.range(..Duration::MAX).find(|(_, count)| {
            remaining -= **count as f64;
            remaining <= 0.0
        });
        entry.map_or(f64::INFINITY, |(latency, _)| to_seconds(*latency))
    }
}

impl fmt::Debug for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", serde_json::json!(self))
    }
}

impl Serialize for Latencies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            map.serialize_entry(&format!("latency_{name}_seconds"), &self.compute_quantile(quantile))?;
        }
        map.end()
    }
}

/// Truncates to milliseconds.
pub(crate) fn to_seconds(duration: Duration) -> f64 {
    duration.as_millis() as f64 / 1000.0
}

/// `docs/simulator.md` defines each field.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub final_block_count: u64,
    pub conflict_count: u64,
    pub confirmed_block_count: u64,
    pub reverted_confirmation_count: u64,
    pub longest_stall_seconds: f64,
    pub longest_stall_outside_faults_seconds: f64,
    pub longest_recovery_seconds: f64,
    pub longest_censorship_seconds: f64,
    pub attacker_block_share: Share,
    pub attacker_weight_share: Share,
    pub largest_attacker_table_share: f64,
    #[serde(flatten)]
    pub latencies: Latencies,
    pub final_transfer_count: u64,
    pub pending_transfer_count: u64,
    /// Bits over node-microseconds. 0 in the message model.
    pub mean_sent_megabits_per_second: Share,
    pub published_block_count: u64,
    pub honest_penalty_count: u64,
    pub halt_count: u64,
    pub largest_tree_block_count: u64,
    pub withheld_reasons: BTreeMap<String, u64>,
    pub attacker_counters: BTreeMap<&'static str, u64>,
    pub simulated_seconds: f64,
    pub run_count: u64,
    /// The seeds of the runs with a conflict, with a reverted confirmation, and that ended by `stall_timeout`.
    pub conflict_seeds: Vec<u64>,
    pub reverted_seeds: Vec<u64>,
    pub stalled_seeds: Vec<u64>,
    pub longest_stall_seed: u64,
    pub transcript_hash: Hash,
}

fn add_counts<K: Ord>(totals: &mut BTreeMap<K, u64>, counts: BTreeMap<K, u64>) {
    counts.into_iter().for_each(|(key, count)| *totals.entry(key).or_default() += count);
}

impl Report {
    /// Adds the counts and keeps the larger maxima.
    pub fn merge_report(mut self, other: Self) -> Self {
        if other.longest_stall_outside_faults_seconds > self.longest_stall_outside_faults_seconds {
            self.longest_stall_seed = other.longest_stall_seed;
        }
        for (total, count) in [
            (&mut self.final_block_count, other.final_block_count),
            (&mut self.conflict_count, other.conflict_count),
            (&mut self.confirmed_block_count, other.confirmed_block_count),
            (&mut self.reverted_confirmation_count, other.reverted_confirmation_count),
            (&mut self.final_transfer_count, other.final_transfer_count),
            (&mut self.pending_transfer_count, other.pending_transfer_count),
            (&mut self.published_block_count, other.published_block_count),
            (&mut self.honest_penalty_count, other.honest_penalty_count),
            (&mut self.halt_count, other.halt_count),
            (&mut self.run_count, other.run_count),
        ] {
            *total += count;
        }
        for (maximum, value) in [
            (&mut self.longest_stall_seconds, other.longest_stall_seconds),
            (&mut self.longest_stall_outside_faults_seconds, other.longest_stall_outside_faults_seconds),
            (&mut self.longest_recovery_seconds, other.longest_recovery_seconds),
            (&mut self.longest_censorship_seconds, other.longest_censorship_seconds),
            (&mut self.largest_attacker_table_share, other.largest_attacker_table_share),
        ] {
            *maximum = maximum.max(value);
        }
        self.largest_tree_block_count = self.largest_tree_block_count.max(other.largest_tree_block_count);
        self.mean_sent_megabits_per_second.add_share(other.mean_sent_megabits_per_second);
        self.attacker_block_share.add_share(other.attacker_block_share);
        self.attacker_weight_share.add_share(other.attacker_weight_share);
        add_counts(&mut self.latencies.0, other.latencies.0);
        add_counts(&mut self.withheld_reasons, other.withheld_reasons);
        add_counts(&mut self.attacker_counters, other.attacker_counters);
        self.simulated_seconds += other.simulated_seconds;
        self.conflict_seeds.extend(other.conflict_seeds);
        self.reverted_seeds.extend(other.reverted_seeds);
        self.stalled_seeds.extend(other.stalled_seeds);
        self.extend_transcript(other.transcript_hash, [0; 2]);
        self
    }

    pub(crate) fn extend_transcript(&mut self, hash: Hash, values: [u64; 2]) {
        self.transcript_hash = Hash::compute(Domain::Checkpoint, &(self.transcript_hash, hash, values));
    }
}
