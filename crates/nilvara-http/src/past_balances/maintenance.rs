//! Keeps the samples, the vote counts and the chain states of epochs up to date as blocks become final.

use std::sync::Arc;

use super::{SPAN_LENGTH, samples::sample_block, vote_counts::cache_counts};
use crate::{context::Context, epoch_states::save_epoch_state, error::Result};

/// The ledger has only the newest state, so older blocks of one finalization would yield samples of the same height.
const MAX_SAMPLED_BLOCK_COUNT: u64 = 4;

#[derive(Clone, Copy, Default)]
struct Progress {
    sampled_height: u64,
    /// The vote counts are cached for the spans from `first_height` to `counted_height`.
    first_height: u64,
    counted_height: u64,
    /// The height of the latest snapshot and the current epoch when chain states were last saved.
    saved_position: (u64, u64),
}

/// Runs until the backend stops reporting blocks.
pub async fn maintain_caches(context: Arc<Context>) {
    let (mut finality, mut progress) = (context.finality.clone(), Progress::default());
    while finality.wait_for(|state| state.height > progress.sampled_height).await.is_ok() {
        let context = context.clone();
        let update_caches = move || {
            context.backend.save_dropped_ids();
            // An error is already logged, and queries fall back to the blocks.
            let _ = progress.update_caches(&context);
            progress
        };
        let Ok(new_progress) = tokio::task::spawn_blocking(update_caches).await else { return };
        progress = new_progress;
    }
}

impl Progress {
    fn update_caches(&mut self, context: &Context) -> Result<()> {
        let (store, final_height) = (context.backend.store(), context.get_final_height());
        let previous_height = std::mem::replace(&mut self.sampled_height, final_height);
        let epoch_length = context.backend.genesis().parameters.epoch_length;
        let snapshot_height = store.get_latest_snapshot().map_or(0, |snapshot| snapshot.height());
        let (snapshot_epoch, epoch) = (snapshot_height / epoch_length, final_height / epoch_length);
        if std::mem::replace(&mut self.saved_position, (snapshot_height, epoch)) != self.saved_position {
            (snapshot_epoch.saturating_sub(1)..epoch.min(snapshot_epoch + 1))
                .for_each(|epoch| save_epoch_state(context, epoch));
        }
        for height in previous_height.max(final_height.saturating_sub(MAX_SAMPLED_BLOCK_COUNT)) + 1..=final_height {
            sample_block(context, height)?;
        }
        // Pruning raises the first height, and fetching old blocks lowers it.
        let first_height = store.get_first_contiguous_height();
        if first_height != self.first_height && previous_height / SPAN_LENGTH != final_height / SPAN_LENGTH {
            if first_height < self.first_height {
                self.counted_height = 0;
            }
            self.first_height = first_height;
            store.remove_span_values_below(*store.list_held_ranges()[0].start())?;
            context.backend.closing_states().remove_unneeded_states(store);
        }
        // The votes in the archive are counted on demand.
        let first_counted_height = first_height.max(store.get_first_local_height());
        self.counted_height = self.counted_height.max((first_counted_height - 1).next_multiple_of(SPAN_LENGTH));
        // Counting one missing span per call spreads the backlog after a sync or an upgrade.
        while self.counted_height + SPAN_LENGTH <= final_height {
            self.counted_height += SPAN_LENGTH;
            if cache_counts(context, self.counted_height)? {
                break;
            }
        }
        Ok(())
    }
}
