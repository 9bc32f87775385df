//! Builds valid blocks from the votes in the tree.

use std::{sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use nilvara_types::{
    BLOCK_VERSION, Block, BlockBody, BlockHeader, Certificate, Hash, PayloadCommitment, PublicKey, Vote,
};

use super::{
    BlockError, Chain,
    validation::{MAX_UNCLE_COUNT, compute_median_timestamp, get_late_vote_limit},
};
use crate::TreeBlock;

impl Chain {
    /// Returns the blocks whose votes a child of `parent` may include, by ascending height.
    pub(super) fn list_vote_parents(&self, parent: &Hash) -> Vec<&TreeBlock> {
        let Some((parent, state)) = self.tree.get_block(parent).zip(self.states.get(parent)) else { return Vec::new() };
        let oldest = self.tree.list_ancestors(parent).take(self.parameters().late_vote_heights as usize).last();
        let (mut blocks, mut index) = (Vec::from_iter(oldest), 0);
        while let Some(&block) = blocks.get(index).filter(|block| block.height() < parent.height()) {
            blocks.extend(self.tree.list_children(block).chain(self.tree.list_absent_children(block)).filter(
                |child| {
                    state.has_ancestor(child.height(), &child.hash())
                        || (!child.vote_times().is_empty()
                            && state.check_uncle_work(child.block().header(), block.vote_work()).is_ok())
                },
            ));
            index += 1;
        }
        blocks
    }

    /// Returns the votes on `parent` that had arrived by `arrived_by`, and that the chain ending at `end` lacks.
    pub(super) fn list_votes_outside_chain<'a>(
        &'a self,
        end: &Hash,
        parent: &'a TreeBlock,
        arrived_by: Duration,
    ) -> impl Iterator<Item = &'a Vote> + use<'a> {
        let included = self.states[end].find_included_votes(&parent.hash());
        let is_complete = included.count_votes() == parent.vote_times().len();
        let votes = if is_complete { &[] } else { parent.list_votes_arrived_by(arrived_by) };
        votes.iter().filter(move |vote| !included.contains_vote(vote))
    }

    /// Returns the known votes that a child of `parent` may include, as quorum votes or as late votes.
    pub fn list_includable_votes(&self, parent: &Hash) -> Vec<Vote> {
        let blocks = self.list_vote_parents(parent).into_iter();
        blocks.flat_map(|block| self.list_votes_outside_chain(parent, block, Duration::MAX)).copied().collect()
    }

    /// Returns whether a child of `parent` may carry `certificate`, provided that its signatures are valid.
    pub fn can_include_certificate(&self, parent: &Hash, certificate: &Certificate) -> bool {
        self.states.get(parent).is_some_and(|state| state.check_statement(&certificate.statement).is_ok())
    }

    /// Returns a body without certificates for a child of `parent`, from those of `votes` that it may include. The
    /// quorum starts at this node's smallest vote on `parent`, and the other votes are late votes up to their limit:
    /// first those on the last two heights, then the oldest. Returns `None` if there is no such quorum.
    pub fn assemble_body(&self, parent: &Hash, votes: Vec<Vote>) -> Option<BlockBody> {
        self.assemble_body_for_leader(self.own_key, parent, votes)
    }

    /// Like [`Self::assemble_body`], with a quorum that starts at a vote of `leader`.
    pub fn assemble_body_for_leader(
        &self,
        leader: PublicKey,
        parent: &Hash,
        mut votes: Vec<Vote>,
    ) -> Option<BlockBody> {
        let state = self.states.get(parent)?;
        let vote_parents = self.list_vote_parents(parent);
        let by_hash: HashMap<_, _> = vote_parents
            .iter()
            .map(|block| (block.hash(), (block, state.find_included_votes(&block.hash()))))
            .collect();
        votes.retain(|vote| {
            let entry = by_hash.get(&vote.parent());
            entry.is_some_and(|(block, included)| vote.meets_work(block.vote_work()) && !included.contains_vote(vote))
        });
        votes.sort_by_cached_key(|vote| (vote.hash().get_prefix(), vote.hash()));
        votes.dedup_by_key(|vote| vote.hash());

        let leader_index = votes.iter().position(|vote| vote.miner() == leader && vote.parent() == *parent)?;
        let on_parent = votes.extract_if(leader_index.., |vote| vote.parent() == *parent);
        let quorum: Vec<Vote> = on_parent.take(self.quorum_size()).collect();
        if quorum.len() < self.quorum_size() {
            return None;
        }
        let late_vote_limit = get_late_vote_limit(self.parameters());
        if votes.len() > late_vote_limit {
            // Confirmation needs each node's recent votes as anchors, so a backlog must not displace them. See
            // `journal/partition-recovery.md`.
            votes.sort_by_cached_key(|vote| {
                let height = by_hash[&vote.parent()].0.height();
                (height + 1 < state.height(), height)
            });
            votes.truncate(late_vote_limit);
            votes.sort_unstable_by_key(Vote::hash);
        }

        let mut referenced: HashSet<Hash> = votes.iter().map(Vote::parent).collect();
        let mut uncle_headers = Vec::new();
        for block in vote_parents.iter().rev() {
            if referenced.contains(&block.hash()) && !state.has_ancestor(block.height(), &block.hash()) {
                referenced.insert(block.parent());
                uncle_headers.push(block.block().header().clone());
            }
        }
        uncle_headers.reverse();
        if uncle_headers.len() > MAX_UNCLE_COUNT {
            let excess: HashSet<Hash> =
                uncle_headers.drain(MAX_UNCLE_COUNT..).map(|uncle| uncle.compute_hash()).collect();
            votes.retain(|vote| !excess.contains(&vote.parent()));
        }
        votes.shrink_to_fit();
        Some(BlockBody { votes: quorum, late_votes: votes, uncle_headers, certificates: Vec::new() })
    }

    /// Returns a child of `parent` with `body` and `payload`, signed with this node's key. It is not added to the tree.
    pub fn assemble_block(
        &self,
        parent: &Hash,
        body: BlockBody,
        payload: PayloadCommitment,
    ) -> Result<Arc<Block>, BlockError> {
        let parent_state = self.states.get(parent).ok_or(BlockError::UnknownParent(*parent))?;
        if body.votes.len() != self.quorum_size() {
            return Err(BlockError::QuorumSize { count: body.votes.len(), expected: self.quorum_size() });
        }
        let timestamp_ms = compute_median_timestamp(&body.votes);
        let state = parent_state.apply_body(&self.genesis, &body)?;
        let header = BlockHeader {
            version: BLOCK_VERSION,
            height: state.height(),
            parent: *parent,
            timestamp_ms,
            vote_work: parent_state.get_child_vote_work(),
            leader: self.own_key,
            body_hash: body.compute_hash(),
            payload,
            chain_state_hash: state.compute_snapshot_hash(self.parameters()),
            next_table_hash: state.compute_next_table_hash(self.parameters()),
        };
        let signature = self.keyring.sign(&header.compute_signing_hash());
        Ok(Arc::new(Block::new(header, body, signature).expect("body_hash was computed from this body")))
    }
}
