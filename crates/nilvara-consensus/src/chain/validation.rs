//! Block validation in stages, cheapest first. The driver checks the payload afterwards.

use nilvara_types::{
    BLOCK_VERSION, Block, BlockBody, Certificate, CertificateError, FIRST_BLOCK_VERSION, Genesis, Hash, Parameters,
    SignerTable, Vote,
};

use super::{
    error::{BlockError, ensure},
    state::{ChainState, group_by_parent},
};
use crate::Keyring;

/// Enough for a round in which each of 800 nodes, and each vote of the attacker, has its own variant of a block.
pub(super) const MAX_UNCLE_COUNT: usize = 2_048;

pub(super) fn get_late_vote_limit(parameters: &Parameters) -> usize {
    8 * parameters.votes_per_block as usize
}

/// Returns whether `body` could hold further late votes. Uncle headers without votes are free, and do not count.
pub(super) fn has_late_vote_capacity(parameters: &Parameters, body: &BlockBody) -> bool {
    body.late_votes.len() < get_late_vote_limit(parameters)
        && (body.uncle_headers.len() < MAX_UNCLE_COUNT
            || group_by_parent(&body.late_votes).len() < MAX_UNCLE_COUNT * 7 / 8)
}

/// What the chain needs from the certificate layer.
pub(crate) trait CertificateLayer {
    fn verify_certificate(&mut self, certificate: &Certificate, table: &SignerTable) -> Result<(), CertificateError>;

    /// Returns the blocks that must be neither refused nor evicted.
    fn list_required_blocks(&self) -> Vec<Hash>;
}

pub(super) fn compute_median_timestamp(votes: &[Vote]) -> u64 {
    let mut timestamps: Vec<u64> = votes.iter().map(Vote::timestamp_ms).collect();
    *timestamps.select_nth_unstable(votes.len() / 2).1
}

/// Checks the rules that need no other block.
pub(super) fn check_format(parameters: &Parameters, keyring: &dyn Keyring, block: &Block) -> Result<(), BlockError> {
    let (header, body) = (block.header(), block.body());
    ensure!((FIRST_BLOCK_VERSION..=BLOCK_VERSION).contains(&header.version), BlockError::Version(header.version));
    let (count, expected) = (body.votes.len(), parameters.votes_per_block as usize);
    ensure!(count == expected, BlockError::QuorumSize { count, expected });
    let (count, limit) = (body.late_votes.len(), get_late_vote_limit(parameters));
    ensure!(count <= limit, BlockError::LateVoteCount { count, limit });
    let (count, limit) = (body.uncle_headers.len(), MAX_UNCLE_COUNT);
    ensure!(count <= limit, BlockError::UncleCount { count, limit });
    let is_phase_ascending = body.certificates.is_sorted_by(|left, right| left.statement.phase < right.statement.phase);
    ensure!(is_phase_ascending, BlockError::CertificateOrder);
    let has_state_root = header.payload.state_root.is_some();
    ensure!(has_state_root == parameters.is_snapshot_height(header.height), BlockError::StateRootPresence);

    for votes in [&body.votes, &body.late_votes] {
        ensure!(votes.is_sorted_by(Vote::is_smaller_than), BlockError::VoteOrder);
    }
    for vote in &body.votes {
        ensure!(vote.parent() == header.parent, BlockError::QuorumVoteParent(vote.hash()));
    }
    ensure!(header.leader == body.votes[0].miner(), BlockError::Leader);
    let (actual, expected) = (header.timestamp_ms, compute_median_timestamp(&body.votes));
    ensure!(actual == expected, BlockError::Timestamp { actual, expected });
    ensure!(keyring.verify_claims(&[block.to_signature_claim()]), BlockError::LeaderSignature);
    Ok(())
}

/// Checks a well-formed block against the state after its parent, except for its certificates' signatures. Returns the
/// state after the block. Only with `is_stored`, which a final block has too, may a boundary have version 1. It may then
/// precede the rule of vacant weight, and keep the previous table.
pub(super) fn check_transition(
    genesis: &Genesis,
    parent: &ChainState,
    block: &Block,
    is_stored: bool,
) -> Result<ChainState, BlockError> {
    let (parameters, header) = (&genesis.parameters, block.header());
    let (actual, minimum) = (header.version, parent.get_block_version());
    ensure!(actual >= minimum, BlockError::ObsoleteVersion { actual, minimum });
    let (actual, expected) = (header.height, parent.height() + 1);
    ensure!(actual == expected, BlockError::Height { actual, expected });
    let (actual, expected) = (header.vote_work, parent.get_child_vote_work());
    ensure!(actual == expected, BlockError::VoteWork { actual, expected });
    let count = header.payload.transaction_count;
    ensure!(count == 0 || !parent.is_child_stalled(parameters), BlockError::StalledPayload(count));

    let mut state = parent.apply_versioned_body(genesis, header.version, block.body())?;
    let is_first_version = header.version == FIRST_BLOCK_VERSION;
    if is_stored && is_first_version && header.next_table_hash != state.compute_next_table_hash(parameters) {
        state.keep_table(parent);
    }
    ensure!(header.next_table_hash == state.compute_next_table_hash(parameters), BlockError::NextTableHash);
    ensure!(header.chain_state_hash == state.compute_snapshot_hash(parameters), BlockError::ChainStateHash);
    // Otherwise an attacker that leads every block could keep the weight rule of version 1 in force.
    let is_obsolete = is_first_version && !is_stored && parameters.is_epoch_boundary(header.height);
    ensure!(!is_obsolete, BlockError::ObsoleteVersion { actual: header.version, minimum: BLOCK_VERSION });
    state.set_block_hash(parameters, block.hash());
    Ok(state)
}

pub(super) fn check_certificate_signatures(
    parent: &ChainState,
    block: &Block,
    layer: &mut impl CertificateLayer,
) -> Result<(), BlockError> {
    for certificate in &block.body().certificates {
        layer.verify_certificate(certificate, parent.find_table(&certificate.statement)?)?;
    }
    Ok(())
}
