//! An account's balances in a response.

use std::collections::BTreeMap;

use nilvara_ledger::AccountState;
use nilvara_types::Amount;

use crate::context::Context;

/// An upper bound on the memory of one issued currency in an [`AccountState`], with its name in a response.
pub const CURRENCY_ENTRY_BYTES: usize = 320;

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
