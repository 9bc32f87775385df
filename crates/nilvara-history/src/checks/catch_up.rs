//! The time within which a node must state its outcomes again after a power loss.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::history::{HeightRead, History};
use crate::record::Request;

/// The fault suite allows the same time for a recovery.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct CatchUpTimeline<'a> {
    history: &'a History,
    /// For the node and the start of each outage, the time of that node's next answer, or `u64::MAX`.
    return_times: BTreeMap<(usize, u64), u64>,
    /// For the start of each outage, the time by which it and all earlier ones have ended, or `u64::MAX`.
    end_times: BTreeMap<u64, u64>,
    /// The times at which the highest final height of all nodes increased.
    progress_times: Vec<u64>,
}

impl<'a> CatchUpTimeline<'a> {
    pub fn new(history: &'a History, inferred_reads: &[HeightRead]) -> Self {
        let mut return_times = BTreeMap::from_iter(history.outages.iter().map(|&outage| (outage, u64::MAX)));
        for HeightRead { request, .. } in history.height_reads.iter().chain(inferred_reads) {
            for (_, time_us) in return_times.range_mut((request.node, 0)..=(request.node, request.time_us)) {
                *time_us = request.time_us.min(*time_us);
            }
        }
        let mut outages = Vec::from_iter(return_times.iter().map(|(&(_, start_us), &end_us)| (start_us, end_us)));
        outages.sort_unstable();
        let end_times = outages.into_iter().scan(0, |max_end_us, (start_us, end_us)| {
            *max_end_us = end_us.max(*max_end_us);
            Some((start_us, *max_end_us))
        });
        let mut claims = Vec::from_iter(history.claims.iter().map(|claim| (claim.time_us, claim.height)));
        claims.sort_unstable();
        claims.dedup_by(|later, earlier| later.1 <= earlier.1);
        let progress_times = claims.into_iter().map(|(time_us, _)| time_us).collect();
        Self { history, return_times, end_times: end_times.collect(), progress_times }
    }

    /// Returns whether the node of `request` has had [`CATCH_UP_TIMEOUT`] to catch up. That time starts once it has returned,
    /// no network fault is active, and either all nodes have returned or a new height is final. Any outage resets it.
    pub fn is_overdue(&self, request: Request) -> bool {
        let Request { node, request_time_us, time_us } = request;
        let fault = self.history.faults.iter().rfind(|fault| fault.time_us <= time_us);
        if fault.is_some_and(|fault| !fault.sides.is_empty() || fault.delay_ms > 0) {
            return false;
        }
        let return_us = self.return_times.range((node, 0)..=(node, time_us)).next_back().map_or(0, |entry| *entry.1);
        let (&outage_us, &end_us) = self.end_times.range(..=time_us).next_back().unwrap_or((&0, &0));
        let min_start_us = return_us.max(outage_us).max(fault.map_or(0, |fault| fault.time_us));
        let progress_index = self.progress_times.partition_point(|&progress_us| progress_us <= min_start_us);
        let progress_us = self.progress_times.get(progress_index).copied().unwrap_or(u64::MAX);
        let start_us = end_us.min(progress_us).max(min_start_us);
        Duration::from_micros(request_time_us.saturating_sub(start_us)) > CATCH_UP_TIMEOUT
    }
}
