//! An account's state at the reported final height.

use std::collections::BTreeMap;

use nilvara_ledger::AccountState;
use nilvara_types::{Amount, PublicKey};

use crate::{context::Context, error::Result};

/// An upper bound on the memory of one issued currency in an [`AccountState`], with its name in a response.
pub const CURRENCY_ENTRY_BYTES: usize = 320;

/// Returns what `convert` derives from the state. It runs before any wait, and must drop or charge what can be large.
///
/// Fails while the ledger is ahead of the reported final height, and if a halt has withdrawn its last block.
pub async fn read_reported_state<T>(
    context: &Context,
    account: &PublicKey,
    convert: impl FnOnce(AccountState) -> Result<T>,
) -> Result<T> {
    let state = context.backend.ledger().get_account(account);
    let (final_height, value) = (state.final_height, convert(state)?);
    context.wait_until_reported(final_height).await?;
    context.check_not_withdrawn(final_height)?;
    Ok(value)
}

pub fn estimate_state_memory(state: &AccountState) -> usize {
    size_of_val(&state.next_sequences[..]) + (state.issued_balances.len() + state.supplies.len()) * CURRENCY_ENTRY_BYTES
}

/// Responses list every currency of the genesis, and an issued one only if its balance is positive.
pub fn list_zero_balances(context: &Context) -> impl Iterator<Item = (String, Amount)> {
    context.backend.genesis().currencies.iter().map(|currency| (currency.code.clone(), 0))
}

/// Returns the balances of `state` by currency name.
pub fn name_balances(context: &Context, state: &AccountState) -> BTreeMap<String, Amount> {
    let currencies = &context.backend.genesis().currencies;
    let balances = state.balances.iter().map(|&(asset, amount)| (currencies[usize::from(asset)].code.clone(), amount));
    let issued_balances = state.issued_balances.iter().map(|(currency, amount)| (currency.to_string(), *amount));
    list_zero_balances(context).chain(balances).chain(issued_balances).collect()
}
