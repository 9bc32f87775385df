//! Simulated time and random numbers.

use libc::{c_int, c_uint, c_void, clockid_t, timespec};

use crate::turn::Turn;

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
/// 2033-05-18, so that the kernel's file times lie in the past.
const FIRST_UNIX_TIME: u64 = 2_000_000_000;
const FIRST_UPTIME: u64 = 1_000_000;
/// Ends loops that poll the clock.
const READ_NANOSECONDS: u64 = 50;

fn get_clock_offset(clock: clockid_t) -> u64 {
    let is_wall_clock = matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE);
    NANOSECONDS_PER_SECOND * if is_wall_clock { FIRST_UNIX_TIME } else { FIRST_UPTIME }
}

/// Converts a time of `clock` to a deadline. Without a clock, `time` is a duration.
pub fn convert_timeout(turn: &Turn, time: &timespec, clock: Option<clockid_t>) -> u64 {
    let nanoseconds = (time.tv_sec as u64).saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(time.tv_nsec as u64);
    clock.map_or(turn.compute_deadline(nanoseconds), |clock| nanoseconds.saturating_sub(get_clock_offset(clock)))
}

pub unsafe fn fill_randomly(turn: &Turn, buffer: *mut c_void, length: usize) -> isize {
    if length > 0 {
        turn.get_scheduler().random.fill(unsafe { std::slice::from_raw_parts_mut(buffer.cast(), length) });
    }
    length as isize
}

intercept! {
    fn clock_gettime(turn, clock: clockid_t, time: *mut timespec) -> c_int {
        let now = &mut turn.get_scheduler().now;
        *now += READ_NANOSECONDS;
        let nanoseconds = *now + get_clock_offset(clock);
        (*time).tv_sec = (nanoseconds / NANOSECONDS_PER_SECOND) as _;
        (*time).tv_nsec = (nanoseconds % NANOSECONDS_PER_SECOND) as _;
        0
    }

    fn clock_nanosleep(turn, clock: clockid_t, flags: c_int, time: *const timespec, remainder: *mut timespec) -> c_int {
        turn.sleep_until(convert_timeout(turn, &*time, (flags == libc::TIMER_ABSTIME).then_some(clock)));
        0
    }

    fn nanosleep(turn, duration: *const timespec, remainder: *mut timespec) -> c_int {
        turn.sleep_until(convert_timeout(turn, &*duration, None));
        0
    }

    fn getrandom(turn, buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
        fill_randomly(turn, buffer, length)
    }
}
