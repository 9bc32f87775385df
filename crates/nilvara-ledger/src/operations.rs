//! The effect of each operation on the state.

use nilvara_types::{
    Amount, ApprovalList, Asset, Domain, ExchangeTerms, Hash, Operation, PlainTransaction, PublicKey, RejectionReason,
    Transfer,
};

use crate::{
    account::Field,
    cells::CellKey,
    delta_writer::{AccountIndex, DeltaWriter},
    records::StateReader,
};

/// Why an operation does not settle, and the account that is the cause.
pub type Failure<'a> = (RejectionReason, &'a PublicKey);

/// The address and the index of one party of an exchange, and what it pays.
pub type Leg<'a> = (&'a PublicKey, AccountIndex, &'a Asset, Amount);

/// Returns the key of the account that marks `terms` as withdrawn.
fn derive_withdrawal_key(terms: &ExchangeTerms) -> PublicKey {
    PublicKey(Hash::compute(Domain::OfferWithdrawal, terms).0)
}

impl DeltaWriter<'_> {
    /// Executes one operation of `transaction`, whose sender has the index `sender`. The caller rolls a failure back.
    pub fn execute_operation<'t>(
        &mut self,
        transaction: &'t PlainTransaction,
        sender: AccountIndex,
        operation: &'t Operation,
    ) -> Result<(), Failure<'t>> {
        match operation {
            Operation::Transfer(transfer) => self.execute_transfer(&transaction.body.sender, sender, transfer)?,
            Operation::Exchange(exchange) => {
                self.execute_exchange(
                    &exchange.terms,
                    sender,
                    transaction.approvals().map(|approvals| &approvals.maker),
                )?;
            }
            Operation::Noop | Operation::Guard(_) => {}
            Operation::WithdrawOffer(terms) => self.withdraw_offer(terms)?,
            Operation::SetPolicy(policy) => self.set_policy(sender, policy),
        }
        Ok(())
    }

    /// Returns whether the native balance of `account` is at least its reserve.
    pub fn covers_reserve(&self, account: AccountIndex) -> bool {
        let get_value = |field| self.get_value(CellKey { account, field });
        get_value(Field::NATIVE_BALANCE) >= get_value(Field::RESERVE)
    }

    pub fn covers_debit(&self, payer: &PublicKey, asset: &Asset, amount: Amount) -> bool {
        asset.is_issued_by(payer)
            || self.find_balance_field(asset).is_some_and(|field| self.get_field(payer, field) >= amount)
    }

    fn execute_exchange<'t>(
        &mut self,
        terms: &'t ExchangeTerms,
        taker: AccountIndex,
        maker_approvals: Option<&ApprovalList>,
    ) -> Result<(), Failure<'t>> {
        if self.get_field(&derive_withdrawal_key(terms), Field::WITHDRAWAL) != 0 {
            return Err((RejectionReason::OfferWithdrawn, &terms.maker));
        }
        if !self.is_authorized(&terms.maker, maker_approvals) {
            return Err((RejectionReason::OfferUnauthorized, &terms.maker));
        }
        let maker = self.find_account(&terms.maker).ok_or((RejectionReason::InsufficientFunds, &terms.maker))?;
        self.swap_funds([
            (&terms.maker, maker, &terms.maker_asset, terms.maker_amount),
            (&terms.taker, taker, &terms.taker_asset, terms.taker_amount),
        ])
    }

    /// `payer` has the index `account`.
    #[inline]
    pub fn execute_transfer<'t>(
        &mut self,
        payer: &'t PublicKey,
        account: AccountIndex,
        transfer: &Transfer,
    ) -> Result<(), Failure<'t>> {
        self.debit_payer(payer, account, &transfer.asset, transfer.amount)?;
        self.credit_recipient(&transfer.recipient, &transfer.asset, transfer.amount);
        self.remove_emptied_balance(payer, account, &transfer.asset);
        Ok(())
    }

    /// Both debits precede both credits, so neither leg funds the other.
    pub fn swap_funds<'t>(&mut self, legs: [Leg<'t>; 2]) -> Result<(), Failure<'t>> {
        for (payer, account, asset, amount) in legs {
            self.debit_payer(payer, account, asset, amount)?;
        }
        for ((_, _, asset, amount), recipient) in legs.into_iter().zip([legs[1].0, legs[0].0]) {
            self.credit_recipient(recipient, asset, amount);
        }
        legs.into_iter().for_each(|(payer, account, asset, _)| self.remove_emptied_balance(payer, account, asset));
        Ok(())
    }

    fn withdraw_offer<'t>(&mut self, terms: &'t ExchangeTerms) -> Result<(), Failure<'t>> {
        if self.get_field(&terms.taker, Field::Sequence(terms.taker_lane)) > terms.taker_sequence {
            return Err((RejectionReason::OfferConsumed, &terms.taker));
        }
        let account = self.find_or_create_account(&derive_withdrawal_key(terms));
        self.set_value(CellKey { account, field: Field::WITHDRAWAL }, 1);
        Ok(())
    }

    /// Like [`Self::apply_debit`], but fails if the debit uses what holds or the reserve lock.
    #[inline]
    fn debit_payer<'t>(
        &mut self,
        payer: &'t PublicKey,
        account: AccountIndex,
        asset: &Asset,
        amount: Amount,
    ) -> Result<(), Failure<'t>> {
        if self.apply_debit(payer, account, asset, amount)?.is_some_and(|key| !self.covers_holds(key, asset)) {
            return Err((RejectionReason::InsufficientFunds, payer));
        }
        if *asset == Asset::NATIVE && !self.covers_reserve(account) {
            return Err((RejectionReason::InsufficientReserve, payer));
        }
        Ok(())
    }

    /// Returns the debited balance of `payer`, which has the index `account`. An issuer's debit instead raises the supply, which its
    /// own cell holds.
    #[inline]
    pub fn apply_debit<'t>(
        &mut self,
        payer: &'t PublicKey,
        account: AccountIndex,
        asset: &Asset,
        amount: Amount,
    ) -> Result<Option<CellKey>, Failure<'t>> {
        if let Asset::Issued(currency) = asset
            && currency.issuer() == payer
        {
            let overflow = (RejectionReason::SupplyOverflow, payer);
            let key = CellKey {
                account,
                field: Field::IssuedBalance(self.find_or_create_currency(currency).ok_or(overflow)?),
            };
            self.set_value(key, self.get_value(key).checked_add(amount).ok_or(overflow)?);
            return Ok(None);
        }
        let key = self.find_balance_field(asset).map(|field| CellKey { account, field });
        key.filter(|&key| self.decrease_value(key, amount)).map(Some).ok_or((RejectionReason::InsufficientFunds, payer))
    }

    /// An issuer's supply stays.
    #[inline]
    pub fn remove_emptied_balance(&mut self, payer: &PublicKey, account: AccountIndex, asset: &Asset) {
        let is_removable =
            self.get_account(account).further_cell_count > 0 && *asset != Asset::NATIVE && !asset.is_issued_by(payer);
        if is_removable
            && self.get_legacy_rows().is_none()
            && let Some(field) = self.find_balance_field(asset)
        {
            self.remove_empty_balance(CellKey { account, field });
        }
    }

    /// Credits funds that [`Self::apply_debit`] has debited. An issuer's credit lowers the supply.
    #[inline]
    pub fn credit_recipient(&mut self, recipient: &PublicKey, asset: &Asset, amount: Amount) {
        let field = self.find_balance_field(asset).expect("a debited currency exists");
        let key = CellKey { account: self.find_or_create_account(recipient), field };
        if asset.is_issued_by(recipient) {
            assert!(self.decrease_value(key, amount), "the supply of {asset:?} is below the debited {amount}");
        } else {
            self.increase_value(key, amount);
        }
    }
}
