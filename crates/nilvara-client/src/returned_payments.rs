//! Keeps the record of a payment from the removal of its journal entry until its caller provably has the outcome: until the
//! calling thread begins or ends another payment, or exits. The Python SDK shares the files.
//!
//! The thread holds the record's lock. An unlocked record is from a process that was killed, before or after the return.

use std::{
    cell::Cell,
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use crate::journal_markers::list_paths;

const DIRECTORY_NAME: &str = "returned-v1";
/// With this prefix and without an extension, no release takes a record for a journal entry.
const RECORD_PREFIX: &str = "returned-";

struct Record {
    path: PathBuf,
    _locked_file: File,
}

impl Drop for Record {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

thread_local! {
    static LAST_RECORD: Cell<Option<Record>> = const { Cell::new(None) };
}

/// Moves the unlocked entry `name` out of the journal, and makes it this thread's record. Needs the journal's lock.
pub(crate) fn retain_record(journal_directory: &Path, name: &str) -> io::Result<()> {
    let (directory, entry_path) = (journal_directory.with_file_name(DIRECTORY_NAME), journal_directory.join(name));
    let record_name = format!("{RECORD_PREFIX}{}", name.trim_end_matches(".json"));
    let (mut path, file) = (directory.join(&record_name), File::options().write(true).open(&entry_path)?);
    file.lock()?;
    if fs::create_dir_all(directory).and_then(|()| fs::rename(&entry_path, &path)).is_err() {
        // Only the journal's directory is known to be writable.
        path = journal_directory.join(record_name);
        fs::rename(entry_path, &path)?;
    }
    let _ = LAST_RECORD.try_with(|record| record.set(Some(Record { path, _locked_file: file })));
    Ok(())
}

pub(crate) fn release_record() {
    let _ = LAST_RECORD.try_with(Cell::take);
}

/// Passes each record of a killed process whose name starts with `prefix` to `visit_file`. Needs the journal's lock.
pub(crate) fn visit_abandoned_records(
    journal_directory: &Path,
    prefix: &str,
    mut visit_file: impl FnMut(&Path, File) -> io::Result<()>,
) -> io::Result<()> {
    let directory = journal_directory.with_file_name(DIRECTORY_NAME);
    let prefix = format!("{RECORD_PREFIX}{prefix}");
    let mut paths = list_paths(journal_directory, &prefix, &[""])?;
    if directory.is_dir() {
        paths.extend(list_paths(&directory, &prefix, &[""])?);
    }
    for path in paths {
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        match file.try_lock() {
            // The owner removes a record before it releases the lock.
            Ok(()) if path.try_exists()? => file.unlock().and_then(|()| visit_file(&path, file))?,
            Err(TryLockError::Error(error)) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}
