//! Encodings of blocks and certificates that refer to the votes and attestations that gossip has already carried.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::GossipStrategy;
use nilvara_types::{
    Attestation, Block, BlockBody, BlockHeader, Certificate, Domain, Hash, MAX_SIGNERS, Signature, SignerIndex,
    Statement, Vote,
};

use crate::{
    bitmap::Bitmap,
    context::Slot,
    gossip::Gossip,
    item_cache::{Entry, ItemId, RETENTION, truncate_hash},
    small_message::{SmallMessage, Solution},
};

/// Older items are sent in full, because a peer may have evicted them.
const MAX_REFERENCE_AGE: Duration = RETENTION.saturating_sub(Duration::from_secs(3));
/// Without flooding, younger items are sent in full, because a peer may not have received them.
const MIN_REFERENCE_AGE: Duration = Duration::from_secs(1);

type Messages = Gossip<SmallMessage>;

/// Returns whether every peer should have the item. A flooded item precedes the reference on the same connection.
fn is_known_to_peers(messages: &Messages, now: Duration, entry: &Entry<SmallMessage>) -> bool {
    let min_age = if messages.strategy == GossipStrategy::Flood { Duration::ZERO } else { MIN_REFERENCE_AGE };
    entry.is_published && (min_age..MAX_REFERENCE_AGE).contains(&entry.get_age(now))
}

fn list_attestations<'a>(
    messages: &'a Messages,
    statement: &'a Statement,
) -> impl Iterator<Item = (&'a Entry<SmallMessage>, &'a Attestation)> {
    messages.cache.iter().filter_map(move |entry| match &entry.item {
        SmallMessage::Attestation(attestation) if attestation.statement == *statement => Some((entry, attestation)),
        _ => None,
    })
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactCertificate {
    pub statement: Statement,
    referenced_signers: Bitmap,
    other_signatures: Vec<(SignerIndex, Signature)>,
    hash: Hash,
}

impl CompactCertificate {
    pub(crate) fn new(messages: &Messages, now: Duration, certificate: &Certificate) -> Self {
        let signatures = &certificate.signatures;
        let mut referenced_signers = Bitmap::default();
        list_attestations(messages, &certificate.statement)
            .filter(|(entry, attestation)| {
                is_known_to_peers(messages, now, entry)
                    && signatures.binary_search(&(attestation.signer_index, attestation.signature)).is_ok()
            })
            .take(signatures.len())
            .for_each(|(_, attestation)| referenced_signers.insert(attestation.signer_index.into()));
        let other_signatures =
            signatures.iter().filter(|(index, _)| !referenced_signers.contains((*index).into())).copied().collect();
        let hash = Hash::compute(Domain::Gossip, certificate);
        Self { statement: certificate.statement, referenced_signers, other_signatures, hash }
    }

    /// Returns `None` if a referenced attestation is missing, or differs from that of the sender in `slot`.
    pub(crate) fn resolve_references(&self, messages: &Messages, slot: Slot) -> Option<Certificate> {
        let reference_count = self.referenced_signers.count_ones();
        if reference_count + self.other_signatures.len() > MAX_SIGNERS {
            return None;
        }
        let mut found_signers = Bitmap::default();
        let mut signatures: Vec<_> = list_attestations(messages, &self.statement)
            .filter(|(entry, _)| entry.is_published || entry.holders.contains(slot))
            .map(|(_, attestation)| (attestation.signer_index, attestation.signature))
            .filter(|&(index, _)| {
                let is_first = !found_signers.contains(index.into());
                found_signers.insert(index.into());
                is_first && self.referenced_signers.contains(index.into())
            })
            .take(reference_count)
            .chain(self.other_signatures.iter().copied())
            .collect();
        signatures.sort_unstable_by_key(|&(index, _)| index);
        signatures.shrink_to_fit();
        let certificate = Certificate { statement: self.statement, signatures: Arc::new(signatures) };
        (Hash::compute(Domain::Gossip, &certificate) == self.hash).then_some(certificate)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum CompactVote {
    Reference(ItemId),
    /// A vote on the block's parent.
    Solution(Solution),
    Full(Hash, Solution),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: BlockHeader,
    pub signature: Signature,
    votes: Vec<CompactVote>,
    late_votes: Vec<CompactVote>,
    uncle_headers: Vec<BlockHeader>,
    certificates: Vec<CompactCertificate>,
}

impl CompactBlock {
    pub(crate) fn new(messages: &Messages, now: Duration, block: &Block) -> Self {
        let compress_vote = |vote: &Vote| {
            let id = truncate_hash(vote.hash()) as ItemId;
            if messages.cache.get(id).is_some_and(|entry| is_known_to_peers(messages, now, entry)) {
                CompactVote::Reference(id)
            } else if vote.parent() == block.parent() {
                CompactVote::Solution(Solution::from_vote(vote))
            } else {
                CompactVote::Full(vote.parent(), Solution::from_vote(vote))
            }
        };
        let BlockBody { votes, late_votes, uncle_headers, certificates } = block.body();
        Self {
            header: block.header().clone(),
            signature: block.signature(),
            votes: votes.iter().map(compress_vote).collect(),
            late_votes: late_votes.iter().map(compress_vote).collect(),
            uncle_headers: uncle_headers.clone(),
            certificates: certificates.iter().map(|full| CompactCertificate::new(messages, now, full)).collect(),
        }
    }

    pub(crate) fn count_inline_votes(&self) -> usize {
        self.votes.iter().chain(&self.late_votes).filter(|vote| !matches!(vote, CompactVote::Reference(_))).count()
    }

    /// Removes the votes, so that a receiver requests the whole block unless it has it.
    pub(crate) fn remove_votes(&mut self) {
        (self.votes, self.late_votes) = Default::default();
    }

    /// Returns `None` if a reference is missing, or the body does not match the header.
    pub(crate) fn resolve_references(&self, messages: &Messages, slot: Slot) -> Option<Block> {
        let expand_vote = |vote: &CompactVote| match *vote {
            CompactVote::Reference(id) => match messages.cache.get(id)?.item {
                SmallMessage::Vote { parent, solution } => Some(solution.to_vote(parent)),
                _ => None,
            },
            CompactVote::Solution(solution) => Some(solution.to_vote(self.header.parent)),
            CompactVote::Full(parent, solution) => Some(solution.to_vote(parent)),
        };
        let certificates = self.certificates.iter().map(|certificate| certificate.resolve_references(messages, slot));
        let body = BlockBody {
            votes: self.votes.iter().map(expand_vote).collect::<Option<_>>()?,
            late_votes: self.late_votes.iter().map(expand_vote).collect::<Option<_>>()?,
            uncle_headers: self.uncle_headers.clone(),
            certificates: certificates.collect::<Option<_>>()?,
        };
        Block::new(self.header.clone(), body, self.signature).ok()
    }

    pub(crate) fn compute_cost(&self) -> usize {
        100 + (self.votes.len() + self.late_votes.len()) / 4 + 300 * self.certificates.len()
    }
}
