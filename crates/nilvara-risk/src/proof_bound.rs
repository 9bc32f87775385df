//! The thresholds of rule F1 for a verifier that has only proofs. The Python SDK's `_proof_bound.py` mirrors them.
//!
//! A table states its thresholds. For one of block version 3, they are estimated from headers and chain states.

use nilvara_types::{BlockHeader, Certificate, Checkpoint, Genesis, HashRate, Parameters, SignerTable, TableBounds};

use crate::{
    EPOCH_WEIGHT, MAX_WINDOW_EPOCHS, MAX_WORK_ERROR, SecurityBits, WindowWork, WorkHistory, compute_moved_share,
    work_history::apply_decay,
};

/// The timestamp of a boundary is limited by those of this many boundaries on each side, because a leader can forge it.
pub const TIMESTAMP_RADIUS: usize = 2;

/// Earlier block versions have other weight rules.
pub const FIRST_BOUNDED_VERSION: u8 = 3;

/// What the proofs up to a boundary say about lost work.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ProofHistory {
    /// Yields the reference hash rate.
    pub works: WorkHistory,
    /// Of the latest boundaries, oldest first. Empty if earlier epochs are unknown, in which case all work counts as lost.
    pub timestamps_ms: Vec<u64>,
    /// By ascending epoch. Headers prove no included work, so all work of the epochs outside these windows counts as lost.
    pub windows: Vec<WindowWork>,
}

/// Returns the share of the weight of `table` that has signed the verified `certificate`.
pub fn compute_signed_share(table: &SignerTable, certificate: &Certificate) -> f64 {
    let signers = certificate.signatures.iter().filter_map(|entry| table.signers.get(usize::from(entry.0)));
    signers.map(|signer| u128::from(signer.weight)).sum::<u128>() as f64 / table.compute_total_weight() as f64
}

impl ProofHistory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { timestamps_ms: vec![genesis.timestamp_ms], ..Self::default() }
    }

    pub fn add_epoch(&mut self, parameters: &Parameters, boundary: &BlockHeader) {
        if !self.timestamps_ms.is_empty() {
            self.works.add_epoch(parameters, boundary.vote_work);
            let kept_count = (parameters.window_epochs as usize).saturating_add(TIMESTAMP_RADIUS);
            self.timestamps_ms.drain(..self.timestamps_ms.len().saturating_sub(kept_count));
            self.timestamps_ms.push(boundary.timestamp_ms);
        }
    }

    /// Returns the time of the boundary that `age` others follow.
    fn find_boundary_time(&self, age: usize) -> Option<u64> {
        let index = self.timestamps_ms.len().checked_sub(age + 1)?;
        let radius = TIMESTAMP_RADIUS.min(index).min(age);
        Some(*self.timestamps_ms[index - radius..=index + radius].to_vec().select_nth_unstable(radius).1)
    }

    /// Returns `I` of section W for the epoch that `age` others follow before `epoch`, or `None` if it is unproven.
    fn compute_included_share(&self, parameters: &Parameters, epoch: u64, age: usize) -> Option<f64> {
        let next_epoch = epoch - age as u64;
        let [_, peak_work, peak_age] = *self.works.0.iter().nth_back(age)?;
        let (window, window_age) = self.windows.iter().rev().find_map(|window| {
            let window_age = window.epoch.checked_sub(next_epoch)? as usize;
            (window_age < window.mean_works.len()).then_some((window, window_age))
        })?;
        // The signers of an upgrade hold the epochs before it, as founders.
        let Some(vote_count) = window.vote_counts.iter().nth_back(window_age) else { return Some(1.0) };
        let past_works = &window.mean_works[..window.mean_works.len() - window_age];
        let (mean_work, mut sorted_works) = (*past_works.last()?, window.mean_works.clone());
        sorted_works.sort_by(f64::total_cmp);
        // A hash rate that grew within the window is no loss in the earlier epochs. `peak_work` is rounded to an integer.
        let reference_work = (past_works.iter().copied().fold(0.0, f64::max))
            .min(sorted_works[(sorted_works.len() - 1) / 2])
            .max(apply_decay(parameters, peak_work, peak_age) - 0.5)
            .max(apply_decay(parameters, parameters.initial_vote_work, next_epoch));
        // The unit of a vote count is the epoch's largest `vote_work`, which is at least each of these.
        let first_work = self.works.0.iter().nth_back(age + 1).map_or(1, |entry| entry[0]);
        let unit_work = (mean_work / MAX_WORK_ERROR).floor().max(first_work as f64);
        let duration_ms = self.find_boundary_time(age)?.abs_diff(self.find_boundary_time(age + 1)?).max(1);
        let target_count = parameters.get_vote_rate() * duration_ms as f64 / 1000.0;
        // The estimates of rule C6 ignore stalls, and the duration rests on few timestamps.
        let included_work = mean_work.min(*vote_count as f64 * unit_work / target_count);
        (reference_work > 0.0).then(|| (included_work / reference_work).min(1.0))
    }

    /// Returns `f` and `majority` of section W for the table of `checkpoint`, whose epoch follows this history.
    fn compute_shares(&self, genesis: &Genesis, checkpoint: &Checkpoint) -> (f64, f64) {
        let (parameters, table) = (&genesis.parameters, &checkpoint.table);
        let (alpha, window_epochs) = (parameters.attacker_share, parameters.window_epochs as f64);
        let base_majority = (1.0 + alpha) / 2.0;
        let coverage = table.compute_total_weight() as f64 / (EPOCH_WEIGHT as f64 * window_epochs);
        if table.signer_risk == 0.0 || coverage <= 3.0 * alpha || coverage > 1.0 {
            // The table is the founders' or that of an upgrade.
            return (alpha, base_majority);
        }
        let (mut lost_share, mut expected_share) = (0.0, alpha);
        for age in 0..checkpoint.epoch.min(parameters.window_epochs).min(MAX_WINDOW_EPOCHS) as usize {
            let included_share = self.compute_included_share(parameters, checkpoint.epoch, age).unwrap_or(0.0);
            lost_share += (1.0 - included_share) / window_epochs;
            expected_share +=
                (if included_share > alpha { alpha / included_share } else { 1.0 } - alpha) / window_epochs;
        }
        // The vote counts are unknown, so `δ` is bounded by the smallest count, and by the margin at which the table was adopted.
        let vote_count = parameters.epoch_length as f64 * f64::from(parameters.votes_per_block);
        let bits = SecurityBits::MAX.0 as f64 + window_epochs * libm::log2(vote_count);
        let deviation = libm::sqrt(bits / (2.0 * window_epochs * vote_count)).min(coverage / 3.0 - alpha);
        let moved_share = TableBounds::to_fraction(compute_moved_share(&genesis.build_signer_table(), table, |_| true));
        (
            ((expected_share + deviation) / coverage).min(alpha + moved_share),
            ((base_majority + lost_share + deviation) / coverage).min(base_majority + moved_share),
        )
    }

    /// Returns whether the verified commit `certificate` has enough weight for the `signer_risk` of `checkpoint` to apply.
    /// `ambiguous_rate` is the [`compute_ambiguous_rate`](crate::compute_ambiguous_rate) of the checkpoint's boundary, unless
    /// its certificate excludes rivals.
    pub fn excludes_rivals(
        &self,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
        certificate: &Certificate,
        ambiguous_rate: Option<HashRate>,
    ) -> bool {
        let (intersection_share, majority_share) = self.compute_thresholds(genesis, checkpoint, ambiguous_rate);
        let signed_share = compute_signed_share(&checkpoint.table, certificate);
        signed_share > intersection_share && (ambiguous_rate.is_none() || signed_share > majority_share)
    }

    /// Returns `1/3 + f` and `majority` for the table of `checkpoint`, whose epoch follows this history.
    pub fn compute_thresholds(
        &self,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
        ambiguous_rate: Option<HashRate>,
    ) -> (f64, f64) {
        if let Some(bounds) = checkpoint.table.bounds {
            let min_hash_rate = ambiguous_rate.unwrap_or(bounds.reference_hash_rate);
            return (bounds.get_intersection_share(), bounds.compute_unique_share(min_hash_rate));
        }
        let (mut attacker_share, mut majority_share) = self.compute_shares(genesis, checkpoint);
        if checkpoint.table.compute_reported_risk(genesis) >= 1.0 {
            let key_share = checkpoint.table.compute_largest_share();
            attacker_share = attacker_share.max(key_share);
            majority_share += (key_share - genesis.parameters.attacker_share).max(0.0) / 2.0;
        }
        (1.0 / 3.0 + attacker_share, majority_share)
    }
}
