//! Plain transactions: signs for one lane of a wallet's account, and keeps that lane free of gaps.

use std::{
    collections::HashSet,
    convert::Infallible,
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use nilvara_api::{MAX_BATCH_LENGTH, TransactionStatus};
use nilvara_types::{
    ApprovalList, LaneKey, MAX_OPERATIONS, Operation, PublicKey, RETIRED_LANES, Transaction, TransactionBody,
    TransactionFormatError, Transfer,
};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep},
};

use crate::{AccountKey, Client, Error, RequestError, SettlementError, SettlementProgress, WaitOptions, Wallet};

/// The largest number of missing sequence numbers that a wallet fills. Each costs one fee.
pub const MAX_GAP_LENGTH: u64 = 1 << 16;
const DEFAULT_VALIDITY: Duration = Duration::from_secs(3_600);
const GAP_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const EXPIRY_CACHE_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Lane {
    number: u16,
    /// Set once `next_sequence` is above every transaction that the nodes knew.
    initialization: OnceCell<()>,
    next_sequence: Mutex<u64>,
    /// Held from reading `next_sequence` until the signatures have advanced it.
    signing: tokio::sync::Mutex<()>,
    /// The time, the validity and the height.
    cached_expiry: tokio::sync::Mutex<Option<(Instant, Duration, u64)>>,
    /// The sequence numbers of each running settlement, which resends those itself.
    active_sequences: Mutex<Vec<Weak<[u64]>>>,
    /// Held by the one running settlement that checks for gaps.
    gap_check: tokio::sync::Mutex<()>,
}

impl Wallet {
    /// Like [`Self::new`], and continues `lane` after every transaction that the reachable nodes know, final or pending. Only one
    /// wallet at a time may sign plain transactions for a lane.
    pub async fn open(client: Client, key: impl Into<AccountKey>, lane: u16) -> Result<Self, Error> {
        if lane >= RETIRED_LANES.start {
            return Err(Error::ReservedLane(lane));
        }
        let wallet = Self { lane: Lane { number: lane, ..Lane::default() }, ..Self::new(client, key) };
        wallet.initialize_lane().await?;
        Ok(wallet)
    }

    async fn initialize_lane(&self) -> Result<(), Error> {
        let read_lane = async || {
            let state = self.client.get_lane_state(&self.address(), self.lane.number).await?;
            let length = state.gaps.iter().map(|gap| gap.end - gap.start).sum();
            if length > MAX_GAP_LENGTH {
                return Err(Error::GapTooLong { lane: self.lane.number, length });
            }
            let mut next_sequence = self.lane.next_sequence.lock();
            *next_sequence = state.next_free_sequence.max(*next_sequence);
            Ok(())
        };
        self.lane.initialization.get_or_try_init(read_lane).await.copied()
    }

    /// Signs `transfers` in order, 1 to 256 per transaction, and sends nothing. The transfers of one transaction settle
    /// together or not at all. After an error, no sequence number is used.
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
        self.initialize_lane().await?;
        let _guard = self.lane.signing.lock().await;
        loop {
            let (first_sequence, mut transactions) = (*self.lane.next_sequence.lock(), Vec::new());
            for (sequence, batch) in (first_sequence..).zip(transfers.chunks(transfers_per_transaction)) {
                let operations = batch.iter().cloned().map(Operation::Transfer).collect();
                transactions
                    .push(self.sign_operations(sequence, expiry_height, operations, Some(rand::random())).await?);
            }
            // A restored transaction may have claimed these sequence numbers meanwhile.
            let mut next_sequence = self.lane.next_sequence.lock();
            if *next_sequence == first_sequence {
                *next_sequence += transactions.len() as u64;
                return Ok(transactions);
            }
        }
    }

    /// Like [`Client::settle_transactions`], and also unblocks them: a lower sequence number that no node holds and no
    /// other call is settling gets a no-op, which cancels any transaction that was signed for it.
    pub async fn settle_transactions(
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
    fn register_sequences(&self, transactions: &[Transaction]) -> Arc<[u64]> {
        let lane_key = LaneKey::new(&self.address(), self.lane.number);
        let ids = transactions.iter().map(Transaction::id).filter(|id| id.lane_key == lane_key);
        let registration: Arc<[u64]> = ids.map(|id| id.sequence).collect();
        let mut next_sequence = self.lane.next_sequence.lock();
        *next_sequence = registration.iter().max().map_or(0, |sequence| sequence.saturating_add(1)).max(*next_sequence);
        let mut active_sequences = self.lane.active_sequences.lock();
        active_sequences.retain(|sequences| sequences.strong_count() > 0);
        active_sequences.push(Arc::downgrade(&registration));
        registration
    }

    async fn fill_gaps_periodically(&self) -> Infallible {
        let _guard = self.lane.gap_check.lock().await;
        loop {
            sleep(GAP_CHECK_INTERVAL).await;
            // The settlement beside this loop reports failures of the same nodes.
            let _ = self.fill_gaps().await;
        }
    }

    async fn fill_gaps(&self) -> Result<(), Error> {
        let gaps = self.client.get_lane_state(&self.address(), self.lane.number).await?.gaps;
        let fillers = self.sign_fillers(gaps).await?;
        self.client.submit_transactions(&fillers, self.client.failover_timeout).await?;
        Ok(())
    }

    /// A filler has no expiry and no nonce, so every attempt to fill one sequence number has the same id.
    async fn sign_fillers(&self, gaps: Vec<Range<u64>>) -> Result<Vec<Transaction>, Error> {
        let next_sequence = *self.lane.next_sequence.lock();
        let active: HashSet<u64> =
            self.lane.active_sequences.lock().iter().filter_map(Weak::upgrade).flat_map(|list| list.to_vec()).collect();
        let missing = gaps.into_iter().flatten().take_while(|&sequence| sequence < next_sequence);
        let abandoned = missing.filter(|sequence| !active.contains(sequence)).take(MAX_BATCH_LENGTH);
        let mut fillers = Vec::new();
        for sequence in Vec::from_iter(abandoned) {
            fillers.push(self.sign_operations(sequence, u64::MAX, vec![Operation::Noop], None).await?);
        }
        Ok(fillers)
    }

    async fn get_expiry_height(&self) -> Result<u64, RequestError> {
        let (mut cached_expiry, validity) =
            (self.lane.cached_expiry.lock().await, self.validity.unwrap_or(DEFAULT_VALIDITY));
        match *cached_expiry {
            Some((time, cached_validity, height))
                if cached_validity == validity && time.elapsed() < EXPIRY_CACHE_DURATION.min(validity / 10) =>
            {
                Ok(height)
            }
            _ => {
                let height = self.client.compute_expiry_height(validity).await?;
                *cached_expiry = Some((Instant::now(), validity, height));
                Ok(height)
            }
        }
    }

    async fn sign_operations(
        &self,
        sequence: u64,
        expiry_height: u64,
        operations: Vec<Operation>,
        nonce: Option<u64>,
    ) -> Result<Transaction, Error> {
        let mut body = TransactionBody {
            sender: self.address(),
            lane: self.lane.number,
            sequence,
            expiry_height,
            fee: 0,
            operations,
            nonce,
        };
        body.fee = self.client.get_plain_fee().saturating_mul(body.count_fee_units(1));
        self.sign_body(body).await
    }

    pub(crate) async fn sign_body(&self, body: TransactionBody) -> Result<Transaction, Error> {
        self.signer.key.sign_plain_body(self.client.network_id(), body, ApprovalList::default()).await
    }
}

/// One lane, merged over the reachable nodes.
pub(crate) struct LaneState {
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
        Ok(LaneState { next_free_sequence, gaps })
    }
}
