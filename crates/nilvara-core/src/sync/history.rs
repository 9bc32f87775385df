//! The node's own committed history, as sync reads it.

use std::{
    io::Cursor,
    ops::{Range, RangeInclusive},
};

use nilvara_consensus::Conflict;
use nilvara_types::{
    BlockHeader, Certificate, Checkpoint, EpochProof, FinalityProof, Genesis, Hash, RecoveryCertificate,
};

use super::{Piece, SpoolFile, protocol::MAX_PRUNED_PROOF_HEIGHTS};

/// The durable committed blocks. A read returns `None` for data that is not held or not readable.
pub trait History {
    fn get_stored_height(&self) -> u64;
    /// Returns the lowest height from which every block is held.
    fn get_first_height(&self) -> u64;
    /// Returns the height of the latest snapshot, or 0.
    fn get_snapshot_height(&self) -> u64;
    fn read_header(&self, height: u64) -> Option<BlockHeader>;
    /// Returns consecutive headers of pruned blocks, starting at `height`. They need not be all that are held.
    fn read_pruned_headers(&self, height: u64) -> Vec<BlockHeader>;
    /// Returns a proof whose first header is at `height`.
    fn read_finality_proof(&self, height: u64) -> Option<FinalityProof>;
    /// Returns the proof that closes `epoch`. These are never pruned.
    fn read_epoch_proof(&self, epoch: u64) -> Option<EpochProof>;
    /// Reads `range` of the encoded `ExecutedBlock`.
    fn read_block(&self, height: u64, range: Range<u64>) -> Option<Piece>;
    /// Reads `range` of a chunk, or of the encoded `SnapshotMetadata` if `chunk_index` is `None`.
    fn read_snapshot(&self, height: u64, chunk_index: Option<u32>, range: Range<u64>) -> Option<Piece>;

    /// Returns up to 128 stored heights of one epoch whose blocks should be fetched, because they are missing or damaged.
    fn take_missing_heights(&self) -> Option<RangeInclusive<u64>> {
        None
    }

    /// Like [`Self::take_missing_heights`], for the lowest missing block from `min_height` on that lies above a held one.
    /// The result starts at `min_height` or higher.
    fn find_oldest_missing_heights(&self, _min_height: u64) -> Option<RangeInclusive<u64>> {
        None
    }

    /// Like [`Self::take_missing_heights`], for the block below `height` if that is missing.
    fn find_missing_heights_below(&self, _height: u64) -> Option<RangeInclusive<u64>> {
        None
    }

    /// Returns the hash of a block that is not readable, if the history has recorded it otherwise.
    fn find_recorded_hash(&self, _height: u64) -> Option<Hash> {
        None
    }

    /// Returns the highest height that need not keep its certificates.
    fn get_last_old_height(&self) -> u64 {
        0
    }

    /// Returns whether the missing blocks arrive from an archive.
    fn is_importing(&self) -> bool {
        false
    }

    /// Returns whether the disk has space for further old blocks.
    fn has_backfill_space(&self) -> bool {
        true
    }

    /// Returns a file for the blocks that wait for a snapshot, or `None` if none can be created.
    fn create_spool_file(&self) -> Option<Box<dyn SpoolFile>> {
        Some(Box::new(Cursor::new(Vec::new())))
    }

    /// Returns whether the file of the block at `height` is missing or unreadable, and no download has replaced the block.
    fn is_block_lost(&self, _height: u64) -> bool {
        false
    }

    /// Returns the last height of a pack whose hash is unknown, and the height and hash of a descendant in the same epoch.
    fn find_unlinked_pack(&self) -> Option<(u64, (u64, Hash))> {
        None
    }

    /// Passes the hash at the height of [`Self::find_unlinked_pack`].
    fn link_pack(&self, _height: u64, _hash: Hash) {}

    /// Returns the closed epochs whose proof a read has found missing or damaged.
    fn list_damaged_epochs(&self) -> Vec<u64> {
        Vec::new()
    }
}

/// Returns the checkpoint of `epoch`, if `history` has closed its predecessor.
pub fn read_checkpoint(genesis: &Genesis, history: &dyn History, epoch: u64) -> Option<Checkpoint> {
    let first_checkpoint = Checkpoint::from_genesis(genesis);
    let Some(closed_epoch) = epoch.checked_sub(1) else { return Some(first_checkpoint) };
    let proof = history.read_epoch_proof(closed_epoch)?;
    let boundary = proof.finality.headers.first()?.compute_hash();
    Some(Checkpoint { epoch, boundary, table: proof.next_table, ..first_checkpoint })
}

fn read_boundary_proof(genesis: &Genesis, history: &dyn History, height: u64) -> Option<FinalityProof> {
    let parameters = &genesis.parameters;
    let epoch = parameters.is_epoch_boundary(height).then(|| height / parameters.epoch_length - 1)?;
    Some(history.read_epoch_proof(epoch)?.finality)
}

/// Like [`History::read_finality_proof`], but also proves a pruned block, by the headers up to the next held certificate.
pub(super) fn read_proof(genesis: &Genesis, history: &dyn History, mut height: u64) -> Option<FinalityProof> {
    let mut headers = Vec::new();
    while headers.len() <= MAX_PRUNED_PROOF_HEIGHTS {
        let proof = history.read_finality_proof(height).or_else(|| read_boundary_proof(genesis, history, height));
        if let Some(mut proof) = proof {
            proof.headers.splice(..0, headers);
            return Some(proof);
        }
        let pruned_headers = history.read_pruned_headers(height).into_iter();
        let pruned_headers =
            Vec::from_iter(pruned_headers.take_while(|header| !genesis.parameters.is_epoch_boundary(header.height)));
        height = pruned_headers.last()?.height + 1;
        headers.extend(pruned_headers);
    }
    None
}

/// Returns the headers at all of `heights`, including those of pruned blocks.
pub(super) fn read_headers(history: &dyn History, heights: Range<u64>) -> Option<Vec<BlockHeader>> {
    let (mut headers, mut pruned_headers) = (Vec::new(), Vec::new().into_iter());
    for height in heights {
        headers.push(pruned_headers.next().or_else(|| history.read_header(height)).or_else(|| {
            pruned_headers = history.read_pruned_headers(height).into_iter();
            pruned_headers.next()
        })?);
    }
    Some(headers)
}

pub(super) fn read_hash(genesis: &Genesis, history: &dyn History, height: u64) -> Option<Hash> {
    if height == 0 {
        return Some(genesis.build_block().hash());
    }
    let header = read_headers(history, height..height.saturating_add(1)).and_then(|mut headers| headers.pop());
    let header = header.or_else(|| read_boundary_proof(genesis, history, height)?.headers.into_iter().next());
    header.map(|header| header.compute_hash()).or_else(|| history.find_recorded_hash(height))
}

/// A verified conflict that the node has not judged yet. The second certificate is that of the other history.
#[derive(Clone)]
pub struct Rival {
    pub conflict: Conflict,
    /// Those that lead to the signers of that certificate.
    pub recoveries: Vec<RecoveryCertificate>,
}

/// Like [`find_conflict`], for the first `header_count` headers of `proof`.
pub fn find_rival(
    genesis: &Genesis,
    history: &dyn History,
    proof: &FinalityProof,
    header_count: usize,
) -> Option<Rival> {
    let conflict = find_conflict(genesis, history, &proof.headers[..header_count], &proof.certificate)?;
    Some(Rival { conflict, recoveries: proof.recoveries.clone() })
}

/// Compares `history` with consecutive `headers` of one epoch, as far as the verified `certificate` commits them.
pub fn find_conflict<'a>(
    genesis: &Genesis,
    history: &dyn History,
    headers: impl IntoIterator<Item = &'a BlockHeader>,
    certificate: &Certificate,
) -> Option<Conflict> {
    let mut headers = headers.into_iter().peekable();
    let parent = headers.peek().map(|header| (header.height - 1, header.parent));
    let blocks = parent.into_iter().chain(headers.map(|header| (header.height, header.compute_hash())));
    let decided_height = certificate.statement.get_decided_height(genesis.parameters.epoch_length);
    let (last_height, mut common_height) = (history.get_stored_height().min(decided_height), None);
    for (height, hash) in blocks.take_while(|(height, _)| *height <= last_height) {
        match read_hash(genesis, history, height) {
            Some(own_hash) if own_hash == hash => common_height = Some(height),
            Some(_) => {
                let own_certificate = read_proof(genesis, history, height)?.certificate;
                let statement = own_certificate.statement;
                let boundary_height = (statement.boundary == certificate.statement.boundary)
                    .then_some(statement.epoch * genesis.parameters.epoch_length);
                let height = common_height.or(boundary_height).unwrap_or(0) + 1;
                return Some(Conflict { evidence: Box::new([own_certificate, certificate.clone()]), height });
            }
            None => {}
        }
    }
    None
}
