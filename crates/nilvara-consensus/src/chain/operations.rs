//! The signatures of chain operations. Like those of a certificate, a committed block's are not verified again.

use nilvara_types::{Block, ChainOperation, NetworkId, SignatureClaim, SignerIndex, SignerTable};

use super::error::{BlockError, ensure};

/// Returns the weight of the signers at `indexes`, which must ascend strictly.
pub(super) fn sum_signer_weight(
    table: &SignerTable,
    indexes: impl Iterator<Item = SignerIndex> + Clone,
) -> Result<u128, BlockError> {
    ensure!(indexes.clone().is_sorted_by(|left, right| left < right), BlockError::OperationSigners);
    let weights = indexes.map(|index| Some(u128::from(table.signers.get(usize::from(index))?.weight)));
    weights.sum::<Option<u128>>().ok_or(BlockError::OperationSigners)
}

/// Returns the signatures of the operations of `block`. `table` is that of the state after its parent and its recoveries.
pub fn list_operation_claims(
    network_id: &NetworkId,
    table: &SignerTable,
    block: &Block,
) -> Result<Vec<SignatureClaim>, BlockError> {
    let get_key = |index: SignerIndex| {
        table.signers.get(usize::from(index)).map(|signer| signer.key).ok_or(BlockError::OperationSigners)
    };
    let mut claims = Vec::new();
    for operation in &block.body().operations {
        match operation {
            ChainOperation::UpgradeHistory(_) => {}
            ChainOperation::Handover(signed) => claims.push(signed.to_signature_claim(network_id)),
            ChainOperation::Recovery(certificate) => claims.extend(certificate.list_claims()),
            ChainOperation::ClockProof(proof) => {
                for (index, reading) in &proof.readings {
                    let message = reading.compute_signing_hash(network_id);
                    claims.push(SignatureClaim { key: get_key(*index)?, message, signature: reading.signature });
                }
            }
            ChainOperation::Parameters(certificate) => {
                for (index, approval) in &certificate.approvals {
                    let message = certificate.proposal.compute_signing_hash(network_id, approval.last_epoch);
                    claims.push(SignatureClaim { key: get_key(*index)?, message, signature: approval.signature });
                }
            }
        }
    }
    Ok(claims)
}
