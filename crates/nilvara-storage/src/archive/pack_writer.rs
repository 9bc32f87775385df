//! Builds the objects of a pack, or of its extract, in memory.

use nilvara_columns::{EncodedFrames, FrameWriter, encode_frame};
use nilvara_types::{BlockHeader, BlockRisk, ExecutedBlock, FinalityProof, Hash, PublicKey, encode};

use super::format::{
    FrameReference, IndexHead, IndexKey, KeyHasher, MAX_HINTED_HEIGHTS, PackObjects, Position, compute_digest,
};
use crate::{AccountSet, BlockSummary, block_record::measure_encoding, index::collect_accounts};

/// About 2,000 single transfers, which a look-up of one of them decodes.
const CHUNK_BYTES: usize = 512 << 10;
/// A group keeps one commit certificate.
const GROUP_HEIGHT_COUNT: u64 = 128;
const GROUP_BYTES: usize = 4 << 20;
/// A page has up to about 2,048 entries.
const PAGE_ENTRY_BITS: u32 = 11;
/// An absent key matches an entry in one of about 2,048 packs.
const SURPLUS_FINGERPRINT_BITS: u32 = 11;

pub struct EncodedPack {
    pub objects: PackObjects,
    /// The `.blocks` and the `.index` object.
    pub contents: [Vec<u8>; 2],
}

pub struct PackWriter<'a> {
    /// Present for an extract.
    served_accounts: Option<&'a AccountSet>,
    hasher: KeyHasher,
    summaries: Vec<(BlockSummary, BlockHeader)>,
    groups: FrameWriter,
    group_last_heights: Vec<u64>,
    group_block_count: u64,
    chunks: FrameWriter,
    chunk_positions: Vec<Position>,
    /// A key's hash and the index of a chunk.
    entries: Vec<(u64, u16)>,
    miners: AccountSet,
    /// Whether an extract also has the headers of the blocks without a transaction of its accounts.
    has_all_headers: bool,
    /// Of the added transactions.
    pub has_plain_transactions: bool,
    pub has_late_batches: bool,
}

fn describe_frame(offset: usize, frame: &[u8]) -> FrameReference {
    FrameReference { offset: offset as u32, length: frame.len() as u32, digest: compute_digest(frame) }
}

/// Appends the Borsh encoding of `frame`.
fn append_frame(object: &mut Vec<u8>, frame: &[u8]) -> FrameReference {
    object.extend((frame.len() as u32).to_le_bytes());
    object.extend(frame);
    describe_frame(object.len() - frame.len(), frame)
}

fn append_frames(object: &mut Vec<u8>, writer: FrameWriter) -> (FrameReference, Vec<FrameReference>) {
    let EncodedFrames { shared_keys, frames } = writer.encode_frames();
    let frame_bytes: usize = frames.iter().map(|frame| size_of::<u32>() + frame.len()).sum();
    object.reserve_exact(2 * size_of::<u32>() + shared_keys.as_flattened().len() + frame_bytes);
    let keys = append_frame(object, shared_keys.as_flattened());
    object.extend((frames.len() as u32).to_le_bytes());
    (keys, frames.into_iter().map(|frame| append_frame(object, &frame)).collect())
}

impl<'a> PackWriter<'a> {
    pub fn new(first_hash: Hash, served_accounts: Option<&'a AccountSet>) -> Self {
        let seed = *first_hash.0.first_chunk().expect("a hash has 32 bytes");
        Self {
            served_accounts,
            hasher: KeyHasher { seed, page_bits: 0, fingerprint_bits: 0 },
            summaries: Vec::new(),
            groups: FrameWriter::default(),
            group_last_heights: Vec::new(),
            group_block_count: 0,
            chunks: FrameWriter::default(),
            chunk_positions: Vec::new(),
            entries: Vec::new(),
            miners: AccountSet::default(),
            has_all_headers: false,
            has_plain_transactions: false,
            has_late_batches: false,
        }
    }

    pub fn with_all_headers(self) -> Self {
        Self { has_all_headers: true, ..self }
    }

    fn includes_account(&self, account: &PublicKey) -> bool {
        self.served_accounts.is_none_or(|served| served.contains(account))
    }

    pub fn is_empty(&self) -> bool {
        self.summaries.is_empty() && self.miners.is_empty()
    }

    /// `executed` is the next block, without its prunable signatures.
    pub fn add_block(&mut self, executed: &ExecutedBlock, risk: BlockRisk) {
        let (block, entry_count, mut accounts) = (&executed.block, self.entries.len(), Vec::new());
        for (index, transaction) in (0..).zip(executed.payload.iter()) {
            collect_accounts(transaction, &mut accounts);
            accounts.retain(|account| self.includes_account(account));
            if accounts.is_empty() {
                continue;
            }
            let (position, id) = ((block.height(), index), transaction.id());
            self.has_plain_transactions |= !id.is_batch();
            self.has_late_batches |= id.is_batch() && position.0 > id.sequence.saturating_add(MAX_HINTED_HEIGHTS);
            if self.chunks.get_frame_length() == 0 {
                self.chunk_positions.push(position);
            }
            self.chunks.push_record(&(position, transaction, executed.rejections.select_transaction(index)));
            let slot = IndexKey::Slot(id.lane_key, id.sequence);
            let keys = accounts.drain(..).map(IndexKey::Account).chain([slot]);
            let chunk_index = u16::try_from(self.chunk_positions.len() - 1).expect("a pack has under 32 GiB");
            self.entries.extend(keys.map(|key| (self.hasher.hash_key(&key), chunk_index)));
            if self.chunks.get_frame_length() >= CHUNK_BYTES {
                self.chunks.end_frame();
            }
        }
        let mut miners = block.body().list_rewarded_miners();
        miners.retain(|miner| self.includes_account(miner));
        self.miners.extend(miners);
        if self.served_accounts.is_none() {
            self.groups.push_record(block);
            self.group_block_count += 1;
        } else if self.entries.len() == entry_count && !self.has_all_headers {
            return;
        }
        let summary = BlockSummary {
            height: block.height(),
            hash: block.hash(),
            timestamp_ms: block.header().timestamp_ms,
            transaction_count: executed.payload.len() as u32,
            encoded_length: Some(measure_encoding(executed) as u64),
            risk,
            ends_finalization: false,
        };
        self.summaries.push((summary, block.header().clone()));
    }

    pub fn is_group_empty(&self) -> bool {
        self.group_block_count == 0
    }

    pub fn is_group_full(&self) -> bool {
        self.group_block_count == GROUP_HEIGHT_COUNT || self.groups.get_frame_length() >= GROUP_BYTES
    }

    /// `proof` is that of the last added block.
    pub fn end_group(&mut self, proof: &FinalityProof) {
        self.groups.push_record(proof);
        self.groups.end_frame();
        self.group_last_heights.push(proof.headers[0].height);
        self.group_block_count = 0;
    }

    fn encode_pages(&mut self) -> Vec<Vec<u8>> {
        self.entries.extend(self.miners.drain().map(|miner| (self.hasher.hash_key(&IndexKey::Miner(miner)), 0)));
        self.entries.sort_unstable();
        let key_count = self.entries.chunk_by(|left, right| left.0 == right.0).count();
        self.entries.dedup();
        let page_bits = self.entries.len().next_power_of_two().ilog2().saturating_sub(PAGE_ENTRY_BITS);
        let key_bits = key_count.next_power_of_two().ilog2().max(page_bits) + SURPLUS_FINGERPRINT_BITS;
        self.hasher = KeyHasher { page_bits, fingerprint_bits: key_bits - page_bits, ..self.hasher };
        let mut remaining = &self.entries[..];
        let encode_page = |page_index| {
            let length = remaining.partition_point(|entry| self.hasher.split_hash(entry.0).0 == page_index);
            let (entries, mut previous) = (remaining.split_off(..length).expect("a prefix exists"), 0);
            encode_frame(entries.iter().map(|(key_hash, chunk_index)| {
                let fingerprint = self.hasher.split_hash(*key_hash).1;
                (fingerprint - std::mem::replace(&mut previous, fingerprint), *chunk_index)
            }))
        };
        (0..1 << page_bits).map(encode_page).collect()
    }

    /// The last group must have ended. Equal blocks and proofs give an equal `.blocks` object.
    pub fn encode_pack(mut self, attachments: &[(String, Vec<u8>)]) -> EncodedPack {
        if self.chunks.get_frame_length() > 0 {
            self.chunks.end_frame();
        }
        let (mut blocks, mut index) = (Vec::new(), Vec::new());
        let pages = self.encode_pages().iter().map(|page| append_frame(&mut index, page)).collect();
        let (group_keys, groups) = append_frames(&mut blocks, self.groups);
        let (chunk_keys, chunks) = append_frames(&mut blocks, self.chunks);
        let head = IndexHead {
            group_keys,
            groups: self.group_last_heights.into_iter().zip(groups).collect(),
            chunk_keys,
            chunks: self.chunk_positions.into_iter().zip(chunks).collect(),
            summaries: append_frame(&mut index, &encode_frame(&self.summaries)),
            hasher: self.hasher,
            pages,
            attachments: attachments
                .iter()
                .map(|(name, bytes)| (name.clone(), append_frame(&mut index, bytes)))
                .collect(),
        };
        let head = append_frame(&mut index, &encode(&head));
        let objects = PackObjects { blocks: describe_frame(0, &blocks), index: describe_frame(0, &index), head };
        EncodedPack { objects, contents: [blocks, index] }
    }
}
