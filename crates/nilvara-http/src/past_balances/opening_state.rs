//! The state at height 0. Few queries need it, so each reads the opening balances.

use nilvara_ledger::{AccountState, inspect_opening_balances};
use nilvara_types::{Amount, NATIVE_ASSET, PublicKey};
use parking_lot::Mutex;

use crate::{
    context::Context,
    error::{HttpError, Result},
};

#[derive(Default)]
pub struct OpeningState {
    native_supply: Mutex<Option<Amount>>,
    /// The last account that was read. The lock also keeps concurrent queries from reading the file at once.
    account: Mutex<Option<(PublicKey, AccountState)>>,
}

pub fn read_opening_supply(context: &Context) -> Result<Amount> {
    let mut cached = context.opening_state.native_supply.lock();
    if let Some(supply) = *cached {
        return Ok(supply);
    }
    let mut supply: Amount = 0;
    inspect_opening_balances(context.backend.genesis(), &*context.backend.open_opening_balances(), |balance| {
        supply = supply.saturating_add(if balance.asset == NATIVE_ASSET { balance.amount } else { 0 });
    })
    .map_err(HttpError::from_internal)?;
    Ok(*cached.insert(supply))
}

pub fn read_opening_account(context: &Context, account: &PublicKey) -> Result<AccountState> {
    let mut cached = context.opening_state.account.lock();
    if let Some((_, state)) = cached.as_ref().filter(|entry| entry.0 == *account) {
        return Ok(state.clone());
    }
    let state = nilvara_ledger::read_opening_account(
        context.backend.genesis(),
        &*context.backend.open_opening_balances(),
        account,
    );
    Ok(cached.insert((*account, state.map_err(HttpError::from_internal)?)).1.clone())
}
