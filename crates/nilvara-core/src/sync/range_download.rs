//! Downloads the old blocks of one certified range, in compressed runs of several blocks.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::Arc,
    task::{Poll, ready},
};

use anyhow::{Result, ensure};
use nilvara_columns::decode_frame;
use nilvara_types::{
    BlockHeader, BlockRisk, Checkpoint, CommittedBatch, ExecutedBlock, FinalityProof, Hash, MAX_BLOCK_BYTES,
};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    protocol::{Item, MAX_RUN_BYTES},
    verification::{verify_block, verify_proof},
};

/// Of a run's encoded blocks before their compression.
const TARGET_RUN_BYTES: usize = MAX_RUN_BYTES / 2;
/// These two bound the runs of all ranges that are requested or wait for an earlier one. Decoding multiplies the bytes by about 3.
const MAX_RUN_COUNT: usize = 32;
const MAX_OPEN_BYTES: usize = 48 << 20;

/// Exceeds every encoded transaction with its rejections. This allows 4 KiB for each of 256 operations.
const MAX_TRANSACTION_BYTES: u64 = 1 << 20;

enum Run {
    Requested { last_height: u64 },
    Verified(Vec<ExecutedBlock>),
}

/// What the ranges of one backfill share.
pub struct RunBudget {
    pub run_count: usize,
    pub byte_count: usize,
    /// Estimates from the last run.
    bytes_per_block: usize,
    bytes_per_transaction: usize,
}

impl Default for RunBudget {
    fn default() -> Self {
        Self { run_count: 0, byte_count: 0, bytes_per_block: 16 << 10, bytes_per_transaction: 256 }
    }
}

impl RunBudget {
    fn estimate_bytes(&self, header: &BlockHeader) -> usize {
        self.bytes_per_block + header.payload.transaction_count as usize * self.bytes_per_transaction
    }

    fn update_estimates(&mut self, blocks: &[ExecutedBlock], byte_count: usize) {
        let transactions = || blocks.iter().flat_map(|executed| executed.payload.iter());
        let payload_bytes: usize = transactions().map(|transaction| transaction.encoded_length()).sum();
        self.bytes_per_block = (byte_count - payload_bytes) / blocks.len();
        self.bytes_per_transaction =
            payload_bytes.checked_div(transactions().count()).unwrap_or(self.bytes_per_transaction);
    }
}

pub struct RangeDownload {
    pub heights: RangeInclusive<u64>,
    checkpoint: Arc<Checkpoint>,
    /// Whether the history would drop the signatures of these blocks' certificates.
    is_old: bool,
    /// Its headers start at the first of `heights`.
    proof: Option<FinalityProof>,
    /// By first height, each with its estimated or actual bytes.
    runs: BTreeMap<u64, (Run, usize)>,
    /// The first height that no batch has had, and the first that no run covers.
    next_height: u64,
    unrequested_height: u64,
}

/// Returns the blocks of a prefix of `headers`, and their encoded length.
fn verify_run(
    setup: &SyncSetup,
    item: Item,
    headers: &[BlockHeader],
    frame: &[u8],
) -> Result<(Vec<ExecutedBlock>, usize)> {
    // The blocks before the last one have less than `MAX_RUN_BYTES` together.
    let transaction_count = headers.iter().map(|header| u64::from(header.payload.transaction_count)).max().unwrap_or(0);
    let max_length = (MAX_RUN_BYTES as u64 + MAX_BLOCK_BYTES + transaction_count * MAX_TRANSACTION_BYTES)
        .min(item.get_max_length(setup.genesis.parameters.max_payload_bytes));
    let records = decode_frame(frame, &[], max_length.try_into().unwrap_or(usize::MAX))?;
    let (count, expected_count) = (records.count_records(), headers.len());
    let is_complete = count == expected_count || count < expected_count && records.count_bytes() >= MAX_RUN_BYTES;
    ensure!(is_complete, "the run has {count} blocks, expected {expected_count}");
    let blocks = headers.iter().zip(records.iter()).map(|(header, bytes)| verify_block(&*setup.keyring, header, bytes));
    Ok((blocks.collect::<Result<_>>()?, records.count_bytes()))
}

impl RangeDownload {
    /// `heights` are at most 128, in the epoch of `checkpoint`.
    pub fn new(heights: RangeInclusive<u64>, checkpoint: Arc<Checkpoint>, is_old: bool) -> Self {
        let first_height = *heights.start();
        Self {
            heights,
            checkpoint,
            is_old,
            proof: None,
            runs: BTreeMap::new(),
            next_height: first_height,
            unrequested_height: first_height,
        }
    }

    pub fn add_usage(&self, budget: &mut RunBudget) {
        budget.run_count += self.runs.len();
        budget.byte_count += self.runs.values().map(|(_, byte_count)| byte_count).sum::<usize>();
    }

    /// Yields the certified hashes of the range's parent and of its last block, or `None` if no peer proves them.
    pub fn poll_hashes(&mut self, setup: &SyncSetup, downloader: &mut Downloader) -> Poll<Option<[Hash; 2]>> {
        let (first_height, last_height) = self.heights.clone().into_inner();
        if self.proof.is_none() {
            let get_priority = |Source { status, .. }: &Source| {
                (status.holds_block(first_height) && status.holds_block(last_height)).then_some(())
            };
            self.proof =
                ready!(downloader.poll_item(Item::Proof { first_height, last_height }, get_priority, |bytes, _| {
                    let proof = verify_proof(setup, &self.checkpoint, first_height, bytes)?;
                    let height = proof.certificate.statement.height;
                    ensure!(height >= last_height, "the proof ends at height {height}, expected {last_height}");
                    Ok(proof)
                }));
        }
        let headers = self.proof.as_ref().map(|proof| &proof.headers);
        Poll::Ready(
            headers.map(|headers| [headers[0].parent, headers[(last_height - first_height) as usize].compute_hash()]),
        )
    }

    /// Returns false if no peer delivers some block. The oldest range is `is_urgent`, and may exceed the budget by one run.
    pub fn poll_runs(
        &mut self,
        setup: &SyncSetup,
        downloader: &mut Downloader,
        budget: &mut RunBudget,
        is_urgent: bool,
    ) -> bool {
        let Some(proof) = &self.proof else { return true };
        let get_headers = |first_height: u64, last_height: u64| {
            &proof.headers
                [(first_height - self.heights.start()) as usize..=(last_height - self.heights.start()) as usize]
        };
        while self.heights.contains(&self.unrequested_height)
            && (budget.run_count < MAX_RUN_COUNT && budget.byte_count < MAX_OPEN_BYTES
                || is_urgent && self.runs.is_empty())
        {
            let (first_height, mut byte_count) = (self.unrequested_height, 0);
            for header in get_headers(first_height, *self.heights.end()) {
                if byte_count > 0 && byte_count + budget.estimate_bytes(header) > TARGET_RUN_BYTES {
                    break;
                }
                (byte_count, self.unrequested_height) = (byte_count + budget.estimate_bytes(header), header.height + 1);
            }
            self.runs.insert(first_height, (Run::Requested { last_height: self.unrequested_height - 1 }, byte_count));
            (budget.run_count, budget.byte_count) = (budget.run_count + 1, budget.byte_count + byte_count);
        }
        let mut min_height = 0;
        while let Some((&first_height, (run, byte_count))) = self.runs.range_mut(min_height..).next() {
            min_height = first_height + 1;
            let Run::Requested { last_height } = *run else { continue };
            let (item, headers) = (
                Item::Blocks { first_height, last_height, prunes_signatures: self.is_old },
                get_headers(first_height, last_height),
            );
            match downloader.poll_blocks(
                item,
                !self.is_old,
                |Source { status, .. }| status.holds_block(first_height) && status.holds_block(last_height),
                |frame| verify_run(setup, item, headers, frame),
                |(blocks, _)| blocks.iter().any(|executed| executed.block.has_pruned_signatures()),
            ) {
                Poll::Pending => {}
                Poll::Ready(None) => return false,
                Poll::Ready(Some((blocks, actual_bytes))) => {
                    budget.update_estimates(&blocks, actual_bytes);
                    let end_height = first_height + blocks.len() as u64;
                    (*run, *byte_count) = (Run::Verified(blocks), actual_bytes);
                    // The estimate was too low. The later runs are requested again, within the budget.
                    if end_height <= last_height {
                        self.runs.split_off(&end_height);
                        self.unrequested_height = end_height;
                    }
                }
            }
        }
        true
    }

    /// Returns the next verified blocks. The proof is that of the last one.
    pub fn take_batch(&mut self) -> Option<CommittedBatch> {
        let entry = self.runs.first_entry().filter(|entry| matches!(entry.get().0, Run::Verified(_)))?;
        let (Run::Verified(blocks), _) = entry.remove() else { return None };
        let (proof, risk) =
            (self.proof.as_ref()?, BlockRisk { vote_risk: None, signer_risk: self.checkpoint.table.signer_risk });
        self.next_height += blocks.len() as u64;
        let proof =
            proof.replace_headers(proof.headers[(self.next_height - 1 - self.heights.start()) as usize..].to_vec());
        Some(CommittedBatch {
            blocks: blocks.into_iter().map(|executed| (executed, risk)).collect(),
            proof,
            next_table: None,
        })
    }
}
