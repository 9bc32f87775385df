//! Balances, sequence numbers and statements.

use std::{collections::BTreeMap, ops::RangeInclusive};

use axum::{
    Json,
    extract::State,
    response::{IntoResponse, Response},
};
use nilvara_api::{
    Account, AccountQuery, Balances, BalancesQuery, Cursor, ErrorResponse, EventPage, Freshness, HistoryQuery, Lane,
    RecentEventsQuery, SequenceRange,
};
use nilvara_ledger::AccountState;
use nilvara_types::{PublicKey, SigningPolicy};

use super::SharedContext;
use crate::{
    balances::{estimate_state_memory, name_balances},
    context::{Context, Pool},
    cursor::validate_cursor,
    error::Result,
    extract::{Path, Query},
    history::{AccountFilter, read_page},
    past_balances::compute_past_balances,
    recent_events::read_recent_page,
};

/// Final balances and next sequence numbers. An account that has never been used has zero balances.
#[utoipa::path(get, path = "/v1/accounts/{address}", params(("address" = String, Path), AccountQuery), responses(
    (status = OK, body = Account),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_account(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(query): Query<AccountQuery>,
) -> Result<Response> {
    if !query.allow_stale {
        context.check_current()?;
    }
    let read_account = move |context: &Context| {
        // The mempool is read first, so a sequence number that turns final between the two reads is in both.
        let ledger = context.backend.ledger();
        let (ranges, transactions) = (ledger.list_pending_sequences(&address), ledger.list_pending_of_sender(&address));
        let checked_heights =
            transactions.iter().filter_map(|entry| Some(entry.transaction.as_batch()?.checked_height));
        let pending = PendingSummary { ranges, oldest_checked_height: checked_heights.min() };
        let state = ledger.get_account(&address);
        Ok((pending, context.read_timestamp_ms(state.final_height), state))
    };
    let (pending, timestamp_ms, state) = context.run_blocking(Pool::PointReads, read_account).await?;
    let _permit = context.reserve_response(estimate_state_memory(&state) + size_of_val(&pending.ranges[..]))?;
    context.wait_until_reported(state.final_height).await?;
    context.check_not_withdrawn(state.final_height)?;
    let freshness = match timestamp_ms {
        Ok(timestamp_ms) => context.build_freshness(state.final_height, timestamp_ms),
        // The ledger can apply a block before the store has it.
        Err(_) => context.read_freshness(state.final_height).await?,
    };
    let item_count = state.next_sequences.len() + state.issued_balances.len() + pending.ranges.len();
    let encode =
        move |context: &Context| Json(build_account(context, address, state, pending, freshness)).into_response();
    context.encode_response(item_count, encode).await
}

/// What the mempool has of an account.
struct PendingSummary {
    ranges: Vec<(u16, RangeInclusive<u64>)>,
    oldest_checked_height: Option<u64>,
}

fn build_account(
    context: &Context,
    address: PublicKey,
    state: AccountState,
    pending: PendingSummary,
    freshness: Freshness,
) -> Account {
    let (height, balances) = (state.final_height, name_balances(context, &state));
    let create_lane = |lane, next_sequence| Lane { lane, next_sequence, pending_sequences: Vec::new() };
    let mut lanes: BTreeMap<_, _> =
        state.next_sequences.iter().map(|&(lane, next_sequence)| (lane, create_lane(lane, next_sequence))).collect();
    for (lane, range) in pending.ranges {
        let lane = lanes.entry(lane).or_insert_with(|| create_lane(lane, 0));
        let (first, last) = (lane.next_sequence.max(*range.start()), *range.end());
        if first <= last {
            lane.pending_sequences.push(SequenceRange { first, last });
        }
    }
    Account {
        address,
        height,
        balances,
        supplies: state.supplies.into_iter().collect(),
        reserve: state.reserve,
        operation_fee: Some(context.backend.ledger().get_operation_fee()),
        plain_fee: Some(context.backend.ledger().get_fees().compute_plain_fee()),
        signing_policy: state.policy.unwrap_or_else(|| SigningPolicy::from_key(address)),
        lanes: lanes.into_values().collect(),
        oldest_pending_checked_height: pending.oldest_checked_height,
        freshness,
    }
}

/// The balances after a final block. They include the vote rewards up to that block, and never change.
#[utoipa::path(get, path = "/v1/accounts/{address}/balances", params(("address" = String, Path), BalancesQuery), responses(
    (status = OK, body = Balances),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_balances(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(BalancesQuery { height }): Query<BalancesQuery>,
) -> Result<Json<Balances>> {
    let balances = compute_past_balances(&context, address, height).await?;
    let freshness = context.read_freshness(context.get_final_height()).await?;
    Ok(Json(Balances { address, height, balances, freshness }))
}

/// One page of the account's final and rejected transactions, oldest first. Vote rewards are not listed.
#[utoipa::path(get, path = "/v1/accounts/{address}/history", params(("address" = String, Path), HistoryQuery), responses(
    (status = OK, body = EventPage),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_history(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(query): Query<HistoryQuery>,
) -> Result<Json<EventPage>> {
    let (cursor, to_height) = (query.cursor.unwrap_or(Cursor::from_height(1)), query.to_height.unwrap_or(u64::MAX));
    if to_height > context.get_final_height() {
        context.check_current()?;
    }
    let cursor = validate_cursor(&context, Some(cursor)).await?;
    let filter = AccountFilter::new([address]);
    Ok(Json(read_page(&context, &filter, cursor, to_height, query.limit).await?))
}

/// One page of the account's final and rejected transactions, newest first, or of those with one payment reference.
#[utoipa::path(get, path = "/v1/accounts/{address}/recent", params(("address" = String, Path), RecentEventsQuery), responses(
    (status = OK, body = EventPage),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_recent_events(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(query): Query<RecentEventsQuery>,
) -> Result<Json<EventPage>> {
    Ok(Json(read_recent_page(&context, address, query).await?))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use futures::FutureExt;
    use nilvara_api::ErrorCode;
    use nilvara_types::{Signature, Transaction, TransactionBody};

    use super::*;
    use crate::{
        limits::{ActivityGuard, CONNECTION, ClientTable},
        test_node::{TestNode, derive_address},
    };

    #[tokio::test]
    async fn waiting_queries_of_a_large_account_count_by_their_memory() {
        let (node, address) = (TestNode::start(), derive_address(0));
        let transactions = Vec::from_iter((0..=u16::MAX).map(|lane| {
            let body = TransactionBody::create_cancellation(address, lane, 0, node.genesis().operation_fee);
            Transaction::new(body, Signature::ZERO).unwrap()
        }));
        // Only this version can open the retired lanes.
        node.set_block_version(3);
        transactions.chunks(4_096).for_each(|block| drop(node.finalize_transactions(block)));
        let (context, connection) =
            (std::sync::Arc::new(node.create_context()), ClientTable::default().add_connection([127, 0, 0, 1].into()));
        let create_query =
            || Box::pin(get_account(State(context.clone()), Path(address), Query(AccountQuery { allow_stale: true })));
        // Each query waits for the report of this block. The test never yields, so no timeout passes.
        node.suspend_reports();
        node.finalize_mempool();
        CONNECTION.sync_scope(connection, || {
            let (_request, mut queries) =
                (ActivityGuard::begin_request(), Vec::from_iter((0..128).map(|_| create_query())));
            let deadline = Instant::now() + Duration::from_secs(120);
            while queries.len() > 96 || CONNECTION.get().client.job_permits[0].available_permits() < 32 {
                assert!(Instant::now() < deadline, "{} queries wait", queries.len());
                queries.retain_mut(|query| {
                    let result = tokio::task::unconstrained(query).now_or_never();
                    result.map(|result| assert_eq!(result.unwrap_err().0.code, ErrorCode::Overloaded)).is_none()
                });
                std::thread::sleep(Duration::from_millis(1));
            }
            assert_eq!(queries.len(), 96);
        });
    }
}
