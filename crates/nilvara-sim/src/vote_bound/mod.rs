//! Single-fork experiments on the vote bound, without certificates. `docs/vote-bound-test.md` has the results.

mod ak;

pub use ak::AkBalancing;
pub(crate) use ak::find_ak_decision;
use anyhow::Result;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::{draw_exponential, map_seeds};

#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub has_failed: bool,
    /// An unbiased estimate of the failure probability, with less variance than `has_failed`.
    pub failure_weight: f64,
    /// From the fork to the confirmation or decision.
    pub decision_seconds: f64,
}

pub trait Experiment: Sync {
    fn run_trial(&self, random: &mut ChaCha8Rng) -> Outcome;

    /// Runs the seeds from 0 on `job_count` threads.
    fn measure_failures(&self, trial_count: u64, job_count: usize) -> Result<Measurement> {
        let run_seed = |seed| Ok(self.run_trial(&mut ChaCha8Rng::seed_from_u64(seed)));
        let outcomes = map_seeds(0, trial_count, job_count, run_seed)?;
        let compute_mean = |get: &dyn Fn(&Outcome) -> f64| outcomes.iter().map(get).sum::<f64>() / trial_count as f64;
        let weighted_rate = compute_mean(&|outcome| outcome.failure_weight);
        let variance = compute_mean(&|outcome| (outcome.failure_weight - weighted_rate).powi(2));
        Ok(Measurement {
            trial_count,
            failure_count: outcomes.iter().filter(|outcome| outcome.has_failed).count() as u64,
            weighted_rate,
            weighted_standard_error: (variance / trial_count as f64).sqrt(),
            mean_decision_seconds: compute_mean(&|outcome| outcome.decision_seconds),
        })
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Measurement {
    pub trial_count: u64,
    pub failure_count: u64,
    /// The mean of [`Outcome::failure_weight`].
    pub weighted_rate: f64,
    pub weighted_standard_error: f64,
    pub mean_decision_seconds: f64,
}

/// The times of a Poisson process, in seconds.
struct VoteClock {
    rate: f64,
    next_time: f64,
}

impl VoteClock {
    fn new(rate: f64, start_time: f64, random: &mut ChaCha8Rng) -> Self {
        Self { rate, next_time: start_time + draw_exponential(random) / rate }
    }

    fn take_vote(&mut self, random: &mut ChaCha8Rng) -> f64 {
        let next = Self::new(self.rate, self.next_time, random);
        std::mem::replace(self, next).next_time
    }
}
