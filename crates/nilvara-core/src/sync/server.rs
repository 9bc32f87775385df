//! Answers sync requests from the history.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use nilvara_columns::FrameWriter;
use nilvara_types::{ExecutedBlock, FinalityProof, Genesis, encode};

use super::{
    history::{History, read_hash, read_headers, read_proof},
    protocol::{Item, MAX_PIECE_BYTES, MAX_PROOF_HEIGHTS, MAX_RUN_BYTES, PeerStatus, Piece, Request},
};

fn decode_request(body: &[u8]) -> io::Result<(Item, Range<u64>)> {
    let Request { item, offset, max_length } = borsh::from_slice(body)?;
    Ok((item, offset..offset.saturating_add(max_length.min(MAX_PIECE_BYTES).into())))
}

/// Returns the body of the response if `body` requests a chunk that `read_chunk` finds by its height and index.
pub fn answer_chunk_request(body: &[u8], read_chunk: impl FnOnce(u64, u32) -> Option<Arc<[u8]>>) -> Option<Vec<u8>> {
    let (Item::SnapshotChunk { height, index }, range) = decode_request(body).ok()? else { return None };
    Some(encode(&Some(Piece::from_item(&read_chunk(height, index)?, range))))
}

const MAX_CACHED_RUN_BYTES: usize = 32 << 20;
const MAX_CACHED_RUN_COUNT: usize = 256;

/// The encoded [`Item::Blocks`] whose last piece has not been requested yet, newest first.
#[derive(Default)]
pub struct RunCache(Mutex<VecDeque<(Item, Arc<Vec<u8>>)>>);

impl RunCache {
    fn read_piece(&self, item: Item, range: Range<u64>, encode_run: impl FnOnce() -> Option<Vec<u8>>) -> Option<Piece> {
        let lock_runs = || self.0.lock().expect("no holder of the lock panics");
        let cached = lock_runs().iter().find(|(other, _)| *other == item).map(|(_, run)| run.clone());
        let run = cached.or_else(|| encode_run().map(Arc::new))?;
        let (mut runs, mut byte_count) = (lock_runs(), 0);
        runs.retain(|(other, run)| {
            byte_count += run.len();
            *other != item && byte_count <= MAX_CACHED_RUN_BYTES
        });
        if range.end < run.len() as u64 {
            runs.push_front((item, run.clone()));
            runs.truncate(MAX_CACHED_RUN_COUNT);
        }
        drop(runs);
        Some(Piece::from_item(&run, range))
    }
}

fn encode_run(history: &dyn History, first_height: u64, last_height: u64, prunes_signatures: bool) -> Option<Vec<u8>> {
    last_height.checked_sub(first_height).filter(|difference| *difference < MAX_PROOF_HEIGHTS)?;
    let mut writer = FrameWriter::default();
    for height in first_height..=last_height {
        if writer.get_frame_length() < MAX_RUN_BYTES {
            let executed: ExecutedBlock = borsh::from_slice(&history.read_block(height, 0..u64::MAX)?.bytes).ok()?;
            let block = if prunes_signatures { executed.block.prune_signatures().into() } else { executed.block };
            writer.push_record(&ExecutedBlock { block, ..executed });
        }
    }
    writer.end_frame();
    writer.encode_frames().frames.pop()
}

/// Returns the body of the response, or an error if `body` is not a request.
pub fn answer_request(genesis: &Genesis, history: &dyn History, body: &[u8]) -> io::Result<Vec<u8>> {
    answer_with_cache(genesis, history, &RunCache::default(), body)
}

/// Like [`answer_request`]. `cache` must be used with only one history.
pub fn answer_with_cache(
    genesis: &Genesis,
    history: &dyn History,
    cache: &RunCache,
    body: &[u8],
) -> io::Result<Vec<u8>> {
    let (item, range) = decode_request(body)?;
    let piece = match item {
        Item::Status { height } => Some(Piece::from_item(&encode(&read_status(genesis, history, height)), range)),
        Item::Proof { first_height, last_height } => read_range_proof(genesis, history, first_height, last_height)
            .map(|proof| Piece::from_item(&encode(&proof), range)),
        Item::Headers { first_height, last_height } => (last_height.checked_sub(first_height))
            .filter(|difference| *difference < MAX_PROOF_HEIGHTS)
            .and_then(|_| read_headers(history, first_height..last_height.checked_add(1)?))
            .map(|headers| Piece::from_item(&encode(&headers), range)),
        Item::Block { height } => history.read_block(height, range),
        Item::Blocks { first_height, last_height, prunes_signatures } => {
            cache.read_piece(item, range, || encode_run(history, first_height, last_height, prunes_signatures))
        }
        Item::EpochProof { epoch } => {
            history.read_epoch_proof(epoch).map(|proof| Piece::from_item(&encode(&proof), range))
        }
        Item::SnapshotMetadata { height } => history.read_snapshot(height, None, range),
        Item::SnapshotChunk { height, index } => history.read_snapshot(height, Some(index), range),
    };
    Ok(encode(&piece))
}

fn read_status(genesis: &Genesis, history: &dyn History, height: u64) -> PeerStatus {
    let (snapshot_height, stored_height) = (history.get_snapshot_height(), history.get_stored_height());
    let hash = read_hash(genesis, history, height.min(stored_height));
    PeerStatus { stored_height, first_height: history.get_first_height(), snapshot_height, hash }
}

fn read_range_proof(
    genesis: &Genesis,
    history: &dyn History,
    first_height: u64,
    last_height: u64,
) -> Option<FinalityProof> {
    last_height.checked_sub(first_height).filter(|difference| *difference < MAX_PROOF_HEIGHTS)?;
    let mut proof = read_proof(genesis, history, last_height)?;
    proof.headers.splice(..0, read_headers(history, first_height..last_height)?);
    Some(proof)
}
