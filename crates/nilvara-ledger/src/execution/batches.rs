//! The rules that execute a transaction of version 4.

use nilvara_types::{Action, Batch, ChainLink, Payment, PaymentId, Rejection, RejectionReason, Transaction};
use smallvec::SmallVec;

use super::{
    Execution, Executor, Overdraft,
    secondary_ids::{count_ids, find_lock},
};
use crate::{
    InclusionError,
    delta_writer::{AccountIndex, Savepoint},
    operations::Failure,
    pricing::compute_byte_reserve,
    records::StateReader,
};

/// A batch, with the indexes of its sender and of its paying account.
#[derive(Clone, Copy)]
pub(super) struct OpenBatch<'t> {
    pub batch: &'t Batch,
    pub sender: AccountIndex,
    pub payer: AccountIndex,
}

impl Executor<'_> {
    /// Unless the batch is included, the caller rolls back to `before_fee`.
    pub(super) fn apply_batch<'t>(
        &mut self,
        transaction: &'t Transaction,
        batch: &'t Batch,
        overdraft: Overdraft,
        before_fee: &Savepoint,
    ) -> Result<Execution<'t>, InclusionError> {
        if batch.checked_height >= self.height {
            return Err(InclusionError::CheckedHeightAhead(batch.checked_height));
        }
        let id_count = count_ids(self.version, batch);
        if id_count > self.free_payment_count {
            return Err(InclusionError::OperationLimit);
        }
        let sender = self.writer.find_account(&batch.sender);
        let skips =
            self.writer.list_skips(batch, (self.height, self.version), |expiry_ms| self.clock.is_past(expiry_ms))?;
        let open = self.charge_batch(transaction, batch, sender, before_fee)?;
        let mut reasons: SmallVec<[_; 16]> =
            skips.iter().map(|&is_skipped| is_skipped.then_some(RejectionReason::Duplicate)).collect();
        let group_length = if batch.is_atomic { batch.payments.len() } else { 1 };
        for (payments, reasons) in batch.payments.chunks(group_length).zip(reasons.chunks_mut(group_length)) {
            if reasons[0].is_some() {
                continue;
            }
            let before_payments = &self.writer.create_savepoint();
            if let Some((reason, debtor)) = self.execute_payments(open, payments, before_payments)? {
                if overdraft.defers(reason) {
                    return Ok(Execution::Deferred { debtor });
                }
                self.writer.roll_back(before_payments);
                reasons.fill(Some(reason));
            }
        }
        self.record_outcomes(transaction, open, &reasons);
        self.free_payment_count -= id_count;
        Ok(Execution::Included { is_settled: reasons.contains(&None) })
    }

    /// Burns the fee, and raises the reserve for the batch's bytes and for a sender without an account.
    fn charge_batch<'t>(
        &mut self,
        transaction: &Transaction,
        batch: &'t Batch,
        sender: Option<AccountIndex>,
        before_fee: &Savepoint,
    ) -> Result<OpenBatch<'t>, InclusionError> {
        if !self.writer.is_transaction_authorized(transaction) {
            return Err(InclusionError::Unauthorized);
        }
        let payer = batch.fee_payer.as_ref().map_or(sender, |fee_payer| self.writer.find_account(fee_payer));
        let fee = transaction.compute_charge(self.base_fee);
        let payer = payer.filter(|&payer| self.writer.burn_fee(payer, fee));
        let payer = payer.ok_or(InclusionError::CannotPayFee { fee })?;
        let sender = sender.unwrap_or_else(|| self.writer.find_or_create_account(&batch.sender));
        let byte_reserve = compute_byte_reserve(self.prices.operation_fee, transaction);
        self.raise_reserve(payer, before_fee, byte_reserve).or(Err(InclusionError::CannotCoverReserve))?;
        self.check_growth()?;
        Ok(OpenBatch { batch, sender, payer })
    }

    /// Returns `None` if all of `payments` take effect. The caller rolls a failure back to `start`.
    fn execute_payments<'t>(
        &mut self,
        open: OpenBatch<'t>,
        payments: &'t [Payment],
        start: &Savepoint,
    ) -> Result<Option<Failure<'t>>, InclusionError> {
        let is_expired = |payment: &Payment| {
            !matches!(payment.action, Action::Cancel)
                && payment.get_inclusion_deadline_ms().is_some_and(|deadline_ms| self.clock.is_past(deadline_ms))
        };
        if payments.iter().any(is_expired) {
            return Ok(Some((RejectionReason::Expired, &open.batch.sender)));
        }
        if payments.iter().filter_map(|payment| payment.secondary_id).any(|id| self.has_conflict(open.batch, id)) {
            return Ok(Some((RejectionReason::Conflict, &open.batch.sender)));
        }
        for payment in payments {
            if let Err(failure) = self.execute_action(open, payment) {
                return Ok(Some(failure));
            }
            self.check_growth()?;
        }
        Ok(self.raise_reserve(open.payer, start, 0).err().map(|reason| (reason, open.batch.get_paying_account())))
    }

    fn execute_action<'t>(&mut self, open: OpenBatch<'t>, payment: &'t Payment) -> Result<(), Failure<'t>> {
        let address = &open.batch.sender;
        match &payment.action {
            Action::Transfer(transfer) => self.writer.execute_transfer(address, open.sender, transfer)?,
            Action::Exchange(trade) => self
                .writer
                .swap_funds([
                    (address, open.sender, &trade.maker_asset, trade.maker_amount),
                    (&trade.taker, open.payer, &trade.taker_asset, trade.taker_amount),
                ])
                .map_err(|failure| match failure {
                    (RejectionReason::InsufficientFunds, debtor) if debtor != address => {
                        (RejectionReason::TakerInsufficientFunds, debtor)
                    }
                    failure => failure,
                })?,
            Action::SetPolicy(policy) => {
                self.claim_policy_change(address, open.batch.checked_height)?;
                self.writer.set_policy(open.sender, policy);
            }
            Action::Cancel => self.cancel_instruction(address, payment),
            Action::Close => return Err((RejectionReason::Expired, address)),
            Action::Retain(retention) => self.writer.retain_id(retention, self.height, self.clock.read_exact_time()),
            Action::Queue(instruction) => self.queue_instruction(open, payment, instruction)?,
            Action::Decide(decision) => self.decide_instruction(open.batch, decision)?,
            Action::Resolve(_) | Action::Outline(_) => unreachable!("a resolution is never authorized"),
        }
        Ok(())
    }

    /// `reasons` has the entry of each payment in the block's rejections.
    pub(super) fn record_outcomes(
        &mut self,
        transaction: &Transaction,
        open: OpenBatch,
        reasons: &[Option<RejectionReason>],
    ) {
        let (OpenBatch { batch, sender, .. }, height, transaction_index) = (open, self.height, self.transaction_count);
        let results = batch.payments.iter().zip(reasons).filter(|result| *result.1 != Some(RejectionReason::Duplicate));
        let version = self.version;
        let ids = results.clone().flat_map(|(payment, reason)| {
            let is_recorded = |id: &&PaymentId| reason.is_none() && find_lock(version, **id).is_none();
            std::iter::once(&payment.id).chain(payment.secondary_id.as_ref().filter(is_recorded))
        });
        self.writer.record_outcomes(sender, ids, height);
        for id in results.filter_map(|(payment, reason)| payment.secondary_id.filter(|_| reason.is_none())) {
            self.record_lock(open, id);
        }
        let create_rejection = |(reason, payment_index): (&Option<_>, u8)| {
            Some(Rejection { transaction_index, payment_index, reason: (*reason)? })
        };
        let first_index = self.rejections.0.len();
        self.rejections.0.extend(reasons.iter().zip(0..=u8::MAX).filter_map(create_rejection));
        let rejections = &self.rejections.0[first_index..];
        self.writer.append_chain_link(sender, ChainLink::new(height, transaction_index, transaction, rejections));
    }
}
