//! Signs for one lane of one account, and keeps that lane free of gaps.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    ops::Range,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use nilvara_api::{Account, MAX_BATCH_LENGTH, TransactionStatus};
use nilvara_types::{
    LaneKey, MAX_OPERATIONS, Operation, PublicKey, SecretKey, Transaction, TransactionBody, TransactionFormatError,
    Transfer,
};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep},
};

use crate::{
    Client, Error, FIRST_EXCHANGE_LANE, PaymentJournal, RequestError, SettlementError, SettlementProgress, WaitOptions,
    lane_index::LaneIndex, payment::may_continue, payment_key::create_guard, payment_queue::PaymentQueue,
    signer::Signer,
};

pub const BULK_LANE_COUNT: u16 = 1_024;
/// The lanes from here up to the exchange lanes are reserved for payments whose identity selects their lane.
pub const FIRST_BULK_LANE: u16 = FIRST_EXCHANGE_LANE - BULK_LANE_COUNT;
/// The largest number of missing sequence numbers that a wallet fills. Each costs one fee.
pub const MAX_GAP_LENGTH: u64 = 1 << 16;
const DEFAULT_VALIDITY: Duration = Duration::from_secs(3_600);
const GAP_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const EXPIRY_CACHE_DURATION: Duration = Duration::from_secs(5);

/// Any number of tasks may share one wallet, but only one wallet at a time may use a lane.
#[derive(Debug)]
pub struct Wallet {
    pub(crate) client: Client,
    pub(crate) journal: PaymentJournal,
    pub(crate) from_height: Option<u64>,
    pub(crate) lane_indexes: Mutex<HashMap<u16, LaneIndex>>,
    /// The account before the first keyed payment. Its lanes have every row of an earlier release.
    pub(crate) initial_account: OnceCell<Account>,
    pub(crate) key: SecretKey,
    pub(crate) signer: Arc<Signer>,
    pub(crate) queue: Arc<PaymentQueue>,
    lane: u16,
    validity: Duration,
    next_sequence: Mutex<u64>,
    cached_expiry: tokio::sync::Mutex<Option<(Instant, u64)>>,
    /// The sequence numbers of each running settlement, which resends those itself.
    active_sequences: Mutex<Vec<Weak<[u64]>>>,
    /// Held by the one running settlement that checks for gaps.
    gap_check: tokio::sync::Mutex<()>,
}

impl Wallet {
    /// Continues `lane` after every transaction that the reachable nodes know, final or pending.
    pub async fn open(client: Client, key: SecretKey, lane: u16) -> Result<Self, Error> {
        if lane >= FIRST_BULK_LANE {
            return Err(Error::ReservedLane(lane));
        }
        let state = client.get_lane_state(&key.address(), lane).await?;
        let length = state.gaps.iter().map(|gap| gap.end - gap.start).sum();
        if length > MAX_GAP_LENGTH {
            return Err(Error::GapTooLong { lane, length });
        }
        Ok(Self {
            client,
            journal: PaymentJournal::default(),
            from_height: None,
            lane_indexes: Mutex::default(),
            initial_account: OnceCell::new(),
            signer: Signer { key: key.clone(), fee_payer_key: None }.into(),
            queue: Arc::default(),
            key,
            lane,
            validity: DEFAULT_VALIDITY,
            next_sequence: state.next_free_sequence.into(),
            cached_expiry: None.into(),
            active_sequences: Mutex::default(),
            gap_check: ().into(),
        })
    }

    /// Sets how long after signing a transaction can settle. Default 1 hour.
    pub fn with_validity(self, validity: Duration) -> Self {
        Self { validity, cached_expiry: None.into(), ..self }
    }

    /// Sets where [`Self::send_transfer`] keeps its [`PaymentJournal`].
    pub fn with_state_directory(self, state_directory: &Path) -> Self {
        Self { journal: PaymentJournal::new(state_directory), ..self }
    }

    /// Ignores the history below `from_height`, as a pruned node requires, and that of any replaced network. An
    /// idempotency key from there pays again. At most the final height plus 1. Has no effect on the journal.
    pub fn with_from_height(self, from_height: u64) -> Self {
        Self { from_height: Some(from_height), lane_indexes: Mutex::default(), ..self }
    }

    /// Makes the account of `key` pay the fees and reserves of payments with ids.
    pub fn with_fee_payer(mut self, key: SecretKey) -> Self {
        Arc::make_mut(&mut self.signer).fee_payer_key = Some(key);
        Self { queue: Arc::default(), ..self }
    }

    pub fn address(&self) -> PublicKey {
        self.key.address()
    }

    /// Signs `transfers` in order, 1 to 256 per transaction, and sends nothing. The transfers of one transaction settle
    /// together or not at all. After an error, no sequence number is used.
    ///
    /// A transaction with references is rejected with `guard_conflict` if a bulk payment that may contain one of them
    /// settles first.
    pub async fn sign_transfers(
        &self,
        transfers: &[Transfer],
        transfers_per_transaction: usize,
    ) -> Result<Vec<Transaction>, Error> {
        if !(1..=MAX_OPERATIONS).contains(&transfers_per_transaction) {
            return Err(TransactionFormatError::OperationCount(transfers_per_transaction).into());
        }
        let recipients: HashSet<_> = transfers.iter().map(|transfer| transfer.recipient).collect();
        recipients.iter().try_for_each(PublicKey::check_validity)?;
        let expiry_height = self.get_expiry_height().await?;
        let has_reference = transfers.iter().any(|transfer| !transfer.reference.is_empty());
        let read_height =
            if has_reference { self.client.get_lane_head(&self.address(), self.lane).await?.final_height } else { 0 };
        let mut next_sequence = self.next_sequence.lock();
        let sign_batch = |(sequence, batch): (u64, &[Transfer])| {
            let guard = create_guard(batch, read_height).map(Operation::Guard);
            let operations = batch.iter().cloned().map(Operation::Transfer).chain(guard).collect();
            self.sign_operations(self.lane, sequence, expiry_height, operations, Some(rand::random()))
        };
        let batches = (*next_sequence..).zip(transfers.chunks(transfers_per_transaction));
        let transactions = batches.map(sign_batch).collect::<Result<Vec<_>, _>>()?;
        *next_sequence += transactions.len() as u64;
        Ok(transactions)
    }

    /// Like [`Client::settle_transactions`], and also unblocks them: a lower sequence number that no node holds and no
    /// other call is settling gets a no-op, which cancels any transaction that was signed for it.
    pub async fn settle_transactions(
        &self,
        transactions: &[Transaction],
        options: WaitOptions,
        report_progress: impl FnMut(SettlementProgress),
    ) -> Result<Vec<TransactionStatus>, SettlementError> {
        let statuses = self.settle_with_gap_filling(transactions, options, report_progress).await?;
        let is_resolved = |saved: &Transaction| {
            transactions.iter().zip(&statuses).any(|(transaction, status)| {
                let (body, saved) = (transaction.body(), saved.body());
                (body.sender, body.nonce) == (saved.sender, saved.nonce) && !may_continue(transaction, status)
            })
        };
        // A journal that cannot be read has no entry that a later payment could resume.
        let _ = self.journal.remove_resolved_entries(is_resolved);
        Ok(statuses)
    }

    pub(crate) async fn settle_with_gap_filling(
        &self,
        transactions: &[Transaction],
        options: WaitOptions,
        report_progress: impl FnMut(SettlementProgress),
    ) -> Result<Vec<TransactionStatus>, SettlementError> {
        let _registration = self.register_sequences(transactions);
        tokio::select! {
            result = self.client.settle_transactions(transactions, options, report_progress) => result,
            never = self.fill_gaps_periodically() => match never {},
        }
    }

    /// Marks the sequence numbers as active until the result is dropped. Transactions that were restored after a
    /// restart may be unknown to every node, so later signatures also skip their sequence numbers.
    pub(crate) fn register_sequences(&self, transactions: &[Transaction]) -> Arc<[u64]> {
        let lane_key = LaneKey::new(&self.address(), self.lane);
        let transactions = transactions.iter().filter(|transaction| !self.client.may_be_of_predecessor(transaction));
        let ids = transactions.map(Transaction::id).filter(|id| id.lane_key == lane_key);
        let registration: Arc<[u64]> = ids.map(|id| id.sequence).collect();
        let mut next_sequence = self.next_sequence.lock();
        *next_sequence = registration.iter().max().map_or(0, |sequence| sequence.saturating_add(1)).max(*next_sequence);
        let mut active_sequences = self.active_sequences.lock();
        active_sequences.retain(|sequences| sequences.strong_count() > 0);
        active_sequences.push(Arc::downgrade(&registration));
        registration
    }

    async fn fill_gaps_periodically(&self) -> Infallible {
        let _guard = self.gap_check.lock().await;
        loop {
            sleep(GAP_CHECK_INTERVAL).await;
            // The settlement beside this loop reports failures of the same nodes.
            let _ = self.fill_gaps().await;
        }
    }

    async fn fill_gaps(&self) -> Result<(), Error> {
        let gaps = self.client.get_lane_state(&self.address(), self.lane).await?.gaps;
        let fillers = self.sign_fillers(gaps)?;
        self.client.submit_transactions(&fillers, self.client.failover_timeout).await?;
        Ok(())
    }

    /// A filler has no expiry and no nonce, so every attempt to fill one sequence number has the same id.
    fn sign_fillers(&self, gaps: Vec<Range<u64>>) -> Result<Vec<Transaction>, TransactionFormatError> {
        let next_sequence = *self.next_sequence.lock();
        let active: HashSet<u64> =
            self.active_sequences.lock().iter().filter_map(Weak::upgrade).flat_map(|list| list.to_vec()).collect();
        let missing = gaps.into_iter().flatten().take_while(|&sequence| sequence < next_sequence);
        let abandoned = missing.filter(|sequence| !active.contains(sequence)).take(MAX_BATCH_LENGTH);
        abandoned
            .map(|sequence| self.sign_operations(self.lane, sequence, u64::MAX, vec![Operation::Noop], None))
            .collect()
    }

    pub(crate) async fn get_expiry_height(&self) -> Result<u64, RequestError> {
        let mut cached_expiry = self.cached_expiry.lock().await;
        match *cached_expiry {
            Some((time, height)) if time.elapsed() < EXPIRY_CACHE_DURATION.min(self.validity / 10) => Ok(height),
            _ => {
                let height = self.client.compute_expiry_height(self.validity).await?;
                *cached_expiry = Some((Instant::now(), height));
                Ok(height)
            }
        }
    }

    pub(crate) fn sign_operations(
        &self,
        lane: u16,
        sequence: u64,
        expiry_height: u64,
        operations: Vec<Operation>,
        nonce: Option<u64>,
    ) -> Result<Transaction, TransactionFormatError> {
        let mut body =
            TransactionBody { sender: self.address(), lane, sequence, expiry_height, fee: 0, operations, nonce };
        body.fee = self.client.genesis().operation_fee.saturating_mul(body.count_fee_units(1));
        body.sign(self.client.network_id(), &self.key)
    }
}

/// One lane, merged over the reachable nodes.
pub(crate) struct LaneState {
    pub final_height: u64,
    /// Above every final or pending sequence number.
    pub next_free_sequence: u64,
    /// The lower sequence numbers that are neither final nor pending.
    pub gaps: Vec<Range<u64>>,
}

impl LaneState {
    pub fn list_gaps_below(self, sequence: u64) -> Vec<Range<u64>> {
        let gaps = self.gaps.into_iter().chain(std::iter::once(self.next_free_sequence..sequence));
        gaps.map(|gap| gap.start..gap.end.min(sequence)).filter(|gap| !gap.is_empty()).collect()
    }
}

impl Client {
    pub(crate) async fn get_lane_state(&self, address: &PublicKey, lane: u16) -> Result<LaneState, RequestError> {
        let accounts = self.list_account_views(address).await?;
        let views = accounts.iter().flat_map(|account| &account.lanes).filter(|view| view.lane == lane);
        let mut next_free_sequence = views.clone().map(|view| view.next_sequence).max().unwrap_or_default();
        let mut pending_ranges: Vec<_> = views.flat_map(|view| &view.pending_sequences).collect();
        pending_ranges.sort_unstable_by_key(|range| range.first);
        let mut gaps = Vec::new();
        for range in pending_ranges {
            if range.first > next_free_sequence {
                gaps.push(next_free_sequence..range.first);
            }
            next_free_sequence = next_free_sequence.max(range.last.saturating_add(1));
        }
        let final_height = accounts.iter().map(|account| account.height).max().unwrap_or_default();
        Ok(LaneState { final_height, next_free_sequence, gaps })
    }
}
