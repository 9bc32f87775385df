//! Schedules this node's heartbeats, and admits the report requests that they answer (rule R1).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use foldhash::HashMap;
use nilvara_types::{EchoedNonce, MAX_HEARTBEAT_NONCES, Parameters, PeerId, PublicKey, ReportRequest};

use crate::{Now, halt_notices::NOTICE_HOLD_MS, signing::Position, timing::Timing};

const SIGNER_REQUEST_BURST: u32 = 16;
const PEER_REQUEST_BURST: u32 = 256;
/// A request of a smaller signer costs proportionally more, so that splitting a key gains no requests. Such a signer can also
/// pay like a key without weight.
const MIN_FULL_RATE_SHARE: f64 = 1.0 / 1_000.0;
/// The mean number of votes per second, of all miners, that earn their key a credit. Each answer enlarges all heartbeats.
const CREDIT_RATE: f64 = 16.0;
const MAX_CREDIT_COUNT: usize = 1_024;
/// A node takes its own heartbeats from before this many clock steps for those of another process.
const MAX_STEP_COUNT: usize = 1 << 16;

/// Returns the work of a vote that earns a credit.
pub(crate) fn compute_credit_work(parameters: &Parameters, vote_work: u64) -> u64 {
    vote_work.saturating_mul((parameters.get_vote_rate() / CREDIT_RATE).ceil() as u64)
}

/// Whom a request is charged to: its signer, or for a key without weight the peer that delivered it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Requester {
    Signer(PublicKey),
    /// A signer's requests with distant timestamps. They are replays or come from a wrong clock, and must not delay those
    /// from a corrected one.
    StaleSigner(PublicKey),
    Peer(PeerId),
}

/// A token bucket.
#[derive(Clone, Copy, Default)]
struct Budget {
    full_time: Duration,
    /// The cost of the latest request, which depends on the weight of its signer.
    cost: Duration,
    /// The range of the signer's admitted requests, including those that a link or a credit has paid for.
    lowest_timestamp_ms: Option<u64>,
    highest_timestamp_ms: u64,
    /// Whether a request at or below `highest_timestamp_ms` has been admitted since the bucket was last full.
    has_old_request: bool,
}

struct OpenRequest {
    nonce: u64,
    timestamp_ms: u64,
    weight_share: f64,
    is_credited: bool,
    arrival_time: Duration,
    /// When a heartbeat first answered it.
    answer_time: Option<Duration>,
}

pub(crate) struct Reporter {
    timing: Timing,
    budgets: HashMap<Requester, Budget>,
    recent_requests: VecDeque<(u64, PublicKey)>,
    /// A credit pays for the next request of its key. Restarts can exhaust its own budget, and a flood those of honest relays.
    credited_keys: VecDeque<PublicKey>,
    /// Each key's latest request. Heartbeats repeat an answer for `Δ`, because a later one can overtake it.
    open_requests: BTreeMap<PublicKey, OpenRequest>,
    sequence: u32,
    /// The sum of the wall clock's steps modulo 2^32 ms, at the start and after each recent step.
    step_sums_ms: VecDeque<u32>,
    last_time: Option<Duration>,
    /// `is_signing` and `is_lagging` of the last heartbeat.
    last_flags: [bool; 2],
    /// Whether a request or a peer is new since the last heartbeat.
    has_news: bool,
    waived_position: Option<Position>,
}

impl Reporter {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            budgets: HashMap::default(),
            recent_requests: VecDeque::new(),
            credited_keys: VecDeque::new(),
            open_requests: BTreeMap::new(),
            sequence: 0,
            step_sums_ms: VecDeque::from([0]),
            last_time: None,
            last_flags: [false; 2],
            has_news: false,
            waived_position: None,
        }
    }

    pub fn add_credit(&mut self, key: PublicKey) {
        self.credited_keys.push_front(key);
        self.credited_keys.truncate(MAX_CREDIT_COUNT);
    }

    pub fn has_credit(&self, key: &PublicKey) -> bool {
        self.credited_keys.contains(key)
    }

    pub fn remove_credits(&mut self, key: &PublicKey) {
        self.credited_keys.retain(|other| other != key);
    }

    /// A replay of an old request must not spend the credit.
    fn uses_credit(&self, now: Now, request: &ReportRequest) -> bool {
        !self.is_stale(now, request) && self.has_credit(&request.key)
    }

    fn is_stale(&self, now: Now, request: &ReportRequest) -> bool {
        Duration::from_millis(now.wall_ms.abs_diff(request.timestamp_ms)) > self.timing.max_request_age
    }

    fn classify_signer(&self, now: Now, request: &ReportRequest) -> Requester {
        if self.is_stale(now, request) { Requester::StaleSigner(request.key) } else { Requester::Signer(request.key) }
    }

    /// Returns whether `request` may have been admitted before it became stale.
    fn is_in_admitted_range(&self, request: &ReportRequest) -> bool {
        let budget = self.budgets.get(&Requester::Signer(request.key));
        let range = budget.and_then(|budget| Some(budget.lowest_timestamp_ms?..=budget.highest_timestamp_ms));
        range.is_some_and(|range| range.contains(&request.timestamp_ms))
    }

    /// Returns the budget that remains after `request`, if that is within the rate limit. `weight_share` is that of its key.
    fn charge_request(
        &self,
        now: Now,
        source: PeerId,
        request: &ReportRequest,
        weight_share: f64,
    ) -> Option<(Requester, Budget)> {
        let Timing { max_request_interval, delay_bound, .. } = self.timing;
        let (requester, cost, capacity) = if weight_share > 0.0 {
            let cost = max_request_interval.mul_f64((MIN_FULL_RATE_SHARE / weight_share).clamp(1.0, 10.0));
            (self.classify_signer(now, request), cost, max_request_interval * SIGNER_REQUEST_BURST)
        } else {
            (Requester::Peer(source), delay_bound, delay_bound * PEER_REQUEST_BURST)
        };
        let budget = self.budgets.get(&requester).copied().unwrap_or_default();
        let Budget { full_time, highest_timestamp_ms, has_old_request, .. } = budget;
        // Earlier requests count at the present cost, so a signer that has gained weight keeps no debt from before.
        let cost_ratio = if cost < budget.cost { cost.div_duration_f64(budget.cost) } else { 1.0 };
        let full_time = now.monotonic + full_time.saturating_sub(now.monotonic).mul_f64(cost_ratio);
        let has_old_request = has_old_request && full_time > now.monotonic;
        // A replay looks like a request after a clock step. They share one token until the bucket is full again, which a
        // request that would get no answer must not spend.
        let is_old = weight_share > 0.0 && request.timestamp_ms <= highest_timestamp_ms;
        let is_admitted =
            full_time <= now.monotonic + capacity && !(is_old && (has_old_request || self.is_superseded(request)));
        let is_small_signer = weight_share > 0.0 && weight_share < MIN_FULL_RATE_SHARE;
        if !is_admitted && !is_old && is_small_signer && !self.is_in_admitted_range(request) {
            return self.charge_request(now, source, request, 0.0);
        }
        let (full_time, has_old_request) = (full_time + cost, has_old_request || is_old);
        is_admitted.then_some((requester, Budget { full_time, cost, has_old_request, ..budget }))
    }

    fn is_superseded(&self, request: &ReportRequest) -> bool {
        self.open_requests.get(&request.key).is_some_and(|open| open.timestamp_ms > request.timestamp_ms)
    }

    pub fn is_useful(&self, now: Now, source: PeerId, request: &ReportRequest, weight_share: f64) -> bool {
        (self.uses_credit(now, request) || self.charge_request(now, source, request, weight_share).is_some())
            && !self.recent_requests.contains(&(request.nonce, request.key))
    }

    /// Records a verified request, and returns whether it is useful.
    pub fn record_request(&mut self, now: Now, source: PeerId, request: &ReportRequest, weight_share: f64) -> bool {
        if !self.is_useful(now, source, request, weight_share) {
            return false;
        }
        let is_credited = self.uses_credit(now, request);
        if is_credited {
            self.remove_credits(&request.key);
        } else {
            self.budgets.extend(self.charge_request(now, source, request, weight_share));
        }
        if self.recent_requests.len() == 2 * MAX_HEARTBEAT_NONCES {
            self.recent_requests.pop_front();
        }
        self.recent_requests.push_back((request.nonce, request.key));
        let ReportRequest { key, nonce, timestamp_ms, .. } = *request;
        if weight_share > 0.0 {
            let budget = self.budgets.entry(self.classify_signer(now, request)).or_default();
            budget.lowest_timestamp_ms = Some(budget.lowest_timestamp_ms.unwrap_or(u64::MAX).min(timestamp_ms));
            budget.highest_timestamp_ms = budget.highest_timestamp_ms.max(timestamp_ms);
        }
        if !self.is_superseded(request) {
            self.open_requests.insert(
                key,
                OpenRequest {
                    nonce,
                    timestamp_ms,
                    weight_share,
                    is_credited,
                    arrival_time: now.monotonic,
                    answer_time: None,
                },
            );
        }
        self.has_news = true;
        true
    }

    pub fn record_clock_step(&mut self, step_ms: i128) {
        self.step_sums_ms.push_front(self.get_step_sum_ms().wrapping_add(step_ms as u32));
        self.step_sums_ms.truncate(MAX_STEP_COUNT);
    }

    pub fn get_step_sum_ms(&self) -> u32 {
        self.step_sums_ms[0]
    }

    pub fn has_had_step_sum(&self, sum_ms: u32) -> bool {
        self.step_sums_ms.contains(&sum_ms)
    }

    pub fn record_new_peer(&mut self) {
        self.has_news = true;
    }

    /// Removes the budgets of the requesters for which `is_retained` is false.
    pub fn retain_budgets(&mut self, is_retained: impl Fn(&Requester) -> bool) {
        self.budgets.retain(|requester, _| is_retained(requester));
    }

    /// Makes a heartbeat due soon if this node would waive another `position` than it did last.
    pub fn record_waiver(&mut self, position: Option<Position>) {
        self.has_news |= position.is_some() && std::mem::replace(&mut self.waived_position, position) != position;
    }

    /// Returns the sequence number and the nonces of a heartbeat, if one is due. The largest signers' nonces come first.
    pub fn poll_heartbeat(&mut self, now: Duration, flags: [bool; 2]) -> Option<(u32, Vec<EchoedNonce>)> {
        let has_news = self.has_news || flags != self.last_flags;
        let interval = if has_news { self.timing.min_heartbeat_interval } else { self.timing.heartbeat_interval };
        if self.last_time.is_some_and(|time| now < time + interval) {
            return None;
        }
        (self.last_time, self.last_flags, self.has_news) = (Some(now), flags, false);
        self.sequence += 1;
        self.open_requests
            .retain(|_, request| now <= *request.answer_time.get_or_insert(now) + self.timing.delay_bound);
        let mut requests = Vec::from_iter(self.open_requests.values());
        requests.sort_by_key(|request| Reverse((request.weight_share.to_bits(), request.is_credited)));
        let echo_nonce = |request: &&OpenRequest| EchoedNonce {
            nonce: request.nonce,
            hold_ms: (now - request.arrival_time).as_millis().min((NOTICE_HOLD_MS - 1).into()) as u16,
        };
        Some((self.sequence, requests.iter().take(MAX_HEARTBEAT_NONCES).map(echo_nonce).collect()))
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Profile, Signature};

    use super::*;

    #[test]
    fn replays_take_one_token_until_the_bucket_is_full_again() {
        let mut reporter = Reporter::new(Timing::new(&Profile::Fast.to_parameters()));
        let mut nonce = 0;
        let mut record_request = |seconds, timestamp_ms| {
            nonce += 1;
            let now = Now { monotonic: Duration::from_secs(seconds), wall_ms: 1_000_000 };
            let request = ReportRequest { key: PublicKey([1; 32]), timestamp_ms, nonce, signature: Signature([0; 64]) };
            let is_admitted = reporter.record_request(now, PeerId(0), &request, 0.25);
            reporter.poll_heartbeat(now.monotonic, [false; 2]);
            is_admitted
        };
        assert!((10..14).all(|timestamp_ms| record_request(0, timestamp_ms)));
        // The last of those requests is open for 5 s, and each request costs 32 s.
        let admission_times = Vec::from_iter((1..250).filter(|seconds| record_request(*seconds, 1)));
        assert_eq!(admission_times, [6, 160, 192, 224]);
        let admitted_count = (14..100).filter(|timestamp_ms| record_request(250, *timestamp_ms)).count();
        assert_eq!(admitted_count, SIGNER_REQUEST_BURST as usize);
    }

    #[test]
    fn a_small_signer_with_an_exhausted_budget_pays_like_a_key_without_weight() {
        let mut reporter = Reporter::new(Timing::new(&Profile::Fast.to_parameters()));
        let (now, key) = (Now { monotonic: Duration::ZERO, wall_ms: 0 }, PublicKey([1; 32]));
        let record_request = |reporter: &mut Reporter, nonce| {
            let request = ReportRequest { key, timestamp_ms: nonce, nonce, signature: Signature([0; 64]) };
            reporter.record_request(now, PeerId(0), &request, 1.0 / 10_000.0)
        };
        let admitted_count = (1..1_000).filter(|nonce| record_request(&mut reporter, *nonce)).count();
        // The signer's own budget pays for two, and a bucket admits one request beyond its capacity.
        assert_eq!(admitted_count, 2 + PEER_REQUEST_BURST as usize + 1);
        reporter.add_credit(key);
        assert_eq!([1_000, 1_001].map(|nonce| record_request(&mut reporter, nonce)), [true, false]);
    }

    #[test]
    fn a_small_signer_with_an_exhausted_budget_gets_reports_after_it_has_gained_weight() {
        let mut reporter = Reporter::new(Timing::new(&Profile::Fast.to_parameters()));
        let mut record_request = |seconds, weight_share| {
            let now = Now { monotonic: Duration::from_secs(seconds), wall_ms: 1_000 * seconds };
            let (key, signature) = (PublicKey([1; 32]), Signature([0; 64]));
            let request = ReportRequest { key, timestamp_ms: now.wall_ms, nonce: seconds, signature };
            reporter.record_request(now, PeerId(0), &request, weight_share)
        };
        assert!((1..4).all(|seconds| record_request(seconds, 1.0 / 10_000.0)));
        let admission_time = (4..200).find(|seconds| record_request(*seconds, 0.01)).unwrap();
        assert_eq!(admission_time, 4);
    }

    #[test]
    fn a_link_pays_for_a_small_signer_with_a_clock_offset_but_not_for_replays() {
        for first_timestamp_ms in [700_000, 1_100_000] {
            let mut reporter = Reporter::new(Timing::new(&Profile::Fast.to_parameters()));
            let (key, signature, mut nonce) = (PublicKey([1; 32]), Signature([0; 64]), 0);
            let mut count_admitted = |wall_ms, first_timestamp_ms: u64| {
                let now = Now { monotonic: Duration::ZERO, wall_ms };
                let record_request = |&timestamp_ms: &u64| {
                    nonce += 1;
                    let request = ReportRequest { key, timestamp_ms, nonce, signature };
                    reporter.record_request(now, PeerId(0), &request, 1.0 / 10_000.0)
                };
                (first_timestamp_ms..first_timestamp_ms + 10).filter(record_request).count()
            };
            assert_eq!(count_admitted(1_000_000, 1_000_000), 10);
            assert_eq!(count_admitted(1_050_000, first_timestamp_ms), 10);
            assert_eq!(count_admitted(1_050_000, first_timestamp_ms), 0);
            assert_eq!(count_admitted(1_050_000, 1_000_000), 0);
        }
    }

    #[test]
    fn a_request_without_weight_spreads_although_another_peer_floods_the_first_node() {
        let mut reporters = [(); 2].map(|()| Reporter::new(Timing::new(&Profile::Fast.to_parameters())));
        let now = Now { monotonic: Duration::ZERO, wall_ms: 0 };
        reporters.iter_mut().for_each(|reporter| reporter.add_credit(PublicKey([2; 32])));
        let mut relay_request = |source: u8, nonce| {
            let (key, signature) = (PublicKey([source; 32]), Signature([0; 64]));
            let request = ReportRequest { key, timestamp_ms: 0, nonce, signature };
            let mut hops = reporters.iter_mut().zip([PeerId(source.into()), PeerId(0)]);
            hops.all(|(reporter, peer)| reporter.record_request(now, peer, &request, 0.0))
        };
        assert!((0..1_000).any(|nonce| !relay_request(1, nonce)));
        assert!(relay_request(2, 0), "the flood has used the first node's budget at the second");
        assert!(!relay_request(2, 1), "one credit has paid for two requests");
    }
}
