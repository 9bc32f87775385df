//! Finds the packs that the archive has lost, and replaces them.
//!
//! An archive that is not mounted also lacks every object. So a pack counts as damaged, and a new one is written, only while
//! the archive has the marker that preceded its first pack.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError};

use super::{
    Archive,
    archiver::{Archiver, POLL_INTERVAL, RETRY_INTERVAL, create_bucket_error},
    bucket::{Bucket, BucketError, BucketLocation, BucketResult},
    format::{PackEntry, PackObjects},
    read_frame,
};
use crate::{Result, StorageError, StoreReader};

pub const MARKER_NAME: &str = "marker";
pub const MARKER_CONTENT: &str = "Nilvara's archive. Do not delete or change these objects.\n";
/// Between the checks of two packs that no read has asked for.
const SCRUB_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct InspectionState {
    scrub_height: u64,
    scrub_time: Option<Instant>,
    /// The first pass has no pauses, because a restore or a move may have omitted packs.
    has_scrubbed_all: bool,
    repair_height: u64,
    repair_time: Option<Instant>,
    /// The log's first height when the span cache was last cleaned.
    pub span_removal_height: u64,
}

pub fn check_objects(
    bucket: &Bucket,
    entry: &PackEntry,
    objects: &PackObjects,
    reads_content: bool,
) -> BucketResult<()> {
    for (name, object) in entry.list_names(objects).iter().zip([objects.blocks, objects.index]) {
        let length = bucket.read_length(name)?;
        if length != u64::from(object.length) {
            return Err(BucketError::Mismatch(format!("it has {length} bytes, expected {}", object.length)));
        }
        reads_content.then(|| read_frame(bucket, name, &object)).transpose()?;
    }
    Ok(())
}

impl StoreReader {
    pub(crate) fn is_archive_missing(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.is_missing.load(Ordering::SeqCst))
    }

    /// Marks the lost packs of a default archive that an earlier run has left, until `close_signal` is disconnected.
    pub(super) fn inspect_unused_archive(&self, archive: &Archive, close_signal: &Receiver<()>) {
        let (bucket, mut unchecked_entries) = (&archive.bucket, archive.catalog.list_packs(0..u64::MAX));
        let mut delay = Duration::ZERO;
        while close_signal.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            let suspect = archive.suspect_packs.lock().pop_first().and_then(|height| archive.catalog.find_pack(height));
            let is_suspect = suspect.is_some();
            let entry = suspect.or_else(|| unchecked_entries.next());
            delay = if entry.is_some() { Duration::ZERO } else { POLL_INTERVAL };
            if let Some(entry) = entry
                && !self.history.view.read().damaged_pack_heights.contains(&entry.first_height)
                && let Err(error) = check_objects(bucket, &entry, &entry.objects, is_suspect)
                && error.is_damage()
            {
                tracing::warn!(heights = ?entry.get_heights(), %error, "a pack is lost, and a node that prunes repairs none");
                self.history.view.write().damaged_pack_heights.insert(entry.get_heights());
            }
        }
    }

    /// Returns whether the archive answers, and has lost the pack of `height`. Waits for the archive.
    pub fn is_pack_damaged(&self, height: u64) -> bool {
        self.archive.as_deref().is_some_and(|Archive { bucket, catalog, .. }| {
            let has_damage = |entry: Arc<PackEntry>| {
                check_objects(bucket, &entry, &entry.objects, true).is_err_and(|error| error.is_damage())
            };
            bucket.read_length(MARKER_NAME).is_ok() && catalog.find_pack(height).is_some_and(has_damage)
        })
    }
}

impl Archiver {
    /// Fails unless the archive is the one that the catalog describes, or the catalog is empty.
    pub fn check_identity(&self) -> Result<()> {
        let result = match self.bucket.read_length(MARKER_NAME) {
            Err(BucketError::Missing) if self.reader.get_archived_height() == 0 => {
                self.bucket.write_object(MARKER_NAME, MARKER_CONTENT.into())
            }
            Err(BucketError::Missing) => {
                self.archive.is_missing.store(true, Ordering::SeqCst);
                return Err(StorageError::Archive(format!(
                    "the archive {:?} is missing, so the node deletes no further block; mount or restore it, or stop the node \
                     and delete {} to fetch the history again",
                    self.bucket.location,
                    self.archive.catalog.directory.display()
                )));
            }
            result => result.map(drop),
        };
        self.archive.is_missing.fetch_and(result.is_err(), Ordering::SeqCst);
        result.map_err(|error| create_bucket_error(&self.bucket, MARKER_NAME, error))
    }

    /// Returns whether the pack is intact, and otherwise starts its repair.
    fn inspect_pack(&self, entry: &PackEntry, reads_content: bool) -> Result<bool> {
        let (heights, name) = (entry.get_heights(), &entry.list_names(&entry.objects)[0]);
        match check_objects(&self.bucket, entry, &entry.objects, reads_content) {
            Ok(()) => return Ok(true),
            Err(error) if !error.is_damage() => return Err(create_bucket_error(&self.bucket, name, error)),
            Err(_) if self.reader.history.view.read().damaged_pack_heights.contains(&heights.start) => {}
            Err(error) => {
                self.check_identity()?;
                tracing::warn!(name, %error, "a pack of the archive is damaged; peers or other archives can replace it");
                self.reader.history.view.write().damaged_pack_heights.insert(heights.clone());
                self.reader.enqueue_damaged_pack(heights);
            }
        }
        Ok(false)
    }

    /// Starts the rebuild of a lost extract, which is possible only while the archive is available.
    pub fn inspect_extract(&self, entry: &PackEntry) {
        let Some(objects) = &entry.extract else { return };
        if let Err(error) = check_objects(&self.archive.extract_bucket, entry, objects, false)
            && error.is_damage()
            && self.archive.suspect_extracts.lock().insert(entry.first_height)
        {
            tracing::warn!(entry.first_height, %error, "rebuilding the history of served accounts from the archive");
        }
    }

    /// Reads a directory's pack back. S3 has compared the upload with its signed digest, and a download would double the traffic.
    pub fn confirm_pack(&self, entry: &PackEntry) -> Result<bool> {
        self.inspect_pack(entry, matches!(*self.bucket.location, BucketLocation::Directory(_)))
    }

    /// Checks a pack whose read has failed, or else the lengths of all packs in turn.
    pub fn inspect_next_pack(&mut self) -> Result<bool> {
        let (catalog, now) = (&self.archive.catalog, Instant::now());
        let suspect_height = self.archive.suspect_packs.lock().pop_first();
        if let Some(entry) = suspect_height.and_then(|height| catalog.find_pack(height)) {
            return self.inspect_pack(&entry, true).map(|_| true);
        }
        if self.inspection.scrub_time.is_some_and(|time| now < time) {
            return Ok(false);
        }
        if self.reader.is_archive_missing() {
            self.check_identity()?;
        }
        let find_next = |height| catalog.list_packs(height..u64::MAX).next();
        self.inspection.has_scrubbed_all |= find_next(self.inspection.scrub_height).is_none();
        let Some(entry) = find_next(self.inspection.scrub_height).or_else(|| find_next(0)) else { return Ok(false) };
        let was_intact = !self.reader.history.view.read().damaged_pack_heights.contains(&entry.first_height);
        // An object that always fails must not stop the scrub.
        self.inspection.scrub_height = entry.last_height + 1;
        self.inspect_extract(&entry);
        // Damage is rarely alone, so the next pack follows at once.
        let has_new_damage = !self.inspect_pack(&entry, false)? && was_intact;
        let continues = has_new_damage || !self.inspection.has_scrubbed_all;
        self.inspection.scrub_time = (!continues).then_some(now + SCRUB_INTERVAL);
        Ok(continues)
    }

    /// Tries the damaged packs in turn. Meanwhile sync fetches their blocks from peers.
    pub fn repair_next_pack(&mut self) -> Result<bool> {
        if self.inspection.repair_time.is_some_and(|time| Instant::now() < time) {
            return Ok(false);
        }
        let damaged = self.reader.history.view.read().damaged_pack_heights.clone();
        let next_height = self.inspection.repair_height;
        let height =
            damaged.iter().find(|heights| heights.end > next_height).map(|heights| heights.start.max(next_height));
        let Some(entry) = height.and_then(|height| self.archive.catalog.find_pack(height)) else {
            self.inspection.repair_height = 0;
            self.inspection.repair_time = (!damaged.is_empty()).then(|| Instant::now() + RETRY_INTERVAL);
            return Ok(false);
        };
        let heights = entry.get_heights();
        self.inspection.repair_height = heights.end;
        self.check_identity()?;
        if self.inspect_pack(&entry, true)? {
            self.reader.history.view.write().damaged_pack_heights.remove(heights);
        } else if self.reader.list_local_ranges().gaps(&heights).next().is_none() {
            self.store_pack(self.build_pack(heights, &mut self.reader.clone())?, None)?;
        } else {
            self.import_replacement(&entry)?;
        }
        Ok(true)
    }
}
