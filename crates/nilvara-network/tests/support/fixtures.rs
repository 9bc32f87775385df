//! Well-formed messages with arbitrary signatures. The network verifies no signature.

use std::sync::Arc;

use nilvara_types::{
    Attestation, Block, BlockBody, BlockHeader, Domain, Hash, Operation, PayloadCommitment, Phase, PublicKey,
    Signature, Statement, Transaction, TransactionBody, Transfer, Vote, compute_transactions_root,
};

fn create_key(index: u64) -> PublicKey {
    PublicKey(Hash::compute(Domain::KeyDerivation, &index).0)
}

/// Returns a transaction of about 180 bytes if `operation_count` is 1, and of about 46 kB if it is 256.
pub fn create_transaction(sender_index: u64, sequence: u64, operation_count: usize) -> Transaction {
    let reference = "r".repeat(if operation_count == 1 { 8 } else { 136 });
    let transfer =
        Operation::Transfer(Transfer { recipient: create_key(sequence), asset: 1.into(), amount: 1, reference });
    let (sender, operations) = (create_key(sender_index), vec![transfer; operation_count]);
    let body = TransactionBody { sender, lane: 0, sequence, expiry_height: 1000, fee: 1, operations, nonce: None };
    Transaction::new(
        body,
        Signature(std::array::from_fn(|index| sender.0[index % 32].rotate_left(1 + index as u32 / 32))),
    )
    .unwrap()
}

pub fn create_vote(nonce: u64) -> Vote {
    Vote::new(Hash::ZERO, create_key(nonce), 0, nonce)
}

pub fn create_attestation(height: u64, signer_index: u16) -> Attestation {
    let statement = Statement { epoch: 0, boundary: Hash::ZERO, height, block: Hash::ZERO, phase: Phase::Prepare };
    Attestation { statement, signer_index, signature: Signature([signer_index as u8; 64]) }
}

pub fn create_block(height: u64, body: BlockBody, transactions: &[Transaction]) -> Arc<Block> {
    let payload = PayloadCommitment {
        transaction_count: transactions.len() as u32,
        transactions_root: compute_transactions_root(transactions),
        ..PayloadCommitment::default()
    };
    let header = BlockHeader {
        version: nilvara_types::BLOCK_VERSION,
        height,
        body_hash: body.compute_hash(),
        payload,
        ..BlockHeader::default()
    };
    Arc::new(Block::new(header, body, Signature([9; 64])).unwrap())
}
