//! Section W and rules F1 and R2 over several signer windows. Nodes 0 and 1 are the attacker, with 25% of the hash rate.

use nilvara_consensus::ConsensusStatus;
use nilvara_types::{Parameters, PeerId, PendingReason, Profile, SecretKey};

use crate::{
    cluster::{Cluster, Disk},
    parameters::approve_rate,
};

const WINDOW_EPOCHS: u64 = 3;

pub fn create_parameters() -> Parameters {
    Parameters {
        initial_vote_work: 1,
        epoch_length: 40,
        window_epochs: WINDOW_EPOCHS,
        snapshot_interval: 20,
        ..Profile::Fast.to_parameters()
    }
}

pub fn start_cluster() -> Cluster {
    let mut cluster = Cluster::with_parameters(8, create_parameters());
    cluster.run_seconds(8.0);
    cluster
}

pub fn run_epochs(cluster: &mut Cluster, epoch_count: u64) {
    let last_epoch = cluster.get_status(0).signing.epoch + epoch_count;
    for _ in 0..60 * epoch_count {
        cluster.run_steps(8);
        if cluster.get_status(0).signing.epoch >= last_epoch {
            return;
        }
    }
    panic!("epoch {last_epoch} is not reached: {:?}", cluster.get_status(0));
}

pub fn get_attacker_share(cluster: &Cluster) -> f64 {
    (0..2).map(|index| cluster.get_status(index).signing.own_weight_share).sum()
}

/// Returns a cluster that has lacked 31% of the hash rate for two windows, with nodes 6 and 7 paused.
pub fn start_cluster_with_outage() -> Cluster {
    let mut cluster = start_cluster();
    cluster.nodes[2..6].iter_mut().for_each(|node| node.votes_per_step = 7);
    cluster.nodes[6..].iter_mut().for_each(|node| node.is_paused = true);
    run_epochs(&mut cluster, 2 * WINDOW_EPOCHS);
    assert!(get_attacker_share(&cluster) > 0.35);
    cluster
}

pub fn is_finalizing(cluster: &mut Cluster, index: usize) -> bool {
    let final_height = cluster.get_status(index).final_height;
    cluster.run_steps(32);
    cluster.get_status(index).final_height > final_height
}

#[test]
fn an_attacker_that_gained_a_third_in_an_outage_finalizes_neither_side_of_a_partition() {
    let mut cluster = start_cluster_with_outage();
    assert_eq!(cluster.get_status(2).signing.signer_risk, 1.0);
    assert!(is_finalizing(&mut cluster, 2));
    // The attacker signs on both sides, and mines on side 0.
    for index in 0..2 {
        let (key, disk) = (cluster.nodes[index].key.clone(), cluster.nodes[index].disk.clone());
        cluster.nodes[6 + index] = cluster.create_node(key, disk, true);
        cluster.nodes[6 + index].votes_per_step = 0;
    }
    cluster.nodes[4..].iter_mut().for_each(|node| node.side = 1);
    cluster.connect_nodes();
    let committed_height = cluster.get_status(2).tip_height;
    // Node 3 forgets which boundaries had too few commits.
    run_epochs(&mut cluster, WINDOW_EPOCHS);
    cluster.nodes[3].disk.snapshot = cluster.nodes[3].latest_snapshot.clone();
    cluster.restart_node(3, None);
    cluster.nodes[3].votes_per_step = 7;
    run_epochs(&mut cluster, WINDOW_EPOCHS);
    for status in (2..6).map(|index| cluster.get_status(index)) {
        assert!(status.committed_height > committed_height + 10, "{status:?}");
        assert!(status.final_height <= committed_height && status.withheld_reason.is_some(), "{status:?}");
    }
}

#[test]
fn finality_waits_for_more_signers_while_the_attacker_may_hold_a_third() {
    let mut cluster = start_cluster_with_outage();
    cluster.nodes[4..6].iter_mut().for_each(|node| node.side = 1);
    let tip_height = cluster.get_status(2).tip_height;
    cluster.run_seconds(12.0);
    let status = cluster.get_status(2);
    assert!(status.final_height <= tip_height, "the partition began at height {tip_height}: {status:?}");
    assert_eq!(status.withheld_reason, Some(PendingReason::InsufficientSigners));
    assert!(status.committed_height > status.final_height + 8, "{status:?}");
    cluster.nodes[4..6].iter_mut().for_each(|node| node.side = 0);
    cluster.run_seconds(15.0);
    assert!(is_finalizing(&mut cluster, 2));
    cluster.nodes[2..6].iter_mut().for_each(|node| node.votes_per_step = 12);
    run_epochs(&mut cluster, WINDOW_EPOCHS + 1);
    assert!(cluster.get_status(2).signing.signer_risk <= 1e-9 && is_finalizing(&mut cluster, 2));
}

/// The estimates of rule C6 ignore stalls, and rule C7 lets the votes of these count.
#[test]
fn signer_risk_covers_the_weight_that_the_attacker_mines_in_stalls() {
    let mut cluster = start_cluster();
    run_epochs(&mut cluster, 1);
    let mut largest_share = 0.0_f64;
    for _ in 0..32 {
        for (is_stalled, seconds) in [(true, 15.0), (false, 12.0)] {
            for (index, node) in cluster.nodes.iter_mut().enumerate().skip(2) {
                (node.side, node.votes_per_step) = if is_stalled { (index, 0) } else { (0, 8) };
            }
            cluster.run_seconds(seconds);
        }
        let attacker_share = get_attacker_share(&cluster);
        assert!(attacker_share < 1.0 / 3.0 || cluster.get_status(0).signing.signer_risk == 1.0, "{attacker_share}");
        largest_share = largest_share.max(attacker_share);
    }
    assert!(largest_share > 1.0 / 3.0 && cluster.get_status(2).signing.epoch > 2 * WINDOW_EPOCHS, "{largest_share}");
}

#[test]
fn a_key_with_a_third_of_the_hash_rate_counts_as_the_attackers() {
    let mut cluster = start_cluster();
    cluster.nodes[0].votes_per_step = 48;
    run_epochs(&mut cluster, WINDOW_EPOCHS + 2);
    assert!(cluster.get_status(2).signing.largest_key_share > 0.45 && is_finalizing(&mut cluster, 2));
    // The remaining 77% are a quorum, of which that key could be all that a rival's shares.
    cluster.nodes[5..].iter_mut().for_each(|node| node.side = 1);
    cluster.run_seconds(12.0);
    let status = cluster.get_status(2);
    assert!(status.withheld_reason.is_some() && status.committed_height > status.final_height + 8, "{status:?}");
    assert!(cluster.nodes[2].disk.stored_blocks.iter().all(|(_, risk)| risk.signer_risk <= 1e-9));
}

#[test]
fn the_status_names_a_key_with_two_thirds_only_if_it_stops_finality() {
    for (weights, expected) in [([1, 1, 1, 1], true), ([7, 1, 1, 1], false)] {
        let mut cluster = Cluster::with_weights(&weights, create_parameters());
        cluster.nodes.iter_mut().zip([48, 6, 6, 6]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
        run_epochs(&mut cluster, WINDOW_EPOCHS + 1);
        restart_from_snapshot(&mut cluster, 1, None);
        cluster.run_seconds(8.0);
        assert_eq!(is_finalizing(&mut cluster, 0), !expected, "weights {weights:?}");
        let signing = cluster.get_status(1).signing;
        assert_eq!(signing.required_commit_share.map(|share| share > 1.0), expected.then_some(true), "{signing:?}");
        // Without votes both networks stall, although all of their weight participates.
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
        cluster.run_seconds(30.0);
        let ConsensusStatus { withheld_reason, signing, .. } = cluster.get_status(1);
        assert!(withheld_reason.is_some() && signing.participating_weight_share > 0.99, "{signing:?}");
        assert_eq!(signing.required_commit_share.map(|share| share > 1.0), expected.then_some(true), "{signing:?}");
    }
}

/// Returns five equal founders, of which node 3 is cut off, and node 4 has returned by a snapshot after most of a window.
pub fn return_node_by_snapshot() -> Cluster {
    let mut cluster = Cluster::with_parameters(5, Parameters { window_epochs: 8, ..create_parameters() });
    run_epochs(&mut cluster, 1);
    cluster.nodes[4].is_paused = true;
    run_epochs(&mut cluster, 7);
    cluster.nodes[3].side = 1;
    run_epochs(&mut cluster, 1);
    // The snapshot must include the boundary that only three nodes have committed.
    cluster.run_seconds(12.0);
    let (snapshot, peer_disk) = (cluster.nodes[0].latest_snapshot.clone(), cluster.nodes[0].disk.clone());
    let disk = &mut cluster.nodes[4].disk;
    (disk.snapshot, disk.stored_blocks, disk.epoch_proofs) =
        (snapshot, peer_disk.stored_blocks, peer_disk.epoch_proofs);
    disk.certificate = None;
    cluster.restart_node(4, None);
    cluster.run_seconds(12.0);
    assert!(is_finalizing(&mut cluster, 0), "{:?}", cluster.get_status(0));
    cluster
}

#[test]
fn a_node_that_returns_by_a_snapshot_finalizes_with_the_signers_that_its_peers_need() {
    let mut cluster = return_node_by_snapshot();
    assert!(is_finalizing(&mut cluster, 4), "{:?}", cluster.get_status(4));
}

#[test]
fn a_syncing_node_states_the_commit_share_that_the_participating_weight_misses() {
    let mut cluster = start_cluster_with_outage();
    cluster.has_echoes = true;
    cluster.nodes[4..6].iter_mut().for_each(|node| node.side = 1);
    cluster.run_seconds(6.0);
    cluster.restart_node(2, None);
    cluster.nodes[2].votes_per_step = 7;
    cluster.run_seconds(12.0);
    let ConsensusStatus { withheld_reason, signing, .. } = cluster.get_status(2);
    assert_eq!(withheld_reason, Some(PendingReason::Syncing));
    assert!(signing.participating_weight_share > 2.0 / 3.0, "{signing:?}");
    assert!(signing.required_commit_share > Some(signing.participating_weight_share), "{signing:?}");
    cluster.nodes[4..6].iter_mut().for_each(|node| node.side = 0);
    cluster.run_seconds(20.0);
    assert!(is_finalizing(&mut cluster, 2), "{:?}", cluster.get_status(2));
    assert_eq!(cluster.get_status(2).signing.required_commit_share, None);
}

/// Returns four miners with 56% of the genesis rate, of which only node 0 is a founder.
pub fn start_small_cluster() -> Cluster {
    let mut cluster = Cluster::with_parameters(1, create_parameters());
    for index in 0..3 {
        let joiner = cluster.create_node(SecretKey::derive_insecure("joiner", index), Disk::default(), true);
        cluster.nodes.push(joiner);
    }
    cluster.connect_nodes();
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 9);
    run_epochs(&mut cluster, WINDOW_EPOCHS + 1);
    assert!(is_finalizing(&mut cluster, 0));
    cluster
}

#[test]
fn finality_resumes_once_the_signers_of_a_boundary_with_too_few_commits_have_returned() {
    for is_restarted in [false, true] {
        let mut cluster = start_small_cluster();
        cluster.nodes[3].side = 1;
        run_epochs(&mut cluster, 1);
        cluster.run_seconds(8.0);
        assert!(!is_finalizing(&mut cluster, 0));
        cluster.nodes[3].side = 0;
        cluster.nodes[3].disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
        cluster.nodes[3].disk.certificate = None;
        cluster.restart_node(3, None);
        if is_restarted {
            cluster.nodes[0].disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
            cluster.restart_node(0, None);
        }
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 9);
        cluster.run_seconds(25.0);
        assert!((0..4).all(|index| is_finalizing(&mut cluster, index)), "is_restarted {is_restarted}");
    }
}

#[test]
fn a_node_that_is_upgraded_during_an_outage_counts_the_lost_work() {
    let mut cluster = start_cluster_with_outage();
    // Earlier releases store no reference rate.
    cluster.nodes[2].disk.signing_state = None;
    cluster.nodes[2].disk.snapshot = cluster.nodes[2].latest_snapshot.clone();
    cluster.restart_node(2, None);
    cluster.nodes[2].votes_per_step = 7;
    cluster.run_seconds(8.0);
    cluster.nodes[4..6].iter_mut().for_each(|node| node.side = 1);
    cluster.run_seconds(12.0);
    let status = cluster.get_status(2);
    assert!(status.reference_vote_rate > 450.0 && status.committed_height > status.final_height + 8, "{status:?}");
}

/// Restarts node `index` from its latest snapshot with `signing_state`, and gives it time to resume.
fn restart_from_snapshot(cluster: &mut Cluster, index: usize, signing_state: Option<Vec<u8>>) {
    let node = &mut cluster.nodes[index];
    let votes_per_step = node.votes_per_step;
    (node.disk.signing_state, node.disk.snapshot) = (signing_state, node.latest_snapshot.clone());
    cluster.restart_node(index, None);
    cluster.nodes[index].votes_per_step = votes_per_step;
    cluster.run_seconds(4.0);
}

/// Neither the genesis nor the snapshot's window shows the hash rate before the outage.
#[test]
fn a_snapshot_from_a_long_outage_does_not_hide_the_lost_work_of_a_grown_network() {
    let mut cluster = start_cluster();
    let early_state = cluster.nodes[3].disk.signing_state.clone();
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 80);
    run_epochs(&mut cluster, 2 * WINDOW_EPOCHS);
    cluster.nodes[2..6].iter_mut().for_each(|node| node.votes_per_step = 70);
    cluster.nodes[6..].iter_mut().for_each(|node| node.is_paused = true);
    run_epochs(&mut cluster, 2 * WINDOW_EPOCHS);
    assert!(get_attacker_share(&cluster) > 0.35);
    // Node 2 is upgraded from a release that stores no reference rate, and node 3 has missed the growth.
    restart_from_snapshot(&mut cluster, 2, None);
    restart_from_snapshot(&mut cluster, 3, early_state);
    cluster.run_seconds(8.0);
    for index in [2, 3] {
        assert_eq!(cluster.get_status(index).signing.signer_risk, 1.0, "node {index}");
        assert!(is_finalizing(&mut cluster, index), "node {index}");
    }
    cluster.nodes[4..6].iter_mut().for_each(|node| node.side = 1);
    cluster.run_seconds(16.0);
    for status in [2, 3].map(|index| cluster.get_status(index)) {
        assert_eq!(status.withheld_reason, Some(PendingReason::InsufficientSigners), "{status:?}");
        assert!(status.committed_height > status.final_height + 8, "{status:?}");
    }
}

#[test]
fn an_untrusted_disk_needs_reports_that_cover_the_attackers_weight() {
    let mut cluster = start_cluster_with_outage();
    cluster.nodes[5].side = 1;
    cluster.restart_node(4, Some(cluster.nodes[4].disk.clone()));
    cluster.run_seconds(10.0);
    assert!(cluster.get_status(4).signing.reported_weight_share.is_some_and(|share| share > 2.0 / 3.0));
    cluster.nodes[5].side = 0;
    cluster.run_seconds(20.0);
    assert!(cluster.get_status(4).signing.is_signing);
}

#[test]
fn a_miner_that_stayed_for_under_half_a_window_does_not_raise_the_reference_rate_of_an_upgraded_node() {
    let mut cluster = start_cluster();
    run_epochs(&mut cluster, WINDOW_EPOCHS);
    for (votes_per_step, step_count) in [(32, 80), (8, 0)] {
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = votes_per_step);
        cluster.run_steps(step_count);
    }
    run_epochs(&mut cluster, 2);
    restart_from_snapshot(&mut cluster, 2, None);
    let [upgraded_rate, running_rate] = [2, 3].map(|index| cluster.get_status(index).reference_vote_rate);
    assert!(upgraded_rate < 1.05 * running_rate, "{upgraded_rate} and {running_rate}");
}

#[test]
fn signer_risk_covers_the_weight_that_the_attacker_mined_in_stalls_before_a_snapshot() {
    let mut cluster = start_cluster();
    for _ in 0..32 {
        for (is_stalled, seconds) in [(true, 15.0), (false, 12.0)] {
            for (index, node) in cluster.nodes.iter_mut().enumerate().skip(2) {
                (node.side, node.votes_per_step) = if is_stalled { (index, 0) } else { (0, 8) };
            }
            cluster.run_seconds(seconds);
        }
        if get_attacker_share(&cluster) > 0.35 {
            break;
        }
    }
    restart_from_snapshot(&mut cluster, 2, None);
    assert!(get_attacker_share(&cluster) > 1.0 / 3.0);
    assert_eq!(cluster.get_status(2).signing.reported_weight_share, None, "node 2 has not resumed");
    assert_eq!(cluster.get_status(2).signing.signer_risk, 1.0, "the estimates of rule C6 ignore stalls");
}

/// Starts an observer from the latest snapshot of node 1, and returns its index.
pub fn add_joiner(cluster: &mut Cluster) -> usize {
    let mut disk = cluster.nodes[1].disk.clone();
    (disk.snapshot, disk.signing_state, disk.final_block) = (cluster.nodes[1].latest_snapshot.clone(), None, None);
    let mut joiner = cluster.create_node(SecretKey::derive_insecure("observer", 0), disk, true);
    joiner.votes_per_step = 0;
    cluster.nodes.push(joiner);
    cluster.connect_nodes();
    cluster.nodes.len() - 1
}

#[test]
fn running_nodes_relay_the_commits_that_a_joiner_needs() {
    let parameters = Parameters { window_epochs: 8, ..create_parameters() };
    let mut cluster = Cluster::with_weights(&[&[1], &[0; 15][..]].concat(), parameters);
    // With three quarters of the reference hash rate, a final block needs more commits than a certificate has.
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 3);
    run_epochs(&mut cluster, 9);
    let index = add_joiner(&mut cluster);
    cluster.nodes[index].relay_peer = Some(PeerId(1));
    cluster.run_seconds(10.0);
    assert!(is_finalizing(&mut cluster, index), "{:?}", cluster.get_status(index));
}

#[test]
fn a_joiner_far_below_the_reference_rate_needs_no_signer_that_has_left() {
    let mut cluster = Cluster::with_weights(&[1, 0, 0, 0, 0], create_parameters());
    for vote_counts in [[8, 8, 8, 8, 5], [9, 9, 9, 9, 0]] {
        cluster.nodes.iter_mut().zip(vote_counts).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
        run_epochs(&mut cluster, WINDOW_EPOCHS + 2);
    }
    cluster.nodes[4].is_paused = true;
    let index = add_joiner(&mut cluster);
    cluster.run_seconds(15.0);
    assert!(is_finalizing(&mut cluster, 0));
    assert!(is_finalizing(&mut cluster, index), "{:?}", cluster.get_status(index));
}

/// Returns a cluster whose node `index` has started with an untrusted disk, a window after the last of four founders left.
/// The reference hash rate is 64 votes per step.
pub fn restore_node_after_departure(vote_counts: [usize; 3], index: usize, is_rate_approved: bool) -> Cluster {
    let mut cluster = Cluster::with_parameters(4, create_parameters());
    cluster.run_seconds(8.0);
    cluster.nodes[3].is_paused = true;
    cluster.nodes.iter_mut().zip(vote_counts).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    run_epochs(&mut cluster, WINDOW_EPOCHS + 1);
    if is_rate_approved {
        approve_rate(&mut cluster, 0..3, 8.0 * vote_counts.iter().sum::<usize>() as f64);
        run_epochs(&mut cluster, 2);
    }
    cluster.restart_node(index, Some(cluster.nodes[index].disk.clone()));
    cluster.nodes[index].votes_per_step = vote_counts[index];
    cluster.run_seconds(15.0);
    cluster
}

#[test]
fn a_restored_node_does_not_count_its_own_third_as_faulty_reports() {
    let mut cluster = restore_node_after_departure([22, 21, 21], 0, false);
    assert!(cluster.get_status(0).signing.is_disk_trusted && is_finalizing(&mut cluster, 0));
}

#[test]
fn an_approved_rate_lets_a_restored_node_resume_after_a_departure() {
    let signing = restore_node_after_departure([17, 16, 16], 0, false).get_status(0).signing;
    assert!(!signing.is_signing && signing.required_report_share > Some(2.0 / 3.0), "{signing:?}");
    let mut cluster = restore_node_after_departure([17, 16, 16], 0, true);
    assert!(is_finalizing(&mut cluster, 0), "{:?}", cluster.get_status(0));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_rate_that_is_approved_after_the_restore_lets_the_node_resume() {
    let mut cluster = restore_node_after_departure([17, 16, 16], 0, false);
    assert!(!cluster.get_status(0).signing.is_signing);
    approve_rate(&mut cluster, 0..3, 8.0 * 49.0);
    cluster.run_seconds(120.0);
    let signing = cluster.get_status(0).signing;
    assert!(signing.is_signing, "known issue: the change needs final blocks, which need the restored node");
    assert!(is_finalizing(&mut cluster, 0), "{:?}", cluster.get_status(0));
}

#[test]
fn an_approved_rate_does_not_exempt_a_reporting_key_with_a_third() {
    let signing = restore_node_after_departure([17, 16, 16], 1, true).get_status(1).signing;
    assert!(!signing.is_signing && signing.required_report_share > Some(2.0 / 3.0), "{signing:?}");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_restored_node_resumes_beside_an_honest_key_with_a_third() {
    let mut cluster = restore_node_after_departure([17, 16, 16], 1, true);
    let signing = cluster.get_status(1).signing;
    assert!(signing.is_signing, "known issue: that key could hide final blocks, so it takes a recovery");
    assert!(is_finalizing(&mut cluster, 1), "{:?}", cluster.get_status(1));
}

/// The honest reporters, nodes 3 and 4, have under a third of the weight.
#[test]
fn its_own_operators_approval_resumes_no_restored_node_on_too_few_reports() {
    let mut cluster = start_cluster_with_outage();
    cluster.nodes[5].is_paused = true;
    cluster.restart_node(2, Some(cluster.nodes[2].disk.clone()));
    cluster.nodes[2].votes_per_step = 7;
    approve_rate(&mut cluster, [2], 44.0 * 8.0);
    cluster.run_seconds(15.0);
    assert!(!cluster.get_status(2).signing.is_signing);
}

/// Returns whether a restored node signs on reports that omit final blocks. Each founder mines its weight per step.
///
/// Nodes 0 and 1 finalize with the faulty nodes, from index 4 on, for `epoch_count` epochs while nodes 2 and 3 are down.
/// Then all start from their disks of epoch 0, and only nodes 0 and 1 report that disk as untrusted.
pub fn resumes_on_stale_reports(weights: &[u64], epoch_count: u64) -> bool {
    let mut cluster = Cluster::with_weights(weights, create_parameters());
    cluster.nodes.iter_mut().zip(weights).for_each(|(node, weight)| node.votes_per_step = *weight as usize);
    cluster.run_seconds(8.0);
    let copies = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.clone()));
    cluster.nodes[2..4].iter_mut().for_each(|node| node.is_paused = true);
    (0..epoch_count).for_each(|_| run_epochs(&mut cluster, 1));
    cluster.run_seconds(8.0);
    let final_height = cluster.get_status(0).final_height;
    assert!(final_height > cluster.get_status(2).tip_height + 2, "{:?}", cluster.get_status(0));
    for (index, copy) in copies.into_iter().enumerate() {
        cluster.nodes[index].disk = copy.clone();
        cluster.restart_node(index, (index < 2).then_some(copy));
    }
    cluster.run_seconds(10.0);
    (0..2).any(|index| cluster.get_status(index).signing.last_signed_height.is_some())
}

#[test]
fn one_key_with_28_percent_hides_no_final_block_from_restored_nodes() {
    for epoch_count in [0, 2] {
        assert!(!resumes_on_stale_reports(&[12, 13, 10, 11, 18], epoch_count), "epoch_count {epoch_count}");
    }
}

#[test]
fn two_keys_within_attacker_share_hide_no_final_block_from_restored_nodes() {
    assert!(!resumes_on_stale_reports(&[13, 14, 10, 11, 8, 8], 2));
}

#[test]
fn restored_nodes_resume_beside_a_key_with_28_percent_if_the_other_reporters_have_a_third() {
    let mut cluster = Cluster::with_weights(&[19, 19, 17, 17, 28], create_parameters());
    cluster.run_seconds(8.0);
    (0..2).for_each(|index| cluster.restart_node(index, Some(cluster.nodes[index].disk.clone())));
    cluster.run_seconds(15.0);
    cluster.assert_progress();
}

#[test]
fn one_of_three_founders_resumes_after_a_restore() {
    for weights in [[1, 1, 1], [34, 33, 33], [33, 34, 33], [34, 34, 32], [40, 33, 27]] {
        let mut cluster = Cluster::with_weights(&weights, create_parameters());
        cluster.run_seconds(4.0);
        cluster.restart_node(0, Some(cluster.nodes[0].disk.clone()));
        cluster.run_seconds(8.0);
        assert!(cluster.get_status(0).signing.is_signing, "weights {weights:?}");
    }
}

/// Returns whether node 0, with 39% of the weight, resumes on an untrusted disk a window after node `index` replaced its key.
pub fn resumes_after_handover(index: usize) -> bool {
    let weights = [25, 20, 19];
    let mut cluster = Cluster::with_weights(&weights, create_parameters());
    let node = &mut cluster.nodes[index];
    node.disk.previous_key = Some(std::mem::replace(&mut node.key, SecretKey::derive_insecure("handover", 0)));
    cluster.restart_node(index, None);
    cluster.nodes.iter_mut().zip(weights).for_each(|(node, weight)| node.votes_per_step = weight as usize);
    run_epochs(&mut cluster, WINDOW_EPOCHS + 1);
    assert!(is_finalizing(&mut cluster, 0) && !cluster.get_status(index).signing.is_handover_pending);
    cluster.restart_node(0, Some(cluster.nodes[0].disk.clone()));
    cluster.run_seconds(15.0);
    cluster.get_status(0).signing.is_signing
}

#[test]
fn a_restored_node_resumes_after_its_own_or_a_reporters_handover() {
    assert!(resumes_after_handover(0) && resumes_after_handover(1));
}

#[test]
fn signer_risk_is_1_until_a_started_node_knows_the_current_table() {
    assert_eq!(ConsensusStatus::default().signing.signer_risk, 1.0);
    let mut cluster = start_cluster();
    run_epochs(&mut cluster, 1);
    let expected_risk = cluster.get_status(0).signing.signer_risk;
    assert!(0.0 < expected_risk && expected_risk <= 1e-9);
    cluster.restart_node(0, None);
    assert_eq!(cluster.get_status(0).signing.signer_risk, 1.0);
    cluster.run_seconds(2.0);
    assert_eq!(cluster.get_status(0).signing.signer_risk, expected_risk);
}

/// See `journal/outage-weight.md`.
#[test]
fn an_attacker_only_pauses_finality_while_a_third_of_the_honest_miners_is_down() {
    let mut cluster = start_cluster();
    cluster.nodes[6..].iter_mut().for_each(|node| node.is_paused = true);
    run_epochs(&mut cluster, 3 * WINDOW_EPOCHS);
    assert!(is_finalizing(&mut cluster, 2));
    cluster.nodes[..3].iter_mut().for_each(|node| node.side = 1);
    cluster.run_seconds(30.0);
    for index in [2, 3] {
        assert!(!is_finalizing(&mut cluster, index));
        assert_eq!(cluster.get_status(index).withheld_reason, Some(PendingReason::InsufficientSigners));
    }
    cluster.nodes[..3].iter_mut().for_each(|node| node.side = 0);
    cluster.run_seconds(20.0);
    assert!(is_finalizing(&mut cluster, 2) && is_finalizing(&mut cluster, 3));
}

/// Node 1 replaces its key at a boundary that node 3 misses. Returns whether all nodes finalize after the return of node 3.
fn settles_boundary_after_handover(is_restarted: bool) -> bool {
    let mut cluster = start_small_cluster();
    let previous_key = std::mem::replace(&mut cluster.nodes[1].key, SecretKey::derive_insecure("handover", 0));
    cluster.nodes[1].disk.previous_key = Some(previous_key.clone());
    cluster.restart_node(1, None);
    cluster.nodes[1].votes_per_step = 9;
    let epoch = cluster.get_status(0).signing.epoch;
    cluster.wait_until(20, |cluster| cluster.get_status(1).signing.is_signing);
    cluster.nodes[3].side = 1;
    run_epochs(&mut cluster, 1);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 12);
    cluster.run_seconds(12.0);
    let status = cluster.get_status(0);
    assert_eq!(cluster.nodes[0].engine.pool().checkpoint().table.find_index(&previous_key.public_key()), None);
    assert!(status.final_height < (epoch + 1) * 40 && !status.is_hash_rate_low, "{status:?}");
    cluster.nodes[3].side = 0;
    cluster.nodes[3].disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    cluster.nodes[3].disk.certificate = None;
    cluster.restart_node(3, None);
    if is_restarted {
        cluster.nodes[0].disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
        cluster.restart_node(0, None);
    }
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 9);
    cluster.run_seconds(25.0);
    (0..4).all(|index| is_finalizing(&mut cluster, index))
}

#[test]
fn a_signer_that_has_replaced_its_key_still_settles_a_boundary_with_too_few_commits() {
    assert!(settles_boundary_after_handover(false));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_node_that_starts_from_a_later_snapshot_counts_a_replaced_key_for_such_a_boundary() {
    assert!(settles_boundary_after_handover(true), "known issue: epoch proofs lack the handovers");
}
