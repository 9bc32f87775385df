//! Issued currencies, and the prices of transactions and state.

use axum::{Json, extract::State};
use nilvara_api::{CurrencySupply, ErrorResponse, Holder, HolderQuery, MAX_BATCH_LENGTH, PoolUsage, Prices};
use nilvara_ledger::{CurrencyState, Fees, StatePrices};
use nilvara_types::IssuedCurrency;

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::Result,
    extract::{Path, Query},
};

/// The final supply and the holders of the currency `CODE:ISSUER`. One that has never been issued has a supply of zero.
#[utoipa::path(get, path = "/v1/currencies/{name}", params(("name" = String, Path), HolderQuery), responses(
    (status = OK, body = CurrencySupply),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_supply(
    State(context): SharedContext,
    Path(name): Path<IssuedCurrency>,
    Query(query): Query<HolderQuery>,
) -> Result<Json<CurrencySupply>> {
    context.check_current()?;
    let indexes = query.from_index as usize..query.from_index as usize + MAX_BATCH_LENGTH;
    let read_state = move |context: &Context| {
        let state = context.backend.ledger().get_currency(&name, indexes);
        Ok((context.read_timestamp_ms(state.final_height)?, state))
    };
    let (timestamp_ms, CurrencyState { final_height: height, supply, holder_count, holders }) =
        context.run_blocking(Pool::Scans, read_state).await?;
    let _permit = context.reserve_response(size_of_val(&holders[..]))?;
    context.wait_until_reported(height).await?;
    let holders = holders.into_iter().map(|(address, balance)| Holder { address, balance }).collect();
    let freshness = context.build_freshness(height, timestamp_ms);
    Ok(Json(CurrencySupply { name, height, supply, holder_count, holders, freshness }))
}

/// The fee of an operation, and the reserves that new state costs.
#[utoipa::path(get, path = "/v1/prices", responses((status = OK, body = Prices), (status = "default", body = ErrorResponse)))]
pub async fn get_prices(State(context): SharedContext) -> Result<Json<Prices>> {
    context.check_current()?;
    let StatePrices { accounts, balances, sender_cells, currencies } = context.backend.ledger().get_state_prices();
    let Fees { operation_fee, base_fee } = context.backend.ledger().get_fees();
    let [accounts, balances, sender_cells] = [accounts, balances, sender_cells].map(|pool| PoolUsage {
        count: pool.row_count,
        capacity: PoolUsage::UNLIMITED_CAPACITY,
        reserve: Some(pool.price),
    });
    Ok(Json(Prices {
        operation_fee,
        base_fee: Some(base_fee),
        accounts,
        balances,
        sender_cells,
        currency_reserve: currencies.price,
    }))
}
