//! The window of mined work under block version 2. The table's hash depends on the order of every arithmetic operation here.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use borsh::BorshDeserialize;
use nilvara_types::{PublicKey, Signer, SignerTable, VACANT_KEY, Version1Parameters, Work};

const MAX_SIGNERS: u128 = 10_000;
const MAX_TRACKED_KEYS: usize = 20_000;
const EPOCH_WEIGHT: u128 = 1 << 32;
/// The signers have at least this many times the vacant weight.
const VACANT_WEIGHT_DIVISOR: u128 = 7;
const VACANT_TARGET_RISK: f64 = 1e-9;
const MIN_SIGNER_RISK: f64 = 1e-30;
const RATE_HEADROOM: f64 = 1.1;
const UNRECORDED_LOSS_SHARE: f64 = 0.01;
const THETA_SCALES: [f64; 4] = [1.0, 0.5, 0.25, 0.125];

#[derive(Clone, Default, BorshDeserialize)]
pub struct EpochWork {
    by_miner: BTreeMap<PublicKey, u128>,
    pub total_work: u128,
    /// The attacker's expected work during the mining of discarded work.
    contested_work: u128,
    largest_vote_work: Work,
}

impl EpochWork {
    pub fn add_vote(&mut self, miner: PublicKey, work: Work) {
        *self.by_miner.entry(miner).or_default() += u128::from(work);
        self.total_work += u128::from(work);
        self.largest_vote_work = self.largest_vote_work.max(work);
    }

    pub fn add_work(&mut self, other: &Self) {
        self.total_work += other.total_work;
        self.largest_vote_work = self.largest_vote_work.max(other.largest_vote_work);
        other.by_miner.iter().for_each(|(miner, work)| *self.by_miner.entry(*miner).or_default() += work);
        if self.by_miner.len() > MAX_TRACKED_KEYS {
            let mut entries = Vec::from_iter(std::mem::take(&mut self.by_miner));
            entries.sort_unstable_by_key(|(miner, work)| (Reverse(*work), *miner));
            self.by_miner.extend(entries.into_iter().take(MAX_TRACKED_KEYS));
        }
    }
}

#[derive(Clone, Default, BorshDeserialize)]
pub struct WeightWindow {
    /// Oldest first.
    closed: VecDeque<EpochWork>,
    current: EpochWork,
}

impl WeightWindow {
    /// Adds `work` to the epoch that is `epoch_age` epochs before the current one, if the window still has it.
    pub fn add_work(&mut self, epoch_age: u64, work: &EpochWork) {
        if let Some(epoch) = self.closed.iter_mut().chain([&mut self.current]).nth_back(epoch_age as usize) {
            epoch.add_work(work);
        }
    }

    pub fn add_lost_work(&mut self, parameters: &Version1Parameters, work: u128) {
        self.current.contested_work += (work as f64 * compute_attacker_ratio(parameters)).ceil() as u128;
    }

    pub fn close_epoch(&mut self, window_epochs: u64) {
        self.closed.push_back(std::mem::take(&mut self.current));
        self.closed.drain(..self.closed.len().saturating_sub(window_epochs as usize));
    }

    /// Returns `None` if the table's `signer_risk` exceeds `risk_bound`, so that the previous table stays.
    pub fn build_table(&self, parameters: &Version1Parameters, founders: &[Signer]) -> Option<SignerTable> {
        let total_work: u128 = self.closed.iter().map(|epoch| epoch.total_work).sum();
        let mut mined = BTreeMap::<PublicKey, u128>::new();
        for (miner, work) in self.closed.iter().flat_map(|epoch| &epoch.by_miner) {
            *mined.entry(*miner).or_default() += work;
        }
        let (window_epochs, mined_epochs) = (u128::from(parameters.window_epochs), self.closed.len() as u128);
        let founder_epochs = window_epochs - mined_epochs;
        let to_weight = |work: u128| work * EPOCH_WEIGHT / total_work.max(1) * mined_epochs;
        let mut weights = BTreeMap::from_iter(mined.iter().map(|(miner, work)| (*miner, to_weight(*work))));
        let founding_weight: u128 = founders.iter().map(|founder| u128::from(founder.weight)).sum();
        for Signer { key, weight } in founders {
            *weights.entry(*key).or_default() += u128::from(*weight) * EPOCH_WEIGHT / founding_weight * founder_epochs;
        }
        weights.retain(|_, weight| *weight * MAX_SIGNERS >= EPOCH_WEIGHT * window_epochs);

        let signer_work: u128 = weights.keys().filter_map(|key| mined.get(key)).sum();
        let contested_work: u128 = self.closed.iter().map(|epoch| epoch.contested_work).sum();
        let honest_ratio = (1.0 - parameters.attacker_share) / parameters.attacker_share;
        let unit_work = self.closed.iter().map(|epoch| epoch.largest_vote_work).max()?.max(1);
        let compute_risk = |vacant_work: u128| {
            let weighted_work = signer_work + vacant_work;
            let lost_work = (total_work - weighted_work).saturating_add((contested_work as f64 * honest_ratio) as u128);
            let works = [weighted_work, lost_work, weighted_work * founder_epochs / mined_epochs];
            compute_signer_risk(parameters, works.map(|work| work as f64 / unit_work as f64))
        };
        let mut vacant_work = 0;
        if compute_risk(0) > parameters.risk_bound {
            let max_weight = weights.values().sum::<u128>() / VACANT_WEIGHT_DIVISOR;
            let (target_risk, mut high) = (VACANT_TARGET_RISK.min(parameters.risk_bound), total_work - signer_work);
            while vacant_work < high {
                let middle = u128::midpoint(vacant_work, high);
                if to_weight(middle + 1) > max_weight || compute_risk(middle) <= target_risk {
                    high = middle;
                } else {
                    vacant_work = middle + 1;
                }
            }
            *weights.entry(VACANT_KEY).or_default() += to_weight(vacant_work);
        }
        let signers = weights.into_iter().map(|(key, weight)| Signer { key, weight: weight as u64 }).collect();
        let signer_risk = compute_risk(vacant_work);
        (signer_risk <= parameters.risk_bound).then_some(SignerTable { signers, signer_risk, bounds: None })
    }
}

fn compute_attacker_ratio(parameters: &Version1Parameters) -> f64 {
    parameters.attacker_share / (1.0 - parameters.attacker_share)
}

/// `vote_counts` are the weighted, the lost and the founders' work, in units of the largest vote.
fn compute_signer_risk(parameters: &Version1Parameters, vote_counts: [f64; 3]) -> f64 {
    let Version1Parameters { votes_per_block, block_interval_ms, attacker_share, .. } = *parameters;
    let max_vote_rate = RATE_HEADROOM * (f64::from(votes_per_block) * 1000.0 / block_interval_ms as f64);
    let delay_seconds = parameters.delay_bound_ms as f64 / 1000.0;
    let count_failure_votes = |[weighted, lost, founder]: [f64; 3]| {
        let attacker_votes = (weighted + founder) / 3.0 - attacker_share * founder;
        (attacker_votes, (weighted + lost) * (1.0 + UNRECORDED_LOSS_SHARE) + max_vote_rate * delay_seconds)
    };
    let block_count = u128::from(parameters.epoch_length) * u128::from(parameters.window_epochs);
    let (attacker_votes, mined_votes) =
        count_failure_votes([block_count.saturating_mul(votes_per_block.into()) as f64, 0.0, 0.0]);
    let best_theta = libm::log(attacker_votes / mined_votes / attacker_share).max(0.0);

    let (attacker_votes, mined_votes) = count_failure_votes(vote_counts);
    let scores = THETA_SCALES.map(|scale| {
        let theta = scale * best_theta;
        let honest_coefficient = -libm::log1p(-compute_attacker_ratio(parameters) * libm::expm1(theta));
        theta * attacker_votes - honest_coefficient * (mined_votes - attacker_votes)
    });
    let round_seconds = block_interval_ms as f64 / 1000.0 + 2.0 * delay_seconds;
    let test_count = THETA_SCALES.len() as f64 * (max_vote_rate * round_seconds / (1.0 - attacker_share));
    (test_count * libm::exp(-scores.into_iter().fold(0.0, f64::max))).clamp(MIN_SIGNER_RISK, 1.0)
}
