//! Batches that are signed long before they are sent: offers, and drafts with an id.

use std::time::Duration;

use futures::{StreamExt, stream};
use nilvara_api::{MAX_BATCH_LENGTH, PaymentLookupRequest, PaymentState, PaymentStatus, Reason, list_legs};
use nilvara_types::{
    Action, ApprovalList, Batch, MAX_OPERATIONS, PAYMENT_WINDOW_HEIGHTS, Payment, PaymentId, PublicKey, Retention,
    Transaction,
};

use crate::{
    Client, Draft, DraftBody, DraftError, DraftKind, Error, NodeClient, PaymentError, PaymentFailure, PaymentOptions,
    PaymentOutcome, PaymentResult, PaymentStream, RequestError, WaitOptions, Wallet, add_duration,
    lookup::check_completeness, payment_group::Group, payment_queue::create_entries, signer::create_batch,
};

/// Each has one connection.
const MAX_CONCURRENT_GROUP_COUNT: usize = 50;

impl Client {
    /// Prepares `action` of `sender` for keys on other machines. Drafts and calls with one `id` settle at most once in total;
    /// without one, it is random. Sends nothing.
    ///
    /// The draft is valid for 256 heights. With a `validity`, [`Wallet::retain_draft`] extends that.
    pub async fn prepare_payment(
        &self,
        sender: PublicKey,
        id: Option<PaymentId>,
        action: Action,
        validity: Option<Duration>,
    ) -> Result<Draft, Error> {
        action.check_format()?;
        let from_height = if id.is_some() { None } else { Some(self.get_next_height(&sender).await?) };
        let id = id.unwrap_or_else(|| PaymentId(rand::random()));
        let list = self.look_up_payments(&sender, &[id], from_height).await?;
        check_open(&list.results[0])?;
        let taker = if let Action::Exchange(trade) = &action { Some(trade.taker) } else { None };
        let deadline_ms = validity.map(|validity| add_duration(list.ledger_time_ms, validity));
        let batch = create_batch(sender, taker, list.checked_height, vec![Payment::new(id, deadline_ms, action)]);
        list_legs(&batch).try_for_each(|leg| leg.recipient.check_validity())?;
        let kind = if taker.is_some() { DraftKind::Offer } else { DraftKind::Transaction };
        self.create_batch_draft(kind, Batch { is_long_lived: validity.is_some(), ..batch }, ApprovalList::default())
            .await
    }

    /// Returns whether a batch may leave the ledger's window within `validity`.
    pub fn needs_retention(&self, validity: Duration) -> bool {
        let min_interval_ms = *self.genesis().parameters.get_block_interval_range().start();
        validity > Duration::from_millis(min_interval_ms) * PAYMENT_WINDOW_HEIGHTS as u32 / 2
    }

    /// Fails if a signature could make the id of `batch` settle twice. Only the batch's author has asserted its `checked_height`,
    /// so every other signer checks this. A batch that can no longer settle passes.
    pub async fn check_batch(&self, batch: &Batch) -> Result<(), Error> {
        let ids = Vec::from_iter(batch.payments.iter().map(|payment| payment.id));
        let look_up = async |node: NodeClient| {
            let request = PaymentLookupRequest { ids: ids.clone(), from_height: self.from_height, after_height: None };
            let list = node.look_up_payments(&batch.sender, &request, Default::default()).await?;
            check_completeness(&node, &list.results)?;
            if list.checked_height < batch.checked_height {
                return Err(RequestError::Behind { url: node.url().to_owned(), height: batch.checked_height });
            }
            Ok(list.results)
        };
        let is_checked =
            |status: &&PaymentStatus| status.position.is_some_and(|position| position.height <= batch.checked_height);
        self.call_with_retries(look_up).await?.iter().filter(is_checked).try_for_each(check_open)
    }

    /// Sends signed batches of one sender, and yields the outcome of each listed payment, by its index in all lists together.
    pub fn send_batches(&self, batches: Vec<(Transaction, Vec<Payment>)>, options: WaitOptions) -> PaymentStream {
        let checked_heights =
            batches.iter().filter_map(|(transaction, _)| Some(transaction.as_batch()?.checked_height));
        let from_height = checked_heights.min().map(|height| height.saturating_add(1));
        let group_options = PaymentOptions { from_height, ..options.into() }.into();
        let lengths = Vec::from_iter(batches.iter().map(|(_, payments)| payments.len()));
        let (transactions, payments): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
        let (entries, results) = create_entries(payments.concat(), options.timeout);
        let mut entries = entries.into_iter();
        let batches = transactions
            .into_iter()
            .zip(lengths)
            .map(move |(transaction, length)| (transaction, entries.by_ref().take(length).collect()));
        let (client, groups) = (self.clone(), stream::iter(batches).chunks(MAX_BATCH_LENGTH / MAX_OPERATIONS));
        let runs = groups
            .map(move |batches| tokio::spawn(Group::from_transactions(client.clone(), batches, group_options).run()));
        tokio::spawn(runs.buffer_unordered(MAX_CONCURRENT_GROUP_COUNT).count());
        results
    }

    /// `transaction` is a batch. Returns the outcome of its first payment.
    pub(crate) async fn settle_batch(&self, transaction: &Transaction, options: WaitOptions) -> PaymentResult {
        let batch = transaction.as_batch().expect("the caller has checked the kind");
        let mut results = self.send_batches(vec![(transaction.clone(), batch.payments[..1].to_vec())], options);
        let result = results.next().await.expect("each payment has a result").1;
        let settled_id = match &result {
            Ok(outcome) if outcome.status == PaymentState::Final => outcome.id,
            Err(PaymentError { cause: PaymentFailure::KeyReuse(id), .. }) => *id,
            _ => return result,
        };
        // The taker has signed only this offer, and another with the same id may have had another taker.
        if batch.find_trade().is_some() && settled_id != *transaction.id() {
            return Ok(PaymentOutcome::without_block(
                batch.payments[0].id,
                *transaction.id(),
                PaymentState::Rejected,
                Some(Reason::Duplicate),
            ));
        }
        result
    }

    /// Returns a height above every final one that a reachable node knows.
    pub(crate) async fn get_next_height(&self, address: &PublicKey) -> Result<u64, RequestError> {
        Ok(self.get_account(address).await?.height.saturating_add(1))
    }
}

fn check_open(status: &PaymentStatus) -> Result<(), Error> {
    match status.status {
        PaymentState::Final | PaymentState::Cancelled => Err(Error::ClosedPayment(status.payment_id, status.status)),
        _ => Ok(()),
    }
}

impl Wallet {
    /// Makes the ledger remember the id of `draft` for `validity`, if [`Client::needs_retention`]. Any account can pay for that,
    /// within 256 heights of the draft's preparation.
    pub async fn retain_draft(&self, draft: &Draft, validity: Duration, options: WaitOptions) -> Result<(), Error> {
        let DraftBody::Batch(batch) = draft.body() else { return Ok(()) };
        if !self.client.needs_retention(validity) {
            return Ok(());
        }
        let duration_seconds = validity.as_millis().div_ceil(1_000).try_into().unwrap_or(u32::MAX);
        let retention = Retention { account: batch.0.sender, id: batch.0.payments[0].id, duration_seconds };
        let payment = Payment::new(PaymentId(rand::random()), None, Action::Retain(retention));
        let from_height = Some(self.client.get_next_height(&self.address()).await?);
        let outcome = self.send_payment(payment, PaymentOptions { from_height, ..options.into() }).await;
        let cause = match outcome {
            Err(error) => error.cause.to_string(),
            Ok(outcome) if outcome.status != PaymentState::Final => format!("it is {}", outcome.describe_state()),
            Ok(outcome)
                if outcome.position.is_some_and(|position| position.height > batch.0.get_last_window_height()) =>
            {
                format!("it has settled over {PAYMENT_WINDOW_HEIGHTS} heights after the preparation")
            }
            Ok(_) => return Ok(()),
        };
        Err(DraftError::Retention(cause).into())
    }
}
