//! Estimates what the rows of a payment file add to their sender's reserve. No route lists an account's cells.

use anyhow::{Context, Result};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{Account, PoolUsage, Prices};
use nilvara_client::Client;
use nilvara_types::{Asset, PublicKey, encode};

use crate::Payment;

const CONCURRENT_REQUEST_COUNT: usize = 8;
/// The prices and allowances of `docs/ledger.md`.
const BYTES_PER_FEE: usize = 96;
const BASE_CELL_FEE_COUNT: i128 = 100;
const PREPAID_CELL_COUNT: usize = 8;
/// The operation's tag, and two locks.
const ROW_OVERHEAD_BYTES: usize = 5;

/// Returns minor units. Looks up the recipients only if the result would otherwise exceed `available`.
pub(crate) async fn estimate_reserve(
    client: &Client,
    sender: &Account,
    rows: &[&Payment],
    new_lock_count: usize,
    available: i128,
) -> Result<i128> {
    let prices = client.call_with_retries(|node| async move { node.get_prices().await }).await?;
    let compute_price = |pool: PoolUsage, count: usize| i128::from(pool.reserve.unwrap_or_default()) * count as i128;
    let mut new_lanes: HashSet<_> = rows.iter().map(|row| row.lane).collect();
    for view in sender.lanes.iter().filter(|view| view.next_sequence > 0) {
        new_lanes.remove(&view.lane);
    }
    let count_byte_fees =
        |row: &&Payment| (encode(&row.transfer).len() + ROW_OVERHEAD_BYTES).div_ceil(BYTES_PER_FEE) - 1;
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
    let add_sender_cells = |reserve: i128| {
        let creates_reserve_cell = sender.reserve == 0 && reserve > 0;
        Ok(reserve + compute_cell_reserve(&prices, sender, new_lanes.len(), new_lock_count, creates_reserve_cell)?)
    };
    let sender_reserve = i128::from(prices.currency_reserve) * new_currencies.len() as i128
        + i128::from(prices.operation_fee) * rows.iter().map(count_byte_fees).sum::<usize>() as i128;
    let bound = sender_reserve
        + compute_price(prices.accounts, recipients.len())
        + compute_price(prices.balances, recipients.values().map(HashSet::len).sum());
    if let Ok(bound) = add_sender_cells(bound)
        && bound <= available
    {
        return Ok(bound);
    }
    let requests = stream::iter(recipients.keys()).map(|address| client.get_account(address));
    let (mut accounts, mut reserve) = (requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).boxed(), sender_reserve);
    while let Some(Account { address, mut balances, lanes, .. }) = accounts.try_next().await? {
        balances.retain(|_, balance| *balance > 0);
        let new_assets = recipients[&address].iter().filter(|asset| {
            ***asset != Asset::NATIVE && !balances.contains_key(&client.genesis().get_currency(asset).code)
        });
        let prepaid_count = PREPAID_CELL_COUNT.saturating_sub(balances.len() + lanes.len());
        reserve += compute_price(prices.accounts, (balances.is_empty() && lanes.is_empty()).into())
            + compute_price(prices.balances, new_assets.count().saturating_sub(prepaid_count));
    }
    add_sender_cells(reserve)
}

/// Returns what the new lanes and locks of `sender` add to its reserve.
fn compute_cell_reserve(
    prices: &Prices,
    sender: &Account,
    lane_count: usize,
    lock_count: usize,
    creates_reserve_cell: bool,
) -> Result<i128> {
    let (pool, base_price) = (prices.sender_cells, i128::from(prices.operation_fee) * BASE_CELL_FEE_COUNT);
    let Some(guaranteed_count) = sender.guaranteed_cell_count else {
        return Ok(base_price * (lane_count + lock_count) as i128);
    };
    // In a nearly full pool, all new locks share one cell. That cell and the reserve's use prepaid ones after the first lane.
    let is_nearly_full = pool.count.saturating_mul(4) >= pool.capacity.saturating_mul(3);
    let creates_fallback_lock = is_nearly_full && !sender.has_fallback_lock;
    let other_count = usize::from(creates_fallback_lock) + usize::from(creates_reserve_cell);
    let prepaid_count = guaranteed_count.saturating_sub(other_count).max(guaranteed_count.min(1));
    let cell_count = (lane_count + if is_nearly_full { 0 } else { lock_count }).saturating_sub(prepaid_count);
    let price = pool.reserve.or((cell_count == 0).then_some(0)).with_context(|| {
        format!("the ledger is full, and the unpaid rows need {lane_count} new lanes; pay them with `nilvara transfer`")
    })?;
    Ok(i128::from(price) * cell_count as i128 + base_price * i128::from(creates_fallback_lock))
}
