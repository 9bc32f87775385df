//! Rule L8.

use std::time::Duration;

use nilvara_consensus::{Effect, Engine, Input};
use nilvara_types::{ConsensusMessage, Hash, PayloadDescription, PayloadNotice, PeerId, SecretKey};

use crate::cluster::Cluster;

/// A payload's check takes one step, which makes leaders announce theirs.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(7);
    (cluster.transaction_count, cluster.builds_early) = (100, true);
    cluster.run_seconds(10.0);
    cluster
}

#[test]
fn signers_check_the_payload_before_its_block_and_keep_approving_its_leader() {
    let mut cluster = start_cluster();
    cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(125));
    let first_index = cluster.get_status(0).tip_height as usize + 4;
    cluster.run_seconds(20.0);
    let blocks = &cluster.nodes[0].disk.stored_blocks[first_index..];
    assert!(blocks.len() > 16);
    for (block, _) in blocks {
        let payload = PayloadDescription::from_header(block.header());
        assert_eq!(cluster.early_checks.iter().filter(|other| **other == payload).count(), cluster.nodes.len());
    }
    let is_reelected = |window: &&[(std::sync::Arc<nilvara_types::Block>, _)]| {
        window[0].0.header().leader == window[2].0.header().leader
    };
    assert!(4 * blocks.windows(3).filter(is_reelected).count() > 3 * (blocks.len() - 2));
    assert_eq!(cluster.penalty_count, 0);
}

/// Stops at a moment at which a node has a candidate and no notice on it. Returns the node's index, the description of a
/// child's payload, and the key of that child's best leader.
fn stop_at_candidate(cluster: &mut Cluster) -> (usize, PayloadDescription, SecretKey) {
    cluster.builds_early = false;
    cluster.run_seconds(2.0);
    while cluster.nodes[0].engine.candidate().is_none() {
        cluster.run_steps(1);
    }
    let parent = cluster.nodes[0].engine.candidate().unwrap();
    let leader = cluster.nodes[0].engine.list_likely_leaders(parent)[0];
    let key = cluster.nodes.iter().find(|node| node.key.public_key() == leader).unwrap().key.clone();
    let is_observer =
        |node: &crate::cluster::Node| node.engine.candidate() == Some(parent) && node.key.public_key() != leader;
    let index = cluster.nodes.iter().position(is_observer).unwrap();
    let height = cluster.get_status(index).tip_height + 2;
    (index, PayloadDescription { height, parent, leader, transaction_count: 7, transactions_root: Hash([7; 32]) }, key)
}

/// Returns whether the node fetches and relays the notice, and whether it penalizes the sender.
fn deliver_notice(cluster: &mut Cluster, index: usize, payload: PayloadDescription, key: &SecretKey) -> [bool; 2] {
    let (now, mut effects) = (cluster.read_clocks(0), Vec::new());
    let message =
        ConsensusMessage::PayloadNotice(PayloadNotice { payload, signature: key.sign(&payload.compute_id()) }.into());
    cluster.nodes[index].engine.handle_input(now, Input::Message { source: PeerId(1_000), message: message.clone() });
    cluster.nodes[index].engine.poll_effects(now, &mut effects);
    let is_fetched = effects.iter().any(|effect| matches!(effect, Effect::CheckEarlyPayload { .. }));
    let is_relayed =
        effects.iter().any(|effect| matches!(effect, Effect::Broadcast { message: sent, .. } if *sent == message));
    assert_eq!(is_fetched, is_relayed);
    [is_fetched, effects.iter().any(|effect| matches!(effect, Effect::Penalize { .. }))]
}

#[test]
fn only_the_first_notice_of_the_best_leader_is_fetched_and_relayed() {
    let mut cluster = start_cluster();
    let (index, payload, key) = stop_at_candidate(&mut cluster);
    let other_keys = Vec::from_iter(cluster.nodes.iter().map(|node| node.key.clone()));
    for other in other_keys.iter().filter(|other| other.public_key() != payload.leader) {
        let other_payload = PayloadDescription { leader: other.public_key(), ..payload };
        assert_eq!(deliver_notice(&mut cluster, index, other_payload, other), [false, false]);
        assert_eq!(deliver_notice(&mut cluster, index, payload, other), [false, true]);
    }
    for refused in [
        PayloadDescription { height: payload.height + 1, ..payload },
        PayloadDescription { parent: Hash([1; 32]), ..payload },
        PayloadDescription { transaction_count: 0, ..payload },
    ] {
        assert_eq!(deliver_notice(&mut cluster, index, refused, &key), [false, false]);
    }
    assert_eq!(deliver_notice(&mut cluster, index, payload, &key), [true, false]);
    for repeated in [payload, PayloadDescription { transaction_count: 8, ..payload }] {
        assert_eq!(deliver_notice(&mut cluster, index, repeated, &key), [false, false]);
    }
}

#[test]
fn a_payload_that_its_leader_does_not_propose_is_discarded_and_delays_no_block() {
    let mut cluster = start_cluster();
    let (index, payload, key) = stop_at_candidate(&mut cluster);
    assert_eq!(deliver_notice(&mut cluster, index, payload, &key), [true, false]);
    cluster.run_seconds(5.0);
    let (block, _) = &cluster.nodes[index].disk.stored_blocks[payload.height as usize - 1];
    assert_eq!((block.header().leader, block.header().payload.transaction_count), (payload.leader, 100));
    assert!(cluster.discarded_hashes.contains(&payload.compute_id()));
}
