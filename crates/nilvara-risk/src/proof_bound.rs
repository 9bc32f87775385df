//! The thresholds of rule F1 for a verifier that has only epoch proofs. The Python SDK's `_proof_bound.py` mirrors them.

use nilvara_types::{BlockHeader, Certificate, Checkpoint, Genesis, Parameters, SignerTable};

use crate::{EPOCH_WEIGHT, MAX_WINDOW_EPOCHS, SecurityBits, WorkHistory, work_history::apply_decay};

/// The height rate of an epoch whose heights take `T`.
const FULL_HEIGHT_RATE: u64 = 1_000_000;

/// Earlier block versions have other weight rules.
pub const FIRST_BOUNDED_VERSION: u8 = 3;

/// What the epoch proofs up to a boundary say about lost work. It assumes that a boundary's `vote_work` holds for its
/// epoch, and that a height rate that has lasted for weeks, or since the first epoch, has no stalls.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProofHistory {
    pub works: WorkHistory,
    /// Like `works`, with each epoch's heights per `T`, in millionths. The proofs show only `k` votes per height, so they
    /// cannot tell slow heights from stalls. Epochs of earlier block versions have no entry, and count as without stalls.
    pub height_rates: WorkHistory,
    /// The timestamp of that boundary. `None` if earlier epochs are unknown, in which case all work counts as lost.
    pub end_time_ms: Option<u64>,
}

/// Returns the share of the weight of `table` that has signed the verified `certificate`.
pub fn compute_signed_share(table: &SignerTable, certificate: &Certificate) -> f64 {
    let signers = certificate.signatures.iter().filter_map(|entry| table.signers.get(usize::from(entry.0)));
    signers.map(|signer| u128::from(signer.weight)).sum::<u128>() as f64 / table.compute_total_weight() as f64
}

/// Returns the sum of the shares that keys have gained from `old_table` to `new_table`.
pub fn compute_moved_share(old_table: &SignerTable, new_table: &SignerTable) -> f64 {
    let [old_total, new_total] = [old_table, new_table].map(|table| table.compute_total_weight() as f64);
    let gains = new_table.signers.iter().map(|signer| {
        let old_weight =
            old_table.find_index(&signer.key).map_or(0, |index| old_table.signers[usize::from(index)].weight);
        (signer.weight as f64 / new_total - old_weight as f64 / old_total).max(0.0)
    });
    gains.sum()
}

impl ProofHistory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { end_time_ms: Some(genesis.timestamp_ms), ..Self::default() }
    }

    pub fn add_epoch(&mut self, parameters: &Parameters, boundary: &BlockHeader) {
        let Some(end_time_ms) = &mut self.end_time_ms else { return };
        let duration_ms = boundary.timestamp_ms.abs_diff(std::mem::replace(end_time_ms, boundary.timestamp_ms));
        let target_ms = u128::from(parameters.epoch_length.saturating_mul(parameters.block_interval_ms)).max(1);
        self.works.add_epoch(parameters, boundary.vote_work);
        if boundary.version >= FIRST_BOUNDED_VERSION {
            let height_rate = (u128::from(FULL_HEIGHT_RATE) * target_ms / target_ms.max(duration_ms.into())) as u64;
            // The genesis states no height rate, so the median counts from the first epoch on.
            let median_index = self.height_rates.0.len().min(self.works.0.len() - 1) / 2;
            self.height_rates.add_value(parameters, height_rate, median_index);
        }
    }

    /// Returns `I` of section W for each epoch of the window that precedes `epoch`.
    fn list_included_shares(&self, parameters: &Parameters, epoch: u64) -> Vec<f64> {
        // A height without a stall takes `T`, and is assumed to take at most `Δ/2` more to spread.
        let max_height_ms = u128::from(parameters.block_interval_ms) + u128::from(parameters.delay_bound_ms / 2);
        let genesis_height_rate =
            (u128::from(FULL_HEIGHT_RATE) * u128::from(parameters.block_interval_ms) / max_height_ms.max(1)) as u64;
        let compute_share = |age: u64| {
            let compute_ratio = |history: &WorkHistory, genesis_value| {
                let [value, peak, peak_age] = *history.0.iter().nth_back(age as usize)?;
                let reference =
                    apply_decay(parameters, peak, peak_age).max(apply_decay(parameters, genesis_value, epoch - age));
                Some((value as f64 / reference.max(1.0)).min(1.0))
            };
            compute_ratio(&self.works, parameters.initial_vote_work).unwrap_or(0.0)
                * compute_ratio(&self.height_rates, genesis_height_rate).unwrap_or(1.0)
        };
        (0..epoch.min(parameters.window_epochs).min(MAX_WINDOW_EPOCHS)).map(compute_share).collect()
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
        for included_share in self.list_included_shares(parameters, checkpoint.epoch) {
            lost_share += (1.0 - included_share) / window_epochs;
            expected_share +=
                (if included_share > alpha { alpha / included_share } else { 1.0 } - alpha) / window_epochs;
        }
        // The vote counts are unknown, so `δ` is bounded by the smallest count, and by the margin at which the table was adopted.
        let vote_count = parameters.epoch_length as f64 * f64::from(parameters.votes_per_block);
        let bits = SecurityBits::MAX.0 as f64 + window_epochs * libm::log2(vote_count);
        let deviation = libm::sqrt(bits / (2.0 * window_epochs * vote_count)).min(coverage / 3.0 - alpha);
        let moved_share = compute_moved_share(&genesis.build_signer_table(), table);
        (
            ((expected_share + deviation) / coverage).min(alpha + moved_share),
            ((base_majority + lost_share + deviation) / coverage).min(base_majority + moved_share),
        )
    }

    /// Returns whether the verified commit `certificate` has enough weight for the `signer_risk` of `checkpoint` to apply.
    /// `is_chain_unique` is the result for the certificate of the checkpoint's boundary.
    pub fn excludes_rivals(
        &self,
        genesis: &Genesis,
        checkpoint: &Checkpoint,
        certificate: &Certificate,
        is_chain_unique: bool,
    ) -> bool {
        let (intersection_share, majority_share) = self.compute_thresholds(genesis, checkpoint);
        let signed_share = compute_signed_share(&checkpoint.table, certificate);
        signed_share > intersection_share && (is_chain_unique || signed_share > majority_share)
    }

    /// Returns `1/3 + f` and `majority` for the table of `checkpoint`, whose epoch follows this history.
    pub fn compute_thresholds(&self, genesis: &Genesis, checkpoint: &Checkpoint) -> (f64, f64) {
        let (mut attacker_share, mut majority_share) = self.compute_shares(genesis, checkpoint);
        if checkpoint.table.compute_reported_risk(genesis) >= 1.0 {
            let key_share = checkpoint.table.compute_largest_share();
            attacker_share = attacker_share.max(key_share);
            majority_share += (key_share - genesis.parameters.attacker_share).max(0.0) / 2.0;
        }
        (1.0 / 3.0 + attacker_share, majority_share)
    }
}
