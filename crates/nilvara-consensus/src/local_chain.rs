//! The blocks, votes and certificates that this node holds, and what follows from them alone (sections C and E).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use nilvara_types::{Block, Certificate, Hash, Parameters, PeerId, PublicKey, SignerTable, Vote};

use crate::{
    BlockTree, CertificatePool, LOCAL_PEER, Stage, TreeBlock, chain::VoteSource, consensus::MAX_UNSTORED_HEIGHTS,
    orphans::Orphans, tree::VoteSet, vote_expiry::VoteExpiry,
};

/// Committed blocks further above the tip are left to the driver's sync. Sync ends near a peer's stored block, so
/// this must also cover the committed blocks that the peer has not stored.
const MAX_FETCHED_HEIGHTS: u64 = MAX_UNSTORED_HEIGHTS + 64;

pub(crate) struct LocalChain {
    pub tree: BlockTree,
    pub pool: CertificatePool,
    pub orphans: Orphans,
    pub vote_expiry: VoteExpiry,
    /// The time of the latest request of each missing block.
    block_requests: BTreeMap<Hash, Duration>,
}

impl LocalChain {
    pub fn new(tree: BlockTree, pool: CertificatePool, vote_expiry: VoteExpiry) -> Self {
        Self { tree, pool, orphans: Orphans::default(), vote_expiry, block_requests: BTreeMap::new() }
    }

    pub fn epoch(&self) -> u64 {
        self.pool.checkpoint().epoch
    }

    pub fn table(&self) -> &SignerTable {
        &self.pool.checkpoint().table
    }

    pub fn get_weight_share(&self, key: &PublicKey) -> f64 {
        let weight = self.table().find_index(key).map_or(0, |index| self.table().signers[usize::from(index)].weight);
        weight as f64 / self.table().compute_total_weight() as f64
    }

    /// Returns the epoch and the height of the tip.
    pub fn get_position(&self) -> (u64, u64) {
        (self.epoch(), self.tree.tip().height())
    }

    /// Returns the committed heights that are too far above the tip to be fetched.
    fn get_skipped_heights(&self) -> Range<u64> {
        let start = self.tree.tip().height() + MAX_FETCHED_HEIGHTS;
        start..self.pool.list_commits(self.epoch(), start).next().map_or(start, |commit| commit.statement.height)
    }

    /// Returns each certified block that this node lacks. It carries its parent's certificate, which continues the fetch.
    pub fn list_missing_blocks(&self) -> Vec<Hash> {
        if !self.get_skipped_heights().is_empty() {
            return Vec::new();
        }
        let certificates = self.pool.list_certificates(self.epoch(), self.tree.committed().height() + 1..=u64::MAX);
        let statements = certificates.map(|certificate| certificate.statement).filter(|statement| {
            self.tree.find_block(&statement.block).is_none()
                && !self.orphans.contains_block(statement.height, statement.block)
        });
        statements.map(|statement| statement.block).collect()
    }

    /// Returns `false` if the block `hash` has been requested recently.
    pub fn record_request(&mut self, now: Duration, hash: Hash) -> bool {
        let Entry::Vacant(entry) = self.block_requests.entry(hash) else { return false };
        entry.insert(now);
        true
    }

    /// Returns each commit certificate above the committed block, with the highest prepared block that it commits (rule E2).
    pub fn list_covered_blocks(&self) -> impl Iterator<Item = (&TreeBlock, &Certificate)> {
        let (committed, end_height) = (self.tree.committed(), self.pool.checkpoint().get_end_height());
        self.pool.list_commits(self.epoch(), committed.height() + 1).filter_map(move |certificate| {
            let certified = self.tree.find_block(&certificate.statement.block)?;
            // The boundary's proof needs the blocks up to the certified one on this node's disk.
            let max_height = end_height - u64::from(certified.get_prepare_time().is_none());
            let mut ancestors = self.tree.list_ancestors(certified.hash());
            let block = ancestors.find(|block| block.height() <= max_height && block.get_prepare_time().is_some())?;
            let is_match = (certified.epoch, certified.height()) == (self.epoch(), certificate.statement.height);
            (is_match && self.tree.is_descendant(block.hash(), committed)).then_some((block, certificate))
        })
    }

    /// Returns votes that contain the quorum of a child of `parent`, if this node has them.
    pub fn find_quorum_votes(&self, parameters: &Parameters, parent: &TreeBlock) -> Option<&[Vote]> {
        let quorum_block = parent.state.get_quorum_block(parameters);
        self.tree.list_votes(&quorum_block.hash).get(..quorum_block.required_count)
    }

    /// Returns the block that miners vote on, and the votes on it (rule C2).
    pub fn select_vote_parent(&self, parameters: &Parameters, tip: &TreeBlock) -> (Hash, &VoteSet) {
        let hash = match self.find_quorum_votes(parameters, tip) {
            Some(_) => tip.hash(),
            None => tip.state.get_quorum_block(parameters).hash,
        };
        (hash, self.tree.find_votes(&hash).expect("the tree has the votes on the tip and on its parent"))
    }

    /// Returns the candidates for the late votes of this node's child of `parent` (rules C3 and C7).
    pub fn list_vote_sources(&self, parent: &TreeBlock) -> Vec<VoteSource<'_>> {
        let vote_parents = self.vote_expiry.collect_vote_parents(&self.tree, parent);
        let blocks = self.tree.list_blocks(..=parent.height()).filter(|block| vote_parents.contains(&block.hash()));
        let mut sources = Vec::from_iter(blocks.map(|block| VoteSource { block: &block.block, votes: block.votes() }));
        sources.sort_by_key(|source| (source.block.height(), Reverse(source.votes.len())));
        sources
    }

    /// Marks the blocks `hashes` and their ancestors as persisted, and returns those that were not, parents first.
    pub fn take_unpersisted_blocks(&mut self, hashes: impl IntoIterator<Item = Hash>) -> Vec<Arc<Block>> {
        let mut blocks = Vec::new();
        for hash in Vec::from_iter(hashes.into_iter().filter(|hash| self.tree.is_descendant(*hash, self.tree.stored())))
        {
            let mut entry = self.tree.get_block_mut(&hash);
            while !std::mem::replace(&mut entry.is_persisted, true) {
                blocks.push(entry.block.clone());
                let parent = entry.block.parent();
                entry = self.tree.get_block_mut(&parent);
            }
        }
        blocks.sort_by_key(|block| block.height());
        blocks
    }

    /// Keeps the highest `limit` of a peer's waiting blocks in the tree, and as many of its orphans.
    pub fn evict_waiting_blocks(&mut self, source: PeerId, limit: usize) {
        let (pool, epoch) = (&self.pool, self.epoch());
        let is_evictable =
            |block: &Block| source != LOCAL_PEER && !pool.is_certified(epoch, block.height(), block.hash());
        self.orphans.evict_blocks(source, limit, is_evictable);
        let waiting = self.tree.list_blocks(self.tree.tip().height() + 1..).rev().filter(|block| {
            block.source == source && block.stage == Stage::Received && !block.is_relayed && is_evictable(&block.block)
        });
        for hash in Vec::from_iter(waiting.skip(limit).map(TreeBlock::hash)) {
            self.tree.remove_subtree(hash);
        }
    }

    pub fn prune_state(&mut self, now: Duration, request_timeout: Duration) {
        let (committed_height, mut skipped_heights) = (self.tree.committed().height(), self.get_skipped_heights());
        // Sync ends several round trips behind the network, and the newest blocks of the gossip continue from there.
        skipped_heights.end = skipped_heights.end.saturating_sub(MAX_UNSTORED_HEIGHTS);
        self.pool.prune_heights(self.tree.get_lowest_height(), &skipped_heights);
        self.orphans.retain_heights(|height| height > committed_height && !skipped_heights.contains(&(height - 1)));
        self.block_requests.retain(|_, time| now < *time + request_timeout);
    }
}
