//! Transfers, mempools and payloads, without a ledger.
//!
//! In each tick, one batch of transfers enters at one of a few honest nodes in turn. The batches of one entry node form
//! a lane, so a mempool or a chain is described by its batch count in each lane.

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use nilvara_consensus::{PayloadContent, PayloadRequest};
use nilvara_types::{Block, Domain, Hash, Parameters, PayloadCommitment};

const MAX_LANE_COUNT: usize = 16;
pub(crate) const TRANSACTION_BYTES: usize = 200;
const EXECUTION_TIME: Duration = Duration::from_micros(2);
const SIGNATURE_TIME: Duration = Duration::from_micros(12);

pub(crate) type BatchCounts = [usize; MAX_LANE_COUNT];

#[derive(Clone, Copy)]
pub(crate) struct Batch {
    pub submitted_at: Duration,
    pub transfer_count: u32,
}

pub(crate) struct Lane {
    pub entry_node: usize,
    pub batches: Vec<Batch>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Payload {
    /// The batches in the block and its ancestors.
    pub batch_counts: BatchCounts,
    pub transaction_count: u32,
    /// The transactions that no honest node has seen.
    pub cold_count: u32,
    pub built_at: Duration,
    pub builder: usize,
}

impl Payload {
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
pub(crate) struct Mempool([VecDeque<(Duration, usize)>; MAX_LANE_COUNT]);

impl Mempool {
    /// Arrivals before `horizon` are merged.
    pub fn record_arrival(&mut self, lane_index: usize, arrives_at: Duration, batch_count: usize, horizon: Duration) {
        let arrivals = &mut self.0[lane_index];
        while arrivals.get(1).is_some_and(|arrival| arrival.0 < horizon) {
            arrivals.pop_front();
        }
        while arrivals.pop_back_if(|arrival| arrival.0 >= arrives_at).is_some() {}
        arrivals.push_back((arrives_at, batch_count));
    }

    fn count_batches(&self, lane_index: usize, arrived_by: Duration) -> usize {
        let arrivals = &self.0[lane_index];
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
    payloads: Vec<Payload>,
    /// The index in `payloads`, by `transactions_root` and by block hash.
    indexes: HashMap<Hash, usize>,
}

impl Workload {
    pub fn new(parameters: &Parameters, honest_count: usize, transfer_rate: u32) -> Self {
        let lane_count = honest_count.min(MAX_LANE_COUNT);
        // The offset spreads the entry nodes over the regions.
        let stride = honest_count / lane_count;
        let get_entry_node = |index: usize| index * honest_count / lane_count + index % 4 % stride;
        Self {
            lanes: (0..lane_count)
                .map(|index| Lane { entry_node: get_entry_node(index), batches: Vec::new() })
                .collect(),
            transfer_rate,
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
        lane.batches.push(Batch { submitted_at: now, transfer_count: count as u32 });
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
        let mut payload = Payload { batch_counts, built_at: now, builder, ..Payload::default() };
        match &request.content { PayloadContent::Given(transactions) => {
            payload.cold_count = self.max_transaction_count.min(transactions.len() as u32);
            payload.transaction_count = payload.cold_count;
        } PayloadContent::Mempool { max_bytes, extra_age } => {
            let arrived_by = now.saturating_sub(*extra_age);
            let known_counts: BatchCounts = std::array::from_fn(|index| mempool.count_batches(index, arrived_by));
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
        let transactions_root = Hash::compute(Domain::TransactionBody, &(self.payloads.len() as u64));
        self.indexes.insert(transactions_root, self.payloads.len());
        self.payloads.push(payload);
        PayloadCommitment { transaction_count: payload.transaction_count, transactions_root, ..Default::default() }
    }

    /// Links `block` to the payload that it commits to.
    pub fn bind_block(&mut self, block: &Block) {
        if let Some(&index) = self.indexes.get(&block.header().payload.transactions_root) {
            self.indexes.insert(block.hash(), index);
        }
    }

    /// Returns whether `payload` has space for a batch that it omits, and that `mempool` had by `arrived_by`.
    pub fn omits_arrival(&self, payload: &Payload, mempool: &Mempool, arrived_by: Duration) -> bool {
        payload.transaction_count < self.max_transaction_count
            && (0..self.lanes.len()).any(|index| mempool.count_batches(index, arrived_by) > payload.batch_counts[index])
    }
}
