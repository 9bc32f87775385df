//! When the next leader announces its payload (rule L8). See `journal/payload-notices.md`.
//!
//! A late notice delays the prepares. An early one lacks transactions, which then wait for another height.

use std::{collections::VecDeque, time::Duration};

use crate::timing::Timing;

const ROUND_COUNT: usize = 6;

struct PastRound {
    /// From its start to that of the next round.
    duration: Duration,
    /// The part of it between the block's certificate and the votes for the next block.
    vote_wait: Duration,
}

#[derive(Default)]
pub(crate) struct NoticeSchedule {
    /// The longest recent time from the request of a payload to its execution. It falls by a quarter per height.
    payload_time: Duration,
    /// Newest first.
    past_rounds: VecDeque<PastRound>,
    /// The height and the start time of the latest round.
    latest_round: Option<(u64, Duration)>,
}

impl NoticeSchedule {
    pub fn record_payload_time(&mut self, duration: Duration) {
        self.payload_time = duration.max(self.payload_time * 3 / 4);
    }

    pub fn record_round_start(&mut self, now: Duration, height: u64, parent_prepare_time: Duration) {
        if let Some((_, start_time)) = self.latest_round.replace((height, now)).filter(|entry| entry.0 + 1 == height) {
            let (duration, vote_wait) = (now.saturating_sub(start_time), now.saturating_sub(parent_prepare_time));
            self.past_rounds.truncate(ROUND_COUNT - 1);
            self.past_rounds.push_front(PastRound { duration, vote_wait });
        }
    }

    /// Returns the median over the past rounds with the parity of the latest. Two leaders take turns, and their rounds differ.
    fn predict_value(&self, get_value: impl Fn(&PastRound) -> Duration) -> Duration {
        let mut values = Vec::from_iter(self.past_rounds.iter().skip(1).step_by(2).map(get_value));
        values.sort_unstable();
        values.get(values.len() / 2).copied().unwrap_or_default()
    }

    /// Returns when to build the payload of the round after the latest, or `None` if a notice would gain too little.
    pub fn find_build_time(&self, timing: &Timing) -> Option<Duration> {
        // While heights wait for their votes, an earlier certificate would not shorten them.
        let saved_time = self.payload_time.saturating_sub(self.predict_value(|round| round.vote_wait));
        // The leader builds the payload first, and the quorum includes nodes that are slower than this one.
        let lead_time = (saved_time + (saved_time / 2).min(timing.delay_bound / 10)).min(timing.delay_bound / 2);
        let (_, start_time) = self.latest_round.filter(|_| lead_time >= timing.min_notice_lead)?;
        Some(start_time + self.predict_value(|round| round.duration).saturating_sub(lead_time))
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    #[test]
    fn a_payload_is_built_ahead_of_its_round_by_the_time_that_this_saves_and_a_margin() {
        let (timing, from_ms) = (Timing::new(&Profile::Fast.to_parameters()), Duration::from_millis);
        // The payload's time, a round's duration, its wait for votes, and the expected time within the next such round.
        for (payload_ms, round_ms, vote_wait_ms, expected_ms) in [
            (100, 300, 0, Some(150)),
            (200, 300, 0, Some(0)),
            (150, 300, 50, Some(150)),
            (150, 300, 120, None),
            (40, 300, 0, None),
            (500, 3_600, 0, Some(2_900)),
            (1_500, 3_600, 0, Some(2_600)),
        ] {
            let (mut schedule, mut now) = (NoticeSchedule::default(), Duration::ZERO);
            schedule.record_round_start(now, 0, now);
            // The rounds in between have another leader.
            for (height, (duration_ms, wait_ms)) in
                (1..=8).zip([(round_ms, vote_wait_ms), (900, 500)].into_iter().cycle())
            {
                now += from_ms(duration_ms);
                schedule.record_round_start(now, height, now - from_ms(wait_ms));
            }
            schedule.record_payload_time(from_ms(payload_ms));
            assert_eq!(schedule.find_build_time(&timing), expected_ms.map(|time_ms| now + from_ms(time_ms)));
        }
    }
}
