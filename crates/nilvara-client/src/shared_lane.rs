//! Places one payment in a lane that all of the sender's processes share.
//!
//! A process signs sequence number `s` only after it has read the earlier ones, and the ledger accepts one transaction
//! per sequence number. Each transaction is therefore a compare-and-swap on its lane.

use std::{collections::HashMap, time::Duration};

use nilvara_api::{ErrorCode, Event, LaneHead, Status};
use nilvara_types::{Operation, PublicKey, Transaction, TransactionId, Transfer};
use tokio::time::{Instant, sleep};

use crate::{Client, Error, IdempotencyKey, PaymentKey, RequestError, Wallet, get_sole_transfer, is_same_payment};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) enum NextStep {
    Send(Transaction),
    /// An earlier call has signed this transaction.
    Resend(Transaction),
    /// This transaction has decided the payment.
    ReportOutcome(TransactionId),
    /// The sender has replaced the last transaction with one that pays nothing.
    ReportCancellation,
    /// Another pending payment has the same reference, which therefore identifies neither.
    UseWalletLane,
}

/// The nonces of one lane's settled transactions below `next_sequence`, with their sequence numbers.
#[derive(Debug, Default)]
pub(crate) struct NonceIndex {
    next_sequence: u64,
    sequences: HashMap<u64, u64>,
}

/// How far one payment has read its lane.
pub(crate) struct LaneCursor {
    lane: u16,
    nonce: u64,
    pub is_keyed: bool,
    /// `None` until the payment's first sequence number is known.
    next_sequence: Option<u64>,
}

impl LaneCursor {
    pub fn new(lane: u16, nonce: u64) -> Self {
        Self { lane, nonce, is_keyed: false, next_sequence: None }
    }

    pub fn from_key(key: IdempotencyKey) -> Self {
        Self { is_keyed: true, ..Self::new(key.lane, key.nonce) }
    }

    /// Waits while an unrelated transaction is pending, so as not to displace it. `replaced` is the payment's last
    /// transaction, which has lost its sequence number.
    pub async fn find_next_step(
        &mut self,
        wallet: &Wallet,
        transfer: &Transfer,
        replaced: Option<&Transaction>,
        timeout: Duration,
    ) -> Result<NextStep, Error> {
        let start_time = Instant::now();
        loop {
            let is_stalled = start_time.elapsed() > wallet.client.failover_timeout;
            let error = match self.inspect_lane(wallet, transfer, replaced, is_stalled).await {
                Ok(Some(step)) => return Ok(step),
                Ok(None) => Error::LaneTimeout(self.lane),
                Err(Error::Request(error)) if error.is_retryable() && error.get_code() != Some(ErrorCode::Halted) => {
                    error.into()
                }
                Err(error) => return Err(error),
            };
            if start_time.elapsed() >= timeout {
                return Err(error);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn inspect_lane(
        &mut self,
        wallet: &Wallet,
        transfer: &Transfer,
        replaced: Option<&Transaction>,
        is_stalled: bool,
    ) -> Result<Option<NextStep>, Error> {
        let (client, sender, replaced) = (&wallet.client, wallet.address(), replaced.map(Transaction::body));
        let head = client.get_lane_head(&sender, self.lane).await?;
        let first_sequence =
            *self.next_sequence.get_or_insert(replaced.map_or(head.next_sequence, |body| body.sequence));
        let sequence = head.next_sequence.max(first_sequence).max(replaced.map_or(0, |body| body.sequence + 1));

        let mut sequences = first_sequence..sequence;
        if self.is_keyed
            && let Some(settled_sequence) = wallet.find_nonce(self.lane, self.nonce, sequence).await?
        {
            sequences = settled_sequence..settled_sequence + 1;
        }
        let mut events = Vec::new();
        client.scan_lane(&sender, self.lane, sequences, 0, |event| events.push(event)).await?;
        for event in events.iter().rev() {
            if self.is_decided_by(client, transfer, event)? {
                return Ok(Some(NextStep::ReportOutcome(event.id)));
            }
            if event.transfers.is_empty() && replaced.is_some_and(|body| body.sequence == event.sequence) {
                return Ok(Some(NextStep::ReportCancellation));
            }
        }
        self.next_sequence = Some(sequence);

        let pending = if head.next_sequence == sequence { head.pending_transactions } else { Vec::new() };
        for transaction in pending.iter().map(|encoded| &encoded.0) {
            let (Some(nonce), Some(other)) = (transaction.body().nonce, get_sole_transfer(transaction)) else {
                continue;
            };
            if nonce == self.nonce {
                let step = is_same_payment(other, transfer).then(|| NextStep::Resend(transaction.clone()));
                return step.map(Some).ok_or(Error::KeyReuse(*transaction.id()));
            }
            let has_same_reference = other.asset == transfer.asset
                && PaymentKey::from_transfer(other) == PaymentKey::from_transfer(transfer);
            if has_same_reference && !self.is_keyed && replaced.is_none() {
                return Ok(Some(NextStep::UseWalletLane));
            }
        }
        if !pending.is_empty() && !is_stalled {
            return Ok(None);
        }
        let expiry_height = match replaced {
            Some(body) => body.expiry_height,
            None => wallet.get_expiry_height().await?,
        };
        let operations = vec![Operation::Transfer(transfer.clone())];
        Ok(Some(NextStep::Send(wallet.sign_operations(
            self.lane,
            sequence,
            expiry_height,
            operations,
            Some(self.nonce),
        )?)))
    }

    /// Returns whether `event` is an attempt of this payment, or a concurrent bulk payment of the same transfer.
    fn is_decided_by(&self, client: &Client, transfer: &Transfer, event: &Event) -> Result<bool, Error> {
        let has_transfer = client.list_transfers(event).any(|other| is_same_payment(&other, transfer));
        match (event.nonce, event.status) {
            (Some(nonce), Status::Final) if nonce == self.nonce && !has_transfer => Err(Error::KeyReuse(event.id)),
            (Some(nonce), _) => Ok(nonce == self.nonce && has_transfer),
            (None, status) => Ok(status == Status::Final && has_transfer && !self.is_keyed),
        }
    }
}

impl Wallet {
    /// Returns the sequence number of the settled transaction with `nonce`, after reading `lane` up to `end_sequence`.
    async fn find_nonce(&self, lane: u16, nonce: u64, end_sequence: u64) -> Result<Option<u64>, RequestError> {
        let first_sequence = self.nonce_indexes.lock().entry(lane).or_default().next_sequence;
        let mut entries = Vec::new();
        let add_entry = |event: Event| {
            entries.extend(event.nonce.filter(|_| event.status == Status::Final).map(|nonce| (nonce, event.sequence)));
        };
        self.client
            .scan_lane(&self.address(), lane, first_sequence..end_sequence, self.from_height.unwrap_or(1), add_entry)
            .await?;
        let mut indexes = self.nonce_indexes.lock();
        let index = indexes.entry(lane).or_default();
        index.sequences.extend(entries);
        index.next_sequence = index.next_sequence.max(end_sequence);
        Ok(index.sequences.get(&nonce).copied())
    }
}

impl Client {
    /// Merges the answers of the nodes that have the highest `next_sequence`.
    async fn get_lane_head(&self, address: &PublicKey, lane: u16) -> Result<LaneHead, RequestError> {
        let mut heads = self.call_all_nodes(|node| async move { node.get_lane_head(address, lane).await }).await?;
        heads.sort_by_key(|head| (head.next_sequence, head.final_height));
        let mut merged = heads.pop().expect("at least one node has answered");
        heads.retain(|head| head.next_sequence == merged.next_sequence);
        merged.pending_transactions.extend(heads.into_iter().flat_map(|head| head.pending_transactions));
        Ok(merged)
    }
}
