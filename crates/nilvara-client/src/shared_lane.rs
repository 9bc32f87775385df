//! Places one payment in a lane that all of the sender's processes share.
//!
//! A process signs sequence number `s` only after it has read the final ones below it, and links to the pending ones.
//! The ledger accepts one transaction per sequence number. Each transaction is therefore a compare-and-swap on its lane.

use std::time::Duration;

use futures::future::try_join_all;
use nilvara_api::{Account, ErrorCode, Event, Lane, LaneHead, MAX_HEAD_LENGTH, Reason, Status};
use nilvara_types::{Guard, Link, Operation, PublicKey, Transaction, TransactionId, Transfer};
use tokio::time::{Instant, sleep};

use crate::{
    BULK_LANE_COUNT, Client, Error, FIRST_BULK_LANE, IdempotencyKey, NodeClient, PaymentKey, RequestError, Wallet,
    get_sole_transfer, is_same_payment, lane_index::IndexKey, payment_key::create_guard,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) enum NextStep {
    Send(Transaction),
    /// This transaction of the payment is pending.
    Resend(Transaction),
    /// This transaction has decided the payment.
    ReportOutcome(TransactionId),
    /// This transaction pays nothing, and may have replaced one of the payment.
    ReportCancellation(TransactionId),
}

/// How far one payment has read its lane.
#[derive(Default)]
pub(crate) struct LaneCursor {
    lane: u16,
    nonce: u64,
    /// Of the first transaction of a payment without an idempotency key.
    first_read_height: Option<u64>,
    /// `None` until the payment's first sequence number is known.
    next_sequence: Option<u64>,
    /// A node below this final height lacks the outcome of the payment's last transaction.
    pub min_height: u64,
    /// The transactions that this call has signed.
    signed_ids: Vec<TransactionId>,
    /// The guard's `read_height` in the first transaction that this call has signed or resent.
    signed_read_height: Option<u64>,
}

impl LaneCursor {
    pub fn from_key(IdempotencyKey { lane, nonce }: IdempotencyKey) -> Self {
        Self { lane, nonce, ..Self::default() }
    }

    pub fn has_key(&self) -> bool {
        self.first_read_height.is_none()
    }

    /// Continues a payment whose guard has failed. Every process that holds `rejected` derives the same lane.
    pub fn from_rejected(rejected: &Transaction) -> Option<Self> {
        let (nonce, guard) = (rejected.body().nonce?, rejected.body().find_guard()?);
        let lane = FIRST_BULK_LANE + (nonce % u64::from(BULK_LANE_COUNT)) as u16;
        Some(Self {
            lane,
            nonce,
            first_read_height: Some(guard.read_height),
            next_sequence: Some(0),
            ..Self::default()
        })
    }

    /// Waits while a transaction is pending that cannot be linked to, so as not to displace it. `previous` is the
    /// payment's last transaction.
    pub async fn find_next_step(
        &mut self,
        wallet: &Wallet,
        transfer: &Transfer,
        previous: Option<&Transaction>,
        timeout: Duration,
    ) -> Result<NextStep, Error> {
        let start_time = Instant::now();
        loop {
            let is_stalled = start_time.elapsed() > wallet.client.failover_timeout;
            let error = match self.inspect_lane(wallet, transfer, previous, is_stalled).await {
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
        previous: Option<&Transaction>,
        is_stalled: bool,
    ) -> Result<Option<NextStep>, Error> {
        let head = wallet.client.get_lane_head(&wallet.address(), self.lane).await?;
        if head.final_height < self.min_height {
            return Ok(None);
        }
        self.min_height = head.final_height;
        let (from_height, next_height) = (wallet.from_height.unwrap_or(1), head.final_height.saturating_add(1));
        if self.has_key() && from_height > next_height {
            return Err(Error::UnresolvedPayment(Error::FutureFromHeight { from_height, next_height }.into()));
        }
        let pending: Vec<_> = head.pending_transactions.iter().map(|encoded| &encoded.0).collect();
        let own = pending.iter().find(|transaction| transaction.body().nonce == Some(self.nonce));
        let find_row = async |read_height, to_height| {
            wallet.client.find_concurrent_row(&wallet.address(), transfer, read_height, to_height).await
        };
        match self.find_decision(wallet, transfer, previous, head.next_sequence).await? {
            Some((step, true)) => return Ok(Some(step)),
            // The row that has rejected the first transaction may have made the payment.
            Some((step, false)) if !self.has_key() => {
                let row_id = find_row(self.first_read_height.unwrap_or_default(), head.final_height).await?;
                return Ok(Some(row_id.map_or(step, NextStep::ReportOutcome)));
            }
            // A later call may have paid the key after this rejection or cancellation.
            Some((step, _)) if own.is_none() => {
                return Ok(wallet.is_lane_current(self.lane, head.next_sequence).await?.then_some(step));
            }
            _ => {}
        }
        if let Some(&own) = own {
            self.signed_read_height =
                self.signed_read_height.or(own.body().find_guard().map(|guard| guard.read_height));
            let is_same = get_sole_transfer(own).is_some_and(|other| is_same_payment(other, transfer));
            return if is_same { Ok(Some(NextStep::Resend(own.clone()))) } else { Err(Error::KeyReuse(*own.id())) };
        }
        let (sequence, link) = match pending.last() {
            Some(last) if self.first_read_height.is_none() && wallet.can_extend_chain(&pending).await? => {
                (last.body().sequence + 1, Link::from_predecessor(last.id()))
            }
            Some(_) if !is_stalled => return Ok(None),
            _ => (head.next_sequence, Link::First),
        };
        let mut read_height = head.final_height;
        if let Some(first_read_height) = self.first_read_height {
            if let Some(id) = find_row(first_read_height, read_height).await? {
                return Ok(Some(NextStep::ReportOutcome(id)));
            }
            if let Some(rejected) = previous.filter(|last| last.body().lane != self.lane && sequence == 0)
                && wallet.is_lane_unavailable(self.lane).await?
            {
                return Ok(Some(NextStep::ReportOutcome(*rejected.id())));
            }
        } else if !transfer.reference.is_empty() {
            read_height = read_height.min(wallet.check_rows(transfer).await?);
            // A row with another idempotency key is in that key's lane, so only its lock locates it.
            let conflict_key = IndexKey::GuardConflict(self.nonce);
            if self.signed_read_height.is_some()
                || wallet.find_settled_event(self.lane, conflict_key, head.next_sequence).await?.is_some()
            {
                let checked_height =
                    self.signed_read_height.unwrap_or(wallet.from_height.unwrap_or(1).saturating_sub(1));
                if let Some(id) = find_row(checked_height, read_height).await? {
                    return Err(Error::ReferenceReuse(id));
                }
            }
        }
        let expiry_height = match previous.filter(|last| !self.has_key() || self.signed_ids.contains(last.id())) {
            Some(transaction) => transaction.body().expiry_height,
            None => wallet.get_expiry_height().await?,
        };
        let guard = Guard { link, read_height, ..create_guard([transfer], read_height).unwrap_or_default() };
        let operations = vec![Operation::Transfer(transfer.clone()), Operation::Guard(guard)];
        let transaction = wallet.sign_operations(self.lane, sequence, expiry_height, operations, Some(self.nonce))?;
        self.signed_ids.push(*transaction.id());
        self.signed_read_height.get_or_insert(read_height);
        Ok(Some(NextStep::Send(transaction)))
    }

    /// Reads the lane's final transactions below `end_sequence`. Also returns whether the payment was made.
    async fn find_decision(
        &mut self,
        wallet: &Wallet,
        transfer: &Transfer,
        previous: Option<&Transaction>,
        end_sequence: u64,
    ) -> Result<Option<(NextStep, bool)>, Error> {
        let (client, mut events) = (&wallet.client, Vec::new());
        let sequences = *self.next_sequence.get_or_insert(end_sequence)..end_sequence;
        if self.first_read_height.is_none() {
            events.extend(wallet.find_settled_event(self.lane, IndexKey::Nonce(self.nonce), end_sequence).await?);
        }
        if events.is_empty() {
            let from_height = self.first_read_height.map_or(0, |height| height + 1);
            client.scan_lane(&wallet.address(), self.lane, sequences, from_height, |event| events.push(event)).await?;
        }
        let previous_slot = previous.map(|transaction| (transaction.body().lane, transaction.body().sequence));
        for event in events.iter().rev() {
            let is_paid = event.status == Status::Final;
            if event.nonce == Some(self.nonce) && event.reason != Some(Reason::GuardConflict) {
                if client.list_transfers(event).any(|other| is_same_payment(&other, transfer)) {
                    return Ok(Some((NextStep::ReportOutcome(event.id), is_paid)));
                } else if is_paid {
                    return Err(Error::KeyReuse(event.id));
                }
            }
            // Without a key, an earlier call may have signed any of these slots. With one, a cancellation (nonce 0) may
            // name an earlier call's transaction that no node holds.
            let may_be_own_slot = !self.has_key()
                || previous_slot.map_or(event.nonce == Some(0), |slot| slot == (event.lane, event.sequence));
            if event.transfers.is_empty() && may_be_own_slot {
                return Ok(Some((NextStep::ReportCancellation(event.id), false)));
            }
        }
        self.next_sequence = Some(end_sequence);
        Ok(None)
    }
}

pub(crate) fn get_link(transaction: &Transaction) -> Link {
    transaction.body().find_guard().map_or(Link::Unlinked, |guard| guard.link)
}

impl Wallet {
    /// Returns whether no transaction can ever open `lane`. A full pool and used cells stay so, and the lane is read after
    /// them.
    pub(crate) async fn is_lane_unavailable(&self, lane: u16) -> Result<bool, RequestError> {
        let sender = &self.address();
        let needs_pool = |account: Account| match lane {
            0 => false,
            FIRST_BULK_LANE.. => account.guaranteed_cell_count == Some(0),
            _ => account.should_reuse_lanes,
        };
        let check_lane = |node: NodeClient| async move {
            Ok(node.get_prices().await?.sender_cells.reserve.is_none()
                && needs_pool(node.get_account(sender).await?)
                && node.get_lane_head(sender, lane).await?.next_sequence == 0)
        };
        self.client.call_any_node(check_lane).await
    }

    /// Returns whether `lane` ends at `next_sequence` on a node whose finality advances.
    async fn is_lane_current(&self, lane: u16, next_sequence: u64) -> Result<bool, RequestError> {
        let accounts = self.client.list_account_views(&self.address()).await?;
        let has_same_end = |view: &Lane| (view.lane, view.next_sequence) == (lane, next_sequence);
        Ok(accounts
            .iter()
            .any(|account| account.freshness.withheld_reason.is_none() && account.lanes.iter().any(has_same_end)))
    }

    /// Returns whether `pending` is complete, no link in it has failed, and its last transaction can settle only after
    /// all the others.
    async fn can_extend_chain(&self, pending: &[&Transaction]) -> Result<bool, RequestError> {
        let (first, mut expected_link) = (pending[0].body(), Link::First);
        if let Link::After(_) = get_link(pending[0]) {
            let read_predecessor = |event: Event| {
                if event.status == Status::Final {
                    expected_link = Link::from_predecessor(&event.id);
                }
            };
            let sequences = first.sequence.saturating_sub(1)..first.sequence;
            self.client.scan_lane(&first.sender, first.lane, sequences, 0, read_predecessor).await?;
        }
        Ok(pending.len() < MAX_HEAD_LENGTH
            && get_link(pending[0]) == expected_link
            && pending.windows(2).all(|pair| get_link(pair[1]) == Link::from_predecessor(pair[0].id())))
    }

    /// Fails if a row without an idempotency key has paid the reference of `transfer`. Returns the height of that check.
    async fn check_rows(&self, transfer: &Transfer) -> Result<u64, Error> {
        let check_lane = |lane, end_sequence| async move {
            let row = self.find_settled_event(lane, IndexKey::from_row(transfer), end_sequence).await?;
            row.map_or(Ok(()), |row| Err(Error::ReferenceReuse(row.id)))
        };
        let check_head = |lane| async move {
            let head = self.client.get_lane_head(&self.address(), lane).await?;
            check_lane(lane, head.next_sequence).await.map(|()| head.final_height)
        };
        let read_heights = try_join_all(PaymentKey::list_row_lanes(transfer).into_iter().map(check_head)).await?;
        let (sender, legacy_lanes) = (self.address(), PaymentKey::list_legacy_lanes(transfer));
        let account = self.initial_account.get_or_try_init(|| self.client.get_account(&sender)).await?;
        for view in &account.lanes {
            if legacy_lanes.contains(&view.lane) {
                check_lane(view.lane, view.next_sequence).await?;
            }
        }
        Ok(read_heights.into_iter().fold(u64::MAX, u64::min))
    }
}

impl Client {
    /// Merges the answers of the nodes that have the highest `next_sequence`.
    pub(crate) async fn get_lane_head(&self, address: &PublicKey, lane: u16) -> Result<LaneHead, RequestError> {
        let mut heads = self.call_all_nodes(|node| async move { node.get_lane_head(address, lane).await }).await?;
        heads.sort_by_key(|head| (head.next_sequence, head.final_height));
        let mut merged = heads.pop().expect("at least one node has answered");
        heads.retain(|head| head.next_sequence == merged.next_sequence);
        merged.pending_transactions.extend(heads.into_iter().flat_map(|head| head.pending_transactions));
        merged.pending_transactions.sort_by_key(|encoded| *encoded.0.id());
        merged.pending_transactions.dedup_by_key(|encoded| *encoded.0.id());
        Ok(merged)
    }
}
