//! Deletes the local copies of archived blocks. Days can pass after the upload, so each pack is checked first.

use std::{ops::Range, sync::atomic::Ordering};

use rangemap::RangeSet;

use super::archiver::Archiver;
use crate::{Result, directory::read_available_bytes};

/// Below this multiple of `reserved_bytes` of free space, the log keeps no archived block.
const SHORT_SPACE_FACTOR: u64 = 4;

impl Archiver {
    pub fn release_local_blocks(&mut self) -> Result<bool> {
        let intact = self.reader.history.view.read().list_intact_packed_heights();
        if intact.is_empty() {
            self.archive.released_height.store(0, Ordering::SeqCst);
            return Ok(false);
        }
        self.release_log_segments(&intact)?;
        self.release_fetched_segments(&intact)?;
        Ok(false)
    }

    /// Returns whether all packs that overlap `ranges` are intact.
    fn confirm_packs(&mut self, ranges: impl IntoIterator<Item = Range<u64>>) -> Result<bool> {
        let archive = self.archive.clone();
        let mut entries = Vec::from_iter(ranges.into_iter().flat_map(|heights| archive.catalog.list_packs(heights)));
        entries.dedup();
        entries.iter().try_fold(true, |are_intact, entry| Ok(are_intact && self.confirm_pack(entry)?))
    }

    fn release_log_segments(&mut self, intact: &RangeSet<u64>) -> Result<()> {
        let (options, history) = (&self.reader.options, self.reader.history.clone());
        let available_bytes =
            read_available_bytes(&history.log_files.directory)?.saturating_sub(*history.state_working_bytes.read());
        let min_free_bytes =
            options.reserved_bytes.saturating_mul(SHORT_SPACE_FACTOR).max(options.min_free_bytes.saturating_mul(2));
        let kept_count =
            if available_bytes < min_free_bytes { 0 } else { self.archive.recent_bytes / options.segment_bytes.max(1) };
        let mut logged = self.reader.list_held_heights();
        let view = history.view.read();
        let first_kept = view.segments[view.segments.len().saturating_sub(kept_count.max(1) as usize)];
        let height = first_kept.first_height.max(options.get_retained_height(view.get_stored_height()));
        logged.remove(0..view.get_first_height());
        // The log's segments go without these.
        self.packing.abandoned_heights.iter().for_each(|heights| logged.remove(heights.clone()));
        view.fetched_segments.values().for_each(|segment| logged.remove(segment.first_height..segment.number + 1));
        let unarchived_height =
            logged.iter().find_map(|heights| intact.gaps(heights).next()).map_or(u64::MAX, |gap| gap.start);
        let height = view.find_log_segment(height.min(unarchived_height)).map_or(0, |segment| segment.first_height);
        drop(view);
        let released_height = self.archive.released_height.fetch_min(height, Ordering::SeqCst);
        if height > released_height {
            let ranges =
                &self.reader.list_local_ranges() & &RangeSet::from_iter(std::iter::once(released_height..height));
            if self.confirm_packs(ranges)? {
                self.archive.released_height.store(height, Ordering::SeqCst);
            }
        }
        let first_height = history.view.read().get_first_height();
        if std::mem::replace(&mut self.inspection.span_removal_height, first_height) != first_height {
            self.reader.remove_short_spans(|height| height < first_height && intact.contains(&height))?;
        }
        Ok(())
    }

    fn release_fetched_segments(&mut self, intact: &RangeSet<u64>) -> Result<()> {
        let view = self.reader.history.view.read();
        let mut segments = Vec::from_iter(
            view.fetched_segments.values().copied().filter(|segment| segment.number < view.first_recent_height),
        );
        drop(view);
        segments.retain(|segment| intact.gaps(&(segment.first_height..segment.number + 1)).next().is_none());
        // These may replace damaged blocks of the log, from which its index may have to be rebuilt.
        let history = &self.reader.history;
        let is_logged = |height: u64| history.find_log_entry(height).is_err() || history.has_logged_payload(height);
        segments.retain(|segment| !(segment.first_height..=segment.number).any(is_logged));
        if !segments.is_empty()
            && self.confirm_packs(segments.iter().map(|segment| segment.first_height..segment.number + 1))?
        {
            self.reader.remove_fetched_segments(&segments)?;
        }
        Ok(())
    }
}
