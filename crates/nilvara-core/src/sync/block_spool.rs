//! Fetches the blocks above a snapshot while that downloads, because the peers may prune them before it is installed.
//!
//! The store takes no block whose parent it lacks, so they wait in a temporary file.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::{self, Read, Seek, SeekFrom, Write},
    task::Poll,
    time::Duration,
};

use nilvara_types::{Checkpoint, CommittedBatch, Hash, encode};

use super::{
    SyncSetup, VerifiedSnapshot,
    downloader::Downloader,
    history::{History, read_checkpoint, read_hash},
    replay::{Replay, ReplayOutput},
};

/// A shorter download has the link to itself.
const START_DELAY: Duration = Duration::from_secs(3);
/// The pause after the newest block.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// An empty file that is deleted once it is dropped.
pub trait SpoolFile: Read + Write + Seek + Send {}

impl<File: Read + Write + Seek + Send> SpoolFile for File {}

struct Record {
    offset: u64,
    length: usize,
    checksum: u64,
}

pub struct BlockSpool {
    /// Continues above the last record.
    pub replay: Box<Replay>,
    /// The height and the hash of the snapshot's block.
    base: (u64, Hash),
    file: Box<dyn SpoolFile>,
    /// One for each batch that has not been taken.
    records: VecDeque<Record>,
    retry_time: Duration,
    /// Whether a batch has been taken.
    pub is_draining: bool,
}

fn compute_checksum(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(bytes)
}

impl BlockSpool {
    /// Returns `None` if most peers hold every block, or if no file can be created.
    pub fn new(
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &Downloader,
        snapshot: &VerifiedSnapshot,
    ) -> Option<Self> {
        let complete_count = downloader.sources.values().filter(|source| source.status.first_height == 1).count();
        if 2 * complete_count > downloader.sources.len() {
            return None;
        }
        let (height, hash) = (snapshot.metadata.block.height(), snapshot.metadata.block.hash());
        let epoch = height / setup.genesis.parameters.epoch_length;
        let opening_proof =
            snapshot.epoch_proofs.iter().find(|proof| proof.finality.certificate.statement.epoch + 1 == epoch);
        let checkpoint = match opening_proof {
            Some(proof) => Checkpoint {
                epoch,
                boundary: proof.finality.headers[0].compute_hash(),
                table: proof.next_table.clone(),
                ..Checkpoint::from_genesis(&setup.genesis)
            },
            None => read_checkpoint(&setup.genesis, history, epoch)?,
        };
        Some(Self {
            replay: Replay::from_block(checkpoint, height, Some(hash)).into(),
            base: (height, hash),
            file: history.create_spool_file()?,
            records: VecDeque::new(),
            retry_time: downloader.now + START_DELAY,
            is_draining: false,
        })
    }

    /// Appends the blocks that have arrived. After an error, the spool must be dropped.
    pub fn poll_blocks(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
    ) -> io::Result<()> {
        while downloader.now >= self.retry_time
            && history.has_backfill_space()
            && let Poll::Ready(output) = self.replay.poll_output(setup, history, downloader, true)
        {
            let ReplayOutput::Batch(CommittedBatch { blocks, proof, next_table }) = output else {
                self.replay.is_exhausted = false;
                self.retry_time = downloader.now + RETRY_INTERVAL;
                break;
            };
            let (bytes, offset) = (encode(&(blocks, proof, next_table)), self.file.seek(SeekFrom::End(0))?);
            self.file.write_all(&bytes)?;
            self.records.push_back(Record { offset, length: bytes.len(), checksum: compute_checksum(&bytes) });
        }
        Ok(())
    }

    /// Returns whether the snapshot has been installed.
    pub fn extends_history(&self, setup: &SyncSetup, history: &dyn History) -> bool {
        self.base.0 <= history.get_stored_height()
            && read_hash(&setup.genesis, history, self.base.0) == Some(self.base.1)
    }

    /// Returns the oldest batch.
    pub fn take_batch(&mut self) -> io::Result<Option<CommittedBatch>> {
        let Some(Record { offset, length, checksum }) = self.records.pop_front() else { return Ok(None) };
        self.is_draining = true;
        let mut bytes = vec![0; length];
        self.file.seek(SeekFrom::Start(offset))?;
        self.file.read_exact(&mut bytes)?;
        if compute_checksum(&bytes) != checksum {
            return Err(io::Error::other(format!("the spooled batch at offset {offset} is damaged")));
        }
        let (blocks, proof, next_table) = borsh::from_slice(&bytes)?;
        Ok(Some(CommittedBatch { blocks, proof, next_table }))
    }
}
