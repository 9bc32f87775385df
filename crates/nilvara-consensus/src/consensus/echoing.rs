//! Makes, relays and verifies the [echoes](crate::finality::echoes) of votes (section V).

use std::sync::Arc;

use nilvara_types::{ConsensusMessage, Hash, PeerId, Phase, PrepareDigest, Statement, Vote, VoteEcho};

use super::Consensus;
use crate::{LOCAL_PEER, Variant, finality::vote_bound::extract_nonce};

/// Echoes are accepted on the blocks up to this many heights below the tip. Miners vote on the tip and on its parent.
pub(super) const ECHO_HEIGHTS: u64 = 3;

/// The prepares to which the nonces of the mining job commit.
pub(super) struct MinedEcho {
    statement: Statement,
    prepare_count: usize,
    prepares: PrepareDigest,
    digest_hash: Hash,
}

impl Consensus {
    fn find_prepare_statement(&self, hash: Hash) -> Option<Statement> {
        let block = self.chain.tree.find_block(&hash).filter(|block| block.epoch == self.epoch())?;
        let is_recent = block.height() + ECHO_HEIGHTS >= self.chain.tree.tip().height();
        is_recent.then(|| self.chain.pool.build_statement(block.epoch, block.height(), hash, Phase::Prepare))
    }

    /// Commits the next votes on `parent` to every prepare that the node holds on it, and returns the hash of that digest.
    pub(super) fn update_mined_echo(&mut self, parent: Hash) -> Option<Hash> {
        // An echo names its miner by the signer index.
        let has_index = self.miner == self.key && self.find_signer_index().is_some();
        let is_enabled = has_index && self.options.variant != Some(Variant::NoEchoes);
        let statement = self.find_prepare_statement(parent).filter(|_| is_enabled)?;
        let prepare_count = self.chain.pool.count_attestations(&statement);
        if self
            .mined_echo
            .as_ref()
            .is_none_or(|echo| (echo.statement, echo.prepare_count) != (statement, prepare_count))
        {
            let certificate = self.chain.pool.build_full_certificate(statement)?;
            let prepares =
                PrepareDigest::new(certificate.signatures.iter().map(|(index, signature)| (*index, signature)));
            self.mined_echo =
                Some(MinedEcho { statement, prepare_count, digest_hash: prepares.compute_hash(), prepares });
        }
        self.mined_echo.as_ref().map(|echo| echo.digest_hash)
    }

    pub(super) fn publish_own_echo(&mut self, vote: &Vote, salt: u64) {
        let Some((mined, miner_index)) = self.mined_echo.as_ref().zip(self.find_signer_index()) else { return };
        let (timestamp_ms, counter) = (vote.timestamp_ms(), vote.nonce() as u8);
        let echo = VoteEcho { miner_index, timestamp_ms, salt, counter, prepares: mined.prepares.clone() };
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
            .filter(|_| echo.prepares.signers.len() <= signers.len().div_ceil(8))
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
        for statement in self.finality.votes.echoes.list_unverified_statements() {
            let is_current = self.find_prepare_statement(statement.block) == Some(statement);
            let own_index = self.find_signer_index();
            let Some(block) = self
                .chain
                .tree
                .find_block_mut(&statement.block)
                .filter(|block| is_current && block.bound.vote_risk.is_none())
            else {
                self.finality.votes.echoes.discard_unverified(&statement);
                continue;
            };
            if let Some(certificate) = self.chain.pool.build_full_certificate(statement)
                && let Some((_, own_prepare)) = certificate.signatures.iter().find(|entry| Some(entry.0) == own_index)
            {
                let vote_count = self.finality.votes.echoes.verify_echoes(&statement, &certificate.signatures);
                self.finality.votes.record_echoed_votes(&mut block.bound, &extract_nonce(own_prepare), vote_count);
            }
        }
    }
}
