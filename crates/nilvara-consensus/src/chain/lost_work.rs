//! The reference hash rate, and how much of it each epoch of the signer window has included. See `journal/reference-rate.md`.

use std::{cmp::Reverse, collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::{SignerSample, WindowSample, compute_min_hash_rate, decay_hash_rate};
use nilvara_types::{
    Genesis, HashRate, Parameters, PublicKey, RecoveryCertificate, Signer, SignerTable, TableBounds, UpgradeHistory,
};

use super::{compute_median, push_bounded, weights::merge_equal_keys};

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct EpochRates {
    /// The mean of rule C6's estimates, which ignore stalls, or the lower rate of a later proposal.
    estimate: HashRate,
    /// The included work divided by the duration, or else the estimate.
    included: HashRate,
    /// `None` if the epoch's start has no time, or it precedes the upgrade.
    duration_ms: Option<u64>,
    reference: HashRate,
}

/// What the chain state knows about the epoch that ends.
pub(super) struct EpochSummary {
    pub estimate: HashRate,
    pub work: u128,
    /// Of the epoch before, with the late votes that have been included since its end.
    pub previous_work: u128,
    /// From the votes' timestamps.
    pub end_time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct LostWork {
    pub reference_hash_rate: HashRate,
    /// Of the window, oldest first.
    epochs: Arc<VecDeque<EpochRates>>,
    /// Of the current epoch. `None` if a recovery or block version 2 has started it.
    pub start_time_ms: Option<u64>,
    /// The founders' weights, under the keys to which they have been handed over.
    pub founders: Arc<SignerTable>,
}

fn compute_lower_median(rates: impl Iterator<Item = HashRate>) -> HashRate {
    compute_median(rates.map(Reverse)).0
}

impl LostWork {
    /// Starts in `epoch`, from rule C6's `estimates` of the window before it.
    pub fn from_estimates(genesis: &Genesis, epoch: u64, estimates: &[HashRate]) -> Self {
        let median = compute_lower_median(estimates.iter().copied());
        let reference_hash_rate = median.max(compute_min_hash_rate(&genesis.parameters, epoch));
        let mut peak = compute_min_hash_rate(&genesis.parameters, epoch);
        let epochs = estimates.iter().map(|&estimate| {
            // A hash rate that grew within the window is no loss in the earlier epochs.
            peak = peak.max(estimate);
            EpochRates { estimate, included: estimate, duration_ms: None, reference: peak.min(reference_hash_rate) }
        });
        let founders = Arc::new(genesis.build_signer_table());
        Self { reference_hash_rate, epochs: Arc::new(epochs.collect()), start_time_ms: None, founders }
    }

    /// Starts a new window, whose founders are the `table` that `certificate` yields.
    pub fn for_recovery(parameters: &Parameters, table: &Arc<SignerTable>, certificate: &RecoveryCertificate) -> Self {
        let rate = certificate.proposal.bounds.reference_hash_rate;
        let epoch = EpochRates { estimate: rate, included: rate, duration_ms: None, reference: rate };
        let epochs = Arc::new(vec![epoch; parameters.window_epochs as usize].into());
        Self { reference_hash_rate: rate, epochs, start_time_ms: None, founders: table.clone() }
    }

    /// Applies `rate` to the whole window, whose estimates would otherwise restore a higher rate at the next boundary.
    pub fn set_reference_hash_rate(&mut self, rate: HashRate) {
        self.reference_hash_rate = rate;
        for epoch in Arc::make_mut(&mut self.epochs) {
            (epoch.estimate, epoch.reference) = (epoch.estimate.min(rate), rate);
        }
    }

    /// Adds what the estimates miss: a higher rate before the window, and stalls. `vote_counts` are those of the latest epochs.
    pub fn apply_upgrade_history(&mut self, parameters: &Parameters, history: &UpgradeHistory, vote_counts: &[u64]) {
        let Some(last) = history.0.last() else { return };
        self.reference_hash_rate = self.reference_hash_rate.max(last.reference_hash_rate);
        self.start_time_ms = Some(last.time_ms);
        let epochs = Arc::make_mut(&mut self.epochs).iter_mut().rev();
        for ((epoch, boundaries), vote_count) in epochs.zip(history.0.windows(2).rev()).zip(vote_counts.iter().rev()) {
            let (start, end) = (boundaries[0], boundaries[1]);
            epoch.reference = epoch.reference.max(start.reference_hash_rate);
            // The unit of a vote count is the epoch's largest `vote_work`. Rule C6 keeps that within a tenth of its estimates.
            let unit_rate = HashRate::from_work(parameters.votes_per_block.into(), parameters.block_interval_ms);
            let unit_work = (epoch.estimate.0 / 11 * 10 / unit_rate.0).max(start.vote_work.into());
            let work = unit_work.saturating_mul((*vote_count).into());
            epoch.included = epoch.included.min(HashRate::from_work(work, end.time_ms.abs_diff(start.time_ms)));
        }
    }

    pub fn replace_founder_keys(&mut self, get_next_key: impl Fn(PublicKey) -> PublicKey) {
        let signers = &mut Arc::make_mut(&mut self.founders).signers;
        let mut entries =
            Vec::from_iter(signers.iter().map(|signer| (get_next_key(signer.key), u128::from(signer.weight))));
        merge_equal_keys(&mut entries);
        let to_signer = |(key, weight): (_, u128)| Signer { key, weight: weight.try_into().unwrap_or(u64::MAX) };
        *signers = entries.into_iter().map(to_signer).collect();
    }

    pub fn close_epoch(&mut self, parameters: &Parameters, summary: EpochSummary) {
        let epochs = Arc::make_mut(&mut self.epochs);
        if let Some(EpochRates { included, duration_ms: Some(duration_ms), .. }) = epochs.back_mut() {
            *included = HashRate::from_work(summary.previous_work, *duration_ms);
        }
        let start_time_ms = self.start_time_ms.replace(summary.end_time_ms);
        let duration_ms =
            start_time_ms.and_then(|time_ms| summary.end_time_ms.checked_sub(time_ms)).filter(|ms| *ms > 0);
        let (estimate, reference) = (summary.estimate, self.reference_hash_rate);
        let included = duration_ms.map_or(estimate, |duration_ms| HashRate::from_work(summary.work, duration_ms));
        push_bounded(epochs, EpochRates { estimate, included, duration_ms, reference }, parameters.window_epochs);
        let median = compute_lower_median(epochs.iter().map(|epoch| epoch.estimate));
        self.reference_hash_rate = median.max(decay_hash_rate(parameters, reference, 1));
    }

    /// Returns the bounds of `table`, which `votes` have earned.
    pub fn compute_bounds(
        &self,
        genesis: &Genesis,
        parameters: &Parameters,
        table: &SignerTable,
        votes: SignerSample,
    ) -> TableBounds {
        let epochs = self.epochs.iter().rev().take(votes.vote_counts.len());
        let epoch_rates = epochs.map(|epoch| (epoch.included, epoch.reference)).collect();
        WindowSample { votes, epoch_rates, founders: &self.founders, reference_hash_rate: self.reference_hash_rate }
            .compute_bounds(genesis, parameters, table)
    }
}
