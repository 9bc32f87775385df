//! The time that a node's threads take, fitted to the table of 800 nodes in `journal/time-breakdown.md`.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// Per transaction.
const ADMISSION_TIME: Duration = Duration::from_micros(8);
const EXECUTION_TIME: Duration = Duration::from_nanos(2500);
const WRITE_TIME: Duration = Duration::from_micros(1);
/// Per vote or signature.
const VERIFICATION_TIME: Duration = Duration::from_micros(25);
const FSYNC_TIME: Duration = Duration::from_millis(15);
/// The mean waits for a core, which are distributed exponentially. The verifier has a lower priority.
const CONSENSUS_WAIT: Duration = Duration::from_millis(3);
const VERIFIER_WAIT: Duration = Duration::from_millis(12);
const NETWORK_WAIT: Duration = Duration::from_millis(10);
/// At this many transactions per second, the network thread would wait at every poll.
const PREEMPTION_RATE: f64 = 400_000.0;

pub struct Processor {
    /// Multiplies all times.
    factor: f64,
    is_execution_blocking: bool,
    rng: SmallRng,
    /// When each thread has finished its queued work.
    consensus_time: Duration,
    admission_time: Duration,
    ledger_time: Duration,
}

impl Default for Processor {
    fn default() -> Self {
        Self::new(0.0, false, 0)
    }
}

impl Processor {
    pub fn new(factor: f64, is_execution_blocking: bool, seed: u64) -> Self {
        let (consensus_time, admission_time, ledger_time) = Default::default();
        let rng = SmallRng::seed_from_u64(seed);
        Self { factor, is_execution_blocking, rng, consensus_time, admission_time, ledger_time }
    }

    fn draw_wait(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(self.factor * (1.0 - self.rng.random::<f64>()).ln().abs())
    }

    /// Returns when a thread that is busy until `busy_time` starts further work.
    fn draw_start_time(&mut self, now: Duration, busy_time: Duration, mean_wait: Duration) -> Duration {
        if busy_time > now { busy_time } else { now + self.draw_wait(mean_wait) }
    }

    /// This and the next two methods return the end time of the work.
    pub fn schedule_verification(&mut self, now: Duration, message_count: usize) -> Duration {
        let start_time = self.draw_start_time(now, self.consensus_time, CONSENSUS_WAIT);
        self.consensus_time = start_time + VERIFICATION_TIME.mul_f64(self.factor * message_count as f64);
        self.consensus_time
    }

    pub fn schedule_admission(&mut self, now: Duration, transaction_count: usize) -> Duration {
        let start_time = self.draw_start_time(now, self.admission_time, VERIFIER_WAIT);
        self.admission_time = start_time + ADMISSION_TIME.mul_f64(self.factor * transaction_count as f64);
        if self.is_execution_blocking { self.admission_time.max(self.ledger_time) } else { self.admission_time }
    }

    pub fn schedule_execution(&mut self, now: Duration, transaction_count: usize) -> Duration {
        self.ledger_time = self.ledger_time.max(now) + EXECUTION_TIME.mul_f64(self.factor * transaction_count as f64);
        self.ledger_time
    }

    pub fn compute_fsync_time(&self, transaction_count: usize) -> Duration {
        (FSYNC_TIME + WRITE_TIME * transaction_count as u32).mul_f64(self.factor)
    }

    /// Returns how long the network thread waits for a core before its next poll.
    pub fn draw_preemption_time(&mut self, transaction_rate: f64) -> Duration {
        let is_preempted = self.rng.random_bool((self.factor * transaction_rate / PREEMPTION_RATE).min(1.0));
        self.draw_wait(NETWORK_WAIT) * u32::from(is_preempted)
    }
}
