//! Keeps the [`Commitment`] up to date on other threads.
//!
//! It covers the final records and, shortly before a manifest is due, also a branch of tentative changes. So a manifest waits
//! only for the changes of its own block, and a change that becomes final is hashed once.

use std::{collections::VecDeque, sync::Arc, thread};

use parking_lot::{Mutex, MutexGuard};

use crate::{
    ChangeList, RecordCache,
    commitment::{Commitment, Direction, SPLIT_BYTES},
};

/// Fewer changes are hashed in less time than starting a thread takes.
const MIN_CHANGES_PER_THREAD: usize = 256;
/// Beyond this, the caller waits. That bounds the memory, and the delay of the next manifest.
const MAX_QUEUED_CHANGE_COUNT: usize = 1 << 18;
const MAX_THREAD_COUNT: usize = 8;

struct Shared {
    /// Only the holder of `commitment` removes a job.
    jobs: Mutex<VecDeque<(Arc<ChangeList>, Direction)>>,
    commitment: Mutex<Commitment>,
}

impl Shared {
    /// Returns the commitment after all jobs. `count_threads` returns the threads for a number of changes.
    fn run_jobs(&self, count_threads: impl Fn(usize) -> usize) -> MutexGuard<'_, Commitment> {
        let mut commitment = self.commitment.lock();
        let take_job = || self.jobs.lock().pop_front();
        while let Some((list, direction)) = take_job() {
            commitment.apply_changes(&list, direction, count_threads(list.changes.len()));
        }
        commitment
    }
}

pub struct Hasher {
    shared: Arc<Shared>,
    /// The tentative changes that the commitment covers after all jobs, oldest first.
    branch: VecDeque<Arc<ChangeList>>,
}

impl Hasher {
    pub fn new(commitment: Commitment) -> Self {
        Self { shared: Arc::new(Shared { jobs: Mutex::default(), commitment: commitment.into() }), branch: [].into() }
    }

    pub fn list_branch(&self) -> impl Iterator<Item = &Arc<ChangeList>> {
        self.branch.iter()
    }

    /// Queues the jobs after which the commitment covers the final records and exactly `branch`.
    pub fn follow_branch(&mut self, branch: &VecDeque<Arc<ChangeList>>) {
        let common_length = self.branch.iter().zip(branch).take_while(|(old, new)| Arc::ptr_eq(old, new)).count();
        let mut jobs = self.shared.jobs.lock();
        jobs.extend(self.branch.drain(common_length..).rev().map(|list| (list, Direction::Revert)));
        jobs.extend(branch.range(common_length..).map(|list| (list.clone(), Direction::Apply)));
        self.branch.extend(branch.range(common_length..).cloned());
    }

    /// Records that `list` is now part of the final records.
    pub fn finalize_changes(&mut self, list: &Arc<ChangeList>) {
        if !self.branch.front().is_some_and(|oldest| Arc::ptr_eq(oldest, list)) {
            self.follow_branch(&[list.clone()].into());
        }
        self.branch.pop_front();
    }

    /// Runs the queued jobs, in the background if that pays, and then splits at most one long leaf. `cache` has the final records.
    pub fn start_jobs(&self, cache: &Arc<RecordCache>) {
        let change_count: usize = self.shared.jobs.lock().iter().map(|job| job.0.changes.len()).sum();
        let is_short = change_count < MIN_CHANGES_PER_THREAD && !self.shared.commitment.is_locked();
        if (is_short || change_count > MAX_QUEUED_CHANGE_COUNT)
            && self.wait_for_commitment().find_longest_leaf(SPLIT_BYTES).is_none()
        {
            return;
        }
        let (shared, cache) = (self.shared.clone(), self.branch.is_empty().then(|| cache.clone()));
        let run_jobs = move || {
            let mut commitment = shared.run_jobs(|_| 1);
            // If a block has changed the records meanwhile, they do not match the leaf, and a later call tries again.
            if let Some((cache, node)) = cache.zip(commitment.find_longest_leaf(SPLIT_BYTES))
                && let Ok(records) = cache.scan_records(node.get_positions())
            {
                commitment.split_leaf(node, &records);
            }
        };
        // Without a thread, the jobs stay queued until someone waits for them.
        thread::Builder::new().name("state-hasher".into()).spawn(run_jobs).ok();
    }

    /// Runs the queued jobs on all cores.
    pub fn wait_for_commitment(&self) -> MutexGuard<'_, Commitment> {
        self.shared.run_jobs(|change_count| match change_count / MIN_CHANGES_PER_THREAD {
            0 | 1 => 1,
            thread_count => {
                thread::available_parallelism().map_or(1, usize::from).min(thread_count).min(MAX_THREAD_COUNT)
            }
        })
    }
}
