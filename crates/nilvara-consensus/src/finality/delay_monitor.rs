//! Measures how much of the signer weight reaches this node within the delay bound.
//!
//! The input is signed heartbeats, because an attacker can mine votes with any timestamp under any key. See
//! `journal/delay-monitor.md`.

use std::time::Duration;

use nilvara_types::{Heartbeat, PendingReason, SignerIndex, SignerTable, is_quorum};

use crate::Now;

/// A signer's latest heartbeat.
#[derive(Clone, Copy)]
struct Sample {
    received_at: Duration,
    timestamp_ms: u64,
    delay: Duration,
    final_height: u64,
    is_signing: bool,
}

/// Sums of signer weight. `timely` is part of `present`, and the next three are parts of `timely`.
#[derive(Clone, Copy, Default)]
pub(super) struct Weights {
    pub total: u128,
    /// Has a recently received heartbeat.
    pub present: u128,
    /// Its latest heartbeat arrived within the delay bound.
    pub timely: u128,
    pub signing: u128,
    /// Reports no final block above this node's.
    pub not_ahead: u128,
    /// Has this node's final block, and does not sign.
    pub waiting: u128,
    /// The final height of this node at the evaluation.
    pub final_height: u64,
}

pub(super) struct DelayMonitor {
    delay_bound: Duration,
    /// By signer index.
    samples: Vec<Option<Sample>>,
    weights: Weights,
    /// Whether a quorum has been present since the start.
    has_had_quorum: bool,
    /// Why the node may not sign, and until when if the cause does not recur.
    suspension: Option<(PendingReason, Duration)>,
    next_evaluation_at: Duration,
}

fn compute_delay(now: Now, heartbeat: &Heartbeat) -> Duration {
    Duration::from_millis(now.wall_ms.saturating_sub(heartbeat.timestamp_ms))
}

impl DelayMonitor {
    pub fn new(now: Now, delay_bound: Duration, table: &SignerTable) -> Self {
        Self {
            delay_bound,
            samples: vec![None; table.signers.len()],
            weights: Weights { total: table.compute_total_weight(), ..Weights::default() },
            has_had_quorum: false,
            suspension: Some((PendingReason::InsufficientSigners, now.monotonic + 2 * delay_bound)),
            next_evaluation_at: now.monotonic,
        }
    }

    pub fn get_heartbeat_interval(&self) -> Duration {
        2 * self.delay_bound
    }

    /// Returns whether `heartbeat` replaces the signer's sample, in which case it is verified and relayed.
    pub fn is_useful(&self, now: Now, signer_index: SignerIndex, heartbeat: &Heartbeat) -> bool {
        let Some(sample) = &self.samples[usize::from(signer_index)] else { return true };
        // An older timestamp that is closer to the local clock comes from a corrected clock.
        let is_newer = heartbeat.timestamp_ms > sample.timestamp_ms
            || heartbeat.timestamp_ms.abs_diff(now.wall_ms) < sample.timestamp_ms.abs_diff(now.wall_ms);
        // Replayed heartbeats must not use up the rate limit of the signer's current ones.
        let ends_lateness = sample.delay > self.delay_bound && compute_delay(now, heartbeat) <= self.delay_bound;
        is_newer && (ends_lateness || now.monotonic >= sample.received_at + self.delay_bound / 2)
    }

    pub fn record_heartbeat(&mut self, now: Now, signer_index: SignerIndex, heartbeat: &Heartbeat) {
        self.samples[usize::from(signer_index)] = Some(Sample {
            received_at: now.monotonic,
            timestamp_ms: heartbeat.timestamp_ms,
            delay: compute_delay(now, heartbeat),
            final_height: heartbeat.final_height,
            is_signing: heartbeat.is_signing,
        });
    }

    /// Carries the samples over to `next_table`. Unless signing is suspended, a new signer counts as timely until its
    /// first heartbeat is overdue, so that an epoch change costs no time.
    pub fn change_table(&mut self, now: Now, table: &SignerTable, next_table: &SignerTable) {
        let assumed_sample = self.suspension.is_none().then_some(Sample {
            received_at: now.monotonic.saturating_sub(self.delay_bound),
            timestamp_ms: 0,
            delay: Duration::ZERO,
            final_height: u64::MAX,
            is_signing: true,
        });
        let find_sample = |key| table.find_index(key).map_or(assumed_sample, |index| self.samples[usize::from(index)]);
        self.samples = next_table.signers.iter().map(|signer| find_sample(&signer.key)).collect();
        self.next_evaluation_at = now.monotonic;
    }

    /// One lost heartbeat is tolerated.
    fn is_present(&self, now: Now, sample: &Sample) -> bool {
        now.monotonic <= sample.received_at + 2 * self.get_heartbeat_interval() + self.delay_bound
    }

    /// Returns each sample that is not overdue, with its signer's weight.
    fn list_present_samples(&self, now: Now, table: &SignerTable) -> impl Iterator<Item = (Sample, u128)> {
        self.samples.iter().zip(&table.signers).filter_map(move |(sample, signer)| {
            Some((sample.filter(|sample| self.is_present(now, sample))?, signer.weight.into()))
        })
    }

    /// Returns by signer index the weight of a signer that is timely and signs, and 0 for any other.
    pub fn list_signing_weights(&self, now: Now, table: &SignerTable) -> Vec<u64> {
        let is_signing =
            |sample: Sample| self.is_present(now, &sample) && sample.delay <= self.delay_bound && sample.is_signing;
        let entries = self.samples.iter().zip(&table.signers);
        entries.map(|(sample, signer)| signer.weight * u64::from(sample.is_some_and(is_signing))).collect()
    }

    /// Updates the weights and the suspension if that is due, and returns when it is due next.
    pub fn evaluate_samples(&mut self, now: Now, table: &SignerTable, final_height: u64) -> Duration {
        if now.monotonic < self.next_evaluation_at {
            return self.next_evaluation_at;
        }
        let mut weights = Weights { total: table.compute_total_weight(), final_height, ..Weights::default() };
        for (sample, weight) in self.list_present_samples(now, table) {
            weights.present += weight;
            if sample.delay <= self.delay_bound {
                weights.timely += weight;
                weights.signing += weight * u128::from(sample.is_signing);
                weights.not_ahead += weight * u128::from(sample.final_height <= final_height);
                weights.waiting += weight * u128::from(!sample.is_signing && sample.final_height == final_height);
            }
        }
        // A lost quorum leaves no anchors, so the next confirmation is at least 2Δ away even without a suspension.
        if self.is_quorum_lost() {
            self.suspension = None;
        }
        self.weights = weights;
        self.has_had_quorum |= is_quorum(weights.present, weights.total);
        if !is_quorum(weights.timely, weights.total) {
            let is_reachable = is_quorum(weights.present, weights.total);
            let reason = if is_reachable { PendingReason::DelayExceeded } else { PendingReason::InsufficientSigners };
            // Confirmation reads the last 2Δ of votes, so the delay bound must have held for that long.
            self.suspension = Some((reason, now.monotonic + 2 * self.delay_bound));
        }
        self.suspension.take_if(|(_, end)| now.monotonic >= *end);
        self.next_evaluation_at = now.monotonic + self.delay_bound / 8;
        self.next_evaluation_at
    }

    pub fn is_quorum_lost(&self) -> bool {
        self.has_had_quorum && !is_quorum(self.weights.present, self.weights.total)
    }

    pub fn get_weights(&self) -> Weights {
        self.weights
    }

    /// Returns why the node may not sign, if it may not.
    pub fn find_suspension_reason(&self) -> Option<PendingReason> {
        self.suspension.map(|(reason, _)| reason)
    }

    /// Returns the delay within which a quorum reaches this node, or `None` if no quorum is present.
    pub fn measure_quorum_delay(&self, now: Now, table: &SignerTable) -> Option<Duration> {
        let mut samples: Vec<_> = self.list_present_samples(now, table).collect();
        samples.sort_unstable_by_key(|(sample, _)| sample.delay);
        let (total_weight, mut weight_sum) = (table.compute_total_weight(), 0);
        samples.into_iter().find_map(|(sample, weight)| {
            weight_sum += weight;
            is_quorum(weight_sum, total_weight).then_some(sample.delay)
        })
    }
}
