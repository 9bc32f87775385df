//! The model's state, and its rules for plain transactions.

use std::collections::BTreeMap;

use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

pub const ISSUER: u32 = 0;
const CELL_PRICE: Amount = 100 * FEE;

#[derive(Clone, Default)]
pub struct ModelAccount {
    /// An issuer's entry for its own currency is always 0.
    pub balances: BTreeMap<Asset, Amount>,
    sequences: BTreeMap<u16, u64>,
    /// `None` until the account has its cell.
    reserve: Option<Amount>,
    /// The balances beyond the prepaid cells that can be removed, each with the account that has paid for it.
    depositors: BTreeMap<Asset, Option<PublicKey>>,
    policy: Option<SigningPolicy>,
    pub chain: OutcomeChain,
    pub policy_height: u64,
}

impl ModelAccount {
    fn count_cells(&self) -> usize {
        self.balances.len()
            + self.sequences.len()
            + usize::from(self.reserve.is_some())
            + 2 * usize::from(self.policy.is_some())
    }

    pub fn count_units(&self) -> u64 {
        4 + self.count_cells().saturating_sub(8) as u64
    }

    pub fn check_reserve(&self) -> Result<(), RejectionReason> {
        if self.balances[&Asset::NATIVE] < self.reserve.unwrap_or(0) {
            Err(RejectionReason::InsufficientReserve)
        } else {
            Ok(())
        }
    }
}

#[derive(Clone, Default)]
pub struct ModelState {
    pub accounts: BTreeMap<PublicKey, ModelAccount>,
    /// What a policy change in the current block records.
    pub policy_height: u64,
    pub last_legacy_height: Option<u64>,
    /// The height of the last outcome of each id.
    pub outcome_heights: BTreeMap<(PublicKey, PaymentId), u64>,
    /// The height at which each retention record was created, and its expiry.
    pub retentions: BTreeMap<(PublicKey, PaymentId), (u64, u64)>,
    /// The paying account of the current transaction, from block version 4.
    depositor: Option<PublicKey>,
    pub removed_cell_count: u64,
}

impl ModelState {
    pub fn open_account(&mut self, key: PublicKey) -> &mut ModelAccount {
        self.accounts.entry(key).or_default()
    }

    pub fn get_sequence(&self, sender: PublicKey, lane: u16) -> u64 {
        self.accounts.get(&sender).and_then(|account| account.sequences.get(&lane)).copied().unwrap_or(0)
    }

    pub fn get_signer(&self, address: PublicKey) -> PublicKey {
        self.accounts.get(&address).and_then(|account| account.policy.as_ref()).map_or(address, |policy| policy.keys[0])
    }

    /// Returns the price of the whole state, and of the cells that it has had.
    pub fn compute_price(&self) -> Amount {
        let has_currency = self.accounts[&derive_key(ISSUER)].balances.contains_key(&create_currency(ISSUER).into());
        CELL_PRICE
            * (self.accounts.values().map(ModelAccount::count_units).sum::<u64>()
                + self.removed_cell_count
                + 256 * u64::from(has_currency))
    }

    pub fn charge_growth(
        &mut self,
        sender: PublicKey,
        previous: &Self,
        byte_reserve: Amount,
    ) -> Result<(), RejectionReason> {
        let price = self.compute_price() - previous.compute_price() + byte_reserve;
        if price == 0 {
            return Ok(());
        }
        *self.open_account(sender).reserve.get_or_insert(0) += price;
        self.open_account(sender).check_reserve()
    }

    /// Returns `None` if no block can contain `transaction` here.
    pub fn consume_slot(&self, transaction: &Transaction) -> Option<Self> {
        let body = transaction.get_body();
        let signer =
            transaction.as_plain().unwrap().approvals().map_or(body.sender, |approvals| approvals.sender.0[0].key);
        let is_next = self.get_sequence(body.sender, body.lane) == body.sequence;
        let mut next = (is_next && signer == self.get_signer(body.sender)).then(|| self.clone())?;
        next.open_account(body.sender).sequences.insert(body.lane, body.sequence + 1);
        next.charge_fee(transaction, self)
    }

    /// Also charges the bytes of `transaction`, and the growth since `previous`.
    pub fn charge_fee(mut self, transaction: &Transaction, previous: &Self) -> Option<Self> {
        let (payer, fee) = (*transaction.get_paying_account(), transaction.fee());
        self.depositor = self.last_legacy_height.map(|_| payer);
        let balance = self.open_account(payer).balances.get_mut(&Asset::NATIVE)?;
        *balance = balance.checked_sub(fee)?;
        let byte_price = FEE * (208..transaction.encoded_length()).step_by(96).count() as u64;
        self.charge_growth(payer, previous, byte_price.saturating_sub(fee)).ok().map(|()| self)
    }

    pub fn set_policy(&mut self, address: PublicKey, policy: &SigningPolicy) {
        self.open_account(policy.keys[0]);
        self.open_account(address).policy = Some(policy.clone());
        self.open_account(address).policy_height = self.policy_height;
    }

    pub fn move_funds(
        &mut self,
        from: PublicKey,
        to: PublicKey,
        asset: &Asset,
        amount: Amount,
    ) -> Result<(), RejectionReason> {
        let [debit, credit] = [from, to].map(|key| if asset.is_issued_by(&key) { 0 } else { amount });
        let balance = self.open_account(from).balances.entry(asset.clone()).or_default();
        *balance = balance.checked_sub(debit).ok_or(RejectionReason::InsufficientFunds)?;
        if *asset == Asset::NATIVE {
            self.open_account(from).check_reserve()?;
        }
        let (depositor, recipient) = (self.depositor, self.open_account(to));
        if !recipient.balances.contains_key(asset) && recipient.count_cells() >= 8 && *asset != Asset::NATIVE {
            recipient.depositors.insert(asset.clone(), depositor);
        }
        *recipient.balances.entry(asset.clone()).or_default() += credit;
        let sender = self.open_account(from);
        if depositor.is_some()
            && sender.balances[asset] == 0
            && let Some(depositor) = sender.depositors.remove(asset)
        {
            sender.balances.remove(asset);
            self.removed_cell_count += 1;
            depositor
                .and_then(|key| self.open_account(key).reserve.as_mut())
                .into_iter()
                .for_each(|reserve| *reserve -= CELL_PRICE);
        }
        Ok(())
    }

    pub fn execute_transaction(&mut self, transaction: &Transaction, height: u64) -> Result<(), RejectionReason> {
        *self = self.consume_slot(transaction).unwrap();
        let (body, mut next) = (transaction.get_body(), self.clone());
        for operation in &body.operations {
            match operation {
                _ if height > body.expiry_height => return Err(RejectionReason::Expired),
                Operation::Exchange(exchange) if self.get_signer(exchange.terms.maker) != exchange.terms.maker => {
                    return Err(RejectionReason::OfferUnauthorized);
                }
                Operation::Exchange(exchange) => {
                    let terms = &exchange.terms;
                    next.move_funds(terms.maker, terms.taker, &terms.maker_asset, terms.maker_amount)?;
                    next.move_funds(terms.taker, terms.maker, &terms.taker_asset, terms.taker_amount)?;
                }
                Operation::Transfer(transfer) => {
                    next.move_funds(body.sender, transfer.recipient, &transfer.asset, transfer.amount)?
                }
                Operation::Guard(_) => unreachable!("`guards.rs` has the model of guards"),
                Operation::SetPolicy(policy) => next.set_policy(body.sender, policy),
                Operation::Noop | Operation::WithdrawOffer(_) => unreachable!("the simulation generates neither"),
            }
        }
        next.charge_growth(body.sender, self, 0)?;
        *self = next;
        Ok(())
    }

    pub fn get_account(&self, key: PublicKey, final_height: u64) -> AccountState {
        let ModelAccount { balances, sequences, reserve, policy, .. } =
            self.accounts.get(&key).cloned().unwrap_or_default();
        let (next_sequences, reserve) = (sequences.into_iter().collect(), reserve.unwrap_or(0));
        let mut state = AccountState { final_height, next_sequences, reserve, policy, ..AccountState::default() };
        for (asset, amount) in balances {
            match &asset {
                Asset::Genesis(id) => state.balances.extend((amount > 0).then_some((*id, amount))),
                Asset::Issued(currency) if *currency.issuer() == key => {
                    let supply = self.accounts.values().filter_map(|account| account.balances.get(&asset)).sum();
                    state.supplies.extend((supply > 0).then_some((**currency, supply)));
                }
                Asset::Issued(currency) => state.issued_balances.extend((amount > 0).then_some((**currency, amount))),
            }
        }
        state
    }
}
