//! The means of rule C6's estimates in the epochs of the signer window.

use std::{collections::VecDeque, mem, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{HashRate, Parameters, Work};

use super::{push_bounded, retarget::WORK_SCALE};

/// All work has the unit `1 / WORK_SCALE`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct WorkEstimates {
    /// The mean estimate of each epoch of the window, oldest first. Epochs before the first block have its work.
    epoch_means: Arc<VecDeque<u128>>,
    estimate_sum: u128,
    estimate_count: u64,
}

impl WorkEstimates {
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

    /// Returns the hash rate in each epoch of the window, oldest first.
    pub fn list_hash_rates(&self, parameters: &Parameters) -> Vec<HashRate> {
        let to_hash_rate = |mean: &u128| {
            HashRate::from_work(mean * u128::from(parameters.votes_per_block), parameters.block_interval_ms)
        };
        self.epoch_means.iter().map(|mean| HashRate(to_hash_rate(mean).0 / WORK_SCALE)).collect()
    }
}
