//! Tells a lag that the engine closes by itself from one that needs sync.
//!
//! Anyone who follows the gossip can prove a commit as soon as the engine has it, and sync learns of the engine's commits late.

use std::time::Duration;

use nilvara_types::Parameters;

use super::survey::{ENGINE_TIMEOUT, MAX_ENGINE_LAG};

#[derive(Default)]
pub struct EngineProgress {
    committed_height: u64,
    /// The highest height that sync has passed to the driver.
    pub synced_height: u64,
    /// The engine counts as advancing until then.
    end_time: Duration,
}

impl EngineProgress {
    /// Only a commit above the blocks from the disk and from sync is the engine's own.
    pub fn record_heights(
        &mut self,
        now: Duration,
        parameters: &Parameters,
        committed_height: u64,
        stored_height: u64,
    ) {
        let previous_height = if self.committed_height == 0 { stored_height } else { self.committed_height };
        if committed_height > previous_height.max(self.synced_height) {
            self.end_time = now + ENGINE_TIMEOUT.max(4 * Duration::from_millis(parameters.block_interval_ms));
        }
        self.committed_height = committed_height;
    }

    /// Returns the height up to which a lag is left to the engine, or 0 if that has stalled. A small lag is until `deadline`.
    pub fn get_reachable_height(&self, now: Duration, deadline: Duration) -> u64 {
        match now < self.end_time {
            true if now < deadline => self.committed_height + MAX_ENGINE_LAG,
            true => self.committed_height,
            false => 0,
        }
    }
}
