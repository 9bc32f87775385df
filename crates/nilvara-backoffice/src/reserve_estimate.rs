//! An upper bound on what the rows of a payment file add to their sender's reserve, at the current prices.

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{Account, PoolUsage};
use nilvara_client::Client;
use nilvara_types::{Asset, PublicKey};

use crate::{Payment, row_locks::list_row_locks};

const CONCURRENT_REQUEST_COUNT: usize = 8;
/// Bounds the price of the bytes of one row and its locks, in operation fees.
const BYTE_FEE_COUNT: i128 = 2;

/// Returns the bound in minor units. Looks up the recipients only if the bound would otherwise exceed `available`.
pub(crate) async fn estimate_reserve(
    client: &Client,
    sender: &Account,
    rows: &[&Payment],
    locks_references: bool,
    available: i128,
) -> Result<i128> {
    let prices = client.call_with_retries(|node| async move { node.get_prices().await }).await?;
    let compute_price = |pool: PoolUsage, count: usize| i128::from(pool.reserve.unwrap_or_default()) * count as i128;
    let mut new_lanes: HashSet<_> = rows.iter().map(|row| row.lane).collect();
    for view in sender.lanes.iter().filter(|view| view.next_sequence > 0) {
        new_lanes.remove(&view.lane);
    }
    // No route lists the cells of locks, so each counts as new.
    let lock_count = list_row_locks(rows.iter().copied(), locks_references).len();
    let (mut recipients, mut new_currencies) = (HashMap::<PublicKey, HashSet<&Asset>>::default(), HashSet::default());
    for Payment { transfer, .. } in rows {
        recipients.entry(transfer.recipient).or_default().insert(&transfer.asset);
        if let Asset::Issued(currency) = &transfer.asset
            && transfer.asset.is_issued_by(&sender.address)
            && !sender.supplies.contains_key(currency)
        {
            new_currencies.insert(currency);
        }
    }
    let sender_reserve = compute_price(prices.sender_cells, new_lanes.len() + lock_count)
        + i128::from(prices.currency_reserve) * new_currencies.len() as i128
        + i128::from(prices.operation_fee) * BYTE_FEE_COUNT * rows.len() as i128;
    let bound = sender_reserve
        + compute_price(prices.accounts, recipients.len())
        + compute_price(prices.balances, recipients.values().map(HashSet::len).sum());
    if bound <= available {
        return Ok(bound);
    }
    let requests = stream::iter(recipients.keys()).map(|address| client.get_account(address));
    let (mut accounts, mut reserve) = (requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).boxed(), sender_reserve);
    while let Some(Account { address, mut balances, .. }) = accounts.try_next().await? {
        balances.retain(|_, balance| *balance > 0);
        let new_assets = recipients[&address]
            .iter()
            .filter(|asset| !balances.contains_key(&client.genesis().get_currency(asset).code));
        reserve += compute_price(prices.accounts, balances.is_empty().into())
            + compute_price(prices.balances, new_assets.count());
    }
    Ok(reserve)
}
