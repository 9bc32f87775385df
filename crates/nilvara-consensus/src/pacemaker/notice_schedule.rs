//! When the next leader announces its payload (rule L8). See `journal/payload-notices.md`.
//!
//! A late notice delays the prepares. An early one lacks transactions, which then wait for another height.

use std::{collections::VecDeque, time::Duration};

use crate::timing::Timing;

const SAMPLE_COUNT: usize = 5;

#[derive(Default)]
pub(crate) struct NoticeSchedule {
    /// The longest recent time from the request of a payload to its execution. It falls by an eighth per height.
    payload_time: Duration,
    /// The recent times from a round's first candidate to the start of the next round, newest first.
    round_gaps: VecDeque<Duration>,
    /// The height of the latest round with a candidate, and when it got its first.
    first_candidate: Option<(u64, Duration)>,
}

impl NoticeSchedule {
    pub fn record_payload_time(&mut self, duration: Duration) {
        self.payload_time = duration.max(self.payload_time * 7 / 8);
    }

    pub fn record_candidate(&mut self, now: Duration, height: u64) {
        self.first_candidate = self.first_candidate.filter(|entry| entry.0 == height).or(Some((height, now)));
    }

    pub fn record_round_start(&mut self, now: Duration, height: u64) {
        if let Some((_, time)) = self.first_candidate.take().filter(|entry| entry.0 + 1 == height) {
            self.round_gaps.truncate(SAMPLE_COUNT - 1);
            self.round_gaps.push_front(now.saturating_sub(time));
        }
    }

    /// Returns when to build the payload of the round after that of the candidate, or `None` if a notice would gain too little.
    pub fn find_build_time(&self, timing: &Timing) -> Option<Duration> {
        // The leader builds the payload first, and the quorum includes nodes that are slower than this one.
        let lead_time = (2 * self.payload_time).min(timing.delay_bound / 2);
        if lead_time < timing.min_notice_lead {
            return None;
        }
        let mut gaps = Vec::from_iter(self.round_gaps.iter().copied());
        gaps.sort_unstable();
        let gap = gaps.get(gaps.len() / 2).copied().unwrap_or_default();
        self.first_candidate.map(|(_, time)| time + gap.saturating_sub(lead_time))
    }
}
