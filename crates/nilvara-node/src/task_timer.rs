//! Reports the tasks that occupy a worker thread for long.

use std::time::{Duration, Instant};

const MIN_REPORTED_DURATION: Duration = Duration::from_millis(10);

/// Runs `run_task`, and logs its duration at the debug level if that is at least [`MIN_REPORTED_DURATION`].
pub fn time_task<T>(task: &'static str, run_task: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = run_task();
    let duration = start_time.elapsed();
    if duration >= MIN_REPORTED_DURATION {
        tracing::debug!(thread = std::thread::current().name(), task, duration_ms = duration.as_millis(), "slow task");
    }
    result
}
