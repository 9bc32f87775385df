//! Batches that are signed long before they are sent: offers, and drafts with an id.

use std::time::Duration;

use futures::{StreamExt, stream};
use nilvara_api::{ActionKind, MAX_BATCH_LENGTH, PaymentLookupRequest, PaymentState, PaymentStatus, Reason, list_legs};
use nilvara_types::{
    Action, ApprovalList, Asset, Batch, Decision, MAX_OPERATIONS, MAX_RETENTION_SECONDS, PAYMENT_WINDOW_HEIGHTS,
    Payment, PaymentId, PublicKey, Retention, Transaction, list_conflicting_ids,
};
use tokio::time::Instant;

use crate::{
    Client, DecisionError, DecisionTarget, Draft, DraftBody, DraftError, DraftKind, Error, HeightAnswer, NodeClient,
    PaymentError, PaymentFailure, PaymentOptions, PaymentOutcome, PaymentResult, PaymentStream, RequestError,
    SettlementFailure, WaitOptions, Wallet, add_duration, clock::estimate_time_ms, get_clock_ms,
    lookup::check_completeness, paid_rows::compute_invoice_ids, payment_group::Group, payment_queue::create_entries,
    signer::create_batch,
};

/// Each has one connection.
const MAX_CONCURRENT_GROUP_COUNT: usize = 50;

impl Client {
    /// Prepares `action` of `sender` for keys on other machines. Drafts and calls with one `id` settle at most once in total;
    /// without one, it is random. Sends nothing.
    ///
    /// The draft is valid for 256 heights. With a `validity`, [`Wallet::retain_draft`] extends that. An instruction needs one,
    /// which counts from its `not_before_ms` if that is later than now.
    pub async fn prepare_payment(
        &self,
        sender: PublicKey,
        id: Option<PaymentId>,
        action: Action,
        validity: Option<Duration>,
    ) -> Result<Draft, Error> {
        let decision_height = match &action {
            Action::Decide(decision) => Some(self.find_open_target(&sender, decision).await?.checked_height),
            _ => None,
        };
        self.prepare_action(sender, id, action, validity, None, decision_height).await
    }

    /// Like [`Self::prepare_payment`] for a decision of `party`, but fails unless the instruction is in `asset`.
    pub async fn prepare_decision(
        &self,
        party: PublicKey,
        id: Option<PaymentId>,
        decision: Decision,
        asset: Option<Asset>,
        validity: Duration,
    ) -> Result<Draft, Error> {
        let target = self.find_open_target(&party, &decision).await?;
        asset.map_or(Ok(()), |asset| target.check_currency(self.genesis(), &asset))?;
        self.prepare_action(party, id, Action::Decide(decision), Some(validity), None, Some(target.checked_height))
            .await
    }

    async fn find_open_target(&self, party: &PublicKey, decision: &Decision) -> Result<DecisionTarget, Error> {
        let target = self.find_decision_target(party, decision).await?;
        if target.instruction.is_some() { Ok(target) } else { Err(DecisionError::NotOpen(decision.payment_id).into()) }
    }

    /// `acceptance_period` is that of a trade, and `decision_height` the checked height of a decision.
    pub(crate) async fn prepare_action(
        &self,
        sender: PublicKey,
        id: Option<PaymentId>,
        action: Action,
        validity: Option<Duration>,
        acceptance_period: Option<Duration>,
        decision_height: Option<u64>,
    ) -> Result<Draft, Error> {
        action.check_format()?;
        let from_height = if id.is_some() { None } else { Some(self.get_next_height(&sender).await?) };
        let id = id.unwrap_or_else(|| PaymentId(rand::random()));
        let mut list = self.look_up_payments(&sender, &[id], from_height).await?;
        // Only the refusal needs a current answer.
        if list.can_be_outdated() && check_open(&list.results[0], &action).is_err() {
            list = self.look_up_current_payments(&sender, &[id], from_height).await?;
        }
        let checked_height = decision_height.unwrap_or(list.checked_height);
        check_open(&list.results[0], &action)?;
        let client = from_height.into_iter().fold(self.clone(), Self::with_from_height);
        // The node of `list` may lag behind the one that has shown a decision's instruction.
        if checked_height > list.checked_height {
            check_open(&client.look_up_at_height(&sender, &[id], checked_height).await?[0], &action)?;
        }
        client.check_unpaid_row(&sender, id, &action).await?;
        let (taker, start_ms) = (action.find_trade().map(|trade| trade.taker), get_not_before_ms(&action));
        let time_ms = estimate_time_ms(&list, self.get_confirmation_timeout());
        let deadline_ms = validity.map(|validity| add_duration(time_ms.max(start_ms), validity));
        let acceptance_deadline_ms = acceptance_period.map(|period| add_duration(time_ms, period)).min(deadline_ms);
        let mut payment = Payment { acceptance_deadline_ms, ..Payment::new(id, deadline_ms, action) };
        payment.secondary_id = compute_invoice_ids(&payment).filter(|_| list.has_locks()).map(|ids| ids.1);
        let batch = create_batch(sender, taker, checked_height, vec![payment]);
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
        let statuses = self.look_up_at_height(&batch.sender, &ids, batch.checked_height).await?;
        let is_checked =
            |status: &PaymentStatus| status.position.is_some_and(|position| position.height <= batch.checked_height);
        let mut entries = statuses.iter().zip(&batch.payments).filter(|(status, _)| is_checked(status));
        entries.try_for_each(|(status, payment)| check_open(status, &payment.action))?;
        match (batch.payments.as_slice(), statuses.as_slice()) {
            ([payment], [status]) if status.status != PaymentState::Final => {
                let needs_lock = self.check_unpaid_row(&batch.sender, payment.id, &payment.action).await?;
                if needs_lock && payment.secondary_id.is_none() { Err(DraftError::MissingLock.into()) } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    /// Returns the status of each of `ids` from a node whose final height is at least `height`.
    pub(crate) async fn look_up_at_height(
        &self,
        sender: &PublicKey,
        ids: &[PaymentId],
        height: u64,
    ) -> Result<Vec<PaymentStatus>, RequestError> {
        let request = &PaymentLookupRequest { ids: ids.to_vec(), from_height: self.from_height, after_height: None };
        let look_up = |node: NodeClient| async move {
            let list = node.look_up_payments(sender, request, Default::default()).await?;
            check_completeness(&node, &list, request.from_height)?;
            if list.checked_height < height {
                return Err(RequestError::Behind { url: node.url().to_owned(), height });
            }
            Ok(list)
        };
        Ok(self.call_current_node(look_up).await?.results)
    }

    /// Sends signed batches of one sender, and yields the outcome of each listed payment, by its index in all lists together.
    pub fn send_batches(&self, batches: Vec<(Transaction, Vec<Payment>)>, options: PaymentOptions) -> PaymentStream {
        let checked_heights =
            batches.iter().filter_map(|(transaction, _)| Some(transaction.as_batch()?.checked_height));
        let from_height = checked_heights.min().map(|height| height.saturating_add(1));
        let group_options = PaymentOptions { from_height, ..options }.into();
        let lengths = Vec::from_iter(batches.iter().map(|(_, payments)| payments.len()));
        let (transactions, payments): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
        let (entries, results) = create_entries(payments.concat(), options.wait.timeout);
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
    pub(crate) async fn settle_batch(&self, transaction: &Transaction, options: PaymentOptions) -> PaymentResult {
        let batch = transaction.as_batch().expect("the caller has checked the kind");
        let (id, payment, start_time) = (*transaction.id(), &batch.payments[0], Instant::now());
        let send_batch = async |waits_for_resolution| {
            let options =
                PaymentOptions { wait: options.wait.subtract_elapsed(start_time), waits_for_resolution, ..options };
            let mut results = self.send_batches(vec![(transaction.clone(), vec![payment.clone()])], options);
            results.next().await.expect("each payment has a result").1
        };
        if batch.find_trade().is_none() {
            return send_batch(options.waits_for_resolution).await;
        }
        // The taker has signed only this offer. Another one with the same id is another deal, even with equal terms.
        let mut waits_for_resolution = false;
        loop {
            let result = send_batch(waits_for_resolution).await;
            let accepted_id = match &result {
                Ok(outcome) if outcome.status == PaymentState::Queued => {
                    if outcome.id == id && options.waits_for_resolution {
                        waits_for_resolution = true;
                        continue;
                    }
                    outcome.id
                }
                // A node of an earlier release omits `queuing_id`. The engine has compared the terms.
                Ok(outcome) if outcome.status == PaymentState::Final => match payment.action.find_instruction() {
                    Some(_) => outcome.queuing_id.unwrap_or(id),
                    None => outcome.id,
                },
                Err(PaymentError { cause: PaymentFailure::KeyReuse(other_id), .. }) => *other_id,
                _ => return result,
            };
            if accepted_id == id {
                return result;
            }
            // A node below the checked height can report a trade that had ended when the maker signed.
            if let Ok(outcome) = &result
                && outcome.status == PaymentState::Queued
                && outcome.position.is_some_and(|position| position.height <= batch.checked_height)
                && !self
                    .look_up_at_height(&batch.sender, &[payment.id], batch.checked_height)
                    .await
                    .is_ok_and(|statuses| statuses[0].transaction_id == Some(accepted_id))
            {
                if start_time.elapsed() < options.wait.timeout {
                    continue;
                }
                let cause = SettlementFailure::Timeout { last_error: None }.into();
                return Err(PaymentError { payment_id: payment.id, cause, last_status: None });
            }
            return Ok(PaymentOutcome::without_block(payment.id, id, PaymentState::Rejected, Some(Reason::Duplicate)));
        }
    }

    /// Returns a height above every final one that a reachable node knows.
    pub(crate) async fn get_next_height(&self, address: &PublicKey) -> Result<u64, RequestError> {
        // This reports no outcome, so it awaits no probe.
        let accounts = self.call_all_nodes(|node| async move { node.get_account(address).await }).await?;
        self.check_known_halts(u64::MAX)?;
        Ok(accounts.iter().map(|account| account.height).fold(0, u64::max).saturating_add(1))
    }
}

fn check_open(status: &PaymentStatus, action: &Action) -> Result<(), Error> {
    match status.status {
        PaymentState::Queued if *action == Action::Cancel && status.action == Some(ActionKind::QueuedTransfer) => {
            Ok(())
        }
        PaymentState::Final | PaymentState::Cancelled | PaymentState::Queued => {
            Err(Error::ClosedPayment(status.payment_id, status.status))
        }
        _ if status.is_closed && *action != Action::Cancel => {
            Err(Error::ClosedPayment(status.payment_id, PaymentState::Rejected))
        }
        _ => Ok(()),
    }
}

fn get_not_before_ms(action: &Action) -> u64 {
    action.find_instruction().map_or(0, |instruction| instruction.not_before_ms)
}

impl Wallet {
    /// Makes the ledger remember the id and the lock of `draft` for `validity`, if [`Client::needs_retention`]. Any account can pay for that,
    /// within 256 heights of the draft's preparation.
    pub async fn retain_draft(&self, draft: &Draft, validity: Duration, options: WaitOptions) -> Result<(), Error> {
        let DraftBody::Batch(batch) = draft.body() else { return Ok(()) };
        let Payment { acceptance_deadline_ms, action, .. } = &batch.0.payments[0];
        let start_ms = if acceptance_deadline_ms.is_some() { 0 } else { get_not_before_ms(action) };
        let delay_ms = start_ms.saturating_sub(get_clock_ms());
        let max_delay = Duration::from_secs(MAX_RETENTION_SECONDS.into()).saturating_sub(validity);
        let validity = validity + max_delay.min(Duration::from_millis(delay_ms));
        if !self.client.needs_retention(validity) {
            return Ok(());
        }
        // The ledger time of the retention's block can precede the preparation. A further day would raise the fee.
        let seconds = validity.as_millis().div_ceil(1_000);
        let padded_seconds = seconds + u128::from(self.client.get_confirmation_timeout().as_secs());
        let duration_seconds = padded_seconds.min(seconds.next_multiple_of(86_400)).try_into().unwrap_or(u32::MAX);
        let payments = Vec::from_iter(batch.0.payments[0].list_ids().flat_map(list_conflicting_ids).map(|id| {
            let retention = Retention { account: batch.0.sender, id, duration_seconds };
            Payment::new(PaymentId(rand::random()), None, Action::Retain(retention))
        }));
        payments[0].action.check_format()?;
        let from_height = Some(self.client.get_next_height(&self.address()).await?);
        let mut results = self.send_payments(payments, PaymentOptions { from_height, ..options.into() });
        while let Some((_, result)) = results.next().await {
            let cause = match result {
                Err(error) => error.cause.to_string(),
                Ok(outcome) if outcome.status != PaymentState::Final => format!("it is {}", outcome.describe_state()),
                Ok(outcome)
                    if outcome.position.is_some_and(|position| position.height > batch.0.get_last_window_height()) =>
                {
                    format!("it has settled over {PAYMENT_WINDOW_HEIGHTS} heights after the preparation")
                }
                Ok(_) => continue,
            };
            return Err(DraftError::Retention(cause).into());
        }
        Ok(())
    }
}
