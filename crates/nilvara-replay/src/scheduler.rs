//! The state that all processes of a simulation share: the clock, the random numbers and the threads.
//!
//! One thread runs at a time, and only that thread accesses the state. When it blocks, it draws its successor. Time jumps to
//! the next deadline once no thread can run.

use std::{
    ptr,
    sync::atomic::{AtomicI32, AtomicU32, Ordering},
};

use libc::{c_int, pid_t};

/// The shared memory, which every process inherits.
pub const MEMORY_DESCRIPTOR: c_int = 900;
/// An epoll instance with the descriptors on which threads block. Every process inherits it.
pub const EPOLL_DESCRIPTOR: c_int = 901;
/// The mount point of the simulated disk.
pub const DISK_DIRECTORY: &str = "/mnt";
/// A deadline that never passes.
pub const NEVER: u64 = u64::MAX;
/// A wait key that the exit of any thread wakes.
pub const EXIT_KEY: usize = 1;
const MAX_THREAD_COUNT: usize = 4_096;
/// The largest `pid_max` of Linux.
const THREAD_ID_COUNT: usize = 1 << 22;
const SWITCH_NANOSECONDS: u64 = 2_000;
/// While threads can run, the descriptors are polled at one in this many switches.
const POLL_INTERVAL: u64 = 16;

#[derive(Clone, Copy)]
pub struct Thread {
    pub process_id: pid_t,
    pub thread_id: pid_t,
    pub handle: libc::pthread_t,
    /// The thread can run from this time on.
    pub wake_time: u64,
    /// The address of a futex, [`EXIT_KEY`], or 0.
    pub wait_key: usize,
    /// A signal that the thread raises at `signal_time`.
    pub signal: c_int,
    pub signal_time: u64,
    pub is_paused: bool,
    pub is_exiting: bool,
}

impl Thread {
    fn get_run_time(&self) -> u64 {
        if self.is_paused { NEVER } else { self.wake_time.min(self.signal_time) }
    }
}

/// All zeros is a valid value.
pub struct Scheduler {
    /// Nanoseconds since the start.
    pub now: u64,
    pub random: fastrand::Rng,
    pub switch_count: u64,
    /// Covers the time and the thread of every switch.
    pub transcript_hash: u64,
    pub port_count: u16,
    pub power_loss_count: u32,
    pub failed_sync_count: u32,
    pub failed_read_count: u32,
    current_index: usize,
    thread_count: usize,
    threads: [Thread; MAX_THREAD_COUNT],
}

/// The part of the shared memory that threads read while they wait.
pub struct SharedMemory {
    scheduler: std::cell::UnsafeCell<Scheduler>,
    pub current_process_id: AtomicI32,
    /// The id of the current thread once it has started to exit, or 0. The supervisor waits on it.
    pub exiting_thread_id: AtomicU32,
    /// By thread id: 1 for the current thread.
    turns: [AtomicU32; THREAD_ID_COUNT],
}

pub fn wait_on_futex(futex: &AtomicU32, expected: u32, timeout: Option<&libc::timespec>) {
    let timeout = timeout.map_or(ptr::null(), ptr::from_ref);
    unsafe { libc::syscall(libc::SYS_futex, futex, libc::FUTEX_WAIT, expected, timeout) };
}

pub fn wake_futex(futex: &AtomicU32) {
    unsafe { libc::syscall(libc::SYS_futex, futex, libc::FUTEX_WAKE, 1) };
}

impl SharedMemory {
    /// Returns `None` outside a simulation.
    pub fn map_descriptor() -> Option<&'static Self> {
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        let address = unsafe {
            libc::mmap(ptr::null_mut(), size_of::<Self>(), protection, libc::MAP_SHARED, MEMORY_DESCRIPTOR, 0)
        };
        (address != libc::MAP_FAILED).then(|| unsafe { &*address.cast() })
    }

    /// The caller must be the current thread, or the supervisor after that thread's exit. The reference must not outlive its turn.
    #[expect(clippy::mut_from_ref, reason = "the turn is the lock")]
    pub fn get_scheduler(&self) -> &mut Scheduler {
        unsafe { &mut *self.scheduler.get() }
    }

    pub fn get_turn(&self, thread_id: pid_t) -> &AtomicU32 {
        &self.turns[thread_id as usize]
    }

    /// Tells the supervisor whether the current thread is about to exit.
    pub fn publish_exit(&self) {
        let Thread { thread_id, is_exiting, .. } = *self.get_scheduler().get_current_thread();
        self.exiting_thread_id.store(if is_exiting { thread_id as u32 } else { 0 }, Ordering::SeqCst);
        if is_exiting {
            wake_futex(&self.exiting_thread_id);
        }
    }

    /// Ends the turn of the thread `previous_id`, which is 0 for the supervisor, and starts that of the thread at `index`.
    pub fn pass_turn(&self, previous_id: pid_t, index: usize) {
        let scheduler = self.get_scheduler();
        scheduler.current_index = index;
        let Thread { process_id, thread_id, .. } = *scheduler.get_current_thread();
        self.get_turn(previous_id).store(0, Ordering::Relaxed);
        self.publish_exit();
        self.current_process_id.store(process_id, Ordering::SeqCst);
        self.get_turn(thread_id).store(1, Ordering::SeqCst);
        if thread_id != previous_id {
            wake_futex(self.get_turn(thread_id));
        }
    }
}

impl Scheduler {
    pub fn get_current_thread(&mut self) -> &mut Thread {
        &mut self.threads[self.current_index]
    }

    pub fn list_threads(&mut self) -> &mut [Thread] {
        &mut self.threads[..self.thread_count]
    }

    /// Returns the index of the new thread, which can run.
    pub fn add_thread(&mut self, process_id: pid_t, thread_id: pid_t, handle: libc::pthread_t) -> usize {
        self.threads[self.thread_count] = Thread {
            process_id,
            thread_id,
            handle,
            wake_time: 0,
            wait_key: 0,
            signal: 0,
            signal_time: NEVER,
            is_paused: false,
            is_exiting: false,
        };
        self.thread_count += 1;
        self.thread_count - 1
    }

    /// If this removes the current thread, the caller must pass the turn.
    pub fn remove_threads(&mut self, has_exited: impl Fn(&Thread) -> bool) {
        let current_id = self.get_current_thread().thread_id;
        let threads = Vec::from_iter(self.list_threads().iter().copied().filter(|thread| !has_exited(thread)));
        self.thread_count = threads.len();
        self.list_threads().copy_from_slice(&threads);
        self.current_index = threads.iter().position(|thread| thread.thread_id == current_id).unwrap_or(0);
        self.list_threads()
            .iter_mut()
            .filter(|thread| thread.wait_key == EXIT_KEY)
            .for_each(|thread| thread.wake_time = 0);
    }

    fn poll_descriptors(&mut self) {
        let mut events = [libc::epoll_event { events: 0, u64: 0 }; 256];
        let event_count = unsafe { libc::epoll_wait(EPOLL_DESCRIPTOR, events.as_mut_ptr(), events.len() as c_int, 0) };
        for event in &events[..event_count.max(0) as usize] {
            let thread_id = event.u64 as pid_t;
            self.list_threads()
                .iter_mut()
                .filter(|thread| thread.thread_id == thread_id)
                .for_each(|thread| thread.wake_time = 0);
        }
    }

    /// Returns the index of a random thread that can run, after advancing the time until there is one.
    pub fn draw_thread(&mut self) -> usize {
        self.switch_count += 1;
        self.now += SWITCH_NANOSECONDS;
        let find_run_time = |scheduler: &mut Self| scheduler.list_threads().iter().map(Thread::get_run_time).min();
        if self.switch_count.is_multiple_of(POLL_INTERVAL) || find_run_time(self) > Some(self.now) {
            self.poll_descriptors();
            let run_time = find_run_time(self).filter(|&time| time != NEVER);
            self.now = self.now.max(run_time.expect("deadlock: every thread waits without a timeout"));
        }
        let (now, threads) = (self.now, &self.threads[..self.thread_count]);
        let mut indexes = (0..threads.len()).filter(|&index| threads[index].get_run_time() <= now);
        let index = indexes.nth(self.random.usize(..indexes.clone().count())).expect("the number is below the count");
        self.transcript_hash = fastrand::Rng::with_seed(self.transcript_hash ^ now ^ (index as u64) << 48).u64(..);
        index
    }
}
