//! Blocks whose certificate has lost its signatures.

use std::sync::Arc;

use nilvara_types::*;

fn create_body() -> BlockBody {
    let statement = Statement { epoch: 3, boundary: Hash::ZERO, height: 8, block: Hash::ZERO, phase: Phase::Prepare };
    BlockBody {
        votes: vec![Vote::new(Hash::ZERO, PublicKey([1; 32]), 2, 3)],
        late_votes: vec![Vote::new(Hash::ZERO, PublicKey([4; 32]), 5, 6)],
        uncle_headers: vec![BlockHeader::default()],
        certificates: vec![Certificate { statement, signatures: Arc::new(vec![(0, Signature([7; 64]))]) }],
        handover: Some(KeyHandover { previous_key: PublicKey([8; 32]), next_key: PublicKey([9; 32]) }),
        ..BlockBody::default()
    }
}

fn create_block(version: u8, body_hash: Hash, body: BlockBody) -> Result<Block, BodyMismatch> {
    Block::new(BlockHeader { version, body_hash, ..BlockHeader::default() }, body, Signature([0; 64]))
}

#[test]
fn the_header_commits_to_every_byte_of_a_complete_or_a_pruned_body() {
    let reading = ClockReading { timestamp_ms: 1, height: 2, details_hash: Hash::ZERO, signature: Signature([3; 64]) };
    let operations = vec![ChainOperation::ClockProof(ClockProof { timestamp_ms: 1, readings: vec![(0, reading)] })];
    let body = BlockBody { operations, ..create_body() };
    assert_eq!(create_block(3, body.compute_hash(), body.clone()), Err(BodyMismatch));
    for (version, body) in [(3, create_body()), (BLOCK_VERSION, create_body()), (BLOCK_VERSION, body)] {
        check_commitment(create_block(version, body.compute_hash(), body).unwrap());
    }
}

fn check_commitment(block: Block) {
    let pruned = block.prune_signatures();
    assert!(pruned.has_pruned_signatures() && pruned.body().certificates[0].signatures.is_empty());
    assert!(pruned.body().operations.iter().all(|operation| operation.count_signatures() == 0));
    assert_eq!((pruned.hash(), pruned.get_epoch(100), &pruned.prune_signatures()), (block.hash(), 3, &pruned));
    for block in [block, pruned] {
        assert_eq!(borsh::from_slice::<Block>(&encode(&block)).unwrap(), block);
        for offset in 0..encode(&block).len() {
            let mut bytes = encode(&block);
            bytes[offset] ^= 1;
            let is_accepted = |other: Block| (other.hash(), other.signature()) == (block.hash(), block.signature());
            assert!(!borsh::from_slice(&bytes).is_ok_and(is_accepted), "offset {offset}");
        }
    }
}

#[test]
fn a_signatures_hash_is_refused_beside_signatures_or_without_a_certificate() {
    for body in [create_body(), BlockBody::default()] {
        let body = BlockBody { pruned_signatures_hash: Some(Hash::ZERO), ..body };
        assert_eq!(create_block(BLOCK_VERSION, body.compute_hash(), body), Err(BodyMismatch));
    }
}

#[test]
fn a_block_of_version_2_keeps_its_body_hash_and_its_signatures() {
    let body = BlockBody { handover: None, ..create_body() };
    let fields = (&body.votes, &body.late_votes, &body.uncle_headers, &body.certificates);
    let block = create_block(2, Hash::compute(Domain::BlockBody, &fields), body).unwrap();
    assert_eq!(block.prune_signatures(), block);
}

#[test]
fn a_block_with_too_many_operations_does_not_decode() {
    for count in [MAX_CHAIN_OPERATION_COUNT, MAX_CHAIN_OPERATION_COUNT + 1] {
        let operations = vec![ChainOperation::UpgradeHistory(UpgradeHistory::default()); count];
        let body = BlockBody { operations, ..create_body() };
        let bytes = encode(&create_block(BLOCK_VERSION, body.compute_hash(), body).unwrap());
        assert_eq!(borsh::from_slice::<Block>(&bytes).is_ok(), count == MAX_CHAIN_OPERATION_COUNT);
    }
}

#[test]
fn a_block_above_the_size_limit_does_not_decode() {
    let vote = Vote::new(Hash::ZERO, PublicKey([0; 32]), 0, 0);
    let max_count = MAX_BLOCK_BYTES as usize / encode(&vote).len();
    for count in [max_count - 1_000, max_count + 1] {
        let body = BlockBody { late_votes: vec![vote; count], ..create_body() };
        let bytes = encode(&create_block(BLOCK_VERSION, body.compute_hash(), body).unwrap());
        assert_eq!(borsh::from_slice::<Block>(&bytes).is_ok(), count < max_count);
    }
}
