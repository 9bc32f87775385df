//! The recent blocks with their votes, and the choice of the tip (rule C2).

use std::{cmp::Reverse, collections::BTreeMap, iter, ops::RangeBounds, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, Hash, PeerId, Vote};

use crate::{chain::ChainState, vote_bound::BlockBound};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Header and body are valid.
    Received,
    /// The payload was requested at this time.
    Requested(Duration),
    /// The payload is invalid. The block stays in the tree, so that it is not checked again.
    Invalid,
    Validated,
    /// The block was validated and had a certificate at this time.
    Prepared(Duration),
}

pub struct TreeBlock {
    pub block: Arc<Block>,
    pub epoch: u64,
    pub state: ChainState,
    pub stage: Stage,
    pub(crate) source: PeerId,
    pub(crate) is_relayed: bool,
    /// Whether this engine has signed a prepare on the block.
    pub(crate) is_signed: bool,
    /// Whether an effect has written the block to the disk.
    pub(crate) is_persisted: bool,
    /// The time from the request of the payload to its validation.
    pub(crate) payload_duration: Duration,
    pub(crate) bound: BlockBound,
    /// When the block arrived, if it had expired votes (rule C7).
    pub(crate) expired_time: Option<Duration>,
    /// When this node first saw that the ledger time of the block lags (rule T3).
    pub(crate) stale_time: Option<Duration>,
    votes: Vec<Vote>,
    fingerprints: HashSet<u64>,
}

impl TreeBlock {
    pub(crate) fn new(block: Arc<Block>, epoch: u64, state: ChainState, source: PeerId, bound: BlockBound) -> Self {
        Self {
            block,
            epoch,
            state,
            stage: Stage::Received,
            source,
            is_relayed: false,
            is_signed: false,
            is_persisted: false,
            payload_duration: Duration::ZERO,
            bound,
            expired_time: None,
            stale_time: None,
            votes: Vec::new(),
            fingerprints: HashSet::default(),
        }
    }

    pub fn hash(&self) -> Hash {
        self.block.hash()
    }

    pub fn height(&self) -> u64 {
        self.block.height()
    }

    /// Returns the verified votes on this block, in the order of their arrival.
    pub fn votes(&self) -> &[Vote] {
        &self.votes
    }

    pub(crate) fn has_vote(&self, vote: &Vote) -> bool {
        self.fingerprints.contains(&vote.get_fingerprint())
    }

    pub fn has_transactions(&self) -> bool {
        self.block.header().payload.transaction_count > 0
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.stage, Stage::Validated | Stage::Prepared(_))
    }

    pub fn get_prepare_time(&self) -> Option<Duration> {
        if let Stage::Prepared(time) = self.stage { Some(time) } else { None }
    }

    /// Adds a verified vote, and returns whether it is new.
    pub(crate) fn insert_vote(&mut self, vote: Vote, is_own: bool) -> bool {
        let is_new = self.fingerprints.insert(vote.get_fingerprint());
        if is_new {
            self.votes.push(vote);
            self.bound.other_vote_count += u32::from(!is_own);
        }
        is_new
    }
}

/// `stored` is an ancestor of `committed`, and `committed` of `tip`. They may be equal.
pub struct BlockTree {
    blocks: HashMap<Hash, TreeBlock>,
    /// In the order of arrival.
    hashes_by_height: BTreeMap<u64, Vec<Hash>>,
    stored: Hash,
    committed: Hash,
    tip: Hash,
}

impl BlockTree {
    pub(crate) fn new(first_block: TreeBlock) -> Self {
        let hash = first_block.hash();
        let mut tree = Self {
            blocks: HashMap::default(),
            hashes_by_height: BTreeMap::new(),
            stored: hash,
            committed: hash,
            tip: hash,
        };
        tree.insert_block(first_block);
        tree
    }

    /// Returns the highest block that the driver's store and ledger have adopted.
    pub fn stored(&self) -> &TreeBlock {
        &self.blocks[&self.stored]
    }

    /// Returns the highest prepared block that a commit certificate covers.
    pub fn committed(&self) -> &TreeBlock {
        &self.blocks[&self.committed]
    }

    pub fn tip(&self) -> &TreeBlock {
        &self.blocks[&self.tip]
    }

    pub fn find_block(&self, hash: &Hash) -> Option<&TreeBlock> {
        self.blocks.get(hash)
    }

    pub(crate) fn find_block_mut(&mut self, hash: &Hash) -> Option<&mut TreeBlock> {
        self.blocks.get_mut(hash)
    }

    /// Like [`Self::find_block_mut`], for a hash that the caller has just read from the tree.
    pub(crate) fn get_block_mut(&mut self, hash: &Hash) -> &mut TreeBlock {
        self.blocks.get_mut(hash).expect("the tree holds the block")
    }

    /// Returns the blocks at `heights`, by ascending height.
    pub fn list_blocks(&self, heights: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = &TreeBlock> {
        self.hashes_by_height.range(heights).flat_map(|(_, hashes)| hashes).map(|hash| &self.blocks[hash])
    }

    /// Returns the block `hash` and its retained ancestors, by descending height.
    pub fn list_ancestors(&self, hash: Hash) -> impl Iterator<Item = &TreeBlock> {
        iter::successors(self.blocks.get(&hash), |child| self.blocks.get(&child.block.parent()))
    }

    /// Returns whether the block `hash` is `ancestor` or descends from it.
    pub fn is_descendant(&self, hash: Hash, ancestor: &TreeBlock) -> bool {
        let found = self.list_ancestors(hash).find(|block| block.height() <= ancestor.height());
        found.is_some_and(|block| block.hash() == ancestor.hash())
    }

    /// Returns the lowest height at which the chains of two blocks differ, if the tree holds their common ancestor.
    pub(crate) fn find_fork_height(&self, first: Hash, second: Hash) -> Option<u64> {
        self.list_ancestors(first).find(|block| self.is_descendant(second, block)).map(|block| block.height() + 1)
    }

    pub(crate) fn insert_block(&mut self, block: TreeBlock) {
        self.hashes_by_height.entry(block.height()).or_default().push(block.hash());
        self.blocks.insert(block.hash(), block);
    }

    /// Removes the block `hash` and its descendants, and returns their hashes.
    pub(crate) fn remove_subtree(&mut self, hash: Hash) -> Vec<Hash> {
        let Some(block) = self.blocks.get(&hash) else { return Vec::new() };
        let mut removed = Vec::new();
        for (_, hashes) in self.hashes_by_height.range_mut(block.height()..) {
            hashes.retain(|other| {
                let is_removed = *other == hash || removed.contains(&self.blocks[other].block.parent());
                removed.extend(is_removed.then_some(*other));
                !is_removed
            });
        }
        removed.iter().for_each(|hash| drop(self.blocks.remove(hash)));
        removed
    }

    pub(crate) fn set_committed(&mut self, hash: Hash) {
        (self.committed, self.tip) = (hash, hash);
    }

    /// Moves `stored` to the committed block `hash`, and removes the blocks over `retained_heights` below it.
    pub(crate) fn set_stored(&mut self, hash: Hash, retained_heights: u64) {
        self.stored = hash;
        let retained = self.hashes_by_height.split_off(&self.stored().height().saturating_sub(retained_heights));
        for hash in std::mem::replace(&mut self.hashes_by_height, retained).values().flatten() {
            self.blocks.remove(hash);
        }
    }

    pub fn get_lowest_height(&self) -> u64 {
        *self.hashes_by_height.keys().next().expect("the tree holds its stored block")
    }

    /// Rule C2.
    pub(crate) fn update_tip(&mut self, epoch: u64) {
        let committed = self.committed();
        let prepared = self
            .list_blocks(committed.height() + 1..)
            .filter(|block| block.epoch == epoch && block.get_prepare_time().is_some());
        let mut candidates: Vec<_> = prepared.collect();
        candidates.sort_unstable_by_key(|block| (block.height(), block.votes.len(), Reverse(block.hash())));
        let mut hashes = candidates.iter().rev().map(|block| block.hash());
        self.tip = hashes.find(|hash| self.is_descendant(*hash, committed)).unwrap_or(self.committed);
    }
}
