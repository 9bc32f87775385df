//! Threads for blocking work.
//!
//! A busy worker takes the next job from the queue without a wake-up, which `spawn_blocking` behind a semaphore cannot
//! do. See `journal/http-api.md`.

use crossbeam_channel::Sender;
use nilvara_api::ErrorCode;
use tokio::sync::oneshot;

use crate::error::{HttpError, Result};

/// The threads end once the pool is dropped.
pub struct WorkerPool(Sender<Box<dyn FnOnce() + Send>>);

impl WorkerPool {
    pub fn start(thread_name: &str, thread_count: usize, max_job_count: usize) -> Self {
        let (sender, receiver) = crossbeam_channel::bounded::<Box<dyn FnOnce() + Send>>(max_job_count);
        for jobs in std::iter::repeat_n(receiver, thread_count) {
            let builder = std::thread::Builder::new().name(thread_name.into());
            builder.spawn(move || jobs.iter().for_each(|job| job())).expect("cannot start an API worker thread");
        }
        Self(sender)
    }

    /// Skips `work` if the caller has disconnected before its turn.
    pub async fn run_job<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                let _ = sender.send(work());
            }
        };
        let create_error = |_| HttpError::new(ErrorCode::Overloaded, "the node's read queue is full; retry later");
        self.0.try_send(Box::new(job)).map_err(create_error)?;
        receiver.await.map_err(HttpError::from_internal)?
    }
}
