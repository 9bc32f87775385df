//! Transfers, mempools and payloads, without a ledger.
//!
//! In each tick, one batch of transfers enters at one of a few honest nodes in turn. The batches of one entry node form
//! a lane, so a mempool or a chain is described by its batch count in each lane.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use nilvara_consensus::{PayloadContent, PayloadRequest};
use nilvara_ledger::SnapshotManifest;
use nilvara_types::{
    Block, Domain, ExecutedBlock, Hash, NATIVE_ASSET, Operation, Parameters, PayloadCommitment, PublicKey,
    RejectionReason, Rejections, Signature, Transaction, TransactionBody, Transfer, compute_transactions_root,
};

const MAX_LANE_COUNT: usize = 16;
pub(crate) const TRANSACTION_BYTES: usize = 200;
const EXECUTION_TIME: Duration = Duration::from_micros(2);
const SIGNATURE_TIME: Duration = Duration::from_micros(12);

/// A mempool merges older arrival times.
const ARRIVAL_HORIZON: Duration = Duration::from_secs(16);

/// The snapshot of a ledger without accounts.
pub(crate) const LEDGER_MANIFEST: SnapshotManifest = SnapshotManifest::EMPTY;

pub(crate) type BatchCounts = [usize; MAX_LANE_COUNT];

#[derive(Clone, Copy)]
pub(crate) struct Batch {
    pub submitted_at: Duration,
    /// Counts the transfers of the lane.
    first_sequence: u64,
    pub transfer_count: u32,
}

impl Batch {
    fn get_end_sequence(&self) -> u64 {
        self.first_sequence + u64::from(self.transfer_count)
    }

    pub fn list_transactions(&self, lane_index: usize) -> impl Iterator<Item = Transaction> + use<> {
        (self.first_sequence..self.get_end_sequence()).map(move |sequence| create_transaction(lane_index, sequence))
    }
}

/// Returns an unsigned transfer of about 185 bytes. Each has its own sender.
fn create_transaction(lane_index: usize, sequence: u64) -> Transaction {
    let lane = lane_index as u16;
    let sender = PublicKey(Hash::compute(Domain::KeyDerivation, &(lane, sequence)).0);
    let transfer = Transfer { recipient: sender, asset: NATIVE_ASSET.into(), amount: 1, reference: "simulated".into() };
    let operations = vec![Operation::Transfer(transfer)];
    let body = TransactionBody { sender, lane, sequence, expiry_height: u64::MAX, fee: 1, operations, nonce: None };
    Transaction::new(body, Signature([0; 64])).expect("one transfer of a positive amount is well-formed")
}

pub(crate) struct Lane {
    pub entry_node: usize,
    pub batches: Vec<Batch>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Payload {
    /// The batches in the block and its ancestors.
    pub batch_counts: BatchCounts,
    parent_batch_counts: BatchCounts,
    /// Counts the built payloads from 1.
    id: u32,
    pub transaction_count: u32,
    /// The transactions that no honest node has seen.
    pub cold_count: u32,
    pub built_at: Duration,
    pub builder: usize,
}

impl Payload {
    /// Encodes `id`, so that a header identifies its payload in the message model too.
    fn list_rejections(&self) -> Rejections {
        Rejections(Vec::from_iter(
            (self.id > 0).then_some(nilvara_types::Rejection::new(self.id, RejectionReason::Expired)),
        ))
    }

    pub fn compute_check_time(&self) -> Duration {
        self.compute_execution_time() + SIGNATURE_TIME * self.cold_count
    }

    pub fn compute_execution_time(&self) -> Duration {
        EXECUTION_TIME * self.transaction_count
    }
}

/// For each lane, the arrival times of recent batches with the resulting batch count. A batch brings any lost earlier
/// batches with it, as the entry node's repeated announcements do.
#[derive(Default)]
pub(crate) struct Mempool {
    arrivals: [VecDeque<(Duration, usize)>; MAX_LANE_COUNT],
    /// In the links model: the received transfers of each lane that follow its complete batches.
    sequences: [BTreeSet<u64>; MAX_LANE_COUNT],
    /// In the links model: own transfers that are newer than this have not been sent, so the node does not propose them.
    pub backlog: Duration,
}

impl Mempool {
    pub fn record_arrival(&mut self, now: Duration, lane_index: usize, arrives_at: Duration, batch_count: usize) {
        let arrivals = &mut self.arrivals[lane_index];
        while arrivals.get(1).is_some_and(|arrival| arrival.0 + ARRIVAL_HORIZON < now) {
            arrivals.pop_front();
        }
        while arrivals.pop_back_if(|arrival| arrival.0 >= arrives_at).is_some() {}
        arrivals.push_back((arrives_at, batch_count));
    }

    /// In the links model, adds the batches of a stored block.
    pub fn record_payload(&mut self, now: Duration, payload: &Payload) {
        for (lane_index, batch_count) in payload.batch_counts.into_iter().enumerate() {
            if self.count_batches(lane_index, Duration::MAX) < batch_count {
                self.record_arrival(now, lane_index, now, batch_count);
            }
        }
    }

    /// Returns whether the chain of `payload` lacks a batch that has arrived by `arrived_by`.
    pub fn has_omitted_batch(&self, payload: &Payload, arrived_by: Duration) -> bool {
        payload.batch_counts.iter().enumerate().any(|(index, count)| *count < self.count_batches(index, arrived_by))
    }

    fn count_batches(&self, lane_index: usize, arrived_by: Duration) -> usize {
        let arrivals = &self.arrivals[lane_index];
        arrivals.partition_point(|arrival| arrival.0 <= arrived_by).checked_sub(1).map_or(0, |index| arrivals[index].1)
    }
}

pub(crate) struct Workload {
    pub lanes: Vec<Lane>,
    pub transfer_rate: u32,
    /// The fraction of a transfer that earlier ticks left over.
    remainder: f64,
    next_lane_index: usize,
    max_transaction_count: u32,
    /// Whether the network carries real transactions.
    has_transactions: bool,
    payloads: Vec<Payload>,
    /// The index in `payloads`, by `rejections_hash` and by block hash.
    indexes: HashMap<Hash, usize>,
}

impl Workload {
    pub fn new(parameters: &Parameters, honest_count: usize, transfer_rate: u32, has_transactions: bool) -> Self {
        let lane_count = honest_count.min(MAX_LANE_COUNT);
        // The offset spreads the entry nodes over the regions.
        let stride = honest_count / lane_count;
        let get_entry_node = |index: usize| index * honest_count / lane_count + index % 4 % stride;
        Self {
            lanes: (0..lane_count)
                .map(|index| Lane { entry_node: get_entry_node(index), batches: Vec::new() })
                .collect(),
            transfer_rate,
            has_transactions,
            remainder: 0.0,
            next_lane_index: 0,
            max_transaction_count: (parameters.max_payload_bytes / TRANSACTION_BYTES as u64) as u32,
            payloads: Vec::new(),
            indexes: HashMap::default(),
        }
    }

    /// Submits the transfers of one `tick` unless their entry node is down. Returns the index of their lane.
    pub fn submit_batch(&mut self, now: Duration, tick: Duration, is_running: impl Fn(usize) -> bool) -> Option<usize> {
        let count = self.remainder + f64::from(self.transfer_rate) * tick.as_secs_f64();
        self.remainder = count.fract();
        if count < 1.0 {
            return None;
        }
        self.next_lane_index = (self.next_lane_index + 1) % self.lanes.len();
        let lane = Some(&mut self.lanes[self.next_lane_index]).filter(|lane| is_running(lane.entry_node))?;
        let first_sequence = lane.batches.last().map_or(0, Batch::get_end_sequence);
        lane.batches.push(Batch { submitted_at: now, first_sequence, transfer_count: count as u32 });
        Some(self.next_lane_index)
    }

    /// Returns the payload of a block. That of the genesis block is empty.
    pub fn get_payload(&self, hash: &Hash) -> Payload {
        self.indexes.get(hash).map_or_else(Payload::default, |index| self.payloads[*index])
    }

    /// Selects the oldest batches of `mempool` until the block is full.
    pub fn build_payload(
        &mut self,
        now: Duration,
        builder: usize,
        mempool: &Mempool,
        request: &PayloadRequest,
    ) -> PayloadCommitment {
        let batch_counts = self.get_payload(&request.parent).batch_counts;
        let mut payload = Payload {
            batch_counts,
            parent_batch_counts: batch_counts,
            id: self.payloads.len() as u32 + 1,
            built_at: now,
            builder,
            ..Payload::default()
        };
        match &request.content {
            PayloadContent::Given(transactions) => {
                payload.cold_count = self.max_transaction_count.min(transactions.len() as u32);
                payload.transaction_count = payload.cold_count;
            }
            PayloadContent::Mempool { max_bytes, extra_age } => {
                let arrived_by = now.saturating_sub(*extra_age);
                let known_counts: BatchCounts = std::array::from_fn(|index| {
                    let is_own = self.lanes.get(index).is_some_and(|lane| lane.entry_node == builder);
                    mempool
                        .count_batches(index, arrived_by.min(now.saturating_sub(mempool.backlog * u32::from(is_own))))
                });
                let max_count = u64::from(self.max_transaction_count).min(max_bytes / TRANSACTION_BYTES as u64);
                while u64::from(payload.transaction_count) < max_count
                    && let Some((index, batch)) = (0..self.lanes.len())
                        .filter(|&index| payload.batch_counts[index] < known_counts[index])
                        .map(|index| (index, self.lanes[index].batches[payload.batch_counts[index]]))
                        .min_by_key(|(_, batch)| batch.submitted_at)
                {
                    payload.batch_counts[index] += 1;
                    payload.transaction_count += batch.transfer_count;
                }
            }
        }
        let rejections_hash = payload.list_rejections().compute_hash();
        self.indexes.insert(rejections_hash, self.payloads.len());
        self.payloads.push(payload);
        let transactions_root = compute_transactions_root(&self.list_transactions(&rejections_hash));
        let transaction_count = payload.transaction_count;
        PayloadCommitment { transaction_count, transactions_root, rejections_hash, ..PayloadCommitment::default() }
    }

    /// Links `block` to the payload that it commits to.
    pub fn bind_block(&mut self, block: &Block) {
        if let Some(&index) = self.indexes.get(&block.header().payload.rejections_hash) {
            self.indexes.insert(block.hash(), index);
        }
    }

    pub fn execute_block(&self, block: &Arc<Block>) -> ExecutedBlock {
        let (payload, rejections) =
            (self.list_transactions(&block.hash()), self.get_payload(&block.hash()).list_rejections());
        ExecutedBlock { block: block.clone(), payload, rejections }
    }

    /// Returns the transactions of a block, by submission time. The message model has none.
    pub fn list_transactions(&self, hash: &Hash) -> nilvara_types::Payload {
        if !self.has_transactions {
            return Arc::default();
        }
        let payload = self.get_payload(hash);
        let mut batches = Vec::from_iter(self.lanes.iter().enumerate().flat_map(|(index, lane)| {
            lane.batches[payload.parent_batch_counts[index]..payload.batch_counts[index]]
                .iter()
                .map(move |batch| (index, batch))
        }));
        batches.sort_by_key(|(_, batch)| batch.submitted_at);
        let cold_transactions = (0..payload.cold_count)
            .map(|offset| create_transaction(MAX_LANE_COUNT, u64::from(payload.id) << 32 | u64::from(offset)));
        Arc::new(
            batches
                .iter()
                .flat_map(|(index, batch)| batch.list_transactions(*index))
                .chain(cold_transactions)
                .collect(),
        )
    }

    /// Returns the transfers that entered at `entry_node` by `submitted_by`, and that the chain of `hash` lacks.
    pub fn list_pending_transactions(
        &self,
        entry_node: usize,
        hash: &Hash,
        submitted_by: Duration,
    ) -> impl Iterator<Item = Transaction> {
        let batch_counts = self.get_payload(hash).batch_counts;
        self.lanes.iter().enumerate().filter(move |(_, lane)| lane.entry_node == entry_node).flat_map(
            move |(index, lane)| {
                let batches = lane.batches[batch_counts[index]..].iter();
                batches
                    .take_while(move |batch| batch.submitted_at <= submitted_by)
                    .flat_map(move |batch| batch.list_transactions(index))
            },
        )
    }

    /// Adds `transactions` to `mempool`, and retains those that are new to it.
    pub fn admit_transactions(&self, now: Duration, mempool: &mut Mempool, transactions: &mut Vec<Transaction>) {
        let batch_counts: BatchCounts = std::array::from_fn(|index| mempool.count_batches(index, now));
        transactions.retain(|transaction| {
            let Some(plain) = transaction.as_plain() else { return false };
            let (index, sequence) = (usize::from(plain.body.lane), plain.body.sequence);
            let batch = self.lanes.get(index).and_then(|lane| lane.batches.get(batch_counts[index]));
            batch.is_some_and(|batch| batch.first_sequence <= sequence) && mempool.sequences[index].insert(sequence)
        });
        for (index, lane) in self.lanes.iter().enumerate() {
            for (batch_index, batch) in lane.batches.iter().enumerate().skip(batch_counts[index]) {
                let sequences = &mut mempool.sequences[index];
                if sequences.range(batch.first_sequence..batch.get_end_sequence()).count()
                    < batch.transfer_count as usize
                {
                    break;
                }
                *sequences = sequences.split_off(&batch.get_end_sequence());
                mempool.record_arrival(now, index, now, batch_index + 1);
            }
        }
    }
}
