//! The log record of a block: its layout, the encoded [`ExecutedBlock`], and one slot per transaction.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Block, BlockHeader, ExecutedBlock, Hash, RejectionReason, Transaction, encode};

use crate::{Result, StorageError, record::RecordFile, segment::Location};

const LAYOUT_BYTES: u64 = 96;

/// A slot is a transaction's offset and its result: 0 if it settled, else 1 plus the [`RejectionReason`]'s variant.
const SLOT_BYTES: u64 = 5;

/// Slots store 32-bit offsets.
const MAX_ENCODED_BYTES: usize = u32::MAX as usize;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockLayout {
    pub hash: Hash,
    pub parent: Hash,
    pub height: u64,
    pub timestamp_ms: u64,
    pub transaction_count: u32,
    header_length: u32,
    block_length: u32,
    /// Equals `block_length` if the record has no payload.
    encoded_length: u32,
}

fn measure_encoding(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a block has a canonical encoding")
}

impl BlockLayout {
    fn new(block: &Block) -> Self {
        let block_length = measure_encoding(block) as u32;
        Self {
            hash: block.hash(),
            parent: block.parent(),
            height: block.height(),
            timestamp_ms: block.header().timestamp_ms,
            transaction_count: block.header().payload.transaction_count,
            header_length: measure_encoding(block.header()) as u32,
            block_length,
            encoded_length: block_length,
        }
    }

    /// Returns the length of the encoded [`ExecutedBlock`], if the record has a payload.
    pub fn get_encoded_length(&self) -> Option<u64> {
        (self.encoded_length > self.block_length).then_some(self.encoded_length.into())
    }
}

pub fn encode_record_without_payload(block: &Block) -> Vec<u8> {
    encode(&(BlockLayout::new(block), block))
}

pub fn encode_record(executed: &ExecutedBlock) -> Result<(BlockLayout, Vec<u8>)> {
    let mut layout = BlockLayout::new(&executed.block);
    let mut slots = Vec::with_capacity((executed.payload.len() + 1) * SLOT_BYTES as usize);
    let mut offset = layout.block_length as usize + size_of::<u32>();
    for (index, transaction) in (0..).zip(executed.payload.iter()) {
        slots.extend((offset as u32).to_le_bytes());
        slots.push(executed.rejections.find_reason(index).map_or(0, |reason| reason as u8 + 1));
        offset += transaction.encoded_length();
    }
    slots.extend((offset as u32).to_le_bytes());
    let encoded_length = offset + measure_encoding(&executed.rejections);
    if encoded_length > MAX_ENCODED_BYTES {
        let cause = format!("block {} has {encoded_length} bytes, the limit is {MAX_ENCODED_BYTES}", layout.hash);
        return Err(StorageError::InvalidWrite(cause));
    }
    layout.encoded_length = encoded_length as u32;
    let mut content = Vec::with_capacity(LAYOUT_BYTES as usize + encoded_length + slots.len());
    (layout, executed).serialize(&mut content).expect("encoding into memory cannot fail");
    content.extend(slots);
    Ok((layout, content))
}

/// A block in the log. Each method takes the file of the segment that `location` names.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub layout: BlockLayout,
    pub location: Location,
}

impl StoredBlock {
    pub fn read_layout(file: &RecordFile, location: Location) -> Result<Self> {
        Ok(Self { layout: file.decode_range(location.extent, 0..LAYOUT_BYTES)?, location })
    }

    fn decode_range<T: BorshDeserialize>(&self, file: &RecordFile, range: Range<u64>) -> Result<T> {
        file.decode_range(self.location.extent, LAYOUT_BYTES + range.start..LAYOUT_BYTES + range.end)
    }

    pub fn read_header(&self, file: &RecordFile) -> Result<BlockHeader> {
        self.decode_range(file, 0..self.layout.header_length.into())
    }

    pub fn read_block(&self, file: &RecordFile) -> Result<Arc<Block>> {
        self.decode_range(file, 0..self.layout.block_length.into())
    }

    pub fn read_executed_block(&self, file: &RecordFile) -> Result<ExecutedBlock> {
        self.decode_range(file, 0..self.layout.encoded_length.into())
    }

    /// Reads the part of `range` that lies within the encoded block.
    pub fn read_bytes(&self, file: &RecordFile, range: Range<u64>) -> Result<Vec<u8>> {
        let end = range.end.min(self.layout.encoded_length.into());
        file.read_range(self.location.extent, LAYOUT_BYTES + range.start.min(end)..LAYOUT_BYTES + end)
    }

    pub fn read_transaction(&self, file: &RecordFile, index: u32) -> Result<(Transaction, Option<RejectionReason>)> {
        let slot_offset = u64::from(self.layout.encoded_length) + u64::from(index) * SLOT_BYTES;
        // The next slot's offset is the end of this transaction.
        let (start, result, end): (u32, u8, u32) =
            self.decode_range(file, slot_offset..slot_offset + SLOT_BYTES + 4)?;
        let rejection = result.checked_sub(1).map(|variant| borsh::from_slice(&[variant])).transpose();
        let rejection = rejection.map_err(|error| file.create_corruption_error(self.location.extent.offset, error))?;
        Ok((self.decode_range(file, start.into()..end.into())?, rejection))
    }
}
