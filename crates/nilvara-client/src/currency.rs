//! The supply of an issued currency, and its audit. Issuing and redeeming are transfers from and to the issuer.

use nilvara_api::{CurrencySupply, Event, HolderQuery, Prices, Status};
use nilvara_types::IssuedCurrency;

use crate::{Client, RequestError};

/// The issuer's history of one currency, from the genesis through `state.height`. Amounts are in minor units.
#[derive(Clone, Debug, PartialEq)]
pub struct SupplyAudit {
    pub state: CurrencySupply,
    pub issued: i128,
    pub redeemed: i128,
}

impl SupplyAudit {
    /// Returns the supply that the history does not explain. It is 0, except for what a successor network inherited.
    pub fn compute_opening_supply(&self) -> i128 {
        i128::from(self.state.supply) - self.issued + self.redeemed
    }
}

impl Client {
    pub async fn get_prices(&self) -> Result<Prices, RequestError> {
        self.call_with_retries(|node| async move { node.get_prices().await }).await
    }

    /// Returns the answer with the highest final height.
    pub async fn get_supply(
        &self,
        currency: &IssuedCurrency,
        query: HolderQuery,
    ) -> Result<CurrencySupply, RequestError> {
        let views = self.call_all_nodes(|node| async move { node.get_supply(currency, query).await }).await?;
        Ok(views.into_iter().max_by_key(|view| view.height).expect("at least one node has answered"))
    }

    /// Sums every issue and redemption of `currency`. Needs a node that stores the whole history.
    pub async fn audit_supply(&self, currency: &IssuedCurrency) -> Result<SupplyAudit, RequestError> {
        let (state, name) = (self.get_supply(currency, HolderQuery::default()).await?, currency.to_string());
        let (issuer, mut issued, mut redeemed) = (currency.issuer(), 0, 0);
        let add_event = |event: Event| {
            for transfer in
                event.transfers.iter().filter(|transfer| event.status == Status::Final && transfer.asset == name)
            {
                issued += i128::from(transfer.sender == *issuer) * i128::from(transfer.amount);
                redeemed += i128::from(transfer.recipient == *issuer) * i128::from(transfer.amount);
            }
            Ok::<_, RequestError>(())
        };
        self.scan_history(issuer, 1, state.height, add_event).await?;
        Ok(SupplyAudit { state, issued, redeemed })
    }
}
