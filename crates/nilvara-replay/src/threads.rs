//! Threads and futexes.

use std::sync::atomic::{AtomicU32, Ordering};

use libc::{c_int, c_long, c_void, pthread_t, timespec};

use crate::{
    clock::{convert_timeout, fill_randomly},
    scheduler::{EXIT_KEY, NEVER, SharedMemory, wait_on_futex, wake_futex},
    set_errno,
    turn::Turn,
};

/// The number of cores that a process sees.
const CORE_COUNT: usize = 2;

type StartFunction = extern "C" fn(*mut c_void) -> *mut c_void;

struct ThreadStart {
    memory: &'static SharedMemory,
    function: StartFunction,
    argument: *mut c_void,
    thread_id: AtomicU32,
}

extern "C" fn run_thread(start: *mut c_void) -> *mut c_void {
    let start = unsafe { &*start.cast::<ThreadStart>() };
    let (memory, function, argument, thread_id) =
        (start.memory, start.function, start.argument, unsafe { libc::gettid() });
    start.thread_id.store(thread_id as u32, Ordering::SeqCst);
    wake_futex(&start.thread_id);
    Turn(memory).wait_for_turn(thread_id);
    let result = function(argument);
    // The destructors of thread-local values still run in this turn, so the supervisor ends it.
    let turn = Turn::enter_library().expect("the thread is simulated");
    turn.get_scheduler().get_current_thread().is_exiting = true;
    memory.publish_exit();
    result
}

unsafe fn run_futex(turn: &Turn, address: usize, operation: c_int, value: u32, timeout: *const timespec) -> c_int {
    let command = operation & libc::FUTEX_CMD_MASK;
    if command == libc::FUTEX_WAKE {
        let process_id = turn.get_scheduler().get_current_thread().process_id;
        let threads = turn.get_scheduler().list_threads().iter_mut();
        let waiters = threads.filter(|thread| thread.wait_key == address && thread.process_id == process_id);
        let woken_count =
            waiters.take(value as usize).map(|thread| (thread.wait_key, thread.wake_time) = (0, 0)).count();
        turn.preempt_randomly();
        return woken_count as c_int;
    }
    assert!(
        matches!(command, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET),
        "futex operation {operation} is not simulated"
    );
    if unsafe { *(address as *const u32) } != value {
        return set_errno(libc::EAGAIN);
    }
    let clock = if operation & libc::FUTEX_CLOCK_REALTIME == 0 { libc::CLOCK_MONOTONIC } else { libc::CLOCK_REALTIME };
    let clock = (command == libc::FUTEX_WAIT_BITSET).then_some(clock);
    let deadline = unsafe { timeout.as_ref() }.map_or(NEVER, |time| convert_timeout(turn, time, clock));
    turn.block_thread(address, deadline);
    if turn.has_passed(deadline) { set_errno(libc::ETIMEDOUT) } else { 0 }
}

intercept! {
    fn pthread_create(turn, handle: *mut pthread_t, attributes: *const c_void, function: StartFunction, argument: *mut c_void) -> c_int {
        let start = ThreadStart { memory: turn.0, function, argument, thread_id: 0.into() };
        let result = pthread_create(handle, attributes, run_thread, (&raw const start).cast_mut().cast());
        if result == 0 {
            while start.thread_id.load(Ordering::SeqCst) == 0 {
                wait_on_futex(&start.thread_id, 0, None);
            }
            turn.get_scheduler().add_thread(libc::getpid(), start.thread_id.into_inner() as _, *handle);
        }
        result
    }

    fn pthread_join(turn, handle: pthread_t, result: *mut *mut c_void) -> c_int {
        let process_id = libc::getpid();
        while turn.get_scheduler().list_threads().iter().any(|thread| (thread.process_id, thread.handle) == (process_id, handle)) {
            turn.block_thread(EXIT_KEY, NEVER);
        }
        pthread_join(handle, result)
    }

    fn syscall(turn, number: c_long, first: usize, second: usize, third: usize, fourth: usize, fifth: usize, sixth: usize) -> c_long {
        match number {
            libc::SYS_futex => run_futex(turn, first, second as c_int, third as u32, fourth as _).into(),
            libc::SYS_getrandom => fill_randomly(turn, first as _, second) as c_long,
            _ => syscall(number, first, second, third, fourth, fifth, sixth),
        }
    }

    fn sched_yield(turn) -> c_int {
        turn.preempt_randomly();
        0
    }

    fn sched_getaffinity(turn, process_id: libc::pid_t, size: usize, cores: *mut libc::cpu_set_t) -> c_int {
        cores.cast::<u8>().write_bytes(0, size);
        (0..CORE_COUNT).for_each(|core| libc::CPU_SET(core, &mut *cores));
        0
    }
}
