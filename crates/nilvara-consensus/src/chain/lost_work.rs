//! The reference hash rate, and how much of it each epoch of the signer window has included. See `journal/reference-rate.md`.

use std::{cmp::Reverse, collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::{SignerSample, WindowSample, compute_min_hash_rate, decay_hash_rate};
use nilvara_types::{Genesis, HashRate, Parameters, PublicKey, RecoveryCertificate, Signer, SignerTable, TableBounds};

use super::{compute_median, push_bounded, weights::merge_equal_keys};

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct EpochRates {
    /// The mean of rule C6's estimates, which ignore stalls, or the lower rate of a later proposal.
    estimate: HashRate,
    /// The included work divided by `duration_ms`, or else the estimate.
    included: HashRate,
    /// `None` if the epoch's start has no time.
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
    /// Of the current epoch. `None` if an earlier block version has started it.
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

    /// Raises the rate to `min_rate`. The epochs before the upgrade keep their proportions, so that growth is still no loss. No
    /// chain state may hold the result, which is rounded as a float.
    pub fn raise_reference_hash_rate(&mut self, min_rate: HashRate) {
        let first_measured = self.epochs.iter().find(|epoch| epoch.duration_ms.is_some());
        let upgrade_rate = first_measured.map_or(self.reference_hash_rate, |epoch| epoch.reference);
        for epoch in Arc::make_mut(&mut self.epochs) {
            let rate_share = (epoch.reference.0 as f64 / upgrade_rate.0 as f64).min(1.0);
            epoch.reference = epoch.reference.max(HashRate((min_rate.0 as f64 * rate_share) as u128));
        }
        self.reference_hash_rate = self.reference_hash_rate.max(min_rate);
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
    pub fn compute_bounds(&self, genesis: &Genesis, table: &SignerTable, votes: SignerSample) -> TableBounds {
        let epochs = self.epochs.iter().rev().take(votes.vote_counts.len());
        let epoch_rates = epochs.map(|epoch| (epoch.included, epoch.reference)).collect();
        WindowSample { votes, epoch_rates, founders: &self.founders, reference_hash_rate: self.reference_hash_rate }
            .compute_bounds(genesis, table)
    }
}
