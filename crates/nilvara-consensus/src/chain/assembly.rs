//! Builds valid blocks from the votes that a node holds.

use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, BlockBody, BlockHeader, Certificate, Genesis, Hash, PayloadCommitment, Vote};

use super::{BlockError, ChainState, MAX_UNCLE_COUNT, recent_votes::Ancestor};
use crate::Keyring;

/// A block and the verified votes on it, in arrival order.
#[derive(Clone, Copy, Debug)]
pub struct VoteSource<'a> {
    pub block: &'a Block,
    pub votes: &'a [Vote],
}

/// A valid block, apart from its leader and its payload.
#[derive(Clone, Debug)]
pub struct BlockDraft {
    header: BlockHeader,
    body: BlockBody,
}

impl BlockDraft {
    /// Takes the first `k` of `quorum_votes` that the chain lacks as the quorum, and every other vote of `sources` that is
    /// valid as a late vote, oldest first, up to the limits. `sources` are by ascending height.
    ///
    /// # Panics
    ///
    /// If `quorum_votes` are not on [`ChainState::get_quorum_block`], or fewer than its `required_count` distinct ones.
    pub fn assemble(
        genesis: &Genesis,
        parent: &ChainState,
        quorum_votes: &[Vote],
        sources: &[VoteSource],
        certificate: Option<Certificate>,
    ) -> Self {
        let body = BlockBody { certificates: Vec::from_iter(certificate), ..BlockBody::default() };
        Self::complete_body(genesis, parent, quorum_votes, sources, body)
    }

    /// Like [`Self::assemble`], with the certificate, the handover and the valid operations of `body`.
    pub fn complete_body(
        genesis: &Genesis,
        parent: &ChainState,
        quorum_votes: &[Vote],
        sources: &[VoteSource],
        body: BlockBody,
    ) -> Self {
        let parameters = &parent.get_child_parameters(genesis, &body);
        let heights = parent.get_vote_heights(parameters, parent.get_child_version(parameters, &body));
        let quorum_block = parent.recent_votes.find_ancestor(heights.quorum_height).expect("the height is recent");
        let new_votes = quorum_votes.iter().filter(|vote| quorum_block.check_vote(vote).is_ok());
        let votes = new_votes.take(parameters.votes_per_block as usize).copied().collect();
        let mut body = BlockBody { votes, ..body };
        let sources = &sources[..sources.partition_point(|source| source.block.height() < heights.late_end_height)];
        add_late_votes(&mut body, parent, quorum_block, sources, parameters.get_vote_limit());
        for votes in [&mut body.votes, &mut body.late_votes] {
            votes.sort_by_cached_key(|vote| (vote.hash().get_prefix(), vote.hash()));
        }
        Self::from_body(genesis, parent, body).expect("the quorum is verified, and each late vote was checked")
    }

    /// Computes the header for a `body` whose votes the caller has selected and sorted.
    pub fn from_body(genesis: &Genesis, parent: &ChainState, body: BlockBody) -> Result<Self, BlockError> {
        Self::from_versioned_body(genesis, parent, parent.get_child_version(&genesis.parameters, &body), body)
    }

    /// Like [`Self::from_body`], for any `version` that the engine validates.
    pub fn from_versioned_body(
        genesis: &Genesis,
        parent: &ChainState,
        version: u8,
        body: BlockBody,
    ) -> Result<Self, BlockError> {
        let state = parent.apply_body(genesis, version, &body)?;
        let header = BlockHeader {
            version,
            height: state.height(),
            parent: parent.block_hash(),
            timestamp_ms: state.get_timestamp_ms(&body),
            vote_work: parent.get_child_vote_work(),
            body_hash: body.compute_hash(),
            chain_state_hash: state.compute_snapshot_hash(&genesis.parameters),
            next_table_hash: state.compute_next_table_hash(&genesis.parameters),
            ..BlockHeader::default()
        };
        Ok(Self { header, body })
    }

    pub fn body(&self) -> &BlockBody {
        &self.body
    }

    pub fn version(&self) -> u8 {
        self.header.version
    }

    pub fn timestamp_ms(&self) -> u64 {
        self.header.timestamp_ms
    }

    pub fn sign_block(&self, keyring: &dyn Keyring, payload: PayloadCommitment) -> Block {
        let header = BlockHeader { leader: keyring.public_key(), payload, ..self.header.clone() };
        let signature = keyring.sign(&header.compute_signing_hash());
        Block::new(header, self.body.clone(), signature).expect("body_hash was computed from this body")
    }
}

/// Adds late votes to `body`, which has its quorum on `quorum_block`, and the uncle headers that they need.
fn add_late_votes(
    body: &mut BlockBody,
    parent: &ChainState,
    quorum_block: &Ancestor,
    sources: &[VoteSource],
    vote_limit: usize,
) {
    let recent = &parent.recent_votes;
    let mut selected: HashSet<u64> = body.votes.iter().map(Vote::get_fingerprint).collect();
    let mut counts_by_height =
        HashMap::from_iter([(quorum_block.height, quorum_block.fingerprints.len() + body.votes.len())]);
    // The uncles that descend from a recent ancestor, and whether `body` has their header.
    let mut uncles: HashMap<Hash, (&Block, bool)> = HashMap::default();
    for &VoteSource { block, votes } in sources {
        let Some(ancestor) = recent.find_ancestor(block.height()) else { continue };
        if ancestor.hash != block.hash() {
            let previous = block.height().checked_sub(1).and_then(|height| recent.find_ancestor(height));
            let is_parent = |previous: &Ancestor| previous.hash == block.parent();
            let is_uncle_parent = |(uncle, _): &(&Block, bool)| uncle.height() + 1 == block.height();
            if !previous.is_some_and(is_parent) && !uncles.get(&block.parent()).is_some_and(is_uncle_parent) {
                continue;
            }
            uncles.entry(block.hash()).or_insert((block, false));
        }
        let find_missing = |hash| uncles.get(&hash).filter(|(_, is_included)| !is_included).map(|(uncle, _)| *uncle);
        let missing =
            Vec::from_iter(std::iter::successors(find_missing(block.hash()), |uncle| find_missing(uncle.parent())));
        if body.uncle_headers.len() + missing.len() > MAX_UNCLE_COUNT {
            continue;
        }

        let height_count = counts_by_height.entry(block.height()).or_insert(ancestor.fingerprints.len());
        let previous_count = body.late_votes.len();
        let capacity = vote_limit.saturating_sub(previous_count.max(*height_count));
        let is_includable = |vote: &&Vote| ancestor.check_vote(vote).is_ok() && selected.insert(vote.get_fingerprint());
        body.late_votes.extend(votes.iter().filter(is_includable).take(capacity));
        if body.late_votes.len() > previous_count {
            *height_count += body.late_votes.len() - previous_count;
            for uncle in missing.into_iter().rev() {
                uncles.insert(uncle.hash(), (uncle, true));
                body.uncle_headers.push(uncle.header().clone());
            }
        }
    }
}
