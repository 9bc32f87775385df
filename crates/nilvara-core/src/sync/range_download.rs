//! Downloads the proof and the old blocks of one range.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    task::{Poll, ready},
};

use anyhow::ensure;
use nilvara_types::{BlockRisk, Checkpoint, CommittedBatch, FinalityProof, Hash};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    protocol::Item,
    run_download::{RunBudget, RunDownload, RunPolicy},
    verification::verify_proof,
};

pub struct RangeDownload {
    pub heights: RangeInclusive<u64>,
    checkpoint: Arc<Checkpoint>,
    /// Whether the history would drop the signatures of these blocks' certificates.
    is_old: bool,
    /// Its headers start at the first of `heights`.
    proof: Option<FinalityProof>,
    pub runs: RunDownload,
}

impl RangeDownload {
    /// `heights` are at most 128, in the epoch of `checkpoint`.
    pub fn new(heights: RangeInclusive<u64>, checkpoint: Arc<Checkpoint>, is_old: bool) -> Self {
        Self { runs: RunDownload::new(*heights.start()), heights, checkpoint, is_old, proof: None }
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
        let policy = RunPolicy {
            may_extend_run: &|_, _| true,
            is_allowed_source: &|_| true,
            last_old_height: if self.is_old { u64::MAX } else { 0 },
            prunes_signatures: true,
            splits_runs: false,
        };
        let headers = &proof.headers[..=(self.heights.end() - self.heights.start()) as usize];
        self.runs.poll_runs(setup, downloader, budget, &policy, headers, is_urgent).is_none()
    }

    /// Returns the next verified blocks. The proof is that of the last one.
    pub fn take_batch(&mut self) -> Option<CommittedBatch> {
        let (blocks, proof) = (self.runs.take_blocks()?, self.proof.as_ref()?);
        let risk = BlockRisk { vote_risk: None, signer_risk: self.checkpoint.table.signer_risk };
        let last_index = (self.runs.next_height - 1 - self.heights.start()) as usize;
        Some(CommittedBatch {
            blocks: blocks.into_iter().map(|executed| (executed, risk)).collect(),
            proof: proof.replace_headers(proof.headers[last_index..].to_vec()),
            next_table: None,
        })
    }
}
