//! Limits the transactions and chunks in flight to one peer, so that they leave the queues of the path nearly empty.
//!
//! Consensus frames bypass the window. All links through a full uplink or downlink measure its queue and yield, so those
//! frames get their share first, across connections. See `journal/backpressure.md`.

use std::time::Duration;

use super::compute_path_factor;
use crate::{
    base_delay::BaseDelay,
    interface::Priority,
    wire::batch::{Acknowledgement, Mark},
};

/// These two grow with a long path.
const INITIAL_WINDOW_BYTES: f64 = 128e3;
const MIN_WINDOW_BYTES: f64 = 4e3;
/// The first window of excess items is this much smaller, so that the start of a flood does not fill a link for a second.
const RESERVED_BYTES: f64 = 96e3;
const MAX_WINDOW_BYTES: f64 = 6e6;
const REFERENCE_ALLOWANCE_BYTES: u64 = 16 << 10;
/// A shorter delay may come from the receiver's poll interval, and from the batch itself.
pub const TOLERATED_DELAY: Duration = Duration::from_millis(35);
/// By priority. The window of excess items closes first, and so leaves the other one open.
const TOLERATED_DELAYS: [Duration; 2] = [Duration::from_millis(100), TOLERATED_DELAY];
/// A jump of the base delay that ends a higher apparent queue has revealed a longer path.
const MIN_PATH_JUMP: Duration = Duration::from_millis(300);
/// The bytes that each link keeps in a full queue beyond the tolerated delay, as in FAST TCP.
const QUEUED_BYTES: f64 = 5e3;
const JITTER_PER_PATH_FACTOR: Duration = Duration::from_millis(20);
/// Unacknowledged bytes are marked again after this time, in case the mark was dropped.
const MARK_INTERVAL: Duration = Duration::from_millis(500);
/// After this time without a sample the path may be longer, which the next load would take for a queue.
const BASE_DELAY_LIFETIME: Duration = Duration::from_secs(10);
/// An acknowledgement waits for a flush of votes, but not for longer than this.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
const MAX_UNACKNOWLEDGED_BYTES: u64 = 32 << 10;
/// A thread that waits for a core is no queue of the link, and a closed window would only give it announcements and requests to
/// handle. Beyond this time the thread does not keep up, so the sender yields.
const MAX_IGNORED_BUFFER_TIME: Duration = Duration::from_millis(100);

/// The queueing delay of one direction. It is the lower of two samples, so that one retransmission does not raise it.
#[derive(Default)]
pub struct DelayEstimator {
    queueing_delay: Duration,
    sample_time: Duration,
    previous_sample: Duration,
    /// This much of each sample is jitter.
    jitter_allowance: Duration,
    base_delay: BaseDelay,
    /// Samples include the difference of two uptimes, which wraps. So they count from the first one.
    first_delay_ms: Option<i32>,
}

impl DelayEstimator {
    /// A false congestion lasts several round trips, so a long path needs stronger evidence.
    pub fn set_path_factor(&mut self, path_factor: f64) {
        self.jitter_allowance = JITTER_PER_PATH_FACTOR.mul_f64(path_factor - 1.0);
    }

    /// Returns zero for a link without recent samples.
    pub fn get_queueing_delay(&self, now: Duration) -> Duration {
        if now < self.sample_time + 4 * MARK_INTERVAL { self.queueing_delay } else { Duration::ZERO }
    }

    fn record_sample(&mut self, now: Duration, delay_ms: i32) {
        if now > self.sample_time + BASE_DELAY_LIFETIME {
            *self = Self { jitter_allowance: self.jitter_allowance, ..Self::default() };
        }
        let delay_ms = delay_ms.wrapping_sub(*self.first_delay_ms.get_or_insert(delay_ms));
        let sample = self
            .base_delay
            .compute_queueing_delay(now, i64::from(delay_ms) * 1000)
            .saturating_sub(self.jitter_allowance);
        self.sample_time = now;
        self.queueing_delay = sample.min(std::mem::replace(&mut self.previous_sample, sample));
    }
}

pub struct SendWindow {
    pub delay: DelayEstimator,
    /// Whether the peer's last acknowledgement said so.
    pub is_peer_lagging: bool,
    pub is_peer_starved: bool,
    /// When a long apparent queue last turned out to be a longer path.
    pub path_jump_time: Option<Duration>,
    /// By priority. Each limits the bytes in flight of both.
    window_bytes: [f64; 2],
    path_factor: f64,
    sent_bytes: u64,
    marked_bytes: u64,
    acknowledged_bytes: u64,
    mark_time: Duration,
    /// When an unacknowledged mark was sent.
    unacknowledged_time: Option<Duration>,
}

/// A window grows only after a round trip. Beyond one of a second, it must start with the rate of a busy origin, or the first
/// payloads of a load need a fetch.
fn compute_initial_windows(path_factor: f64) -> [f64; 2] {
    let path_factor = path_factor + 2.0 * (path_factor - compute_path_factor(Duration::from_secs(1))).max(0.0);
    [0.0, RESERVED_BYTES].map(|reserved_bytes| INITIAL_WINDOW_BYTES * path_factor - reserved_bytes)
}

impl Default for SendWindow {
    fn default() -> Self {
        let (delay, is_peer_lagging, sent_bytes, marked_bytes, acknowledged_bytes, mark_time) = Default::default();
        Self {
            delay,
            is_peer_lagging,
            is_peer_starved: false,
            path_jump_time: None,
            window_bytes: compute_initial_windows(1.0),
            path_factor: 1.0,
            sent_bytes,
            marked_bytes,
            acknowledged_bytes,
            mark_time,
            unacknowledged_time: None,
        }
    }
}

impl SendWindow {
    /// Keeps the window's rate when the length of the path changes.
    pub fn set_path_factor(&mut self, path_factor: f64) {
        self.delay.set_path_factor(path_factor);
        let [previous, current] =
            [std::mem::replace(&mut self.path_factor, path_factor), path_factor].map(compute_initial_windows);
        for (index, window_bytes) in self.window_bytes.iter_mut().enumerate() {
            *window_bytes =
                (*window_bytes * current[index] / previous[index]).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
    }

    /// While this is positive, an item of any size may be sent.
    pub fn get_free_bytes(&self, priority: Priority) -> usize {
        (self.window_bytes[priority as usize] as u64).saturating_sub(self.sent_bytes - self.acknowledged_bytes) as usize
    }

    /// Keys and announcements may exceed the window by a fixed amount.
    pub fn admits_references(&self, priority: Priority) -> bool {
        self.sent_bytes - self.acknowledged_bytes
            < self.window_bytes[priority as usize] as u64 + REFERENCE_ALLOWANCE_BYTES
    }

    pub fn record_sent_bytes(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
    }

    /// A starved peer gets marks without data too, from which it learns whether its downlink is still full.
    pub fn needs_mark(&self, now: Duration) -> bool {
        self.is_peer_starved && now >= self.mark_time + MARK_INTERVAL
            || self.sent_bytes
                > if now >= self.mark_time + MARK_INTERVAL { self.acknowledged_bytes } else { self.marked_bytes }
    }

    pub fn create_mark(&mut self, now: Duration) -> Mark {
        // The mark itself counts, so a repeated one also yields a delay sample.
        self.record_sent_bytes(size_of::<Mark>());
        (self.marked_bytes, self.mark_time) = (self.sent_bytes, now);
        self.unacknowledged_time.get_or_insert(now);
        Mark { sent_bytes: self.sent_bytes, time_ms: now.as_millis() as u32 }
    }

    pub fn is_acknowledgement_overdue(&self, now: Duration, round_trip: Duration) -> bool {
        self.unacknowledged_time.is_some_and(|time| now > time + round_trip + 2 * MAX_ACKNOWLEDGEMENT_DELAY)
    }

    pub fn handle_acknowledgement(&mut self, now: Duration, round_trip: Duration, acknowledgement: Acknowledgement) {
        let Acknowledgement { sent_bytes, delay_ms, is_lagging, is_starved } = acknowledgement;
        (self.is_peer_lagging, self.is_peer_starved) = (is_lagging, is_starved);
        if sent_bytes <= self.acknowledged_bytes || sent_bytes > self.sent_bytes {
            return;
        }
        let [new_bytes, in_flight_bytes] =
            [sent_bytes, self.sent_bytes].map(|total| (total - self.acknowledged_bytes) as f64);
        self.acknowledged_bytes = sent_bytes;
        self.unacknowledged_time = (sent_bytes < self.marked_bytes).then_some(self.mark_time);
        let previous_delay = self.delay.queueing_delay;
        self.delay.record_sample(now, delay_ms);
        let (delay, has_jumped) = (self.delay.queueing_delay, std::mem::take(&mut self.delay.base_delay.has_jumped));
        if has_jumped && previous_delay >= MIN_PATH_JUMP {
            self.path_jump_time = Some(now);
        }
        for (index, window_bytes) in self.window_bytes.iter_mut().enumerate() {
            let (initial_bytes, tolerated_delay) =
                (compute_initial_windows(self.path_factor)[index], TOLERATED_DELAYS[index]);
            if has_jumped {
                *window_bytes = window_bytes.max(initial_bytes);
            }
            let next_bytes = if delay <= tolerated_delay {
                let max_bytes = (4.0 * in_flight_bytes).max(initial_bytes).max(*window_bytes);
                let gain = 1.0 - delay.div_duration_f64(tolerated_delay);
                (*window_bytes + gain * new_bytes + QUEUED_BYTES * new_bytes / in_flight_bytes).min(max_bytes)
            } else {
                let queued_share =
                    (delay - tolerated_delay).div_duration_f64(round_trip + MAX_ACKNOWLEDGEMENT_DELAY + delay);
                let target_bytes = window_bytes.min(2.0 * in_flight_bytes) * (1.0 - queued_share) + QUEUED_BYTES;
                *window_bytes + (target_bytes - *window_bytes) * (new_bytes / in_flight_bytes).max(queued_share.powi(2))
            };
            *window_bytes = next_bytes.clamp(MIN_WINDOW_BYTES * self.path_factor, MAX_WINDOW_BYTES);
        }
    }
}

/// The receiving end of a peer's [`SendWindow`].
#[derive(Default)]
pub struct MarkReceiver {
    pub delay: DelayEstimator,
    latest: Acknowledgement,
    acknowledged_bytes: u64,
    /// Present while a mark is unacknowledged.
    due_time: Option<Duration>,
}

impl MarkReceiver {
    /// The mark has waited for this node's thread since `arrival_time`.
    pub fn handle_mark(&mut self, now: Duration, mark: Mark, arrival_time: Duration) {
        if mark.sent_bytes > self.latest.sent_bytes {
            self.latest.sent_bytes = mark.sent_bytes;
            let arrival_time = arrival_time.max(now.saturating_sub(MAX_IGNORED_BUFFER_TIME));
            self.latest.delay_ms = (arrival_time.as_millis() as u32).wrapping_sub(mark.time_ms) as i32;
            self.delay.record_sample(now, self.latest.delay_ms);
            self.due_time.get_or_insert(now + MAX_ACKNOWLEDGEMENT_DELAY);
        }
    }

    /// `is_flushing` says that a packet leaves for the peer anyway.
    pub fn take_acknowledgement(
        &mut self,
        now: Duration,
        is_flushing: bool,
        is_lagging: bool,
        is_starved: bool,
    ) -> Option<Acknowledgement> {
        let is_large = self.latest.sent_bytes - self.acknowledged_bytes >= MAX_UNACKNOWLEDGED_BYTES;
        let is_due = self.due_time.is_some_and(|time| is_flushing || is_large || now >= time);
        (is_due || is_flushing && (is_lagging, is_starved) != (self.latest.is_lagging, self.latest.is_starved)).then(
            || {
                self.latest.is_starved = is_starved;
                (self.latest.is_lagging, self.acknowledged_bytes, self.due_time) =
                    (is_lagging, self.latest.sent_bytes, None);
                self.latest
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_delay_is_a_queue_unless_the_link_was_idle_meanwhile() {
        for (idle_seconds, expected_ms) in [(1, 1_800), (11, 0)] {
            let (mut estimator, now) = (DelayEstimator::default(), Duration::from_secs(idle_seconds));
            estimator.record_sample(Duration::ZERO, 0);
            (0..2).for_each(|_| estimator.record_sample(now, 1_800));
            assert!(estimator.get_queueing_delay(now).as_millis().abs_diff(expected_ms) < 20, "after {idle_seconds} s");
        }
    }

    #[test]
    fn a_wait_for_the_receiving_thread_is_a_queue_only_beyond_a_limit() {
        for (link_ms, buffer_ms, expected_ms) in [(0, 80, 0), (60, 80, 60), (0, 300, 200)] {
            let (mut receiver, mut now) = (MarkReceiver::default(), Duration::ZERO);
            for (index, (link_ms, buffer_ms)) in (1..).zip([(0, 0), (link_ms, buffer_ms), (link_ms, buffer_ms)]) {
                now = Duration::from_millis(20 * index + link_ms + buffer_ms);
                let mark = Mark { sent_bytes: index, time_ms: 20 * index as u32 };
                receiver.handle_mark(now, mark, now - Duration::from_millis(buffer_ms));
            }
            assert_eq!(receiver.delay.get_queueing_delay(now).as_millis(), expected_ms);
        }
    }

    #[test]
    fn a_clock_offset_at_the_end_of_its_range_is_no_queue() {
        let mut estimator = DelayEstimator::default();
        for increase_ms in [0, 3, 0, 0] {
            estimator.record_sample(Duration::ZERO, (i32::MAX - 1).wrapping_add(increase_ms));
        }
        assert_eq!(estimator.get_queueing_delay(Duration::ZERO), Duration::ZERO);
    }
}
