//! The recent blocks with their votes, and the choice of the tip (rule C2).

use std::{cmp::Reverse, collections::BTreeMap, iter, ops::RangeBounds, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, Hash, LEDGER_TIME_BLOCK_VERSION, Parameters, PeerId, Vote, Work};

use crate::{chain::ChainState, finality::vote_bound::BlockBound};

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

/// The verified votes on one block.
pub(crate) struct VoteSet {
    pub height: u64,
    pub work: Work,
    /// How many of them the quorums of descendants need (rule C1).
    pub quorum_count: usize,
    /// In the order of their arrival.
    votes: Vec<Vote>,
    fingerprints: HashSet<u64>,
}

impl VoteSet {
    fn new(height: u64, work: Work, quorum_count: usize) -> Self {
        Self { height, work, quorum_count, votes: Vec::new(), fingerprints: HashSet::default() }
    }

    pub fn votes(&self) -> &[Vote] {
        &self.votes
    }

    pub fn contains_vote(&self, vote: &Vote) -> bool {
        self.fingerprints.contains(&vote.get_fingerprint())
    }

    fn insert_vote(&mut self, vote: Vote) -> bool {
        let is_new = self.fingerprints.insert(vote.get_fingerprint());
        self.votes.extend(is_new.then_some(vote));
        is_new
    }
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
    /// When the engine inserted the block.
    pub arrival_time: Duration,
    /// The time from the request of the payload to its validation.
    pub(crate) payload_duration: Duration,
    pub(crate) bound: BlockBound,
    /// When the block arrived, if it had expired votes (rule C7).
    pub(crate) expired_time: Option<Duration>,
    /// Whether this node has been able to prove that the ledger time of the block lags (rule T3).
    pub(crate) is_stale: bool,
    votes: VoteSet,
}

impl TreeBlock {
    pub(crate) fn new(
        parameters: &Parameters,
        block: Arc<Block>,
        epoch: u64,
        state: ChainState,
        source: PeerId,
        bound: BlockBound,
    ) -> Self {
        let has_two_quorums = parameters.has_pipelined_votes() && block.header().version < LEDGER_TIME_BLOCK_VERSION;
        // The grandchild can be in the next epoch, with another `k`.
        let epochs = [epoch, (block.height() + 1) / parameters.epoch_length];
        let [own_size, next_size] =
            epochs.map(|epoch| state.get_schedules().get_parameters(parameters, epoch).votes_per_block);
        let quorum_count = own_size.max(next_size) as usize * (1 + usize::from(has_two_quorums));
        Self {
            votes: VoteSet::new(block.height(), block.header().vote_work, quorum_count),
            block,
            epoch,
            state,
            stage: Stage::Received,
            source,
            is_relayed: false,
            is_signed: false,
            is_persisted: false,
            arrival_time: Duration::ZERO,
            payload_duration: Duration::ZERO,
            bound,
            expired_time: None,
            is_stale: false,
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
        self.votes.votes()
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
}

/// `stored` is an ancestor of `committed`, and `committed` of `tip`. They may be equal.
pub struct BlockTree {
    blocks: HashMap<Hash, TreeBlock>,
    /// In the order of arrival.
    hashes_by_height: BTreeMap<u64, Vec<Hash>>,
    /// The hash of the parent of the first block and the votes on it, while a child of that block can need them. The tree
    /// starts at a snapshot, which lacks that parent.
    root_parent: Option<(Hash, VoteSet)>,
    stored: Hash,
    committed: Hash,
    tip: Hash,
}

impl BlockTree {
    pub(crate) fn new(parameters: &Parameters, first_block: TreeBlock) -> Self {
        let epoch = first_block.height() / parameters.epoch_length;
        let parameters = &first_block.state.get_schedules().get_parameters(parameters, epoch);
        let (hash, quorum) = (first_block.hash(), first_block.state.get_quorum_block(parameters));
        let root_parent = (quorum.hash != hash)
            .then(|| (quorum.hash, VoteSet::new(quorum.height, quorum.vote_work, quorum.required_count)));
        let mut tree = Self {
            blocks: HashMap::default(),
            hashes_by_height: BTreeMap::new(),
            root_parent,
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

    /// Returns the votes on the block `hash`, if this node accepts any.
    pub(crate) fn find_votes(&self, hash: &Hash) -> Option<&VoteSet> {
        let find_root_parent = || self.root_parent.as_ref().filter(|entry| entry.0 == *hash).map(|entry| &entry.1);
        self.blocks.get(hash).map(|block| &block.votes).or_else(find_root_parent)
    }

    /// Returns the verified votes on the block `hash`, in the order of their arrival.
    pub fn list_votes(&self, hash: &Hash) -> &[Vote] {
        self.find_votes(hash).map_or(&[], VoteSet::votes)
    }

    /// Adds a verified vote, and returns whether it is new and has a known parent.
    pub(crate) fn insert_vote(&mut self, vote: Vote, is_own: bool) -> bool {
        let Some(parent) = self.blocks.get_mut(&vote.parent()) else {
            let root_parent = self.root_parent.as_mut().filter(|entry| entry.0 == vote.parent());
            return root_parent.is_some_and(|entry| entry.1.insert_vote(vote));
        };
        let is_new = parent.votes.insert_vote(vote);
        parent.bound.other_vote_count += u32::from(is_new && !is_own);
        is_new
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
        (self.stored, self.root_parent) = (hash, None);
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
        candidates.sort_unstable_by_key(|block| (block.height(), block.votes().len(), Reverse(block.hash())));
        let mut hashes = candidates.iter().rev().map(|block| block.hash());
        self.tip = hashes.find(|hash| self.is_descendant(*hash, committed)).unwrap_or(self.committed);
    }
}
