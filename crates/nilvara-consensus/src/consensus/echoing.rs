//! Makes, relays and verifies the [echoes](crate::finality::echoes) of votes (section V).

use std::sync::Arc;

use nilvara_types::{
    ConsensusMessage, Hash, MAX_ECHO_DIGESTS, PeerId, Phase, PrepareDigest, SignerIndex, Statement, Vote, VoteEcho,
    compute_digest_hash,
};

use super::Consensus;
use crate::{LOCAL_PEER, TreeBlock, Variant, finality::vote_bound::extract_nonce};

/// Echoes are accepted on the blocks up to this many heights below the tip. Miners vote on the tip and on its parent.
pub(super) const ECHO_HEIGHTS: u64 = 3;

/// The prepares to which the nonces of the mining job commit.
pub(super) struct MinedEcho {
    statement: Statement,
    prepare_count: usize,
    digests: Vec<PrepareDigest>,
    digest_hash: Hash,
}

impl Consensus {
    fn find_prepare_statement(&self, hash: Hash) -> Option<Statement> {
        let block = self.chain.tree.find_block(&hash).filter(|block| block.epoch == self.epoch())?;
        let is_recent = block.height() + ECHO_HEIGHTS >= self.chain.tree.tip().height();
        is_recent.then(|| self.chain.pool.build_statement(block.epoch, block.height(), hash, Phase::Prepare))
    }

    /// Returns the block `hash` and those ancestors that an echo on it covers, each with the statement of its prepares.
    fn list_echoed_blocks(&self, hash: Hash) -> impl Iterator<Item = (&TreeBlock, Statement)> {
        let blocks = self.chain.tree.list_ancestors(hash).take(MAX_ECHO_DIGESTS);
        blocks.take_while(|block| block.epoch == self.epoch()).map(|block| {
            (block, self.chain.pool.build_statement(block.epoch, block.height(), block.hash(), Phase::Prepare))
        })
    }

    /// Returns digests that cover the newest prepare of each signer, unless the block `hash` commits to it already. A signer
    /// that is slower than the quorum is in no certificate, and its prepare arrives when miners have left that block.
    fn build_digests(&self, hash: Hash) -> Vec<PrepareDigest> {
        let (mut digests, mut is_covered) = (Vec::new(), vec![false; self.table().signers.len()]);
        let mut mark_signer = |index: SignerIndex| {
            is_covered.get_mut(usize::from(index)).is_some_and(|is_covered| !std::mem::replace(is_covered, true))
        };
        for (block, statement) in self.list_echoed_blocks(hash) {
            let prepares = self.chain.pool.list_signatures(statement);
            digests.push(PrepareDigest::new(prepares.iter().filter(|entry| mark_signer(entry.0))));
            let carried = block.block.body().certificates.iter().flat_map(|certificate| certificate.signatures.iter());
            carried.for_each(|entry| _ = mark_signer(entry.0));
        }
        while digests.pop_if(|digest| digest.signers.count_signers() == 0).is_some() {}
        digests
    }

    /// Commits the next votes on `parent` to the prepares that the node holds, and returns the hash of their digests.
    pub(super) fn update_mined_echo(&mut self, parent: Hash) -> Option<Hash> {
        // An echo names its miner by the signer index.
        let has_index = self.miner == self.key && self.find_signer_index().is_some();
        let is_enabled = has_index && self.options.variant != Some(Variant::NoEchoes);
        let statement = self.find_prepare_statement(parent).filter(|_| is_enabled)?;
        self.chain.pool.find_certificate(&statement)?;
        let prepare_count =
            self.list_echoed_blocks(parent).map(|entry| self.chain.pool.count_attestations(&entry.1)).sum();
        if self
            .mined_echo
            .as_ref()
            .is_none_or(|echo| (echo.statement, echo.prepare_count) != (statement, prepare_count))
        {
            let digests = self.build_digests(parent);
            self.mined_echo =
                Some(MinedEcho { statement, prepare_count, digest_hash: compute_digest_hash(&digests), digests });
        }
        self.mined_echo.as_ref().map(|echo| echo.digest_hash)
    }

    pub(super) fn publish_own_echo(&mut self, vote: &Vote, salt: u64) {
        let Some((mined, miner_index)) = self.mined_echo.as_ref().zip(self.find_signer_index()) else { return };
        let (timestamp_ms, counter) = (vote.timestamp_ms(), vote.nonce() as u8);
        let echo = VoteEcho { miner_index, timestamp_ms, salt, counter, digests: mined.digests.clone() };
        if echo.to_vote(&mined.statement, self.key) == *vote {
            self.receive_echo(LOCAL_PEER, mined.statement, Arc::new(echo));
        }
    }

    pub(super) fn receive_echo(&mut self, source: PeerId, statement: Statement, echo: Arc<VoteEcho>) {
        if self.find_prepare_statement(statement.block) != Some(statement) {
            return;
        }
        let signers = &self.table().signers;
        let work = self.chain.tree.find_block(&statement.block).map_or(0, |block| block.block.header().vote_work);
        let vote = (signers.get(usize::from(echo.miner_index)))
            .filter(|_| echo.digests.len() <= MAX_ECHO_DIGESTS)
            .filter(|_| echo.digests.iter().all(|digest| digest.signers.count_bytes() <= signers.len().div_ceil(8)))
            .map(|signer| echo.to_vote(&statement, signer.key));
        let Some(vote) = vote.filter(|vote| vote.meets_work(work)) else {
            return self.penalize_peer(source, format!("an echo on block {} has no valid vote", statement.block));
        };
        let (own_index, max_count) = (self.find_signer_index(), 2 * self.parameters().get_vote_limit());
        if self.finality.votes.echoes.insert_echo(statement, (&vote, &echo), own_index, max_count) {
            self.broadcast_message(source, ConsensusMessage::Echo(statement, echo));
        }
    }

    /// Adds the echoes whose prepares have all arrived to the bounds of their blocks.
    pub(super) fn verify_echoes(&mut self) {
        self.finality.votes.echoes.prune_heights(self.chain.tree.tip().height().saturating_sub(ECHO_HEIGHTS));
        let own_index = self.find_signer_index();
        for (statement, depth) in self.finality.votes.echoes.list_unverified() {
            let is_needed = self.find_prepare_statement(statement.block) == Some(statement)
                && self.chain.tree.find_block(&statement.block).is_some_and(|block| block.bound.vote_risk.is_none());
            if !is_needed {
                self.finality.votes.echoes.discard_unverified(&statement);
                continue;
            }
            let prepared = self.list_echoed_blocks(statement.block).nth(depth);
            let prepares = prepared.map(|entry| self.chain.pool.list_signatures(entry.1)).unwrap_or_default();
            if let Some((_, own_prepare)) = prepares.iter().find(|entry| Some(entry.0) == own_index) {
                let vote_count = self.finality.votes.echoes.verify_echoes(&statement, depth, &prepares);
                let bound = &mut self.chain.tree.get_block_mut(&statement.block).bound;
                self.finality.votes.record_echoed_votes(bound, depth, &extract_nonce(own_prepare), vote_count);
            }
        }
    }
}
