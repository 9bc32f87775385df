//! The one thread that changes a tree: it writes batches and checkpoints, and compacts in between.

use std::{
    collections::VecDeque,
    fs,
    sync::{Arc, Weak, atomic::Ordering},
};

use crossbeam_channel::{Receiver, Sender};

use super::{DiskCheckpoint, Shared, tree::Tree};
use crate::{Result, StoreError, WriteBatch};

/// Beyond this, compaction goes before queued jobs, which eventually makes the ledger wait.
const MAX_UNCOMPACTED_BATCH_COUNT: usize = 16;
/// Only a lack of space leaves this many. `lsm-tree` cannot store more than 255.
const MAX_BATCH_COUNT: usize = 128;
/// Bounds the output of one compaction.
const MAX_COMPACTION_BYTES: u64 = 2 << 30;

pub enum Job {
    WriteBatch(Arc<WriteBatch>),
    WriteCheckpoint(Weak<DiskCheckpoint>),
    Report(Sender<Result<()>>),
}

struct Writer {
    shared: Arc<Shared>,
    tree: Tree,
    /// Oldest first. Each job retries them.
    unwritten_batches: VecDeque<Arc<WriteBatch>>,
}

pub fn spawn_writer(shared: Arc<Shared>, tree: Tree) -> Result<Sender<Job>> {
    let (sender, receiver) = crossbeam_channel::unbounded();
    let writer = Writer { shared, tree, unwritten_batches: VecDeque::new() };
    std::thread::Builder::new().name("state-writer".into()).spawn(move || writer.run_jobs(&receiver))?;
    Ok(sender)
}

impl Writer {
    fn run_jobs(mut self, jobs: &Receiver<Job>) {
        (self.shared.options.initialize_thread)();
        for job in jobs {
            match job {
                Job::WriteBatch(batch) => {
                    self.unwritten_batches.push_back(batch);
                    self.write_batches().ok();
                }
                Job::WriteCheckpoint(checkpoint) => {
                    if let Some(checkpoint) = checkpoint.upgrade() {
                        checkpoint.write_files(self.write_batches().map(|()| &self.tree));
                    }
                }
                Job::Report(sender) => drop(sender.send(self.write_batches())),
            }
            let compaction_bytes = self.tree.get_disk_bytes().min(MAX_COMPACTION_BYTES);
            self.shared.compaction_bytes.store(compaction_bytes, Ordering::Relaxed);
            while (jobs.is_empty() || self.tree.count_uncompacted_batches() > MAX_UNCOMPACTED_BATCH_COUNT)
                && self.run_write(compaction_bytes, Tree::compact_tables) == Ok(true)
            {}
        }
        fs::remove_dir_all(&self.tree.path).ok();
    }

    fn write_batches(&mut self) -> Result<()> {
        while let Some(batch) = self.unwritten_batches.front() {
            if self.tree.count_uncompacted_batches() >= MAX_BATCH_COUNT {
                return Err(StoreError::OutOfSpace);
            }
            self.run_write(batch.memory_bytes as u64, |tree| tree.write_batch(batch))?;
            batch.mark_written();
            self.unwritten_batches.pop_front();
        }
        Ok(())
    }

    /// Runs `write`, which takes about `byte_count` of space, unless that would use the reserve. Returns only a lack of space as
    /// an error.
    fn run_write<T>(&self, byte_count: u64, write: impl FnOnce(&Tree) -> Result<T>) -> Result<T> {
        let options = &self.shared.options;
        if (options.read_available_bytes)(&self.tree.path) < options.reserved_bytes + byte_count {
            return Err(StoreError::OutOfSpace);
        }
        write(&self.tree).inspect_err(|error| match error {
            StoreError::OutOfSpace => drop(self.tree.remove_unlisted_tables()),
            _ => self.shared.abort_process(error.clone()),
        })
    }
}
