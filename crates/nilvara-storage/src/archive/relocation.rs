//! Copies the packs that release 1e56fed8 has written to another location than the configured one. Reads use both meanwhile.

use super::{
    archiver::{Archiver, create_bucket_error},
    bucket::{Bucket, BucketError},
    inspection::{MARKER_CONTENT, MARKER_NAME},
    read_frame,
};
use crate::{Result, record::write_value_file};

/// In the catalog's directory, once the configured location has every pack.
pub const RELOCATED_FILE: &str = "relocated-1";

pub struct Relocation {
    pub earlier_bucket: Bucket,
    pub next_height: u64,
}

impl Archiver {
    pub fn relocate_next_pack(&mut self) -> Result<bool> {
        let Some(Relocation { earlier_bucket, next_height }) = &self.relocation else { return Ok(false) };
        self.check_identity()?;
        let bucket = self.bucket.with_fallback(None);
        let Some(entry) = self.archive.catalog.list_packs(*next_height..u64::MAX).next() else {
            let result = bucket.write_object(MARKER_NAME, MARKER_CONTENT.into());
            result.map_err(|error| create_bucket_error(&bucket, MARKER_NAME, error))?;
            write_value_file(&self.archive.catalog.directory.join(RELOCATED_FILE), &true)?;
            let (earlier, current) = (earlier_bucket.get_prefix(), bucket.get_prefix());
            tracing::info!("/{current} has the whole archive, and this node no longer needs /{earlier}");
            self.relocation = None;
            return Ok(true);
        };
        for (name, object) in entry.list_names(&entry.objects).iter().zip([entry.objects.blocks, entry.objects.index]) {
            let content = match bucket.read_length(name) {
                Err(BucketError::Missing) => read_frame(earlier_bucket, name, &object).map(Some),
                result => result.map(|_| None),
            };
            match content {
                Ok(Some(content)) => self.write_object(&bucket, name, content)?,
                // The inspection finds and repairs a damaged pack.
                Err(error) if !error.is_damage() => return Err(create_bucket_error(&bucket, name, error)),
                _ => {}
            }
        }
        self.relocation.iter_mut().for_each(|relocation| relocation.next_height = entry.last_height + 1);
        Ok(true)
    }
}
