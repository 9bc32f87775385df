//! Blocks that the tree knows by their header alone.
//!
//! A leader can give each node its own variant of a block, and no node admits them all. Both failure bounds need every
//! honest vote to count everywhere, so a header takes the place of a refused block, and travels with the first vote on
//! it. Such votes are relayed, support the block's ancestors, and become late votes. See `journal/bound-review.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use nilvara_types::{BlockHeader, ConsensusMessage, Hash, PeerId, Vote};

use super::Chain;
use crate::Effect;

const MAX_HEADERS_PER_PEER: usize = 256;

/// Each peer's latest headers that lack a vote or a parent.
#[derive(Debug, Default)]
pub(super) struct PendingHeaders(BTreeMap<PeerId, VecDeque<(Hash, BlockHeader)>>);

impl PendingHeaders {
    fn insert_header(&mut self, source: PeerId, hash: Hash, header: BlockHeader) {
        let headers = self.0.entry(source).or_default();
        headers.truncate(MAX_HEADERS_PER_PEER - 1);
        headers.push_front((hash, header));
    }

    fn list_headers(&self) -> impl Iterator<Item = (PeerId, &Hash, &BlockHeader)> {
        self.0.iter().flat_map(|(peer, headers)| headers.iter().map(|(hash, header)| (*peer, hash, header)))
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    pub fn remove_below(&mut self, height: u64) {
        self.0.values_mut().for_each(|headers| headers.retain(|(_, header)| header.height >= height));
    }
}

impl Chain {
    /// Handles a `Header` message, or the header of a refused block.
    pub(crate) fn handle_header(&mut self, now: Duration, header: &BlockHeader, source: PeerId) {
        let hash = header.compute_hash();
        let has_vote = self.orphans.count_votes(&hash, header.vote_work) > 0;
        if self.tree.get_vote_parent(&hash).is_none() && !(has_vote && self.insert_absent_block(now, header, source)) {
            self.pending_headers.insert_header(source, hash, header.clone());
        }
    }

    /// Adds the block that `vote` names, if its header is pending. Returns whether it did.
    pub(super) fn resolve_vote_parent(&mut self, now: Duration, vote: &Vote) -> bool {
        let mut headers = self.pending_headers.list_headers();
        let found = headers.find(|(_, hash, header)| **hash == vote.parent() && vote.meets_work(header.vote_work));
        let found = found.map(|(peer, _, header)| (peer, header.clone()));
        drop(headers);
        found.is_some_and(|(peer, header)| self.insert_absent_block(now, &header, peer))
    }

    /// Adds the children of the new block `parent` whose headers are pending and have votes.
    pub(super) fn adopt_pending_headers(&mut self, now: Duration, parent: &Hash) {
        let headers = self.pending_headers.list_headers().filter(|(_, hash, header)| {
            header.parent == *parent && self.orphans.count_votes(hash, header.vote_work) > 0
        });
        for (peer, header) in Vec::from_iter(headers.map(|(peer, _, header)| (peer, header.clone()))) {
            self.insert_absent_block(now, &header, peer);
        }
    }

    /// Adds and relays a new header that has a vote, if it fits a recent block. Returns whether it did. The other
    /// fields are not verified: a vote on a forged header costs as much, and counts the same, as a vote on its parent.
    pub(super) fn insert_absent_block(&mut self, now: Duration, header: &BlockHeader, source: PeerId) -> bool {
        let hash = header.compute_hash();
        let expected = self.states.get(&header.parent).map(|state| (state.height() + 1, state.get_child_vote_work()));
        if expected != Some((header.height, header.vote_work))
            || self.is_far_below_tip(header.height)
            || self.tree.get_vote_parent(&hash).is_some()
        {
            return false;
        }
        self.tree.insert_absent_block(header.clone(), now);
        let message = ConsensusMessage::Header(Box::new(header.clone()));
        self.effects.push(Effect::Broadcast { message, source: Some(source) });
        for (vote, peer) in self.orphans.take_votes(&hash) {
            self.handle_vote(now, vote, Some(peer));
        }
        true
    }

    /// Makes `vote` an orphan too, which causes a request, if its absent block now has enough votes for admission.
    pub(super) fn request_absent_block(&mut self, now: Duration, vote: Vote, source: Option<PeerId>) {
        if let Some(block) = self.tree.get_absent_block(&vote.parent())
            && block.vote_times().len() >= self.count_required_votes(block.block().header(), usize::MAX)
        {
            self.insert_orphan_vote(now, vote, source);
        }
    }
}
