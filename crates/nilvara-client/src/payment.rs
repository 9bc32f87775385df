//! One payment, from its first signature to its outcome, across repeated calls. See `journal/idempotency-keys.md`.

use std::io;

use nilvara_api::{Reason, TransactionStatus};
use nilvara_types::{Transaction, Transfer};
use tokio::time::Instant;

use crate::{
    Error, FIRST_BULK_LANE, IdempotencyKey, PaymentKey, SettlementFailure, SettlementProgress, WaitOptions, Wallet,
    payment_journal::JournalEntry,
    shared_lane::{LaneCursor, NextStep},
};

/// How a call recognizes an earlier attempt of the same payment.
#[derive(Clone, Debug)]
pub enum Deduplication {
    /// Resumes an identical payment of the wallet's journal whose outcome no caller has received.
    Journal,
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
    awaits_outcome: bool,
}

impl Wallet {
    /// Pays `transfer` and returns its outcome. If an identical call on this machine ended without an outcome, by an
    /// error, a cancellation or a crash, resumes that payment instead.
    pub async fn send_transfer(&self, transfer: Transfer, options: WaitOptions) -> Result<TransactionStatus, Error> {
        self.begin_payment(transfer, Deduplication::Journal)?.settle(options, |_| Ok(()), |_| {}).await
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
        transfer.recipient.check_validity()?;
        if self.from_height.is_none() && self.client.genesis().find_predecessor_hash().is_some() {
            let (sender, key) = (self.address(), PaymentKey::from_transfer(&transfer));
            if matches!(deduplication, Deduplication::Key(_))
                || self.journal.has_foreign_entry(self.client.network_id(), &sender, &key)
            {
                return Err(Error::ReplacedNetwork);
            }
        }
        let (entry, transaction) = match &deduplication {
            Deduplication::Journal => {
                let entry = self.journal.claim_entry(self.client.network_id(), &self.address(), &transfer)?;
                let transaction = entry.transaction.clone();
                (Some(entry), transaction)
            }
            Deduplication::Key(_) => (None, None),
            Deduplication::Stored(transaction) => (None, transaction.clone()),
        };
        let is_reference_unique =
            !transfer.reference.is_empty() && entry.as_ref().is_none_or(|entry| !entry.has_concurrent_call);
        let cursor = match (deduplication, transaction.as_ref().map(Transaction::body)) {
            (Deduplication::Key(key), _) => Some(LaneCursor::from_key(key)),
            (_, Some(body)) => {
                body.nonce.filter(|_| body.lane >= FIRST_BULK_LANE).map(|nonce| LaneCursor::new(body.lane, nonce))
            }
            (_, None) => is_reference_unique
                .then(|| LaneCursor::new(PaymentKey::from_transfer(&transfer).compute_lane(), rand::random())),
        };
        let is_resumed = transaction.is_some();
        Ok(Payment { wallet: self, transfer, cursor, entry, transaction, is_resumed, awaits_outcome: true })
    }
}

impl Payment<'_> {
    /// Signs a new payment without an idempotency key in the wallet's lane, where it cannot exclude a bulk payment.
    pub fn use_wallet_lane(&mut self) {
        self.cursor.take_if(|cursor| !cursor.is_keyed && !self.is_resumed);
    }

    /// Makes [`Self::settle`] return once a node holds the transaction. That counts as the caller's result.
    pub fn skip_outcome(&mut self) {
        self.awaits_outcome = false;
    }

    /// Whether an earlier call has signed this payment, as far as is known yet.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the outcome. `before_sending` receives each transaction: there is another only after an unrelated
    /// payment has taken the sequence number of the previous one.
    pub async fn settle(
        &mut self,
        options: WaitOptions,
        before_sending: impl FnMut(&Transaction) -> io::Result<()>,
        report_progress: impl FnMut(SettlementProgress),
    ) -> Result<TransactionStatus, Error> {
        let result = self.run_attempts(options, before_sending, report_progress).await;
        let is_refused =
            matches!(&result, Err(Error::Settlement(error)) if matches!(error.cause, SettlementFailure::Refused(_)));
        if let Some(entry) = self.entry.take_if(|_| result.is_ok() || (is_refused && !self.is_resumed)) {
            self.wallet.journal.remove_entry(entry).map_err(|cause| Error::UnresolvedPayment(cause.into()))?;
        }
        let may_have_settled = self.transaction.is_some() || self.cursor.as_ref().is_some_and(|cursor| cursor.is_keyed);
        result.map_err(|error| match error {
            Error::Request(_) | Error::LaneTimeout(_) if may_have_settled => Error::UnresolvedPayment(error.into()),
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
        let mut conflict = None;
        loop {
            let step = match (&self.transaction, &mut self.cursor) {
                (Some(transaction), _) if conflict.is_none() => NextStep::Resend(transaction.clone()),
                (_, Some(cursor)) => {
                    cursor
                        .find_next_step(wallet, &self.transfer, self.transaction.as_ref(), get_options().timeout)
                        .await?
                }
                (_, None) => NextStep::UseWalletLane,
            };
            self.is_resumed |= matches!(step, NextStep::Resend(_) | NextStep::ReportOutcome(_));
            let transaction = match step {
                NextStep::Send(transaction) => transaction,
                // The key that signed it may be replaced by now. A new signature keeps the id.
                NextStep::Resend(transaction) => {
                    transaction.body().clone().sign(wallet.client.network_id(), &wallet.key)?
                }
                NextStep::UseWalletLane => {
                    self.cursor = None;
                    wallet.sign_transfers(std::slice::from_ref(&self.transfer), 1).await?.remove(0)
                }
                NextStep::ReportOutcome(id) => {
                    return Ok(wallet.client.wait_for_outcomes(&[id], get_options()).await?.remove(0));
                }
                NextStep::ReportCancellation => return Ok(conflict.expect("a cancellation follows a conflict")),
            };
            if let Some(entry) = &mut self.entry {
                wallet.journal.save_transaction(entry, &transaction).await?;
            }
            before_sending(&transaction)?;
            let transactions = std::slice::from_ref(&*self.transaction.insert(transaction));
            let mut statuses = if self.awaits_outcome {
                wallet.settle_with_gap_filling(transactions, get_options(), &mut report_progress).await?
            } else {
                wallet.client.submit_transactions(transactions, get_options().timeout).await?
            };
            let status = statuses.remove(0);
            if self.cursor.is_none() || status.reason != Some(Reason::Conflict) {
                return Ok(status);
            }
            conflict = Some(status);
        }
    }
}

impl Drop for Payment<'_> {
    fn drop(&mut self) {
        if let Some(entry) = self.entry.take_if(|entry| entry.transaction.is_none()) {
            // The next claim removes an empty entry that remains.
            let _ = self.wallet.journal.remove_entry(entry);
        }
    }
}
