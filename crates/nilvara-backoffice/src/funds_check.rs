//! Checks that an account can pay the amounts, fees and reserves of a file's rows.

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{Account, InstructionQuery, PoolUsage};
use nilvara_client::Client;
use nilvara_types::{Asset, MAX_OPERATIONS, PaymentId, PublicKey, encode};

use crate::{PaymentRow, sum_amounts};

const CONCURRENT_REQUEST_COUNT: usize = 8;
/// The prices and allowances of `docs/ledger.md`.
const BYTES_PER_FEE: usize = 96;
const PREPAID_CELL_COUNT: usize = 8;
/// A payment's id, its flags, the tag of its action, and its secondary id.
const PAYMENT_OVERHEAD_BYTES: usize = 2 * size_of::<PaymentId>() + 2;
const DEADLINE_BYTES: usize = size_of::<u64>();
/// An instruction's deadline, its earliest time, and the tag of its terms.
const INSTRUCTION_OVERHEAD_BYTES: usize = 2 * DEADLINE_BYTES + 1;
/// The reserve of an open instruction in operation fees, with fewer than a million of them.
const INSTRUCTION_RESERVE_UNITS: usize = 400;

/// A row that is queued needs its amount only on its value date.
pub(crate) async fn check_funds(
    client: &Client,
    account: &Account,
    rows: &[&PaymentRow],
    is_draft: bool,
) -> Result<()> {
    let (genesis, mut totals) =
        (client.genesis(), sum_amounts(rows.iter().copied().filter(|row| row.queue_deadline_ms.is_none())));
    let get_balance =
        |asset: &Asset| account.balances.get(&genesis.get_currency(asset).code).copied().unwrap_or_default();
    let extra_signature_count = usize::from(account.signing_policy.threshold.saturating_sub(1));
    let fee_unit_count = rows.len() + rows.len().div_ceil(MAX_OPERATIONS) * extra_signature_count;
    let fee = i128::from(account.operation_fee.unwrap_or(genesis.operation_fee)) * fee_unit_count as i128;
    let committed = totals.get(&Asset::NATIVE).copied().unwrap_or_default() + fee + i128::from(account.reserve);
    // The reserve can pay fees, but no transfer.
    totals.entry(Asset::NATIVE).and_modify(|total| *total = committed).or_insert(fee);
    let query = InstructionQuery { limit: Some(1), ..InstructionQuery::default() };
    let (positions, mut shortfalls) = (client.list_instructions(&account.address, &query).await?.positions, Vec::new());
    for (asset, total) in totals.into_iter().filter(|(asset, _)| !asset.is_issued_by(&account.address)) {
        let (currency, balance) = (genesis.get_currency(&asset), get_balance(&asset));
        let held =
            positions.iter().find(|position| position.asset == currency.code).map_or(0, |position| position.held);
        if total > balance.saturating_sub(held).into() {
            let (total, balance) = (currency.format_total(total), currency.format_amount(balance));
            let holds = (held > 0).then(|| format!(", of which holds lock {}", currency.format_amount(held)));
            shortfalls.push(format!(
                "{total} {}, but the balance is {balance}{}",
                currency.code,
                holds.unwrap_or_default()
            ));
        }
    }
    ensure!(shortfalls.is_empty(), "insufficient funds: the unpaid rows and fees need {}", shortfalls.join("; "));

    let (currency, balance) = (genesis.get_currency(&Asset::NATIVE), get_balance(&Asset::NATIVE));
    let available = (i128::from(balance) - committed).max(0);
    let reserve = estimate_reserve(client, account, rows, is_draft, available).await?;
    ensure!(
        reserve <= available,
        "insufficient funds: the unpaid rows, fees and reserves need up to {} {}, but the balance is {}",
        currency.format_total(committed + reserve),
        currency.code,
        currency.format_amount(balance)
    );
    Ok(())
}

/// Returns an upper bound in minor units. Looks up the recipients only if the result would otherwise exceed `available`.
async fn estimate_reserve(
    client: &Client,
    sender: &Account,
    rows: &[&PaymentRow],
    is_draft: bool,
    available: i128,
) -> Result<i128> {
    let prices = client.call_with_retries(|node| async move { node.get_prices().await }).await?;
    let compute_price = |pool: PoolUsage, count: usize| i128::from(pool.reserve.unwrap_or_default()) * count as i128;
    let count_reserve_units = |row: &&PaymentRow| {
        let (time_bytes, instruction_units) = match row.queue_deadline_ms {
            Some(_) => (INSTRUCTION_OVERHEAD_BYTES, INSTRUCTION_RESERVE_UNITS),
            None => (if is_draft { DEADLINE_BYTES } else { 0 }, 0),
        };
        (encode(&row.transfer).len() + PAYMENT_OVERHEAD_BYTES + time_bytes).div_ceil(BYTES_PER_FEE) - 1
            + instruction_units
    };
    let (mut recipients, mut new_currencies) = (HashMap::<PublicKey, HashSet<&Asset>>::default(), HashSet::default());
    for PaymentRow { transfer, .. } in rows {
        recipients.entry(transfer.recipient).or_default().insert(&transfer.asset);
        if let Asset::Issued(currency) = &transfer.asset
            && transfer.asset.is_issued_by(&sender.address)
            && !sender.supplies.contains_key(currency)
        {
            new_currencies.insert(currency);
        }
    }
    let mut reserve = i128::from(prices.currency_reserve) * new_currencies.len() as i128
        + i128::from(prices.operation_fee) * rows.iter().map(count_reserve_units).sum::<usize>() as i128;
    let bound = reserve
        + compute_price(prices.accounts, recipients.len())
        + compute_price(prices.balances, recipients.values().map(HashSet::len).sum());
    if bound <= available {
        return Ok(bound);
    }
    let requests = stream::iter(recipients.keys()).map(|address| client.get_account(address));
    let mut accounts = requests.buffer_unordered(CONCURRENT_REQUEST_COUNT).boxed();
    while let Some(Account { address, mut balances, lanes, .. }) = accounts.try_next().await? {
        balances.retain(|_, balance| *balance > 0);
        let new_assets = recipients[&address].iter().filter(|asset| {
            ***asset != Asset::NATIVE && !balances.contains_key(&client.genesis().get_currency(asset).code)
        });
        let prepaid_count = PREPAID_CELL_COUNT.saturating_sub(balances.len() + lanes.len());
        reserve += compute_price(prices.accounts, (balances.is_empty() && lanes.is_empty()).into())
            + compute_price(prices.balances, new_assets.count().saturating_sub(prepaid_count));
    }
    Ok(reserve)
}
