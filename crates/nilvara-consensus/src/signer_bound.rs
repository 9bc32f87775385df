//! The weight that the attacker can hold in a signer table, given the work that the chain lacks (section W).
//!
//! Work earns no weight while its miner is down or cut off, or if its votes expire. The attacker's share of the table rises
//! accordingly, so the node compares each epoch's included work with the reference hash rate.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::{
    EPOCH_WEIGHT, MAX_WORK_ERROR, REFERENCE_DECAY_WINDOWS, SecurityBits, WorkHistory, compute_moved_share,
};
use nilvara_types::{BlockHeader, Genesis, MIN_ENGINE_BLOCK_VERSION, Parameters, SignerTable};

use crate::chain::{ChainState, compute_median};

/// A reference hash rate from before this many signer windows has decayed to under 2%.
pub(crate) const MAX_HISTORY_WINDOWS: u64 = 4 * REFERENCE_DECAY_WINDOWS as u64;

/// The timestamp of a skipped boundary is limited by those of this many boundaries on each side.
const TIMESTAMP_RADIUS: usize = 2;

/// In attempts per second.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct EpochRates {
    included: f32,
    references: PerReference<f32>,
}

/// A value for each of the node's two reference hash rates. They differ only after `consensus.reference_hash_rate` was set.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PerReference<T> {
    /// For the rate that decides what the node waits for.
    pub finality: T,
    /// For the rate that the stated risks assume, which is never lower.
    pub risk: T,
}

impl<T> PerReference<T> {
    pub fn map<U>(self, convert: impl Fn(T) -> U) -> PerReference<U> {
        PerReference { finality: convert(self.finality), risk: convert(self.risk) }
    }
}

/// The rates of the latest closed epochs.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct InclusionHistory {
    /// Of consecutive epochs, oldest first. The last precedes `next_epoch`.
    rates: VecDeque<EpochRates>,
    next_epoch: u64,
    /// The end time and the included work of the last epoch, unless it has an earlier block version.
    last_boundary: Option<(u64, u128)>,
}

/// Shares of a table's weight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignerBound {
    /// The attacker exceeds this with a probability of at most the table's `signer_risk`.
    pub attacker_share: f64,
    /// `attacker_share` for `α` of the reference hash rate, whatever the largest key has.
    pub mined_share: f64,
    /// Signers above this include over half of the honest hash rate, so that no other history can have as many.
    pub majority_share: f64,
    /// By how much `majority_share` can be higher at a node that has only a snapshot and the epoch proofs.
    pub joiner_margin: f64,
}

impl InclusionHistory {
    pub fn next_epoch(&self) -> u64 {
        self.next_epoch
    }

    fn push_rates(&mut self, genesis: &Genesis, included: f64, references: PerReference<f64>) {
        // A restarted engine replays the last boundary, and then needs the window before it.
        if self.rates.len() as u64 > genesis.parameters.window_epochs {
            self.rates.pop_front();
        }
        self.rates.push_back(EpochRates { included: included as f32, references: references.map(|rate| rate as f32) });
        self.next_epoch += 1;
    }

    /// Adds the epochs that the snapshot with `state` skips, whose headers `boundaries` end with. `min_references` are the
    /// node's reference hash rates before that snapshot, and `references` is the result of [`list_past_references`].
    pub fn add_skipped_epochs(
        &mut self,
        genesis: &Genesis,
        state: &ChainState,
        boundaries: &[BlockHeader],
        min_references: PerReference<f64>,
        references: &[f64],
    ) {
        let epoch = state.height() / genesis.parameters.epoch_length;
        let first_epoch = epoch.saturating_sub(genesis.parameters.window_epochs);
        if self.next_epoch < first_epoch {
            *self = Self { next_epoch: first_epoch, ..Self::default() };
        }
        let estimates = state.list_epoch_hash_rates(genesis);
        let vote_counts = state.build_signer_sample().vote_counts;
        for index in estimates.len() - epoch.saturating_sub(self.next_epoch) as usize..estimates.len() {
            // A hash rate that grew within the window is no loss in the earlier epochs.
            let peak = estimates[..=index].iter().copied().fold(0.0, f64::max);
            let age = estimates.len() - 1 - index;
            let past_reference = references.iter().nth_back(age).copied().unwrap_or(0.0);
            let reference = peak.min(state.get_reference_hash_rate(genesis)).max(past_reference);
            let end_time_ms = find_boundary_time(boundaries, age);
            // The estimates of rule C6 ignore stalls. They stand alone only for the first epoch, as at a running node.
            let mut included = estimates[index];
            if let Some((start_time_ms, end_time_ms)) = find_boundary_time(boundaries, age + 1).zip(end_time_ms) {
                // The unit of a vote count is the epoch's largest `vote_work`, which is at least each of these.
                let first_work = boundaries[boundaries.len() - 2 - age].vote_work as f64;
                let mean_work = (estimates[index] / genesis.parameters.get_vote_rate() / MAX_WORK_ERROR).floor();
                let work = match age {
                    0 => state.get_previous_epoch_work() as f64,
                    _ => {
                        vote_counts.iter().nth_back(age).map_or(0.0, |count| *count as f64 * first_work.max(mean_work))
                    }
                };
                included = included.min(work * 1000.0 / end_time_ms.abs_diff(start_time_ms).max(1) as f64);
            }
            self.push_rates(genesis, included, min_references.map(|rate| rate.max(reference)));
            self.last_boundary = end_time_ms.map(|time_ms| (time_ms, state.get_previous_epoch_work()));
        }
    }

    /// Adds the epoch that ends at `end_time_ms` with the block of `state`, unless the history has it.
    pub fn close_epoch(
        &mut self,
        genesis: &Genesis,
        state: &ChainState,
        parent_state: &ChainState,
        end_time_ms: u64,
        references: PerReference<f64>,
    ) {
        if state.height() / genesis.parameters.epoch_length <= self.next_epoch {
            return;
        }
        let work = state.get_previous_epoch_work();
        let mut included = *state.list_epoch_hash_rates(genesis).last().expect("a window has an epoch");
        if let Some((start_time_ms, previous_work)) = self.last_boundary.replace((end_time_ms, work)) {
            let previous = self.rates.back_mut().expect("the epoch of a boundary has rates");
            // Its late votes have arrived since.
            previous.included *= parent_state.get_previous_epoch_work() as f32 / previous_work as f32;
            if end_time_ms > start_time_ms {
                included = work as f64 * 1000.0 / (end_time_ms - start_time_ms) as f64;
            }
        }
        self.push_rates(genesis, included, references);
    }

    /// Returns the share of the reference rate that `epoch` included. `select_rate` derives it from the recorded ones.
    fn get_included_share(&self, epoch: u64, select_rate: impl Fn(PerReference<f64>) -> f64) -> f64 {
        // An engine that replays old blocks takes the oldest rates for the epochs before them.
        let index = self.rates.len().saturating_sub((self.next_epoch - epoch) as usize);
        let rates = self.rates[index];
        (f64::from(rates.included) / select_rate(rates.references.map(f64::from))).min(1.0)
    }

    /// Returns the bounds for the table of `state`, whose epochs the history must have. `configured_rate` replaces the
    /// recorded reference hash rates for finality, and can only raise those for the risk.
    pub fn compute_bounds(
        &self,
        genesis: &Genesis,
        state: &ChainState,
        configured_rate: Option<f64>,
    ) -> PerReference<SignerBound> {
        PerReference {
            finality: self.compute_bound(genesis, state, |rates| configured_rate.unwrap_or(rates.finality)),
            risk: self.compute_bound(genesis, state, |rates| configured_rate.unwrap_or(0.0).max(rates.risk)),
        }
    }

    fn compute_bound(
        &self,
        genesis: &Genesis,
        state: &ChainState,
        select_rate: impl Fn(PerReference<f64>) -> f64,
    ) -> SignerBound {
        let (parameters, table, sample) = (&genesis.parameters, state.table(), state.build_signer_sample());
        let (alpha, window_epochs) = (parameters.attacker_share, parameters.window_epochs as f64);
        let assumed = SignerBound {
            attacker_share: alpha,
            mined_share: alpha,
            majority_share: (1.0 + alpha) / 2.0,
            joiner_margin: 0.0,
        };
        // The share of the window's weight that is in the table. Rule W adopts no table at or below `3α`.
        let coverage = sample.table_weight as f64 / (EPOCH_WEIGHT as f64 * window_epochs);
        if sample.vote_counts.is_empty() || table.signer_risk == 0.0 || coverage <= 3.0 * alpha || coverage > 1.0 {
            // The table is the founders' or that of an upgrade.
            return assumed.with_largest_key(genesis, table, 1.0);
        }
        let epoch = state.height() / parameters.epoch_length;
        let (mut lost_share, mut expected_share) = (0.0, alpha);
        for mined_epoch in epoch - sample.vote_counts.len() as u64..epoch {
            let included_share = self.get_included_share(mined_epoch, &select_rate);
            lost_share += (1.0 - included_share) / window_epochs;
            expected_share += ((alpha / included_share).min(1.0) - alpha) / window_epochs;
        }
        let deviation = sample.compute_deviation(parameters, SecurityBits::from_risk_bound(table.signer_risk));
        // No set of keys has gained more than this since the genesis, whatever work was lost.
        let moved_share = compute_moved_share(&genesis.build_signer_table(), table, |_| true);
        // Such a node can overestimate the reference rate, and underestimate the included one.
        let [majority_share, joiner_share] =
            [lost_share, 1.0 - (1.0 - lost_share) / MAX_WORK_ERROR.powi(2)].map(|lost_share| {
                ((assumed.majority_share + lost_share + deviation) / coverage).min(assumed.majority_share + moved_share)
            });
        let mined_share = ((expected_share + deviation) / coverage).min(assumed.attacker_share + moved_share);
        let bound = SignerBound {
            attacker_share: mined_share,
            mined_share,
            majority_share,
            joiner_margin: joiner_share - majority_share,
        };
        bound.with_largest_key(genesis, table, 1.0 - lost_share)
    }
}

/// Returns the time of the boundary that `age` others follow in `boundaries`, unless it has an earlier block version. The
/// median keeps ascending timestamps, and replaces one that a leader has forged beyond its neighbours.
fn find_boundary_time(boundaries: &[BlockHeader], age: usize) -> Option<u64> {
    let index = boundaries.len().checked_sub(age + 1)?;
    let radius = TIMESTAMP_RADIUS.min(index).min(age);
    let timestamps = boundaries[index - radius..=index + radius].iter().map(|header| header.timestamp_ms);
    (!(1..MIN_ENGINE_BLOCK_VERSION).contains(&boundaries[index].version)).then(|| compute_median(timestamps))
}

/// Returns the reference hash rate after each of `boundaries`. `known_rate` is the highest rate that the node
/// has from the estimates of rule C6, which are more precise.
pub(crate) fn list_past_references(parameters: &Parameters, boundaries: &[BlockHeader], known_rate: f64) -> Vec<f64> {
    let mut history = WorkHistory::default();
    let rates = boundaries.iter().map(|header| {
        // `vote_work` is rounded to an integer.
        let rate = (history.add_epoch(parameters, header.vote_work) - 0.5) * parameters.get_vote_rate();
        if rate > MAX_WORK_ERROR * known_rate { MAX_WORK_ERROR * rate } else { rate }
    });
    rates.collect()
}

impl SignerBound {
    /// Counts a key with a third of `table` as the attacker's, even if it has more than `α` of the hash rate.
    fn with_largest_key(self, genesis: &Genesis, table: &SignerTable, included_share: f64) -> Self {
        if table.compute_reported_risk(genesis) < 1.0 {
            return self;
        }
        let key_share = table.compute_largest_share();
        let excess_share = (key_share * included_share - genesis.parameters.attacker_share).max(0.0);
        Self {
            attacker_share: self.attacker_share.max(key_share),
            majority_share: self.majority_share + excess_share / 2.0,
            ..self
        }
    }

    /// Returns the share above which a set of signers has an honest one in common with every certificate.
    pub fn get_intersection_share(&self) -> f64 {
        1.0 / 3.0 + self.attacker_share
    }

    /// Like [`Self::get_intersection_share`], for reporters whose largest suspect key has `key_share` (rule R2).
    /// `max_mined_share` is `α` plus the share that the reporters have gained since the genesis.
    ///
    /// The excess of `own_share` over a third is subtracted, or the largest of three signers could never be restored. A
    /// faulty key above `mined_share` can then hide final blocks. See `journal/bugs/consensus-restored-nodes-fork-with-28-percent.md`.
    pub fn get_report_share(&self, max_mined_share: f64, key_share: f64, own_share: f64) -> f64 {
        1.0 / 3.0 + self.mined_share.min(max_mined_share).max(key_share - (own_share - 1.0 / 3.0).max(0.0))
    }

    /// Returns the share above which the signers of a commit certificate make it final (rule F1). `is_chain_unique`
    /// tells whether no boundary since the final block can have a rival.
    pub fn get_commit_share(&self, is_chain_unique: bool) -> f64 {
        self.get_intersection_share().max(if is_chain_unique { 0.0 } else { self.majority_share })
    }
}
