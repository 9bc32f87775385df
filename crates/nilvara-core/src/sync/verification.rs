//! Checks downloaded items against commit certificates.

use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use nilvara_consensus::{Keyring, RivalVerdict};
use nilvara_ledger::SnapshotImporter;
use nilvara_types::{
    Block, BlockHeader, Certificate, CertificateError, Checkpoint, Domain, EpochProof, ExecutedBlock, FinalityProof,
    Hash, RecoveryCertificate, Rejections, SnapshotMetadata, Transaction, merkle,
};

use super::SyncSetup;

/// Transactions that take more than this multiple of their block's length in memory, or more than these bytes, are kept only once it is
/// verified.
const MAX_UNVERIFIED_EXPANSION: usize = 5;
const MAX_UNVERIFIED_BYTES: usize = 128 << 20;

pub fn verify_certificate(keyring: &dyn Keyring, checkpoint: &Checkpoint, certificate: &Certificate) -> Result<()> {
    ensure!(keyring.verify_claims(&certificate.list_claims(&checkpoint.table)?), CertificateError::InvalidSignature);
    Ok(())
}

/// A valid proof whose signers the node does not follow. Its sender may be honest.
#[derive(Debug, thiserror::Error)]
#[error("the proof is of a history that the node does not follow")]
pub struct RefusedSigners {
    /// Present if the operator must decide on this recovery.
    pub unconfirmed: Option<Box<RecoveryCertificate>>,
}

fn verify_signatures(setup: &SyncSetup, checkpoint: &Checkpoint, proof: &FinalityProof) -> Result<()> {
    Ok(checkpoint.verify_any_signers(proof, |claims| setup.keyring.verify_claims(claims))?)
}

/// Checks that the node may add the blocks of the verified `proof` to its history.
pub fn check_signers(setup: &SyncSetup, proof: &FinalityProof) -> Result<(), RefusedSigners> {
    let trust = &setup.recovery_trust;
    match trust.judge_extension(proof, setup.genesis.parameters.epoch_length) {
        RivalVerdict::Binding => Ok(()),
        RivalVerdict::Unconfirmed => {
            Err(RefusedSigners { unconfirmed: trust.find_unconfirmed(&proof.recoveries).cloned().map(Box::new) })
        }
        RivalVerdict::Superseded | RivalVerdict::Discarded => Err(RefusedSigners { unconfirmed: None }),
    }
}

/// Like [`verify_proof`], whether or not the node follows the proof's signers.
pub fn verify_rival_proof(
    setup: &SyncSetup,
    checkpoint: &Checkpoint,
    height: u64,
    bytes: &[u8],
) -> Result<FinalityProof> {
    let proof: FinalityProof = borsh::from_slice(bytes)?;
    let first_height = checkpoint.check_finality_headers(&proof)?.height;
    ensure!(first_height == height, "the proof starts at height {first_height}, expected {height}");
    verify_signatures(setup, checkpoint, &proof)?;
    Ok(proof)
}

/// Returns a proof whose first header is at `height`, within the epoch of `checkpoint`.
pub fn verify_proof(setup: &SyncSetup, checkpoint: &Checkpoint, height: u64, bytes: &[u8]) -> Result<FinalityProof> {
    let proof = verify_rival_proof(setup, checkpoint, height, bytes)?;
    check_signers(setup, &proof)?;
    Ok(proof)
}

/// Returns the proof that closes the epoch of `checkpoint`, and the next checkpoint.
pub fn verify_epoch(setup: &SyncSetup, checkpoint: &Checkpoint, bytes: &[u8]) -> Result<(EpochProof, Checkpoint)> {
    let proof: EpochProof = borsh::from_slice(bytes)?;
    let next_checkpoint = checkpoint.check_epoch_headers(&proof)?;
    verify_signatures(setup, checkpoint, &proof.finality)?;
    check_signers(setup, &proof.finality)?;
    Ok((proof, next_checkpoint))
}

fn matches_header(keyring: &dyn Keyring, block: &Block, header: &BlockHeader) -> bool {
    block.header() == header && keyring.verify_claims(&[block.to_signature_claim()])
}

/// Checks every byte against the committed `header`. The signers have verified the transactions' signatures.
pub fn verify_block(keyring: &dyn Keyring, header: &BlockHeader, bytes: &[u8]) -> Result<ExecutedBlock> {
    let (describe_mismatch, input) =
        (|| format!("the block at height {} does not match its certified header", header.height), &mut &*bytes);
    let (block, transaction_count) = <(Arc<Block>, u32)>::deserialize(input)?;
    let is_within_count = transaction_count <= header.payload.transaction_count;
    ensure!(is_within_count && matches_header(keyring, &block, header), describe_mismatch());
    let (mut transactions, mut hashes, mut memory_bytes) = (Vec::new(), Vec::new(), 0);
    for _ in 0..transaction_count {
        let transaction = Transaction::deserialize(input)?;
        ensure!(!transaction.is_outline(), describe_mismatch());
        hashes.push(transaction.witness_hash());
        memory_bytes += transaction.estimate_memory_bytes();
        if memory_bytes <= MAX_UNVERIFIED_BYTES.min(MAX_UNVERIFIED_EXPANSION * bytes.len()) {
            transactions.push(transaction);
        }
    }
    let rejections = Rejections::try_from_slice(input)?;
    let is_valid = rejections.compute_hash() == header.payload.rejections_hash
        && merkle::compute_root(hashes) == header.payload.transactions_root;
    ensure!(is_valid, describe_mismatch());
    if transactions.len() < transaction_count as usize {
        return Ok(borsh::from_slice(bytes)?);
    }
    Ok(ExecutedBlock { block, payload: transactions.into(), rejections })
}

/// Returns the metadata of the snapshot at the committed `header`, and an importer without chunks.
pub fn verify_snapshot_metadata(
    keyring: &dyn Keyring,
    header: &BlockHeader,
    bytes: &[u8],
) -> Result<(SnapshotMetadata, SnapshotImporter)> {
    let metadata: SnapshotMetadata = borsh::from_slice(bytes)?;
    let is_valid = matches_header(keyring, &metadata.block, header)
        && header.chain_state_hash == Some(Hash::compute_raw(Domain::ChainState, &metadata.chain_state))
        // A decoded manifest takes several times its length.
        && header.payload.state_root == Some(Hash::compute_raw(Domain::LedgerState, &metadata.ledger_manifest));
    ensure!(is_valid, "the snapshot at height {} does not match its certified header", header.height);
    let importer = SnapshotImporter::new(header, borsh::from_slice(&metadata.ledger_manifest)?)?;
    Ok((metadata, importer))
}

#[cfg(test)]
mod tests {
    use nilvara_types::*;

    use super::*;

    #[test]
    fn a_manifest_is_decoded_only_if_it_has_the_certified_hash() {
        use crate::sync::test_history::{TestHistory, create_key};
        let (mut metadata, _) = TestHistory::new(3, 4, 1).with_blocks(4, None).snapshot.unwrap();
        let verify_metadata = |metadata: &SnapshotMetadata| {
            verify_snapshot_metadata(&create_key(), metadata.block.header(), &encode(metadata)).map(drop)
        };
        verify_metadata(&metadata).unwrap();
        metadata.ledger_manifest.pop();
        assert!(verify_metadata(&metadata).unwrap_err().to_string().contains("does not match its certified header"));
    }

    #[test]
    fn a_block_with_the_outline_of_a_resolution_is_refused() {
        let key = SecretKey::derive_insecure("verification", 0);
        let transfer =
            Transfer { recipient: key.public_key(), asset: Asset::NATIVE, amount: 1, reference: String::new() };
        let instruction = Instruction { not_before_ms: 0, terms: Terms::Transfer(transfer) };
        let action = Action::Resolve(Resolution { number: 0, instruction, result: InstructionResult::Settled }.into());
        let batch =
            Batch::from_resolutions(key.public_key(), 1, vec![Payment::new(PaymentId([0; 16]), Some(1), action)]);
        let (full, rejections) =
            (Arc::new(vec![Transaction::from_batch(batch.into()).unwrap()]), Rejections::default());
        let payload = PayloadCommitment {
            transaction_count: 1,
            transactions_root: compute_transactions_root(&full),
            rejections_hash: rejections.compute_hash(),
            ..PayloadCommitment::default()
        };
        let (leader, body_hash) = (key.public_key(), BlockBody::default().compute_hash());
        let header =
            BlockHeader { version: BLOCK_VERSION, height: 1, leader, body_hash, payload, ..BlockHeader::default() };
        let block = Block::new(header.clone(), BlockBody::default(), key.sign(&header.compute_signing_hash())).unwrap();
        let is_accepted =
            |payload: Payload| verify_block(&key, &header, &encode(&(&block, payload, &rejections))).is_ok();
        assert_eq!([build_outlined_payload(&full), full].map(is_accepted), [false, true]);
    }
}
