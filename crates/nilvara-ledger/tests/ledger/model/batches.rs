//! The model's rules for batches. It never forgets an outcome, so it skips by the complete history.

use nilvara_types::*;

use super::state::ModelState;
use crate::fixture::*;

impl ModelState {
    fn find_lock(&self, id: PaymentId) -> Option<PaymentLock> {
        PaymentLock::from_secondary_id(id).filter(|_| self.policy_height > 0)
    }

    fn list_rival_ids(&self, id: PaymentId) -> Vec<PaymentId> {
        let Some(lock) = self.find_lock(id) else { return vec![id] };
        let modes = [LockMode::Exclusive, LockMode::Shared].into_iter();
        modes.filter(|&mode| [mode, lock.mode] != [LockMode::Shared; 2]).map(|mode| lock.to_outcome_id(mode)).collect()
    }

    pub fn begin_block(&mut self, header: &BlockHeader) {
        self.policy_height = if header.version >= 5 { header.height } else { 0 };
        if header.version >= 4 {
            self.last_legacy_height.get_or_insert(header.height - 1);
        }
        self.retentions.retain(|_, &mut (_, expiry_ms)| expiry_ms >= header.timestamp_ms);
    }

    fn is_skipped(&self, batch: &Batch, payment: &Payment) -> bool {
        self.outcome_heights.get(&(batch.sender, payment.id)) > Some(&batch.checked_height)
    }

    /// Returns whether the ids and the checked height of `batch` keep it out of the block at `height`, and of later ones.
    pub fn is_obsolete(&self, batch: &Batch, height: u64) -> bool {
        let ids = batch.payments.iter().flat_map(|payment| [Some(payment.id), payment.secondary_id]).flatten();
        let mut ids = ids.flat_map(|id| self.list_rival_ids(id));
        let is_retained = |id| {
            let retention = self.retentions.get(&(batch.sender, id));
            retention.is_some_and(|&(retained_height, _)| retained_height <= batch.get_last_window_height())
        };
        let skip_count = batch.payments.iter().filter(|payment| self.is_skipped(batch, payment)).count();
        (height > batch.get_last_window_height() && !(batch.is_long_lived && ids.all(is_retained)))
            || Some(batch.checked_height) < self.last_legacy_height
            || skip_count >= if batch.is_atomic { 1 } else { batch.payments.len() }
    }

    /// Returns `None` if the block with `header` cannot contain `transaction` here.
    pub fn execute_batch(&mut self, transaction: &Transaction, header: &BlockHeader) -> Option<Vec<Option<Outcome>>> {
        let Content::Batch(SignedBatch { batch, sender_approvals, fee_payer_approvals }) = transaction.content() else {
            panic!("expected a batch");
        };
        if header.version < 4
            || batch.checked_height >= header.height
            || self.is_obsolete(batch, header.height)
            || sender_approvals.0[0].key != self.get_signer(batch.sender)
            || batch.fee_payer.is_some_and(|key| fee_payer_approvals.0[0].key != self.get_signer(key))
        {
            return None;
        }
        let mut next = self.clone();
        next.open_account(batch.sender);
        *self = next.charge_fee(transaction, self)?;
        let atomic_result = batch.is_atomic.then(|| self.execute_payments(batch, &batch.payments, header));
        let execute_payment = |payment: &Payment| {
            if self.is_skipped(batch, payment) {
                return None;
            }
            let result =
                atomic_result.unwrap_or_else(|| self.execute_payments(batch, std::slice::from_ref(payment), header));
            let outcome = match result {
                Ok(()) if payment.action == Action::Cancel => Outcome::Cancelled,
                Ok(()) => Outcome::Settled,
                Err(reason) => Outcome::Rejected(reason),
            };
            for id in [payment.id].into_iter().chain(payment.secondary_id.filter(|_| result.is_ok())) {
                let id = self.find_lock(id).map_or(id, |lock| lock.to_outcome_id(lock.mode));
                self.outcome_heights.insert((batch.sender, id), header.height);
            }
            Some(outcome)
        };
        Some(batch.payments.iter().map(execute_payment).collect())
    }

    fn execute_payments(
        &mut self,
        batch: &Batch,
        payments: &[Payment],
        header: &BlockHeader,
    ) -> Result<(), RejectionReason> {
        let (mut next, time_ms) = (self.clone(), header.timestamp_ms);
        if payments
            .iter()
            .any(|payment| payment.action != Action::Cancel && payment.deadline_ms.unwrap_or(time_ms) < time_ms)
        {
            return Err(RejectionReason::Expired);
        }
        let mut rival_ids =
            payments.iter().filter_map(|payment| payment.secondary_id).flat_map(|id| self.list_rival_ids(id));
        if rival_ids.any(|id| self.outcome_heights.get(&(batch.sender, id)) > Some(&batch.checked_height)) {
            return Err(RejectionReason::Conflict);
        }
        for payment in payments {
            match &payment.action {
                Action::Transfer(transfer) => {
                    next.move_funds(batch.sender, transfer.recipient, &transfer.asset, transfer.amount)?
                }
                Action::Exchange(trade) => {
                    next.move_funds(batch.sender, trade.taker, &trade.maker_asset, trade.maker_amount)?;
                    next.move_funds(trade.taker, batch.sender, &trade.taker_asset, trade.taker_amount).map_err(
                        |reason| match reason {
                            RejectionReason::InsufficientFunds => RejectionReason::TakerInsufficientFunds,
                            reason => reason,
                        },
                    )?;
                }
                Action::SetPolicy(_) if next.open_account(batch.sender).policy_height > batch.checked_height => {
                    return Err(RejectionReason::KeysChanged);
                }
                Action::SetPolicy(policy) => next.set_policy(batch.sender, policy),
                Action::Cancel => {}
                Action::Queue(_) | Action::Decide(_) | Action::Resolve(_) | Action::Outline(_) => {
                    unreachable!("the model's workloads have no instructions")
                }
                Action::Close => return Err(RejectionReason::Expired),
                Action::Retain(retention) => {
                    let entry = next.retentions.entry((retention.account, retention.id)).or_insert((header.height, 0));
                    entry.1 = entry.1.max(time_ms + 1_000 * u64::from(retention.duration_seconds));
                }
            }
        }
        next.charge_growth(*batch.get_paying_account(), self, 0)?;
        *self = next;
        Ok(())
    }

    /// Returns `account`, or the account whose key its policy has.
    pub fn find_signer_index(&self, account: u32) -> u32 {
        account + u32::from(self.get_signer(derive_key(account)) != derive_key(account))
    }
}
