//! When the next leader announces its payload (rule L8). See `journal/payload-notices.md`.
//!
//! A late notice delays the prepares. An early one lacks transactions, which then wait for another height.

use std::{collections::VecDeque, time::Duration};

use crate::timing::Timing;

const SAMPLE_COUNT: usize = 5;

/// Newest first.
#[derive(Default)]
struct RecentDurations(VecDeque<Duration>);

impl RecentDurations {
    fn push_sample(&mut self, duration: Duration) {
        self.0.truncate(SAMPLE_COUNT - 1);
        self.0.push_front(duration);
    }

    fn compute_median(&self) -> Duration {
        let mut samples = Vec::from_iter(self.0.iter().copied());
        samples.sort_unstable();
        samples.get(samples.len() / 2).copied().unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct NoticeSchedule {
    /// The longest recent time from the request of a payload to its execution. It falls by an eighth per height.
    payload_time: Duration,
    /// From a round's first candidate to the start of the next round.
    round_gaps: RecentDurations,
    /// From a block's certificate to the start of the next round, which waits for its votes.
    vote_waits: RecentDurations,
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

    pub fn record_round_start(&mut self, now: Duration, height: u64, parent_prepare_time: Duration) {
        if let Some((_, time)) = self.first_candidate.take().filter(|entry| entry.0 + 1 == height) {
            self.round_gaps.push_sample(now.saturating_sub(time));
            self.vote_waits.push_sample(now.saturating_sub(parent_prepare_time));
        }
    }

    /// Returns when to build the payload of the round after that of the candidate, or `None` if a notice would gain too little.
    pub fn find_build_time(&self, timing: &Timing) -> Option<Duration> {
        // While heights wait for their votes, an earlier certificate would not shorten them.
        let saved_time = self.payload_time.saturating_sub(self.vote_waits.compute_median());
        // The leader builds the payload first, and the quorum includes nodes that are slower than this one.
        let lead_time = (2 * saved_time).min(timing.delay_bound / 2);
        if lead_time < timing.min_notice_lead {
            return None;
        }
        self.first_candidate.map(|(_, time)| time + self.round_gaps.compute_median().saturating_sub(lead_time))
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    #[test]
    fn a_payload_is_built_ahead_of_its_round_by_twice_the_time_that_this_saves() {
        let (timing, from_ms) = (Timing::new(&Profile::Fast.to_parameters()), Duration::from_millis);
        // The payload's time, the gap between rounds, the wait for votes, and the expected delay after the candidate.
        for (payload_ms, gap_ms, vote_wait_ms, expected_ms) in [
            (100, 300, 0, Some(100)),
            (200, 300, 0, Some(0)),
            (150, 300, 50, Some(100)),
            (150, 300, 120, None),
            (40, 300, 0, None),
            (1_500, 1_800, 0, Some(800)),
        ] {
            let mut schedule = NoticeSchedule::default();
            schedule.record_candidate(Duration::ZERO, 1);
            schedule.record_round_start(from_ms(gap_ms), 2, from_ms(gap_ms - vote_wait_ms));
            schedule.record_payload_time(from_ms(payload_ms));
            schedule.record_candidate(from_ms(10_000), 2);
            assert_eq!(schedule.find_build_time(&timing), expected_ms.map(|delay_ms| from_ms(10_000 + delay_ms)));
        }
    }
}
