//! Requests and counts the fresh reports on which a started node resumes, and the waivers (rules R1 to R3).

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Heartbeat, PublicKey, SignerTable, VACANT_KEY, is_quorum};

use crate::{
    signing::{Position, Term},
    timing::Timing,
};

const MAX_OPEN_NONCES: usize = 8;
/// After this many requests, missing reports indicate that relays drop them.
const MIN_UNANSWERED_COUNT: u32 = 3;

pub(crate) struct ReportCollector {
    timing: Timing,
    first_request_time: Option<Duration>,
    /// The latest nonces with the times of their requests, oldest first.
    nonces: VecDeque<(u64, Duration)>,
    /// The requests since reports were last unnecessary.
    attempt_count: u32,
    /// The highest quorum delay of the present suspension since the latest request.
    peak_delay: Duration,
    /// Each signer's first trusted report. Any report since the start bounds what this key signed before it.
    reports: HashMap<PublicKey, Position>,
    /// The position below each signer's highest waiver. A waiver never expires, so it need not be fresh.
    waivers: HashMap<PublicKey, Position>,
}

/// Returns the weight of the vacant key and of the signers for which `is_counted` holds.
pub(crate) fn sum_reporting_weight(table: &SignerTable, is_counted: impl Fn(&PublicKey) -> bool) -> u128 {
    let signers = table.signers.iter().filter(|signer| signer.key == VACANT_KEY || is_counted(&signer.key));
    signers.map(|signer| u128::from(signer.weight)).sum()
}

/// Returns whether `weight` is at least 60% of the table's.
pub(crate) fn is_reduced_quorum(weight: u128, table: &SignerTable) -> bool {
    weight * 5 >= table.compute_total_weight() * 3
}

impl ReportCollector {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            first_request_time: None,
            nonces: VecDeque::new(),
            attempt_count: 0,
            peak_delay: Duration::ZERO,
            reports: HashMap::default(),
            waivers: HashMap::default(),
        }
    }

    /// Returns whether a request is due. A repeated one also needs `can_succeed`.
    pub fn poll_request(&mut self, now: Duration, is_needed: bool, can_succeed: impl FnOnce() -> bool) -> bool {
        let age = self.get_request_age(now);
        if !is_needed && age >= self.timing.max_request_interval {
            self.attempt_count = 0;
        }
        let interval = self.timing.delay_bound * 2_u32.saturating_pow(self.attempt_count / 2);
        is_needed && age >= interval.min(self.timing.max_request_interval) && (self.nonces.is_empty() || can_succeed())
    }

    /// Returns whether no quorum has answered several requests.
    pub fn lacks_answers(&self, table: &SignerTable) -> bool {
        self.attempt_count >= MIN_UNANSWERED_COUNT
            && !is_quorum(
                sum_reporting_weight(table, |key| self.reports.contains_key(key)),
                table.compute_total_weight(),
            )
    }

    /// Returns the time since the latest request.
    pub fn get_request_age(&self, now: Duration) -> Duration {
        self.nonces.back().map_or(Duration::MAX, |(_, time)| now - *time)
    }

    pub fn record_request(&mut self, now: Duration, nonce: u64) {
        if self.nonces.len() == MAX_OPEN_NONCES {
            self.nonces.pop_front();
        }
        self.nonces.push_back((nonce, now));
        self.first_request_time.get_or_insert(now);
        self.attempt_count += 1;
        self.peak_delay = Duration::ZERO;
    }

    /// Returns whether the quorum's `delay` has fallen by over `Δ/2` since the latest request. The rest may then be a
    /// clock offset that the slow round trip of that request could not reveal.
    pub fn record_excess_delay(&mut self, delay: Option<Duration>) -> bool {
        self.peak_delay = delay.map_or(Duration::ZERO, |delay| self.peak_delay.max(delay));
        delay.is_some_and(|delay| self.peak_delay - delay > self.timing.delay_bound / 2)
    }

    /// Records a verified heartbeat. Returns the round trip of this node's newest nonce in it, if it has one.
    pub fn record_heartbeat(&mut self, now: Duration, heartbeat: &Heartbeat) -> Option<Duration> {
        if heartbeat.has_waiver {
            let position = (Term(heartbeat.epoch), heartbeat.height);
            self.waivers.entry(heartbeat.key).and_modify(|known| *known = position.max(*known)).or_insert(position);
        }
        let (echo, request_time) = self.nonces.iter().rev().find_map(|(nonce, request_time)| {
            Some((heartbeat.nonces.iter().find(|echo| echo.nonce == *nonce)?, request_time))
        })?;
        if heartbeat.is_trusted {
            self.reports.entry(heartbeat.key).or_insert((Term(heartbeat.epoch), heartbeat.height));
        }
        Some((now - *request_time).saturating_sub(Duration::from_millis(echo.hold_ms.into())))
    }

    /// Returns whether `key` has a trusted report that a node at `position` has caught up with. A report needs no
    /// certificate, because a false high one only goes uncounted.
    pub fn has_report(&self, key: &PublicKey, position: Position) -> bool {
        self.reports.get(key).is_some_and(|reported| *reported <= position)
    }

    /// Returns whether `key` has waived its commit at the height above `position`.
    pub fn has_waiver(&self, key: &PublicKey, position: Position) -> bool {
        self.waivers.get(key) == Some(&position)
    }

    /// `intersection_share` is the share of the weight above which reports include an honest signer of each certificate.
    pub fn is_sufficient(
        &self,
        now: Duration,
        weight: u128,
        table: &SignerTable,
        intersection_share: f64,
        is_disk_trusted: bool,
    ) -> bool {
        let has_timed_out = self.first_request_time.is_some_and(|time| now >= time + self.timing.report_timeout);
        let total_weight = table.compute_total_weight();
        let has_honest_signer = weight as f64 > intersection_share * total_weight as f64;
        // A trusted disk has its own limits. Its node must resume even if the attacker may hold a third, since only new
        // blocks can restore the table.
        (is_quorum(weight, total_weight) || (has_timed_out && is_reduced_quorum(weight, table)))
            && (has_honest_signer || is_disk_trusted)
    }
}
