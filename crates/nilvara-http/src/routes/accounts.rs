//! Balances, sequence numbers and statements.

use std::collections::BTreeMap;

use axum::{Json, extract::State};
use nilvara_api::{
    Account, AccountQuery, Balances, BalancesQuery, Cursor, ErrorResponse, EventPage, HistoryQuery, Lane,
    RecentEventsQuery, SequenceRange,
};
use nilvara_types::{PublicKey, SigningPolicy};

use super::SharedContext;
use crate::{
    balances::{estimate_state_memory, name_balances, read_reported_state},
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
) -> Result<Json<Account>> {
    if !query.allow_stale {
        context.check_current()?;
    }
    // The mempool is read first, so a sequence number that turns final between the two reads is in both.
    let pending_ranges = context.backend.ledger().list_pending_sequences(&address);
    let pending = context.backend.ledger().list_pending_of_sender(&address).into_iter();
    let oldest_pending_checked_height =
        pending.filter_map(|entry| Some(entry.transaction.as_batch()?.checked_height)).min();
    let charge_state = |state| {
        Ok((context.reserve_response(estimate_state_memory(&state) + size_of_val(&pending_ranges[..]))?, state))
    };
    let (_permit, state) = read_reported_state(&context, &address, charge_state).await?;
    let (height, balances) = (state.final_height, name_balances(&context, &state));
    let freshness = context.read_freshness(height).await?;

    let create_lane = |lane, next_sequence| Lane { lane, next_sequence, pending_sequences: Vec::new() };
    let mut lanes: BTreeMap<_, _> =
        state.next_sequences.iter().map(|&(lane, next_sequence)| (lane, create_lane(lane, next_sequence))).collect();
    for (lane, range) in pending_ranges {
        let lane = lanes.entry(lane).or_insert_with(|| create_lane(lane, 0));
        let (first, last) = (lane.next_sequence.max(*range.start()), *range.end());
        if first <= last {
            lane.pending_sequences.push(SequenceRange { first, last });
        }
    }
    Ok(Json(Account {
        address,
        height,
        balances,
        supplies: state.supplies.into_iter().collect(),
        reserve: state.reserve,
        operation_fee: Some(context.backend.ledger().get_operation_fee()),
        plain_fee: Some(context.backend.ledger().get_fees().compute_plain_fee()),
        signing_policy: state.policy.unwrap_or_else(|| SigningPolicy::from_key(address)),
        lanes: lanes.into_values().collect(),
        oldest_pending_checked_height,
        freshness,
    }))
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
        // Without job permits, each query waits for its timestamp.
        connection.client.job_permits[0].forget_permits(usize::MAX);
        CONNECTION.sync_scope(connection, || {
            let (_request, mut queries) = (ActivityGuard::begin_request(), Vec::new());
            let error = (0..128).find_map(|_| {
                let query = Query(AccountQuery { allow_stale: true });
                queries.push(Box::pin(get_account(State(context.clone()), Path(address), query)));
                queries.last_mut()?.now_or_never()?.err()
            });
            assert_eq!((error.map(|error| error.0.code), queries.len()), (Some(ErrorCode::Overloaded), 97));
        });
    }
}
