//! The multiset hashes from which a [`Manifest`] derives.
//!
//! A node keeps its own leaves, which are the manifest's chunks or finer. Their hashes add up to those of the chunks, so when
//! it splits a leaf is its own choice.

use std::{sync::Arc, thread};

use crate::{
    ChangeList, MAX_CHUNK_BYTES, Manifest, Node, Position, RecordView,
    concurrency::start_task,
    manifest::ChunkSummary,
    multiset_hash::{Digest, ElementKey, MultisetHash, SUM_BYTES, derive_element_keys},
    prefetch_value,
    record::{PREFETCH_COUNT, PositionedRecord},
    trie::MAX_DEPTH,
};

/// A split reads the whole leaf. Splitting early keeps that out of the validation of a snapshot block.
pub const SPLIT_BYTES: u64 = MAX_CHUNK_BYTES as u64 / 8 * 7;

/// Down to this depth, new leaves are far shorter than a chunk. So a state grows to about 400 MB without a further split.
const FINE_DEPTH: u8 = 8;
const FINE_SPLIT_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub enum Direction {
    Apply,
    Revert,
}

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
        for records in records.chunks(PREFETCH_COUNT) {
            let keys = derive_element_keys(records.iter().map(|(_, record)| record.to_view()));
            keys.iter().flatten().for_each(|key| sum.combine_element(key, Direction::Apply));
        }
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

    fn replace_record(&mut self, [old, new]: [RecordView; 2], [old_key, new_key]: &[Option<ElementKey>; 2]) {
        let sum = Arc::make_mut(self.sum.get_or_insert_default());
        old_key.iter().for_each(|key| sum.combine_element(key, Direction::Revert));
        new_key.iter().for_each(|key| sum.combine_element(key, Direction::Apply));
        self.byte_count = self.byte_count + new.count_chunk_bytes() - old.count_chunk_bytes();
        self.sum.take_if(|_| self.byte_count == 0);
        self.is_unwritten = true;
    }
}

/// Appends leaves that cover `node` for `records`, which ascend.
pub fn build_leaves(node: Node, records: &[PositionedRecord], leaves: &mut Vec<Leaf>) {
    let byte_count: u64 = records.iter().map(|(_, record)| record.count_chunk_bytes()).sum();
    if node.depth == MAX_DEPTH || byte_count <= if node.depth < FINE_DEPTH { FINE_SPLIT_BYTES } else { SPLIT_BYTES } {
        return leaves.push(Leaf::from_records(node, records));
    }
    for (child, records) in node.list_children().into_iter().zip(node.split_items(records, |item| item.0)) {
        build_leaves(child, records, leaves);
    }
}

/// Returns the index of the leaf with `position`. `leaves` are consecutive and include it.
fn find_leaf(leaves: &[Leaf], position: Position) -> usize {
    leaves.partition_point(|leaf| leaf.node.start <= position) - 1
}

/// Applies or reverts those changes of `list` that lie in `leaves`, which are consecutive.
fn update_leaves(leaves: &mut [Leaf], list: &ChangeList, direction: Direction) {
    let positions = leaves[0].node.start..=leaves[leaves.len() - 1].node.get_last();
    let starts = Vec::from_iter(leaves.iter().map(|leaf| leaf.node.start));
    let changes = list.get_positions().iter().zip(&list.entries).filter(|change| positions.contains(change.0));
    let find_index = |position| starts.partition_point(|start| start <= position) - 1;
    let changes = Vec::from_iter(changes.map(|(position, entry)| (find_index(position) as u32, entry.old, entry.new)));
    for changes in changes.chunks(PREFETCH_COUNT) {
        for (_, old, new) in changes {
            old.prefetch_record(&list.old_pages);
            new.prefetch_record(&list.new_pages);
        }
        let records = Vec::from_iter(changes.iter().map(|(_, old, new)| {
            let (old, new) = (old.get_record(&list.old_pages), new.get_record(&list.new_pages));
            match direction {
                Direction::Apply => [old, new],
                Direction::Revert => [new, old],
            }
        }));
        let keys = derive_element_keys(records.as_flattened().iter().copied());
        for (index, (records, keys)) in records.into_iter().zip(keys.as_chunks().0).enumerate() {
            // The sums of a large state exceed the processor's cache.
            let next_sum = changes.get(index + 1).and_then(|next| leaves[next.0 as usize].sum.as_deref());
            next_sum.into_iter().for_each(prefetch_value);
            leaves[changes[index].0 as usize].replace_record(records, keys);
        }
    }
}

/// Leaves that cover all positions, in ascending order.
#[derive(Clone)]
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

    /// Returns the total length of the chunks.
    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|leaf| leaf.byte_count).sum()
    }

    /// Divides the leaves among `thread_count` threads, including the caller's.
    pub fn apply_changes(&mut self, list: &ChangeList, direction: Direction, thread_count: usize) {
        let part_length = self.0.len().div_ceil(thread_count);
        let (own_leaves, other_leaves) = self.0.split_at_mut(part_length);
        thread::scope(|scope| {
            let start_part =
                |leaves| start_task(scope, thread::Builder::new(), || update_leaves(leaves, list, direction));
            let tasks = Vec::from_iter(other_leaves.chunks_mut(part_length).map(start_part));
            update_leaves(own_leaves, list, direction);
            tasks.into_iter().for_each(|finish_task| finish_task());
        });
    }

    pub fn take_unwritten_leaves(&mut self) -> Vec<Leaf> {
        let take_leaf = |leaf: &mut Leaf| std::mem::take(&mut leaf.is_unwritten).then(|| leaf.clone());
        self.0.iter_mut().filter_map(take_leaf).collect()
    }

    /// Returns the longest leaf if it exceeds `max_bytes` and can be split.
    pub fn find_longest_leaf(&self, max_bytes: u64) -> Option<Node> {
        let long_leaves = self.0.iter().filter(|leaf| leaf.byte_count > max_bytes && leaf.node.depth < MAX_DEPTH);
        long_leaves.max_by_key(|leaf| leaf.byte_count).map(|leaf| leaf.node)
    }

    /// Replaces the leaf `node`, which has `records`, by finer ones. Returns `false`, and changes nothing, if the records do not
    /// match its hash.
    pub fn split_leaf(&mut self, node: Node, records: &[PositionedRecord]) -> bool {
        let (index, mut leaves) = (find_leaf(&self.0, node.start), Vec::new());
        build_leaves(node, records, &mut leaves);
        let is_matching = compute_digest(&leaves) == self.0[index].compute_digest();
        if is_matching {
            self.0.splice(index..=index, leaves);
        }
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
