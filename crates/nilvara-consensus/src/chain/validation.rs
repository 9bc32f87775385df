//! Block validation in stages, cheapest first. The engine checks the certificate's signatures, and the driver the payload.

use nilvara_types::{Block, Genesis, MAX_CHAIN_OPERATION_COUNT, MIN_ENGINE_BLOCK_VERSION, Parameters, Phase, Vote};

use super::{
    error::{BlockError, ensure},
    state::ChainState,
};
use crate::Keyring;

/// The limit on the uncle headers of one block. Honest miners vote only on prepared blocks, so they need few.
pub const MAX_UNCLE_COUNT: usize = 128;

/// Checks the rules that need no other block.
pub fn check_format(parameters: &Parameters, keyring: &dyn Keyring, block: &Block) -> Result<(), BlockError> {
    let (header, body) = (block.header(), block.body());
    ensure!(header.version >= MIN_ENGINE_BLOCK_VERSION, BlockError::Version(header.version));
    let (count, limit) = (body.operations.len(), MAX_CHAIN_OPERATION_COUNT);
    ensure!(count <= limit, BlockError::OperationCount { count, limit });
    let (count, expected) = (body.votes.len(), parameters.votes_per_block as usize);
    ensure!(count == expected, BlockError::QuorumSize { count, expected });
    let (count, limit) = (body.late_votes.len(), parameters.get_vote_limit());
    ensure!(count <= limit, BlockError::LateVoteCount { count, limit });
    let (count, limit) = (body.uncle_headers.len(), MAX_UNCLE_COUNT);
    ensure!(count <= limit, BlockError::UncleCount { count, limit });
    ensure!(body.certificates.len() <= 1, BlockError::CertificateCount(body.certificates.len()));
    ensure!(!block.has_pruned_signatures(), BlockError::PrunedSignatures);
    if let Some(statement) = body.certificates.first().map(|certificate| certificate.statement) {
        let is_on_parent = statement.block == header.parent && Some(statement.height) == header.height.checked_sub(1);
        ensure!(is_on_parent && statement.phase == Phase::Prepare, BlockError::CertificateTarget);
    }
    let has_state_root = header.payload.state_root.is_some();
    ensure!(has_state_root == parameters.is_snapshot_height(header.height), BlockError::StateRootPresence);
    let is_extension =
        block.get_epoch(parameters.epoch_length) < header.height.saturating_sub(1) / parameters.epoch_length;
    let count = header.payload.transaction_count;
    ensure!(count == 0 || !is_extension, BlockError::ExtensionPayload(count));

    for votes in [&body.votes, &body.late_votes] {
        ensure!(votes.is_sorted_by(Vote::is_smaller_than), BlockError::VoteOrder);
    }
    ensure!(body.handover.is_none_or(|handover| handover.previous_key == header.leader), BlockError::HandoverKey);
    ensure!(keyring.verify_claims(&[block.to_signature_claim()]), BlockError::LeaderSignature);
    Ok(())
}

/// Checks a block that passed [`check_format`] against the state after its parent. Returns the state after the block.
pub fn check_transition(genesis: &Genesis, parent: &ChainState, block: &Block) -> Result<ChainState, BlockError> {
    let (parameters, header) = (&genesis.parameters, block.header());
    let (actual, expected) = (header.parent, parent.block_hash());
    ensure!(actual == expected, BlockError::Parent { actual, expected });
    let (actual, expected) = (header.height, parent.height() + 1);
    ensure!(actual == expected, BlockError::Height { actual, expected });
    let (actual, expected) = (header.vote_work, parent.get_child_vote_work());
    ensure!(actual == expected, BlockError::VoteWork { actual, expected });
    parent.check_child_certificate(parameters, block.body().certificates.first())?;

    let mut state = parent.apply_body(genesis, header.version, block.body())?;
    let (actual, expected) = (header.timestamp_ms, state.get_timestamp_ms(block.body()));
    ensure!(actual == expected, BlockError::Timestamp { actual, expected });
    ensure!(header.next_table_hash == state.compute_next_table_hash(parameters), BlockError::NextTableHash);
    ensure!(header.chain_state_hash == state.compute_snapshot_hash(parameters), BlockError::ChainStateHash);
    state.set_block_hash(parameters, block.hash());
    Ok(state)
}
