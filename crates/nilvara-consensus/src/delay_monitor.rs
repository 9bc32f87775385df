//! Measures how much of the signer weight reaches this node within the delay bound (rules S4 and F4).
//!
//! The input is signed heartbeats, because an attacker can mine votes with any timestamp under any key. Three rules
//! remove the offset between two wall clocks: no delay is negative, none exceeds the round trip of a nonce, and a signer
//! that stays late while both it and this node find a quorum timely is presumed to have a slow clock, until a round trip
//! exceeds `2Δ`. See `journal/delay-monitor.md`.

use std::time::Duration;

use foldhash::HashMap;
use nilvara_types::{Heartbeat, PendingReason, PublicKey, Signer, SignerTable, is_quorum};

use crate::{Now, timing::Timing};

/// More consecutive late heartbeats than this indicate a slow clock. A slow network suspends the monitor sooner.
const MAX_LATE_COUNT: u8 = 2;

/// Delays of up to `Δ` can bunch this many heartbeats of an honest signer.
const HEARTBEAT_BURST: u32 = 3;

/// A signer's latest heartbeat.
#[derive(Clone, Copy, Default)]
struct Sample {
    arrival_time: Duration,
    /// When the signer's token bucket is full again.
    full_time: Duration,
    instance: u32,
    /// When `instance` replaced another.
    restart_time: Option<Duration>,
    sequence: u32,
    timestamp_ms: u64,
    /// The local clock's estimated lead over the signer's.
    clock_offset_ms: i128,
    /// The part of `clock_offset_ms` that no round trip has confirmed, and that may be delay.
    presumed_offset_ms: i128,
    delay: Duration,
    /// The consecutive late heartbeats without a round trip, during which the signer signed and the monitor was timely.
    late_count: u8,
    /// Whether `instance` has been late from its first heartbeat on, and has answered no request of this node.
    is_unmeasured: bool,
    is_trusted: bool,
    is_signing: bool,
    is_lagging: bool,
    /// When a heartbeat last said that the signer lags, other than just after `return_time`.
    lag_time: Option<Duration>,
    /// When the signer last ended an absence before which it did not lag. All are absent until their first heartbeat.
    return_time: Option<Duration>,
}

/// Sums of signer weight, this node's included.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weights {
    pub total: u128,
    /// Has a recent heartbeat.
    pub present: u128,
    /// Is present, and its latest heartbeat arrived within the delay bound.
    pub timely: u128,
    /// Is timely only with its `presumed_offset_ms`.
    pub presumed_timely: u128,
    /// Is present, and has had neither a timely heartbeat nor a round trip since it started.
    pub unmeasured: u128,
    /// Is timely, and says that it signs.
    pub signing: u128,
    /// Is timely, and says that it signs and lags.
    pub lagging: u128,
    /// Has restarted within the last two heartbeat intervals.
    pub restarted: u128,
    /// Is present, and has recently said that it lags. Excludes this node.
    pub present_lagging: u128,
    /// Has ended an absence within the last two heartbeat intervals, and did not lag before it.
    pub returned: u128,
}

pub(crate) struct DelayMonitor {
    timing: Timing,
    pub key: PublicKey,
    samples: HashMap<PublicKey, Sample>,
    weights: Weights,
    /// This node counts as lagging until then.
    lag_end_time: Duration,
}

impl DelayMonitor {
    pub fn new(timing: Timing, key: PublicKey) -> Self {
        Self { timing, key, samples: HashMap::default(), weights: Weights::default(), lag_end_time: Duration::ZERO }
    }

    pub fn record_own_lag(&mut self, now: Duration) {
        self.lag_end_time = now + self.timing.heartbeat_interval;
    }

    /// Returns whether `heartbeat` replaces its signer's sample, in which case it is verified and relayed.
    pub fn is_useful(&self, now: Now, heartbeat: &Heartbeat) -> bool {
        let Some(sample) = self.samples.get(&heartbeat.key) else { return true };
        // An older timestamp that is closer to the local clock comes from a corrected clock.
        let is_newer = if heartbeat.instance == sample.instance {
            heartbeat.sequence > sample.sequence
        } else {
            heartbeat.timestamp_ms > sample.timestamp_ms
                || self.find_present_sample(now.monotonic, &heartbeat.key).is_none()
                || heartbeat.timestamp_ms.abs_diff(now.wall_ms) < sample.timestamp_ms.abs_diff(now.wall_ms)
        };
        // Replayed heartbeats must not use up the rate limit of the signer's current ones.
        let ends_lateness = !self.is_timely(sample) && self.is_timely(&self.create_sample(now, heartbeat, None));
        is_newer
            && (ends_lateness
                || sample.full_time <= now.monotonic + self.timing.min_heartbeat_interval * HEARTBEAT_BURST)
    }

    /// Returns the part of an apparent `delay_ms` that `round_trip` does not attribute to a clock offset.
    fn limit_delay(&self, delay_ms: i128, round_trip: Option<Duration>) -> i128 {
        let Some(round_trip) = round_trip else { return delay_ms.min(u64::MAX.into()) };
        let [round_trip_ms, bound_ms] = [round_trip, self.timing.delay_bound].map(|time| time.as_millis() as i128);
        if round_trip > 2 * self.timing.delay_bound {
            return delay_ms.min(round_trip_ms);
        }
        // A round trip that two timely messages can explain is no evidence of a late one. The time for which the signer
        // held the nonce is unknown, so an allowance for it would hide as much excess delay. A limit below half of the
        // round trip would turn delay into a clock offset, which hides a later rise.
        delay_ms.min((bound_ms * 3 / 4).clamp(round_trip_ms / 2, round_trip_ms))
    }

    fn create_sample(&self, now: Now, heartbeat: &Heartbeat, round_trip: Option<Duration>) -> Sample {
        let Heartbeat { instance, sequence, timestamp_ms, is_trusted, is_signing, is_lagging, .. } = *heartbeat;
        let previous = self.samples.get(&heartbeat.key).filter(|sample| sample.instance == instance);
        let difference_ms = i128::from(now.wall_ms) - i128::from(timestamp_ms);
        let is_sole_cause = is_signing && self.find_suspension_reason().is_none();
        let late_count = previous.map_or(0, |sample| sample.late_count) * u8::from(is_sole_cause);
        let estimated_delay_ms = (difference_ms - previous.map_or(0, |sample| sample.clock_offset_ms)).max(0);
        let confirmed_offset_ms = previous.map_or(0, |sample| sample.clock_offset_ms - sample.presumed_offset_ms);
        let apparent_delay_ms = (difference_ms - confirmed_offset_ms).max(0);
        let confirmed_delay_ms = self.limit_delay(apparent_delay_ms, round_trip);
        let delay_bound = self.timing.delay_bound;
        let delay_ms = match round_trip {
            Some(duration) if duration > 2 * delay_bound => confirmed_delay_ms,
            // The clocks differ. Presuming the longest hold time makes a delay increase cause a request, not a suspension.
            Some(duration) if apparent_delay_ms > duration.as_millis() as i128 => {
                let transit_time = duration.saturating_sub(self.timing.min_heartbeat_interval);
                estimated_delay_ms.min(transit_time.as_millis() as i128 / 2)
            }
            None if late_count >= MAX_LATE_COUNT => estimated_delay_ms.min((delay_bound / 2).as_millis() as i128),
            _ => estimated_delay_ms.min(confirmed_delay_ms),
        };
        let clock_offset_ms = difference_ms - delay_ms;
        let delay = Duration::from_millis(delay_ms as u64);
        let full_time = self.samples.get(&heartbeat.key).map_or(Duration::ZERO, |sample| sample.full_time);
        let interval = self.timing.min_heartbeat_interval;
        let return_time = self.samples.get(&heartbeat.key).map_or(Some(now.monotonic), |sample| {
            let is_absent = self.find_present_sample(now.monotonic, &heartbeat.key).is_none();
            (is_absent && !self.has_lagged(sample.arrival_time, sample)).then_some(now.monotonic).or(sample.return_time)
        });
        let is_catching_up = return_time.is_some_and(|time| self.is_recent(now.monotonic, time));
        Sample {
            arrival_time: now.monotonic,
            full_time: full_time.clamp(now.monotonic, now.monotonic + interval * HEARTBEAT_BURST) + interval,
            instance,
            restart_time: match previous {
                Some(sample) => sample.restart_time,
                None => self.samples.contains_key(&heartbeat.key).then_some(now.monotonic),
            },
            sequence,
            timestamp_ms,
            clock_offset_ms,
            presumed_offset_ms: confirmed_delay_ms - delay_ms,
            delay,
            late_count: (late_count + 1) * u8::from(is_sole_cause && round_trip.is_none() && delay > delay_bound),
            is_unmeasured: previous.is_none_or(|sample| sample.is_unmeasured)
                && round_trip.is_none()
                && delay > delay_bound,
            is_trusted,
            is_signing,
            is_lagging,
            lag_time: (is_lagging && !is_catching_up)
                .then_some(now.monotonic)
                .or(previous.and_then(|sample| sample.lag_time)),
            return_time,
        }
    }

    /// `round_trip` is the age of this node's nonce in `heartbeat`, if it has one.
    pub fn record_heartbeat(&mut self, now: Now, heartbeat: &Heartbeat, round_trip: Option<Duration>) {
        self.samples.insert(heartbeat.key, self.create_sample(now, heartbeat, round_trip));
    }

    /// While the monitor is timely, a new signer counts as timely until its first heartbeat is overdue, so that an epoch
    /// change costs no time.
    pub fn change_table(&mut self, now: Duration, table: &SignerTable, next_table: &SignerTable) {
        self.samples.retain(|key, _| next_table.find_index(key).is_some());
        if self.find_suspension_reason().is_none() {
            let sample = Sample { arrival_time: now.saturating_sub(self.timing.delay_bound), ..Sample::default() };
            let new_signers = next_table.signers.iter().filter(|signer| table.find_index(&signer.key).is_none());
            self.samples.extend(new_signers.map(|signer| (signer.key, sample)));
        }
    }

    fn is_timely(&self, sample: &Sample) -> bool {
        sample.delay <= self.timing.delay_bound
    }

    fn is_presumed_timely(&self, sample: &Sample) -> bool {
        let margin = self.timing.delay_bound.checked_sub(sample.delay);
        margin.is_some_and(|margin| sample.presumed_offset_ms > margin.as_millis() as i128)
    }

    /// Returns the sample of `key` unless it is overdue. One lost heartbeat is tolerated.
    fn find_present_sample(&self, now: Duration, key: &PublicKey) -> Option<Sample> {
        if *key == self.key {
            return Some(Sample { is_signing: true, is_lagging: now < self.lag_end_time, ..Sample::default() });
        }
        let timeout = 2 * self.timing.heartbeat_interval + self.timing.delay_bound;
        self.samples.get(key).copied().filter(|sample| now <= sample.arrival_time + timeout)
    }

    fn list_present_samples(&self, now: Duration, table: &SignerTable) -> impl Iterator<Item = (Sample, u128)> {
        let weigh = move |signer: &Signer| Some((self.find_present_sample(now, &signer.key)?, signer.weight.into()));
        table.signers.iter().filter_map(weigh)
    }

    pub fn is_present(&self, now: Duration, key: &PublicKey) -> bool {
        self.find_present_sample(now, key).is_some()
    }

    /// Returns whether another node with `key` is timely and says that it signs.
    pub fn is_signing(&self, now: Duration, key: &PublicKey) -> bool {
        self.find_present_sample(now, key).is_some_and(|sample| sample.is_signing && self.is_timely(&sample))
    }

    pub fn is_lagging(&self, now: Duration, key: &PublicKey) -> bool {
        self.find_present_sample(now, key).is_some_and(|sample| sample.is_lagging)
    }

    /// Returns whether the node with `key` lags while a quorum does not (rule L2). See `journal/lagging-leaders.md`.
    pub fn is_abstaining(&self, now: Duration, key: &PublicKey) -> bool {
        self.is_lagging(now, key) && is_quorum(self.weights.signing - self.weights.lagging, self.weights.total)
    }

    fn is_recent(&self, now: Duration, time: Duration) -> bool {
        now < time + 2 * self.timing.heartbeat_interval
    }

    fn has_lagged(&self, now: Duration, sample: &Sample) -> bool {
        sample.lag_time.is_some_and(|time| now < time + self.timing.backoff_timeout)
    }

    /// Returns whether another node with `key` is present and says that its disk is trusted.
    pub fn is_trusted(&self, now: Duration, key: &PublicKey) -> bool {
        self.find_present_sample(now, key).is_some_and(|sample| sample.is_trusted)
    }

    pub fn update_weights(&mut self, now: Duration, table: &SignerTable) {
        let mut weights = Weights { total: table.compute_total_weight(), ..Weights::default() };
        for (sample, weight) in self.list_present_samples(now, table) {
            weights.present += weight;
            let is_recent = |time| self.is_recent(now, time);
            weights.restarted += weight * u128::from(sample.restart_time.is_some_and(is_recent));
            weights.returned += weight * u128::from(sample.return_time.is_some_and(is_recent));
            weights.present_lagging += weight * u128::from(self.has_lagged(now, &sample));
            weights.timely += weight * u128::from(self.is_timely(&sample));
            weights.presumed_timely += weight * u128::from(self.is_presumed_timely(&sample));
            weights.unmeasured += weight * u128::from(sample.is_unmeasured);
            let signing_weight = weight * u128::from(self.is_timely(&sample) && sample.is_signing);
            weights.signing += signing_weight;
            weights.lagging += signing_weight * u128::from(sample.is_lagging);
        }
        self.weights = weights;
    }

    pub fn weights(&self) -> Weights {
        self.weights
    }

    /// Returns why the node may neither sign nor finalize, if it may not.
    pub fn find_suspension_reason(&self) -> Option<PendingReason> {
        let Weights { total, present, timely, .. } = self.weights;
        match (is_quorum(timely, total), is_quorum(present, total)) {
            (true, _) => None,
            (false, true) => Some(PendingReason::DelayExceeded),
            (false, false) => Some(PendingReason::InsufficientSigners),
        }
    }

    /// Returns whether the quorum is timely only with clock offsets that a round trip must confirm.
    pub fn is_quorum_presumed(&self) -> bool {
        let Weights { total, timely, presumed_timely, .. } = self.weights;
        is_quorum(timely, total) && !is_quorum(timely - presumed_timely, total)
    }

    /// Returns whether a quorum may be timely once the clock offsets of the signers that have just started are known.
    pub fn is_quorum_unmeasured(&self) -> bool {
        let Weights { total, timely, unmeasured, .. } = self.weights;
        !is_quorum(timely, total) && is_quorum(timely + unmeasured, total)
    }

    /// Returns the delay within which a quorum reaches this node, or `None` if no quorum is present.
    pub fn measure_quorum_delay(&self, now: Duration, table: &SignerTable) -> Option<Duration> {
        self.measure_delay(now, table, |weight| is_quorum(weight, self.weights.total))
    }

    /// Returns the delay within which over half of the weight reaches this node, or `None` if less is present.
    pub fn measure_median_delay(&self, now: Duration, table: &SignerTable) -> Option<Duration> {
        self.measure_delay(now, table, |weight| 2 * weight > self.weights.total)
    }

    /// Returns the delay within which a sufficient weight reaches this node.
    fn measure_delay(
        &self,
        now: Duration,
        table: &SignerTable,
        is_sufficient: impl Fn(u128) -> bool,
    ) -> Option<Duration> {
        let mut samples: Vec<_> = self.list_present_samples(now, table).collect();
        samples.sort_unstable_by_key(|(sample, _)| sample.delay);
        let mut weight_sum = 0;
        samples.into_iter().find_map(|(sample, weight)| {
            weight_sum += weight;
            is_sufficient(weight_sum).then_some(sample.delay)
        })
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Profile, Signature};

    use super::*;

    fn create_heartbeat() -> Heartbeat {
        Heartbeat {
            key: PublicKey([1; 32]),
            instance: 1,
            sequence: 1,
            timestamp_ms: 0,
            epoch: 0,
            height: 0,
            is_trusted: true,
            is_signing: false,
            is_lagging: false,
            nonces: Vec::new(),
            approval: None,
            signature: Signature([0; 64]),
        }
    }

    #[test]
    fn a_presumed_offset_outlasts_a_round_trip_only_within_two_delay_bounds() {
        let mut monitor = DelayMonitor::new(Timing::new(&Profile::Fast.to_parameters()), PublicKey::default());
        let heartbeat = create_heartbeat();
        let sample = Sample { instance: 1, clock_offset_ms: 4_800, presumed_offset_ms: 4_800, ..Sample::default() };
        monitor.samples.insert(heartbeat.key, sample);
        // The signer's clock is 5 s behind, and it holds the first nonce for 1 s.
        for (delay_ms, round_trip_ms, is_timely, is_presumed) in [
            (800, Some(2_600), true, false),
            (1_200, None, true, false),
            (1_600, None, true, true),
            (1_600, Some(5_200), false, false),
            (1_600, Some(3_200), true, false),
        ] {
            let now = Now { monotonic: Duration::ZERO, wall_ms: 5_000 + delay_ms };
            monitor.record_heartbeat(now, &heartbeat, round_trip_ms.map(Duration::from_millis));
            let sample = &monitor.samples[&heartbeat.key];
            let actual = (monitor.is_timely(sample), monitor.is_presumed_timely(sample));
            assert_eq!(actual, (is_timely, is_presumed), "delay_ms {delay_ms}, round_trip_ms {round_trip_ms:?}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_held_nonce_leaves_a_slow_clock_within_the_bound_timely() {
        let mut monitor = DelayMonitor::new(Timing::new(&Profile::Fast.to_parameters()), PublicKey::default());
        let heartbeat = create_heartbeat();
        for (delay_ms, hold_ms) in [(800, 0), (1_600, 1_000)] {
            let now = Now { monotonic: Duration::ZERO, wall_ms: 5_000 + delay_ms };
            monitor.record_heartbeat(now, &heartbeat, Some(Duration::from_millis(2 * delay_ms + hold_ms)));
        }
        assert!(monitor.is_timely(&monitor.samples[&heartbeat.key]), "known issue: hold_ms counts as delay");
    }

    #[test]
    fn only_a_round_trip_within_two_delay_bounds_makes_a_late_heartbeat_timely() {
        let monitor = DelayMonitor::new(Timing::new(&Profile::Fast.to_parameters()), PublicKey::default());
        let heartbeat = create_heartbeat();
        let now = Now { monotonic: Duration::ZERO, wall_ms: 2_200 };
        for (round_trip_ms, expected) in [(4_000, true), (4_400, false)] {
            let sample = monitor.create_sample(now, &heartbeat, Some(Duration::from_millis(round_trip_ms)));
            assert_eq!(monitor.is_timely(&sample), expected, "round trip of {round_trip_ms} ms");
        }
        // With equal clocks, a delay of 1.9 s in each direction leaves no offset that would hide a rise to 2.2 s.
        let now = Now { wall_ms: 1_900, ..now };
        assert_eq!(monitor.create_sample(now, &heartbeat, Some(Duration::from_millis(3_800))).clock_offset_ms, 0);
    }
}
