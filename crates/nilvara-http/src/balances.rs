//! An account's balances at the reported final height, and at earlier ones.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use nilvara_api::list_legs;
use nilvara_ledger::AccountState;
use nilvara_types::{Amount, Asset, PublicKey};

use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
};

const HEIGHTS_PER_JOB: u64 = 16;

/// Fails while the ledger is ahead of the reported final height.
pub async fn read_reported_state(context: &Context, account: &PublicKey) -> Result<AccountState> {
    let state = context.backend.ledger().get_account(account);
    context.wait_until_reported(state.final_height).await?;
    Ok(state)
}

pub fn list_balances(state: &AccountState) -> impl Iterator<Item = (Asset, Amount)> {
    let issued_balances = state.issued_balances.iter().map(|&(currency, amount)| (currency.into(), amount));
    state.balances.iter().map(|&(id, amount)| (id.into(), amount)).chain(issued_balances)
}

/// Returns the balances after the final block at `height`: those of the ledger, less every later change.
pub async fn compute_past_balances(
    context: &Arc<Context>,
    account: PublicKey,
    height: u64,
) -> Result<Vec<(Asset, Amount)>> {
    context.check_final(height)?;
    context.check_history(height + 1)?;
    let state = context.backend.ledger().get_account(&account);
    let mut balances: BTreeMap<_, _> =
        list_balances(&state).map(|(asset, amount)| (asset, i128::from(amount))).collect();
    for first_height in (height + 1..=state.final_height).step_by(HEIGHTS_PER_JOB as usize) {
        let heights = first_height..=state.final_height.min(first_height + HEIGHTS_PER_JOB - 1);
        for (asset, change) in
            context.run_blocking(Pool::Scans, move |context| list_changes(context, &account, heights)).await?
        {
            *balances.entry(asset).or_default() -= change;
        }
    }
    context.check_history(height + 1)?;
    context.check_not_withdrawn(height)?;
    // In a large state, a miner earns nothing until its account exists. Its balance until then was 0.
    balances.entry(Asset::NATIVE).and_modify(|amount| *amount = 0.max(*amount));
    balances
        .into_iter()
        .map(|(asset, amount)| Ok((asset, amount.try_into().map_err(HttpError::from_internal)?)))
        .collect()
}

fn list_changes(context: &Context, account: &PublicKey, heights: RangeInclusive<u64>) -> Result<Vec<(Asset, i128)>> {
    let (store, mut changes) = (context.backend.store(), Vec::new());
    for height in heights.clone() {
        let Some(block) = store.read_block(height)?.into_option() else { continue };
        let vote_count = block.body().list_rewarded_miners().iter().filter(|miner| *miner == account).count();
        changes.push((Asset::NATIVE, vote_count as i128 * i128::from(context.backend.genesis().vote_reward)));
    }
    for height in store.find_account_heights(account, heights, usize::MAX)? {
        let Some((executed, _)) = store.read_executed_block(height)?.into_option() else { continue };
        for (index, body) in (0..).zip(executed.payload.iter().map(|transaction| transaction.body())) {
            changes.extend((body.sender == *account).then_some((Asset::NATIVE, -i128::from(body.fee))));
            for leg in list_legs(body).filter(|_| executed.rejections.find_reason(index).is_none()) {
                let sign = i128::from(leg.recipient == *account) - i128::from(leg.sender == *account);
                changes.extend(
                    (sign != 0 && !leg.asset.is_issued_by(account))
                        .then(|| (leg.asset.clone(), sign * i128::from(leg.amount))),
                );
            }
        }
    }
    Ok(changes)
}

/// Returns `balances` by currency code, with a zero for each other currency of the genesis.
pub fn name_balances(
    context: &Context,
    balances: impl IntoIterator<Item = (Asset, Amount)>,
) -> BTreeMap<String, Amount> {
    let genesis = context.backend.genesis();
    let zero_balances = genesis.currencies.iter().map(|currency| (currency.code.clone(), 0));
    let mut named_balances: BTreeMap<_, _> = zero_balances.collect();
    named_balances
        .extend(balances.into_iter().map(|(asset, amount)| (genesis.get_currency(&asset).into_owned().code, amount)));
    named_balances
}
