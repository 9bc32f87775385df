//! The log record of a block: its layout, the encoded [`ExecutedBlock`], and one slot per transaction.
//!
//! The part of the [`Block`] after its header is stored as one LZ4 block if that is shorter. The layout and the slots refer to the
//! uncompressed encoding, so the record's length tells how many bytes that has saved. In storage format 1 it is always 0.
//!
//! A *split* record lacks the bytes of the transactions that are [staged](crate::staged_payload), and ends in their [`Extent`].

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Block, BlockHeader, ExecutedBlock, Hash, Rejection, Rejections, Transaction, encode};

use crate::{
    ExecutedTransaction, Result, StorageError,
    record::{Extent, RecordFile},
    segment::Location,
    staged_payload::StagedPayload,
};

const LAYOUT_BYTES: u64 = 96;
const EXTENT_BYTES: u64 = 16;
const SPLIT_FLAG: u32 = 1 << 31;

/// A slot is a transaction's offset and its result: 0 if it has no rejection, else 1 plus the variant of the first one's reason.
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
    /// Includes [`SPLIT_FLAG`] in a split record.
    header_length: u32,
    block_length: u32,
    /// Equals `block_length` if the record has no payload.
    encoded_length: u32,
}

pub fn measure_encoding(value: &impl BorshSerialize) -> usize {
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

    fn get_header_length(&self) -> u64 {
        (self.header_length & !SPLIT_FLAG).into()
    }

    /// Returns the length of the encoded [`ExecutedBlock`], if the record has a payload.
    pub fn get_encoded_length(&self) -> Option<u64> {
        (self.encoded_length > self.block_length).then_some(self.encoded_length.into())
    }

    /// Returns the length of the encoded transactions and rejections.
    pub fn get_payload_length(&self) -> u64 {
        (self.encoded_length - self.block_length).into()
    }

    /// Returns the length of the record without compression.
    fn get_record_length(&self) -> u64 {
        let slots_length = u64::from(self.transaction_count) * SLOT_BYTES + size_of::<u32>() as u64;
        LAYOUT_BYTES + self.get_encoded_length().map_or(self.block_length.into(), |length| length + slots_length)
    }
}

pub fn encode_record_without_payload(block: &Block) -> Vec<u8> {
    encode(&(BlockLayout::new(block), block))
}

pub fn encode_record(executed: &ExecutedBlock) -> Result<(BlockLayout, Vec<u8>)> {
    encode_split_record(executed, None)
}

/// Like [`encode_record`], without the transactions of `staged`.
pub fn encode_split_record(executed: &ExecutedBlock, staged: Option<&StagedPayload>) -> Result<(BlockLayout, Vec<u8>)> {
    let (staged_lengths, staged_extent) =
        staged.map_or((&[][..], None), |staged| (&staged.lengths, Some(staged.extent)));
    let transactions = &executed.payload[staged_lengths.len()..];
    let lengths = staged_lengths.iter().map(|&length| length as usize);
    let mut layout =
        BlockLayout { transaction_count: executed.payload.len() as u32, ..BlockLayout::new(&executed.block) };
    let mut slots = Vec::with_capacity((executed.payload.len() + 1) * SLOT_BYTES as usize);
    let mut offset = layout.block_length as usize + size_of::<u32>();
    for (index, length) in (0..).zip(lengths.chain(transactions.iter().map(Transaction::encoded_length))) {
        slots.extend((offset as u32).to_le_bytes());
        slots.push(executed.rejections.select_transaction(index).first().map_or(0, |first| first.reason as u8 + 1));
        offset += length;
    }
    slots.extend((offset as u32).to_le_bytes());
    let encoded_length = offset + measure_encoding(&executed.rejections);
    if encoded_length > MAX_ENCODED_BYTES {
        let cause = format!("block {} has {encoded_length} bytes, the limit is {MAX_ENCODED_BYTES}", layout.hash);
        return Err(StorageError::InvalidWrite(cause));
    }
    layout.encoded_length = encoded_length as u32;
    layout.header_length |= staged.map_or(0, |_| SPLIT_FLAG);
    let own_length = encoded_length - staged_extent.map_or(0, |extent| extent.length as usize);
    let mut content = Vec::with_capacity((LAYOUT_BYTES + EXTENT_BYTES) as usize + own_length + slots.len());
    (layout, &executed.block).serialize(&mut content).expect("encoding into memory cannot fail");
    let body_offset = (LAYOUT_BYTES + layout.get_header_length()) as usize;
    let compressed_body = lz4_flex::block::compress(&content[body_offset..]);
    if body_offset + compressed_body.len() < content.len() {
        content.splice(body_offset.., compressed_body);
    }
    content.extend(layout.transaction_count.to_le_bytes());
    (transactions.iter().try_for_each(|transaction| transaction.serialize(&mut content)))
        .and_then(|()| executed.rejections.serialize(&mut content))
        .expect("encoding into memory cannot fail");
    content.extend(slots);
    content.extend(staged_extent.iter().flat_map(encode));
    Ok((layout, content))
}

/// Like [`encode_record`], without the signatures of the block's certificate.
pub fn encode_pruned_record(executed: &ExecutedBlock) -> Result<(BlockLayout, Vec<u8>)> {
    encode_record(&ExecutedBlock { block: executed.block.prune_signatures().into(), ..executed.clone() })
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

    /// Returns the extent of the staged transactions, which is empty unless the record is split, and the record's length with them.
    fn read_staged_extent(&self, file: &RecordFile) -> Result<(Extent, u64)> {
        let extent = self.location.extent;
        if self.layout.header_length & SPLIT_FLAG == 0 {
            return Ok((Extent { offset: 0, length: 0 }, extent.length));
        }
        let own_length = extent.length.saturating_sub(EXTENT_BYTES);
        let staged: Extent = file.decode_range(extent, own_length..extent.length)?;
        Ok((staged, own_length + staged.length))
    }

    /// Returns the length of the result of [`Self::read_joined_record`].
    pub fn read_joined_length(&self, file: &RecordFile) -> Result<u64> {
        Ok(self.read_staged_extent(file)?.1)
    }

    /// Returns the record in the form that is not split.
    pub fn read_joined_record(&self, file: &RecordFile) -> Result<(BlockLayout, Vec<u8>)> {
        let layout = BlockLayout { header_length: self.layout.header_length & !SPLIT_FLAG, ..self.layout };
        let (staged, length) = self.read_staged_extent(file)?;
        let mut content = self.read_joined_range(file, staged, length, 0..length)?;
        content[..LAYOUT_BYTES as usize].copy_from_slice(&encode(&layout));
        Ok((layout, content))
    }

    /// Reads `range` of the record as if it had the `staged` transactions, and with them `length` bytes.
    fn read_joined_range(&self, file: &RecordFile, staged: Extent, length: u64, range: Range<u64>) -> Result<Vec<u8>> {
        let extent = self.location.extent;
        if staged.length == 0 {
            return file.read_range(extent, range);
        }
        let saved_length = self.layout.get_record_length() - length;
        let staged_start = LAYOUT_BYTES + u64::from(self.layout.block_length) - saved_length + size_of::<u32>() as u64;
        let staged_end = staged_start + staged.length;
        let mut bytes = Vec::new();
        // Each part's extent, its range in the joined record, and the offset in that record of the extent's start.
        for (extent, part, shift) in [
            (extent, 0..staged_start, 0),
            (staged, staged_start..staged_end, staged_start),
            (extent, staged_end..u64::MAX, staged.length),
        ] {
            let (start, end) = (range.start.max(part.start), range.end.min(part.end));
            if start < end {
                let part_bytes = file.read_range(extent, start - shift..end - shift)?;
                if bytes.is_empty() { bytes = part_bytes } else { bytes.extend(part_bytes) }
            }
        }
        Ok(bytes)
    }

    /// Reads `range` of the uncompressed record after its layout.
    fn read_range(&self, file: &RecordFile, range: Range<u64>) -> Result<Vec<u8>> {
        let extent = self.location.extent;
        let (body_start, body_end) = (self.layout.get_header_length(), u64::from(self.layout.block_length));
        if range.end <= body_start {
            return file.read_range(extent, LAYOUT_BYTES + range.start..LAYOUT_BYTES + range.end);
        }
        let (staged, length) = self.read_staged_extent(file)?;
        let read_stored = |start: u64, end: u64| {
            self.read_joined_range(file, staged, length, LAYOUT_BYTES + start..LAYOUT_BYTES + end)
        };
        let saved_length = self.layout.get_record_length() - length;
        if saved_length == 0 {
            return read_stored(range.start, range.end);
        }
        if range.start >= body_end {
            return read_stored(range.start - saved_length, range.end - saved_length);
        }
        let mut bytes = read_stored(0, range.end.max(body_end) - saved_length)?;
        let compressed_range = body_start as usize..(body_end - saved_length) as usize;
        let body = lz4_flex::block::decompress(&bytes[compressed_range.clone()], (body_end - body_start) as usize);
        bytes.splice(compressed_range, body.map_err(|error| file.create_corruption_error(extent.offset, error))?);
        bytes.truncate(range.end as usize);
        bytes.drain(..range.start as usize);
        Ok(bytes)
    }

    fn decode_range<T: BorshDeserialize>(&self, file: &RecordFile, range: Range<u64>) -> Result<T> {
        borsh::from_slice(&self.read_range(file, range)?)
            .map_err(|error| file.create_corruption_error(self.location.extent.offset, error))
    }

    pub fn read_header(&self, file: &RecordFile) -> Result<BlockHeader> {
        self.decode_range(file, 0..self.layout.get_header_length())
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
        self.read_range(file, range.start.min(end)..end)
    }

    pub fn read_transaction(&self, file: &RecordFile, index: u32) -> Result<ExecutedTransaction> {
        Ok(self.read_transactions(file, index..index + 1)?.remove(0))
    }

    /// `indexes` must lie within the block.
    pub fn read_transactions(&self, file: &RecordFile, indexes: Range<u32>) -> Result<Vec<ExecutedTransaction>> {
        let [first_slot, end_slot] = [indexes.start, indexes.end]
            .map(|index| u64::from(self.layout.encoded_length) + u64::from(index) * SLOT_BYTES);
        // The next slot's offset is the end of the last transaction.
        let slots = self.read_range(file, first_slot..end_slot + 4)?;
        let create_error = |error| file.create_corruption_error(self.location.extent.offset, error);
        let decode_offset = |start: usize| u32::deserialize(&mut &slots[start..]).map(u64::from).map_err(create_error);
        let mut bytes = &self.read_range(file, decode_offset(0)?..decode_offset(slots.len() - 4)?)?[..];
        let (mut transactions, mut block_rejections) = (Vec::with_capacity(indexes.len()), None);
        for (index, &[.., result]) in indexes.zip(slots.as_chunks::<{ SLOT_BYTES as usize }>().0) {
            let transaction = Transaction::deserialize(&mut bytes).map_err(create_error)?;
            let rejections = match result.checked_sub(1) {
                None => Vec::new(),
                Some(_) if transaction.as_batch().is_some_and(|batch| batch.payments.len() > 1) => {
                    let rejections = block_rejections.take().map_or_else(|| self.read_rejections(file), Ok)?;
                    block_rejections.insert(rejections).select_transaction(index).to_vec()
                }
                Some(variant) => vec![Rejection::new(index, borsh::from_slice(&[variant]).map_err(create_error)?)],
            };
            transactions.push((transaction, rejections));
        }
        Ok(transactions)
    }

    fn read_rejections(&self, file: &RecordFile) -> Result<Rejections> {
        let end = u64::from(self.layout.encoded_length);
        let last_slot = end + u64::from(self.layout.transaction_count) * SLOT_BYTES;
        self.decode_range(file, self.decode_range::<u32>(file, last_slot..last_slot + 4)?.into()..end)
    }
}
