//! An account's balances at a past height: those of a later sample, less the changes in between.
//!
//! See `journal/past-balances.md`.

mod maintenance;
mod samples;
mod vote_counts;

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

pub use maintenance::maintain_caches;
use nilvara_api::list_legs;
use nilvara_types::{Amount, Asset, PublicKey};
pub use samples::RecentSamples;
use samples::{Sample, find_sample};
use vote_counts::{SPAN_LENGTHS, count_votes, split_heights};

use crate::{
    balances::list_zero_balances,
    context::{Context, Pool},
    error::{HttpError, Result},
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
    context.check_history(height + 1)?;
    let sample = find_next_sample(context, account, height).await?;
    let changes = sum_changes(context, account, height + 1..=sample.height).await?;
    // Concurrent pruning would remove index entries silently.
    context.check_history(height + 1)?;
    context.check_not_withdrawn(height)?;

    let mut balances = BTreeMap::from_iter(sample.balances);
    for (asset, change) in changes {
        let balance = balances.entry(context.backend.genesis().get_currency(&asset).into_owned().code).or_default();
        let amount = i128::from(*balance) - change;
        // In a large state, a miner earns nothing until its account exists. Its balance until then was 0.
        let amount = if asset == Asset::NATIVE { amount.max(0) } else { amount };
        *balance = amount.try_into().map_err(HttpError::from_internal)?;
    }
    Ok(list_zero_balances(context).chain(balances.into_iter().filter(|balance| balance.1 > 0)).collect())
}

/// Returns a sample at or above `height`: the first in the spans with transactions of `account`, or else a new one.
async fn find_next_sample(context: &Arc<Context>, account: PublicKey, height: u64) -> Result<Sample> {
    let mut next_height = Some(height);
    while let Some(span_height) = next_height {
        let search_span = move |context: &Context| {
            let later_heights = get_span(span_height, SPAN_LENGTH).end() + 1..=u64::MAX;
            let next_height = context.backend.store().find_account_heights(&account, later_heights, 1)?.pop();
            Ok((find_sample(context, &account, span_height, height), next_height))
        };
        match context.run_blocking(Pool::Scans, search_span).await? {
            (Some(sample), _) => return Ok(sample),
            (None, height) => next_height = height,
        }
    }
    Ok(Sample::read_ledger(context, account))
}

type Changes = BTreeMap<Asset, i128>;

async fn sum_changes(context: &Arc<Context>, account: PublicKey, mut heights: RangeInclusive<u64>) -> Result<Changes> {
    let mut vote_count = 0;
    for part in split_heights(heights.clone(), SPAN_LENGTHS[0]) {
        vote_count += context.run_blocking(Pool::Scans, move |context| count_votes(context, &account, part)).await?;
    }
    let vote_rewards = i128::from(vote_count) * i128::from(context.backend.genesis().vote_reward);
    let mut changes = Changes::from([(Asset::NATIVE, vote_rewards)]);
    while !heights.is_empty() {
        let add_block = move |context: &Context| {
            let height = add_next_block(context, &account, &heights, &mut changes)?;
            Ok((height + 1..=*heights.end(), changes))
        };
        (heights, changes) = context.run_blocking(Pool::Scans, add_block).await?;
    }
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
    let found = store.read_executed_block(height)?.into_option();
    let (executed, _) = found.ok_or_else(|| context.create_history_error(&format!("the block at height {height}")))?;
    for (index, body) in (0..).zip(executed.payload.iter().map(|transaction| transaction.body())) {
        if body.sender == *account {
            *changes.entry(Asset::NATIVE).or_default() -= i128::from(body.fee);
        }
        for leg in list_legs(body) {
            let sign = i128::from(leg.recipient == *account) - i128::from(leg.sender == *account);
            // An issuer has no balance of its own currency.
            if sign != 0 && !leg.asset.is_issued_by(account) && executed.rejections.find_reason(index).is_none() {
                *changes.entry(leg.asset.clone()).or_default() += sign * i128::from(leg.amount);
            }
        }
    }
    Ok(height)
}
