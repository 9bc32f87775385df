//! Reads and writes the files that commands take as arguments.

use std::{
    fs::{File, Permissions},
    io::{self, Read, Seek, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use nilvara_client::VersionedFile;
use tempfile::NamedTempFile;

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;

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

/// Creates `path` atomically and durably, or fills it if it is empty. Never replaces content, which could be a key or an offer.
pub fn create_file(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> Result<()> {
        let target = resolve_links(path)?;
        if let Ok(metadata) = target.metadata() {
            ensure!(metadata.is_file() && metadata.len() == 0, "the file exists; move it or choose another path");
            return replace_file(path, |mut file| Ok(file.write_all(content)?));
        }
        let mut file = create_temporary_file(&target)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&target).map_err(|failure| failure.error)?;
        sync_directory(&target)
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}

/// Creates or replaces the file that `path` refers to, and keeps its mode and owner. The replacement is atomic, unless the file is
/// a mount point, or the process may only write to it. An error of `write_content` always leaves the old content.
pub fn replace_file(path: &Path, write_content: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    let target = resolve_links(path)?;
    let mut file = create_temporary_file(&target)?;
    let mut has_same_owner = true;
    if let Ok(metadata) = target.metadata() {
        file.as_file().set_permissions(metadata.permissions())?;
        has_same_owner = fchown(&file, Some(metadata.uid()), Some(metadata.gid())).is_ok();
    }
    write_content(file.as_file())?;
    file.as_file().sync_all()?;
    if has_same_owner {
        match file.persist(&target) {
            Ok(_) => return sync_directory(&target),
            Err(failure) if target.is_file() => file = failure.file,
            Err(failure) => return Err(failure.error.into()),
        }
    }
    let mut target_file = File::create(&target)?;
    file.rewind()?;
    io::copy(&mut file, &mut target_file)?;
    Ok(target_file.sync_all()?)
}

/// Creates a temporary file beside the target of `path`, or else in the system's directory if that target is writable.
pub fn create_temporary_file(path: &Path) -> Result<NamedTempFile> {
    let target = resolve_links(path)?;
    let directory = target.with_file_name("");
    ensure!(directory.is_dir(), "the directory {} does not exist", directory.display());
    let permissions = target.metadata().map_or(Permissions::from_mode(0o666), |metadata| metadata.permissions());
    match tempfile::Builder::new().permissions(permissions).tempfile_in(directory) {
        Err(_) if File::options().write(true).open(&target).is_ok() => Ok(NamedTempFile::new()?),
        result => Ok(result?),
    }
}

/// Unlike `canonicalize`, also follows a link whose target does not exist yet.
fn resolve_links(path: &Path) -> Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        match path.read_link() {
            Ok(target) => path = path.with_file_name("").join(target),
            Err(_) => return Ok(path),
        }
    }
    bail!("the path has over {MAX_LINK_COUNT} levels of symbolic links")
}

fn sync_directory(path: &Path) -> Result<()> {
    Ok(File::open(path.with_file_name(""))?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn output_files_keep_symbolic_links_and_modes() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        symlink("target", &link).unwrap();
        create_file(&link, b"first").unwrap();
        assert!(create_file(&link, b"second").is_err());
        fs::set_permissions(&target, Permissions::from_mode(0o600)).unwrap();
        assert!(replace_file(&link, |_| bail!("interrupted")).is_err());
        assert_eq!(fs::read(&target).unwrap(), b"first");
        replace_file(&link, |mut file| Ok(file.write_all(b"third")?)).unwrap();
        assert_eq!(fs::read(&target).unwrap(), b"third");
        assert!(link.is_symlink());
        assert_eq!(target.metadata().unwrap().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    }
}
