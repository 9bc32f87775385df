//! Queued transfers, trades and holds. `docs/netting.md` states their rules.

use std::time::Duration;

use nilvara_api::{ActionKind, PaymentState};
use nilvara_types::{
    Action, Amount, Decision, Domain, Hash, Instruction, Payment, PaymentId, PublicKey, Terms, Transaction,
    TransactionFormatError, Transfer,
};
use tokio::time::Instant;

use crate::{
    CancellationError, Client, Error, PaymentOptions, PaymentOutcome, WaitOptions, Wallet, add_duration, get_clock_ms,
};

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
        Ok(self.send_payment(create_instruction(id, Terms::Hold(transfer), 0, duration), options.into()).await?)
    }

    /// Pays `posted_amount` of a hold to its recipient, and releases the rest. The recipient can post any part, and the sender
    /// only the whole. Returns the outcome of the decision, or that of the hold if another decision has posted the same amount.
    pub async fn post_hold(
        &self,
        sender: PublicKey,
        payment_id: PaymentId,
        posted_amount: Amount,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        if posted_amount == 0 {
            return Err(TransactionFormatError::ZeroAmount.into());
        }
        // A posted hold settles its id for good, so no later hold needs the same decision.
        let action = Action::Decide(Decision { sender, payment_id, posted_amount });
        let id = Hash::compute(Domain::PaymentContent, &action).into();
        let (client, decision) =
            (&self.client, self.send_payment(Payment::new(id, None, action), options.into()).await?);
        let Some(position) = decision.position.filter(|_| decision.status != PaymentState::Final) else {
            return Ok(decision);
        };
        let status = client.look_up_at_height(&sender, &[payment_id], position.height).await?.remove(0);
        let is_posted = (status.status, status.action) == (PaymentState::Final, Some(ActionKind::Hold));
        let Some(id) = &status.transaction_id.filter(|_| is_posted) else { return Ok(decision) };
        let content = client.call_with_retries(|node| async move { node.get_transaction_content(id).await }).await?;
        let is_same_post = content.transfers.iter().any(|leg| {
            (leg.payment_id, leg.amount) == (Some(payment_id), posted_amount)
                && [leg.sender, leg.recipient].contains(&self.address())
        });
        Ok(if is_same_post { PaymentOutcome::new(status, *id, true) } else { decision })
    }

    /// Voids a hold as its recipient or a queued transfer as its sender, or consents to voiding a trade. Returns the outcome of
    /// the instruction, which is `queued` until the other party of a trade consents too.
    pub async fn void_instruction(
        &self,
        sender: PublicKey,
        payment_id: PaymentId,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let (start_time, client) = (Instant::now(), &self.client);
        // A consent to an expired trade says nothing about a later one with its id, so each call decides anew.
        let action = Action::Decide(Decision { sender, payment_id, posted_amount: 0 });
        let from_height = Some(client.get_next_height(&self.address()).await?);
        let payment_options = PaymentOptions { from_height, ..options.subtract_elapsed(start_time).into() };
        let decision =
            self.send_payment(Payment::new(PaymentId(rand::random()), None, action), payment_options).await?;
        let height = decision.position.map_or(0, |position| position.height);
        let status = client.look_up_at_height(&sender, &[payment_id], height).await?.remove(0);
        let is_open = status.status == PaymentState::Queued;
        match status.position.and(status.transaction_id) {
            Some(id) if !is_open || decision.status == PaymentState::Final => {
                Ok(PaymentOutcome::new(status, id, false))
            }
            _ => Err(CancellationError::Rejected(decision.describe_state()).into()),
        }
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
