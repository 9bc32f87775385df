//! The thresholds of a signer table, given the work that the chain lacks (section W). Block validity depends on them, so all
//! arithmetic is on integers.
//!
//! Work earns no weight while its miner is down or cut off, or if its votes expire. The attacker's share of the table rises
//! accordingly, so each epoch's included work is compared with the reference hash rate.

use nilvara_types::{
    Checkpoint, Genesis, HashRate, Parameters, PublicKey, Signer, SignerTable, TableBounds, VACANT_KEY,
};

use crate::{
    SecurityBits, SignerSample,
    signer::{ONE, to_fixed_point},
};

/// The reference hash rate falls by at most a factor of `e` in this many signer windows. Until then, miners that have
/// stopped count as down, and the attacker may have `α` of the rate that includes them.
pub const REFERENCE_DECAY_WINDOWS: u64 = 64;

/// Returns the lowest value that the reference hash rate can have `epoch_count` epochs after `rate`, without a proposal.
pub fn decay_hash_rate(parameters: &Parameters, rate: HashRate, epoch_count: u64) -> HashRate {
    let divisor = u128::from(REFERENCE_DECAY_WINDOWS) * u128::from(parameters.window_epochs);
    let rates = std::iter::successors(Some(rate.0), |rate| (*rate >= divisor).then(|| rate - rate / divisor));
    HashRate(rates.zip(0..=epoch_count).last().map_or(rate.0, |(rate, _)| rate))
}

/// Returns the lowest value that the reference hash rate can have in `epoch`, without a proposal.
pub fn compute_min_hash_rate(parameters: &Parameters, epoch: u64) -> HashRate {
    let work = u128::from(parameters.initial_vote_work) * u128::from(parameters.votes_per_block);
    decay_hash_rate(parameters, HashRate::from_work(work, parameters.block_interval_ms), epoch)
}

/// Returns the reference hash rate that `table` of `epoch` states, or else [`compute_min_hash_rate`].
pub fn get_table_hash_rate(parameters: &Parameters, table: &SignerTable, epoch: u64) -> HashRate {
    table.bounds.map_or_else(|| compute_min_hash_rate(parameters, epoch), |bounds| bounds.reference_hash_rate)
}

/// Returns the rate that a verifier assumes after a boundary of `checkpoint` that may have a rival. `ambiguous_rate` is the
/// result for the previous boundary, if that may have one too.
pub fn compute_ambiguous_rate(
    genesis: &Genesis,
    checkpoint: &Checkpoint,
    ambiguous_rate: Option<HashRate>,
) -> HashRate {
    ambiguous_rate.unwrap_or_else(|| get_table_hash_rate(&genesis.parameters, &checkpoint.table, checkpoint.epoch))
}

/// Returns `part / total` in units of `1 / ONE`, rounded down, and at most 1.
fn compute_ratio(part: u128, total: u128) -> u128 {
    let shift = u32::BITS.saturating_sub(total.leading_zeros());
    (part.min(total) >> shift) * ONE / (total >> shift).max(1)
}

fn compute_largest_share(signers: &[Signer]) -> (u128, bool) {
    let weights = signers.iter().filter(|signer| signer.key != VACANT_KEY).map(|signer| u128::from(signer.weight));
    let (largest, total) = (weights.max().unwrap_or(0), signers.iter().map(|signer| u128::from(signer.weight)).sum());
    (compute_ratio(largest, total), 3 * largest >= total)
}

fn to_table_share(share: u128) -> u32 {
    (share * u128::from(TableBounds::SCALE)).div_ceil(ONE).try_into().unwrap_or(u32::MAX)
}

fn from_table_share(share: u32) -> u128 {
    u128::from(share) * ONE / u128::from(TableBounds::SCALE)
}

/// Returns `d`: the sum of the shares that the keys with `is_counted` have gained from `founders` to `table`, in the unit of
/// [`TableBounds`].
pub fn compute_moved_share(
    founders: &SignerTable,
    table: &SignerTable,
    is_counted: impl Fn(&PublicKey) -> bool,
) -> u32 {
    let [old_total, new_total] = [founders, table].map(SignerTable::compute_total_weight);
    let gains = table.signers.iter().filter(|signer| is_counted(&signer.key)).map(|signer| {
        let old_weight =
            founders.find_index(&signer.key).map_or(0, |index| founders.signers[usize::from(index)].weight);
        compute_ratio(signer.weight.into(), new_total).saturating_sub(compute_ratio(old_weight.into(), old_total))
    });
    to_table_share(gains.sum())
}

/// Returns the bounds of a founders' table, of which the attacker is assumed to hold `α`.
pub fn compute_assumed_bounds(parameters: &Parameters, reference_hash_rate: HashRate) -> TableBounds {
    let alpha = to_fixed_point(parameters.attacker_share);
    let [attacker_share, majority_share] = [alpha, (ONE + alpha).div_ceil(2)].map(to_table_share);
    TableBounds { reference_hash_rate, mined_share: attacker_share, attacker_share, majority_share }
}

/// Returns the bounds after a recovery whose reporters have `weight` of `total_weight`, or `None` if they have none. The
/// attacker keeps all of its weight and hash rate, unless the operators confirm that it has `α` of the reporters'.
pub fn compute_recovered_bounds(
    parameters: &Parameters,
    bounds: TableBounds,
    [weight, total_weight]: [u128; 2],
    is_confirmed: bool,
) -> Option<TableBounds> {
    let share = Some(compute_ratio(weight, total_weight)).filter(|share| *share > 0)?;
    if is_confirmed {
        let rate = bounds.reference_hash_rate.0;
        return Some(compute_assumed_bounds(parameters, HashRate(rate / ONE * share + rate % ONE * share / ONE)));
    }
    let [mined_share, attacker_share, majority_share] =
        [bounds.mined_share, bounds.attacker_share, bounds.majority_share]
            .map(|old_share| (u128::from(old_share) * ONE).div_ceil(share).try_into().unwrap_or(u32::MAX));
    Some(TableBounds { mined_share, attacker_share, majority_share, ..bounds })
}

/// The work behind a signer table.
pub struct WindowSample<'a> {
    pub votes: SignerSample,
    /// The included and the reference hash rate of each epoch of `votes`.
    pub epoch_rates: Vec<(HashRate, HashRate)>,
    /// They hold the other epochs of the window, with the shares of their `bounds`, or else with the assumed ones.
    pub founders: &'a SignerTable,
    pub reference_hash_rate: HashRate,
}

impl WindowSample<'_> {
    /// `parameters` are those of the window's last epoch.
    pub fn compute_bounds(&self, genesis: &Genesis, parameters: &Parameters, table: &SignerTable) -> TableBounds {
        let reference_hash_rate = self.reference_hash_rate;
        let (alpha, window_epochs) = (to_fixed_point(parameters.attacker_share), u128::from(parameters.window_epochs));
        let founding = self.founders.bounds.unwrap_or(compute_assumed_bounds(parameters, reference_hash_rate));
        let [mut mined_share, mut majority_share] =
            [founding.mined_share, founding.majority_share].map(from_table_share);
        // The share of the window's weight that is in the table. Rule W adopts no table at or below `3α`.
        let coverage = u128::from(self.votes.table_weight) / window_epochs;
        let is_mined =
            !self.epoch_rates.is_empty() && table.signer_risk != 0.0 && (3 * alpha + 1..=ONE).contains(&coverage);
        let mut lost_sum = 0;
        if is_mined {
            let founder_epochs = window_epochs - self.epoch_rates.len() as u128;
            let (mut mined_sum, mut majority_sum) = (founder_epochs * mined_share, founder_epochs * majority_share);
            for (included, reference) in &self.epoch_rates {
                let included_share = compute_ratio(included.0, reference.0);
                lost_sum += ONE - included_share;
                mined_sum += (alpha * ONE).div_ceil(included_share.max(1)).min(ONE);
                majority_sum += (ONE + alpha).div_ceil(2) + ONE - included_share;
            }
            let deviation = self.votes.compute_deviation(parameters, SecurityBits::from_risk_bound(table.signer_risk));
            let to_share = |sum: u128| ((sum + deviation) * ONE).div_ceil(window_epochs * coverage);
            // No set of keys has gained more than this, whatever work was lost.
            let moved_share = from_table_share(compute_moved_share(self.founders, table, |_| true));
            mined_share = to_share(mined_sum).min(mined_share + moved_share);
            majority_share = to_share(majority_sum).min(majority_share + moved_share);
        }
        // A key with a third counts as the attacker's, even if it has more than `α` of the hash rate.
        let (mut attacker_share, (key_share, has_third)) = (mined_share, compute_largest_share(&table.signers));
        // Only the founders of a recovery have bounds.
        let founders = self.founders.bounds.map_or(&genesis.founders, |_| &self.founders.signers);
        if has_third && !compute_largest_share(founders).1 {
            attacker_share = attacker_share.max(key_share);
            majority_share += (key_share * (ONE - lost_sum / window_epochs) / ONE).saturating_sub(alpha) / 2;
        }
        let [mined_share, attacker_share, majority_share] =
            [mined_share, attacker_share, majority_share].map(to_table_share);
        TableBounds { reference_hash_rate, mined_share, attacker_share, majority_share }
    }
}
