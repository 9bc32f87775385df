//! A seeded workload with skewed senders and long-tailed amounts.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use nilvara_types::{Amount, Transfer};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Zipf};
use rayon::prelude::*;

use super::plan::{Delivery, Environment, Kind, NodeGroup, Plan, Slot};
use crate::{DevnetAccount, accounts::BROKER_COUNT};

const MEDIAN_AMOUNT: f64 = 25_000.0;
const AMOUNT_LOG_DEVIATION: f64 = 2.0;
/// An amount is at most the opening balance divided by this, so that many runs fit in one devnet.
const BALANCE_TO_AMOUNT_RATIO: Amount = 1_000_000;
const OVERDRAFT_AMOUNT: Amount = 1 << 63;
/// Long enough that some retries arrive after the outcome.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);

struct Broker {
    /// The offsets of its listed senders from the richest down, which is also from the busiest down. Its derived accounts follow.
    senders: Vec<usize>,
    first_derived_offset: usize,
    sender_count: usize,
    sender_ranks: Zipf<f64>,
}

/// Yields plans by ascending send time.
pub(super) struct GeneratedWorkload {
    environment: Arc<Environment>,
    rate: f64,
    duration: Duration,
    random: ChaCha8Rng,
    /// From the busiest down.
    brokers: Vec<Broker>,
    broker_ranks: Zipf<f64>,
    /// By the offset of the sender, and that of the lane.
    next_sequences: HashMap<(usize, u8), u64>,
    amounts: LogNormal<f64>,
    next_seconds: f64,
    transfer_count: u64,
    /// Retries and the second halves of conflict pairs, by send time and a unique number.
    deferred_plans: BTreeMap<(Duration, u64), Plan>,
}

impl GeneratedWorkload {
    pub fn new(environment: Arc<Environment>, rate: f64, duration: Duration) -> Result<Self> {
        let accounts = &environment.account_set.accounts;
        let mut funded_offsets = BTreeMap::<u32, Vec<usize>>::new();
        for (offset, account) in accounts.iter().enumerate().filter(|(_, account)| account.balances.len() > 1) {
            funded_offsets.entry(account.broker_index).or_default().push(offset);
        }
        ensure!(!funded_offsets.is_empty(), "no account of the devnet holds a currency other than the native asset");
        let options = &environment.options;
        let create_broker = |(broker_index, mut offsets): (u32, Vec<usize>)| {
            let get_max_balance = |offset: usize| accounts[offset].balances[1..].iter().map(|entry| entry.1).max();
            offsets.sort_by_cached_key(|&offset| Reverse(get_max_balance(offset)));
            let first_derived_offset = accounts.len() + broker_index as usize;
            let derived_count =
                (first_derived_offset..environment.account_set.count_accounts()).step_by(BROKER_COUNT).len();
            let sender_count = (offsets.len() + derived_count).min(options.senders_per_broker.unwrap_or(usize::MAX));
            let sender_ranks = Zipf::new(sender_count as f64, options.sender_skew)?;
            Ok(Broker { senders: offsets, first_derived_offset, sender_count, sender_ranks })
        };
        let mut brokers: Vec<Broker> = funded_offsets.into_par_iter().map(create_broker).collect::<Result<_>>()?;
        let mut random = ChaCha8Rng::seed_from_u64(options.seed);
        brokers.shuffle(&mut random);
        Ok(Self {
            broker_ranks: Zipf::new(brokers.len() as f64, options.broker_skew)?,
            amounts: LogNormal::new(MEDIAN_AMOUNT.ln(), AMOUNT_LOG_DEVIATION)?,
            environment,
            rate,
            duration,
            random,
            brokers,
            next_sequences: HashMap::new(),
            next_seconds: 0.0,
            transfer_count: 0,
            deferred_plans: BTreeMap::new(),
        })
    }

    /// Returns the next send time of the fixed schedule, and the seconds until the one after it.
    fn peek_schedule(&self) -> Option<(Duration, f64)> {
        let options = &self.environment.options;
        let interval_seconds = options.burst_interval.as_secs_f64();
        let center_distance = (self.next_seconds % interval_seconds - interval_seconds / 2.0).abs();
        let burst_rate = options.burst_rate.filter(|_| center_distance < options.burst_duration.as_secs_f64() / 2.0);
        let step_seconds = options.transfers_per_transaction as f64 / burst_rate.unwrap_or(self.rate);
        // The tolerance absorbs rounding, so that the count is rate times duration.
        let is_within_duration = self.next_seconds + (step_seconds / 2.0).min(1e-4) < self.duration.as_secs_f64();
        is_within_duration.then(|| (Duration::from_secs_f64(self.next_seconds), step_seconds))
    }

    /// Drops the next transaction of the schedule without using a sequence number. Returns its send time.
    pub fn skip_transaction(&mut self) -> Option<Duration> {
        let (send_time, step_seconds) = self.peek_schedule()?;
        self.next_seconds += step_seconds;
        Some(send_time)
    }

    fn draw_kind(&mut self) -> Kind {
        let (options, mut remainder) = (&self.environment.options, self.random.random::<f64>());
        let shares = [
            (options.conflict_share, Kind::ConflictPair),
            (options.retry_share, Kind::RetrySame),
            (options.overdraft_share, Kind::Overdraft),
        ];
        for (share, kind) in shares {
            remainder -= share;
            if remainder < 0.0 {
                return kind;
            }
        }
        Kind::Normal
    }

    /// Returns the transfers of one transaction, and the nodes of the first recipient.
    fn draw_transfers(
        &mut self,
        sender_offset: usize,
        sender: &DevnetAccount,
        kind: Kind,
    ) -> (Vec<Transfer>, NodeGroup) {
        let (accounts, mut first_nodes) = (&self.environment.account_set, None);
        let draw_transfer = |_| {
            let distance = self.random.random_range(1..accounts.count_accounts().max(2));
            let recipient = accounts.get_account((sender_offset + distance) % accounts.count_accounts());
            first_nodes.get_or_insert_with(|| self.environment.get_node_group(&recipient));
            let balances = &sender.balances[1..];
            let &(asset, balance) = balances.choose(&mut self.random).expect("a sender holds a currency");
            let amount = match kind {
                Kind::Overdraft => OVERDRAFT_AMOUNT,
                _ => (self.random.sample(self.amounts) as Amount).min(balance / BALANCE_TO_AMOUNT_RATIO).max(1),
            };
            let reference = format!("load-{}", self.transfer_count);
            self.transfer_count += 1;
            Transfer { recipient: recipient.address, asset: asset.into(), amount, reference }
        };
        let transfers = (0..self.environment.options.transfers_per_transaction).map(draw_transfer).collect();
        let nodes = first_nodes.expect("a transaction has a transfer");
        (transfers, nodes.rotate_preference(self.random.random()))
    }

    fn draw_plan(&mut self, send_time: Duration) -> Plan {
        let kind = self.draw_kind();
        let rank = (self.random.sample(self.broker_ranks) as usize).min(self.brokers.len());
        let Broker { senders, first_derived_offset, sender_count, sender_ranks } = &self.brokers[rank - 1];
        let sender_index = (self.random.sample(*sender_ranks) as usize).min(*sender_count) - 1;
        let account_offset = senders
            .get(sender_index)
            .copied()
            .unwrap_or_else(|| first_derived_offset + (sender_index - senders.len()) * BROKER_COUNT);
        let environment = self.environment.clone();
        let sender = environment.account_set.describe_account(account_offset);
        let sender_nodes = environment.get_node_group(&sender);
        let sender_nodes = sender_nodes.rotate_preference(self.random.random());
        let slot = self.environment.needs_slot(kind).then(|| {
            let lane_offset = sender_nodes.preferred_offset;
            let next_sequence = self.next_sequences.entry((account_offset, lane_offset)).or_default();
            Slot { lane_offset, sequence: std::mem::replace(next_sequence, *next_sequence + 1) }
        });

        let mut build_plan = |kind| {
            let (transfers, recipient_nodes) = self.draw_transfers(account_offset, &sender, kind);
            let delivery = Delivery { kind, send_time, sender_nodes, recipient_nodes, chain_start_time: None };
            Plan::new(account_offset, slot, transfers, delivery)
        };
        let plan = build_plan(if kind == Kind::RetrySame { Kind::Normal } else { kind });
        let deferred_plan = match kind {
            Kind::ConflictPair => {
                let mut rival = build_plan(kind);
                rival.delivery.sender_nodes = sender_nodes.get_opposite_group(self.environment.node_count);
                rival
            }
            Kind::RetrySame => {
                let send_time =
                    (send_time + self.random.random_range(Duration::ZERO..MAX_RETRY_DELAY)).min(self.duration);
                let sender_nodes = sender_nodes.rotate_preference(1);
                Plan { delivery: Delivery { kind, send_time, sender_nodes, ..plan.delivery }, ..plan.clone() }
            }
            _ => return plan,
        };
        self.deferred_plans.insert((deferred_plan.delivery.send_time, self.transfer_count), deferred_plan);
        plan
    }
}

impl Iterator for GeneratedWorkload {
    type Item = Plan;

    fn next(&mut self) -> Option<Plan> {
        let scheduled_time = self.peek_schedule().map_or(Duration::MAX, |(send_time, _)| send_time);
        match self.deferred_plans.first_entry() {
            Some(entry) if entry.key().0 <= scheduled_time => Some(entry.remove()),
            _ => self.skip_transaction().map(|send_time| self.draw_plan(send_time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{LoadOptions, plan::tests::create_environment};

    fn generate_plans(configure: impl FnOnce(&mut LoadOptions)) -> Vec<Plan> {
        let (rate, duration) = (1_000.0, Duration::from_secs(10));
        let mut options = LoadOptions::new("", rate, duration);
        configure(&mut options);
        GeneratedWorkload::new(create_environment(options, 8), rate, duration).unwrap().collect()
    }

    #[test]
    fn workload_is_seeded_exact_and_skewed() {
        let plans = generate_plans(|_| ());
        assert_eq!(plans.len(), 10_000);
        assert_eq!(plans[9_999].transfers, generate_plans(|_| ())[9_999].transfers);
        assert_ne!(plans[9_999].transfers, generate_plans(|options| options.seed = 1)[9_999].transfers);
        let broker_counts = count_plans(&plans, |plan| plan.sender_offset % 300);
        assert!((4_800..5_400).contains(&broker_counts[..5].iter().sum::<usize>()));
    }

    /// Returns the number of plans per key, descending.
    fn count_plans(plans: &[Plan], get_key: impl Fn(&Plan) -> usize) -> Vec<usize> {
        let mut counts = BTreeMap::<_, usize>::new();
        plans.iter().for_each(|plan| *counts.entry(get_key(plan)).or_default() += 1);
        let mut counts: Vec<_> = counts.into_values().collect();
        counts.sort_unstable_by_key(|&count| Reverse(count));
        counts
    }

    #[test]
    fn options_select_the_distribution_of_senders() {
        // Each broker has two accounts, and the richer one is among the first 300.
        let count_richest = |plans: Vec<Plan>| plans.iter().filter(|plan| plan.sender_offset < 300).count();
        assert!((6_500..6_850).contains(&count_richest(generate_plans(|_| ()))));
        assert_eq!(count_richest(generate_plans(|options| options.senders_per_broker = Some(1))), 10_000);
        let plans = generate_plans(|options| (options.broker_skew, options.sender_skew) = (0.0, 0.0));
        let sender_counts = count_plans(&plans, |plan| plan.sender_offset);
        assert!(sender_counts.len() == 600 && sender_counts[0] < 40, "{sender_counts:?}");
    }

    #[test]
    fn uniform_senders_and_recipients_include_the_derived_accounts() {
        let (rate, duration) = (1_000.0, Duration::from_secs(2));
        let options = LoadOptions { broker_skew: 0.0, sender_skew: 0.0, ..LoadOptions::new("", rate, duration) };
        let mut environment = Arc::into_inner(create_environment(options, 8)).unwrap();
        environment.account_set.derived_count = 100_000_000 - 600;
        let plans = Vec::from_iter(GeneratedWorkload::new(environment.into(), rate, duration).unwrap());
        let counts = count_plans(&plans, |plan| plan.sender_offset / 10_000_000);
        assert!(counts.len() == 10 && counts[9] > 150, "{counts:?}");
        assert_eq!(
            std::collections::HashSet::<_>::from_iter(plans.iter().map(|plan| plan.transfers[0].recipient)).len(),
            2_000
        );
    }

    #[test]
    fn burst_replaces_the_rate_for_its_duration() {
        let plans = generate_plans(|options| {
            options.burst_rate = Some(3_000.0);
            (options.burst_duration, options.burst_interval) = (Duration::from_secs(2), Duration::from_secs(10));
        });
        assert!(plans.len().abs_diff(14_000) < 5, "{}", plans.len());
    }

    #[test]
    fn only_conflict_pairs_consume_sequence_numbers_by_default() {
        let plans = generate_plans(|options| options.conflict_share = 0.1);
        assert!(plans.iter().all(|plan| plan.slot.is_some() == (plan.delivery.kind == Kind::ConflictPair)));
        let slots = std::collections::BTreeSet::from_iter(
            plans.iter().filter_map(|plan| Some((plan.sender_offset, plan.slot?))),
        );
        let has_predecessor = |&(offset, slot): &(usize, Slot)| {
            slot.sequence.checked_sub(1).is_none_or(|sequence| slots.contains(&(offset, Slot { sequence, ..slot })))
        };
        assert!(slots.len() > 900 && slots.iter().all(has_predecessor));
    }

    #[test]
    fn conflicts_cross_the_network_and_retries_repeat_a_body() {
        let plans = generate_plans(|options| {
            (options.conflict_share, options.retry_share, options.is_plain) = (0.1, 0.1, true)
        });
        assert!(plans.is_sorted_by_key(|plan| plan.delivery.send_time));
        let get_node = |plan: &Plan| plan.delivery.sender_nodes.list_candidates(8).next().unwrap();
        let (mut slots, mut repeated_count) = (BTreeMap::new(), 0);
        for plan in &plans {
            let Some(first) = slots.insert((plan.sender_offset, plan.slot), plan) else {
                continue;
            };
            repeated_count += 1;
            assert_eq!(Arc::ptr_eq(&plan.signed, &first.signed), plan.delivery.kind == Kind::RetrySame);
            assert_ne!(get_node(plan), get_node(first));
            assert!(plan.delivery.kind == Kind::RetrySame || get_node(plan) / 4 != get_node(first) / 4);
        }
        assert!((1_800..2_200).contains(&repeated_count));
    }
}
