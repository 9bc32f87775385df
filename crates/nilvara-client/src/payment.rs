//! One payment, from its first signature to its outcome, across repeated calls. See `journal/idempotency-keys.md`.

use std::{io, path::PathBuf, time::Duration};

use nilvara_api::{ErrorCode, LaneQuery, Reason, Status, TransactionStatus};
use nilvara_types::{Link, Transaction, Transfer};
use tokio::time::{Instant, timeout};

use crate::{
    Error, FIRST_BULK_LANE, IdempotencyKey, PaymentKey, SettlementFailure, SettlementProgress, WaitOptions, Wallet,
    payment_journal::JournalEntry,
    shared_lane::{LaneCursor, NextStep, get_link},
};

/// The reads before a signature get this long even if the call's timeout is shorter.
pub const MIN_PREPARATION_TIMEOUT: Duration = Duration::from_secs(5);

/// How a call recognizes an earlier attempt of the same payment.
#[derive(Clone, Debug)]
pub enum Deduplication {
    /// Resumes an identical payment of the wallet's journal whose outcome no caller has received. If that one is final
    /// already, the call can also be a further payment, so it fails with [`Error::AlreadyPaid`].
    Journal,
    /// Like `Journal`, for a call that is known to be a retry. Also joins an identical call that still runs.
    Retry,
    /// Finds the key in the ledger, and needs no local state.
    Key(IdempotencyKey),
    /// The caller stores the first transaction, and passes it in a repeated call.
    Stored(Option<Transaction>),
}

/// What [`Wallet::send_transfer`] runs, for callers that need its steps.
pub struct Payment<'a> {
    wallet: &'a Wallet,
    transfer: Transfer,
    /// `None` in the wallet's own lane.
    cursor: Option<LaneCursor>,
    entry: Option<JournalEntry>,
    transaction: Option<Transaction>,
    is_resumed: bool,
    /// Whether the call has resumed a journal entry without stating that it is a retry.
    is_ambiguous: bool,
    awaits_outcome: bool,
    /// Whether the last result of `settle` ends the payment.
    is_decided: bool,
    defers_acknowledgement: bool,
}

impl Wallet {
    /// Pays `transfer` and returns its outcome. If an identical call on this machine ended without an outcome, by an
    /// error, a cancellation or a crash, resumes that payment instead, or fails with [`Error::AlreadyPaid`] if it is
    /// final already.
    pub async fn send_transfer(&self, transfer: Transfer, options: WaitOptions) -> Result<TransactionStatus, Error> {
        self.begin_payment(transfer, Deduplication::Journal)?.settle(options, |_| Ok(()), |_| {}).await
    }

    /// Repeats a call of [`Self::send_transfer`] that ended without an outcome, and returns the outcome of that payment.
    pub async fn retry_transfer(&self, transfer: Transfer, options: WaitOptions) -> Result<TransactionStatus, Error> {
        self.begin_payment(transfer, Deduplication::Retry)?.settle(options, |_| Ok(()), |_| {}).await
    }

    /// Pays `transfer` at most once for `idempotency_key`, whichever processes and nodes repeat the call.
    pub async fn send_transfer_once(
        &self,
        transfer: Transfer,
        idempotency_key: &str,
        options: WaitOptions,
    ) -> Result<TransactionStatus, Error> {
        let deduplication = Deduplication::Key(idempotency_key.parse()?);
        self.begin_payment(transfer, deduplication)?.settle(options, |_| Ok(()), |_| {}).await
    }

    /// Signs and sends nothing.
    pub fn begin_payment(&self, transfer: Transfer, deduplication: Deduplication) -> Result<Payment<'_>, Error> {
        let is_retry = matches!(deduplication, Deduplication::Retry);
        match deduplication {
            Deduplication::Journal | Deduplication::Retry => {
                let (sender, key) = (self.address(), PaymentKey::new(transfer.recipient, &transfer.reference));
                let (code, amount) = match self.client.genesis().find_currency(&transfer.asset) {
                    Some(currency) => (currency.code.clone(), currency.format_amount(transfer.amount)),
                    None => (format!("{:?}", transfer.asset), transfer.amount.to_string()),
                };
                let entry = self.journal.register_decimal_call(&sender, &key, &code, &amount, is_retry)?;
                self.begin_registered_payment(transfer, entry)
            }
            Deduplication::Key(key) => self.create_payment(transfer, Some(LaneCursor::from_key(key)), None, None),
            Deduplication::Stored(transaction) => self.create_payment(transfer, None, None, transaction),
        }
    }

    /// Like [`Self::begin_payment`], for the `entry` from [`PaymentJournal::register_call`](crate::PaymentJournal::register_call).
    pub fn begin_registered_payment(&self, transfer: Transfer, entry: JournalEntry) -> Result<Payment<'_>, Error> {
        self.create_payment(transfer, None, Some(entry), None)
    }

    /// Returns the state file for which `transfer` fails with [`Error::ReplacedNetwork`]. Delete it once you have its
    /// outcome from the replaced network. An identical call is then a new payment.
    pub fn find_predecessor_file(&self, transfer: &Transfer, is_retry: bool) -> Result<Option<PathBuf>, Error> {
        if self.client.genesis().find_predecessor_hash().is_none() {
            return Ok(None);
        }
        self.journal.find_foreign_entry(self.client.network_id(), &self.address(), transfer, is_retry)
    }

    /// Returns whether every node lacks the block that has consumed the slot of `transaction`, and is not fetching it.
    async fn is_outcome_pruned(&self, transaction: &Transaction) -> bool {
        let (body, client) = (transaction.body(), &self.client);
        let before_sequence = body.sequence.saturating_add(1);
        let query = LaneQuery { from_sequence: body.sequence, before_sequence, from_height: 1 };
        let read_slot =
            |index| async move { client.get_node(index).await?.get_lane_history(&body.sender, body.lane, query).await };
        for index in 0..client.count_nodes() {
            if !read_slot(index).await.is_err_and(|error| error.get_code() == Some(ErrorCode::HistoryUnavailable)) {
                return false;
            }
        }
        true
    }

    /// Returns whether the final state shows that `transaction` never moves funds.
    async fn is_refusal_permanent(&self, transaction: &Transaction) -> Result<bool, Error> {
        let body = transaction.body();
        let head = self.client.get_lane_head(&body.sender, body.lane).await?;
        Ok(head.next_sequence <= body.sequence
            && (head.final_height >= body.expiry_height || self.is_lane_unavailable(body.lane).await?))
    }

    fn create_payment(
        &self,
        transfer: Transfer,
        cursor: Option<LaneCursor>,
        mut entry: Option<JournalEntry>,
        mut transaction: Option<Transaction>,
    ) -> Result<Payment<'_>, Error> {
        transfer.recipient.check_validity()?;
        if cursor.is_some() && self.from_height.is_none() && self.client.genesis().find_predecessor_hash().is_some() {
            return Err(Error::ReplacedNetwork);
        }
        if let Some(entry) = &entry
            && self.find_predecessor_file(&transfer, entry.is_retry)?.is_some()
        {
            return Err(Error::ReplacedNetwork);
        }
        // Resuming would sign the stored transaction again, for this network.
        if transaction.as_ref().is_some_and(|stored| self.client.may_be_of_predecessor(stored)) {
            return Err(Error::ReplacedNetwork);
        }
        if let Some(entry) = &mut entry {
            let currency = self.client.genesis().find_currency(&transfer.asset);
            entry.journal.clone().claim_entry(
                entry,
                self.client.network_id(),
                &self.address(),
                &transfer,
                currency.as_deref(),
            )?;
            transaction = entry.transaction.clone();
        }
        let is_resumed = transaction.is_some();
        let is_ambiguous = is_resumed && entry.as_ref().is_some_and(|entry| !entry.is_retry);
        Ok(Payment {
            wallet: self,
            transfer,
            cursor,
            entry,
            transaction,
            is_resumed,
            is_ambiguous,
            awaits_outcome: true,
            is_decided: false,
            defers_acknowledgement: false,
        })
    }
}

/// Returns whether the payment of `transaction` continues with another transaction after `status`.
pub(crate) fn may_continue(transaction: &Transaction, status: &TransactionStatus) -> bool {
    status.reason == Some(Reason::GuardConflict)
        || (status.reason == Some(Reason::Conflict) && transaction.body().lane >= FIRST_BULK_LANE)
}

impl Payment<'_> {
    /// Makes [`Self::settle`] return once a node holds the transaction. That counts as the caller's result.
    pub fn skip_outcome(&mut self) {
        self.awaits_outcome = false;
    }

    /// Keeps the journal entry after [`Self::settle`], for a caller that must first pass the result on.
    pub fn defer_acknowledgement(&mut self) {
        self.defers_acknowledgement = true;
    }

    /// Removes the journal entry if [`Self::settle`] has decided the payment. An identical call is then a new payment.
    pub fn acknowledge_outcome(&mut self) -> Result<(), Error> {
        let Some(entry) = self.entry.take_if(|_| self.is_decided) else { return Ok(()) };
        entry
            .journal
            .clone()
            .remove_entry(entry, self.defers_acknowledgement)
            .map_err(|cause| Error::UnresolvedPayment(cause.into()))
    }

    /// Whether an earlier call has signed this payment, as far as is known yet.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the outcome. `before_sending` receives each transaction: there is another only after the previous
    /// one has lost to an unrelated payment.
    pub async fn settle(
        &mut self,
        options: WaitOptions,
        before_sending: impl FnMut(&Transaction) -> io::Result<()>,
        report_progress: impl FnMut(SettlementProgress),
    ) -> Result<TransactionStatus, Error> {
        let result = async {
            let (client, sender) = (&self.wallet.client, self.wallet.address());
            let start_height = match &self.entry {
                Some(entry) if self.is_ambiguous && entry.is_reported => u64::MAX,
                _ if self.is_ambiguous => client.get_account(&sender).await?.height,
                _ => 0,
            };
            let wallet = self.wallet;
            let resumed = self.transaction.clone().zip(self.entry.as_ref().map(|entry| entry.path.clone()));
            let detect_pruning = async {
                let (transaction, path) = resumed?;
                wallet
                    .is_outcome_pruned(&transaction)
                    .await
                    .then(|| Error::PrunedOutcome { id: *transaction.id(), path })
            };
            let status = tokio::select! {
                result = self.run_attempts(options, before_sending, report_progress) => result?,
                Some(error) = detect_pruning => return Err(Error::UnresolvedPayment(error.into())),
            };
            if status.status == Status::Final && status.position.is_some_and(|position| position.height <= start_height)
            {
                return Err(Error::AlreadyPaid(status.into()));
            }
            Ok(status)
        };
        let result = result.await;
        if let Some(entry) = &mut self.entry {
            // An error before the signature tells the caller of a plain call that nothing was paid.
            entry.is_unresolved = entry.is_retry;
        }
        let is_decided = matches!(result, Ok(_) | Err(Error::ReferenceReuse(_) | Error::PermanentRefusal { .. }));
        let is_refused = matches!(&result, Err(Error::Settlement(error))
                if matches!(&error.cause, SettlementFailure::Refused(refusal) if !refusal.retryable));
        self.is_decided = is_decided || (is_refused && !self.is_resumed);
        if !self.defers_acknowledgement {
            self.acknowledge_outcome()?;
        }
        let may_have_settled = self.transaction.is_some() || self.cursor.is_some();
        result.map_err(|error| match error {
            Error::Request(_) | Error::LaneTimeout(_) | Error::PreparationTimeout if may_have_settled => {
                Error::UnresolvedPayment(error.into())
            }
            _ => error,
        })
    }

    async fn run_attempts(
        &mut self,
        options: WaitOptions,
        mut before_sending: impl FnMut(&Transaction) -> io::Result<()>,
        mut report_progress: impl FnMut(SettlementProgress),
    ) -> Result<TransactionStatus, Error> {
        let (wallet, start_time) = (self.wallet, Instant::now());
        let get_options = || WaitOptions { timeout: options.timeout.saturating_sub(start_time.elapsed()), ..options };
        loop {
            let previous = self.transaction.as_ref();
            let find_step = async {
                match (&mut self.cursor, previous) {
                    (Some(cursor), _) => {
                        cursor.find_next_step(wallet, &self.transfer, previous, get_options().timeout).await
                    }
                    (None, Some(transaction)) => Ok(NextStep::Resend(transaction.clone())),
                    (None, None) => Ok(NextStep::Send(
                        wallet.sign_transfers(std::slice::from_ref(&self.transfer), 1).await?.remove(0),
                    )),
                }
            };
            let step = timeout(get_options().timeout.max(MIN_PREPARATION_TIMEOUT), find_step).await;
            let step = step.map_err(|_| Error::PreparationTimeout)??;
            let previous_id = previous.map(|transaction| *transaction.id());
            let wait_for_outcome =
                async |id| Ok(wallet.client.wait_for_ids(&[id], true, get_options()).await?.remove(0));
            let transaction = match step {
                NextStep::Send(transaction) => transaction,
                NextStep::Resend(transaction) => {
                    self.is_resumed |= previous_id != Some(*transaction.id());
                    // The key that signed it may be replaced by now. A new signature keeps the id.
                    transaction.body().clone().sign(wallet.client.network_id(), &wallet.key)?
                }
                NextStep::ReportOutcome(id) => {
                    self.is_resumed |= previous_id != Some(id);
                    return wait_for_outcome(id).await;
                }
                NextStep::ReportCancellation(id) => {
                    return wait_for_outcome(previous_id.ok_or(Error::ConcurrentCancellation(id))?).await;
                }
            };
            // The gap filler must not cancel the transaction while it is being saved.
            let _registration = wallet.register_sequences(std::slice::from_ref(&transaction));
            if let Some(entry) = &mut self.entry {
                entry.journal.clone().save_transaction(entry, &transaction).await?;
            }
            before_sending(&transaction)?;
            let mut attempt_options = get_options();
            // The predecessor of a link can be lost, and only another reading of the lane shows that gap.
            let needs_recheck = matches!(get_link(&transaction), Link::After(_))
                && attempt_options.timeout > wallet.client.failover_timeout;
            if needs_recheck {
                attempt_options.timeout = wallet.client.failover_timeout;
            }
            let (node_index, transactions) =
                (wallet.client.get_current_index(), std::slice::from_ref(&*self.transaction.insert(transaction)));
            let result = if self.awaits_outcome {
                wallet.settle_with_gap_filling(transactions, attempt_options, &mut report_progress).await
            } else {
                wallet.client.submit_transactions(transactions, attempt_options.timeout).await
            };
            let status = match result {
                Err(error) if needs_recheck && matches!(error.cause, SettlementFailure::Timeout { .. }) => {
                    wallet.client.switch_node(node_index);
                    continue;
                }
                Err(error) => {
                    if let (None, SettlementFailure::Refused(refusal)) = (&self.cursor, &error.cause)
                        && let Ok(Ok(true)) =
                            timeout(get_options().timeout, wallet.is_refusal_permanent(&transactions[0])).await
                    {
                        return Err(Error::PermanentRefusal { id: *transactions[0].id(), cause: refusal.to_string() });
                    }
                    return Err(error.into());
                }
                Ok(mut statuses) => statuses.remove(0),
            };
            self.cursor = self.cursor.take().or_else(|| LaneCursor::from_rejected(&transactions[0]));
            match (&mut self.cursor, status.position) {
                (Some(cursor), Some(position))
                    if may_continue(&transactions[0], &status)
                        || (cursor.has_key() && status.status == Status::Rejected) =>
                {
                    cursor.min_height = cursor.min_height.max(position.height);
                }
                _ => return Ok(status),
            }
        }
    }
}
