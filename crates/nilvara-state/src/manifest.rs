//! What a state root commits to, and the encoding of a chunk.
//!
//! The chunks are the leaves of the trie in which a node is split exactly if its records exceed [`MAX_CHUNK_BYTES`]. So they
//! depend on the records alone, and keys that are ground into one range only deepen the trie. A chunk is its records in
//! ascending order, each after its length as a little-endian `u16`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Checkpoint, Node, Record, Result,
    commitment::Leaf,
    multiset_hash::Digest,
    record::{FRAME_BYTES, PositionedRecord, append_frame},
};

pub const MAX_CHUNK_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ChunkSummary {
    pub node: Node,
    pub byte_count: u32,
    pub digest: Digest,
}

/// Encoded as the list of each chunk's depth (`u8`), length (`u32`) and digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest(pub(crate) Vec<ChunkSummary>);

impl BorshSerialize for Manifest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.0.iter().map(|chunk| (chunk.node.depth, chunk.byte_count, chunk.digest))).serialize(writer)
    }
}

impl BorshDeserialize for Manifest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let chunks = Vec::<(u8, u32, Digest)>::deserialize_reader(reader)?;
        let nodes = Node::tile_positions(chunks.iter().map(|chunk| chunk.0))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "the chunks do not cover each position once"))?;
        let create_summary = |(node, (_, byte_count, digest))| ChunkSummary { node, byte_count, digest };
        Ok(Self(nodes.into_iter().zip(chunks).map(create_summary).collect()))
    }
}

impl Manifest {
    pub fn count_chunks(&self) -> usize {
        self.0.len()
    }

    /// Returns the total length of the chunks.
    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|chunk| u64::from(chunk.byte_count)).sum()
    }

    /// Encodes the chunk at `index` from `checkpoint`, which must have this manifest. Returns `None` if there is no such chunk.
    pub fn read_chunk(&self, checkpoint: &dyn Checkpoint, index: usize) -> Result<Option<Vec<u8>>> {
        let Some(chunk) = self.0.get(index) else { return Ok(None) };
        let mut bytes = Vec::with_capacity(MAX_CHUNK_BYTES.min(chunk.byte_count as usize));
        for (_, record) in checkpoint.scan_records(chunk.node.get_positions())? {
            append_frame(&mut bytes, record.as_bytes(), &[]);
        }
        Ok(Some(bytes))
    }

    pub fn verify_chunk(&self, index: usize, bytes: &[u8]) -> bool {
        self.decode_chunk(index, bytes).is_some()
    }

    /// Returns `None` unless `bytes` is the chunk at `index`.
    pub(crate) fn decode_chunk(&self, index: usize, mut bytes: &[u8]) -> Option<(Leaf, Vec<PositionedRecord>)> {
        let chunk = self.0.get(index).filter(|chunk| chunk.byte_count as usize == bytes.len())?;
        let mut records = Vec::<PositionedRecord>::new();
        while !bytes.is_empty() {
            let (length, rest) = bytes.split_first_chunk::<FRAME_BYTES>()?;
            bytes = rest;
            let record = Record::decode(bytes.split_off(..usize::from(u16::from_le_bytes(*length)))?)?;
            let position = record.compute_position();
            let is_ascending =
                records.last().is_none_or(|last| (last.0, last.1.key_bytes()) < (position, record.key_bytes()));
            if !is_ascending || !chunk.node.get_positions().contains(&position) {
                return None;
            }
            records.push((position, record));
        }
        let leaf = Leaf::from_records(chunk.node, &records);
        (leaf.compute_digest() == chunk.digest).then_some((leaf, records))
    }
}
