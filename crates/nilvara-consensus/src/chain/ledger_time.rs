//! Rule T: the ledger time. See `journal/ledger-time.md`.
//!
//! Votes give the time its resolution, but they are unsigned and the leader selects them. So they move it only within
//! `4Δ` above a time that over half of the weight has signed.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{ClockProof, ClockReading, Parameters, PublicKey, SignerIndex, SignerTable};

use super::{
    error::{BlockError, ensure},
    operations::sum_signer_weight,
};

/// The time exceeds `proven_time_ms` by at most this multiple of `Δ`. It covers the interval between two proofs, the age
/// of their heartbeats, and a message delay.
const MAX_LEAD_FACTOR: u64 = 4;

/// Returns the lowest height of a reading that counts in a child of `parent_height`. Otherwise a leader could combine the
/// readings of clocks that were wrong at different times.
fn compute_min_reading_height(parameters: &Parameters, parent_height: u64) -> u64 {
    parent_height.saturating_sub(32 + 8 * parameters.delay_bound_ms / parameters.block_interval_ms)
}

/// Checks all of `proof` but its signatures.
pub(super) fn check_clock_proof(
    parameters: &Parameters,
    parent_height: u64,
    table: &SignerTable,
    proof: &ClockProof,
) -> Result<(), BlockError> {
    let weight = sum_signer_weight(table, proof.readings.iter().map(|entry| entry.0))?;
    let min_height = compute_min_reading_height(parameters, parent_height);
    let is_reached =
        |reading: &ClockReading| reading.timestamp_ms >= proof.timestamp_ms && reading.height >= min_height;
    let is_proven =
        proof.readings.iter().all(|(_, reading)| is_reached(reading)) && 2 * weight > table.compute_total_weight();
    ensure!(is_proven, BlockError::ClockProof(proof.timestamp_ms));
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct LedgerTime {
    pub time_ms: u64,
    /// The highest `timestamp_ms` of the chain's clock proofs.
    pub proven_time_ms: u64,
}

impl LedgerTime {
    pub fn new(time_ms: u64) -> Self {
        Self { time_ms, proven_time_ms: time_ms }
    }

    pub fn add_proof(&mut self, proof: &ClockProof) {
        self.proven_time_ms = self.proven_time_ms.max(proof.timestamp_ms);
    }

    /// `vote_time_ms` is the median timestamp of the block's quorum.
    pub fn add_block(&mut self, parameters: &Parameters, vote_time_ms: u64) {
        let max_time_ms = self.proven_time_ms.saturating_add(MAX_LEAD_FACTOR * parameters.delay_bound_ms);
        self.time_ms = self.time_ms.max(vote_time_ms.clamp(self.proven_time_ms, max_time_ms));
    }

    /// Returns the proof of the latest time that the readings allow, if it gains at least `1.5Δ`.
    pub fn build_proof(
        &self,
        parameters: &Parameters,
        parent_height: u64,
        table: &SignerTable,
        find_reading: impl Fn(&PublicKey) -> Option<ClockReading>,
    ) -> Option<ClockProof> {
        let min_time_ms = self.proven_time_ms.saturating_add(parameters.delay_bound_ms * 3 / 2);
        let signers = (0..=SignerIndex::MAX).zip(&table.signers);
        let mut readings: Vec<_> =
            signers.filter_map(|(index, signer)| Some((index, find_reading(&signer.key)?))).collect();
        readings.retain(|(_, reading)| reading.height >= compute_min_reading_height(parameters, parent_height));
        readings.sort_by_key(|(_, reading)| std::cmp::Reverse(reading.timestamp_ms));
        let (mut weight, total_weight) = (0, table.compute_total_weight());
        let last_index = readings.iter().position(|(index, _)| {
            weight += u128::from(table.signers[usize::from(*index)].weight);
            2 * weight > total_weight
        })?;
        let timestamp_ms = readings[last_index].1.timestamp_ms;
        readings.truncate(last_index + 1);
        readings.sort_by_key(|entry| entry.0);
        (timestamp_ms >= min_time_ms).then_some(ClockProof { timestamp_ms, readings })
    }
}
