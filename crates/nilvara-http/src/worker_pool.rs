//! Threads for blocking work.
//!
//! A busy worker takes the next job from the queue without a wake-up, which `spawn_blocking` behind a semaphore cannot
//! do. See `journal/http-api.md`.

use std::{collections::VecDeque, net::IpAddr, sync::Arc};

use crossbeam_channel::Sender;
use foldhash::HashMap;
use nilvara_api::ErrorCode;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::error::{HttpError, Result};

type Job = Box<dyn FnOnce() + Send>;

/// Serves the clients in rotation, so that a job waits for at most one job of each other client.
#[derive(Default)]
struct JobQueue {
    /// The clients that have a job.
    rotation: VecDeque<IpAddr>,
    jobs: HashMap<IpAddr, VecDeque<Job>>,
}

impl JobQueue {
    fn push_job(&mut self, client: IpAddr, job: Job) {
        let jobs = self.jobs.entry(client).or_default();
        self.rotation.extend(jobs.is_empty().then_some(client));
        jobs.push_back(job);
    }

    fn pop_job(&mut self) -> Option<Job> {
        let client = self.rotation.pop_front()?;
        let jobs = self.jobs.get_mut(&client)?;
        let job = jobs.pop_front();
        if jobs.is_empty() {
            self.jobs.remove(&client);
        } else {
            self.rotation.push_back(client);
        }
        job
    }
}

/// The threads end once the pool is dropped.
pub struct WorkerPool {
    queue: Arc<Mutex<JobQueue>>,
    /// Has one message for each job in `queue`.
    signals: Sender<()>,
}

impl WorkerPool {
    pub fn start(thread_name: &str, thread_count: usize, max_job_count: usize) -> Self {
        let ((signals, receiver), queue) =
            (crossbeam_channel::bounded(max_job_count), Arc::<Mutex<JobQueue>>::default());
        for (receiver, queue) in std::iter::repeat_n((receiver, queue.clone()), thread_count) {
            let run_jobs = move || receiver.iter().filter_map(|()| queue.lock().pop_job()).for_each(|job| job());
            std::thread::Builder::new()
                .name(thread_name.into())
                .spawn(run_jobs)
                .expect("cannot start an API worker thread");
        }
        Self { queue, signals }
    }

    /// Skips `work` if the caller has disconnected before its turn.
    pub async fn run_job<T: Send + 'static>(
        &self,
        client: IpAddr,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                let _ = sender.send(work());
            }
        };
        self.add_job(client, Box::new(job))?;
        receiver.await.map_err(HttpError::from_internal)?
    }

    fn add_job(&self, client: IpAddr, job: Job) -> Result<()> {
        let mut queue = self.queue.lock();
        let create_error = |_| HttpError::new(ErrorCode::Overloaded, "the node's read queue is full; retry later");
        self.signals.try_send(()).map_err(create_error)?;
        queue.push_job(client, job);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_waits_for_one_job_of_each_other_client() {
        let (pool, (sender, hosts)) = (WorkerPool::start("test", 1, 16), crossbeam_channel::unbounded());
        let (release_sender, release) = crossbeam_channel::bounded::<()>(0);
        pool.add_job([192, 0, 2, 0].into(), Box::new(move || release.iter().for_each(drop))).unwrap();
        for (host, sender) in [1, 1, 1, 1, 2, 2, 3].into_iter().zip(std::iter::repeat(sender)) {
            pool.add_job([192, 0, 2, host].into(), Box::new(move || sender.send(host).unwrap())).unwrap();
        }
        drop(release_sender);
        assert_eq!(Vec::from_iter(hosts), [1, 2, 3, 1, 2, 1, 1]);
    }
}
