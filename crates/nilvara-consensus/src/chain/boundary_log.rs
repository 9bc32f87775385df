//! Derives the [`UpgradeHistory`] from the boundaries before block version 4. See `journal/reference-rate.md`.
//!
//! Every node holds the proofs of all epochs, so all derive the same value. Block validity cannot depend on headers outside the
//! chain state, so a node compares a block's history with its own when it verifies the block's signatures.

use std::collections::VecDeque;

use nilvara_risk::{FIRST_BOUNDED_VERSION, TIMESTAMP_RADIUS, decay_hash_rate};
use nilvara_types::{
    BlockHeader, BoundarySample, Genesis, HashRate, LEDGER_TIME_BLOCK_VERSION, Parameters, UpgradeHistory,
};

use super::{compute_median, push_bounded};

/// The latest boundaries, oldest first, with the times of their headers. The genesis counts as one.
#[derive(Clone, Debug)]
pub struct BoundaryLog(VecDeque<BoundarySample>);

impl BoundaryLog {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (time_ms, vote_work) = (genesis.timestamp_ms, genesis.parameters.initial_vote_work);
        Self([BoundarySample { time_ms, vote_work, reference_hash_rate: HashRate(0) }].into())
    }

    pub fn add_boundary(&mut self, parameters: &Parameters, header: &BlockHeader) {
        if header.version >= LEDGER_TIME_BLOCK_VERSION {
            return;
        }
        let vote_work = if header.version >= FIRST_BOUNDED_VERSION { header.vote_work } else { 0 };
        let window_epochs = parameters.window_epochs as usize;
        let earlier_works = self.0.iter().skip(1).rev().map(|sample| sample.vote_work);
        let mut works = Vec::from_iter([vote_work].into_iter().chain(earlier_works).take(window_epochs));
        works.sort_unstable();
        let median_work = u128::from(works.into_iter().nth_back(window_epochs / 2).unwrap_or(0));
        let median_rate =
            HashRate::from_work(median_work * u128::from(parameters.votes_per_block), parameters.block_interval_ms);
        let previous_rate = self.0.back().expect("the log starts with the genesis").reference_hash_rate;
        let reference_hash_rate = median_rate.max(decay_hash_rate(parameters, previous_rate, 1));
        let sample = BoundarySample { time_ms: header.timestamp_ms, vote_work, reference_hash_rate };
        push_bounded(&mut self.0, sample, (window_epochs + 1 + TIMESTAMP_RADIUS) as u64);
    }

    /// A leader could forge its block's time, so each time is the median of those around it.
    pub fn build_history(&self, parameters: &Parameters) -> UpgradeHistory {
        let first_index = self.0.len().saturating_sub(parameters.window_epochs as usize + 1);
        let samples = (first_index..self.0.len()).map(|index| {
            let radius = TIMESTAMP_RADIUS.min(index).min(self.0.len() - 1 - index);
            let time_ms = compute_median(self.0.range(index - radius..=index + radius).map(|sample| sample.time_ms));
            BoundarySample { time_ms, ..self.0[index] }
        });
        UpgradeHistory(samples.collect())
    }
}
