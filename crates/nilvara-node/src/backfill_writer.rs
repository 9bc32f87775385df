//! The thread that writes and indexes the blocks of a backfill. Indexing one range can take a second, during which the sync
//! thread must keep the link busy.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use crossbeam_channel::{Receiver, Sender};
use nilvara_storage::{FetchedWriter, StoreReader};
use nilvara_types::{CommittedBatch, FinalityProof};

/// Each takes about 6 MiB, or one larger block.
const MAX_QUEUED_COUNT: usize = 12;

/// The fields are those of the corresponding `SyncEffect`.
pub enum BackfillWrite {
    Batch { heights: RangeInclusive<u64>, batch: Box<CommittedBatch> },
    EndRange { last_height: u64, proof: Option<Box<FinalityProof>> },
}

pub struct BackfillQueue {
    sender: Sender<BackfillWrite>,
    pending_count: Arc<AtomicUsize>,
}

impl BackfillQueue {
    /// Blocks while the queue is full.
    pub fn push_write(&self, write: BackfillWrite) {
        self.pending_count.fetch_add(1, Ordering::SeqCst);
        self.sender.send(write).ok();
    }

    pub fn has_pending_writes(&self) -> bool {
        self.pending_count.load(Ordering::SeqCst) > 0
    }
}

pub struct BackfillWriter {
    store: StoreReader,
    receiver: Receiver<BackfillWrite>,
    pending_count: Arc<AtomicUsize>,
    /// By last height, of the ranges that have not ended.
    writers: BTreeMap<u64, FetchedWriter>,
}

impl BackfillWriter {
    pub fn new(store: StoreReader) -> (Self, BackfillQueue) {
        let ((sender, receiver), pending_count) = (crossbeam_channel::bounded(MAX_QUEUED_COUNT), Arc::default());
        let queue = BackfillQueue { sender, pending_count: Arc::clone(&pending_count) };
        (Self { store, receiver, pending_count, writers: BTreeMap::new() }, queue)
    }

    /// A failed write is only logged, because the backfill finds its heights missing again.
    pub fn run_writes(mut self) -> anyhow::Result<()> {
        while let Ok(write) = self.receiver.recv() {
            match write {
                BackfillWrite::Batch { heights, batch } => self.stage_batch(heights, &batch),
                BackfillWrite::EndRange { last_height, proof } => self.end_range(last_height, proof),
            }
            self.pending_count.fetch_sub(1, Ordering::SeqCst);
        }
        Ok(())
    }

    fn stage_batch(&mut self, heights: RangeInclusive<u64>, batch: &CommittedBatch) {
        let is_first = batch.blocks[0].0.block.height() == *heights.start();
        let writer = self.writers.remove(heights.end()).filter(|_| !is_first).map(Ok);
        let writer = writer.or_else(|| is_first.then(|| FetchedWriter::new(self.store.clone(), heights.clone())));
        let stage_blocks = |mut writer: FetchedWriter| writer.stage_blocks(batch).map(|_| writer);
        match writer.map(|writer| stage_blocks(writer?)) {
            Some(Ok(writer)) => drop(self.writers.insert(*heights.end(), writer)),
            Some(Err(error)) => tracing::warn!(?heights, %error, "cannot store old blocks"),
            None => {}
        }
    }

    fn end_range(&mut self, last_height: u64, proof: Option<Box<FinalityProof>>) {
        let Some((writer, proof)) = self.writers.remove(&last_height).zip(proof) else { return };
        match writer.append_batch(CommittedBatch { blocks: Vec::new(), proof: *proof, next_table: None }) {
            Ok(_) => tracing::info!(last_height, "fetched old blocks"),
            Err(error) => tracing::warn!(last_height, %error, "cannot store old blocks"),
        }
    }
}
