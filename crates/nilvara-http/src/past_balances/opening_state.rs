//! The state at height 0. Few queries need it, so it is read on demand.

use std::sync::Arc;

use nilvara_ledger::{AccountState, Ledger, LedgerReader, MempoolLimits};
use nilvara_types::{Amount, NATIVE_ASSET, PublicKey};
use parking_lot::Mutex;

use crate::{
    context::Context,
    error::{HttpError, Result},
};

#[derive(Default)]
pub struct OpeningState {
    native_supply: Mutex<Option<Amount>>,
    ledger: Mutex<Option<LedgerReader>>,
}

fn get_or_read<T: Clone>(cache: &Mutex<Option<T>>, read_value: impl FnOnce() -> Result<T>) -> Result<T> {
    let mut cached = cache.lock();
    let value = cached.take().map_or_else(read_value, Ok)?;
    Ok(cached.insert(value).clone())
}

pub fn read_opening_supply(context: &Context) -> Result<Amount> {
    get_or_read(&context.opening_state.native_supply, || {
        let balances = context.backend.read_opening_balances().map_err(HttpError::from_internal)?;
        Ok(balances.iter().filter(|balance| balance.asset == NATIVE_ASSET).map(|balance| balance.amount).sum())
    })
}

pub fn read_opening_account(context: &Context, account: &PublicKey) -> Result<AccountState> {
    let ledger = get_or_read(&context.opening_state.ledger, || {
        let balances = context.backend.read_opening_balances().map_err(HttpError::from_internal)?;
        let ledger =
            Ledger::from_genesis(Arc::new(context.backend.genesis().clone()), &balances, MempoolLimits::default());
        Ok(ledger.map_err(HttpError::from_internal)?.reader())
    })?;
    Ok(ledger.get_account(account))
}
