//! Finds confirmed blocks that an honest node later abandons. It knows only each block's parent.

use std::time::Duration;

use foldhash::HashMap;
use nilvara_types::Hash;

/// Why an honest node's fork choice conflicts with a confirmed block.
#[derive(Clone, Copy)]
pub(crate) enum Loss {
    /// By votes.
    Outweighed,
    /// By a certificate.
    Overruled,
    /// In either way, at a fork that predates the end of a fault, without a confirmation since the nodes caught up.
    Uncovered,
}

/// Which confirmations the delay assumption covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Coverage {
    /// During a fault.
    None,
    /// While the nodes catch up: those at forks whose parent is newer than the fault.
    NewForks,
    /// Also every one that a node reports from now on.
    Full,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    hash: Hash,
    parent_index: usize,
    height: u64,
    /// When the first honest node accepted the block.
    accepted_at: Duration,
    /// Whether a node has confirmed the block under [`Coverage::Full`].
    was_confirmed: bool,
    /// The `period` of the last confirmation. `None` again after a loss.
    confirmation_period: Option<u64>,
    /// By [`Loss`]. A block counts once for each.
    has_loss: [bool; 3],
}

pub(crate) struct ConfirmationChecker {
    indexes: HashMap<Hash, usize>,
    entries: Vec<Entry>,
    /// The confirmed blocks that are not lost and have no such child.
    leaf_indexes: Vec<usize>,
    coverage: Coverage,
    /// The number of changes of `coverage`.
    period: u64,
    /// The blocks from this index on were first accepted after the last fault.
    first_new_index: usize,
}

impl ConfirmationChecker {
    pub fn new(genesis: Hash) -> Self {
        Self {
            indexes: HashMap::from_iter([(genesis, 0)]),
            entries: vec![Entry { hash: genesis, ..Entry::default() }],
            leaf_indexes: Vec::new(),
            coverage: Coverage::Full,
            first_new_index: 0,
            period: 0,
        }
    }

    /// Excludes the genesis block.
    pub fn count_blocks(&self) -> u64 {
        self.entries.len() as u64 - 1
    }

    pub fn count_confirmed_blocks(&self) -> u64 {
        self.entries.iter().filter(|entry| entry.was_confirmed).count() as u64
    }

    pub fn count_losses(&self, loss: Loss) -> u64 {
        self.entries.iter().filter(|entry| entry.has_loss[loss as usize]).count() as u64
    }

    pub fn coverage(&self) -> Coverage {
        self.coverage
    }

    pub fn set_coverage(&mut self, coverage: Coverage) {
        (self.coverage, self.period) = (coverage, self.period + 1);
        match coverage {
            Coverage::None => self.first_new_index = usize::MAX,
            Coverage::NewForks => self.first_new_index = self.entries.len(),
            Coverage::Full => {}
        }
    }

    /// Returns the highest block of the chain of `tip` that an honest node had accepted by `time`.
    pub fn find_ancestor_accepted_by(&self, tip: &Hash, time: Duration) -> Hash {
        let mut entry = &self.entries[self.indexes[tip]];
        while entry.accepted_at > time {
            entry = &self.entries[entry.parent_index];
        }
        entry.hash
    }

    /// Returns whether `hash` is a strict descendant of `ancestor`.
    pub fn is_descendant(&self, hash: &Hash, ancestor: &Hash) -> bool {
        self.indexes[hash] > self.indexes[ancestor] && self.find_fork(hash, ancestor).is_none()
    }

    /// `parent` must have been recorded.
    pub fn record_block(&mut self, accepted_at: Duration, hash: Hash, parent: Hash) {
        if !self.indexes.contains_key(&hash) {
            let parent_index = self.indexes[&parent];
            let height = self.entries[parent_index].height + 1;
            self.indexes.insert(hash, self.entries.len());
            self.entries.push(Entry { hash, parent_index, height, accepted_at, ..Entry::default() });
        }
    }

    /// Marks `hash` and its ancestors as confirmed. Returns whether `hash` had not been in this period, or since its loss.
    pub fn record_confirmation(&mut self, hash: &Hash) -> bool {
        let (leaf_index, period) = (self.indexes[hash], self.period);
        let mut index = leaf_index;
        while index != 0 && self.entries[index].confirmation_period.replace(period) != Some(period) {
            self.entries[index].was_confirmed |= self.coverage == Coverage::Full;
            index = self.entries[index].parent_index;
        }
        if index != leaf_index {
            self.leaf_indexes.retain(|other| *other != index);
            self.leaf_indexes.push(leaf_index);
        }
        index != leaf_index
    }

    /// Returns the two children of the last common ancestor, or `None` if one block is an ancestor of the other.
    fn find_sibling_indexes(&self, mut indexes: [usize; 2]) -> Option<[usize; 2]> {
        while indexes[0] != indexes[1] {
            let [left, right] = indexes.map(|index| &self.entries[index]);
            if (left.height, left.parent_index) == (right.height, right.parent_index) {
                return Some(indexes);
            }
            let higher = &mut indexes[usize::from(left.height < right.height)];
            *higher = self.entries[*higher].parent_index;
        }
        None
    }

    /// Returns the siblings at which the chains of `left` and `right` diverge, or `None` if they do not conflict.
    pub fn find_fork(&self, left: &Hash, right: &Hash) -> Option<[Hash; 2]> {
        Some(
            self.find_sibling_indexes([self.indexes[left], self.indexes[right]])?.map(|index| self.entries[index].hash),
        )
    }

    /// Records `loss` for the confirmed blocks that conflict with `tip`, at the forks on which the nodes must agree.
    pub fn revert_conflicts(&mut self, tip: &Hash, loss: Loss) {
        self.record_losses(tip, loss, self.coverage == Coverage::Full);
    }

    pub fn record_final_block(&mut self, hash: &Hash) {
        self.record_losses(hash, Loss::Overruled, true);
    }

    fn record_losses(&mut self, tip: &Hash, loss: Loss, includes_old_forks: bool) {
        for position in 0..self.leaf_indexes.len() {
            let mut index = self.leaf_indexes[position];
            let Some([first_index, _]) = self.find_sibling_indexes([index, self.indexes[tip]]) else { continue };
            let is_new_fork = self.entries[first_index].parent_index >= self.first_new_index;
            if !is_new_fork && !includes_old_forks {
                continue;
            }
            // A descendant has a larger index than its ancestors.
            while index >= first_index {
                let entry = &mut self.entries[index];
                if let Some(period) = entry.confirmation_period.take() {
                    let is_covered = is_new_fork || (self.coverage == Coverage::Full && period == self.period);
                    entry.has_loss[if is_covered { loss } else { Loss::Uncovered } as usize] = true;
                }
                index = entry.parent_index;
            }
            self.leaf_indexes[position] = index;
        }
        if self.leaf_indexes.len() > 1 {
            let mut candidates = std::mem::take(&mut self.leaf_indexes);
            candidates.sort_unstable();
            for index in candidates.into_iter().rev() {
                if self.leaf_indexes.iter().all(|leaf| self.find_sibling_indexes([index, *leaf]).is_some()) {
                    self.leaf_indexes.push(index);
                }
            }
        }
    }
}
