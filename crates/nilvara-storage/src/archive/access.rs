//! Which threads may wait for the archive.
//!
//! An archive can take seconds to answer, or never do so. A read that needs it therefore fails at once with
//! [`StorageError::Archived`], unless its thread has opted in. So no forgotten call site can delay finality.

use std::cell::Cell;

use crate::{Result, StorageError};

thread_local! {
    static IS_ALLOWED: Cell<bool> = const { Cell::new(false) };
    static IS_REFUSED: Cell<bool> = const { Cell::new(false) };
}

/// Lets the reads in `work` wait for the archive. Must not be called from an asynchronous task.
pub fn allow_archive_reads<T>(work: impl FnOnce() -> T) -> T {
    let was_allowed = IS_ALLOWED.replace(true);
    let result = work();
    IS_ALLOWED.set(was_allowed);
    result
}

/// Returns `None` if a read in `work` has failed with [`StorageError::Archived`], even if `work` has ignored that error.
pub fn try_without_archive<T>(work: impl FnOnce() -> T) -> Option<T> {
    IS_REFUSED.set(false);
    let result = work();
    (!IS_REFUSED.take()).then_some(result)
}

pub(crate) fn check_archive_access() -> Result<()> {
    if IS_ALLOWED.get() {
        return Ok(());
    }
    IS_REFUSED.set(true);
    Err(StorageError::Archived)
}
