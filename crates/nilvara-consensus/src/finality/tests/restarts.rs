//! The restart rule.

use std::time::Duration;

use nilvara_types::*;

use super::{cluster::Cluster, node::*};
use crate::{
    EngineOptions,
    finality::{BlockId, SigningRecord, SigningState},
};

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.run_for(20_500);
    cluster
}

#[test]
fn restarted_signer_signs_only_above_a_final_block_with_its_new_vote() {
    let mut cluster = start_cluster();
    let backup = cluster.nodes[1].signing_state.clone();
    for signing_state in [backup.clone(), backup, Some(Vec::new()), None, Some(vec![0xff])] {
        cluster.restart_node(1, signing_state);
        let anchor_height = cluster.branch_tips[0].height() + 1;
        cluster.signed.clear();
        cluster.run_for(12_000);
        let heights = cluster.signed.iter().filter(|signed| signed.0 == 1).map(|signed| signed.1.height);
        assert_eq!(heights.min(), Some(anchor_height + 1));
    }
}

#[test]
fn finality_resumes_after_half_or_all_nodes_restart_at_any_stage_of_a_round() {
    let cases = [500, 550, 600, 650, 700].map(|offset_ms| (offset_ms, 4, 12_000));
    for (offset_ms, restart_count, timeout_ms) in cases.into_iter().chain([(0, 2, 25_000)]) {
        let mut cluster = start_cluster();
        cluster.run_for(offset_ms);
        (0..restart_count).for_each(|index| cluster.restart_node(index, cluster.nodes[index].signing_state.clone()));
        assert!(cluster.run_until_finality_advances(timeout_ms + 5_000) >= timeout_ms);
        let mut prepares: Vec<_> = (cluster.signed.iter().filter(|signed| signed.1.phase == Phase::Prepare))
            .map(|(index, statement)| (index, statement.height))
            .collect();
        prepares.sort_unstable();
        assert!(prepares.is_sorted_by(|left, right| left < right), "a signer prepared one height twice");
    }
}

#[test]
fn default_restart_timeout_is_shorter_only_once_a_quorum_has_waited_at_the_current_final_height() {
    for (name, restart_timeout, peer_final_height, peers_sign_at_ms, finalization_times_ms, expected_ms) in [
        ("waiting quorum", None, 1, u64::MAX, &[0][..], 12_000),
        ("quorum that resumes first", None, 1, 5_000, &[0], 12_000),
        ("signing quorum", None, 1, 0, &[0], 25_000),
        ("lower final height", None, 0, u64::MAX, &[0], 25_000),
        ("new final block between evaluations", None, 1, u64::MAX, &[0, 1_050], 26_050),
        ("configured timeout", Some(Duration::from_secs(20)), 1, u64::MAX, &[0], 20_000),
    ] {
        let options = EngineOptions { restart_timeout, ..Default::default() };
        let mut node = TestNode::new(&build_genesis(4, 10_000), 0, Some(Vec::new()), &options, build_now(0));
        let resumed_at_ms = (0..30_000).step_by(50).find(|&time_ms| {
            let now = build_now(time_ms);
            if finalization_times_ms.contains(&time_ms) {
                node.chain.insert_block(&build_block(&node.chain.final_block, 0, Vec::new()));
                node.finalize_block(now, node.chain.tip, None);
            }
            node.record_heartbeats(now, 0, peer_final_height, time_ms >= peers_sign_at_ms);
            node.poll_effects(now);
            node.finality.get_status(now).is_signing
        });
        assert_eq!(resumed_at_ms, Some(expected_ms), "{name}");
    }
}

#[test]
fn empty_or_undecodable_disk_never_resumes_by_timeout() {
    for signing_state in [None, Some(vec![0xff])] {
        let mut cluster = start_cluster();
        cluster.conditions[3].is_online = false;
        cluster.restart_node(2, signing_state);
        cluster.signed.clear();
        cluster.run_for(120_000);
        assert!(cluster.signed.iter().all(|signed| signed.0 < 2));
        assert_eq!(cluster.find_withheld_reason(0), Some(PendingReason::InsufficientSigners));
    }
}

#[test]
fn isolated_signer_with_an_old_disk_does_not_resume_by_timeout() {
    let mut cluster = start_cluster();
    cluster.conditions[1].side = 1;
    cluster.nodes[1] = TestNode::new(&cluster.genesis, 1, Some(Vec::new()), &Default::default(), cluster.get_now(1));
    cluster.restart_node(1, Some(Vec::new()));
    cluster.signed.clear();
    cluster.run_for(120_000);
    assert!(cluster.signed.iter().all(|signed| signed.0 != 1));
}

#[test]
fn syncing_node_signs_nothing() {
    let mut cluster = start_cluster();
    cluster.nodes[1].finality.set_syncing(true);
    cluster.signed.clear();
    cluster.run_for(5_000);
    assert!(cluster.signed.iter().all(|signed| signed.0 != 1));
    assert_eq!(cluster.find_withheld_reason(1), Some(PendingReason::Syncing));
}

#[test]
fn signatures_that_peers_return_raise_an_old_state() {
    let mut cluster = start_cluster();
    let backup = cluster.nodes[1].signing_state.clone();
    cluster.conditions[2..].iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    cluster.run_for(5_000);
    let expected = cluster.nodes[1].finality.rules.get_state();
    cluster.restart_node(1, backup);
    assert!(cluster.nodes[1].finality.rules.get_state().commit_height < expected.commit_height);
    cluster.run_for(200);
    let state = cluster.nodes[1].finality.rules.get_state();
    assert_eq!((state.prepared, state.commit_height), (expected.prepared, expected.commit_height));
}

#[test]
fn signing_record_has_a_pinned_versioned_encoding() {
    let prepared = BlockId { height: 3, hash: Hash([9; 32]) };
    let state = SigningState { anchor_height: 1, epoch: 2, prepared, fork_height: 4, commit_height: 5 };
    let record = SigningRecord { state, certificate: None };
    let bytes = record.encode();
    assert_eq!(bytes, encode(&(1_u8, [1_u64, 2, 3], [9_u8; 32], [4_u64, 5], 0_u8)));
    assert_eq!(SigningRecord::decode(&bytes).unwrap(), record);
    assert!((1..bytes.len()).all(|length| SigningRecord::decode(&bytes[..length]).is_err()));
    assert_eq!(SigningRecord::decode(&[2]).unwrap_err().to_string(), "signing state version is 2, expected 1");
}
