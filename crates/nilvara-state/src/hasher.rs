//! Keeps the [`Commitment`] up to date on another thread.
//!
//! It covers the final records and, shortly before a manifest is due, also a branch of tentative changes. So a manifest waits
//! only for the changes of its own block, and a change that becomes final is hashed once.
//!
//! The thread normally has the lowest priority, and cannot raise it again. So it works on a copy of the commitment and holds no
//! lock, and the caller abandons it instead of waiting for it. See `journal/thread-priorities.md`.

use std::{collections::VecDeque, sync::Arc, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};

use crate::{
    ChangeList, RecordCache,
    commitment::{Commitment, Direction, SPLIT_BYTES},
};

/// Fewer changes are hashed in less time than starting a thread takes.
const MIN_CHANGES_PER_THREAD: usize = 256;
/// Beyond this, the thread has the caller's priority. That bounds the delay of the next manifest.
const MAX_DEFERRED_CHANGE_COUNT: usize = 1 << 18;
/// Beyond this, the caller hashes. That bounds the memory.
const MAX_QUEUED_CHANGE_COUNT: usize = 2 * MAX_DEFERRED_CHANGE_COUNT;
const MAX_THREAD_COUNT: usize = 8;
const LOWEST_PRIORITY_NICE: i32 = 19;

#[derive(Clone)]
enum Job {
    Hash(Arc<ChangeList>, Direction),
    /// Splits the longest leaf. The cache has the final records.
    Split(Arc<RecordCache>),
}

impl Job {
    fn count_changes(&self) -> usize {
        if let Self::Hash(list, _) = self { list.count_changes() } else { 0 }
    }

    fn run_on(&self, commitment: &mut Commitment) {
        match self {
            Self::Hash(list, direction) => commitment.apply_changes(list, *direction, 1),
            // If a block has changed the records meanwhile, they do not match the leaf, and a later job tries again.
            Self::Split(cache) => {
                if let Some(node) = commitment.find_longest_leaf(SPLIT_BYTES)
                    && let Ok(records) = cache.scan_records(node.get_positions())
                {
                    commitment.split_leaf(node, &records);
                }
            }
        }
    }
}

enum Message {
    Run(Job),
    /// Keeps the deallocation off the caller's thread.
    Free(Box<dyn Send>),
}

/// Dropping it ends the thread after its current job.
struct Worker {
    messages: Sender<Message>,
    /// The commitment after each job.
    results: Receiver<Commitment>,
    /// The jobs whose result the caller has yet to receive.
    sent_job_count: usize,
    /// Whether the thread has kept the caller's priority.
    is_urgent: bool,
}

impl Worker {
    fn spawn_thread(mut commitment: Commitment, is_urgent: bool) -> Option<Self> {
        let ((messages, message_receiver), (result_sender, results)) = (unbounded(), unbounded());
        let run_jobs = move || {
            // Only Linux has per-thread priorities.
            if cfg!(target_os = "linux") && !is_urgent {
                rustix::process::nice(LOWEST_PRIORITY_NICE).ok();
            }
            for message in message_receiver {
                match message {
                    Message::Run(job) => {
                        job.run_on(&mut commitment);
                        if result_sender.send(commitment.clone()).is_err() {
                            return;
                        }
                    }
                    Message::Free(value) => drop(value),
                }
            }
        };
        thread::Builder::new().name("state-hasher".into()).spawn(run_jobs).ok()?;
        Some(Self { messages, results, sent_job_count: 0, is_urgent })
    }
}

pub struct Hasher {
    commitment: Commitment,
    /// The jobs that `commitment` lacks, oldest first.
    jobs: VecDeque<Job>,
    worker: Option<Worker>,
    /// The tentative changes that the commitment covers after all jobs, oldest first.
    branch: VecDeque<Arc<ChangeList>>,
}

impl Hasher {
    pub fn new(commitment: Commitment) -> Self {
        Self { commitment, jobs: [].into(), worker: None, branch: [].into() }
    }

    /// Queues the jobs after which the commitment covers the final records and exactly `branch`.
    pub fn follow_branch(&mut self, branch: &VecDeque<Arc<ChangeList>>) {
        let common_length = self.branch.iter().zip(branch).take_while(|(old, new)| Arc::ptr_eq(old, new)).count();
        self.jobs.extend(self.branch.drain(common_length..).rev().map(|list| Job::Hash(list, Direction::Revert)));
        self.jobs.extend(branch.range(common_length..).map(|list| Job::Hash(list.clone(), Direction::Apply)));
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
    pub fn start_jobs(&mut self, cache: &Arc<RecordCache>) {
        self.collect_results();
        let change_count: usize = self.jobs.iter().map(Job::count_changes).sum();
        let is_busy = self.worker.as_ref().is_some_and(|worker| worker.sent_job_count > 0);
        if change_count < MIN_CHANGES_PER_THREAD && !is_busy || change_count > MAX_QUEUED_CHANGE_COUNT {
            self.finish_jobs();
        }
        let needs_split = self.branch.is_empty() && self.commitment.find_longest_leaf(SPLIT_BYTES).is_some();
        if needs_split && !self.jobs.iter().any(|job| matches!(job, Job::Split(_))) {
            self.jobs.push_back(Job::Split(cache.clone()));
        }
        if self.jobs.is_empty() {
            return;
        }
        // A branch means that a manifest is due soon, and a split takes a lock of the cache.
        let is_urgent = !self.branch.is_empty() || needs_split || change_count > MAX_DEFERRED_CHANGE_COUNT;
        // An urgent thread completes its jobs first.
        self.worker.take_if(|worker| worker.is_urgent != is_urgent && (is_urgent || !is_busy));
        self.worker = self.worker.take().or_else(|| Worker::spawn_thread(self.commitment.clone(), is_urgent));
        // Without a thread, the jobs stay queued until someone waits for them.
        if let Some(worker) = &mut self.worker {
            for job in self.jobs.range(worker.sent_job_count..) {
                worker.messages.send(Message::Run(job.clone())).ok();
            }
            worker.sent_job_count = self.jobs.len();
        }
    }

    /// Runs the remaining jobs on all cores, at the caller's priority.
    pub fn finish_jobs(&mut self) -> &mut Commitment {
        self.collect_results();
        self.worker = None;
        for job in self.jobs.drain(..) {
            let Job::Hash(list, direction) = job else { continue };
            let thread_count = match list.count_changes() / MIN_CHANGES_PER_THREAD {
                0 | 1 => 1,
                count => thread::available_parallelism().map_or(1, usize::from).min(count).min(MAX_THREAD_COUNT),
            };
            self.commitment.apply_changes(&list, direction, thread_count);
        }
        &mut self.commitment
    }

    fn collect_results(&mut self) {
        let Some(worker) = &mut self.worker else { return };
        for commitment in worker.results.try_iter() {
            worker.sent_job_count -= 1;
            let unused = (self.jobs.pop_front(), std::mem::replace(&mut self.commitment, commitment));
            worker.messages.send(Message::Free(Box::new(unused))).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Backend, Change, Key, MemoryBackend, Node, Record, commitment::Leaf};

    fn create_commitment() -> Commitment {
        Commitment(vec![Leaf::from_records(Node::ROOT, &[])])
    }

    fn create_list(first_index: usize, change_count: usize) -> Arc<ChangeList> {
        let create_change = |index: usize| {
            let key = Key::new(0, &index.to_le_bytes(), 0);
            Change { old: Record::new(&key, &[]), new: Record::new(&key, &[1]) }
        };
        ChangeList::new((first_index..first_index + change_count).map(create_change).collect())
    }

    /// Returns a hasher whose thread gets no CPU time, the ends of that thread's channels, and a cache.
    fn create_starved_hasher() -> (Hasher, impl Sized, Arc<RecordCache>) {
        let ((messages, message_receiver), (result_sender, results)) = (unbounded(), unbounded());
        let worker = Worker { messages, results, sent_job_count: 0, is_urgent: false };
        let cache = RecordCache::new(MemoryBackend::default().create_store().unwrap(), 1 << 20);
        (
            Hasher { worker: Some(worker), ..Hasher::new(create_commitment()) },
            (message_receiver, result_sender),
            cache.into(),
        )
    }

    fn is_urgent(hasher: &Hasher) -> bool {
        hasher.worker.as_ref().unwrap().is_urgent
    }

    #[test]
    fn a_manifest_does_not_wait_for_a_starved_thread() {
        let ((mut hasher, _channels, cache), mut expected) = (create_starved_hasher(), create_commitment());
        for list in [create_list(0, 1_000), create_list(1_000, 10)] {
            hasher.finalize_changes(&list);
            hasher.start_jobs(&cache);
            expected.apply_changes(&list, Direction::Apply, 1);
        }
        assert_eq!((hasher.jobs.len(), is_urgent(&hasher)), (2, false));
        assert_eq!(hasher.finish_jobs().build_manifest(), expected.build_manifest());
    }

    #[test]
    fn a_due_manifest_or_a_long_queue_replaces_a_starved_thread() {
        for (change_count, is_final) in [(1, false), (MAX_DEFERRED_CHANGE_COUNT, true)] {
            let (mut hasher, _channels, cache) = create_starved_hasher();
            hasher.finalize_changes(&create_list(0, 1_000));
            hasher.start_jobs(&cache);
            let list = create_list(1_000, change_count);
            if is_final {
                hasher.finalize_changes(&list)
            } else {
                hasher.follow_branch(&[list].into())
            }
            hasher.start_jobs(&cache);
            assert!(is_urgent(&hasher));
            while !hasher.jobs.is_empty() {
                thread::yield_now();
                hasher.collect_results();
            }
            let record_bytes = create_list(0, 1).list_new_records().next().unwrap().count_chunk_bytes();
            assert_eq!(hasher.commitment.count_bytes(), record_bytes * (1_000 + change_count as u64));
        }
    }
}
