//! Decides which final blocks a node withholds beside a superseded or unconfirmed history (section H).
//!
//! A halt on fresh work ends the growth of a history, and with it the proof for the nodes that come later. So only its own
//! progress shows a node that its history has not halted. Old keys cannot prevent that progress.

use std::time::Duration;

#[derive(Default)]
pub struct Dispute {
    final_height: Option<u64>,
    /// When `final_height` last advanced, if it has since the start.
    progress_time: Option<Duration>,
    /// The lowest fork of such histories that have been proven since then.
    pub fork_height: Option<u64>,
}

impl Dispute {
    pub fn record_final_height(&mut self, now: Duration, final_height: u64) {
        if self.final_height.replace(final_height).is_some_and(|previous| previous < final_height) {
            (self.progress_time, self.fork_height) = (Some(now), None);
        }
    }

    pub fn record_fork(&mut self, height: u64) {
        self.fork_height = Some(self.fork_height.map_or(height, |known| known.min(height)));
    }

    /// Returns the lowest final height that the node must withhold, if it has finalized nothing for `stall_timeout`.
    pub fn find_height(&self, now: Duration, stall_timeout: Duration) -> Option<u64> {
        let is_stalled = self.progress_time.is_none_or(|time| now >= time + stall_timeout);
        self.fork_height.filter(|height| is_stalled && Some(*height) <= self.final_height)
    }
}
