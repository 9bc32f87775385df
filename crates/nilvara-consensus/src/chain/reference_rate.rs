//! The reference hash rate of rule V, as the vote work at which it yields the target vote rate.

use std::{cmp::Reverse, collections::VecDeque, mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Parameters, Work};

use super::{compute_median, push_bounded, retarget::WORK_SCALE};

/// All work has the unit `1 / WORK_SCALE`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct ReferenceRate {
    /// The mean estimate of each epoch of the window, oldest first. Epochs before the first block have its work.
    epoch_means: Arc<VecDeque<u128>>,
    estimate_sum: u128,
    estimate_count: u64,
}

impl ReferenceRate {
    pub fn new(parameters: &Parameters, vote_work: Work) -> Self {
        let epoch_means = vec![u128::from(vote_work) * WORK_SCALE; parameters.window_epochs as usize];
        Self { epoch_means: Arc::new(epoch_means.into()), estimate_sum: 0, estimate_count: 0 }
    }

    pub fn add_estimate(&mut self, ideal_work: u128) {
        self.estimate_sum += ideal_work;
        self.estimate_count += 1;
    }

    pub fn close_epoch(&mut self, parameters: &Parameters) {
        let mean = mem::take(&mut self.estimate_sum) / u128::from(mem::take(&mut self.estimate_count));
        push_bounded(Arc::make_mut(&mut self.epoch_means), mean, parameters.window_epochs);
    }

    /// Returns the lower median of the window, in attempts per second.
    pub fn compute_hash_rate(&self, parameters: &Parameters) -> f64 {
        to_hash_rate(parameters, *compute_median(self.epoch_means.iter().map(Reverse)).0)
    }

    /// Returns the attempts per second in each epoch of the window, oldest first.
    pub fn list_hash_rates(&self, parameters: &Parameters) -> Vec<f64> {
        self.epoch_means.iter().map(|mean| to_hash_rate(parameters, *mean)).collect()
    }
}

fn to_hash_rate(parameters: &Parameters, work: u128) -> f64 {
    work as f64 / WORK_SCALE as f64 * parameters.get_vote_rate()
}
