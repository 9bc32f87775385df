//! Lets the commands of one machine that send plain transactions take turns in a lane, so that no two sign one sequence number.

use std::{
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use nilvara_api::Lane;
use nilvara_client::{Client, TRANSACTIONS_DIRECTORY, get_default_state_directory};
use nilvara_types::{LaneKey, PublicKey, TransactionId};
use tokio::time::{sleep, timeout};

use crate::key_source::KeySource;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Held from choosing a sequence number until a node has its transaction.
pub struct LaneLock {
    _file: File,
    lane_key: LaneKey,
    /// Holds the last sequence number that a node has accepted.
    sequence_path: PathBuf,
}

impl LaneLock {
    /// Waits for the lock, and then until the nodes have the transaction of the previous command, which may have used
    /// other nodes. One that is missing after twice the delay bound counts as lost.
    pub async fn acquire(client: &Client, key: &KeySource, sender: PublicKey, lane: u16) -> Result<Self> {
        let directory = get_default_state_directory().join(TRANSACTIONS_DIRECTORY);
        let [lock_path, sequence_path] =
            ["lock", "sequence"].map(|extension| directory.join(format!("{sender}-{lane}.{extension}")));
        let lock_file = fs::create_dir_all(&directory).and_then(|()| File::create(lock_path));
        // Lane 0 prefers the key file, which earlier releases lock. Either may be unusable: the state directory may be
        // read-only, and NFS locks only files that are open for writing.
        let mut files = [
            key.get_path().context("the key has no file to lock").and_then(|path| Ok(File::open(path)?)),
            lock_file.with_context(|| format!("cannot use the state directory {}", directory.display())),
        ];
        if lane != 0 {
            files.reverse();
        }
        let file = lock_either_file(files, key).await?;
        let max_age = Duration::from_millis(client.genesis().parameters.delay_bound_ms) * 2;
        if let Some((sequence, age)) = read_last_sequence(&sequence_path).filter(|(_, age)| *age < max_age) {
            let _ = timeout(max_age - age, wait_for_sequence(client, &sender, lane, sequence)).await;
        }
        Ok(Self { _file: file, lane_key: LaneKey::new(&sender, lane), sequence_path })
    }

    /// Tells the next command about `accepted`, which a node holds.
    pub fn release(self, accepted: &TransactionId) {
        if accepted.lane_key == self.lane_key {
            // Without the record, the next command can lose a conflict, which it reports.
            let _ = fs::write(self.sequence_path, accepted.sequence.to_string());
        }
    }
}

/// Returns the sequence number in `path`, and its age.
fn read_last_sequence(path: &Path) -> Option<(u64, Duration)> {
    let age = path.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
    Some((fs::read_to_string(path).ok()?.parse().ok()?, age))
}

/// Also returns if no node answers.
async fn wait_for_sequence(client: &Client, sender: &PublicKey, lane: u16, sequence: u64) {
    let has_sequence = |view: &Lane| {
        view.lane == lane
            && (view.next_sequence > sequence || view.pending_sequences.iter().any(|range| range.last >= sequence))
    };
    while let Ok(accounts) = client.list_account_views(sender).await
        && !accounts.iter().flat_map(|account| &account.lanes).any(has_sequence)
    {
        sleep(PROPAGATION_POLL_INTERVAL).await;
    }
}

async fn lock_either_file([preferred, fallback]: [Result<File>; 2], key: &KeySource) -> Result<File> {
    if let Ok(file) = preferred
        && wait_for_lock(&file, key).await.is_ok()
    {
        return Ok(file);
    }
    let file = fallback?;
    wait_for_lock(&file, key).await.with_context(|| format!("cannot lock the lane of {key}"))?;
    Ok(file)
}

async fn wait_for_lock(file: &File, key: &KeySource) -> std::io::Result<()> {
    let mut is_waiting = false;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::WouldBlock) => {}
            Err(TryLockError::Error(error)) => return Err(error),
        }
        if !std::mem::replace(&mut is_waiting, true) {
            eprintln!("Waiting for another command that is sending a transfer with {key}");
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::fs::{Mode, OFlags};

    use super::*;

    /// `flock` fails with `EBADF` for `O_PATH`, as it does for a read-only descriptor on NFS.
    #[tokio::test]
    async fn key_file_that_cannot_be_locked_is_replaced_with_the_fallback() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let unlockable = File::from(rustix::fs::open(file.path(), OFlags::PATH, Mode::empty()).unwrap());
        let _lock =
            lock_either_file([Ok(unlockable), Ok(file.reopen().unwrap())], &KeySource::File(file.path().into()))
                .await
                .unwrap();
        assert!(matches!(file.as_file().try_lock(), Err(TryLockError::WouldBlock)));
    }
}
