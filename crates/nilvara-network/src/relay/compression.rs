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
        compact::{CompactBlock, CompactCertificate, CompactVote},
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
        let compress_vote = |vote: &Vote| {
            let id = truncate_hash(vote.hash()) as ItemId;
            let entry = self.messages.cache.get(id).filter(|entry| entry.is_published);
            if entry.is_some_and(|entry| (min_age..MAX_REFERENCE_AGE).contains(&entry.get_age(self.now))) {
                CompactVote::Reference(id)
            } else if vote.parent() == block.parent() {
                CompactVote::Solution(Solution::from_vote(vote))
            } else {
                CompactVote::Full(vote.parent(), Solution::from_vote(vote))
            }
        };
        let BlockBody { votes, late_votes, uncle_headers, .. } = block.body();
        CompactBlock {
            header: block.header().clone(),
            signature: block.signature(),
            votes: votes.iter().map(compress_vote).collect(),
            late_votes: late_votes.iter().map(compress_vote).collect(),
            uncle_headers: uncle_headers.clone(),
            certificates: Vec::new(),
            handover: block.body().handover,
        }
    }

    /// Returns `None` if a reference is missing, or the body does not match the header.
    pub fn resolve_block(self, compact: &CompactBlock) -> Option<Block> {
        let expand_vote = |vote: &CompactVote| match *vote {
            CompactVote::Reference(id) => match self.messages.cache.get(id)?.item {
                SmallMessage::Vote { parent, solution } => Some(solution.to_vote(parent)),
                _ => None,
            },
            CompactVote::Solution(solution) => Some(solution.to_vote(compact.header.parent)),
            CompactVote::Full(parent, solution) => Some(solution.to_vote(parent)),
        };
        let body = BlockBody {
            votes: compact.votes.iter().map(expand_vote).collect::<Option<_>>()?,
            late_votes: compact.late_votes.iter().map(expand_vote).collect::<Option<_>>()?,
            uncle_headers: compact.uncle_headers.clone(),
            handover: compact.handover,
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
