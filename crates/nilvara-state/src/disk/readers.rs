//! Threads that keep several reads at the disk at once. They block while idle, unlike those of a work-stealing pool.

use std::thread;

use crossbeam_channel::Sender;

use super::tree::Tree;
use crate::{Key, Record, Result};

/// A disk serves this many reads in little more than the time of one.
const THREAD_COUNT: usize = 16;
/// Waking a thread costs about as much CPU time as one read.
pub const MIN_PART_LENGTH: usize = 8;

type Job = Box<dyn FnOnce() + Send>;

/// The threads end once this is dropped.
pub struct ReaderPool(Sender<Job>);

impl ReaderPool {
    pub fn spawn() -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded::<Job>();
        for jobs in std::iter::repeat_n(receiver, THREAD_COUNT) {
            // Without a thread, the caller reads alone.
            thread::Builder::new().name("state-reader".into()).spawn(|| jobs.into_iter().for_each(|job| job())).ok();
        }
        Self(sender)
    }

    pub fn read_records(&self, tree: &Tree, keys: &[&Key]) -> Result<Vec<Record>> {
        let queue_part = |keys: &[&Key]| {
            let ((sender, receiver), tree) = (crossbeam_channel::bounded(1), tree.clone());
            let keys = Vec::from_iter(keys.iter().copied().cloned());
            let job = Box::new(move || drop(sender.send(tree.read_records(&keys))));
            self.0.send(job).unwrap_or_else(|unsent| unsent.0());
            receiver
        };
        let parts = Vec::from_iter(keys.chunks(keys.len().div_ceil(THREAD_COUNT).max(MIN_PART_LENGTH)).map(queue_part));
        let records = parts.into_iter().map(|part| part.recv().expect("a reader has panicked"));
        Ok(records.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }
}
