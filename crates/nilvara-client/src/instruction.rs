//! Queued transfers, trades and holds. `docs/netting.md` states their rules.

use std::time::Duration;

use nilvara_types::{Action, Instruction, Payment, PaymentId, Terms, Transaction, Transfer};

use crate::{Client, Error, PaymentOptions, PaymentOutcome, WaitOptions, Wallet, add_duration, get_clock_ms};

/// Returns the payment that queues `terms`. It expires `duration` after the later of `not_before_ms` and now.
pub fn create_instruction(id: PaymentId, terms: Terms, not_before_ms: u64, duration: Duration) -> Payment {
    let deadline_ms = add_duration(get_clock_ms().max(not_before_ms), duration);
    Payment::new(id, Some(deadline_ms), Action::Queue(Instruction { not_before_ms, terms }.into()))
}

impl Wallet {
    /// Like [`Self::send_transfer_once`], but the ledger waits up to `duration` after `not_before_ms`, or after now, for funds
    /// or an offset. Returns `queued` until then, unless [`PaymentOptions::waits_for_resolution`] is set.
    pub async fn queue_transfer(
        &self,
        transfer: Transfer,
        idempotency_key: &str,
        not_before_ms: u64,
        duration: Duration,
        options: PaymentOptions,
    ) -> Result<PaymentOutcome, Error> {
        let id = PaymentId::from_idempotency_key(idempotency_key)?;
        let options = PaymentOptions { refuses_paid_rows: true, validity: Some(duration), ..options };
        Ok(self
            .send_payment(create_instruction(id, Terms::Transfer(transfer), not_before_ms, duration), options)
            .await?)
    }

    /// Locks the amount of `transfer` for `duration`, at most once for `idempotency_key`. Returns `queued` while it is locked.
    pub async fn create_hold(
        &self,
        transfer: Transfer,
        idempotency_key: &str,
        duration: Duration,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let id = PaymentId::from_idempotency_key(idempotency_key)?;
        let options = PaymentOptions { refuses_paid_rows: true, validity: Some(duration), ..options.into() };
        Ok(self.send_payment(create_instruction(id, Terms::Hold(transfer), 0, duration), options).await?)
    }
}

impl Client {
    /// Like [`Self::settle_transaction`] for the acceptance of a trade, but returns `queued` once the trade binds both parties.
    pub async fn queue_trade(&self, acceptance: &Transaction, options: WaitOptions) -> Result<PaymentOutcome, Error> {
        match acceptance.as_batch() {
            Some(_) => Ok(self.settle_batch(acceptance, options.into()).await?),
            None => self.settle_transaction(acceptance, options).await,
        }
    }
}
