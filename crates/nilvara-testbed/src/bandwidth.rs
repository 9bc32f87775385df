//! Bit rates, and the link that enforces one.

use std::{str::FromStr, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// An idle link saves up this much transmission time, which compensates for late timers.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// A link drops a datagram that would wait longer than this.
const MAX_QUEUE_DURATION: Duration = Duration::from_millis(200);
const UDP_IP_HEADER_BYTES: usize = 28;

/// Bits per second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BitRate(pub std::num::NonZeroU64);

impl FromStr for BitRate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let lowercase = text.to_ascii_lowercase();
        let parse_with_unit = |(unit, factor): (&str, f64)| {
            Some(lowercase.trim_end_matches("/s").strip_suffix(unit)?.trim().parse::<f64>().ok()? * factor)
        };
        let rate = [("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)].into_iter().find_map(parse_with_unit);
        let rate = rate.filter(|rate| (1e3..=1e11).contains(rate)).and_then(|rate| (rate as u64).try_into().ok());
        rate.map(Self).ok_or_else(|| "expected a rate from 1kbit to 100Gbit, such as 25Mbit".into())
    }
}

/// One direction of a node's access link, which all of its connections share in the order of their reservations.
pub(crate) struct Link {
    rate: BitRate,
    idle_time: Mutex<Instant>,
}

impl Link {
    pub fn new(rate: BitRate, now: Instant) -> Self {
        Self { rate, idle_time: Mutex::new(now) }
    }

    /// Returns the time at which the link has transmitted the datagram, or `None` if its queue is full.
    pub fn enqueue_datagram(&self, payload_bytes: usize, now: Instant) -> Option<Instant> {
        let has_space = *self.idle_time.lock() <= now + MAX_QUEUE_DURATION;
        has_space.then(|| self.reserve_bytes(payload_bytes + UDP_IP_HEADER_BYTES, now))
    }

    /// Returns the time at which the link has transmitted `byte_count` more bytes.
    pub fn reserve_bytes(&self, byte_count: usize, now: Instant) -> Instant {
        let mut idle_time = self.idle_time.lock();
        let duration = Duration::from_nanos(byte_count as u64 * 8_000_000_000 / self.rate.0);
        *idle_time = (*idle_time).max(now - BURST_DURATION) + duration;
        *idle_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_needs_a_bit_unit_and_a_positive_value() {
        for (text, expected) in [("25Mbit", 25_000_000), ("1.5 gbit/s", 1_500_000_000), ("64kbit", 64_000)] {
            assert_eq!(text.parse::<BitRate>().unwrap().0.get(), expected);
        }
        for text in ["25", "25MB", "0Mbit", "-1Mbit", "NaNMbit", "infGbit", ""] {
            assert!(text.parse::<BitRate>().is_err(), "{text}");
        }
    }

    #[test]
    fn reservations_queue_and_idle_time_is_not_saved_up() {
        let (now, second) = (Instant::now(), Duration::from_secs(1));
        let link = Link::new("8kbit".parse().unwrap(), now);
        assert_eq!(link.reserve_bytes(1_000, now), now + second);
        assert_eq!(link.reserve_bytes(2_000, now), now + 3 * second);
        assert_eq!(link.reserve_bytes(1_000, now + 60 * second), now + 61 * second - BURST_DURATION);
    }
}
