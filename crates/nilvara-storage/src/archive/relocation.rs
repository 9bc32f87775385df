//! Copies the packs that release 1e56fed8 has written to another location than the configured one. Reads use both meanwhile.

use super::{
    archiver::{Archiver, create_bucket_error},
    bucket::Bucket,
    inspection::{MARKER_CONTENT, MARKER_NAME},
    read_frame,
};
use crate::{Result, StorageError, record::write_value_file};

/// In the catalog's directory, once the configured location has every pack.
pub const RELOCATED_FILE: &str = "relocated-1";

pub struct Relocation {
    pub earlier_bucket: Bucket,
    pub next_height: u64,
    /// The first pack of this pass that could not be copied.
    pub skipped_height: Option<u64>,
}

impl Archiver {
    pub fn relocate_next_pack(&mut self) -> Result<bool> {
        let Some(Relocation { earlier_bucket, next_height, skipped_height }) = &self.relocation else {
            return Ok(false);
        };
        self.check_identity()?;
        let bucket = self.bucket.with_fallback(None);
        let Some(entry) = self.archive.catalog.list_packs(*next_height..u64::MAX).next() else {
            if let Some(next_height) = *skipped_height {
                self.relocation =
                    Some(Relocation { earlier_bucket: earlier_bucket.clone(), next_height, skipped_height: None });
                return Err(StorageError::Archive(format!(
                    "the pack at height {next_height} is unreadable in both locations"
                )));
            }
            let result = bucket.write_object(MARKER_NAME, MARKER_CONTENT.into());
            result.map_err(|error| create_bucket_error(&bucket, MARKER_NAME, error))?;
            write_value_file(&self.archive.catalog.directory.join(RELOCATED_FILE), &true)?;
            let (earlier, current) = (earlier_bucket.get_prefix(), bucket.get_prefix());
            tracing::info!("/{current} has the whole archive, and this node no longer needs /{earlier}");
            self.relocation = None;
            return Ok(true);
        };
        let mut skipped_height = *skipped_height;
        for (name, object) in entry.list_names(&entry.objects).iter().zip([entry.objects.blocks, entry.objects.index]) {
            match bucket.read_length(name) {
                Ok(length) if length == u64::from(object.length) => {}
                Err(error) if !error.is_damage() => return Err(create_bucket_error(&bucket, name, error)),
                _ => match read_frame(earlier_bucket, name, &object) {
                    Ok(content) => self.write_object(&bucket, name, content)?,
                    // The inspection repairs a damaged pack meanwhile.
                    Err(_) => skipped_height = skipped_height.or(Some(entry.first_height)),
                },
            }
        }
        self.relocation = Some(Relocation {
            earlier_bucket: earlier_bucket.clone(),
            next_height: entry.last_height + 1,
            skipped_height,
        });
        Ok(true)
    }
}
