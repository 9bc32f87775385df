//! Finds confirmed blocks that an honest node later abandons. It knows only each block's parent.

use foldhash::HashMap;
use nilvara_types::Hash;

#[derive(Clone, Copy, Default)]
struct Entry {
    parent_index: usize,
    height: u64,
    is_confirmed: bool,
    is_reverted: bool,
}

pub(crate) struct ConfirmationChecker {
    indexes: HashMap<Hash, usize>,
    entries: Vec<Entry>,
    /// The confirmed blocks that are not reverted and have no such child.
    leaf_indexes: Vec<usize>,
    /// The blocks from this index on were first seen after the last network fault.
    first_covered_index: usize,
    pub confirmed_count: u64,
    /// Reverted at a fork whose parent is older than a network fault, and so outside the assumptions of the bound.
    pub uncovered_count: u64,
}

impl ConfirmationChecker {
    pub fn new(genesis: Hash) -> Self {
        Self {
            indexes: HashMap::from_iter([(genesis, 0)]),
            entries: vec![Entry { is_confirmed: true, ..Entry::default() }],
            leaf_indexes: Vec::new(),
            first_covered_index: 0,
            confirmed_count: 0,
            uncovered_count: 0,
        }
    }

    /// Excludes the genesis block.
    pub fn count_blocks(&self) -> u64 {
        self.entries.len() as u64 - 1
    }

    pub fn record_network_fault(&mut self) {
        self.first_covered_index = self.entries.len();
    }

    /// `parent` must have been recorded.
    pub fn record_block(&mut self, hash: Hash, parent: Hash) {
        if !self.indexes.contains_key(&hash) {
            let parent_index = self.indexes[&parent];
            self.indexes.insert(hash, self.entries.len());
            self.entries.push(Entry {
                parent_index,
                height: self.entries[parent_index].height + 1,
                ..Entry::default()
            });
        }
    }

    /// Marks `hash` and its ancestors as confirmed. Returns whether `hash` had not been.
    pub fn record_confirmation(&mut self, hash: &Hash) -> bool {
        let leaf_index = self.indexes[hash];
        let mut index = leaf_index;
        while !std::mem::replace(&mut self.entries[index].is_confirmed, true) {
            self.confirmed_count += 1;
            index = self.entries[index].parent_index;
        }
        if index != leaf_index {
            self.leaf_indexes.retain(|other| *other != index);
            self.leaf_indexes.push(leaf_index);
        }
        index != leaf_index
    }

    fn find_common_ancestor(&self, mut left: usize, mut right: usize) -> usize {
        while left != right {
            if self.entries[left].height < self.entries[right].height {
                (left, right) = (right, left);
            }
            left = self.entries[left].parent_index;
        }
        left
    }

    /// Marks the confirmed blocks that conflict with `tip` as reverted. Returns how many are new and covered.
    pub fn revert_conflicts(&mut self, tip: &Hash) -> u64 {
        let (tip_index, mut reverted_count) = (self.indexes[tip], 0);
        for position in 0..self.leaf_indexes.len() {
            let ancestor_index = self.find_common_ancestor(self.leaf_indexes[position], tip_index);
            while ancestor_index != tip_index && self.leaf_indexes[position] != ancestor_index {
                let entry = &mut self.entries[self.leaf_indexes[position]];
                let is_covered = ancestor_index >= self.first_covered_index;
                let count = if is_covered { &mut reverted_count } else { &mut self.uncovered_count };
                *count += u64::from(!std::mem::replace(&mut entry.is_reverted, true));
                self.leaf_indexes[position] = entry.parent_index;
            }
        }
        if self.leaf_indexes.len() > 1 {
            // A descendant has a larger index than its ancestors.
            let mut candidates = std::mem::take(&mut self.leaf_indexes);
            candidates.sort_unstable();
            for index in candidates.into_iter().rev() {
                if self.leaf_indexes.iter().all(|leaf| self.find_common_ancestor(index, *leaf) != index) {
                    self.leaf_indexes.push(index);
                }
            }
        }
        reverted_count
    }
}
