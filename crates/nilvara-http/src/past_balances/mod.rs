//! An account's balances at a past height: those of a later sample, less the changes in between. Below a gap in
//! the stored blocks without a closing state, the opening balances plus the changes since.
//!
//! See `journal/past-balances.md`.

mod closing_state;
mod maintenance;
mod opening_state;
mod rewards;
mod samples;
mod vote_counts;

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

pub use closing_state::ClosingStates;
use closing_state::find_closing_sample;
pub use maintenance::maintain_caches;
use nilvara_storage::AccountSet;
use nilvara_types::{Amount, Asset, PublicKey};
pub use opening_state::OpeningState;
use opening_state::read_opening_account;
use rewards::{check_rewards_create_accounts, sum_rewards};
pub use samples::RecentSamples;
use samples::{Sample, find_sample};

use crate::{
    balances::{CURRENCY_ENTRY_BYTES, list_zero_balances, name_balances},
    context::{Context, Pool},
    error::{HttpError, Result},
    payload_reader::PayloadReader,
};

/// The heights that one cache file covers.
const SPAN_LENGTH: u64 = 256;

/// Returns the span of `span_length` heights that contains `height`. The first starts at height 1.
fn get_span(height: u64, span_length: u64) -> RangeInclusive<u64> {
    let last_height = height.max(1).next_multiple_of(span_length);
    last_height + 1 - span_length..=last_height
}

/// Returns the balances after the final block at `height`, by currency name.
pub async fn compute_past_balances(
    context: &Arc<Context>,
    account: PublicKey,
    height: u64,
) -> Result<BTreeMap<String, Amount>> {
    context.check_final(height)?;
    let mut sample = find_next_sample(context, account, height).await?;
    if sample.is_none() {
        sample = find_closing_sample(context, account, height).await?;
    }
    let (mut balances, changes) = match sample {
        Some(sample) => {
            let _permit = context.reserve_response(sample.balances.len() * CURRENCY_ENTRY_BYTES)?;
            let changes = sum_changes(context, account, height + 1..=sample.height).await?;
            (
                BTreeMap::from_iter(sample.balances),
                changes.into_iter().map(|(asset, change)| (asset, -change)).collect(),
            )
        }
        None => read_changes_since_genesis(context, account, height).await?,
    };
    context.check_not_withdrawn(height)?;

    for (asset, change) in changes {
        let balance = balances.entry(context.backend.genesis().get_currency(&asset).into_owned().code).or_default();
        let amount = i128::from(*balance) + change;
        // In a large state, a miner earns nothing until its account exists. Its balance until then was 0.
        let amount = if asset == Asset::NATIVE { amount.max(0) } else { amount };
        *balance = amount.try_into().map_err(HttpError::from_internal)?;
    }
    Ok(list_zero_balances(context).chain(balances.into_iter().filter(|balance| balance.1 > 0)).collect())
}

/// Returns a sample at or above `height`: the first in the spans with transactions of `account`, or else a new one.
/// Returns `None` if the store lacks a block in between.
async fn find_next_sample(context: &Arc<Context>, account: PublicKey, height: u64) -> Result<Option<Sample>> {
    let find_range =
        move |context: &Context| Ok(context.find_account_range(&AccountSet::from_iter([account]), height + 1).ok());
    let Some(held_range) = context.run_blocking(Pool::Scans, find_range).await? else { return Ok(None) };
    let (mut next_height, last_height, mut sample) = (Some(height), *held_range.end(), None);
    while let Some(span_height) = next_height.filter(|_| sample.is_none()) {
        let search_span = move |context: &Context| {
            let later_heights = get_span(span_height, SPAN_LENGTH).end() + 1..=last_height;
            let next_height = context.backend.store().find_account_heights(&account, later_heights, 1)?.pop();
            Ok((find_sample(context, &account, span_height, height), next_height))
        };
        (sample, next_height) = context.run_blocking(Pool::Scans, search_span).await?;
    }
    if sample.is_none() {
        sample = Some(context.run_job(Pool::Scans, move |context| Ok(Sample::read_ledger(context, account))).await?);
    }
    Ok(sample.filter(|sample| sample.height <= last_height))
}

type Changes = BTreeMap<Asset, i128>;

/// Returns the opening balances of `account`, and their changes up to `height`.
async fn read_changes_since_genesis(
    context: &Arc<Context>,
    account: PublicKey,
    height: u64,
) -> Result<(BTreeMap<String, Amount>, Changes)> {
    let changes = sum_changes(context, account, 1..=height).await?;
    let state = context.run_blocking(Pool::Scans, move |context| read_opening_account(context, &account)).await?;
    if state.balances.is_empty() && sum_rewards(context, account, 1..=height).await? > 0 {
        check_rewards_create_accounts(context)?;
    }
    Ok((name_balances(context, &state), changes))
}

async fn sum_changes(context: &Arc<Context>, account: PublicKey, heights: RangeInclusive<u64>) -> Result<Changes> {
    if heights.is_empty() {
        return Ok(Changes::new());
    }
    let check_history = |heights| {
        context
            .run_blocking(Pool::Scans, move |context| context.check_history(&AccountSet::from_iter([account]), heights))
    };
    check_history(heights.clone()).await?;
    let mut changes = Changes::from([(Asset::NATIVE, sum_rewards(context, account, heights.clone()).await?)]);
    let mut remaining_heights = heights.clone();
    while !remaining_heights.is_empty() {
        let add_block = move |context: &Context| {
            let height = add_next_block(context, &account, &remaining_heights, &mut changes)?;
            Ok((height + 1..=*remaining_heights.end(), changes))
        };
        (remaining_heights, changes) = context.run_blocking(Pool::Scans, add_block).await?;
    }
    // Concurrent pruning would remove index entries silently.
    check_history(heights).await?;
    Ok(changes)
}

/// Adds the fees and transfers of the first block in `heights` that names `account`. Returns the last height covered.
fn add_next_block(
    context: &Context,
    account: &PublicKey,
    heights: &RangeInclusive<u64>,
    changes: &mut Changes,
) -> Result<u64> {
    let store = context.backend.store();
    let Some(height) = store.find_account_heights(account, heights.clone(), 1)?.pop() else {
        return Ok(*heights.end());
    };
    let (mut payload, accounts) = (PayloadReader::open_block(context, height)?, AccountSet::from_iter([*account]));
    let base_fee = payload.base_fee;
    for index in 0..payload.summary.transaction_count {
        let Some(result) = payload.read_account_transaction(&accounts, index)? else { continue };
        if result.transaction.get_paying_account() == account {
            *changes.entry(Asset::NATIVE).or_default() -= i128::from(result.transaction.compute_charge(base_fee));
        }
        for leg in result.list_settled_legs() {
            let sign = i128::from(leg.recipient == *account) - i128::from(leg.sender == *account);
            // An issuer has no balance of its own currency.
            if sign != 0 && !leg.asset.is_issued_by(account) {
                *changes.entry(leg.asset.clone()).or_default() += sign * i128::from(leg.amount);
            }
        }
    }
    Ok(height)
}
