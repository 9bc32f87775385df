//! Files in the state directory that a running call keeps locked. The Python SDK shares them.

use std::{
    env,
    fs::{self, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

/// Returns `$NILVARA_STATE_DIRECTORY`, `$XDG_STATE_HOME/nilvara` or `~/.local/state/nilvara`.
pub fn get_default_state_directory() -> PathBuf {
    let read_variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let state_home =
        read_variable("XDG_STATE_HOME").unwrap_or_else(|| env::home_dir().unwrap_or_default().join(".local/state"));
    read_variable("NILVARA_STATE_DIRECTORY").unwrap_or_else(|| state_home.join("nilvara"))
}

#[derive(Debug)]
pub(crate) struct LockedFile {
    pub path: PathBuf,
    file: File,
}

/// A new file that its call has not received yet. That call has sent nothing, and may have ended, so dropping this removes the
/// file. Otherwise it would become abandoned after the caller was told that there is nothing to retry.
pub(crate) struct UnclaimedFile(Option<LockedFile>);

impl UnclaimedFile {
    pub fn claim_file(mut self) -> LockedFile {
        self.0.take().expect("only this method and the drop take the file")
    }
}

impl Drop for UnclaimedFile {
    fn drop(&mut self) {
        let Some(file) = self.0.take() else { return };
        let directory = file.path.with_file_name("");
        let _ = file.remove().and_then(|()| File::open(directory)?.sync_all());
    }
}

impl LockedFile {
    /// Creates `path` durably. No other call sees it unlocked or incomplete.
    pub fn create(path: PathBuf, content: &str) -> io::Result<UnclaimedFile> {
        let (directory, temporary_path) = (path.with_file_name(""), path.with_extension("tmp"));
        let new_directory_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::create_dir_all(&directory)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        file.lock()?;
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary_path, &path)?;
        let file = UnclaimedFile(Some(Self { path, file }));
        for ancestor in std::path::absolute(directory)?.ancestors().take(new_directory_count + 1) {
            File::open(ancestor)?.sync_all()?;
        }
        Ok(file)
    }

    /// Returns `None` if a running call owns `path`, or has removed it. A shared lock only inspects the file, and so does not
    /// make it look owned to another inspection.
    pub fn open_abandoned(path: PathBuf, is_exclusive: bool) -> io::Result<Option<Self>> {
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match if is_exclusive { file.try_lock() } else { file.try_lock_shared() } {
            Ok(()) => Ok((file.metadata()?.nlink() > 0).then_some(Self { path, file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Releases the lock only afterwards.
    pub fn remove(self) -> io::Result<()> {
        fs::remove_file(&self.path)
    }
}

/// Closing alone would keep the lock while a new child process holds a copy of the descriptor.
impl Drop for LockedFile {
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// Returns the entries of `directory` whose names have `prefix` and `suffix`. A missing directory has none.
pub(crate) fn list_paths(directory: &Path, prefix: &str, suffix: &str) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    let is_match = |name: &str| name.starts_with(prefix) && name.ends_with(suffix);
    Ok(entries
        .iter()
        .filter(|entry| entry.file_name().to_str().is_some_and(is_match))
        .map(fs::DirEntry::path)
        .collect())
}
