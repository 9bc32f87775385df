//! Chains of payments, in which each sender spends the funds that the previous payment brings.

use std::time::Duration;

use anyhow::{Context, Result};
use nilvara_types::{Amount, AssetId, Transfer};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::plan::{Delivery, Environment, Kind, Plan, Slot};

pub(super) const CHAIN_LENGTH: u32 = 8;
/// Not a multiple of a block interval, so that chains start in all phases of a block.
pub(super) const CHAIN_INTERVAL: Duration = Duration::from_millis(1_070);
const ASSET: AssetId = 1;
/// The amount is the largest opening balance divided by this. An intermediate account has that much less again.
const BALANCE_RATIO: Amount = 16;

/// Returns the plans by ascending send time. Each chain has its own accounts, and ends at its first sender.
pub(super) fn plan_chains(environment: &Environment, chain_count: u32) -> Result<Vec<Plan>> {
    let (accounts, options) = (&environment.account_set.accounts, &environment.options);
    let get_balance =
        |offset: usize| accounts[offset].balances.iter().find(|entry| entry.0 == ASSET).map_or(0, |entry| entry.1);
    let get_nodes = |offset: usize| environment.get_node_group(&accounts[offset]);
    let get_node = |offset: usize| get_nodes(offset).list_candidates(environment.node_count).next();
    let amount = ((0..accounts.len()).map(get_balance).max().unwrap_or(0) / BALANCE_RATIO).max(1);
    let mut offsets: Vec<_> = (0..accounts.len()).collect();
    // A broken chain leaves its amount in an intermediate account, so each run draws other accounts.
    offsets.shuffle(&mut ChaCha8Rng::seed_from_u64(options.seed ^ u64::from(environment.first_lane)));
    let (mut funded, mut unfunded): (Vec<_>, Vec<_>) =
        offsets.iter().partition(|&&offset| get_balance(offset) >= amount);
    unfunded.retain(|&offset| get_balance(offset) <= amount / BALANCE_RATIO);

    let mut plans = Vec::new();
    for chain_index in 0..chain_count {
        let describe_shortage = || format!("--payment-chains is {chain_count}, but the accounts allow {chain_index}");
        let first_offset = funded.pop().with_context(describe_shortage)?;
        let (mut sender_offset, start_time) = (first_offset, CHAIN_INTERVAL * chain_index);
        for payment_index in 0..CHAIN_LENGTH {
            let is_last = payment_index + 1 == CHAIN_LENGTH;
            let recipient_offset = if is_last {
                first_offset
            } else {
                let is_remote =
                    |&offset: &usize| environment.node_count == 1 || get_node(offset) != get_node(sender_offset);
                unfunded.swap_remove(unfunded.iter().rposition(is_remote).with_context(describe_shortage)?)
            };
            let (recipient, reference) =
                (accounts[recipient_offset].address, format!("chain-{chain_index}.{payment_index}"));
            let transfer = Transfer { recipient, asset: ASSET.into(), amount, reference };
            let delivery = Delivery {
                kind: Kind::Normal,
                send_time: start_time + options.chain_spacing * payment_index,
                sender_nodes: get_nodes(sender_offset),
                recipient_nodes: get_nodes(recipient_offset),
                chain_start_time: is_last.then_some(start_time),
            };
            let slot = environment.needs_slot(delivery.kind).then_some(Slot { lane_offset: 0, sequence: 0 });
            plans.push(Plan::new(sender_offset, slot, vec![transfer], delivery));
            sender_offset = recipient_offset;
        }
    }
    plans.sort_by_key(|plan| plan.delivery.send_time);
    Ok(plans)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{LoadOptions, plan::tests::create_environment};

    #[test]
    fn each_payment_needs_the_previous_one_and_uses_another_node() {
        let environment = create_environment(LoadOptions::new("", 1.0, Duration::ZERO), 4);
        let plans = plan_chains(&environment, 20).unwrap();
        assert_eq!(plans.iter().filter(|plan| plan.delivery.chain_start_time.is_some()).count(), 20);
        for pair in plans.chunks(CHAIN_LENGTH as usize).flat_map(|chain| chain.windows(2)) {
            let [transfer] = &pair[0].transfers[..] else { panic!("expected one transfer") };
            assert_eq!(transfer.recipient, environment.account_set.accounts[pair[1].sender_offset].address);
            let balances = &environment.account_set.accounts[pair[1].sender_offset].balances;
            assert!(balances.iter().all(|&(asset, balance)| asset != ASSET || balance < transfer.amount));
            let get_node = |plan: &Plan| plan.delivery.sender_nodes.list_candidates(4).next();
            assert_ne!(get_node(&pair[0]), get_node(&pair[1]));
        }
        assert!(plan_chains(&environment, 100).unwrap_err().to_string().contains("is 100, but the accounts allow"));
    }
}
