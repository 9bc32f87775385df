//! Limits the bytes that the backfill has requested and not received, so that it fills the link but not the link's queue.
//!
//! Each peer's congestion control alone lets a burst of several hundred milliseconds through, behind which votes wait or are lost.
//! See `journal/backfill.md`.

use std::time::Duration;

const MIN_WINDOW_BYTES: f64 = 32e3;
const INITIAL_WINDOW_BYTES: f64 = 128e3;
const MAX_WINDOW_BYTES: f64 = 16e6;
/// The window grows below the first delay, and shrinks above the second.
const LOW_DELAY: Duration = Duration::from_millis(40);
const HIGH_DELAY: Duration = Duration::from_millis(70);
const MAX_PIECES_PER_WINDOW: usize = 12;

pub struct BackgroundWindow {
    byte_count: f64,
    round_start_time: Duration,
    /// By how much each response of this round has exceeded the shortest round trip to its peer.
    delays: Vec<Duration>,
    /// Whether at least half of the window has been used in this round.
    is_limiting: bool,
    is_slow_start: bool,
    /// The delay that even the smallest window has had, because the path has become longer.
    base_delay: Duration,
}

impl Default for BackgroundWindow {
    fn default() -> Self {
        Self {
            byte_count: INITIAL_WINDOW_BYTES,
            round_start_time: Duration::ZERO,
            delays: Vec::new(),
            is_limiting: false,
            is_slow_start: true,
            base_delay: Duration::ZERO,
        }
    }
}

impl BackgroundWindow {
    /// Each item has one piece in flight, so few items need large pieces.
    pub fn get_piece_bytes(&self, item_count: usize) -> u32 {
        (self.byte_count / item_count.clamp(2, MAX_PIECES_PER_WINDOW) as f64) as u32
    }

    /// Returns whether a further piece may be requested.
    pub fn admit_request(&mut self, open_bytes: u64) -> bool {
        self.is_limiting |= 2.0 * open_bytes as f64 >= self.byte_count;
        (open_bytes as f64) < self.byte_count
    }

    /// A round ends with the first response to a request that was sent in it.
    pub fn record_response(&mut self, now: Duration, send_time: Duration, delay: Duration) {
        self.delays.push(delay);
        if send_time < self.round_start_time {
            return;
        }
        // The link's queue delays every response, and a busy peer or the encoding of a run only some.
        self.delays.sort_unstable();
        let delay = self.delays[self.delays.len() / 4];
        self.base_delay = if self.byte_count <= MIN_WINDOW_BYTES { delay } else { self.base_delay.min(delay) };
        let queueing_delay = delay - self.base_delay;
        self.is_slow_start &= queueing_delay < LOW_DELAY;
        let factor = match queueing_delay {
            _ if queueing_delay > HIGH_DELAY => 0.85,
            _ if queueing_delay > LOW_DELAY || !self.is_limiting => 1.0,
            _ if self.is_slow_start => 1.7,
            _ => 1.15,
        };
        self.byte_count = (self.byte_count * factor).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        (self.round_start_time, self.is_limiting) = (now, false);
        self.delays.clear();
    }
}
