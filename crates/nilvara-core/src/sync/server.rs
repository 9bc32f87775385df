//! Answers sync requests from the history.

use std::{io, ops::Range, sync::Arc};

use nilvara_types::{FinalityProof, Genesis, encode};

use super::{
    history::{History, read_hash, read_headers, read_proof},
    protocol::{Item, MAX_PIECE_BYTES, MAX_PROOF_HEIGHTS, PeerStatus, Piece, Request},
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

/// Returns the body of the response, or an error if `body` is not a request.
pub fn answer_request(genesis: &Genesis, history: &dyn History, body: &[u8]) -> io::Result<Vec<u8>> {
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
