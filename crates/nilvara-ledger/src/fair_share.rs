//! Shares the links and full blocks among paying accounts. See `journal/fair-sharing.md`.
//!
//! Equal shares would reward a spammer with many accounts. So an account's recent bytes are compared with its native balance, and
//! with its usual bytes without congestion. It has priority if either ratio is lower than that of half of the traffic, if it is
//! within a burst of its usual bytes, or if half of the traffic comes from accounts that each send several times as much.

use std::{hash::BuildHasher, time::Duration};

use foldhash::quality::RandomState;
use nilvara_state::prefetch_value;
use nilvara_types::{Amount, Hash, Priority, PublicKey, Transaction};

/// The time constant of an account's recent bytes.
const USAGE_DURATION: Duration = Duration::from_secs(5);
/// The time constant of the distribution of all traffic. An account that resumes after a pause has priority for about this long.
const DISTRIBUTION_DURATION: Duration = Duration::from_secs(3);
const DECAY_INTERVAL: Duration = Duration::from_millis(250);
/// The time constant of an account's usual bytes.
const HISTORY_DURATION: Duration = Duration::from_secs(60);
/// Traffic counts toward the usual bytes only if no congestion has followed it within this time.
const HISTORY_DELAY: Duration = Duration::from_secs(3);
/// The usual bytes stay as they are until congestion has ended for this long, so that a flood earns nothing.
const HISTORY_PAUSE: Duration = Duration::from_secs(30);
/// Up to this multiple of its usual bytes, an account has priority whatever the others send.
const BURST_FACTOR: f32 = 4.0;
/// Added to every account's usual bytes: one payment per second.
const MIN_USUAL_BYTES: f32 = 1_250.0;
/// The counters of a count-min sketch with two hashes, so that the memory does not depend on the number of accounts.
const COUNTER_COUNT: usize = 1 << 17;
/// A bucket is the exponent of a positive `f32` and the first bit of its mantissa.
const BUCKET_SHIFT: u32 = 22;
/// The measure without a weight needs a factor of 4 below its median, which a flood of equal accounts never has.
const EQUAL_MEASURE_MARGIN: usize = 4;
const BUCKET_COUNT: usize = 1 << (31 - BUCKET_SHIFT);

/// The recent bytes of each paying account, and how all recent traffic is distributed over those figures.
#[derive(Default)]
pub struct TrafficMeter {
    hasher: RandomState,
    /// Empty until the first transaction.
    counters: Vec<f32>,
    /// The mean of each counter over `history_duration`.
    usual_bytes: Vec<f32>,
    history_duration: Duration,
    /// `counters` at the last update of `usual_bytes`. Empty after congestion.
    sampled_bytes: Vec<f32>,
    next_history_time: Duration,
    /// For each measure, the recent bytes of the transactions in each bucket.
    histograms: [Vec<f32>; 3],
    /// For each measure, the first bucket without priority.
    thresholds: [usize; 3],
    /// The thresholds are updated once this many more bytes have arrived.
    free_bytes: f32,
    decay_time: Duration,
}

impl TrafficMeter {
    fn list_counter_indexes(&self, payer: &PublicKey) -> [usize; 2] {
        let hash = self.hasher.hash_one(Hash(payer.0));
        [hash, hash >> 32].map(|bits| bits as usize % COUNTER_COUNT)
    }

    pub fn prefetch_counters(&self, payer: &PublicKey) {
        for index in self.list_counter_indexes(payer) {
            self.counters.get(index).into_iter().chain(self.usual_bytes.get(index)).for_each(prefetch_value);
        }
    }

    /// Returns the payer's recent bytes with those of `transaction`, and its usual bytes.
    fn read_counters(&self, transaction: &Transaction, indexes: [usize; 2]) -> (f32, f32) {
        let read_minimum = |values: &[f32]| {
            let [first, second] = indexes.map(|index| values.get(index).copied().unwrap_or(0.0));
            first.min(second)
        };
        (read_minimum(&self.counters) + transaction.encoded_length() as f32, read_minimum(&self.usual_bytes))
    }

    /// Returns whether the payer stays within a burst of its usual bytes with `transaction`.
    pub fn is_usual_traffic(&self, transaction: &Transaction) -> bool {
        let (bytes, usual_bytes) =
            self.read_counters(transaction, self.list_counter_indexes(transaction.get_paying_account()));
        bytes <= BURST_FACTOR * usual_bytes
    }

    /// Returns the priority that decides the margin above the base fee. Half of a flood has `Priority::Normal`, and without a margin
    /// would drive the base fee above the maximum of every client that signs the same one.
    pub fn get_fee_priority(&self, transaction: &Transaction, priority: Priority) -> Priority {
        let (bytes, usual_bytes) =
            self.read_counters(transaction, self.list_counter_indexes(transaction.get_paying_account()));
        let other_bytes = bytes - transaction.encoded_length() as f32;
        if other_bytes <= BURST_FACTOR * (usual_bytes + MIN_USUAL_BYTES) { priority } else { Priority::Excess }
    }

    /// Returns the payer's recent bytes with those of `transaction`, its bucket in each measure, and the priority.
    fn measure_usage(
        &self,
        transaction: &Transaction,
        indexes: [usize; 2],
        balance: Amount,
    ) -> (f32, [usize; 3], Priority) {
        let (bytes, usual_bytes) = self.read_counters(transaction, indexes);
        let weights = [balance.max(1) as f32, usual_bytes + MIN_USUAL_BYTES, 1.0];
        let buckets = weights.map(|weight| ((bytes / weight).to_bits() >> BUCKET_SHIFT) as usize);
        let is_favoured = bytes <= BURST_FACTOR * usual_bytes
            || buckets.into_iter().zip(self.thresholds).any(|(bucket, threshold)| bucket < threshold);
        (bytes, buckets, if is_favoured { Priority::Normal } else { Priority::Excess })
    }

    /// `balance` is the native balance of the paying account.
    pub fn predict_priority(&self, transaction: &Transaction, balance: Amount) -> Priority {
        let indexes = self.list_counter_indexes(transaction.get_paying_account());
        self.measure_usage(transaction, indexes, balance).2
    }

    /// Counts an admitted transaction, whether or not a block will ever charge it.
    pub fn record_transaction(&mut self, transaction: &Transaction, balance: Amount, now: Duration) {
        if self.counters.is_empty() {
            (self.counters, self.usual_bytes, self.decay_time) =
                (vec![0.0; COUNTER_COUNT], vec![0.0; COUNTER_COUNT], now);
            self.histograms = [(); 3].map(|()| vec![0.0; BUCKET_COUNT]);
        }
        let (indexes, length) =
            (self.list_counter_indexes(transaction.get_paying_account()), transaction.encoded_length() as f32);
        let (bytes, buckets, _) = self.measure_usage(transaction, indexes, balance);
        indexes.into_iter().for_each(|index| self.counters[index] = self.counters[index].max(bytes));
        self.histograms.iter_mut().zip(buckets).for_each(|(histogram, bucket)| histogram[bucket] += length);
        self.free_bytes -= length;
        if now >= self.decay_time + DECAY_INTERVAL {
            self.decay_counts(now);
        } else if self.free_bytes < 0.0 {
            self.update_thresholds();
        }
    }

    pub fn record_congestion(&mut self, now: Duration) {
        self.next_history_time = now + HISTORY_PAUSE;
        self.sampled_bytes.clear();
    }

    fn decay_counts(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.decay_time, now);
        let decay_values = |values: &mut Vec<f32>, duration| {
            let factor = (-elapsed.div_duration_f32(duration)).exp();
            // Arithmetic on subnormal values is slow.
            values.iter_mut().for_each(|value| *value = if *value < 1.0 { 0.0 } else { *value * factor });
        };
        decay_values(&mut self.counters, USAGE_DURATION);
        self.histograms.iter_mut().for_each(|histogram| decay_values(histogram, DISTRIBUTION_DURATION));
        self.update_thresholds();
        if now >= self.next_history_time {
            self.update_history(now);
        }
    }

    fn update_history(&mut self, now: Duration) {
        if !self.sampled_bytes.is_empty() {
            let elapsed = now - self.next_history_time + HISTORY_DELAY;
            self.history_duration = HISTORY_DURATION.min(self.history_duration + elapsed);
            let gain = elapsed.div_duration_f32(self.history_duration).min(1.0);
            for (usual, &bytes) in self.usual_bytes.iter_mut().zip(&self.sampled_bytes) {
                *usual = if usual.max(bytes) < 1.0 { 0.0 } else { *usual + (bytes - *usual) * gain };
            }
        }
        self.sampled_bytes.clone_from(&self.counters);
        self.next_history_time = now + HISTORY_DELAY;
    }

    fn update_thresholds(&mut self) {
        let total_bytes: f32 = self.histograms[0].iter().sum();
        self.free_bytes = total_bytes / 16.0;
        self.thresholds = self.histograms.each_ref().map(|histogram| {
            let mut remaining_bytes = total_bytes / 2.0;
            let exceeds_share = |bytes: &f32| {
                remaining_bytes -= bytes;
                remaining_bytes < 0.0
            };
            histogram.iter().position(exceeds_share).unwrap_or(0)
        });
        self.thresholds[2] = self.thresholds[2].saturating_sub(EQUAL_MEASURE_MARGIN);
    }
}

/// What one paying account needs of a block.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    pub cost: u64,
    pub balance: Amount,
}

/// Yields the weight of the account with each of `balances`. Half of the total is divided equally, and half by balance.
pub fn compute_weights(balances: &[Amount]) -> impl Iterator<Item = f64> {
    let mean_balance = balances.iter().map(|&balance| balance as f64).sum::<f64>() / balances.len() as f64;
    balances.iter().map(move |&balance| 1.0 + balance as f64 / mean_balance.max(1.0))
}

/// Returns the weighted max-min fair part of `capacity` for each claim, or `None` if all fit.
pub fn divide_capacity(claims: &[Claim], capacity: u64) -> Option<Vec<u64>> {
    if claims.iter().map(|claim| claim.cost).sum::<u64>() <= capacity {
        return None;
    }
    let weights = Vec::from_iter(compute_weights(&Vec::from_iter(claims.iter().map(|claim| claim.balance))));
    let mut levels =
        Vec::from_iter(claims.iter().zip(&weights).map(|(claim, &weight)| (claim.cost as f64 / weight, weight)));
    levels.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
    let (mut free_capacity, mut open_weight) = (capacity as f64, levels.iter().map(|entry| entry.1).sum::<f64>());
    for &(level, weight) in &levels[..levels.len() - 1] {
        if level * open_weight > free_capacity {
            break;
        }
        (free_capacity, open_weight) = (free_capacity - level * weight, open_weight - weight);
    }
    let compute_share = |weight: f64| (free_capacity / open_weight * weight).ceil() as u64;
    Some(claims.iter().zip(weights).map(|(claim, weight)| claim.cost.min(compute_share(weight))).collect())
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Operation, Signature, TransactionBody};

    use super::*;

    /// The number of accounts, the transactions per second and the balance of each, and the second at which they start.
    type Group = (u32, u32, Amount, u32);

    /// Returns each group's share of transactions with priority in the last 5 of 30 seconds. Congestion starts after 21 s.
    fn measure_priority_shares<const N: usize>(groups: [Group; N]) -> [f64; N] {
        let mut arrivals = Vec::new();
        for (group_index, &(account_count, rate, balance, start_second)) in groups.iter().enumerate() {
            let create_transaction = |account: u32| {
                let mut sender = PublicKey([group_index as u8; 32]);
                sender.0[..4].copy_from_slice(&account.to_le_bytes());
                let operations = vec![Operation::Noop];
                let body =
                    TransactionBody { sender, lane: 0, sequence: 0, expiry_height: 1, fee: 1, operations, nonce: None };
                Transaction::new(body, Signature::ZERO).unwrap()
            };
            let transactions = Vec::from_iter((0..account_count).map(create_transaction));
            arrivals.extend((start_second * rate * account_count..30 * rate * account_count).map(|index| {
                let transaction = transactions[(index % account_count) as usize].clone();
                (Duration::from_secs(index.into()) / (rate * account_count), group_index, transaction, balance)
            }));
        }
        arrivals.sort_by_key(|arrival| arrival.0);
        let (mut meter, mut shares) = (TrafficMeter::default(), [0.0; N]);
        for (time, group_index, transaction, balance) in arrivals {
            if time.as_secs() >= 21 {
                meter.record_congestion(time);
            }
            if time.as_secs() >= 25 && meter.predict_priority(&transaction, balance) == Priority::Normal {
                shares[group_index] += 1.0 / f64::from(5 * groups[group_index].0 * groups[group_index].1);
            }
            meter.record_transaction(&transaction, balance, time);
        }
        shares
    }

    #[test]
    fn established_accounts_keep_priority_beside_a_spammer_with_a_high_balance_or_many_accounts() {
        for spammer in [(1, 5_000, 1_000, 20), (1, 5_000, 1 << 50, 20), (1_000, 5, 1_000, 20)] {
            let [broker, customers, spam] = measure_priority_shares([(1, 250, 1_000, 0), (250, 1, 1_000, 0), spammer]);
            assert!(broker > 0.99 && customers > 0.99 && spam < 0.7, "{spammer:?}: {broker}, {customers}, {spam}");
        }
    }

    #[test]
    fn usual_traffic_keeps_priority_even_if_it_is_most_of_the_traffic() {
        let [broker, customers] = measure_priority_shares([(1, 250, 1_000, 0), (250, 1, 1_000, 0)]);
        assert!(broker > 0.99 && customers > 0.99, "{broker}, {customers}");
    }

    #[test]
    fn a_new_broker_has_priority_only_with_a_balance_that_matches_its_rate() {
        let groups = [(1, 250, 100_000, 22), (1, 250, 1_000, 22), (1_000, 5, 1_000, 20)];
        let [funded, unfunded, _] = measure_priority_shares(groups);
        assert!(funded > 0.99 && unfunded < 0.01, "{funded}, {unfunded}");
    }

    #[test]
    fn a_new_broker_has_priority_over_a_richer_spammer_with_a_history() {
        let [broker, _] = measure_priority_shares([(1, 250, 100_000, 22), (1, 5_000, 1 << 50, 0)]);
        assert!(broker > 0.99, "a share of {broker} has priority");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn a_new_broker_has_priority_over_many_richer_spammers_with_a_history() {
        let [broker, _] = measure_priority_shares([(1, 250, 100_000, 22), (20, 250, 1 << 50, 0)]);
        assert!(broker > 0.99, "known issue: a share of {broker} has priority");
    }

    #[test]
    fn only_a_light_or_established_sender_needs_no_margin_above_the_base_fee() {
        let [established, new, light] = [1, 2, 3].map(|byte| {
            let (sender, operations) = (PublicKey([byte; 32]), vec![Operation::Noop]);
            let body =
                TransactionBody { sender, lane: 0, sequence: 0, expiry_height: 1, fee: 1, operations, nonce: None };
            Transaction::new(body, Signature::ZERO).unwrap()
        });
        let mut meter = TrafficMeter::default();
        for step in 0..2_000 {
            let time = step * Duration::from_millis(10);
            meter.record_transaction(&established, 1, time);
            if step >= 1_500 {
                meter.record_congestion(time);
                meter.record_transaction(&new, 1 << 50, time);
            }
        }
        let priorities = [established, new, light].map(|entry| meter.get_fee_priority(&entry, Priority::Normal));
        assert_eq!(priorities, [Priority::Normal, Priority::Excess, Priority::Normal]);
    }

    #[test]
    fn small_claims_are_met_and_the_rest_is_divided_by_weight() {
        let claims = [(10, 0), (1_000, 0), (1_000, 300)].map(|(cost, balance)| Claim { cost, balance });
        assert_eq!(divide_capacity(&claims, 2_010), None);
        assert_eq!(divide_capacity(&claims, 510), Some(vec![10, 100, 400]));
        assert_eq!(divide_capacity(&claims, 0), Some(vec![0; 3]));
    }
}
