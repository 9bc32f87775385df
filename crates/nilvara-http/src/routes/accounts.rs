//! Balances, sequence numbers and statements.

use std::collections::BTreeMap;

use axum::{Json, extract::State};
use nilvara_api::{Account, AccountQuery, Cursor, ErrorResponse, EventPage, HistoryQuery, Lane, SequenceRange};
use nilvara_types::PublicKey;

use super::SharedContext;
use crate::{
    error::Result,
    extract::{Path, Query},
    history::{AccountFilter, read_page},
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
        context.check_synced()?;
    }
    // The mempool is read first, so a sequence number that turns final between the two reads is in both.
    let pending_ranges = context.backend.ledger().list_pending_sequences(&address);
    let state = context.backend.ledger().get_account(&address);

    let currencies = &context.backend.genesis().currencies;
    let mut balances: BTreeMap<_, _> = currencies.iter().map(|currency| (currency.code.clone(), 0)).collect();
    balances
        .extend(state.balances.iter().map(|&(asset, amount)| (currencies[usize::from(asset)].code.clone(), amount)));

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
    Ok(Json(Account { address, height: state.final_height, balances, lanes: lanes.into_values().collect() }))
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
        context.check_synced()?;
    }
    Ok(Json(read_page(&context, &AccountFilter::new([address]), cursor, to_height, query.limit).await?))
}
