//! An account's state at the reported final height.

use std::collections::BTreeMap;

use nilvara_ledger::AccountState;
use nilvara_types::{Amount, PublicKey};

use crate::{context::Context, error::Result};

/// Fails while the ledger is ahead of the reported final height, and if a halt has withdrawn its last block.
pub async fn read_reported_state(context: &Context, account: &PublicKey) -> Result<AccountState> {
    let state = context.backend.ledger().get_account(account);
    context.wait_until_reported(state.final_height).await?;
    context.check_not_withdrawn(state.final_height)?;
    Ok(state)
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
