//! Limits on the work that one peer can cause, and on its violations.

use std::time::Duration;

use crate::wire::frame::{Channel, Frame, STREAMS};

/// A token bucket, stored as the time at which it is full again.
#[derive(Default)]
pub struct TokenBucket {
    full_time: Duration,
}

pub struct Rate {
    pub token_interval: Duration,
    pub capacity: u32,
}

const CONSENSUS_RATE: Rate = Rate { token_interval: Duration::from_micros(20), capacity: 500_000 };
const BULK_RATE: Rate = Rate { token_interval: Duration::from_micros(2), capacity: 2_000_000 };
const CONSENSUS_BYTE_RATE: Rate = Rate { token_interval: Duration::from_nanos(125), capacity: 32 << 20 };
const BULK_BYTE_RATE: Rate = Rate { token_interval: Duration::from_nanos(8), capacity: 256 << 20 };
const ADDRESS_RATE: Rate = Rate { token_interval: Duration::from_millis(250), capacity: 512 };
const VIOLATION_RATE: Rate = Rate { token_interval: Duration::from_secs(10), capacity: 4 };

/// Returns the limit on the bytes that are read from one peer.
pub fn get_byte_rate(channel: Channel) -> &'static Rate {
    if channel == Channel::Bulk { &BULK_BYTE_RATE } else { &CONSENSUS_BYTE_RATE }
}

impl TokenBucket {
    /// Takes the tokens for completed work, even if the bucket has too few.
    pub fn charge_tokens(&mut self, now: Duration, rate: &Rate, token_count: usize) {
        self.full_time = self.full_time.max(now) + rate.token_interval * token_count.try_into().unwrap_or(u32::MAX);
    }

    pub fn is_full(&self, now: Duration) -> bool {
        self.full_time <= now
    }

    pub fn is_exhausted(&self, now: Duration, rate: &Rate) -> bool {
        self.full_time > now + rate.token_interval * rate.capacity
    }

    pub(crate) fn take_tokens(&mut self, now: Duration, rate: &Rate, token_count: usize) -> bool {
        let mut charged = Self { full_time: self.full_time };
        charged.charge_tokens(now, rate, token_count);
        let is_allowed = !charged.is_exhausted(now, rate);
        if is_allowed {
            *self = charged;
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
