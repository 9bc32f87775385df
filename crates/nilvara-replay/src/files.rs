//! Reports the changes of files to the simulated disk.

use std::{
    ffi::{CStr, OsStr},
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::LazyLock,
};

use libc::{c_char, c_int, c_void, off64_t};

use crate::{
    descriptors::wait_until_ready,
    disk::{EntryChange, count_operation, lock_disk},
    read_faults::should_fail_lookup,
    scheduler::DISK_DIRECTORY,
    set_errno,
    turn::Turn,
};

const SYNC_NANOSECONDS: std::ops::Range<u64> = 100_000..5_000_000;
/// One in this many syncs takes up to `MAX_SLOW_SYNC_NANOSECONDS`.
const SLOW_SYNC_ODDS: u32 = 100;
const MAX_SLOW_SYNC_NANOSECONDS: u64 = 200_000_000;

static DISK_DEVICE: LazyLock<u64> = LazyLock::new(|| fs::metadata(DISK_DIRECTORY).expect("the disk is mounted").dev());

fn read_status(descriptor: c_int) -> libc::stat {
    let mut status = unsafe { std::mem::zeroed() };
    unsafe { libc::fstat(descriptor, &mut status) };
    status
}

pub fn is_disk_file(descriptor: c_int) -> bool {
    read_status(descriptor).st_dev == *DISK_DEVICE
}

/// Returns how many of `length` bytes can be written without blocking. An `offset` of `None` is the descriptor's own.
fn prepare_write(turn: &Turn, descriptor: c_int, offset: Option<off64_t>, length: usize) -> usize {
    let status = read_status(descriptor);
    if status.st_mode & libc::S_IFMT == libc::S_IFIFO && descriptor > libc::STDERR_FILENO {
        wait_until_ready(turn, descriptor, libc::POLLOUT);
        return length.min(libc::PIPE_BUF);
    }
    // Logs stay whole, for the reader of a failure.
    if status.st_dev == *DISK_DEVICE && descriptor > libc::STDERR_FILENO {
        count_operation(turn);
        let is_appending = unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_APPEND != 0;
        let read_offset = || offset.unwrap_or_else(|| unsafe { libc::lseek64(descriptor, 0, libc::SEEK_CUR) });
        let offset = if is_appending { status.st_size } else { read_offset() } as u64;
        lock_disk().save_sectors(descriptor, &status, offset..offset + length as u64);
    }
    length
}

fn sync_descriptor(turn: &Turn, descriptor: c_int) -> c_int {
    let random = &mut turn.get_scheduler().random;
    let is_slow = random.u32(..SLOW_SYNC_ODDS) == 0;
    let duration = random.u64(if is_slow { 0..MAX_SLOW_SYNC_NANOSECONDS } else { SYNC_NANOSECONDS });
    turn.sleep_until(turn.compute_deadline(duration));
    count_operation(turn);
    let status = read_status(descriptor);
    if status.st_mode & libc::S_IFMT == libc::S_IFDIR {
        lock_disk().sync_entries();
    }
    if lock_disk().sync_file(turn, status.st_ino) { 0 } else { set_errno(libc::EIO) }
}

unsafe fn convert_path(path: *const c_char) -> PathBuf {
    let path = std::path::absolute(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes())).unwrap_or_default();
    // A node reaches its data directory also through a descriptor.
    let link = path.ancestors().find(|ancestor| ancestor.parent() == Some(Path::new("/proc/self/fd")));
    link.and_then(|link| Some(link.read_link().ok()?.join(path.strip_prefix(link).ok()?))).unwrap_or(path)
}

/// Runs `operation`, which adds the entry `path`, and records `change` if it succeeds.
fn change_entry(turn: &Turn, path: &Path, change: EntryChange, operation: impl FnOnce() -> c_int) -> c_int {
    count_operation(turn);
    let result = operation();
    if result >= 0 && path.starts_with(DISK_DIRECTORY) {
        lock_disk().add_entry_change(change);
    } else if result >= 0 && path.starts_with("/dev/shm") {
        lock_disk().volatile_paths.push(path.into());
    }
    result
}

unsafe fn create_entry(turn: &Turn, path: *const c_char, operation: impl FnOnce() -> c_int) -> c_int {
    let path = unsafe { convert_path(path) };
    if path.exists() { operation() } else { change_entry(turn, &path, EntryChange::Creation(path.clone()), operation) }
}

/// A removal is durable at once, and so are the changes before it.
fn prepare_removal(turn: &Turn) {
    count_operation(turn);
    lock_disk().sync_entries();
}

intercept! {
    fn write(turn, descriptor: c_int, buffer: *const c_void, length: usize) -> isize {
        write(descriptor, buffer, prepare_write(turn, descriptor, None, length))
    }

    fn writev(turn, descriptor: c_int, buffers: *const libc::iovec, count: c_int) -> isize {
        prepare_write(turn, descriptor, None, (0..count as usize).map(|index| (*buffers.add(index)).iov_len).sum());
        writev(descriptor, buffers, count)
    }

    fn pwrite64(turn, descriptor: c_int, buffer: *const c_void, length: usize, offset: off64_t) -> isize {
        pwrite64(descriptor, buffer, prepare_write(turn, descriptor, Some(offset), length), offset)
    }

    fn ftruncate64(turn, descriptor: c_int, length: off64_t) -> c_int {
        prepare_write(turn, descriptor, Some(0), 0);
        ftruncate64(descriptor, length)
    }

    fn fsync(turn, descriptor: c_int) -> c_int {
        sync_descriptor(turn, descriptor)
    }

    fn fdatasync(turn, descriptor: c_int) -> c_int {
        sync_descriptor(turn, descriptor)
    }

    fn open64(turn, path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
        let open_file = || open64(path, flags, mode);
        match flags & libc::O_CREAT {
            0 if should_fail_lookup(turn, path) => -1,
            0 => open_file(),
            _ => create_entry(turn, path, open_file),
        }
    }

    fn mkdir(turn, path: *const c_char, mode: libc::mode_t) -> c_int {
        create_entry(turn, path, || mkdir(path, mode))
    }

    fn linkat(turn, source_directory: c_int, source: *const c_char, directory: c_int, path: *const c_char, flags: c_int) -> c_int {
        create_entry(turn, path, || linkat(source_directory, source, directory, path, flags))
    }

    fn rename(turn, old_path: *const c_char, new_path: *const c_char) -> c_int {
        let (source, destination) = (convert_path(old_path), convert_path(new_path));
        let backup = Path::new(DISK_DIRECTORY).join(format!(".backup-{}", turn.get_scheduler().random.u64(..)));
        let backup = fs::hard_link(&destination, &backup).ok().map(|()| backup);
        let change = EntryChange::Rename { source, destination: destination.clone(), backup };
        change_entry(turn, &destination, change, || rename(old_path, new_path))
    }

    fn unlink(turn, path: *const c_char) -> c_int {
        prepare_removal(turn);
        unlink(path)
    }

    fn unlinkat(turn, directory: c_int, path: *const c_char, flags: c_int) -> c_int {
        prepare_removal(turn);
        unlinkat(directory, path, flags)
    }

    fn rmdir(turn, path: *const c_char) -> c_int {
        prepare_removal(turn);
        rmdir(path)
    }
}
