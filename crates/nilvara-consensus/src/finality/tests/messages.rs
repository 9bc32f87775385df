//! Verification cost, relaying, memory bounds and conflict detection, on one node without weight.

use std::sync::Arc;

use nilvara_types::*;

use super::node::*;
use crate::{Effect, finality::pool::MAX_SIGNER_ATTESTATIONS};

const PEER: PeerId = PeerId(1);
const OTHER_PEER: PeerId = PeerId(2);

/// Returns a node and its chain of three blocks, in epochs of two heights.
fn start_node(signer_count: usize) -> (TestNode, [Arc<Block>; 3]) {
    let mut node =
        TestNode::new(&build_genesis(signer_count, 2), signer_count, None, &Default::default(), build_now(0));
    let mut parent = node.chain.final_block.clone();
    let blocks = [(); 3].map(|()| {
        parent = build_block(&parent, 0, Vec::new());
        node.chain.insert_block(&parent);
        parent.clone()
    });
    (node, blocks)
}

fn queue_attestation(node: &mut TestNode, source: PeerId, attestation: Attestation) {
    node.finality.handle_attestation(build_now(0), source, attestation);
}

fn deliver_certificate(node: &mut TestNode, certificate: &Certificate) -> Vec<Effect> {
    node.finality.handle_certificate(PEER, certificate.clone());
    node.poll_effects(build_now(0))
}

fn certify_block(node: &TestNode, block: &Arc<Block>, phase: Phase) -> Certificate {
    build_certificate(node.finality.build_statement(block.into(), phase), 0..3)
}

fn count_broadcasts(effects: &[Effect]) -> usize {
    effects.iter().filter(|effect| matches!(effect, Effect::Broadcast { .. })).count()
}

#[test]
fn node_verifies_and_relays_one_quorum_of_attestations() {
    let (mut node, blocks) = start_node(800);
    let statement = node.finality.build_statement((&blocks[0]).into(), Phase::Prepare);
    let mut effects = Vec::new();
    for index in 0..800 {
        queue_attestation(&mut node, PEER, build_attestation(statement, index));
        queue_attestation(&mut node, OTHER_PEER, build_attestation(statement, index));
        effects.extend(node.poll_effects(build_now(0)));
    }
    assert_eq!((node.take_verified_count(), count_broadcasts(&effects), effects.len()), (534, 534, 534));
    assert_eq!(node.finality.find_root(&node.chain), blocks[0].hash());

    let certificate = build_certificate(statement, 100..634);
    assert!(deliver_certificate(&mut node, &certificate).is_empty());
    assert_eq!(node.take_verified_count(), 0);
    assert_eq!(node.finality.verify_included_certificate(&certificate, &node.next_table), Ok(()));
    assert_eq!(node.take_verified_count(), 100);
}

#[test]
fn invalid_signatures_cost_two_batches_and_mask_nothing() {
    let (mut node, blocks) = start_node(800);
    let statement = node.finality.build_statement((&blocks[0]).into(), Phase::Commit);
    queue_attestation(&mut node, PEER, build_attestation(statement, 0));
    for index in 1..800 {
        queue_attestation(
            &mut node,
            PEER,
            Attestation { signature: Signature([1; 64]), ..build_attestation(statement, index) },
        );
    }
    (0..534).for_each(|index| queue_attestation(&mut node, OTHER_PEER, build_attestation(statement, index)));
    let effects = node.poll_effects(build_now(0));
    assert_eq!((node.get_final_height(), node.take_verified_count()), (1, 534 + 2 * 64));
    assert!(matches!(effects[534..], [Effect::Penalize { peer: PEER, .. }]));
}

#[test]
fn malformed_messages_penalize_their_source() {
    let (mut node, blocks) = start_node(4);
    let statement = node.finality.build_statement((&blocks[0]).into(), Phase::Commit);
    let forged = Certificate { statement, ..certify_block(&node, &blocks[0], Phase::Prepare) };
    let signature = Signature([1; 64]);
    for message in [
        ConsensusMessage::Attestation(build_attestation(statement, 4)),
        ConsensusMessage::Certificate(build_certificate(statement, 0..2)),
        ConsensusMessage::Certificate(forged),
        ConsensusMessage::TieBreak(TieBreak { boundary: statement.boundary, height: 3, block: Hash::ZERO, signature }),
        ConsensusMessage::Heartbeat(Heartbeat {
            key: derive_key(0),
            timestamp_ms: u64::MAX,
            final_height: 0,
            is_signing: true,
            signature,
        }),
    ] {
        node.handle_message(build_now(0), PEER, message);
        assert!(matches!(node.poll_effects(build_now(0))[..], [Effect::Penalize { peer: PEER, .. }]));
    }
    assert_eq!(node.get_final_height(), 0);
}

#[test]
fn included_certificate_is_rejected_for_one_bad_signature_even_if_its_statement_is_certified() {
    let (mut node, blocks) = start_node(4);
    let mut certificate = certify_block(&node, &blocks[0], Phase::Prepare);
    deliver_certificate(&mut node, &certificate);
    Arc::make_mut(&mut certificate.signatures)[1].1 = Signature([1; 64]);
    let result = node.finality.verify_included_certificate(&certificate, &node.next_table);
    assert_eq!(result, Err(CertificateError::InvalidSignature));
}

#[test]
fn byzantine_signer_causes_bounded_memory_and_traffic() {
    let (mut node, blocks) = start_node(4);
    let statement = node.finality.build_statement((&blocks[0]).into(), Phase::Prepare);
    for height in (0..200).chain([u64::MAX]) {
        for variant in 0..50 {
            queue_attestation(
                &mut node,
                PEER,
                build_attestation(Statement { height, block: Hash([variant; 32]), ..statement }, 0),
            );
        }
    }
    assert_eq!(count_broadcasts(&node.poll_effects(build_now(0))), 3 + 32);
    assert_eq!(node.finality.pool.count_tallies(), MAX_SIGNER_ATTESTATIONS);
}

#[test]
fn certificate_finalizes_nothing_until_its_block_is_validated() {
    let (mut node, blocks) = start_node(4);
    let missing_block = build_block(&blocks[0], 1, Vec::new());
    let certificate = certify_block(&node, &missing_block, Phase::Commit);
    let effects = deliver_certificate(&mut node, &certificate);
    assert!(
        matches!(effects[..], [Effect::Broadcast { .. }, Effect::RequestBlock { hash, .. }] if hash == missing_block.hash())
    );
    assert!(node.poll_effects(build_now(1_999)).is_empty());
    assert!(matches!(node.poll_effects(build_now(2_000))[..], [Effect::RequestBlock { .. }]));
    assert_eq!(node.get_final_height(), 0);
    node.chain.insert_block(&missing_block);
    node.poll_effects(build_now(2_000));
    assert_eq!(node.chain.final_block, missing_block);
}

#[test]
fn certificate_beyond_a_boundary_finalizes_the_boundary_and_releases_the_next_epoch() {
    let (mut node, blocks) = start_node(4);
    let certificate = certify_block(&node, &blocks[2], Phase::Commit);
    let next_statement = Statement { epoch: 1, boundary: blocks[1].hash(), ..certificate.statement };
    (0..3).for_each(|index| queue_attestation(&mut node, PEER, build_attestation(next_statement, index)));
    assert!(node.poll_effects(build_now(0)).is_empty());
    deliver_certificate(&mut node, &certificate);
    assert_eq!((node.get_final_height(), node.finality.find_root(&node.chain)), (2, blocks[1].hash()));
    node.poll_effects(build_now(0));
    assert_eq!(node.get_final_height(), 3);
}

#[test]
fn conflicting_commit_certificates_halt_finality() {
    // (index of the certified block, height of its rival, whether the node finalizes before the rival arrives)
    for (block_index, rival_height, is_final_first) in
        [(0, 1, true), (1, 1, true), (1, 2, true), (0, 1, false), (0, 2, false)]
    {
        let (mut node, blocks) = start_node(4);
        let mut rival = node.chain.final_block.clone();
        for _ in 0..rival_height {
            rival = build_block(&rival, 1, Vec::new());
            node.chain.insert_block(&rival);
        }
        let certificates = [&blocks[block_index], &rival].map(|block| certify_block(&node, block, Phase::Commit));
        node.finality.handle_certificate(PEER, certificates[0].clone());
        if is_final_first {
            node.poll_effects(build_now(0));
        }
        let final_height = node.get_final_height();
        let effects = deliver_certificate(&mut node, &certificates[1]);
        let is_expected_halt = |effect: &Effect| matches!(effect, Effect::Halt { evidence } if certificates.iter().all(|expected| evidence.contains(expected)));
        assert!(effects.iter().any(is_expected_halt), "no halt for block {block_index} and rival {rival_height}");
        let later_certificate = certify_block(&node, &blocks[2], Phase::Commit);
        deliver_certificate(&mut node, &later_certificate);
        assert_eq!(node.get_final_height(), final_height);
    }
}

#[test]
fn peers_get_the_latest_signatures_on_connection_and_during_a_stall() {
    let (mut node, blocks) = start_node(4);
    let certificates =
        [certify_block(&node, &blocks[0], Phase::Commit), certify_block(&node, &blocks[1], Phase::Prepare)];
    let attestation = build_attestation(node.finality.build_statement((&blocks[2]).into(), Phase::Prepare), 3);
    queue_attestation(&mut node, PEER, attestation);
    for certificate in &certificates {
        deliver_certificate(&mut node, certificate);
    }
    let mut expected = certificates.map(ConsensusMessage::Certificate).to_vec();
    expected.push(ConsensusMessage::Attestation(attestation));
    node.finality.handle_peer_connected(OTHER_PEER);
    let mut poll_sent_messages = |time_ms| -> Vec<_> {
        let get_message = |effect| match effect {
            Effect::Send { peer: OTHER_PEER, message } => message,
            effect => panic!("unexpected effect {effect:?}"),
        };
        node.poll_effects(build_now(time_ms)).into_iter().map(get_message).collect()
    };
    assert_eq!(poll_sent_messages(0), expected);
    assert_eq!(poll_sent_messages(2_000), []);
    assert_eq!(poll_sent_messages(20_000), expected);
    assert_eq!(poll_sent_messages(21_000), []);
}

#[test]
fn peer_that_relays_a_rival_attestation_is_sent_the_certificate_once() {
    for rival_position in 1..=3 {
        let (mut node, blocks) = start_node(4);
        let statement = node.finality.build_statement((&blocks[0]).into(), Phase::Prepare);
        let rival = (OTHER_PEER, build_attestation(Statement { block: Hash::ZERO, ..statement }, 0));
        let mut messages =
            Vec::from_iter((0..3).map(|index| (PEER, build_attestation(statement, index))).chain([rival]));
        messages.insert(rival_position, rival);
        let mut effects = Vec::new();
        for (source, attestation) in messages {
            queue_attestation(&mut node, source, attestation);
            effects.extend(node.poll_effects(build_now(0)));
        }
        effects.retain(|effect| matches!(effect, Effect::Send { .. }));
        assert!(matches!(effects[..], [Effect::Send { peer: OTHER_PEER, message: ConsensusMessage::Certificate(_) }]));
    }
}
