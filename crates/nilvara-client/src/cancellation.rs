//! Cancels a pending transaction or withdraws an offer, and reports which side won. See `journal/cancellation.md`.

use std::{collections::BTreeSet, time::Duration};

use nilvara_api::{
    Encoded, ErrorCode, Event, MAX_BATCH_LENGTH, MAX_HEAD_LENGTH, Reason, Status, TransactionStatus, WaitQuery,
};
use nilvara_types::{
    Approvals, LaneKey, Operation, PublicKey, SecretKey, Transaction, TransactionBody, TransactionId, Transfer,
};
use tokio::time::{Instant, timeout};

use crate::{
    Client, Draft, DraftKind, Error, FIRST_BULK_LANE, FIRST_EXCHANGE_LANE, MIN_PREPARATION_TIMEOUT, NodeClient, Offer,
    PaymentJournal, PaymentKey, WaitOptions, compute_amount_lock, draft::IMMEDIATE_VALIDITY, lane_index::IndexKey,
};

/// How long a cancellation may exceed its timeout, so that a wait that has timed out can report its own error.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(1500);

/// The permanent result of a cancellation or a withdrawal.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Cancellation {
    /// If `true`, the transaction or the offer never moves funds. If `false`, it has settled.
    pub is_cancelled: bool,
    /// The outcome that shows this: that of the target, or of a settled withdrawal.
    pub outcome: TransactionStatus,
}

impl Cancellation {
    fn from_target(outcome: TransactionStatus) -> Self {
        Self { is_cancelled: outcome.status == Status::Rejected, outcome }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CancellationError {
    #[error("the id is mistyped, or the transaction's sender is not {0}")]
    ForeignTransaction(PublicKey),
    #[error("the id is mistyped: the payment journal has transaction {0} with the same digest")]
    MistypedSlot(TransactionId),
    #[error(
        "no node holds transaction {0}, and it may have settled on the network that this one has replaced; if it was \
         signed for this network, repeat with --ignore-predecessor (`Client::ignore_predecessor`)"
    )]
    ReplacedNetwork(TransactionId),
    #[error(
        "no node knows transaction {0}, and no node's finality advances, so it may have settled on a successor of this \
         network; repeat with a current node"
    )]
    StalledNetwork(TransactionId),
    #[error("{0} earlier sequence numbers of the lane are missing, the limit is {MAX_BATCH_LENGTH}; check the id")]
    GapTooLong(u64),
    #[error(
        "transaction {0} lost to another payment, so its sender may have signed the same payment again; \
         cancel the payment's latest transaction id"
    )]
    PaymentMayContinue(TransactionId),
    #[error(
        "transaction {id} never moves funds, but the final or pending transaction {other_id} may be another attempt of \
         the same payment; look up the payment's reference with `nilvara find`"
    )]
    OtherAttempt { id: TransactionId, other_id: Box<TransactionId> },
    #[error(
        "transaction {0} never moves funds, but no node with advancing finality shows whether another attempt has made \
         its payment; repeat the cancellation"
    )]
    StaleLane(TransactionId),
    #[error(
        "transaction {0} never moves funds, but the timeout has passed during the search for another attempt of its \
         payment; repeat the cancellation with a longer timeout"
    )]
    SearchTimeout(TransactionId),
    #[error("the timeout has passed during a request about transaction {0}; repeat the cancellation")]
    RequestTimeout(TransactionId),
    #[error(
        "transaction {0} never moves funds, but no node stores the blocks that show whether another attempt has made \
         its payment; repeat the cancellation with a node that stores them"
    )]
    PrunedHistory(TransactionId),
    #[error("the withdrawal is {0}, so the offer is still open")]
    WithdrawalRejected(String),
}

/// The parts of a transaction in a shared lane that identify its payments.
struct Attempt {
    id: TransactionId,
    nonce: Option<u64>,
    rows: Vec<IndexKey>,
}

impl Attempt {
    fn new(id: TransactionId, nonce: Option<u64>, transfers: impl Iterator<Item = Transfer>) -> Self {
        Self { id, nonce, rows: transfers.map(|transfer| IndexKey::from_row(&transfer)).collect() }
    }

    fn from_transaction(transaction: &Transaction) -> Self {
        Self::new(*transaction.id(), transaction.body().nonce, list_transfers(transaction))
    }

    /// Returns whether this can be an attempt of a payment of the transaction at `sequence`. `target` is its content, if
    /// that is known.
    fn may_share_payment(&self, sequence: u64, target: Option<&Self>) -> bool {
        !self.rows.is_empty()
            && match target {
                Some(Self { nonce: Some(nonce), .. }) => self.nonce == Some(*nonce),
                Some(target) => self.rows.iter().any(|row| target.rows.contains(row)),
                // Only a transaction with a nonce is signed before the lower sequence numbers are final.
                None => self.nonce.is_some() || self.id.sequence > sequence,
            }
    }
}

fn list_transfers(transaction: &Transaction) -> impl Iterator<Item = Transfer> {
    transaction.body().operations.iter().filter_map(|operation| match operation {
        Operation::Transfer(transfer) => Some(transfer.clone()),
        _ => None,
    })
}

impl Client {
    /// States that the ids to cancel and the transfers to find were signed for this network, and not for one that it has
    /// replaced.
    pub fn ignore_predecessor(mut self) -> Self {
        self.ignores_predecessor = true;
        self
    }

    pub(crate) fn needs_predecessor(&self) -> bool {
        !self.ignores_predecessor && self.genesis().find_predecessor_hash().is_some()
    }

    /// Prepares the transaction that competes with `id` for its slot. If it settles, `id` never does.
    ///
    /// An id does not name its network. On a successor, it must therefore be pending or in a block, unless
    /// [`Self::ignore_predecessor`] applies.
    pub async fn prepare_cancellation(&self, sender: PublicKey, id: &TransactionId) -> Result<Draft, Error> {
        // Fails for a mistyped id, which could name the slot of another payment.
        let target = self.get_transaction(id).await?;
        let saved = PaymentJournal::default().find_transaction(self.network_id(), &id.digest);
        if let Some(original) = saved.as_ref().filter(|saved| saved.id() != id) {
            return Err(CancellationError::MistypedSlot(*original.id()).into());
        }
        let is_on_this_network = target.status != Status::Unknown && target.conflicting_id.is_none();
        if !is_on_this_network && self.needs_predecessor() {
            return Err(CancellationError::ReplacedNetwork(*id).into());
        }
        // On a retired network, the draft can equal an old, final cancellation in the slot of a payment of the successor.
        if target.status == Status::Unknown
            && target.conflicting_id.is_some()
            && saved.is_none()
            && self.find_current_height(&sender).await?.is_none()
        {
            return Err(CancellationError::StalledNetwork(*id).into());
        }
        let lane = (0..=u16::MAX).find(|&lane| LaneKey::new(&sender, lane) == id.lane_key);
        let body = TransactionBody::create_cancellation(
            sender,
            lane.ok_or(CancellationError::ForeignTransaction(sender))?,
            id.sequence,
            0,
        );
        self.create_draft(DraftKind::Transaction, body, Approvals::default()).await
    }

    /// Tries to cancel `id`, and waits for its outcome. Repeating the call gives the same result.
    ///
    /// Like a [`Wallet`](crate::Wallet), also sends a no-op for each lower sequence number that no node holds.
    pub async fn cancel_transaction(
        &self,
        key: &SecretKey,
        id: &TransactionId,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        let (start_time, duration) = (Instant::now(), options.timeout.max(MIN_PREPARATION_TIMEOUT));
        let cancellation = self.run_cancellation(key, id, options, || duration.saturating_sub(start_time.elapsed()));
        let result = timeout(duration.saturating_add(TIMEOUT_MARGIN), cancellation).await;
        result.map_err(|_| CancellationError::RequestTimeout(*id))?
    }

    async fn run_cancellation(
        &self,
        key: &SecretKey,
        id: &TransactionId,
        options: WaitOptions,
        get_remaining_time: impl Fn() -> Duration,
    ) -> Result<Cancellation, Error> {
        let get_wait_options = || WaitOptions { timeout: get_remaining_time().min(options.timeout), ..options };
        let cancellation = self.prepare_cancellation(key.address(), id).await?.sign_alone(key)?;
        let body = cancellation.body();
        let gaps = self.get_lane_state(&body.sender, body.lane).await?.list_gaps_below(id.sequence);
        let gap_length = gaps.iter().map(|gap| gap.end - gap.start).sum();
        if gap_length > MAX_BATCH_LENGTH as u64 {
            return Err(CancellationError::GapTooLong(gap_length).into());
        }
        let mut transactions = vec![cancellation.clone()];
        for sequence in gaps.into_iter().flatten() {
            transactions.push(TransactionBody { sequence, nonce: None, ..body.clone() }.sign(self.network_id(), key)?);
        }
        let is_shared_lane = (FIRST_BULK_LANE..FIRST_EXCHANGE_LANE).contains(&body.lane);
        // The nodes discard the target's content once it has lost its slot.
        let target = self.find_target(body, id).await?;
        let (mut transfers, mut read_height) = match &target {
            Some(target) => {
                (list_transfers(target).collect(), target.body().find_guard().map_or(0, |guard| guard.read_height))
            }
            None => self.fetch_transfers(id).await?,
        };
        let has_won =
            self.settle_transactions(&transactions, get_wait_options(), |_| {}).await?[0].status == Status::Final;
        // Fails for a mistyped id whose original has reached a node during the wait.
        self.get_transaction(id).await?;
        let current_height = self.find_current_height(&body.sender).await?;
        // On a retired network, an old cancellation can hold the slot of a payment of the successor.
        let is_computed = target.is_some() || (has_won && current_height.is_some());
        let outcome = self.wait_for_ids(&[*id], is_computed, get_wait_options()).await?.remove(0);
        let has_lost_shared_slot =
            is_shared_lane && outcome.conflicting_id.is_some_and(|winner| winner != *cancellation.id());
        if has_lost_shared_slot || outcome.reason == Some(Reason::GuardConflict) {
            return Err(CancellationError::PaymentMayContinue(*id).into());
        }
        if outcome.status == Status::Final {
            // An unwritable journal must not hide the outcome.
            let _ = PaymentJournal::default().mark_settled_entry(id);
        }
        if outcome.status == Status::Rejected {
            let get_min_height = || current_height.ok_or(CancellationError::StaleLane(*id));
            let convert_error = |error| match error {
                Error::Request(cause)
                    if cause.get_code() == Some(ErrorCode::HistoryUnavailable) && !cause.is_retryable() =>
                {
                    CancellationError::PrunedHistory(*id).into()
                }
                error => error,
            };
            if transfers.is_empty() && outcome.conflicting_id.is_none() {
                (transfers, read_height) = self.fetch_transfers(id).await?;
            }
            transfers.retain(|transfer| !transfer.reference.is_empty());
            let search = async {
                if is_shared_lane {
                    let attempt = target.as_ref().map(Attempt::from_transaction);
                    self.check_other_attempts(body, id, attempt, get_min_height()?).await?;
                }
                if transfers.is_empty() {
                    return Ok(None);
                }
                self.find_other_row(&body.sender, id, &transfers, read_height, get_min_height()?).await
            };
            let result =
                timeout(get_remaining_time(), search).await.map_err(|_| CancellationError::SearchTimeout(*id))?;
            if let Some(other_id) = result.map_err(convert_error)? {
                return Err(CancellationError::OtherAttempt { id: *id, other_id: other_id.into() }.into());
            }
        }
        Ok(Cancellation::from_target(outcome))
    }

    /// Searches the default journal, and the pending transactions in the lane of `cancellation`.
    async fn find_target(
        &self,
        cancellation: &TransactionBody,
        id: &TransactionId,
    ) -> Result<Option<Transaction>, Error> {
        let saved = PaymentJournal::default().find_transaction(self.network_id(), &id.digest);
        let pending = self.get_lane_head(&cancellation.sender, cancellation.lane).await?.pending_transactions;
        Ok(saved.into_iter().chain(pending.into_iter().map(|encoded| encoded.0)).find(|target| target.id() == id))
    }

    /// Returns the transfers of `id`, or none unless it is pending on a node or in a final block. Also returns its guard's
    /// `read_height`, or 0 if that is unknown.
    async fn fetch_transfers(&self, id: &TransactionId) -> Result<(Vec<Transfer>, u64), Error> {
        let fetch_content = |node: NodeClient| async move {
            let status = node.get_transaction(id, WaitQuery::default()).await?;
            if status.status == Status::Unknown || status.conflicting_id.is_some() {
                return Ok(None);
            }
            Ok(Some(node.get_transaction_content(id).await?))
        };
        let contents = self.call_all_nodes(fetch_content).await?.into_iter().flatten();
        Ok(contents.max_by_key(|content| content.read_height).map_or_else(Default::default, |content| {
            (self.convert_transfers(&content.transfers).collect(), content.read_height.unwrap_or_default())
        }))
    }

    /// Returns a final or pending row of `nilvara pay` with the recipient, asset and reference of one of `transfers`, which
    /// belong to the rejected `id`. Rows up to `read_height` are other payments.
    async fn find_other_row(
        &self,
        sender: &PublicKey,
        id: &TransactionId,
        transfers: &[Transfer],
        read_height: u64,
        min_height: u64,
    ) -> Result<Option<TransactionId>, Error> {
        let rows = Vec::from_iter(transfers.iter().map(IndexKey::from_row));
        let is_match = |row: Transfer| rows.contains(&IndexKey::from_row(&row));
        let views = self.list_account_views(sender).await?.into_iter().flat_map(|account| account.lanes);
        let pending_lanes: BTreeSet<_> =
            views.filter(|view| !view.pending_sequences.is_empty()).map(|view| view.lane).collect();
        for &lane in pending_lanes.range(FIRST_BULK_LANE..FIRST_EXCHANGE_LANE) {
            for Encoded(other) in self.get_lane_head(sender, lane).await?.pending_transactions {
                // Only the guard of a row has an owner.
                let is_row =
                    other.body().nonce.is_none() || other.body().find_guard().is_some_and(|guard| guard.owner != 0);
                if is_row && other.id() != id && list_transfers(&other).any(is_match) {
                    return Ok(Some(*other.id()));
                }
            }
        }
        // This second reading covers the rows that have settled since the first.
        let account = self.get_account(sender).await?;
        if account.height < min_height {
            return Err(CancellationError::StaleLane(*id).into());
        }
        let (row_lanes, mut other_id) =
            (BTreeSet::from_iter(transfers.iter().flat_map(PaymentKey::list_row_lanes)), None);
        for view in &account.lanes {
            let inspect_event = |event: Event| {
                if event.status == Status::Final && event.nonce.is_none() && self.list_transfers(&event).any(is_match) {
                    other_id = Some(event.id);
                }
            };
            if row_lanes.contains(&view.lane) {
                self.scan_lane(sender, view.lane, 0..view.next_sequence, read_height.saturating_add(1), inspect_event)
                    .await?;
            }
        }
        // A row with an idempotency key is in that key's lane, so only its locks locate it.
        let mut locks = BTreeSet::new();
        for transfer in transfers {
            locks.extend(PaymentKey::list_versions(transfer).iter().map(|key| key.compute_lock(true)));
            locks.extend([false, true].map(|is_exclusive| compute_amount_lock(transfer, is_exclusive)));
        }
        if other_id.is_none() {
            let inspect_event = |event: Event| {
                if event.status == Status::Final && self.list_transfers(&event).any(is_match) {
                    other_id = Some(event.id);
                }
                Ok::<_, Error>(())
            };
            self.scan_filtered_history(
                sender,
                read_height.saturating_add(1),
                account.height,
                &Vec::from_iter(locks),
                inspect_event,
            )
            .await?;
        }
        Ok(other_id)
    }

    /// Returns the highest final height of the nodes whose finality advances.
    async fn find_current_height(&self, sender: &PublicKey) -> Result<Option<u64>, Error> {
        let accounts = self.list_account_views(sender).await?;
        let current_accounts = accounts.iter().filter(|account| account.freshness.withheld_reason.is_none());
        Ok(current_accounts.map(|account| account.height).max())
    }

    /// Fails unless the shared lane of `cancellation`, at `min_height` or above, has no final or pending transaction that
    /// can be an attempt of a payment of the rejected `id`. The target's `read_height` does not bound the search, because
    /// its signer has not read the blocks below its `from_height`.
    async fn check_other_attempts(
        &self,
        cancellation: &TransactionBody,
        id: &TransactionId,
        mut target: Option<Attempt>,
        min_height: u64,
    ) -> Result<(), Error> {
        let TransactionBody { sender, lane, .. } = cancellation;
        let head = self.get_lane_head(sender, *lane).await?;
        if head.final_height < min_height || head.next_sequence <= id.sequence {
            return Err(CancellationError::StaleLane(*id).into());
        }
        let mut attempts: Vec<_> =
            head.pending_transactions.iter().map(|encoded| Attempt::from_transaction(&encoded.0)).collect();
        let add_attempt = |event: Event| {
            let attempt = Attempt::new(event.id, event.nonce, self.list_transfers(&event));
            if event.id == *id {
                target = Some(attempt);
            } else if event.status == Status::Final {
                attempts.push(attempt);
            }
        };
        // The signer of `id` has read the lane up to the pending transactions, which were fewer than `MAX_HEAD_LENGTH`.
        let first_sequence = id.sequence.saturating_sub(MAX_HEAD_LENGTH as u64 - 1);
        self.scan_lane(sender, *lane, first_sequence..head.next_sequence, 0, add_attempt).await?;
        let mut other_id = attempts
            .iter()
            .find(|attempt| attempt.may_share_payment(id.sequence, target.as_ref()))
            .map(|other| other.id);
        // An idempotency key or a row can have paid in any slot below the signer's `from_height`.
        if other_id.is_none() && target.as_ref().is_some_and(|target| !target.rows.is_empty()) {
            let inspect_event = |event: Event| {
                let attempt = Attempt::new(event.id, event.nonce, self.list_transfers(&event));
                if event.status == Status::Final && attempt.may_share_payment(id.sequence, target.as_ref()) {
                    other_id = Some(event.id);
                }
            };
            self.scan_lane(sender, *lane, 0..first_sequence, 0, inspect_event).await?;
        }
        match other_id {
            Some(other_id) => Err(CancellationError::OtherAttempt { id: *id, other_id: other_id.into() }.into()),
            None => Ok(()),
        }
    }

    /// Prepares the maker's transaction that withdraws `offer`. If it settles, the offer never does.
    pub async fn prepare_withdrawal(&self, offer: &Offer, validity: Duration) -> Result<Draft, Error> {
        offer.verify(self.genesis())?;
        let operation = Operation::WithdrawOffer(offer.build_terms(self.genesis())?.into());
        self.prepare_draft(offer.maker.address, vec![operation], validity).await
    }

    /// Tries to withdraw `offer`, and waits for the result. Repeating the call gives the same `is_cancelled`.
    pub async fn withdraw_offer(
        &self,
        maker_key: &SecretKey,
        offer: &Offer,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        let acceptance_id = offer.verify(self.genesis())?.compute_id();
        if !self.get_transaction(&acceptance_id).await?.status.is_outcome() {
            let withdrawal = self.prepare_withdrawal(offer, IMMEDIATE_VALIDITY).await?.sign_alone(maker_key)?;
            let outcome = self.settle_transactions(&[withdrawal], options, |_| {}).await?.remove(0);
            match outcome.reason {
                None => return Ok(Cancellation { is_cancelled: true, outcome }),
                Some(Reason::OfferConsumed) => {}
                Some(_) => return Err(CancellationError::WithdrawalRejected(outcome.describe_state()).into()),
            }
        }
        Ok(Cancellation::from_target(self.wait_for_ids(&[acceptance_id], true, options).await?.remove(0)))
    }
}
