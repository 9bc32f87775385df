//! Calls that block on a descriptor.

use libc::{c_int, c_void, pollfd};

use crate::{get_errno, read_faults::should_fail_read, scheduler::NEVER, turn::Turn};

const LOCK_RETRY_NANOSECONDS: u64 = 1_000_000;

/// Repeats `poll_events` until it returns another value than 0, or for `timeout_ms` unless that is negative.
fn wait_for_events(
    turn: &Turn,
    watched: &[pollfd],
    timeout_ms: c_int,
    mut poll_events: impl FnMut() -> c_int,
) -> c_int {
    let deadline = u64::try_from(timeout_ms).map_or(NEVER, |timeout_ms| turn.compute_deadline(timeout_ms * 1_000_000));
    loop {
        let result = poll_events();
        if result != 0 || turn.has_passed(deadline) {
            return result;
        }
        watched.iter().for_each(|entry| turn.watch_descriptor(entry.fd, entry.events.into()));
        turn.block_thread(0, deadline);
    }
}

/// Returns once a call that needs `events` would not block.
pub fn wait_until_ready(turn: &Turn, descriptor: c_int, events: libc::c_short) {
    if unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_NONBLOCK == 0 {
        let mut entry = pollfd { fd: descriptor, events, revents: 0 };
        wait_for_events(turn, &[entry], -1, || unsafe { poll(&mut entry, 1, 0) });
    }
}

intercept! {
    fn epoll_wait(turn, descriptor: c_int, events: *mut libc::epoll_event, capacity: c_int, timeout_ms: c_int) -> c_int {
        // A thread that polls in a loop must not keep its turn.
        turn.preempt_randomly();
        let watched = [pollfd { fd: descriptor, events: libc::POLLIN, revents: 0 }];
        wait_for_events(turn, &watched, timeout_ms, || epoll_wait(descriptor, events, capacity, 0))
    }

    fn poll(turn, entries: *mut pollfd, count: libc::nfds_t, timeout_ms: c_int) -> c_int {
        let watched = Vec::from_iter((0..count as usize).map(|index| *entries.add(index)));
        wait_for_events(turn, &watched, timeout_ms, || poll(entries, count, 0))
    }

    fn read(turn, descriptor: c_int, buffer: *mut c_void, length: usize) -> isize {
        wait_until_ready(turn, descriptor, libc::POLLIN);
        if should_fail_read(turn, descriptor) { -1 } else { read(descriptor, buffer, length) }
    }

    fn recv(turn, descriptor: c_int, buffer: *mut c_void, length: usize, flags: c_int) -> isize {
        wait_until_ready(turn, descriptor, libc::POLLIN);
        recv(descriptor, buffer, length, flags)
    }

    fn flock(turn, descriptor: c_int, operation: c_int) -> c_int {
        loop {
            let result = flock(descriptor, operation | libc::LOCK_NB);
            if result == 0 || operation & libc::LOCK_NB != 0 || get_errno() != libc::EWOULDBLOCK {
                break result;
            }
            turn.sleep_until(turn.compute_deadline(LOCK_RETRY_NANOSECONDS));
        }
    }
}
