//! Tells a lag that the engine closes by itself from one that needs sync.
//!
//! Anyone who follows the gossip can prove a commit as soon as the engine has it, and sync learns of the engine's commits late.

use std::time::Duration;

use nilvara_types::Parameters;

use super::survey::{ENGINE_TIMEOUT, MAX_ENGINE_LAG};

/// How long an advancing engine may stay below a proven height.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct EngineProgress {
    committed_height: u64,
    /// The engine counts as advancing until then.
    end_time: Duration,
}

impl EngineProgress {
    /// A block from sync is stored before the engine commits it, so only a commit above `stored_height` is the engine's own.
    pub fn record_heights(
        &mut self,
        now: Duration,
        parameters: &Parameters,
        committed_height: u64,
        stored_height: u64,
    ) {
        if committed_height > stored_height.max(std::mem::replace(&mut self.committed_height, committed_height)) {
            self.end_time = now + ENGINE_TIMEOUT.max(4 * Duration::from_millis(parameters.block_interval_ms));
        }
    }

    /// Returns the height up to which a lag that has lasted since `lag_time` is left to the engine, or 0 if that has stalled.
    pub fn get_reachable_height(&self, now: Duration, lag_time: Duration) -> u64 {
        match now < self.end_time {
            true if now < lag_time + GRACE_PERIOD => self.committed_height + MAX_ENGINE_LAG,
            true => self.committed_height,
            false => 0,
        }
    }
}
