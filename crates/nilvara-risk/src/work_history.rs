//! The hash rates that the headers of epoch boundaries show. They are all that the epoch proofs of block version 3 say about
//! lost work.

use nilvara_types::{Parameters, Work};

use crate::REFERENCE_DECAY_WINDOWS;

/// The largest ratio between `vote_work` and the work that matches the hash rate, since rule C6 skips smaller steps.
pub const MAX_WORK_ERROR: f64 = 1.1;

/// The `vote_work` of an epoch's boundary, the window median that sets the reference there, and that median's age in epochs.
pub type EpochWork = [u64; 3];

/// Consecutive epochs, oldest first, of at most one signer window.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkHistory(pub Vec<EpochWork>);

pub(crate) fn apply_decay(parameters: &Parameters, work: Work, epoch_count: u64) -> f64 {
    work as f64 * libm::exp(-(epoch_count as f64) / (parameters.window_epochs as f64 * REFERENCE_DECAY_WINDOWS as f64))
}

impl WorkHistory {
    /// Adds the epoch whose boundary has `vote_work`. Returns the vote work of the reference hash rate after it.
    pub fn add_epoch(&mut self, parameters: &Parameters, vote_work: Work) -> f64 {
        let window_epochs = parameters.window_epochs as usize;
        let [_, mut peak_work, previous_age] = self.0.last().copied().unwrap_or_default();
        let mut peak_age = previous_age.saturating_add(1);
        self.0.drain(..self.0.len().saturating_sub(window_epochs.saturating_sub(1)));
        let mut works = Vec::from_iter(self.0.iter().map(|entry| entry[0]).chain([vote_work]));
        works.sort_unstable();
        let median_work = works.into_iter().nth_back(window_epochs / 2).unwrap_or(0);
        if median_work as f64 >= apply_decay(parameters, peak_work, peak_age) {
            (peak_work, peak_age) = (median_work, 0);
        }
        self.0.push([vote_work, peak_work, peak_age]);
        apply_decay(parameters, peak_work, peak_age)
    }
}
