//! The thresholds of rule F1 for a verifier that has only epoch proofs. The Python SDK's `_proof_bound.py` mirrors them.

use nilvara_types::{Certificate, Checkpoint, Genesis, SignerTable};

use crate::{EPOCH_WEIGHT, SecurityBits, WorkHistory, work_history::apply_decay};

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

impl WorkHistory {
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
        for (age, [vote_work, peak_work, peak_age]) in (0..).zip(self.0.iter().rev().copied()) {
            let genesis_work =
                apply_decay(parameters, parameters.initial_vote_work, checkpoint.epoch.saturating_sub(age));
            let reference_work = apply_decay(parameters, peak_work, peak_age).max(genesis_work).max(1.0);
            let included_share = (vote_work as f64 / reference_work).min(1.0);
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
        let table = &checkpoint.table;
        let (mut attacker_share, mut majority_share) = self.compute_shares(genesis, checkpoint);
        if table.compute_reported_risk(genesis) >= 1.0 {
            let key_share = table.compute_largest_share();
            attacker_share = attacker_share.max(key_share);
            majority_share += (key_share - genesis.parameters.attacker_share).max(0.0) / 2.0;
        }
        let signers = certificate.signatures.iter().filter_map(|entry| table.signers.get(usize::from(entry.0)));
        let weight: u128 = signers.map(|signer| u128::from(signer.weight)).sum();
        let signed_share = weight as f64 / table.compute_total_weight() as f64;
        signed_share > 1.0 / 3.0 + attacker_share && (is_chain_unique || signed_share > majority_share)
    }
}
