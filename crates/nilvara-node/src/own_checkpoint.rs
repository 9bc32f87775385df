//! Advances the node's checkpoint, so that keys which have left the signer window cannot halt it.
//!
//! A final boundary becomes the checkpoint once the node has itself followed a whole signer window above it. Until then a
//! rival history halts the node, because its own may be the forged one. See `journal/rollbacks.md`.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_storage::NodeRecord;
use nilvara_types::Parameters;

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct OwnCheckpoint {
    pub height: u64,
    /// The final boundary that becomes the next `height`.
    candidate_height: u64,
    /// The epochs that the node has followed since it chose the candidate.
    followed_epoch_count: u64,
    /// The last boundary that the node has seen final.
    boundary_height: u64,
}

impl NodeRecord for OwnCheckpoint {
    const FILE_NAME: &str = "checkpoint-1";
}

pub struct CheckpointTracker {
    pub checkpoint: OwnCheckpoint,
    /// When the last epoch was counted, on a monotonic clock that starts with the node.
    count_time: Duration,
}

impl CheckpointTracker {
    /// A `stored` checkpoint above `final_height` belongs to blocks that the log has lost.
    pub fn new(stored: Option<OwnCheckpoint>, final_height: u64) -> Self {
        let checkpoint = stored.filter(|stored| stored.candidate_height <= final_height).unwrap_or_default();
        Self { checkpoint, count_time: Duration::ZERO }
    }

    /// Returns whether the checkpoint's record has changed. A jump by sync counts as one epoch, and no epoch counts sooner
    /// than the block interval allows, so a peer cannot hasten the checkpoint with a long history.
    pub fn record_final_height(&mut self, now: Duration, parameters: &Parameters, final_height: u64) -> bool {
        let (checkpoint, boundary_height) =
            (&mut self.checkpoint, final_height - final_height % parameters.epoch_length);
        let min_duration = Duration::from_millis(parameters.block_interval_ms.saturating_mul(parameters.epoch_length));
        if boundary_height <= checkpoint.boundary_height || now - self.count_time < min_duration {
            return false;
        }
        (checkpoint.boundary_height, self.count_time) = (boundary_height, now);
        checkpoint.followed_epoch_count += 1;
        if checkpoint.candidate_height == 0 || checkpoint.followed_epoch_count >= parameters.window_epochs {
            checkpoint.height = std::mem::replace(&mut checkpoint.candidate_height, boundary_height);
            checkpoint.followed_epoch_count = 0;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    /// Returns the checkpoint's height after each second and final height of `samples`. An epoch takes at least 10 s.
    fn list_heights(tracker: &mut CheckpointTracker, samples: &[(u64, u64)]) -> Vec<u64> {
        let parameters = Parameters {
            epoch_length: 10,
            window_epochs: 2,
            block_interval_ms: 1_000,
            ..Profile::Fast.to_parameters()
        };
        let record_sample = |&(seconds, final_height)| {
            tracker.record_final_height(Duration::from_secs(seconds), &parameters, final_height);
            tracker.checkpoint.height
        };
        samples.iter().map(record_sample).collect()
    }

    #[test]
    fn the_checkpoint_trails_the_final_block_by_a_window_across_restarts() {
        let mut tracker = CheckpointTracker::new(None, 0);
        assert_eq!(list_heights(&mut tracker, &[(10, 10), (20, 20), (30, 30), (40, 45)]), [0, 0, 10, 10]);
        assert_eq!(CheckpointTracker::new(Some(tracker.checkpoint), 29).checkpoint.height, 0);
        let mut tracker = CheckpointTracker::new(Some(tracker.checkpoint), 45);
        assert_eq!(list_heights(&mut tracker, &[(0, 45), (10, 9_000)]), [10, 30]);
    }

    #[test]
    fn a_long_history_from_a_peer_does_not_become_the_checkpoint() {
        let samples = [(10, 1_000), (11, 2_000), (12, 3_000), (20, 4_000), (29, 5_000)];
        assert_eq!(list_heights(&mut CheckpointTracker::new(None, 0), &samples), [0; 5]);
    }
}
