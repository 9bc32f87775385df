//! The parts of a receipt that a node supplies.

use nilvara_types::{Checkpoint, EpochProof, FinalityProof, Hash, Rejections, StateProof, Transaction};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Encoded;

/// Proves the result of one transaction to anyone who trusts the checkpoint of its epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionProof {
    #[schema(value_type = String)]
    pub transaction: Encoded<Transaction>,
    pub transaction_index: u32,
    #[schema(value_type = Vec<String>)]
    pub merkle_path: Vec<Hash>,
    #[schema(value_type = String)]
    pub rejections: Encoded<Rejections>,
    #[schema(value_type = String)]
    pub finality: Encoded<FinalityProof>,
}

/// Leads from the checkpoint of `epoch` to that of the next epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EpochProofView {
    pub epoch: u64,
    #[schema(value_type = String)]
    pub proof: Encoded<EpochProof>,
}

/// Proves the work that the signer window before `epoch` has included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StateProofView {
    pub epoch: u64,
    #[schema(value_type = String)]
    pub proof: Encoded<StateProof>,
}

/// The start of an epoch, as one node states it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointView {
    pub epoch: u64,
    #[schema(value_type = String)]
    pub boundary_hash: Hash,
    #[schema(value_type = String)]
    pub checkpoint_hash: Hash,
    #[schema(value_type = String)]
    pub checkpoint: Encoded<Checkpoint>,
}

impl From<Checkpoint> for CheckpointView {
    fn from(checkpoint: Checkpoint) -> Self {
        Self {
            epoch: checkpoint.epoch,
            boundary_hash: checkpoint.boundary,
            checkpoint_hash: checkpoint.compute_hash(),
            checkpoint: Encoded(checkpoint),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CheckpointQuery {
    /// Default: the current epoch.
    pub epoch: Option<u64>,
}
