//! Admits blocks to the tree: from peers, from this node's proposals, and from the store.

use std::sync::Arc;

use nilvara_types::{Block, Certificate, Hash, PeerId};

use super::Consensus;
use crate::{
    Conflict, Effect, LOCAL_PEER, PayloadVerdict, Stage, TreeBlock,
    chain::{BlockError, check_format, check_transition},
};

/// Two blocks with transactions, or two without, prove that their leader equivocates (rule L4).
const MAX_BLOCKS_PER_LEADER: usize = 2;
/// The limit on one peer's blocks that are neither due nor certified. Its oldest is evicted.
const MAX_WAITING_BLOCKS_PER_PEER: usize = 16;

impl Consensus {
    pub(super) fn is_certified(&self, block: &Block) -> bool {
        self.chain.pool.is_certified(block.get_epoch(self.parameters().epoch_length), block.height(), block.hash())
            || self.recovery.is_target(block.hash())
    }

    /// Returns whether `block` is new and can still be prepared or committed.
    fn is_useful_block(&self, source: PeerId, block: &Block) -> bool {
        let (height, epoch) = (block.height(), self.epoch());
        let has_transactions = block.header().payload.transaction_count > 0;
        let is_same_leader = |other: &&TreeBlock| {
            (other.epoch, other.block.header().leader, other.has_transactions())
                == (epoch, block.header().leader, has_transactions)
        };
        let is_candidate = || {
            height > self.chain.tree.tip().height()
                && self.chain.tree.list_blocks(height..=height).filter(is_same_leader).count() < MAX_BLOCKS_PER_LEADER
        };
        self.chain.tree.find_block(&block.hash()).is_none()
            && !self.chain.orphans.contains_block(height, block.hash())
            && block.get_epoch(self.parameters().epoch_length) == epoch
            && height > self.chain.tree.committed().height()
            && (source == LOCAL_PEER || self.is_certified(block) || is_candidate())
    }

    pub(super) fn receive_block(&mut self, source: PeerId, block: Arc<Block>) {
        if self.lacks_block_version() || !self.is_useful_block(source, &block) {
            return;
        }
        if let Err(error) = check_format(self.parameters(), &*self.keyring, &block) {
            return self.penalize_peer(source, error);
        }
        for certificate in &block.body().certificates {
            if !self.verify_certificate(source, certificate) {
                return;
            }
            self.record_certificate(source, certificate);
        }
        if self.chain.tree.find_block(&block.parent()).is_some() {
            self.connect_blocks(vec![(source, block)]);
        } else if source == LOCAL_PEER || self.is_certified(&block) || !block.body().certificates.is_empty() {
            self.chain.orphans.insert_block(source, block);
            self.chain.evict_waiting_blocks(source, MAX_WAITING_BLOCKS_PER_PEER);
        }
    }

    /// Adds well-formed blocks whose parents are in the tree, and then their orphans.
    fn connect_blocks(&mut self, mut blocks: Vec<(PeerId, Arc<Block>)>) {
        while let Some((source, block)) = blocks.pop() {
            let parent = self.chain.tree.find_block(&block.parent());
            let is_in_epoch = |parent: &TreeBlock| {
                parent.epoch == self.epoch() || self.chain.pool.has_boundary(self.epoch(), parent.hash())
            };
            if !self.is_useful_block(source, &block)
                || !parent.is_some_and(is_in_epoch)
                || !self.has_due_recoveries(&block)
            {
                continue;
            }
            // Peers may never get an uncertified block, so its new votes are relayed by themselves.
            let relays_votes = source != LOCAL_PEER && !self.is_certified(&block);
            match self.verify_operations(&block).and_then(|()| self.insert_block(source, &block, relays_votes)) {
                Ok(()) => blocks.extend(self.chain.orphans.take_children(&block)),
                Err(error) => self.penalize_peer(source, error),
            }
            self.chain.evict_waiting_blocks(source, MAX_WAITING_BLOCKS_PER_PEER);
        }
    }

    /// Checks `block` against the state after its parent, and adds it and its votes to the tree.
    pub(super) fn insert_block(
        &mut self,
        source: PeerId,
        block: &Arc<Block>,
        relays_votes: bool,
    ) -> Result<(), BlockError> {
        let parent = self.chain.tree.find_block(&block.parent()).expect("the tree holds the parent");
        let state = check_transition(&self.genesis, &parent.state, block)?;
        let bound = self.finality.votes.create_bound(block, &parent.bound, self.find_signer_index());
        let epoch = block.get_epoch(self.parameters().epoch_length);
        let mut entry = TreeBlock::new(&self.genesis.parameters, block.clone(), epoch, state, source, bound);
        // A block that arrives before the node resumes must not evade rule C7.
        if source != LOCAL_PEER && !self.signer.rules.is_resumed() && block.height() > self.chain.tree.tip().height() {
            self.chain.vote_expiry.record_resumption(self.now.wall_ms, &self.chain.tree, parent);
        }
        let is_expired = source != LOCAL_PEER
            && self.chain.vote_expiry.has_expired_votes(self.parameters(), &self.chain.tree, block);
        entry.arrival_time = self.now.monotonic;
        entry.expired_time = is_expired.then_some(self.now.monotonic);
        self.chain.tree.insert_block(entry);
        self.mark_stale_blocks(u64::MAX);
        for &vote in block.body().votes.iter().chain(&block.body().late_votes) {
            // A vote on an uncle is valid at the work of the ancestor of its height, which may be lower.
            match self.chain.tree.find_votes(&vote.parent()).filter(|votes| vote.meets_work(votes.work)) {
                Some(_) if relays_votes => self.receive_vote(source, vote),
                Some(_) => drop(self.chain.tree.insert_vote(vote, vote.miner() == self.miner)),
                None => {}
            }
        }
        self.inbox.release_deferred();
        Ok(())
    }

    pub(super) fn record_verdict(&mut self, hash: Hash, verdict: PayloadVerdict) {
        let Some(block) = self.chain.tree.find_block_mut(&hash) else { return };
        let Stage::Requested(request_time) = block.stage else { return };
        match verdict {
            PayloadVerdict::Valid => {
                (block.stage, block.payload_duration) = (Stage::Validated, self.now.monotonic - request_time)
            }
            PayloadVerdict::Invalid => block.stage = Stage::Invalid,
        }
    }

    /// Moves the stored block to the last of `blocks`, which the driver has stored.
    pub(super) fn adopt_committed_blocks(&mut self, blocks: Vec<Arc<Block>>, certificate: Option<Certificate>) {
        let (stored_height, committed_height) =
            (self.chain.tree.stored().height(), self.chain.tree.committed().height());
        for block in blocks.iter().filter(|block| block.height() > stored_height) {
            if self.finality.conflict.is_some() || self.lacks_block_version() {
                return;
            }
            if !self.adopt_committed_block(block, certificate.as_ref()) {
                // A quorum has committed a rival or an invalid block. The evidence is the nearest certificates.
                let certificate = certificate.as_ref().or(block.body().certificates.first());
                let certificate = certificate.expect("a block from sync has a certificate");
                let own_certificate = self.list_latest_commits().pop().unwrap_or_else(|| certificate.clone());
                let height = if block.parent() == self.chain.tree.stored().hash() {
                    block.height()
                } else {
                    self.get_lowest_fork_height(certificate)
                };
                return self
                    .halt_finality(Conflict { evidence: Box::new([own_certificate, certificate.clone()]), height });
            }
        }
        if let Some(certificate) = &certificate {
            self.store_certificate(certificate);
        }
        let stored = self.chain.tree.stored().block.clone();
        if stored.height() > stored_height {
            self.finality.catch_up_height = self.finality.catch_up_height.map(|height| height.max(stored.height()));
        }
        if stored.height() > committed_height {
            self.out_of_sync_time = self.now.monotonic;
            self.start_hold();
            let children = self.chain.orphans.take_children(&stored);
            self.connect_blocks(children);
        }
    }

    /// Returns whether `block` is valid and agrees with the committed chain. `commit` proves it or a descendant.
    fn adopt_committed_block(&mut self, block: &Arc<Block>, commit: Option<&Certificate>) -> bool {
        let hash = block.hash();
        if block.parent() != self.chain.tree.stored().hash()
            || !self.adopt_recoveries(block)
            || (self.chain.tree.find_block(&hash).is_none() && self.insert_block(LOCAL_PEER, block, false).is_err())
        {
            return false;
        }
        let entry = self.chain.tree.get_block_mut(&hash);
        entry.stage = Stage::Prepared(entry.get_prepare_time().unwrap_or(self.now.monotonic));
        if block.height() > self.chain.tree.committed().height() {
            self.chain.tree.set_committed(hash);
        } else if !self
            .chain
            .tree
            .list_ancestors(self.chain.tree.committed().hash())
            .any(|ancestor| ancestor.hash() == hash)
        {
            return false;
        }
        for certificate in block.body().certificates.iter().filter(|_| !block.has_pruned_signatures()) {
            self.store_certificate(certificate);
        }
        if block.height() == self.chain.pool.checkpoint().get_end_height() {
            self.enter_next_epoch(commit.filter(|commit| commit.statement.epoch == self.epoch()));
        }
        self.advance_stored_block(hash);
        true
    }

    /// Moves the stored block to its child `hash`.
    pub(super) fn advance_stored_block(&mut self, hash: Hash) {
        self.chain.tree.get_block_mut(&hash).is_persisted = true;
        self.chain.tree.set_stored(hash, self.parameters().late_vote_heights);
        if hash == self.finality.hash {
            self.update_vote_basis();
        }
        let stored = self.chain.tree.stored();
        if self.parameters().is_snapshot_height(stored.height()) {
            let chain_state = stored.state.encode_snapshot(self.parameters());
            self.effects.push(Effect::Snapshot(crate::ChainSnapshot { block: stored.block.clone(), chain_state }));
        }
    }
}
