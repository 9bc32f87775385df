//! How a thread joins the simulation, and blocks in it.

use std::{cell::Cell, sync::atomic::Ordering};

use libc::c_int;

use crate::{
    disk, get_errno,
    scheduler::{EPOLL_DESCRIPTOR, NEVER, Scheduler, SharedMemory, wait_on_futex},
    set_errno,
};

/// One in this many calls that can wake another thread ends the caller's turn.
const PREEMPTION_ODDS: u32 = 16;
/// One in this many preemptions lasts up to `MAX_STALL_NANOSECONDS`, as on a busy machine.
const STALL_ODDS: u32 = 256;
const MAX_STALL_NANOSECONDS: u64 = 50_000_000;

thread_local! {
    /// `None` outside a simulation and inside this library.
    static MEMORY: Cell<Option<&'static SharedMemory>> = const { Cell::new(None) };
}

/// Shows that the caller is the current thread. While it exists, no function is intercepted.
pub struct Turn(pub &'static SharedMemory);

impl Drop for Turn {
    fn drop(&mut self) {
        MEMORY.set(Some(self.0));
    }
}

impl Turn {
    pub fn enter_library() -> Option<Self> {
        MEMORY.take().map(Self)
    }

    pub fn get_scheduler(&self) -> &mut Scheduler {
        self.0.get_scheduler()
    }

    /// Returns the time after `nanoseconds`.
    pub fn compute_deadline(&self, nanoseconds: u64) -> u64 {
        self.get_scheduler().now.saturating_add(nanoseconds)
    }

    pub fn has_passed(&self, deadline: u64) -> bool {
        self.get_scheduler().now >= deadline
    }

    /// Returns when `thread_id` is the current thread.
    pub fn wait_for_turn(&self, thread_id: libc::pid_t) {
        while self.0.get_turn(thread_id).load(Ordering::SeqCst) == 0 {
            wait_on_futex(self.0.get_turn(thread_id), 0, None);
        }
    }

    /// Lets the thread at `index` run, and returns at the caller's next turn.
    pub fn switch_to_thread(&self, index: usize) {
        let (errno, thread_id) = (get_errno(), self.get_scheduler().get_current_thread().thread_id);
        self.0.pass_turn(thread_id, index);
        self.wait_for_turn(thread_id);
        let now = self.get_scheduler().now;
        let thread = self.get_scheduler().get_current_thread();
        (thread.wake_time, thread.wait_key) = (0, 0);
        if thread.signal_time <= now {
            thread.signal_time = NEVER;
            match thread.signal {
                libc::SIGKILL => disk::handle_kill(self),
                signal => _ = unsafe { libc::raise(signal) },
            }
        }
        set_errno(errno);
    }

    /// Returns at `deadline`, when `key` is woken, or earlier without a cause.
    pub fn block_thread(&self, key: usize, deadline: u64) {
        let (errno, thread) = (get_errno(), self.get_scheduler().get_current_thread());
        (thread.wait_key, thread.wake_time) = (key, deadline);
        let index = self.get_scheduler().draw_thread();
        set_errno(errno);
        self.switch_to_thread(index);
    }

    pub fn sleep_until(&self, deadline: u64) {
        while !self.has_passed(deadline) {
            self.block_thread(0, deadline);
        }
    }

    pub fn preempt_randomly(&self) {
        let random = &mut self.get_scheduler().random;
        if random.u32(..PREEMPTION_ODDS) == 0 {
            let duration = if random.u32(..STALL_ODDS) == 0 { random.u64(..MAX_STALL_NANOSECONDS) } else { 0 };
            self.block_thread(0, self.compute_deadline(duration));
        }
    }

    /// Ends the caller's next `block_thread` once `descriptor` has one of `events`.
    pub fn watch_descriptor(&self, descriptor: c_int, events: c_int) {
        let thread_id = self.get_scheduler().get_current_thread().thread_id;
        let mut event = libc::epoll_event { events: (events | libc::EPOLLONESHOT) as u32, u64: thread_id as u64 };
        let mut control = |operation| unsafe { libc::epoll_ctl(EPOLL_DESCRIPTOR, operation, descriptor, &mut event) };
        if control(libc::EPOLL_CTL_MOD) != 0 {
            control(libc::EPOLL_CTL_ADD);
        }
    }
}
