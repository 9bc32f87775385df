//! The block tree, the support of each block, and the fork choice.
//!
//! The support of a block is the work of the distinct votes on it or on its descendants. The best chain runs through
//! the root, and from there to the validated child with the most support, then the smaller leader vote, then the
//! smaller hash (GHOST).
//!
//! A block of the best chain stores the work *outside* its subtree, so a vote costs time in proportion to its distance
//! from the tip, not from the final block.

#[cfg(test)]
mod tests;
mod tree_block;

use std::{cmp::Reverse, collections::VecDeque, iter, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_types::{Block, BlockHeader, Hash, Vote};
use tree_block::PayloadState;
pub use tree_block::{LeadingVote, TreeBlock};

use crate::Omission;

#[derive(Debug)]
struct BestChainEntry {
    hash: Hash,
    /// `BlockTree::total_support` minus the block's support.
    outside_work: u128,
}

#[derive(Debug)]
pub struct BlockTree {
    blocks: HashMap<Hash, TreeBlock>,
    /// Children of `blocks` that have votes, but are known only by their header. They have no children.
    absent_blocks: HashMap<Hash, TreeBlock>,
    /// From the base, which is the oldest retained final block, to the tip.
    best_chain: VecDeque<BestChainEntry>,
    base_height: u64,
    final_height: u64,
    root_height: u64,
    max_validated_height: u64,
    total_support: u128,
    received_work: u128,
    /// The lowest height at which the best chain's block may have a better child.
    stale_height: Option<u64>,
}

impl BlockTree {
    /// Returns a tree that holds only the final block `start`.
    pub fn new(start: Arc<Block>, now: Duration) -> Self {
        let (hash, height) = (start.hash(), start.height());
        let mut block = TreeBlock::new(start, now);
        (block.payload, block.validated_at) = (PayloadState::Valid(Omission::None), Some(now));
        Self {
            blocks: HashMap::from_iter([(hash, block)]),
            absent_blocks: HashMap::default(),
            best_chain: VecDeque::from([BestChainEntry { hash, outside_work: 0 }]),
            base_height: height,
            final_height: height,
            root_height: height,
            max_validated_height: height,
            total_support: 0,
            received_work: 0,
            stale_height: None,
        }
    }

    pub fn get_block(&self, hash: &Hash) -> Option<&TreeBlock> {
        self.blocks.get(hash)
    }

    /// Returns a block that has votes, but of which the tree holds only the header.
    pub fn get_absent_block(&self, hash: &Hash) -> Option<&TreeBlock> {
        self.absent_blocks.get(hash)
    }

    /// Returns a block on which votes count, absent or not.
    pub fn get_vote_parent(&self, hash: &Hash) -> Option<&TreeBlock> {
        self.get_block(hash).or_else(|| self.get_absent_block(hash))
    }

    pub fn get_validated(&self, hash: &Hash) -> Option<&TreeBlock> {
        self.get_block(hash).filter(|block| block.validated_at.is_some())
    }

    /// The oldest retained final block, from which every other block descends.
    pub fn base(&self) -> &TreeBlock {
        &self.blocks[&self.best_chain[0].hash]
    }

    pub fn final_block(&self) -> &TreeBlock {
        self.get_best_block(self.final_height).expect("the best chain contains the final block")
    }

    pub fn root(&self) -> &TreeBlock {
        self.get_best_block(self.root_height).expect("the best chain contains the root")
    }

    pub fn tip(&self) -> &TreeBlock {
        &self.blocks[&self.best_chain[self.best_chain.len() - 1].hash]
    }

    pub fn get_parent(&self, block: &TreeBlock) -> Option<&TreeBlock> {
        self.get_block(&block.parent())
    }

    /// Returns the children in order of arrival, validated or not.
    pub fn list_children<'a>(&'a self, block: &'a TreeBlock) -> impl Iterator<Item = &'a TreeBlock> {
        block.children.iter().map(|hash| &self.blocks[hash])
    }

    pub fn list_absent_children<'a>(&'a self, block: &'a TreeBlock) -> impl Iterator<Item = &'a TreeBlock> {
        block.absent_children.iter().map(|hash| &self.absent_blocks[hash])
    }

    /// Returns `block` and its descendants, by ascending height.
    pub fn list_subtree<'a>(&'a self, block: &'a TreeBlock) -> impl Iterator<Item = &'a TreeBlock> {
        let mut queue = VecDeque::from([block]);
        iter::from_fn(move || queue.pop_front().inspect(|block| queue.extend(self.list_children(block))))
    }

    /// Returns every block, by ascending height.
    pub fn list_blocks(&self) -> impl Iterator<Item = &TreeBlock> {
        self.list_subtree(self.base())
    }

    /// Returns `block` and its ancestors, by descending height.
    pub fn list_ancestors<'a>(&'a self, block: &'a TreeBlock) -> impl Iterator<Item = &'a TreeBlock> {
        iter::successors(Some(block), |block| self.get_parent(block))
    }

    fn get_best_entry(&self, height: u64) -> Option<&BestChainEntry> {
        self.best_chain.get(height.checked_sub(self.base_height)? as usize)
    }

    pub fn get_best_hash(&self, height: u64) -> Option<Hash> {
        self.get_best_entry(height).map(|entry| entry.hash)
    }

    pub fn get_best_block(&self, height: u64) -> Option<&TreeBlock> {
        self.get_block(&self.get_best_hash(height)?)
    }

    pub fn is_on_best_chain(&self, block: &TreeBlock) -> bool {
        self.get_best_hash(block.height()) == Some(block.hash())
    }

    /// Returns the block at `height` on the chain that ends at `block`.
    pub fn get_ancestor<'a>(&'a self, block: &'a TreeBlock, height: u64) -> Option<&'a TreeBlock> {
        let found =
            self.list_ancestors(block).find(|block| block.height() <= height || self.is_on_best_chain(block))?;
        if found.height() > height { self.get_best_block(height) } else { (found.height() == height).then_some(found) }
    }

    /// Returns whether the tree holds both blocks, and `descendant` equals or extends `ancestor`.
    pub fn is_ancestor(&self, ancestor: &Hash, descendant: &Hash) -> bool {
        let blocks = self.get_block(ancestor).zip(self.get_block(descendant));
        let found = blocks.and_then(|(ancestor, descendant)| self.get_ancestor(descendant, ancestor.height()));
        found.is_some_and(|block| block.hash() == *ancestor)
    }

    /// Returns the block's support in units of work.
    pub fn get_support(&self, block: &TreeBlock) -> u128 {
        match self.get_best_entry(block.height()) {
            Some(entry) if entry.hash == block.hash() => self.total_support - entry.outside_work,
            _ => block.side_support,
        }
    }

    /// Returns the other children of the block's parent, held-out and absent ones included.
    pub fn list_siblings<'a>(&'a self, block: &'a TreeBlock) -> impl Iterator<Item = &'a TreeBlock> {
        let list_all_children = |parent| self.list_children(parent).chain(self.list_absent_children(parent));
        self.get_parent(block).into_iter().flat_map(list_all_children).filter(|child| child.hash() != block.hash())
    }

    pub fn sum_sibling_support(&self, block: &TreeBlock) -> u128 {
        self.list_siblings(block).map(|sibling| self.get_support(sibling)).sum()
    }

    /// Returns the support that the block must exceed to win at every honest node: that of its largest sibling, or that
    /// of all its siblings if a node may find it overdue.
    pub fn get_rival_support(&self, block: &TreeBlock) -> u128 {
        if block.omission() != Omission::None {
            return self.sum_sibling_support(block);
        }
        self.get_parent(block).map_or(0, |parent| {
            let siblings = parent.children.iter().filter(|hash| **hash != block.hash());
            siblings.map(|hash| self.get_support(&self.blocks[hash])).fold(parent.absent_child_support, u128::max)
        })
    }

    /// Returns the work of all distinct votes received since start-up.
    pub fn get_received_work(&self) -> u128 {
        self.received_work
    }

    /// Returns the highest height that a validated block has had, on any branch.
    pub fn get_max_validated_height(&self) -> u64 {
        self.max_validated_height
    }

    fn get_block_mut(&mut self, hash: &Hash) -> &mut TreeBlock {
        self.blocks.get_mut(hash).expect("the tree holds the block")
    }

    /// Adds a new block whose parent the tree holds. If it was absent, it keeps its votes.
    pub fn insert_block(&mut self, block: Arc<Block>, now: Duration, own_vote_mined_at: Option<Duration>) {
        let (hash, parent) = (block.hash(), self.get_block_mut(&block.parent()));
        parent.children.push(hash);
        parent.absent_children.retain(|child| *child != hash);
        let extends_final_block = parent.extends_final_block;
        let entry = self.absent_blocks.remove(&hash).unwrap_or_else(|| TreeBlock::new(block.clone(), now));
        self.blocks
            .insert(hash, TreeBlock { block, received_at: now, own_vote_mined_at, extends_final_block, ..entry });
    }

    /// Adds the header of a new block whose parent the tree holds.
    pub fn insert_absent_block(&mut self, header: BlockHeader, now: Duration) {
        let block = TreeBlock::new(Arc::new(Block::from_header(header)), now);
        self.get_block_mut(&block.parent()).absent_children.push(block.hash());
        self.absent_blocks.insert(block.hash(), block);
    }

    /// Adds `votes`, which name `parent` and meet its work. Returns how many were new.
    pub fn insert_votes<'a>(
        &mut self,
        parent: &Hash,
        votes: impl IntoIterator<Item = &'a Vote>,
        now: Duration,
    ) -> usize {
        let (block, is_absent) = match self.blocks.get_mut(parent) {
            Some(block) => (block, false),
            None => (self.absent_blocks.get_mut(parent).expect("the tree holds the block or its header"), true),
        };
        let old_count = block.votes.len();
        votes.into_iter().for_each(|vote| block.insert_vote(vote, now));
        let new_count = block.votes.len() - old_count;
        let work = new_count as u128 * u128::from(block.vote_work());
        let height = block.height();
        if is_absent {
            block.side_support += work;
            let (grandparent, support) = (block.parent(), block.side_support);
            let largest_support = &mut self.get_block_mut(&grandparent).absent_child_support;
            *largest_support = support.max(*largest_support);
            self.add_support(grandparent, height - 1, work);
        } else if new_count > 0 {
            self.add_support(*parent, height, work);
        }
        self.received_work += work;
        new_count
    }

    fn add_support(&mut self, mut hash: Hash, block_height: u64, work: u128) {
        let mut height = block_height;
        while self.get_best_hash(height) != Some(hash) {
            let block = self.get_block_mut(&hash);
            block.side_support += work;
            (hash, height) = (block.parent(), height - 1);
        }
        self.total_support += work;
        for entry in self.best_chain.range_mut((height - self.base_height) as usize + 1..) {
            entry.outside_work += work;
        }
        if height < block_height {
            self.mark_stale(height);
        }
    }

    fn mark_stale(&mut self, height: u64) {
        self.stale_height = Some(self.stale_height.map_or(height, |stale_height| stale_height.min(height)));
    }

    /// Records the first result of the block's payload check: `None` for an invalid payload.
    pub fn set_payload_result(&mut self, hash: &Hash, omission: Option<Omission>) {
        if let Some(block) = self.blocks.get_mut(hash).filter(|block| block.payload == PayloadState::Unchecked) {
            block.payload = omission.map_or(PayloadState::Invalid, PayloadState::Valid);
        }
    }

    /// Returns whether the block has a valid payload and a validated parent, but is not marked as validated yet.
    pub fn is_ready_for_validation(&self, block: &TreeBlock) -> bool {
        block.validated_at.is_none()
            && matches!(block.payload, PayloadState::Valid(_))
            && self.get_validated(&block.parent()).is_some()
    }

    /// Enters the block, whose parent is validated, into the fork choice unless `is_held_out`.
    pub fn mark_validated(&mut self, hash: &Hash, now: Duration, omission: Omission, is_held_out: bool) {
        let block = self.get_block_mut(hash);
        (block.payload, block.validated_at, block.is_held_out) =
            (PayloadState::Valid(omission), Some(now), is_held_out);
        let parent_height = block.height() - 1;
        self.max_validated_height = self.max_validated_height.max(parent_height + 1);
        self.mark_stale(parent_height);
    }

    pub fn end_holdout(&mut self, hash: &Hash) {
        if let Some(block) = self.blocks.get_mut(hash) {
            block.is_held_out = false;
            let parent_height = block.height() - 1;
            self.mark_stale(parent_height);
        }
    }

    /// Moves the root to the validated block `root`, which equals or extends the final block, and updates the tip.
    pub fn update_fork_choice(&mut self, root: &Hash) {
        if self.get_best_hash(self.root_height) != Some(*root) {
            self.move_root(root);
        }
        let Some(stale_height) = self.stale_height.take() else { return };
        let mut height = stale_height.max(self.root_height);
        while let Some(child) = self.get_best_block(height).and_then(|block| self.find_best_child(block)) {
            if !self.is_on_best_chain(child) {
                self.replace_best_block(child.hash());
            }
            height += 1;
        }
    }

    fn move_root(&mut self, root: &Hash) {
        let root = &self.blocks[root];
        let side_blocks = self.list_ancestors(root).take_while(|block| !self.is_on_best_chain(block));
        let path: Vec<Hash> = side_blocks.map(TreeBlock::hash).collect();
        self.root_height = root.height();
        path.into_iter().rev().for_each(|hash| self.replace_best_block(hash));
        self.mark_stale(self.root_height);
    }

    /// Returns the child that the fork choice steps to from `block`.
    pub fn find_best_child<'a>(&'a self, block: &'a TreeBlock) -> Option<&'a TreeBlock> {
        self.list_children(block).filter(|child| child.validated_at.is_some() && !child.is_held_out).max_by_key(
            |child| {
                (self.get_support(child), Reverse((child.block.body().votes.first().map(Vote::hash), child.hash())))
            },
        )
    }

    /// Ends the best chain at `hash`, whose parent is on it.
    fn replace_best_block(&mut self, hash: Hash) {
        let (height, support) = (self.blocks[&hash].height(), self.blocks[&hash].side_support);
        assert!(height > self.final_height, "block {hash} at height {height} conflicts with a final block");
        for entry in self.best_chain.split_off((height - self.base_height) as usize) {
            self.get_block_mut(&entry.hash).side_support = self.total_support - entry.outside_work;
        }
        self.best_chain.push_back(BestChainEntry { hash, outside_work: self.total_support - support });
    }

    /// Makes a validated descendant of the final block final, and keeps `retained_heights` of its ancestors with their
    /// side branches. Returns the removed blocks.
    pub fn finalize_block(&mut self, hash: &Hash, retained_heights: u64) -> Vec<Hash> {
        if !self.is_ancestor(hash, &self.root().hash()) {
            self.move_root(hash);
        }
        let mut stack = vec![self.final_block().hash()];
        while let Some(passed) = stack.pop() {
            let block = self.get_block_mut(&passed);
            block.extends_final_block = false;
            stack.extend(block.children.iter().filter(|child| *child != hash));
        }
        self.final_height = self.blocks[hash].height();
        let mut removed = Vec::new();
        while self.final_height - self.base_height > retained_heights {
            let mut stack = Vec::from_iter(self.best_chain.pop_front().map(|entry| entry.hash));
            self.base_height += 1;
            while let Some(block) = stack.pop().and_then(|hash| self.blocks.remove(&hash)) {
                stack.extend(block.children.iter().filter(|child| **child != self.best_chain[0].hash));
                block.absent_children.iter().for_each(|child| drop(self.absent_blocks.remove(child)));
                removed.push(block.hash());
            }
        }
        removed
    }

    /// Removes a block that is off the best chain, and has neither votes nor children.
    pub fn evict_leaf(&mut self, hash: &Hash) {
        let block = self.blocks.remove(hash).expect("the tree holds the block");
        self.get_block_mut(&block.parent()).children.retain(|child| child != hash);
        block.absent_children.iter().for_each(|child| drop(self.absent_blocks.remove(child)));
    }

    /// Frees the votes on the block. They still count, and their duplicates are still recognized.
    pub fn release_votes(&mut self, hash: &Hash) {
        let block = self.get_block_mut(hash);
        block.votes = Vec::new();
        block.vote_times.shrink_to_fit();
    }
}
