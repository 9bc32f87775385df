//! The rules that execute the rewards and transactions of one block.

use std::borrow::Borrow;

use nilvara_types::{
    Amount, AssetId, Genesis, InvalidKey, Operation, PublicKey, RejectionReason, Rejections, Transaction,
    TransactionBody,
};

use crate::{
    InclusionError, PayloadError,
    prefetch::split_batches,
    state::{Delta, DeltaWriter, State},
    tables::{AccountIndex, CellKey, Field},
};

/// The first block version with the rules that `docs/ledger.md` marks as new in version 3.
const RULES_VERSION: u8 = 3;

/// Checks that no account which authorizes `body` is one for which anyone can sign.
pub fn check_signer_order(body: &TransactionBody) -> Result<(), InvalidKey> {
    let check_key = |key: &PublicKey| if key.has_small_order() { Err(InvalidKey::SmallOrder(*key)) } else { Ok(()) };
    if let [Operation::Exchange(exchange)] = body.operations.as_slice() {
        check_key(&exchange.terms.maker)?;
    }
    check_key(&body.sender)
}

pub fn compute_minimum_fee(genesis: &Genesis, body: &TransactionBody) -> u128 {
    u128::from(genesis.operation_fee) * body.operations.len() as u128
}

/// Returns whether `body` is an exchange that its terms do not fully determine. Such a variant has another id, so the
/// maker would see a conflict for an exchange that has settled.
pub fn is_noncanonical_exchange(genesis: &Genesis, body: &TransactionBody) -> bool {
    matches!(body.operations.as_slice(), [Operation::Exchange(exchange)]
        if (body.fee, body.expiry_height) != (genesis.operation_fee, exchange.terms.expiry_height))
}

pub fn find_unknown_asset(genesis: &Genesis, body: &TransactionBody) -> Option<AssetId> {
    list_credits(body).map(|(_, asset, _)| asset).find(|&asset| usize::from(asset) >= genesis.currencies.len())
}

/// Returns the (recipient, asset, amount) of every payment that `body` makes if it settles.
pub fn list_credits(body: &TransactionBody) -> impl Iterator<Item = (&PublicKey, AssetId, Amount)> {
    let credits = body.operations.iter().flat_map(|operation| match operation {
        Operation::Transfer(transfer) => [Some((&transfer.recipient, transfer.asset, transfer.amount)), None],
        Operation::Exchange(exchange) => {
            let terms = &exchange.terms;
            [
                (&terms.taker, terms.maker_asset, terms.maker_amount),
                (&terms.maker, terms.taker_asset, terms.taker_amount),
            ]
            .map(Some)
        }
        Operation::Noop => [None, None],
    });
    credits.flatten()
}

pub fn count_payload_bytes(transactions: &[Transaction]) -> u64 {
    transactions.iter().map(|transaction| transaction.encoded_length() as u64).sum()
}

/// What to do with a transaction whose payments exceed a balance.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Overdraft {
    Reject,
    Defer,
}

pub enum Execution<'a> {
    /// The transaction has settled or is rejected.
    Included,
    /// The state is unchanged. A credit to `debtor` may let the transaction settle.
    Deferred { debtor: &'a PublicKey },
}

/// Why the operations of a transaction do not settle, and the account that is the cause.
type Failure<'a> = (RejectionReason, &'a PublicKey);

/// Executes one child of the tip.
pub struct Executor<'a> {
    genesis: &'a Genesis,
    writer: DeltaWriter<'a>,
    block_version: u8,
    height: u64,
    transaction_count: u32,
    rejections: Rejections,
}

impl<'a> Executor<'a> {
    /// Starts the block by paying its vote rewards.
    pub fn new(
        genesis: &'a Genesis,
        state: &'a mut State,
        block_version: u8,
        height: u64,
        rewarded_miners: &[PublicKey],
    ) -> Self {
        let mut writer = state.begin_delta();
        for miner in rewarded_miners {
            writer.mint_reward(miner, genesis.vote_reward);
        }
        Self { genesis, writer, block_version, height, transaction_count: 0, rejections: Rejections::default() }
    }

    pub fn prefetch_batch<T: Borrow<Transaction>>(&self, batch: &[T]) {
        self.writer.prefetch_batch(batch);
    }

    /// Appends `transactions` up to the first that the block cannot contain.
    pub fn execute_transactions(&mut self, transactions: &[Transaction]) -> Result<(), PayloadError> {
        for batch in split_batches(transactions) {
            self.prefetch_batch(batch);
            for transaction in batch {
                let index = self.transaction_count as usize;
                self.execute_transaction(transaction, Overdraft::Reject)
                    .map_err(|cause| PayloadError::Transaction { index, cause })?;
            }
        }
        Ok(())
    }

    /// Appends a transaction, which settles or is rejected. After an error the state is unchanged.
    pub fn execute_transaction<'t>(
        &mut self,
        transaction: &'t Transaction,
        overdraft: Overdraft,
    ) -> Result<Execution<'t>, InclusionError> {
        let body = transaction.body();
        if self.block_version >= RULES_VERSION {
            check_signer_order(body)?;
        }
        let TransactionBody { sequence, fee, .. } = *body;
        let minimum = compute_minimum_fee(self.genesis, body);
        if u128::from(fee) < minimum {
            return Err(InclusionError::FeeTooLow { fee, minimum });
        }
        if is_noncanonical_exchange(self.genesis, body) {
            return Err(InclusionError::NoncanonicalExchange);
        }
        if let Some(asset) = find_unknown_asset(self.genesis, body) {
            return Err(InclusionError::UnknownAsset(asset));
        }
        let sender = self.writer.find_account(&body.sender).ok_or(InclusionError::CannotPayFee { fee })?;
        let lane = CellKey { account: sender, field: Field::Sequence(body.lane) };
        let next_sequence = self.writer.get_value(lane);
        if sequence < next_sequence {
            return Err(InclusionError::SequenceConsumed { sequence, next_sequence });
        }
        if sequence > next_sequence {
            return Err(InclusionError::SequenceGap { sequence, next_sequence });
        }
        let before_fee = self.writer.create_savepoint();
        if !self.writer.burn_fee(sender, fee) {
            return Err(InclusionError::CannotPayFee { fee });
        }
        self.writer.increase_value(lane, 1);

        let savepoint = self.writer.create_savepoint();
        if let Err((reason, debtor)) = self.execute_operations(sender, body) {
            if (reason, overdraft) == (RejectionReason::InsufficientFunds, Overdraft::Defer) {
                self.writer.roll_back(before_fee);
                return Ok(Execution::Deferred { debtor });
            }
            self.writer.roll_back(savepoint);
            self.rejections.0.push((self.transaction_count, reason));
        }
        self.transaction_count += 1;
        Ok(Execution::Included)
    }

    /// Returns whether the sender's balances cover each transfer of `body` by itself.
    pub fn covers_each_debit(&self, body: &TransactionBody) -> bool {
        let Some(account) = self.writer.find_account(&body.sender) else { return false };
        list_credits(body).all(|(_, asset, amount)| {
            self.writer.get_value(CellKey { account, field: Field::Balance(asset) }) >= amount
        })
    }

    /// Returns the block's results. Its delta remains applied.
    pub fn into_results(self) -> (Delta, Rejections) {
        (self.writer.into_delta(), self.rejections)
    }

    fn execute_operations<'t>(&mut self, sender: AccountIndex, body: &'t TransactionBody) -> Result<(), Failure<'t>> {
        let blame_sender = |reason| (reason, &body.sender);
        self.check_expiry(body.expiry_height).map_err(blame_sender)?;
        for operation in &body.operations {
            match operation {
                Operation::Transfer(transfer) => {
                    self.debit_account(sender, transfer.asset, transfer.amount).map_err(blame_sender)?;
                    self.writer.credit_account(&transfer.recipient, transfer.asset, transfer.amount);
                }
                Operation::Exchange(exchange) => {
                    let terms = &exchange.terms;
                    let maker = self
                        .writer
                        .find_account(&terms.maker)
                        .ok_or((RejectionReason::InsufficientFunds, &terms.maker))?;
                    // Both debits precede both credits, so neither leg funds the other.
                    self.debit_account(maker, terms.maker_asset, terms.maker_amount)
                        .map_err(|reason| (reason, &terms.maker))?;
                    self.debit_account(sender, terms.taker_asset, terms.taker_amount).map_err(blame_sender)?;
                    self.writer.credit_account(&terms.taker, terms.maker_asset, terms.maker_amount);
                    self.writer.credit_account(&terms.maker, terms.taker_asset, terms.taker_amount);
                }
                Operation::Noop => {}
            }
        }
        Ok(())
    }

    fn check_expiry(&self, expiry_height: u64) -> Result<(), RejectionReason> {
        if self.height <= expiry_height { Ok(()) } else { Err(RejectionReason::Expired) }
    }

    fn debit_account(&mut self, account: AccountIndex, asset: AssetId, amount: Amount) -> Result<(), RejectionReason> {
        if self.writer.debit_account(account, asset, amount) { Ok(()) } else { Err(RejectionReason::InsufficientFunds) }
    }
}
