//! The chunks of a snapshot that hold the window and the retention records. They follow those of the tables.

use std::sync::Arc;

use borsh::BorshDeserialize;
use nilvara_types::{Hash, PAYMENT_WINDOW_HEIGHTS, encode};

use crate::{
    SnapshotError,
    payment_state::PaymentState,
    payment_window::{Segment, WindowKey},
    retention::{RetentionKey, RetentionRecord},
    snapshot::hash_chunk,
};

const WINDOW_TAG: u8 = 0;
const RETENTION_TAG: u8 = 1;
const KEYS_PER_CHUNK: usize = 1 << 15;
const RECORDS_PER_CHUNK: usize = 1 << 13;

#[derive(Clone)]
pub enum PaymentChunk {
    /// A segment, and the index of one of its chunks.
    Window(Arc<Segment>, usize),
    Retentions(Arc<[u8]>),
}

impl PaymentChunk {
    pub fn encode_rows(&self) -> Vec<u8> {
        match self {
            Self::Window(segment, index) => {
                let keys = segment.keys.chunks(KEYS_PER_CHUNK).nth(*index).unwrap_or_default();
                [&encode(&(WINDOW_TAG, segment.height, keys.len() as u32)), keys.as_flattened()].concat()
            }
            Self::Retentions(bytes) => bytes.to_vec(),
        }
    }

    /// Hashes a segment only for its first snapshot.
    pub fn compute_hash(&self) -> Hash {
        match self {
            Self::Window(segment, index) => {
                let hash_segment = || split_segment(segment).map(|chunk| hash_chunk(&chunk.encode_rows())).collect();
                segment.chunk_hashes.get_or_init(hash_segment)[*index]
            }
            Self::Retentions(bytes) => hash_chunk(bytes),
        }
    }
}

fn split_segment(segment: &Arc<Segment>) -> impl Iterator<Item = PaymentChunk> {
    (0..segment.keys.len().div_ceil(KEYS_PER_CHUNK)).map(|index| PaymentChunk::Window(segment.clone(), index))
}

/// Returns the chunks of `state`, whose tip has `height`. They do not change with `state`.
pub fn capture_payment_chunks(state: &PaymentState, height: u64) -> Vec<PaymentChunk> {
    let segments = state.window.list_segments().filter(|segment| segment.height + PAYMENT_WINDOW_HEIGHTS > height);
    let records = Vec::from_iter(state.retentions.list_records());
    let encode_records = |records| PaymentChunk::Retentions(encode(&(RETENTION_TAG, records)).into());
    segments.flat_map(split_segment).chain(records.chunks(RECORDS_PER_CHUNK).map(encode_records)).collect()
}

/// Returns the final state at `height` that `chunks` hold.
pub fn decode_payment_chunks(
    chunks: impl Iterator<Item = Vec<u8>>,
    height: u64,
    last_legacy_height: Option<u64>,
) -> Result<PaymentState, SnapshotError> {
    const MALFORMED: SnapshotError = SnapshotError::Malformed("a payment chunk has an invalid tag, length or height");
    let (mut state, mut segments) = (PaymentState::default(), Vec::<(u64, Vec<WindowKey>)>::new());
    for chunk in chunks {
        match chunk.split_first() {
            Some((&WINDOW_TAG, bytes)) => {
                let (segment_height, keys) = <(u64, Vec<WindowKey>)>::try_from_slice(bytes).or(Err(MALFORMED))?;
                match segments.last_mut() {
                    Some(last) if last.0 == segment_height => last.1.extend(keys),
                    Some(last) if last.0 > segment_height => return Err(MALFORMED),
                    _ if segment_height > height => return Err(MALFORMED),
                    _ => segments.push((segment_height, keys)),
                }
            }
            Some((&RETENTION_TAG, bytes)) => {
                for (key, record) in Vec::<(RetentionKey, RetentionRecord)>::try_from_slice(bytes).or(Err(MALFORMED))? {
                    state.retentions.replace_record(key, Some(record));
                }
            }
            _ => return Err(MALFORMED),
        }
    }
    for (segment_height, keys) in segments {
        keys.into_iter().for_each(|key| state.window.insert_key(key, segment_height));
        if let Some(segment) = state.window.close_segment() {
            state.window.finalize_segment(&segment);
        }
    }
    state.last_legacy_height = last_legacy_height;
    Ok(state)
}
