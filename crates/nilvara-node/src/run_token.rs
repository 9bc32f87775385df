//! Shows a restarted node whether its previous process may have seen a conflict that it could not store.
//!
//! A blocked disk records nothing, so the evidence of *no* conflict is kept in memory instead: an empty file in `/dev/shm`,
//! which the process deletes before it withdraws an outcome. A file beside the log names it until a clean stop. If the token
//! is gone, as after a power loss too, the node serves no outcome until it has caught up. See `journal/rollbacks.md`.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::Mutex;

pub const TOKEN_DIRECTORY: &str = "/dev/shm";
const RUN_EXTENSION: &str = "running";

pub struct RunToken {
    run_path: PathBuf,
    token_path: PathBuf,
    is_unconfirmed: AtomicBool,
    /// Whether this process has seen a conflict. Also orders the changes of the token.
    has_conflict: Mutex<bool>,
}

impl RunToken {
    /// Continues the run that `log_directory` names, or durably starts one. If the log `may_be_outdated`, as after a restore,
    /// it can predate a conflict although its last run has ended cleanly.
    pub fn open(log_directory: &Path, token_directory: &Path, may_be_outdated: bool) -> io::Result<Self> {
        let paths = fs::read_dir(log_directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        let previous_path = paths.into_iter().find(|path| path.extension().is_some_and(|found| found == RUN_EXTENSION));
        // A new name voids the token for every copy of the directory.
        let name = format!("nilvara-{:032x}.{RUN_EXTENSION}", rand::random::<u128>());
        let (run_path, token_path) = (log_directory.join(&name), token_directory.join(&name));
        let is_confirmed = if let Some(path) = previous_path {
            let previous_token = token_directory.join(path.file_name().unwrap_or_default());
            let is_own = fs::symlink_metadata(&previous_token)
                .is_ok_and(|metadata| metadata.uid() == rustix::process::geteuid().as_raw());
            fs::rename(path, &run_path)?;
            is_own && fs::rename(previous_token, &token_path).is_ok()
        } else {
            File::create(&run_path)?;
            true
        };
        File::open(log_directory)?.sync_all()?;
        let token = Self { run_path, token_path, is_unconfirmed: true.into(), has_conflict: false.into() };
        if may_be_outdated {
            fs::remove_file(&token.token_path).ok();
        } else if is_confirmed {
            token.confirm_history();
        }
        Ok(token)
    }

    /// Returns whether the stored outcomes may have been withdrawn.
    pub fn is_unconfirmed(&self) -> bool {
        self.is_unconfirmed.load(Ordering::SeqCst)
    }

    /// Records that the node has caught up with peers that know no conflict, or that its halt is stored.
    pub fn confirm_history(&self) {
        let has_conflict = self.has_conflict.lock();
        // Without a token, a restart after a kill only waits for the peers.
        if self.is_unconfirmed.swap(false, Ordering::SeqCst) && !*has_conflict {
            File::create_new(&self.token_path).ok();
        }
    }

    /// Must precede the withdrawal of any outcome. Does not wait for a disk.
    pub fn record_conflict(&self) {
        let mut has_conflict = self.has_conflict.lock();
        *has_conflict = true;
        fs::remove_file(&self.token_path).ok();
    }

    /// Ends the run at a clean stop, unless its history is in doubt.
    pub fn close(&self) {
        let has_conflict = self.has_conflict.lock();
        if !*has_conflict && !self.is_unconfirmed() && fs::remove_file(&self.run_path).is_ok() {
            fs::remove_file(&self.token_path).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_conflict_or_lost_memory_leaves_the_next_run_unconfirmed() {
        let [log, memory, new_memory] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let open_token = |memory: &tempfile::TempDir| RunToken::open(log.path(), memory.path(), false).unwrap();
        assert!(!open_token(&memory).is_unconfirmed());
        let token = open_token(&memory);
        assert!(!token.is_unconfirmed(), "after a kill");
        token.record_conflict();
        token.close();
        let token = open_token(&memory);
        assert!(token.is_unconfirmed(), "after a conflict");
        token.close();
        let token = open_token(&memory);
        assert!(token.is_unconfirmed(), "after a stop before it has caught up");
        token.confirm_history();
        assert!(!open_token(&memory).is_unconfirmed(), "after it has caught up");
        let token = open_token(&new_memory);
        assert!(token.is_unconfirmed(), "after a power loss");
        token.confirm_history();
        token.close();
        assert!(!open_token(&memory).is_unconfirmed(), "after a clean stop and a reboot");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_node_serves_its_outcomes_at_once_after_a_power_loss() {
        let [log, memory, new_memory] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [_, token] = [memory, new_memory].map(|memory| RunToken::open(log.path(), memory.path(), false).unwrap());
        assert!(!token.is_unconfirmed(), "known issue: the disk looks like one that could not store a conflict");
    }

    #[test]
    fn an_outdated_log_is_unconfirmed_after_a_clean_stop_and_after_a_kill() {
        for is_stopped_cleanly in [true, false] {
            let [log, memory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let open_token = |may_be_outdated| RunToken::open(log.path(), memory.path(), may_be_outdated).unwrap();
            Some(open_token(false)).filter(|_| is_stopped_cleanly).inspect(RunToken::close);
            assert!(open_token(true).is_unconfirmed() && open_token(false).is_unconfirmed());
        }
    }
}
