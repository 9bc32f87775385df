//! Reads that fail or are slow.

use std::{ffi::CStr, sync::LazyLock};

use libc::{c_char, c_int, c_uint, c_void, off64_t};

use crate::{files::is_disk_file, scheduler::DISK_DIRECTORY, set_errno, turn::Turn};

/// If a process has this variable, one in that many of its reads of the disk fails.
const ODDS_VARIABLE: &str = "NILVARA_REPLAY_READ_ERROR_ODDS";
const READ_ERRNOS: [c_int; 4] = [libc::EIO, libc::EIO, libc::ENOMEM, libc::ESTALE];
const OPEN_ERRNOS: [c_int; 5] = [libc::EIO, libc::EMFILE, libc::ENOMEM, libc::EACCES, libc::ESTALE];
/// Each call that names a path below a directory with this suffix takes `REMOTE_NANOSECONDS`. A read of an object has two.
const REMOTE_SUFFIX: &str = ".remote/";
const REMOTE_NANOSECONDS: std::ops::Range<u64> = 10_000_000..40_000_000;

static ERROR_ODDS: LazyLock<Option<u32>> = LazyLock::new(|| std::env::var(ODDS_VARIABLE).ok()?.parse().ok());

/// Returns whether the call must fail, and then sets one of `errnos`.
fn draw_failure(turn: &Turn, errnos: &[c_int], is_on_disk: impl FnOnce() -> bool) -> bool {
    let scheduler = turn.get_scheduler();
    let has_failed = ERROR_ODDS.is_some_and(|odds| is_on_disk() && scheduler.random.u32(..odds) == 0);
    if has_failed {
        scheduler.failed_read_count += 1;
        set_errno(errnos[scheduler.random.usize(..errnos.len())]);
    }
    has_failed
}

pub fn should_fail_read(turn: &Turn, descriptor: c_int) -> bool {
    draw_failure(turn, &READ_ERRNOS, || is_disk_file(descriptor))
}

/// Waits for a remote `path`, and returns whether the call must fail.
pub unsafe fn should_fail_lookup(turn: &Turn, path: *const c_char) -> bool {
    // The standard library probes `statx` with a null pointer.
    let path = if path.is_null() { "".into() } else { unsafe { CStr::from_ptr(path) }.to_string_lossy() };
    if path.contains(REMOTE_SUFFIX) {
        let duration = turn.get_scheduler().random.u64(REMOTE_NANOSECONDS);
        turn.sleep_until(turn.compute_deadline(duration));
    }
    draw_failure(turn, &OPEN_ERRNOS, || path.starts_with(DISK_DIRECTORY) || path.starts_with("/proc/self/fd/"))
}

intercept! {
    fn pread64(turn, descriptor: c_int, buffer: *mut c_void, length: usize, offset: off64_t) -> isize {
        if should_fail_read(turn, descriptor) { -1 } else { pread64(descriptor, buffer, length, offset) }
    }

    fn statx(turn, directory: c_int, path: *const c_char, flags: c_int, mask: c_uint, status: *mut c_void) -> c_int {
        if should_fail_lookup(turn, path) { -1 } else { statx(directory, path, flags, mask, status) }
    }
}
