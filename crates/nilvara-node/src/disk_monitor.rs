//! Warns in the log before the disk is so full that the node stops or prunes.
//! All nodes store the same blocks, so equal disks fill at the same time.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

use nilvara_index::{IndexDatabase, IndexOptions};
use nilvara_storage::{Store, read_available_bytes};

const START_FREE_BYTES: u64 = 32 << 20;
const START_PRUNING_COUNT: usize = 12;
/// The threads that release blocks poll at this interval.
const START_PRUNING_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_INTERVAL: Duration = Duration::from_mins(5);
const MAX_SAMPLE_COUNT: usize = 13;
const WARNING_HOURS: f64 = 24.0;

/// The free space over the last hour, oldest first.
#[derive(Default)]
struct SpaceSamples(VecDeque<u64>);

impl SpaceSamples {
    fn add_sample(&mut self, available_bytes: u64) {
        if self.0.len() == MAX_SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(available_bytes);
    }

    /// Returns `None` unless the free space has fallen.
    fn estimate_remaining_hours(&self) -> Option<f64> {
        let available_bytes = *self.0.back()?;
        let consumed_bytes = self.0.front()?.checked_sub(available_bytes).filter(|byte_count| *byte_count > 0)?;
        let elapsed_hours = (self.0.len() - 1) as f64 * SAMPLE_INTERVAL.div_duration_f64(Duration::from_hours(1));
        Some(elapsed_hours * available_bytes as f64 / consumed_bytes as f64)
    }
}

/// The start of a node needs space, which one with `min_free_bytes` frees only by pruning.
pub fn free_start_space(store: &mut Store, index_options: &IndexOptions, min_free_bytes: u64) -> anyhow::Result<()> {
    let reader = store.create_reader();
    let index = index_options.free_pointer_tables(&reader).and_then(|()| IndexDatabase::open(index_options.clone()));
    reader.set_pruning_limit(Some(index.map_or(0, |index| index.find_pruning_limit(&reader, &Default::default()))));
    for _ in 0..START_PRUNING_COUNT {
        store.prune_history()?;
        if read_available_bytes(&reader.get_log_directory())? >= min_free_bytes.min(START_FREE_BYTES) {
            break;
        }
        std::thread::sleep(START_PRUNING_INTERVAL);
    }
    Ok(())
}

pub async fn monitor_disk_space(data_directory: PathBuf, min_free_bytes: u64) {
    let mut samples = SpaceSamples::default();
    loop {
        match read_available_bytes(&data_directory) {
            Ok(available_bytes) if available_bytes < min_free_bytes => {
                tracing::warn!(
                    available_bytes,
                    min_free_bytes,
                    "the disk is almost full, so the node deletes its oldest blocks"
                );
            }
            Ok(available_bytes) => {
                samples.add_sample(available_bytes - min_free_bytes);
                if let Some(hours) = samples.estimate_remaining_hours().filter(|hours| *hours < WARNING_HOURS) {
                    tracing::warn!(available_bytes, "the disk will be full in about {hours:.1} h; add space");
                }
            }
            Err(error) => tracing::warn!(%error, "cannot read the free disk space"),
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_last_hour() {
        let mut samples = SpaceSamples::default();
        (120..200).rev().for_each(|available_bytes| samples.add_sample(available_bytes));
        assert_eq!(samples.estimate_remaining_hours(), Some(10.0));
        (1..MAX_SAMPLE_COUNT).for_each(|_| samples.add_sample(120));
        assert_eq!(samples.estimate_remaining_hours(), None);
        samples.add_sample(500);
        assert_eq!(samples.estimate_remaining_hours(), None);
    }
}
