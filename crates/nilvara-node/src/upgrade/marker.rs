//! An empty file beside the key file, which records that the key's network has upgraded.
//!
//! A data directory of storage format 1 has no identity. Without this file, a quorum of backups from before the upgrade
//! would agree on a base again, and finalize a second history.

use std::{fs::File, io, path::PathBuf};

use anyhow::{Context as _, Result};

use crate::context::Context;

fn get_marker_path(context: &Context) -> PathBuf {
    context.config.key_file.with_added_extension(format!("upgraded-{:.16}", context.network_id.to_string()))
}

pub fn has_marker(context: &Context) -> Result<bool> {
    let path = get_marker_path(context);
    path.try_exists().with_context(|| path.display().to_string())
}

/// A failure is only logged, because a key file may be on a read-only mount.
pub fn write_marker(context: &Context) {
    let path = get_marker_path(context);
    let create_file = || -> io::Result<()> {
        File::create(&path)?.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    if let Err(error) = create_file() {
        tracing::warn!(path = %path.display(), %error, "cannot record the upgrade; delete all backups from before it");
    }
}
