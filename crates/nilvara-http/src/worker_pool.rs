//! Threads for blocking work, shared between the clients.
//!
//! The clients are served in rotation, and none gets all threads. A busy worker takes the next job from the queue without a
//! wake-up, which `spawn_blocking` behind a semaphore cannot do. See `journal/http-api.md`.

use std::{collections::VecDeque, net::IpAddr, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_api::ErrorCode;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::error::{HttpError, Result};

/// Longer work continues in another job, behind those of other requests.
pub const STEP_DURATION: Duration = Duration::from_millis(20);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct ClientJobs {
    queued: VecDeque<Job>,
    running_count: usize,
}

#[derive(Default)]
struct JobQueue {
    /// The clients that have a queued job.
    rotation: VecDeque<IpAddr>,
    clients: HashMap<IpAddr, ClientJobs>,
    queued_count: usize,
    max_running_count: usize,
    is_closed: bool,
}

impl JobQueue {
    /// Returns whether `job` or an earlier one of `address` can start.
    fn push_job(&mut self, address: IpAddr, job: Job) -> bool {
        let client = self.clients.entry(address).or_default();
        self.rotation.extend(client.queued.is_empty().then_some(address));
        client.queued.push_back(job);
        self.queued_count += 1;
        client.running_count < self.max_running_count
    }

    fn start_job(&mut self) -> Option<(IpAddr, Job)> {
        let can_start = |address: &IpAddr| self.clients[address].running_count < self.max_running_count;
        let address = self.rotation.remove(self.rotation.iter().position(can_start)?)?;
        let client = self.clients.get_mut(&address)?;
        let job = client.queued.pop_front()?;
        self.rotation.extend((!client.queued.is_empty()).then_some(address));
        (client.running_count, self.queued_count) = (client.running_count + 1, self.queued_count - 1);
        Some((address, job))
    }

    fn finish_job(&mut self, address: IpAddr) {
        let client = self.clients.get_mut(&address).expect("the client has a running job");
        client.running_count -= 1;
        if client.running_count == 0 && client.queued.is_empty() {
            self.clients.remove(&address);
        }
    }
}

/// The threads end once the pool is dropped.
pub struct WorkerPool {
    shared: Arc<(Mutex<JobQueue>, Condvar)>,
    max_job_count: usize,
}

impl WorkerPool {
    /// One client gets all threads but one, so `thread_count` must be at least 2.
    pub fn start(thread_name: &str, thread_count: usize, max_job_count: usize) -> Self {
        let queue = JobQueue { max_running_count: thread_count - 1, ..JobQueue::default() };
        let shared = Arc::new((Mutex::new(queue), Condvar::new()));
        for shared in std::iter::repeat_n(shared.clone(), thread_count) {
            let builder = std::thread::Builder::new().name(thread_name.into());
            builder.spawn(move || run_jobs(&shared.0, &shared.1)).expect("cannot start an API worker thread");
        }
        Self { shared, max_job_count }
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
        let mut queue = self.shared.0.lock();
        if queue.queued_count == self.max_job_count {
            return Err(HttpError::new(ErrorCode::Overloaded, "the node's read queue is full; retry later"));
        }
        if queue.push_job(client, job) {
            drop(queue);
            self.shared.1.notify_one();
        }
        Ok(())
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.shared.0.lock().is_closed = true;
        self.shared.1.notify_all();
    }
}

fn run_jobs(queue: &Mutex<JobQueue>, signal: &Condvar) {
    let mut queue = queue.lock();
    while !queue.is_closed {
        match queue.start_job() {
            Some((address, job)) => {
                MutexGuard::unlocked(&mut queue, job);
                queue.finish_job(address);
            }
            None => signal.wait(&mut queue),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn a_job_waits_for_one_job_of_each_other_client() {
        let mut queue = JobQueue { max_running_count: 4, ..JobQueue::default() };
        let to_address = |host| IpAddr::from([192, 0, 2, host]);
        for address in [1, 1, 1, 1, 2, 2, 3].map(to_address) {
            queue.push_job(address, Box::new(|| ()));
        }
        let addresses = Vec::from_iter(std::iter::from_fn(|| Some(queue.start_job()?.0)));
        assert_eq!(addresses, [1, 2, 3, 1, 2, 1, 1].map(to_address));
        addresses.into_iter().for_each(|address| queue.finish_job(address));
        assert!(queue.clients.is_empty());
    }

    #[test]
    fn the_long_jobs_of_one_client_leave_a_thread_to_others() {
        let (pool, (sender, hosts)) = (WorkerPool::start("test", 3, 16), mpsc::channel());
        let (barrier, release) = (Arc::new(Barrier::new(3)), Arc::new(Mutex::new(())));
        let guard = release.lock();
        for index in 0..8 {
            let (barrier, release, sender) = (barrier.clone(), release.clone(), sender.clone());
            let job = move || {
                let _ = (index < 2).then(|| barrier.wait());
                drop(release.lock());
                sender.send(1).unwrap();
            };
            pool.add_job([192, 0, 2, 1].into(), Box::new(job)).unwrap();
        }
        barrier.wait();
        assert_eq!(pool.shared.0.lock().start_job().map(|job| job.0), None);
        pool.add_job([192, 0, 2, 2].into(), Box::new(move || sender.send(2).unwrap())).unwrap();
        assert_eq!(hosts.recv_timeout(Duration::from_secs(60)), Ok(2));
        drop(guard);
        assert_eq!(Vec::from_iter(hosts), [1; 8]);
    }
}
