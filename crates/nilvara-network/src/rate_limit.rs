//! Limits on the work that one peer can cause, and on its violations.

use std::time::Duration;

use crate::frame::{Channel, Frame, STREAMS};

/// A token bucket, stored as the time at which it is full again.
#[derive(Default)]
struct TokenBucket {
    full_time: Duration,
}

struct Rate {
    token_interval: Duration,
    capacity: u32,
}

const CONSENSUS_RATE: Rate = Rate { token_interval: Duration::from_micros(20), capacity: 500_000 };
const BULK_RATE: Rate = Rate { token_interval: Duration::from_micros(2), capacity: 2_000_000 };
const ADDRESS_RATE: Rate = Rate { token_interval: Duration::from_millis(250), capacity: 512 };
const VIOLATION_RATE: Rate = Rate { token_interval: Duration::from_secs(10), capacity: 4 };

impl TokenBucket {
    fn take_tokens(&mut self, now: Duration, rate: &Rate, token_count: usize) -> bool {
        let full_time = self.full_time.max(now) + rate.token_interval * token_count.try_into().unwrap_or(u32::MAX);
        let is_allowed = full_time <= now + rate.token_interval * rate.capacity;
        if is_allowed {
            self.full_time = full_time;
        }
        is_allowed
    }
}

#[derive(Default)]
pub struct PeerLimits {
    streams: [TokenBucket; STREAMS.len()],
    addresses: TokenBucket,
    violations: TokenBucket,
    pub has_too_many_violations: bool,
}

impl PeerLimits {
    pub fn admit_frame(&mut self, now: Duration, frame: &Frame) -> bool {
        let stream = frame.get_stream();
        let rate = if stream.channel == Channel::Consensus { &CONSENSUS_RATE } else { &BULK_RATE };
        self.streams[stream.index].take_tokens(now, rate, frame.compute_cost())
    }

    pub fn admit_addresses(&mut self, now: Duration, address_count: usize) -> bool {
        self.addresses.take_tokens(now, &ADDRESS_RATE, address_count)
    }

    pub fn record_violation(&mut self, now: Duration) {
        self.has_too_many_violations |= !self.violations.take_tokens(now, &VIOLATION_RATE, 1);
    }
}
