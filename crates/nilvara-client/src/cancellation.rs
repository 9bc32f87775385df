//! Cancels a payment, an offer or a plain transaction, and reports which side won.

use nilvara_api::{MAX_BATCH_LENGTH, PaymentState, Reason, Status};
use nilvara_types::{
    Action, LaneKey, Payment, PaymentId, PublicKey, RETIRED_LANES, Transaction, TransactionBody, TransactionId,
};
use tokio::time::{Instant, timeout};

use crate::{
    AccountKey, Client, Draft, Error, Offer, PaymentError, PaymentFailure, PaymentOptions, PaymentOutcome, WaitOptions,
    Wallet,
    stored_transaction::{derive_continuation, find_retired_body, list_stored_transactions},
};

/// The permanent result of a cancellation or a withdrawal.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Cancellation {
    /// If `true`, the target never moves funds. If `false`, it has settled.
    pub is_cancelled: bool,
    /// The outcome that shows this.
    pub outcome: PaymentOutcome,
}

impl Cancellation {
    /// `outcome` is that of the target.
    pub fn from_outcome(outcome: PaymentOutcome) -> Self {
        Self { is_cancelled: outcome.status != PaymentState::Final, outcome }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CancellationError {
    #[error("the id is mistyped, or its sender is not {0}")]
    ForeignTransaction(PublicKey),
    #[error(
        "nothing was sent, because no node knows transaction {0}, so the id may be mistyped; cancel it by its idempotency \
         key, its payment id or its signed transaction"
    )]
    UnknownTransaction(TransactionId),
    #[error("transaction {0} has several payments; cancel one by its idempotency key or payment id")]
    SeveralPayments(TransactionId),
    #[error("{0} earlier sequence numbers of the lane are missing, the limit is {MAX_BATCH_LENGTH}")]
    GapTooLong(u64),
    #[error(
        "transaction {0} never moves funds, but an earlier release has signed it, and its payment may have another id; cancel \
         the payment by its idempotency key, or look its reference up with `nilvara find`"
    )]
    PaymentMayContinue(TransactionId),
    #[error("the cancellation is {0}, so its target can still settle")]
    Rejected(String),
    #[error("{0}")]
    OpenInstruction(String),
}

impl Wallet {
    /// Claims `id` for good, unless it has settled. Also works before the payment is sent.
    pub async fn cancel_payment(&self, id: PaymentId, options: WaitOptions) -> Result<Cancellation, Error> {
        self.cancel_from_height(id, self.find_from_height(id), options).await
    }

    async fn cancel_from_height(
        &self,
        id: PaymentId,
        from_height: Option<u64>,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        let payment = Payment::new(id, None, Action::Cancel);
        let outcome = match self.send_payment(payment, PaymentOptions { from_height, ..options.into() }).await {
            Err(PaymentError { cause: PaymentFailure::Invalid(cause), .. }) => {
                return Err(CancellationError::OpenInstruction(cause).into());
            }
            result => result?,
        };
        // After any other outcome, a later attempt could settle.
        if !matches!(outcome.status, PaymentState::Final | PaymentState::Cancelled) {
            return Err(CancellationError::Rejected(outcome.describe_state()).into());
        }
        Ok(Cancellation::from_outcome(outcome))
    }

    /// Cancels a plain transaction, or the only payment of a batch. A node or the state directory must know `id`, because a
    /// mistyped one would otherwise read as cancelled.
    pub async fn cancel_transaction(&self, id: &TransactionId, options: WaitOptions) -> Result<Cancellation, Error> {
        let start_time = Instant::now();
        let cancel_transaction = async {
            if id.is_batch() {
                let (payment_id, from_height) = self.client.find_sole_payment(&self.address(), id).await?;
                return self
                    .cancel_from_height(payment_id, Some(from_height), options.subtract_elapsed(start_time))
                    .await;
            }
            let stored = list_stored_transactions(&self.state_directory, &self.address()).unwrap_or_default();
            let mut stored = stored.iter().map(|(_, stored)| stored);
            if let Some(transaction) =
                stored.find(|stored| stored.id() == id && self.client.is_signed_for_network(stored))
            {
                return self.cancel_signed_transaction(transaction, options).await;
            }
            self.client.check_known_transaction(id).await?;
            self.cancel_slot(id, options.subtract_elapsed(start_time)).await
        };
        timeout(options.timeout, cancel_transaction).await.map_err(|_| Error::Timeout)?
    }

    /// Like [`Self::cancel_transaction`], also if `transaction` was never sent.
    pub async fn cancel_signed_transaction(
        &self,
        transaction: &Transaction,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        let id = transaction.id();
        if *transaction.sender() != self.address() || !self.client.is_signed_for_network(transaction) {
            return Err(CancellationError::ForeignTransaction(self.address()).into());
        }
        match transaction.as_batch().map(|batch| batch.payments.as_slice()) {
            Some([payment]) => self.cancel_payment(payment.id, options).await,
            Some(_) => Err(CancellationError::SeveralPayments(*id).into()),
            None if find_retired_body(transaction).is_some() => {
                let start_time = Instant::now();
                match self.client.settle_transaction(transaction, options).await {
                    Err(Error::RetiredTransaction(_)) => {
                        let (id, from_height) = derive_continuation(transaction);
                        self.cancel_from_height(id, Some(from_height), options.subtract_elapsed(start_time)).await
                    }
                    result => result.map(Cancellation::from_outcome),
                }
            }
            None => timeout(options.timeout, self.cancel_slot(id, options)).await.map_err(|_| Error::Timeout)?,
        }
    }

    /// Sends a no-op for the sequence number of `id`, and for each lower one that no node holds.
    async fn cancel_slot(&self, id: &TransactionId, options: WaitOptions) -> Result<Cancellation, Error> {
        let client = &self.client;
        let body = client.build_cancellation(self.address(), id)?;
        let is_retired_lane = RETIRED_LANES.contains(&body.lane);
        let status = client.get_transaction(id).await?;
        if !status.status.is_outcome() && status.conflicting_id.is_none() {
            if is_retired_lane {
                return Err(CancellationError::PaymentMayContinue(*id).into());
            }
            let gaps = client.get_lane_state(&body.sender, body.lane).await?.list_gaps_below(id.sequence);
            let gap_length = gaps.iter().map(|gap| gap.end - gap.start).sum();
            if gap_length > MAX_BATCH_LENGTH as u64 {
                return Err(CancellationError::GapTooLong(gap_length).into());
            }
            // The lane's state has come with the fee in force.
            let body = client.build_cancellation(self.address(), id)?;
            let mut transactions = vec![self.sign_body(body.clone()).await?];
            for sequence in gaps.into_iter().flatten() {
                transactions.push(self.sign_body(TransactionBody { sequence, nonce: None, ..body.clone() }).await?);
            }
            client.settle_transactions(&transactions, options, |_| {}).await?;
        }
        let status = client.wait_for_ids(&[*id], true, options).await?.remove(0);
        if status.status == Status::Rejected && (is_retired_lane || status.reason == Some(Reason::GuardConflict)) {
            return Err(CancellationError::PaymentMayContinue(*id).into());
        }
        if status.conflicting_id.is_some() {
            // A node reports an outcome that it has, whatever `from_height` is.
            let from_height = status.position.map(|position| position.height + 1);
            let list = client.look_up_payments(&body.sender, &[id.digest.into()], from_height).await?;
            if matches!(list.results[0].status, PaymentState::Final | PaymentState::Pending) {
                return Err(CancellationError::PaymentMayContinue(*id).into());
            }
        }
        Ok(Cancellation::from_outcome(status.into()))
    }
}

impl Client {
    /// See [`Wallet::cancel_transaction`].
    pub async fn cancel_transaction(
        &self,
        key: impl Into<AccountKey>,
        id: &TransactionId,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        Wallet::new(self.clone(), key).cancel_transaction(id, options).await
    }

    /// Cancels the id of `offer`, and so every offer with its idempotency key.
    pub async fn withdraw_offer(
        &self,
        maker_key: impl Into<AccountKey>,
        offer: &Offer,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        let (maker_key, batch) = (maker_key.into(), offer.verify(self.genesis())?);
        if batch.sender != maker_key.address() {
            return Err(CancellationError::ForeignTransaction(maker_key.address()).into());
        }
        let (wallet, from_height) = (Wallet::new(self.clone(), maker_key), batch.checked_height.saturating_add(1));
        wallet.cancel_from_height(offer.payment_id, Some(from_height), options).await
    }

    /// Like [`Wallet::cancel_transaction`], for keys on other machines. Fills no gap of a lane.
    pub async fn prepare_cancellation(&self, sender: PublicKey, id: &TransactionId) -> Result<Draft, Error> {
        if id.is_batch() {
            let payment_id = self.find_sole_payment(&sender, id).await?.0;
            return self.prepare_payment(sender, Some(payment_id), Action::Cancel, None).await;
        }
        self.check_known_transaction(id).await?;
        self.create_plain_draft(self.build_cancellation(sender, id)?).await
    }

    fn build_cancellation(&self, sender: PublicKey, id: &TransactionId) -> Result<TransactionBody, CancellationError> {
        let lane = (0..=u16::MAX).find(|&lane| LaneKey::new(&sender, lane) == id.lane_key);
        let lane = lane.ok_or(CancellationError::ForeignTransaction(sender))?;
        Ok(TransactionBody::create_cancellation(sender, lane, id.sequence, self.get_plain_fee()))
    }

    async fn check_known_transaction(&self, id: &TransactionId) -> Result<(), Error> {
        match self.get_transaction(id).await?.status {
            Status::Unknown => Err(CancellationError::UnknownTransaction(*id).into()),
            _ => Ok(()),
        }
    }

    /// Returns the id of the only payment of the batch `id`, and the first height that its signer has not checked.
    pub async fn find_sole_payment(&self, sender: &PublicKey, id: &TransactionId) -> Result<(PaymentId, u64), Error> {
        self.check_known_transaction(id).await?;
        let content = self.call_any_node(|node| async move { node.get_transaction_content(id).await }).await?;
        match content.payments.as_slice() {
            _ if content.sender != *sender => Err(CancellationError::ForeignTransaction(*sender).into()),
            [payment] => Ok((payment.payment_id, id.sequence.saturating_add(1))),
            _ => Err(CancellationError::SeveralPayments(*id).into()),
        }
    }
}
