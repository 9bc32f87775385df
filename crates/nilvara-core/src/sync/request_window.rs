//! Limits the bytes that sync has requested and not received, so that it fills a link but not the link's queue.
//!
//! The transport lets a burst of several hundred milliseconds through, behind which votes wait, and from 100 ms on payments yield.
//! One window covers this node's downlink, and one per peer covers that peer's uplink. See `journal/sync-rate.md`.

use std::time::Duration;

const MAX_WINDOW_BYTES: f64 = 16e6;
/// The window grows below the first delay, and shrinks above the second.
const LOW_DELAY: Duration = Duration::from_millis(40);
const HIGH_DELAY: Duration = Duration::from_millis(70);
/// Beyond this round trip, the first window and both delays grow with the path, as in the transport.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(400);
const MAX_PATH_FACTOR: f64 = 12.0;
const JITTER_PER_PATH_FACTOR: Duration = Duration::from_millis(20);
/// After this many consecutive rounds without a queue, the window grows as quickly as at its start.
const SLOW_START_ROUND_COUNT: u32 = 4;
/// A window that has been unused for this long says nothing about the link.
const LIFETIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct WindowLimits {
    min_bytes: f64,
    initial_bytes: f64,
    piece_count: f64,
    /// Per round of a slow start.
    max_growth: f64,
}

pub const DOWNLINK_LIMITS: WindowLimits =
    WindowLimits { min_bytes: 32e3, initial_bytes: 128e3, piece_count: 12.0, max_growth: 1.7 };
/// Several nodes may start on one peer together, and each sees their common queue a round late.
pub const PEER_LIMITS: WindowLimits =
    WindowLimits { min_bytes: 16e3, initial_bytes: 64e3, piece_count: 6.0, max_growth: 1.3 };

pub struct RequestWindow {
    limits: WindowLimits,
    byte_count: f64,
    /// `None` before the first response.
    round_start_time: Option<Duration>,
    /// The queueing delay of each response of this round.
    delays: Vec<Duration>,
    /// In this round. A window that is not used does not grow.
    received_bytes: u64,
    /// The rounds without a queue that must pass before the next slow start.
    slow_round_count: u32,
    /// The delay that even the smallest window has had, because the path has become longer.
    base_delay: Duration,
}

fn compute_path_factor(round_trip: Duration) -> f64 {
    round_trip.div_duration_f64(USUAL_ROUND_TRIP).clamp(1.0, MAX_PATH_FACTOR)
}

impl RequestWindow {
    pub fn new(limits: WindowLimits) -> Self {
        Self {
            limits,
            byte_count: limits.initial_bytes,
            round_start_time: None,
            delays: Vec::new(),
            received_bytes: 0,
            slow_round_count: 0,
            base_delay: Duration::ZERO,
        }
    }

    /// Sizes a window without recent responses for `round_trip`.
    pub fn restart_if_unused(&mut self, now: Duration, round_trip: Duration) {
        if self.round_start_time.is_none_or(|time| now >= time + LIFETIME) {
            let byte_count = self.limits.initial_bytes * compute_path_factor(round_trip);
            *self = Self { byte_count, ..Self::new(self.limits) };
        }
    }

    pub fn get_piece_bytes(&self) -> u64 {
        (self.byte_count / self.limits.piece_count) as u64
    }

    /// Returns whether a further piece may be requested.
    pub fn has_space(&self, open_bytes: u64) -> bool {
        (open_bytes as f64) < self.byte_count
    }

    /// A round ends with the first response to a request that was sent in it. `round_trip` is the peer's, without a queue.
    pub fn record_response(
        &mut self,
        now: Duration,
        send_time: Duration,
        round_trip: Duration,
        delay: Duration,
        byte_count: u64,
    ) {
        self.received_bytes += byte_count;
        self.delays.push(delay);
        if self.round_start_time.is_some_and(|time| send_time < time) {
            return;
        }
        // The link's queue delays every response, and a lost packet, a busy peer or the encoding of a run only some.
        self.delays.sort_unstable();
        let delay = self.delays[self.delays.len() / 4];
        self.base_delay = if self.byte_count <= self.limits.min_bytes { delay } else { self.base_delay.min(delay) };
        let path_round_trip = round_trip + self.base_delay;
        let jitter = JITTER_PER_PATH_FACTOR.mul_f64(compute_path_factor(path_round_trip) - 1.0);
        let queueing_delay = (delay - self.base_delay).saturating_sub(jitter);
        self.slow_round_count = match queueing_delay {
            _ if queueing_delay >= LOW_DELAY => SLOW_START_ROUND_COUNT,
            _ if queueing_delay < LOW_DELAY / 2 => self.slow_round_count.saturating_sub(1),
            _ => self.slow_round_count,
        };
        let factor = match queueing_delay {
            _ if queueing_delay > HIGH_DELAY => {
                (path_round_trip + HIGH_DELAY).div_duration_f64(path_round_trip + queueing_delay).clamp(0.5, 0.85)
            }
            _ if queueing_delay > LOW_DELAY || 3.0 * (self.received_bytes as f64) < self.byte_count => 1.0,
            _ if self.slow_round_count == 0 => self.limits.max_growth,
            _ => 1.15,
        };
        self.byte_count = (self.byte_count * factor).clamp(self.limits.min_bytes, MAX_WINDOW_BYTES);
        (self.round_start_time, self.received_bytes) = (Some(now), 0);
        self.delays.clear();
    }
}
