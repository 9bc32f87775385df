//! Replaces the votes and signatures that a peer already holds by references, and resolves them.

use std::{sync::Arc, time::Duration};

use nilvara_config::GossipStrategy;
use nilvara_types::{Block, BlockBody, Certificate, Domain, Hash, MAX_SIGNERS, Statement, Vote};

use crate::{
    gossip::{Gossip, item_cache::RETENTION},
    signatures::table::{Table, Tables},
    wire::{
        batch::{ItemId, truncate_hash},
        bitmap::Bitmap,
        compact::{CompactBlock, CompactCertificate, CompactVote, MAX_BLOCK_ITEMS},
        small_message::{SmallMessage, Solution},
    },
};

/// Older items are sent in full, because a peer may have evicted them.
const MAX_REFERENCE_AGE: Duration = RETENTION.saturating_sub(Duration::from_secs(3));
/// Without flooding, younger votes are sent in full, because a peer may not have received them.
const MIN_REFERENCE_AGE: Duration = Duration::from_secs(1);
/// How many of the newest cached messages are searched for a signature that the node has not verified yet. This bounds the
/// work per certificate, because peers can fill the cache. A certificate that needs an older one is requested in full.
const MAX_SEARCHED_MESSAGES: usize = 4096;

/// The signers that have made two valid signatures on one statement. A reference cannot tell those apart.
#[derive(Default)]
pub struct AmbiguousSigners {
    epoch: u64,
    signers: Bitmap,
}

impl AmbiguousSigners {
    /// Compares a verified certificate with the signatures from gossip.
    pub fn record_certificate(&mut self, tables: &Tables, certificate: &Certificate) {
        let Some(table) = tables.find_table(&certificate.statement) else { return };
        if certificate.statement.epoch > self.epoch {
            *self = Self { epoch: certificate.statement.epoch, signers: Bitmap::default() };
        }
        for (signer, signature) in certificate.signatures.iter() {
            if table.signatures.get(signer).is_some_and(|other| other != signature) {
                self.signers.insert((*signer).into());
            }
        }
    }

    /// The recipient holds a signature of each of the `held_signers`.
    pub fn compress_certificate(
        &self,
        certificate: &Certificate,
        hash: Hash,
        held_signers: &Bitmap,
    ) -> CompactCertificate {
        let (mut referenced_signers, mut other_signatures) = (Bitmap::default(), Vec::new());
        for &(signer, signature) in certificate.signatures.iter() {
            if held_signers.contains(signer.into()) && !self.signers.contains(signer.into()) {
                referenced_signers.insert(signer.into());
            } else {
                other_signatures.push((signer, signature));
            }
        }
        CompactCertificate { statement: certificate.statement, referenced_signers, other_signatures, hash }
    }
}

pub fn compute_certificate_hash(certificate: &Certificate) -> Hash {
    Hash::compute(Domain::Gossip, certificate)
}

/// What gossip has carried.
#[derive(Clone, Copy)]
pub struct GossipView<'a> {
    pub now: Duration,
    pub messages: &'a Gossip<SmallMessage>,
    pub tables: &'a Tables,
}

impl<'a> GossipView<'a> {
    pub fn find_recent_table(self, statement: &Statement) -> Option<&'a Table> {
        self.tables.find_table(statement).filter(|table| self.now < table.creation_time + MAX_REFERENCE_AGE)
    }

    /// Returns the block without its certificates, whose encoding depends on the recipient.
    pub fn compress_votes(self, block: &Block) -> CompactBlock {
        // A flooded vote precedes the reference on the same stream.
        let min_age = if self.messages.strategy == GossipStrategy::Flood { Duration::ZERO } else { MIN_REFERENCE_AGE };
        let mut last_parent = block.parent();
        let mut compress_vote = |vote: &Vote| {
            let id = truncate_hash(vote.hash()) as ItemId;
            let entry = self.messages.cache.get(id).filter(|entry| entry.is_published);
            if entry.is_some_and(|entry| (min_age..MAX_REFERENCE_AGE).contains(&entry.get_age(self.now))) {
                CompactVote::Reference(id)
            } else if std::mem::replace(&mut last_parent, vote.parent()) == vote.parent() {
                CompactVote::Solution(Solution::from_vote(vote))
            } else {
                CompactVote::Full(vote.parent(), Solution::from_vote(vote))
            }
        };
        let BlockBody { votes, late_votes, uncle_headers, .. } = block.body();
        CompactBlock {
            header: block.header().clone(),
            signature: block.signature(),
            votes: votes.iter().map(&mut compress_vote).collect(),
            late_votes: late_votes.iter().map(compress_vote).collect(),
            uncle_headers: uncle_headers.clone(),
            certificates: Vec::new(),
            handover: block.body().handover,
            operations: block.body().operations.clone(),
        }
    }

    /// Returns `None` if a reference is missing, there are too many, or the body does not match the header.
    pub fn resolve_block(self, compact: &CompactBlock) -> Option<Block> {
        let signature_counts = compact.certificates.iter().map(|compact| compact.referenced_signers.count_ones());
        if compact.votes.len() + compact.late_votes.len() + signature_counts.sum::<usize>() > MAX_BLOCK_ITEMS {
            return None;
        }
        let mut last_parent = compact.header.parent;
        let mut expand_vote = |vote: &CompactVote| match *vote {
            CompactVote::Reference(id) => match self.messages.cache.get(id)?.item {
                SmallMessage::Vote { parent, solution } => Some(solution.to_vote(parent)),
                _ => None,
            },
            CompactVote::Solution(solution) => Some(solution.to_vote(last_parent)),
            CompactVote::Full(parent, solution) => {
                last_parent = parent;
                Some(solution.to_vote(parent))
            }
        };
        let body = BlockBody {
            votes: compact.votes.iter().map(&mut expand_vote).collect::<Option<_>>()?,
            late_votes: compact.late_votes.iter().map(expand_vote).collect::<Option<_>>()?,
            uncle_headers: compact.uncle_headers.clone(),
            handover: compact.handover,
            operations: compact.operations.clone(),
            pruned_signatures_hash: None,
            certificates: compact
                .certificates
                .iter()
                .map(|compact| self.resolve_certificate(compact))
                .collect::<Option<_>>()?,
        };
        Block::new(compact.header.clone(), body, compact.signature).ok()
    }

    /// Returns `None` if a referenced signature is missing, or differs from that of the sender.
    pub fn resolve_certificate(self, compact: &CompactCertificate) -> Option<Certificate> {
        let signature_count = compact.referenced_signers.count_ones() + compact.other_signatures.len();
        if signature_count > MAX_SIGNERS {
            return None;
        }
        let (statement, mut missing_signers) = (compact.statement, compact.referenced_signers.clone());
        let verified = self.tables.find_table(&statement).into_iter().flat_map(|table| &table.signatures);
        let unverified = self.messages.cache.iter().take(MAX_SEARCHED_MESSAGES).filter_map(|entry| match &entry.item {
            SmallMessage::Attestation(signed) if signed.statement == statement => {
                Some((&signed.signer_index, &signed.signature))
            }
            _ => None,
        });
        let referenced = verified.chain(unverified).filter(|(signer, _)| missing_signers.remove((**signer).into()));
        let referenced = referenced.map(|(signer, signature)| (*signer, *signature));
        let mut signatures = Vec::with_capacity(signature_count);
        signatures.extend(compact.other_signatures.iter().copied().chain(referenced).take(signature_count));
        signatures.sort_unstable_by_key(|&(signer, _)| signer);
        let certificate = Certificate { statement, signatures: Arc::new(signatures) };
        (compute_certificate_hash(&certificate) == compact.hash).then_some(certificate)
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Attestation, BLOCK_VERSION, BlockHeader, Phase, PublicKey, Signature};

    use super::*;
    use crate::context::Context;

    fn create_gossip() -> Gossip<SmallMessage> {
        Gossip::new(1, GossipStrategy::Flood, usize::MAX, Context::send_messages)
    }

    fn cache_vote(messages: &mut Gossip<SmallMessage>, nonce: u64) -> Vote {
        let vote = Vote::new(Hash::ZERO, PublicKey([0; 32]), 0, nonce);
        let message = SmallMessage::Vote { parent: Hash::ZERO, solution: Solution::from_vote(&vote) };
        messages.cache.get_or_insert(Duration::ZERO, &message).0.is_published = true;
        vote
    }

    #[test]
    fn a_certificate_searches_only_the_newest_messages() {
        let statement =
            Statement { epoch: 0, boundary: Hash::ZERO, height: 1, block: Hash::ZERO, phase: Phase::Prepare };
        let (mut messages, tables, signature) = (create_gossip(), Tables::default(), Signature([1; 64]));
        let attestation = SmallMessage::Attestation(Attestation { statement, signer_index: 0, signature });
        messages.cache.get_or_insert(Duration::ZERO, &attestation);
        let (certificate, mut held_signers) =
            (Certificate { statement, signatures: Arc::new(vec![(0, signature)]) }, Bitmap::default());
        held_signers.insert(0);
        let compact = AmbiguousSigners::default().compress_certificate(
            &certificate,
            compute_certificate_hash(&certificate),
            &held_signers,
        );
        for (nonces, expected) in [(0..4000, Some(certificate)), (4000..5000, None)] {
            for nonce in nonces {
                cache_vote(&mut messages, nonce);
            }
            let gossip = GossipView { now: Duration::ZERO, messages: &messages, tables: &tables };
            assert_eq!(gossip.resolve_certificate(&compact), expected);
        }
    }

    #[test]
    fn consecutive_inline_votes_name_their_parent_once() {
        let (messages, tables) = (create_gossip(), Tables::default());
        let create_votes =
            |parents: [u8; 3]| parents.map(|byte| Vote::new(Hash([byte; 32]), PublicKey([0; 32]), 0, 0)).into();
        let body =
            BlockBody { votes: create_votes([1, 1, 1]), late_votes: create_votes([1, 0, 1]), ..BlockBody::default() };
        let header = BlockHeader { version: BLOCK_VERSION, body_hash: body.compute_hash(), ..BlockHeader::default() };
        let block = Block::new(header, body, Signature([0; 64])).unwrap();
        let gossip = GossipView { now: Duration::ZERO, messages: &messages, tables: &tables };
        let compact = gossip.compress_votes(&block);
        let votes = compact.votes.iter().chain(&*compact.late_votes);
        assert_eq!(votes.filter(|vote| matches!(vote, CompactVote::Full(..))).count(), 3);
        assert_eq!(gossip.resolve_block(&compact), Some(block));
    }

    #[test]
    fn a_compact_block_expands_to_no_more_than_a_whole_one() {
        let (mut messages, tables) = (create_gossip(), Tables::default());
        let vote = cache_vote(&mut messages, 0);
        let gossip = GossipView { now: Duration::ZERO, messages: &messages, tables: &tables };
        for (vote_count, expected) in [(1000, true), (200_000, false)] {
            let body = BlockBody { votes: vec![vote; vote_count], ..BlockBody::default() };
            let header =
                BlockHeader { version: BLOCK_VERSION, body_hash: body.compute_hash(), ..BlockHeader::default() };
            let block = Block::new(header, body, Signature([0; 64])).unwrap();
            assert_eq!(gossip.resolve_block(&gossip.compress_votes(&block)).is_some(), expected);
        }
    }
}
