//! Collects the signed parts of chain operations from heartbeats, and verifies the operations of other leaders.

use foldhash::HashMap;
use nilvara_types::{Block, ChainOperation, ClockReading, Heartbeat, PublicKey, SignerTable};

use super::Consensus;
use crate::chain::{BlockError, ChainState, list_operation_claims};

/// What the latest verified heartbeat of each signer contributes to chain operations.
#[derive(Default)]
pub(super) struct OperationPool {
    readings: HashMap<PublicKey, ClockReading>,
}

impl OperationPool {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        self.readings.insert(heartbeat.key, heartbeat.to_clock_reading());
    }

    pub fn retain_signers(&mut self, table: &SignerTable) {
        self.readings.retain(|key, _| table.find_index(key).is_some());
    }
}

impl Consensus {
    /// Returns the operations of this node's child of the block with `parent`, or `None` if it lacks a required one.
    pub(super) fn list_operations(&self, parent: &ChainState) -> Option<Vec<ChainOperation>> {
        let proof = parent.build_clock_proof(&self.genesis, |key| self.operation_pool.readings.get(key).copied());
        if proof.is_none() && parent.needs_clock_proof() {
            return None;
        }
        Some(Vec::from_iter(proof.map(ChainOperation::ClockProof)))
    }

    /// Verifies the signatures of the operations of `block`, whose parent the tree holds.
    pub(super) fn verify_operations(&self, block: &Block) -> Result<(), BlockError> {
        let parent = self.tree.find_block(&block.parent()).expect("the tree holds the parent");
        let claims = list_operation_claims(&self.pool.checkpoint().network_id, parent.state.table(), block)?;
        if claims.is_empty() || self.keyring.verify_claims(&claims) {
            Ok(())
        } else {
            Err(BlockError::OperationSignature)
        }
    }
}
