//! The multiset hashes from which a [`Manifest`] derives.
//!
//! A node keeps its own leaves, which are the manifest's chunks or finer. Their hashes add up to those of the chunks, so when
//! it splits a leaf is its own choice.

use std::sync::Arc;

use crate::{
    Change, MAX_CHUNK_BYTES, Manifest, Node, Position,
    manifest::ChunkSummary,
    multiset_hash::{Digest, MultisetHash, SUM_BYTES},
    record::PositionedRecord,
    trie::MAX_DEPTH,
};

/// A split reads the whole leaf. Splitting early keeps that out of the validation of a snapshot block.
const SPLIT_BYTES: u64 = MAX_CHUNK_BYTES as u64 / 8 * 7;

#[derive(Clone)]
pub struct Leaf {
    pub node: Node,
    byte_count: u64,
    /// `None` while the leaf is empty.
    sum: Option<Arc<MultisetHash>>,
    is_unwritten: bool,
}

impl Leaf {
    pub fn from_records(node: Node, records: &[PositionedRecord]) -> Self {
        let mut sum = MultisetHash::default();
        records.iter().for_each(|(_, record)| sum.add_record(record));
        let byte_count = records.iter().map(|(_, record)| record.count_chunk_bytes()).sum();
        Self { node, byte_count, sum: (byte_count > 0).then(|| sum.into()), is_unwritten: true }
    }

    pub fn compute_digest(&self) -> Digest {
        self.sum.as_ref().map_or([0; 32], |sum| sum.compute_digest())
    }

    pub fn encode(&self) -> Vec<u8> {
        let sum = self.sum.as_ref().map_or(&[][..], |sum| sum.as_bytes());
        [&[self.node.depth][..], &self.byte_count.to_le_bytes(), sum].concat()
    }

    fn apply_change(&mut self, change: &Change) {
        let sum = Arc::make_mut(self.sum.get_or_insert_default());
        sum.remove_record(&change.old);
        sum.add_record(&change.new);
        self.byte_count = self.byte_count + change.new.count_chunk_bytes() - change.old.count_chunk_bytes();
        self.sum.take_if(|_| self.byte_count == 0);
        self.is_unwritten = true;
    }
}

/// Appends leaves for `records` that cover `node`, each with space for its part of `additions`. Both lists ascend.
pub fn build_leaves(node: Node, records: &[PositionedRecord], additions: &[(Position, u64)], leaves: &mut Vec<Leaf>) {
    let lengths = records.iter().map(|(_, record)| record.count_chunk_bytes());
    if node.depth == MAX_DEPTH || lengths.chain(additions.iter().map(|addition| addition.1)).sum::<u64>() <= SPLIT_BYTES
    {
        return leaves.push(Leaf::from_records(node, records));
    }
    let (records, additions) = (node.split_items(records, |item| item.0), node.split_items(additions, |item| item.0));
    for (index, child) in node.list_children().into_iter().enumerate() {
        build_leaves(child, records[index], additions[index], leaves);
    }
}

/// Leaves that cover all positions, in ascending order.
#[derive(Clone, Default)]
pub struct Commitment(pub Vec<Leaf>);

impl Commitment {
    /// Returns `None` unless `values` are the results of [`Leaf::encode`] for all leaves.
    pub fn decode(values: &[Vec<u8>]) -> Option<Self> {
        let nodes = Node::tile_positions(values.iter().map(|value| value.first().copied().unwrap_or(u8::MAX)))?;
        let decode_leaf = |(node, value): (Node, &Vec<u8>)| {
            let (byte_count, sum) = value[1..].split_first_chunk()?;
            let sum = match <&[u8; SUM_BYTES]>::try_from(sum) {
                Ok(bytes) => Some(MultisetHash::from_bytes(bytes).into()),
                Err(_) => sum.is_empty().then_some(None)?,
            };
            Some(Leaf { node, byte_count: u64::from_le_bytes(*byte_count), sum, is_unwritten: false })
        };
        nodes.into_iter().zip(values).map(decode_leaf).collect::<Option<_>>().map(Self)
    }

    fn find_leaf(&self, position: Position) -> usize {
        self.0.partition_point(|leaf| leaf.node.start <= position) - 1
    }

    pub fn apply_change(&mut self, position: Position, change: &Change) {
        let index = self.find_leaf(position);
        self.0[index].apply_change(change);
    }

    pub fn take_unwritten_leaves(&mut self) -> Vec<Leaf> {
        let take_leaf = |leaf: &mut Leaf| std::mem::take(&mut leaf.is_unwritten).then(|| leaf.clone());
        self.0.iter_mut().filter_map(take_leaf).collect()
    }

    /// Returns the longest leaf if it is nearly as long as a chunk may be.
    pub fn find_long_leaf(&self) -> Option<Node> {
        let long_leaves = self.0.iter().filter(|leaf| leaf.byte_count > SPLIT_BYTES && leaf.node.depth < MAX_DEPTH);
        long_leaves.max_by_key(|leaf| leaf.byte_count).map(|leaf| leaf.node)
    }

    /// Returns the leaves that could exceed a chunk with their part of `additions`, which ascend, and those parts.
    pub fn list_overflowing_leaves<'a>(
        &self,
        mut additions: &'a [(Position, u64)],
    ) -> Vec<(Node, &'a [(Position, u64)])> {
        let find_overflow = |leaf: &Leaf| {
            let part =
                additions.split_off(..additions.partition_point(|addition| addition.0 <= leaf.node.get_last()))?;
            let byte_count = leaf.byte_count + part.iter().map(|addition| addition.1).sum::<u64>();
            (byte_count > MAX_CHUNK_BYTES as u64).then_some((leaf.node, part))
        };
        self.0.iter().filter_map(find_overflow).collect()
    }

    /// Replaces the leaf `node`, which has `records`, by finer ones. Returns `false` if the records do not match its hash.
    pub fn split_leaf(&mut self, node: Node, records: &[PositionedRecord], additions: &[(Position, u64)]) -> bool {
        let (index, mut leaves) = (self.find_leaf(node.start), Vec::new());
        build_leaves(node, records, additions, &mut leaves);
        let is_matching = compute_digest(&leaves) == self.0[index].compute_digest();
        self.0.splice(index..=index, leaves);
        is_matching
    }

    /// No leaf may exceed [`MAX_CHUNK_BYTES`].
    pub fn build_manifest(&self) -> Manifest {
        let mut chunks = Vec::new();
        append_chunks(Node::ROOT, &self.0, &mut chunks);
        Manifest(chunks)
    }
}

fn compute_digest(leaves: &[Leaf]) -> Digest {
    let mut nonempty_leaves = leaves.iter().filter(|leaf| leaf.sum.is_some());
    let mut total = nonempty_leaves.next().unwrap_or(&leaves[0]).clone();
    for sum in nonempty_leaves.flat_map(|leaf| &leaf.sum) {
        Arc::make_mut(total.sum.get_or_insert_default()).add_set(sum);
    }
    total.compute_digest()
}

fn append_chunks(node: Node, leaves: &[Leaf], chunks: &mut Vec<ChunkSummary>) {
    let byte_count: u64 = leaves.iter().map(|leaf| leaf.byte_count).sum();
    if byte_count <= MAX_CHUNK_BYTES as u64 || leaves.len() == 1 {
        let byte_count = byte_count.try_into().expect("a leaf of 4 GiB needs millions of collisions in 64 bits");
        return chunks.push(ChunkSummary { node, byte_count, digest: compute_digest(leaves) });
    }
    for (child, leaves) in node.list_children().into_iter().zip(node.split_items(leaves, |leaf| leaf.node.start)) {
        append_chunks(child, leaves, chunks);
    }
}
