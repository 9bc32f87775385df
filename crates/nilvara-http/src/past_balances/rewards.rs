//! Sums a miner's rewards. A vote earns none if the native supply would overflow.

use std::{ops::RangeInclusive, sync::Arc};

use nilvara_api::ErrorCode;
use nilvara_types::{Amount, MAX_VOTE_LIMIT, MAX_VOTES_PER_BLOCK, PublicKey};

use super::{
    SPAN_LENGTH, get_span,
    opening_state::read_opening_supply,
    vote_counts::{SPAN_LENGTHS, count_votes, split_heights},
};
use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    payload_reader::PayloadReader,
};

/// Assumes that `miner` had an account, or that the ledger could create one.
pub async fn sum_rewards(context: &Arc<Context>, miner: PublicKey, heights: RangeInclusive<u64>) -> Result<i128> {
    let (genesis, mut vote_count) = (context.backend.genesis(), 0);
    let (mut first_height, last_height) = heights.clone().into_inner();
    while first_height <= last_height {
        let count_part = move |context: &Context| {
            // Pruning can leave only an extract at any time.
            count_held_votes(context, &miner, first_height..=last_height).or_else(|error| {
                context.backend.store().count_extracted_votes(&miner, first_height..=last_height)?.ok_or(error)
            })
        };
        let (part_count, end_height) = context.run_blocking(Pool::Scans, count_part).await?;
        (vote_count, first_height) = (vote_count + part_count, end_height + 1);
    }
    if vote_count == 0 || genesis.vote_reward == 0 {
        return Ok(0);
    }
    let opening_supply = context.run_blocking(Pool::Scans, read_opening_supply).await?;
    let max_block_vote_count = u64::from(MAX_VOTES_PER_BLOCK) + MAX_VOTE_LIMIT;
    let max_rewards =
        genesis.vote_reward.checked_mul(max_block_vote_count).and_then(|sum| sum.checked_mul(*heights.end()));
    if max_rewards.and_then(|rewards| opening_supply.checked_add(rewards)).is_none() {
        vote_count = count_paid_votes(context, miner, heights, opening_supply).await?;
    }
    Ok(i128::from(vote_count) * i128::from(genesis.vote_reward))
}

/// Returns the number of rewarded votes of `miner` in a first part of `heights`, and the last height of that part.
fn count_held_votes(context: &Context, miner: &PublicKey, heights: RangeInclusive<u64>) -> Result<(u64, u64)> {
    let (first_height, last_height) = heights.into_inner();
    let last_height = last_height.min(*context.find_held_range(first_height)?.end());
    let start_height = context.backend.store().skip_heights_without_votes(miner, first_height..=last_height)?;
    let end_height = last_height.min(*get_span(start_height, SPAN_LENGTHS[0]).end());
    Ok((count_votes(context, miner, start_height..=end_height)?, end_height))
}

/// Fails if the ledger has so many accounts that a reward may create none. No block records which votes that affected.
pub fn check_rewards_create_accounts(context: &Context) -> Result<()> {
    if context.backend.ledger().may_withhold_rewards() {
        let message = "the ledger has so many accounts that this node cannot derive which votes were rewarded";
        return Err(HttpError::new(ErrorCode::HistoryUnavailable, message));
    }
    Ok(())
}

/// Follows the native supply from height 0: each block pays its rewards, and then burns its fees.
async fn count_paid_votes(
    context: &Arc<Context>,
    miner: PublicKey,
    heights: RangeInclusive<u64>,
    mut supply: Amount,
) -> Result<u64> {
    check_rewards_create_accounts(context)?;
    let (first_counted_height, mut vote_count) = (*heights.start(), 0);
    for part in split_heights(1..=*heights.end(), SPAN_LENGTH) {
        let add_blocks = move |context: &Context| {
            for height in part {
                let mut payload = PayloadReader::open_block(context, height)?;
                let block = context.require_held(height, context.backend.store().read_block(height)?)?;
                for voter in block.body().list_rewarded_miners() {
                    let Some(new_supply) = supply.checked_add(context.backend.genesis().vote_reward) else { break };
                    supply = new_supply;
                    vote_count += u64::from(voter == miner && height >= first_counted_height);
                }
                let base_fee = payload.base_fee;
                for index in 0..payload.summary.transaction_count {
                    supply -= payload.read_transaction(index)?.transaction.compute_charge(base_fee);
                }
            }
            Ok((supply, vote_count))
        };
        (supply, vote_count) = context.run_blocking(Pool::Scans, add_blocks).await?;
    }
    Ok(vote_count)
}
