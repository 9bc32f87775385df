//! Reads and writes the files that commands take as arguments.

use std::{
    fs::{File, Permissions},
    io::{Read, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use nilvara_client::VersionedFile;
use tempfile::NamedTempFile;

pub fn read_versioned_file<T: VersionedFile>(path: &Path) -> Result<T> {
    let read_file = || -> Result<T> {
        let mut bytes = Vec::new();
        File::open(path)?.take(T::MAX_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        Ok(T::from_json(&bytes)?)
    };
    read_file().with_context(|| path.display().to_string())
}

/// Succeeds without a write if `path` already holds `content`, so that a command can be repeated.
pub fn create_versioned_file<T: VersionedFile>(path: &Path, content: &T) -> Result<()> {
    let text = content.to_json();
    if path.is_file() && read_versioned_file::<T>(path).is_ok_and(|existing| existing.to_json() == text) {
        return Ok(());
    }
    create_file(path, text.as_bytes())
}

/// Creates `path` atomically and durably. Never replaces a file, which could be a key or a signed offer.
pub fn create_file(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> Result<()> {
        ensure!(!path.try_exists()?, "the file exists; move it or choose another path");
        let mut file = create_temporary_file(path)?;
        let directory = file.path().with_file_name("");
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map_err(|failure| failure.error)?;
        Ok(File::open(directory)?.sync_all()?)
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}

/// Creates a temporary file in the directory of `path`.
pub fn create_temporary_file(path: &Path) -> Result<NamedTempFile> {
    let directory = std::path::absolute(path)?.with_file_name("");
    ensure!(directory.is_dir(), "the directory {} does not exist", directory.display());
    Ok(tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?)
}
