//! The finality proofs with which clients show a node that it has been rolled back. See `journal/rollbacks.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_consensus::{Input, LOCAL_PEER};
use nilvara_core::sync::SyncInput;
use nilvara_storage::NodeRecord;
use nilvara_types::{ConsensusMessage, FinalityProof};

use crate::context::Context;

/// The highest such proof that was above the stored block. It outlasts a restart.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RequiredProof(pub FinalityProof);

impl NodeRecord for RequiredProof {
    const FILE_NAME: &str = "required-proof-1";
}

/// Makes the node reach the block of the verified `proof` before it signs again, or halt if it has a rival.
pub fn submit_proof(context: &Context, proof: FinalityProof) {
    let message = ConsensusMessage::Certificate(proof.certificate.clone());
    context.send_to_sync(SyncInput::ClientProof(proof));
    // If no node has stored the block as committed, only the engines can reach it.
    context.send_input(Input::Message { source: LOCAL_PEER, message });
}

/// Resubmits the stored proof. Must precede the start of the engine.
pub fn restore_proof(context: &Context) -> anyhow::Result<()> {
    if let Some(RequiredProof(proof)) = context.store.read_node_record()? {
        let height = proof.certificate.statement.get_decided_height(context.genesis.parameters.epoch_length);
        if height > context.store.get_stored_height() {
            context.send_input(Input::Syncing(true));
        }
        context.send_to_sync(SyncInput::ClientProof(proof));
    }
    Ok(())
}
