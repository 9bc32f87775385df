//! Durable file replacement, the core count and the wall clock.

use std::{
    fs::{self, File},
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};

/// Replaces `path` so that a reader, also after a power loss, finds either the old or the new content.
pub(crate) fn write_atomically(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let temporary_path = path.with_added_extension("new");
    fs::write(&temporary_path, content).with_context(|| format!("cannot write {}", temporary_path.display()))?;
    rename_durably(&temporary_path, path)
}

pub(crate) fn rename_durably(source: &Path, destination: &Path) -> Result<()> {
    let rename = || {
        File::open(source)?.sync_all()?;
        fs::rename(source, destination)?;
        File::open(destination.with_file_name("."))?.sync_all()
    };
    rename().with_context(|| format!("cannot write {}", destination.display()))
}

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
