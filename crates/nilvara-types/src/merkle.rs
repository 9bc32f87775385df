//! A binary Merkle tree in which an unpaired node moves up unchanged.
//!
//! The root over the roots of aligned power-of-two chunks equals the root over the leaves, so a chunk can be verified
//! alone. Leaves must be hashes of a domain other than [`Domain::MerkleNode`].

use crate::{Domain, hash::Hash};

fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    Hash::compute(Domain::MerkleNode, &(left, right))
}

fn compute_parent_level(level: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = level.as_chunks::<2>();
    let mut parents = Hash::compute_many::<65>(Domain::MerkleNode, pairs.iter().map(|[left, right]| (left, right)));
    parents.extend(unpaired);
    parents
}

fn reduce_levels(mut level: Vec<Hash>) -> Hash {
    while level.len() > 1 {
        level = compute_parent_level(&level);
    }
    level.pop().unwrap_or(Hash::ZERO)
}

/// Computes a root from one leaf at a time, with buffers that stay in the processor's cache.
#[derive(Default)]
pub struct RootBuilder {
    chunk_roots: Vec<Hash>,
    open_chunk: Vec<Hash>,
}

impl RootBuilder {
    const CHUNK_LENGTH: usize = 1 << 10;

    #[inline]
    pub fn push_leaf(&mut self, leaf: Hash) {
        self.open_chunk.push(leaf);
        if self.open_chunk.len() == Self::CHUNK_LENGTH {
            self.chunk_roots.push(reduce_levels(compute_parent_level(&self.open_chunk)));
            self.open_chunk.clear();
        }
    }

    /// Returns [`Hash::ZERO`] if there are no leaves.
    pub fn finish(mut self) -> Hash {
        if !self.open_chunk.is_empty() {
            self.chunk_roots.push(reduce_levels(self.open_chunk));
        }
        reduce_levels(self.chunk_roots)
    }
}

/// Returns the root over `leaves`, or [`Hash::ZERO`] if there are none.
pub fn compute_root(leaves: impl IntoIterator<Item = Hash>) -> Hash {
    let mut builder = RootBuilder::default();
    leaves.into_iter().for_each(|leaf| builder.push_leaf(leaf));
    builder.finish()
}

/// Returns the sibling hashes from the leaf at `index` up to the root.
pub fn build_path(leaves: impl IntoIterator<Item = Hash>, mut index: usize) -> Vec<Hash> {
    let mut level: Vec<Hash> = leaves.into_iter().collect();
    let mut path = Vec::new();
    while level.len() > 1 {
        path.extend(level.get(index ^ 1));
        level = compute_parent_level(&level);
        index /= 2;
    }
    path
}

/// Returns whether `path` proves that `leaf` is at `index` among the `leaf_count` leaves under `root`.
pub fn verify_path(root: &Hash, leaf: Hash, mut index: usize, mut leaf_count: usize, path: &[Hash]) -> bool {
    if index >= leaf_count {
        return false;
    }
    let (mut node, mut siblings) = (leaf, path.iter());
    while leaf_count > 1 {
        if index ^ 1 < leaf_count {
            let Some(sibling) = siblings.next() else { return false };
            node = if index & 1 == 0 { hash_pair(&node, sibling) } else { hash_pair(sibling, &node) };
        }
        index /= 2;
        leaf_count = leaf_count.div_ceil(2);
    }
    siblings.next().is_none() && node == *root
}
