//! Background threads, and the failure that they share with the writer.

use std::{
    io,
    sync::{Arc, OnceLock},
    thread::{self, JoinHandle},
};

use crossbeam_channel::{Receiver, Sender, bounded};

use crate::{Result, StorageError, StoreOptions};

/// The first failed write of any thread. After a failed fsync the kernel may have dropped the dirty pages, so a later
/// fsync that succeeds proves nothing.
#[derive(Clone, Default)]
pub struct WriteFailure(Arc<OnceLock<(io::ErrorKind, String)>>);

impl WriteFailure {
    /// Runs `write` unless an earlier write has failed, and records its failure.
    pub fn guard_write<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some((kind, cause)) = self.0.get() {
            return Err(StorageError::Poisoned(io::Error::new(*kind, cause.clone())));
        }
        write().inspect_err(|error| {
            let failure = (error.get_io_kind().unwrap_or(io::ErrorKind::Other), error.to_string());
            if !matches!(error, StorageError::InvalidWrite(_)) && self.0.set(failure).is_ok() {
                tracing::error!(%error, "storage write failed");
            }
        })
    }
}

/// A thread with a bounded queue. Dropping it waits for the queued jobs.
pub struct Worker<Job> {
    /// `None` stops the thread.
    sender: Sender<Option<Job>>,
    receiver: Receiver<Option<Job>>,
    thread: Option<JoinHandle<()>>,
}

impl<Job: Send + 'static> Worker<Job> {
    pub fn spawn(
        name: &str,
        queue_capacity: usize,
        options: &StoreOptions,
        failure: WriteFailure,
        mut run_job: impl FnMut(Job) -> Result<()> + Send + 'static,
    ) -> Self {
        let (sender, receiver) = bounded(queue_capacity);
        let (jobs, initialize_thread) = (receiver.clone(), options.initialize_thread);
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            initialize_thread();
            while let Ok(Some(job)) = jobs.recv() {
                // The writer's next call returns the recorded error.
                failure.guard_write(|| run_job(job)).ok();
            }
        });
        Self { sender, receiver, thread: Some(thread.expect("the process can start a thread")) }
    }

    /// Blocks while the queue is full.
    pub fn enqueue_job(&self, job: Job) {
        self.sender.send(Some(job)).expect("the worker holds a receiver");
    }

    /// Enqueues `job` instead of the oldest job that has not started.
    pub fn replace_job(&self, job: Job) {
        self.receiver.try_recv().ok();
        self.enqueue_job(job);
    }
}

impl<Job> Drop for Worker<Job> {
    fn drop(&mut self) {
        // Without this receiver, sending fails instead of blocking if the thread has panicked.
        self.receiver = crossbeam_channel::never();
        self.sender.send(None).ok();
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}
