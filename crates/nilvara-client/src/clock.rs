//! The local clock, and its correction by a node's.

use std::time::{Duration, SystemTime};

use nilvara_api::PaymentList;

/// A smaller difference can be the latency of the response.
const MIN_CLOCK_ERROR_MS: u64 = 20_000;

/// Returns the local time in milliseconds since the Unix epoch.
pub fn get_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |duration| duration.as_millis() as u64)
}

/// Returns what to add to a wrong local clock, or 0 for a right one. `list` must have just arrived. It shows the time only if
/// the node's clock is at most `max_age` ahead of a ledger time that advances.
pub(crate) fn measure_clock_offset_ms(list: &PaymentList, max_age: Duration) -> Option<i64> {
    let age = Duration::try_from_secs_f64(list.age_seconds?).ok()?;
    let offset_ms = list.ledger_time_ms.saturating_add(age.as_millis() as u64).checked_signed_diff(get_clock_ms())?;
    (list.withheld_reason.is_none() && age <= max_age).then_some(if offset_ms.unsigned_abs() < MIN_CLOCK_ERROR_MS {
        0
    } else {
        offset_ms
    })
}

/// Returns the ledger time of a block that would be proposed now. That of `list` is a round of finality earlier. While finality
/// advances, an age above `max_age` shows that the node's clock is wrong.
pub(crate) fn estimate_time_ms(list: &PaymentList, max_age: Duration) -> u64 {
    let local_age = Duration::from_millis(get_clock_ms().saturating_sub(list.ledger_time_ms));
    let age = list.age_seconds.map_or(local_age, |seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default());
    let is_plausible = age <= max_age || list.withheld_reason.is_some();
    crate::add_duration(list.ledger_time_ms, if is_plausible { age } else { Duration::ZERO })
}
