//! Downloads the blocks of consecutive certified headers, in compressed runs of several blocks.

use std::{collections::BTreeMap, task::Poll};

use anyhow::{Result, ensure};
use nilvara_columns::decode_frame;
use nilvara_types::{BlockHeader, ExecutedBlock, MAX_BLOCK_BYTES, Transaction};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    protocol::{Item, MAX_RUN_BYTES},
    verification::verify_block,
};

/// Of a run's decoded blocks, which exceed its encoded ones.
const TARGET_RUN_BYTES: usize = MAX_RUN_BYTES / 2;
/// These two bound the runs of one [`RunBudget`] that are requested or wait for an earlier one.
const MAX_RUN_COUNT: usize = 32;
const MAX_OPEN_BYTES: usize = 96 << 20;
/// The memory of a decoded transaction with 256 operations, which is assumed until a run has shown the true size.
const INITIAL_TRANSACTION_BYTES: usize = 16 << 10;
/// Exceeds every encoded transaction with its rejections. This allows 4 KiB for each of 256 operations.
const MAX_TRANSACTION_BYTES: u64 = 1 << 20;

enum Run {
    Requested { last_height: u64 },
    Verified(Vec<ExecutedBlock>),
}

/// The memory that the ranges of one replay or backfill share.
pub struct RunBudget {
    run_count: usize,
    byte_count: usize,
    /// Estimates from the last run.
    bytes_per_block: usize,
    bytes_per_transaction: usize,
}

impl Default for RunBudget {
    fn default() -> Self {
        Self {
            run_count: 0,
            byte_count: 0,
            bytes_per_block: 16 << 10,
            bytes_per_transaction: INITIAL_TRANSACTION_BYTES,
        }
    }
}

impl RunBudget {
    /// Must precede each pass over `downloads`.
    pub fn count_usage<'a>(&mut self, downloads: impl Iterator<Item = &'a RunDownload> + Clone) {
        let runs = downloads.flat_map(|download| download.runs.values());
        (self.run_count, self.byte_count) = (runs.clone().count(), runs.map(|(_, byte_count)| byte_count).sum());
    }

    fn estimate_bytes(&self, header: &BlockHeader) -> usize {
        self.bytes_per_block + header.payload.transaction_count as usize * self.bytes_per_transaction
    }

    /// Returns the memory of `blocks`, whose encoding has `encoded_length` bytes.
    fn record_blocks(&mut self, blocks: &[ExecutedBlock], encoded_length: usize) -> usize {
        let transactions = || blocks.iter().flat_map(|executed| executed.payload.iter());
        let block_bytes = encoded_length - transactions().map(Transaction::encoded_length).sum::<usize>();
        let payload_bytes: usize = transactions().map(Transaction::estimate_memory_bytes).sum();
        self.bytes_per_block = block_bytes / blocks.len();
        self.bytes_per_transaction =
            payload_bytes.checked_div(transactions().count()).unwrap_or(self.bytes_per_transaction);
        block_bytes + payload_bytes
    }
}

/// How the runs are cut, and who serves them.
pub struct RunPolicy<'a> {
    /// Takes the heights of a run's first block, and of a further one. Returns whether the run may include that.
    pub may_extend_run: &'a dyn Fn(u64, u64) -> bool,
    pub is_allowed_source: &'a dyn Fn(&Source) -> bool,
    /// The highest height whose block may lack the signatures of its certificates.
    pub last_old_height: u64,
    /// Whether the peer omits them from such a run.
    pub prunes_signatures: bool,
    /// Whether a run that no peer delivers is requested block by block.
    pub splits_runs: bool,
}

pub struct RunDownload {
    /// By first height, each with its estimated or actual memory.
    runs: BTreeMap<u64, (Run, usize)>,
    /// The first height that has been neither taken nor skipped.
    pub next_height: u64,
}

/// Returns the blocks of a prefix of `headers`, and their encoded length.
pub fn verify_run(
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

impl Run {
    fn get_last_height(&self) -> u64 {
        match self {
            Self::Requested { last_height } => *last_height,
            Self::Verified(blocks) => blocks.last().expect("a run has a block").block.height(),
        }
    }
}

impl RunDownload {
    pub fn new(first_height: u64) -> Self {
        Self { runs: BTreeMap::new(), next_height: first_height }
    }

    /// Drops the blocks up to `height`.
    pub fn skip_blocks(&mut self, height: u64) {
        self.next_height = self.next_height.max(height + 1);
        self.runs.retain(|_, (run, _)| run.get_last_height() > height);
    }

    /// Advances the runs of `headers`, which are the same in each call. The oldest range `is_urgent`, and its first run may exceed the
    /// budget. Returns the first height that no peer delivers.
    pub fn poll_runs(
        &mut self,
        setup: &SyncSetup,
        downloader: &mut Downloader,
        budget: &mut RunBudget,
        policy: &RunPolicy,
        headers: &[BlockHeader],
        is_urgent: bool,
    ) -> Option<u64> {
        let get_headers = |first_height: u64| &headers[(first_height - headers[0].height) as usize..];
        let mut first_height = self.runs.keys().next().map_or(self.next_height, |height| self.next_height.min(*height));
        while !get_headers(first_height).is_empty() {
            let has_budget = budget.run_count < MAX_RUN_COUNT && budget.byte_count < MAX_OPEN_BYTES
                || is_urgent && first_height <= self.next_height;
            if !self.runs.contains_key(&first_height) {
                if has_budget {
                    self.add_run(budget, policy, get_headers(first_height));
                } else {
                    first_height = *self.runs.range(first_height..).next()?.0;
                }
            }
            let (run, byte_count) = self.runs.get_mut(&first_height).expect("the run exists");
            if let Run::Requested { last_height } = *run {
                let is_old = last_height <= policy.last_old_height;
                let item =
                    Item::Blocks { first_height, last_height, prunes_signatures: is_old && policy.prunes_signatures };
                let is_holder = |source: &Source| {
                    [first_height, last_height].iter().all(|height| source.status.holds_block(*height))
                        && (policy.is_allowed_source)(source)
                };
                let run_headers = &get_headers(first_height)[..=(last_height - first_height) as usize];
                match downloader.poll_blocks(
                    item,
                    !is_old,
                    is_holder,
                    |frame| verify_run(setup, item, run_headers, frame),
                    |(blocks, _)| blocks.iter().any(|executed| executed.block.has_pruned_signatures()),
                ) {
                    Poll::Pending => {}
                    // Each peer may lack another of its blocks.
                    Poll::Ready(None) if policy.splits_runs && first_height < last_height => {
                        for header in run_headers {
                            let run = Run::Requested { last_height: header.height };
                            self.runs.insert(header.height, (run, budget.estimate_bytes(header)));
                        }
                        continue;
                    }
                    Poll::Ready(None) => return Some(first_height),
                    Poll::Ready(Some((blocks, encoded_length))) => {
                        let actual_bytes = budget.record_blocks(&blocks, encoded_length);
                        budget.byte_count = budget.byte_count.saturating_sub(*byte_count) + actual_bytes;
                        (*run, *byte_count) = (Run::Verified(blocks), actual_bytes);
                    }
                }
            }
            first_height = run.get_last_height() + 1;
        }
        None
    }

    /// Adds a run that starts with `headers`, and ends below the next one.
    fn add_run(&mut self, budget: &mut RunBudget, policy: &RunPolicy, headers: &[BlockHeader]) {
        let (first_height, mut byte_count) = (headers[0].height, budget.estimate_bytes(&headers[0]));
        let mut last_height = first_height;
        for header in &headers[1..] {
            if byte_count + budget.estimate_bytes(header) > TARGET_RUN_BYTES
                || self.runs.contains_key(&header.height)
                || !(policy.may_extend_run)(first_height, header.height)
            {
                break;
            }
            (byte_count, last_height) = (byte_count + budget.estimate_bytes(header), header.height);
        }
        self.runs.insert(first_height, (Run::Requested { last_height }, byte_count));
        (budget.run_count, budget.byte_count) = (budget.run_count + 1, budget.byte_count + byte_count);
    }

    /// Returns the blocks of the next run, if that is verified.
    pub fn take_blocks(&mut self) -> Option<Vec<ExecutedBlock>> {
        let entry = self.runs.first_entry()?;
        let is_ready = *entry.key() <= self.next_height && matches!(entry.get().0, Run::Verified(_));
        let (Run::Verified(mut blocks), _) = is_ready.then(|| entry.remove())? else { return None };
        blocks.retain(|executed| executed.block.height() >= self.next_height);
        self.next_height += blocks.len() as u64;
        Some(blocks)
    }
}
