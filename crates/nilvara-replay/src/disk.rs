//! What a process has changed but not synced, and how a power loss damages that.
//!
//! A file keeps any of its unsynced sectors, and any length from the synced one to the current one. Directory entries become
//! durable in the order of their changes, at the latest when any directory is synced.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Mutex, MutexGuard},
};

use fastrand::Rng;

use crate::turn::Turn;

const SECTOR_BYTES: u64 = 512;
/// A killed process loses power at one of this many next disk operations, so that it dies between two related ones.
const MAX_LAST_OPERATIONS: u32 = 24;
/// Or after this time.
const MAX_LAST_NANOSECONDS: u64 = 500_000_000;

struct UnsyncedFile {
    file: File,
    synced_length: u64,
    /// The synced content of the sectors that have changed, by offset. It is zero beyond `synced_length`.
    old_sectors: BTreeMap<u64, Option<Box<[u8]>>>,
}

pub enum EntryChange {
    Creation(PathBuf),
    /// `backup` is a link to the file that `destination` had named.
    Rename {
        source: PathBuf,
        destination: PathBuf,
        backup: Option<PathBuf>,
    },
}

pub struct Disk {
    /// By inode.
    files: BTreeMap<u64, UnsyncedFile>,
    /// Their sync has failed. As on Linux, they still read as written, and the next sync succeeds.
    failed_files: Vec<UnsyncedFile>,
    entry_changes: Vec<EntryChange>,
    /// The files that the process has named in `/dev/shm`.
    pub volatile_paths: Vec<PathBuf>,
    /// `Some` once the process has been killed.
    remaining_operations: Option<u32>,
    should_fail_sync: bool,
}

static DISK: Mutex<Disk> = Mutex::new(Disk {
    files: BTreeMap::new(),
    failed_files: Vec::new(),
    entry_changes: Vec::new(),
    volatile_paths: Vec::new(),
    remaining_operations: None,
    should_fail_sync: false,
});

/// The guard must not outlive the turn.
pub fn lock_disk() -> MutexGuard<'static, Disk> {
    DISK.try_lock().expect("one thread runs at a time")
}

impl UnsyncedFile {
    /// Restores each sector with probability `loss_share`.
    fn restore_sectors(&self, random: &mut Rng, loss_share: f64) -> io::Result<()> {
        let length = self.file.metadata()?.len();
        for (&offset, content) in self.old_sectors.range(..length).filter(|_| random.f64() < loss_share) {
            let content = content.as_deref().unwrap_or(&[0; SECTOR_BYTES as usize]);
            self.file.write_all_at(&content[..SECTOR_BYTES.min(length - offset) as usize], offset)?;
        }
        Ok(())
    }
}

impl Disk {
    /// Must precede a write to `range`, or a change of the length with an empty `range`.
    pub fn save_sectors(&mut self, descriptor: i32, status: &libc::stat, range: std::ops::Range<u64>) {
        let unsynced = self.files.entry(status.st_ino).or_insert_with(|| {
            let file = File::options().read(true).write(true).open(format!("/proc/self/fd/{descriptor}"));
            let (file, synced_length) = (file.expect("the file can be reopened"), status.st_size as u64);
            UnsyncedFile { file, synced_length, old_sectors: BTreeMap::new() }
        });
        for offset in (range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES)).map(|index| index * SECTOR_BYTES) {
            unsynced.old_sectors.entry(offset).or_insert_with(|| {
                (offset < unsynced.synced_length).then(|| {
                    let mut content = Box::<[u8]>::from([0; SECTOR_BYTES as usize]);
                    unsynced.file.read_at(&mut content, offset).expect("the file is readable");
                    content
                })
            });
        }
    }

    /// Returns whether the sync succeeds.
    pub fn sync_file(&mut self, turn: &Turn, inode: u64) -> bool {
        let Some(unsynced) = self.files.remove(&inode) else { return true };
        let has_failed = std::mem::take(&mut self.should_fail_sync);
        turn.get_scheduler().failed_sync_count += u32::from(has_failed);
        self.failed_files.extend(has_failed.then_some(unsynced));
        !has_failed
    }

    pub fn add_entry_change(&mut self, change: EntryChange) {
        self.entry_changes.push(change);
    }

    pub fn sync_entries(&mut self) {
        for change in self.entry_changes.drain(..) {
            if let EntryChange::Rename { backup: Some(backup), .. } = change {
                fs::remove_file(backup).ok();
            }
        }
    }

    fn lose_unsynced_changes(&mut self, random: &mut Rng) -> io::Result<()> {
        self.failed_files.iter().try_for_each(|unsynced| unsynced.restore_sectors(random, 1.0))?;
        for unsynced in self.files.values() {
            let loss_share = [0.0, 0.1, 1.0][random.usize(..3)];
            unsynced.restore_sectors(random, loss_share)?;
            let length = unsynced.file.metadata()?.len();
            let min_length = unsynced.synced_length.min(length);
            unsynced.file.set_len([min_length, length, random.u64(min_length..=length)][random.usize(..3)])?;
        }
        let durable_count = if random.bool() { 0 } else { random.usize(..=self.entry_changes.len()) };
        // Another process may have removed an entry.
        for change in self.entry_changes.drain(durable_count..).rev() {
            match change {
                EntryChange::Creation(path) => fs::remove_file(&path).or_else(|_| fs::remove_dir(&path)),
                EntryChange::Rename { source, destination, backup } => fs::rename(&destination, source)
                    .and_then(|()| backup.map_or(Ok(()), |backup| fs::rename(backup, destination))),
            }
            .ok();
        }
        self.sync_entries();
        self.volatile_paths.iter().for_each(|path| drop(fs::remove_file(path)));
        Ok(())
    }
}

fn cut_power(turn: &Turn) {
    turn.get_scheduler().power_loss_count += 1;
    lock_disk().lose_unsynced_changes(&mut turn.get_scheduler().random).expect("the disk is writable");
    unsafe { libc::raise(libc::SIGKILL) };
}

/// Must precede each operation that changes the disk.
pub fn count_operation(turn: &Turn) {
    let remaining_count = lock_disk().remaining_operations;
    match remaining_count {
        Some(0) => cut_power(turn),
        _ => lock_disk().remaining_operations = remaining_count.map(|count| count - 1),
    }
}

/// A quarter of the kills keep the page cache. The others are power losses, of which a third follow a failed sync.
pub fn handle_kill(turn: &Turn) {
    if lock_disk().remaining_operations.is_some() {
        return cut_power(turn);
    }
    let (mut disk, random) = (lock_disk(), &mut turn.get_scheduler().random);
    match random.u32(..4) {
        0 => {
            disk.sync_entries();
            unsafe { libc::raise(libc::SIGKILL) };
        }
        1 => (disk.remaining_operations, disk.should_fail_sync) = (Some(u32::MAX), true),
        _ => disk.remaining_operations = Some(random.u32(..MAX_LAST_OPERATIONS)),
    }
    turn.get_scheduler().get_current_thread().signal_time = turn.compute_deadline(MAX_LAST_NANOSECONDS);
}

/// A killed process loses power also if it exits by itself, as after a failed sync.
pub extern "C" fn handle_exit() {
    let Some(turn) = Turn::enter_library() else { return };
    if lock_disk().remaining_operations.is_some() {
        cut_power(&turn);
    }
    lock_disk().sync_entries();
}
