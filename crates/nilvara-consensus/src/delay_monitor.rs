//! Measures how much of the signer weight reaches this node within the delay bound (rules S4 and F4).
//!
//! The input is signed heartbeats, because an attacker can mine votes with any timestamp under any key. A heartbeat's delay
//! is its age by the two wall clocks, less their [offset](crate::clock_offset). Only a round trip measures that. It
//! enlarges every heartbeat, so a node requests one only if its quorum depends on the result. See `journal/delay-monitor.md`.

use std::time::Duration;

use foldhash::HashMap;
use nilvara_types::{Heartbeat, PendingReason, PublicKey, Signer, SignerTable, is_quorum};

use crate::{Now, clock_offset::ClockOffset, timing::Timing};

/// More consecutive late heartbeats than this indicate a slow clock. A slow network suspends the monitor sooner.
const MAX_LATE_COUNT: u8 = 2;

/// Delays of up to `Δ` can bunch this many heartbeats of an honest signer.
const HEARTBEAT_BURST: u32 = 3;

/// Two heartbeats belong to one run if their steady clocks agree with their arrivals within this time. The random instances
/// of two runs do so once in 7,000 restarts, which can hide the new run until the old one is absent.
const MAX_RUN_DEVIATION_MS: u128 = 300_000;

/// A signer's latest heartbeat.
#[derive(Clone, Copy, Default)]
struct Sample {
    arrival_time: Duration,
    /// When the signer's token bucket is full again.
    full_time: Duration,
    instance: u32,
    /// When this run replaced another.
    restart_time: Option<Duration>,
    sequence: u32,
    timestamp_ms: u64,
    clock_offset: ClockOffset,
    delay: Duration,
    /// What `delay` lacks if the clocks agree, and the heartbeat took most of the last round trip. It suspends nobody.
    asymmetry: Duration,
    /// The consecutive late heartbeats during which the signer signed and the monitor was timely.
    late_count: u8,
    /// Whether only a round trip can tell a slow clock from a delay: this run has been late from its first heartbeat on,
    /// or `clock_offset` is presumed.
    is_unmeasured: bool,
    is_trusted: bool,
    is_signing: bool,
    /// Whether a heartbeat of this run has said that it signs, and all later ones that its disk is trusted.
    has_signed: bool,
    is_lagging: bool,
    /// When a heartbeat last said that the signer lags, other than just after `return_time`.
    lag_time: Option<Duration>,
    /// When the signer last ended an absence before which it did not lag. All are absent until their first heartbeat.
    return_time: Option<Duration>,
}

impl Sample {
    /// Returns the time that the signer's steady clock shows between this sample and `heartbeat`, modulo 2^32 ms. That clock is
    /// `timestamp_ms` less `instance`, to which a signer adds each step of its wall clock.
    fn measure_interval_ms(&self, heartbeat: &Heartbeat) -> i128 {
        let read_steady_clock = |timestamp_ms: u64, instance| (timestamp_ms as u32).wrapping_sub(instance);
        let start_ms = read_steady_clock(self.timestamp_ms, self.instance);
        read_steady_clock(heartbeat.timestamp_ms, heartbeat.instance).wrapping_sub(start_ms).cast_signed().into()
    }

    fn is_same_run(&self, now: Now, heartbeat: &Heartbeat) -> bool {
        let interval_ms = self.measure_interval_ms(heartbeat);
        let deviation_ms = interval_ms.abs_diff((now.monotonic - self.arrival_time).as_millis() as i128);
        heartbeat.instance == self.instance
            || (deviation_ms <= MAX_RUN_DEVIATION_MS && (interval_ms > 0) == (heartbeat.sequence > self.sequence))
    }
}

/// Sums of signer weight, this node's included.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weights {
    pub total: u128,
    /// Has a recent heartbeat.
    pub present: u128,
    /// Is present, and its latest heartbeat arrived within the delay bound.
    pub timely: u128,
    /// Is timely, and its clock offset is not in doubt.
    pub certainly_timely: u128,
    /// Is timely, or may be once its clock offset is known.
    pub possibly_timely: u128,
    /// Is timely, and says that it signs.
    pub signing: u128,
    /// Is present, and has signed since its start, so that it needs no waiver (rule R3). It may be suspended.
    pub resumed: u128,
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

    /// Records that the local clock has stepped forward by `step_ms`.
    pub fn record_own_clock_step(&mut self, step_ms: i128) {
        self.samples.values_mut().for_each(|sample| sample.clock_offset.add_step(step_ms));
    }

    /// Returns whether `heartbeat` replaces its signer's sample, in which case it is verified and relayed.
    pub fn is_useful(&self, now: Now, heartbeat: &Heartbeat) -> bool {
        let Some(sample) = self.samples.get(&heartbeat.key) else { return true };
        // An older timestamp that is closer to the local clock comes from a corrected clock.
        let is_newer = if heartbeat.instance != sample.instance
            && self.find_present_sample(now.monotonic, &heartbeat.key).is_none()
        {
            true
        } else if sample.is_same_run(now, heartbeat) {
            heartbeat.sequence > sample.sequence
        } else {
            heartbeat.timestamp_ms > sample.timestamp_ms
                || heartbeat.timestamp_ms.abs_diff(now.wall_ms) < sample.timestamp_ms.abs_diff(now.wall_ms)
        };
        // Replayed heartbeats must not use up the rate limit of the signer's current ones.
        let ends_lateness = !self.is_timely(sample) && self.is_timely(&self.create_sample(now, heartbeat, None));
        is_newer
            && (ends_lateness
                || sample.full_time <= now.monotonic + self.timing.min_heartbeat_interval * HEARTBEAT_BURST)
    }

    fn create_sample(&self, now: Now, heartbeat: &Heartbeat, round_trip: Option<Duration>) -> Sample {
        let Heartbeat { instance, sequence, timestamp_ms, is_trusted, is_signing, is_lagging, .. } = *heartbeat;
        let previous = self.samples.get(&heartbeat.key).filter(|sample| {
            sample.instance == instance || (sequence > sample.sequence && sample.is_same_run(now, heartbeat))
        });
        let age_ms = i128::from(now.wall_ms) - i128::from(timestamp_ms);
        let is_sole_cause = is_signing && self.find_suspension_reason().is_none();
        let late_count = previous.map_or(0, |sample| sample.late_count) * u8::from(is_sole_cause);
        let bound_ms = self.timing.delay_bound.as_millis() as i128;
        let mut clock_offset = previous.map_or(ClockOffset::new(age_ms), |sample| sample.clock_offset);
        if let Some(sample) = previous {
            if sample.instance != instance {
                let wall_interval_ms = i128::from(timestamp_ms) - i128::from(sample.timestamp_ms);
                clock_offset.add_step(sample.measure_interval_ms(heartbeat) - wall_interval_ms);
            }
            clock_offset.record_age(&self.timing, age_ms, now.monotonic - sample.arrival_time);
        }
        let is_late = age_ms - clock_offset.estimate_ms > bound_ms;
        let is_unmeasured = match round_trip {
            Some(round_trip) => {
                clock_offset.record_round_trip(&self.timing, age_ms, round_trip);
                false
            }
            None if is_late && late_count >= MAX_LATE_COUNT => {
                clock_offset.estimate_ms = age_ms;
                true
            }
            None => previous.map_or(is_late, |sample| sample.is_unmeasured),
        };
        let delay_ms = (age_ms - clock_offset.estimate_ms).clamp(0, u64::MAX.into());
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
            clock_offset,
            delay,
            asymmetry: round_trip.map_or(previous.map_or(Duration::ZERO, |sample| sample.asymmetry), |round_trip| {
                let age = Duration::from_millis(age_ms.try_into().unwrap_or(0));
                if age <= round_trip { age.saturating_sub(delay) } else { Duration::ZERO }
            }),
            late_count: (late_count + 1) * u8::from(is_sole_cause && round_trip.is_none() && delay_ms > bound_ms),
            is_unmeasured,
            is_trusted,
            is_signing,
            has_signed: is_signing || is_trusted && previous.is_some_and(|sample| sample.has_signed),
            is_lagging,
            lag_time: (is_lagging && !is_catching_up)
                .then_some(now.monotonic)
                .or(previous.and_then(|sample| sample.lag_time)),
            return_time,
        }
    }

    /// `round_trip` is that of this node's nonce, if `heartbeat` repeats one.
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

    /// Returns the sample of `key` unless it is overdue. One lost heartbeat is tolerated.
    fn find_present_sample(&self, now: Duration, key: &PublicKey) -> Option<Sample> {
        if *key == self.key {
            return Some(Sample {
                is_signing: true,
                has_signed: true,
                is_lagging: now < self.lag_end_time,
                ..Sample::default()
            });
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

    /// Returns whether the node with `key` lags while over 60% of the weight signs and does not (rule L3). The quorum may
    /// need it, but its late blocks would only prevent commits. See `journal/lagging-leaders.md`.
    pub fn is_abstaining(&self, now: Duration, key: &PublicKey) -> bool {
        self.is_lagging(now, key) && 5 * (self.weights.signing - self.weights.lagging) > 3 * self.weights.total
    }

    fn is_recent(&self, now: Duration, time: Duration) -> bool {
        now < time + 2 * self.timing.heartbeat_interval
    }

    fn has_lagged(&self, now: Duration, sample: &Sample) -> bool {
        sample.lag_time.is_some_and(|time| now < time + self.timing.lag_timeout)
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
            weights.certainly_timely += weight * u128::from(self.is_timely(&sample) && !sample.is_unmeasured);
            weights.possibly_timely += weight * u128::from(self.is_timely(&sample) || sample.is_unmeasured);
            let signing_weight = weight * u128::from(self.is_timely(&sample) && sample.is_signing);
            weights.signing += signing_weight;
            weights.resumed += weight * u128::from(sample.has_signed);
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

    /// Returns whether clock offsets that are in doubt decide if a quorum is timely.
    pub fn needs_round_trip(&self) -> bool {
        let Weights { total, certainly_timely, possibly_timely, .. } = self.weights;
        is_quorum(possibly_timely, total) && !is_quorum(certainly_timely, total)
    }

    /// Returns the local wall clock, or that of the median signer if they differ by over `tolerance`.
    pub fn estimate_network_time_ms(&self, now: Now, table: &SignerTable, tolerance: Duration) -> u64 {
        let other_signers = table.signers.iter().filter(|signer| signer.key != self.key);
        let read_clock = |signer: &Signer| {
            let sample = self.find_present_sample(now.monotonic, &signer.key)?;
            let age_ms = (now.monotonic - sample.arrival_time).as_millis() as u64;
            Some((sample.timestamp_ms.saturating_add(age_ms), signer.weight.into()))
        };
        let readings = Vec::from_iter(other_signers.filter_map(read_clock));
        let present_weight: u128 = readings.iter().map(|reading| reading.1).sum();
        let median_ms = find_weighted_quantile(readings, |weight| 2 * weight > present_weight);
        median_ms
            .filter(|time_ms| Duration::from_millis(time_ms.abs_diff(now.wall_ms)) > tolerance)
            .unwrap_or(now.wall_ms)
    }

    /// Returns the delay within which a quorum reaches this node, or `None` if no quorum is present.
    pub fn measure_quorum_delay(&self, now: Duration, table: &SignerTable) -> Option<Duration> {
        let delays = self.list_present_samples(now, table).map(|(sample, weight)| (sample.delay, weight));
        find_weighted_quantile(delays.collect(), |weight| is_quorum(weight, self.weights.total))
    }

    /// Returns the delay within which over half of the present weight reaches this node.
    pub fn measure_median_delay(&self, now: Duration, table: &SignerTable) -> Duration {
        let samples = self.list_present_samples(now, table);
        let delays = samples.map(|(sample, weight)| (sample.delay + sample.asymmetry, weight));
        find_weighted_quantile(delays.collect(), |weight| 2 * weight > self.weights.present).unwrap_or_default()
    }
}

/// Returns the lowest value up to which the weights have a sufficient sum.
pub(crate) fn find_weighted_quantile<T: Ord>(
    mut entries: Vec<(T, u128)>,
    is_sufficient: impl Fn(u128) -> bool,
) -> Option<T> {
    entries.sort_unstable();
    let mut weight_sum = 0;
    entries.into_iter().find_map(|(value, weight)| {
        weight_sum += weight;
        is_sufficient(weight_sum).then_some(value)
    })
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
            has_waiver: false,
            nonces: Vec::new(),
            operation_parts: None,
            signature: Signature([0; 64]),
        }
    }

    #[test]
    fn a_round_trip_removes_the_offset_of_a_slow_clock_and_hides_no_later_delay() {
        let mut monitor = DelayMonitor::new(Timing::new(&Profile::Fast.to_parameters()), PublicKey::default());
        let heartbeat = create_heartbeat();
        // The signer's clock is 5 s behind.
        for (delay_ms, has_round_trip) in [(800, true), (1_600, false), (2_200, false), (2_200, true), (1_900, false)] {
            let now = Now { monotonic: Duration::ZERO, wall_ms: 5_000 + delay_ms };
            monitor.record_heartbeat(now, &heartbeat, has_round_trip.then(|| Duration::from_millis(2 * delay_ms)));
            let Sample { delay, is_unmeasured, .. } = monitor.samples[&heartbeat.key];
            assert_eq!((delay, is_unmeasured), (Duration::from_millis(delay_ms), false));
        }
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
        assert_eq!(
            monitor.create_sample(now, &heartbeat, Some(Duration::from_millis(3_800))).clock_offset.estimate_ms,
            0
        );
    }
}
