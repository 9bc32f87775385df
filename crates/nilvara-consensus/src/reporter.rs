//! Schedules this node's heartbeats, and admits the report requests that they answer (rule R1).

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use nilvara_types::{MAX_HEARTBEAT_NONCES, PeerId, PublicKey, ReportRequest};

use crate::timing::Timing;

const SIGNER_REQUEST_BURST: u32 = 16;
const PEER_REQUEST_BURST: u32 = 256;

/// Whom a request is charged to: its signer, or for a key without weight the peer that delivered it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Requester {
    Signer(PublicKey),
    Peer(PeerId),
}

/// A token bucket.
#[derive(Clone, Copy, Default)]
struct Budget {
    full_time: Duration,
    highest_timestamp_ms: u64,
}

pub(crate) struct Reporter {
    timing: Timing,
    budgets: HashMap<Requester, Budget>,
    recent_nonces: VecDeque<u64>,
    unanswered_nonces: Vec<u64>,
    sequence: u32,
    last_time: Option<Duration>,
    was_signing: bool,
    has_new_peer: bool,
}

impl Reporter {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            budgets: HashMap::default(),
            recent_nonces: VecDeque::new(),
            unanswered_nonces: Vec::new(),
            sequence: 0,
            last_time: None,
            was_signing: false,
            has_new_peer: false,
        }
    }

    /// Returns the time in which `requester` earns one request, and its burst.
    fn get_rate(&self, requester: Requester) -> (Duration, u32) {
        match requester {
            Requester::Signer(_) => (self.timing.max_request_interval, SIGNER_REQUEST_BURST),
            Requester::Peer(_) => (self.timing.delay_bound, PEER_REQUEST_BURST),
        }
    }

    /// Returns whether `request` is new and within the rate limit, in which case it is verified and relayed.
    pub fn is_useful(&self, now: Duration, requester: Requester, request: &ReportRequest) -> bool {
        let budget = self.budgets.get(&requester).copied().unwrap_or_default();
        let (interval, burst) = self.get_rate(requester);
        // A replay, which looks like a request after a clock step, is accepted only by a full bucket.
        let is_old = matches!(requester, Requester::Signer(_)) && request.timestamp_ms <= budget.highest_timestamp_ms;
        budget.full_time <= now + interval * if is_old { 0 } else { burst }
            && !self.recent_nonces.contains(&request.nonce)
    }

    pub fn record_request(&mut self, now: Duration, requester: Requester, request: &ReportRequest) {
        let (interval, _) = self.get_rate(requester);
        let budget = self.budgets.entry(requester).or_default();
        budget.full_time = budget.full_time.max(now) + interval;
        budget.highest_timestamp_ms = budget.highest_timestamp_ms.max(request.timestamp_ms);
        if self.recent_nonces.len() == 2 * MAX_HEARTBEAT_NONCES {
            self.recent_nonces.pop_front();
        }
        self.recent_nonces.push_back(request.nonce);
        let limit = MAX_HEARTBEAT_NONCES / if matches!(requester, Requester::Signer(_)) { 1 } else { 2 };
        if self.unanswered_nonces.len() < limit {
            self.unanswered_nonces.push(request.nonce);
        }
    }

    pub fn record_new_peer(&mut self) {
        self.has_new_peer = true;
    }

    /// Removes the budgets of the requesters for which `is_retained` is false.
    pub fn retain_budgets(&mut self, is_retained: impl Fn(&Requester) -> bool) {
        self.budgets.retain(|requester, _| is_retained(requester));
    }

    /// Returns the sequence number and the nonces of a heartbeat, if one is due.
    pub fn poll_heartbeat(&mut self, now: Duration, is_signing: bool) -> Option<(u32, Vec<u64>)> {
        let has_news = self.has_new_peer || is_signing != self.was_signing || !self.unanswered_nonces.is_empty();
        let interval = if has_news { self.timing.min_heartbeat_interval } else { self.timing.heartbeat_interval };
        if self.last_time.is_some_and(|time| now < time + interval) {
            return None;
        }
        (self.last_time, self.was_signing, self.has_new_peer) = (Some(now), is_signing, false);
        self.sequence += 1;
        Some((self.sequence, std::mem::take(&mut self.unanswered_nonces)))
    }
}
