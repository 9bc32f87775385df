//! Shares every limit of a block among the paying accounts. See `journal/fair-sharing.md`.
//!
//! A first pass takes, in arrival order, the candidates within their payer's share of each limit. New state is known only after
//! execution, so that pass gets a fixed part of its limit instead. A second pass gives the rest of the block to the payer that has
//! used the least so far.

use std::{
    array,
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    hash::BuildHasher,
};

use foldhash::{HashMap, quality::FixedState};
use nilvara_types::Transaction;

use super::{CandidateIndex, Candidates};
use crate::{
    execution::count_ids,
    fair_share::{Claim, compute_weights, divide_capacity},
    pricing::ACCOUNT_UNITS,
};

/// Bytes, operations, use units, payment ids and growth units.
pub type Resources = [u64; 5];
const ID_INDEX: usize = 3;
pub const GROWTH_INDEX: usize = 4;
/// The first pass may use this fraction of the limit on growth units.
pub const FIRST_PASS_GROWTH_DIVISOR: u64 = 4;

fn compute_cost(transaction: &Transaction, id_count: u64, growth_unit_count: u64) -> Resources {
    let (byte_count, operation_count) = (transaction.encoded_length() as u64, transaction.count_operations() as u64);
    [byte_count, operation_count, transaction.count_use_units(), id_count, growth_unit_count]
}

fn compute_exact_cost(transaction: &Transaction, growth_unit_count: u64) -> Resources {
    // No client signs a lock for an earlier version, and the executor enforces the limit.
    let id_count = transaction.as_batch().map_or(0, |batch| count_ids(nilvara_types::LOCK_BLOCK_VERSION, batch));
    compute_cost(transaction, id_count, growth_unit_count)
}

/// Ignores secondary ids, because reading the payments is slow for a long backlog.
fn estimate_cost(transaction: &Transaction, growth_unit_count: u64) -> Resources {
    compute_cost(transaction, transaction.as_batch().map_or(0, |batch| batch.payments.len() as u64), growth_unit_count)
}

fn add_resources(left: Resources, right: Resources) -> Resources {
    array::from_fn(|index| left[index] + right[index])
}

/// Ignores the growth units.
fn is_within(amounts: Resources, limits: Resources) -> bool {
    (0..GROWTH_INDEX).all(|index| amounts[index] <= limits[index])
}

#[derive(Default)]
struct Payer {
    share: Resources,
    used: Resources,
    /// Whether the first pass has excluded a candidate for `share`. Later ones must not overtake it, since it may cancel them.
    is_over_share: bool,
    /// The candidates for the second pass, with their estimated costs.
    queue: VecDeque<(CandidateIndex, Resources)>,
}

pub struct BlockShares<'a> {
    candidates: &'a Candidates<'a>,
    capacity: Resources,
    /// Without shares, it lacks the first pass's candidates that have created no state.
    used: Resources,
    /// Whether the candidates exceed a limit other than that on growth.
    has_shares: bool,
    is_second_pass: bool,
    /// By the entries of [`Candidates::payer_indexes`].
    payers: HashMap<u32, Payer>,
    /// In the second pass, the [rank](Self::schedule_payer) and the first candidate of each payer with a queue.
    schedule: BinaryHeap<Reverse<(u64, CandidateIndex)>>,
    weights: HashMap<u32, f64>,
    hasher: FixedState,
}

impl<'a> BlockShares<'a> {
    pub fn new(candidates: &'a Candidates<'a>, capacity: Resources, height: u64) -> Self {
        let sum_costs = |compute: fn(&Transaction, u64) -> Resources| {
            candidates.transactions.iter().map(|transaction| compute(transaction, 0)).fold([0; 5], add_resources)
        };
        let min_total = sum_costs(estimate_cost);
        let has_spare_ids = 2 * min_total[ID_INDEX] <= capacity[ID_INDEX];
        let mut shares = Self {
            candidates,
            capacity,
            used: [0; 5],
            has_shares: false,
            is_second_pass: false,
            payers: HashMap::default(),
            schedule: BinaryHeap::new(),
            weights: HashMap::default(),
            hasher: FixedState::with_seed(height),
        };
        if !is_within(min_total, capacity) || !(has_spare_ids || is_within(sum_costs(compute_exact_cost), capacity)) {
            shares.divide_limits();
        }
        shares
    }

    fn divide_limits(&mut self) {
        for (transaction, &payer) in self.candidates.transactions.iter().zip(&self.candidates.payer_indexes) {
            let share = &mut self.payers.entry(payer).or_default().share;
            *share = add_resources(*share, compute_exact_cost(transaction, 0));
        }
        let create_claim = |&payer: &u32| Claim { cost: 0, balance: (self.candidates.get_balance)(payer) };
        let mut claims = Vec::from_iter(self.payers.keys().map(create_claim));
        for index in 0..GROWTH_INDEX {
            claims.iter_mut().zip(self.payers.values()).for_each(|(claim, payer)| claim.cost = payer.share[index]);
            if let Some(shares) = divide_capacity(&claims, self.capacity[index]) {
                self.payers.values_mut().zip(shares).for_each(|(payer, share)| payer.share[index] = share);
                self.has_shares = true;
            }
        }
    }

    /// Returns whether the candidate at `index` exceeds its payer's share, and then queues it for the second pass.
    #[inline]
    pub fn defer_if_over_share(&mut self, index: CandidateIndex) -> bool {
        if !self.has_shares || self.is_second_pass {
            return false;
        }
        let transaction = &self.candidates.transactions[index];
        let payer = self.payers.entry(self.candidates.payer_indexes[index]).or_default();
        payer.is_over_share = payer.is_over_share
            || !is_within(add_resources(payer.used, compute_exact_cost(transaction, 0)), payer.share);
        payer.queue.extend(payer.is_over_share.then(|| (index, estimate_cost(transaction, 0))));
        payer.is_over_share
    }

    /// Returns whether the payer of the candidate at `index` has already exceeded its share.
    pub fn is_over_share(&self, index: CandidateIndex) -> bool {
        self.has_shares && self.payers[&self.candidates.payer_indexes[index]].is_over_share
    }

    /// Records that the candidate at `index` has exceeded the current pass's limit on growth.
    pub fn record_growth_limit(&mut self, index: CandidateIndex) {
        if self.is_second_pass {
            self.used[GROWTH_INDEX] = self.capacity[GROWTH_INDEX];
        } else {
            let transaction = &self.candidates.transactions[index];
            let cost = estimate_cost(transaction, ACCOUNT_UNITS * transaction.count_operations() as u64);
            self.payers.entry(self.candidates.payer_indexes[index]).or_default().queue.push_back((index, cost));
        }
    }

    #[inline]
    pub fn record_inclusion(&mut self, index: CandidateIndex, growth_unit_count: u64) {
        if self.has_shares || self.is_second_pass || growth_unit_count > 0 {
            let cost = compute_exact_cost(&self.candidates.transactions[index], growth_unit_count);
            let payer = self.payers.entry(self.candidates.payer_indexes[index]).or_default();
            (payer.used, self.used) = (add_resources(payer.used, cost), add_resources(self.used, cost));
        }
    }

    pub fn start_second_pass(&mut self) {
        self.is_second_pass = true;
        let payers = Vec::from_iter(self.payers.iter().filter(|entry| !entry.1.queue.is_empty()).map(|entry| *entry.0));
        let balances = Vec::from_iter(payers.iter().map(|&payer| (self.candidates.get_balance)(payer)));
        self.weights.extend(payers.iter().copied().zip(compute_weights(&balances)));
        payers.into_iter().for_each(|payer| self.schedule_payer(payer));
    }

    /// Queues a candidate that the second pass has made executable, so that a chain of them gains no precedence.
    pub fn add_dependent(&mut self, index: CandidateIndex) {
        let payer = self.candidates.payer_indexes[index];
        let queue = &mut self.payers.entry(payer).or_default().queue;
        queue.push_front((index, estimate_cost(&self.candidates.transactions[index], 0)));
        if queue.len() == 1 {
            self.schedule_payer(payer);
        }
    }

    /// Returns the next candidate of the second pass.
    pub fn take_next(&mut self) -> Option<CandidateIndex> {
        while let Some(Reverse((_, first_index))) = self.schedule.pop() {
            let payer_index = self.candidates.payer_indexes[first_index];
            let has_growth_space = self.used[GROWTH_INDEX] < self.capacity[GROWTH_INDEX];
            let queue = &mut self.payers.entry(payer_index).or_default().queue;
            let fitting = std::iter::from_fn(|| queue.pop_front()).find(|&(_, cost)| {
                (cost[GROWTH_INDEX] == 0 || has_growth_space)
                    && (self.used == [0; 5] || is_within(add_resources(self.used, cost), self.capacity))
            });
            if let Some((index, _)) = fitting {
                return Some(index);
            }
        }
        None
    }

    /// Call it after the execution of each result of [`Self::take_next`].
    pub fn end_turn(&mut self, index: CandidateIndex) {
        self.schedule_payer(self.candidates.payer_indexes[index]);
    }

    /// A payer's rank is its largest fraction of any limit, per weight, with half of its next candidate. If that candidate exceeds what
    /// it has used, the part is pseudorandom, so a payer whose share is a third of a candidate gets one into every third block.
    fn schedule_payer(&mut self, payer_index: u32) {
        let payer = &self.payers[&payer_index];
        let Some(&(index, cost)) = payer.queue.front() else { return };
        let [used_fraction, cost_fraction] = [payer.used, cost].map(|amounts| {
            let fractions =
                amounts.iter().zip(self.capacity).map(|(&amount, limit)| amount as f64 / limit.max(1) as f64);
            fractions.fold(0.0, f64::max)
        });
        let draw_part = || self.hasher.hash_one(self.candidates.arrival_times[index]) as f64 / u64::MAX as f64;
        let part = if used_fraction < cost_fraction { draw_part() } else { 0.5 };
        let rank = (used_fraction + part * cost_fraction) / self.weights.get(&payer_index).unwrap_or(&1.0);
        // The bits of non-negative floats have the order of their values.
        self.schedule.push(Reverse((rank.to_bits(), index)));
    }
}
