//! Rule P, and the reference hash rate that a node accepts.

use nilvara_consensus::{Input, Variant, VoteRequirement};
use nilvara_types::{BLOCK_VERSION, HashRate, ParameterChange, ParameterProposal, Parameters, PendingReason};

use crate::{
    cluster::Cluster,
    signer_bound::{
        add_joiner, create_parameters, is_finalizing, run_epochs, start_cluster_with_outage, start_small_cluster,
    },
};

fn approve_change(cluster: &mut Cluster, indexes: impl IntoIterator<Item = usize>, change: ParameterChange) {
    for index in indexes {
        let proposal = ParameterProposal { sequence: cluster.get_status(index).proposal_count, change };
        cluster.nodes[index].inputs.push(Input::ApproveParameterChange(proposal));
    }
}

pub fn approve_rate(cluster: &mut Cluster, indexes: impl IntoIterator<Item = usize>, rate: f64) {
    let change =
        ParameterChange { reference_hash_rate: Some(HashRate::from_attempts_per_second(rate)), ..Default::default() };
    approve_change(cluster, indexes, change);
}

fn get_accepted_rate(cluster: &Cluster, index: usize) -> f64 {
    let status = cluster.get_status(index);
    status.reference_vote_rate * status.vote_work as f64
}

fn restart_from_disk(cluster: &mut Cluster, index: usize) {
    let votes_per_step = cluster.nodes[index].votes_per_step;
    cluster.restart_node(index, None);
    cluster.nodes[index].votes_per_step = votes_per_step;
}

/// Returns seven founders that mine 22% of the genesis rate of 512, and finalize nothing.
fn start_stalled_cluster() -> Cluster {
    let mut cluster = Cluster::new(7);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 2);
    cluster.run_seconds(15.0);
    cluster
}

#[test]
fn approvals_of_under_a_quorum_or_of_different_values_change_nothing() {
    let mut cluster = start_stalled_cluster();
    approve_rate(&mut cluster, 0..4, 112.0);
    approve_rate(&mut cluster, 4..7, 113.0);
    cluster.run_seconds(30.0);
    for index in 0..7 {
        let status = cluster.get_status(index);
        assert_eq!((status.final_height, status.proposal_count, get_accepted_rate(&cluster, index)), (0, 0, 512.0));
    }
    let approval = cluster.get_status(0).approval.unwrap();
    assert!((approval.approved_weight_share - 4.0 / 7.0).abs() < 1e-9, "{approval:?}");
}

/// Nodes 5 and 6 cannot tell the others from an attacker with stolen keys.
#[test]
fn a_recorded_rate_that_misses_the_vote_bound_applies_only_where_the_operator_has_approved_it() {
    let mut cluster = start_stalled_cluster();
    approve_rate(&mut cluster, 0..4, 112.0);
    cluster.run_seconds(1.0);
    restart_from_disk(&mut cluster, 0);
    approve_rate(&mut cluster, [4], 112.0);
    cluster.run_seconds(25.0);
    [1, 6].into_iter().for_each(|index| restart_from_disk(&mut cluster, index));
    cluster.run_seconds(25.0);
    for index in 0..7 {
        let status = cluster.get_status(index);
        assert_eq!((status.proposal_count, status.reference_hash_rate.to_attempts_per_second()), (1, 112.0));
        let expected = if index < 5 { (112.0, true) } else { (512.0, false) };
        assert_eq!((get_accepted_rate(&cluster, index), status.final_height > 0), expected, "node {index}");
    }
    assert_eq!(cluster.get_status(5).withheld_reason, Some(PendingReason::LowHashRate));
    assert!(cluster.nodes[5].lowered_risks.is_empty());
    approve_rate(&mut cluster, 5..7, 112.0);
    cluster.run_seconds(10.0);
    cluster.assert_progress();
    assert_eq!(cluster.get_status(0).proposal_count, 1);
}

#[test]
fn a_second_proposal_is_also_measured_against_the_accepted_rate() {
    let mut cluster = start_stalled_cluster();
    for rate in [200.0, 100.0] {
        approve_rate(&mut cluster, 0..6, rate);
        cluster.run_seconds(20.0);
    }
    let status = cluster.get_status(6);
    assert_eq!((status.proposal_count, status.final_height, get_accepted_rate(&cluster, 6)), (2, 0, 512.0));
}

#[test]
fn every_node_accepts_a_recorded_rate_that_meets_the_vote_bound_without_a_pause() {
    let mut cluster = Cluster::new(7);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 6);
    cluster.run_seconds(10.0);
    approve_rate(&mut cluster, 0..5, 336.0);
    (0..5).for_each(|_| cluster.assert_progress());
    assert_eq!([0, 6].map(|index| get_accepted_rate(&cluster, index)), [336.0; 2]);
}

#[test]
fn an_approved_rate_rises_again_with_the_hash_rate() {
    let mut cluster = Cluster::with_parameters(4, create_parameters());
    approve_rate(&mut cluster, 0..4, 128.0);
    cluster.run_seconds(10.0);
    assert_eq!(get_accepted_rate(&cluster, 0), 128.0);
    run_epochs(&mut cluster, 3);
    assert!(get_accepted_rate(&cluster, 0) > 450.0, "{:?}", cluster.get_status(0));
}

#[test]
fn an_approval_expires() {
    let mut cluster =
        Cluster::with_parameters(4, Parameters { epoch_length: 10, snapshot_interval: 10, ..create_parameters() });
    approve_rate(&mut cluster, 0..2, 400.0);
    run_epochs(&mut cluster, 26);
    approve_rate(&mut cluster, 2..4, 400.0);
    cluster.run_seconds(10.0);
    let status = cluster.get_status(0);
    assert!(status.approval.is_none() && status.proposal_count == 0, "{status:?}");
}

#[test]
fn a_proposal_needs_more_than_a_quorum_while_the_attacker_may_hold_a_third() {
    let mut cluster = start_cluster_with_outage();
    approve_rate(&mut cluster, [0, 1, 2, 3], 352.0);
    cluster.run_seconds(10.0);
    let status = cluster.get_status(0);
    assert!(status.proposal_count == 0 && status.approval.unwrap().approved_weight_share > 2.0 / 3.0, "{status:?}");
    approve_rate(&mut cluster, [4], 352.0);
    cluster.run_seconds(10.0);
    assert_eq!(cluster.get_status(0).proposal_count, 1);
}

#[test]
fn an_approval_ends_the_stall_of_signers_and_joiners_after_a_signer_has_left_a_small_network() {
    let mut cluster = start_small_cluster();
    cluster.nodes[3].is_paused = true;
    run_epochs(&mut cluster, 4);
    assert!(!is_finalizing(&mut cluster, 0));
    approve_rate(&mut cluster, 0..3, 3.0 * 9.0 * 8.0);
    run_epochs(&mut cluster, 2);
    cluster.run_seconds(15.0);
    assert!((0..3).all(|index| is_finalizing(&mut cluster, index)), "{:?}", cluster.get_status(0));
    let boundary = &cluster.nodes[0].disk.epoch_proofs.values().next_back().unwrap().finality.headers[0];
    cluster.options.trusted_boundary = Some(boundary.compute_hash());
    let index = add_joiner(&mut cluster);
    cluster.run_seconds(25.0);
    assert!(is_finalizing(&mut cluster, index), "{:?}", cluster.get_status(index));
}

#[test]
fn a_joiner_and_a_restored_node_have_the_figures_of_their_peers() {
    let mut cluster = start_cluster_with_outage();
    let joiner_index = add_joiner(&mut cluster);
    let mut disk = cluster.nodes[2].disk.clone();
    (disk.snapshot, disk.signing_state) = (cluster.nodes[2].latest_snapshot.clone(), None);
    cluster.restart_node(2, Some(disk));
    cluster.nodes[2].votes_per_step = 7;
    run_epochs(&mut cluster, 1);
    cluster.run_seconds(3.0);
    let figures = [3, 2, joiner_index].map(|index| {
        let status = cluster.get_status(index);
        (status.reference_hash_rate, status.signing.max_attacker_share)
    });
    assert!(figures[0].1 > 0.35 && figures == [figures[0]; 3], "{figures:?}");
}

#[test]
fn a_node_without_weight_states_that_it_has_no_vote_bound() {
    let mut cluster = Cluster::with_weights(&[0, 1, 1], Parameters { initial_vote_work: 1, ..create_parameters() });
    cluster.nodes.iter_mut().zip([0, 8, 8]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    cluster.run_seconds(20.0);
    let (node, status) = (&cluster.nodes[0], cluster.get_status(0));
    assert!(status.final_height > 0 && status.vote_requirement == VoteRequirement::None, "{status:?}");
    assert!(node.lowered_risks.is_empty() && node.disk.stored_blocks.iter().all(|(_, risk)| risk.vote_risk.is_none()));
}

#[test]
fn a_later_block_version_activates_without_a_pause_and_stops_a_node_that_lacks_it() {
    let mut cluster = Cluster::with_parameters(4, create_parameters());
    cluster.options.variant = Some(Variant::NextBlockVersion);
    for index in 0..3 {
        restart_from_disk(&mut cluster, index);
    }
    approve_change(
        &mut cluster,
        0..3,
        ParameterChange { block_version: Some(BLOCK_VERSION + 1), ..Default::default() },
    );
    cluster.run_seconds(8.0);
    let status = cluster.get_status(3);
    assert_eq!((status.schedules.version.latest, status.schedules.version.first_epoch), (BLOCK_VERSION + 1, 2));
    while cluster.get_status(0).final_height < 100 {
        assert!(is_finalizing(&mut cluster, 0), "{:?}", cluster.get_status(0));
    }
    for (block, _) in &cluster.nodes[0].disk.stored_blocks {
        assert_eq!(block.header().version, BLOCK_VERSION + u8::from(block.height() > 80));
    }
    let status = cluster.get_status(3);
    assert!(status.lacks_block_version && !status.signing.is_signing && status.tip_height == 80, "{status:?}");
    assert!(!cluster.get_status(0).lacks_block_version && cluster.penalty_count == 0);

    // The node continues once it has the version.
    cluster.nodes[3].disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    cluster.nodes[3].disk.certificate = cluster.nodes[0].disk.certificate.clone();
    restart_from_disk(&mut cluster, 3);
    cluster.run_seconds(10.0);
    cluster.assert_progress();
}

#[test]
fn votes_per_block_and_block_interval_change_without_a_pause_or_lost_work() {
    let mut cluster = Cluster::with_parameters(4, Parameters { initial_vote_work: 4, ..create_parameters() });
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 64);
    cluster.run_seconds(8.0);
    let mut previous_count = 128;
    for (votes_per_block, block_interval_ms) in [(512, 250), (256, 500), (384, 1_000), (128, 250)] {
        let change = ParameterChange {
            votes_per_block: Some(votes_per_block),
            block_interval_ms: Some(block_interval_ms),
            ..Default::default()
        };
        approve_change(&mut cluster, 0..3, change);
        cluster.run_seconds(8.0);
        let first_height = 40 * cluster.get_status(3).schedules.vote_rate.first_epoch + 1;
        while cluster.get_status(3).final_height < first_height + 40 {
            assert!(is_finalizing(&mut cluster, 3), "{:?}", cluster.get_status(3));
        }
        let get_block = |height: u64| &cluster.nodes[3].disk.stored_blocks[height as usize - 1].0;
        let counts = [first_height - 1, first_height].map(|height| get_block(height).body().votes.len() as u32);
        assert_eq!(counts, [std::mem::replace(&mut previous_count, votes_per_block), votes_per_block]);
        let expected_work = 2.048 * block_interval_ms as f64 / f64::from(votes_per_block);
        let vote_work = get_block(first_height + 39).header().vote_work;
        assert!(
            (vote_work as f64 / expected_work - 1.0).abs() < 0.3,
            "vote_work {vote_work}, expected {expected_work}"
        );
        let status = cluster.get_status(3);
        assert!((status.reference_hash_rate.to_attempts_per_second() / 2_048.0 - 1.0).abs() < 0.1, "{status:?}");
        assert!(status.signing.signer_risk <= 1e-9, "{status:?}");

        cluster.nodes[2].disk.snapshot = cluster.nodes[2].latest_snapshot.clone();
        restart_from_disk(&mut cluster, 2);
        cluster.run_seconds(10.0);
        assert!(is_finalizing(&mut cluster, 2) && cluster.penalty_count == 0, "{:?}", cluster.get_status(2));
    }
}

/// After a stall, rule C7 lets nodes accept only the votes that a quorum needs.
#[test]
fn a_stall_at_the_start_of_a_larger_quorum_ends() {
    for stall_height in 78..=81 {
        let mut cluster = Cluster::with_parameters(4, create_parameters());
        let change =
            ParameterChange { votes_per_block: Some(512), block_interval_ms: Some(1_000), ..Default::default() };
        approve_change(&mut cluster, 0..4, change);
        while cluster.get_status(0).tip_height < stall_height {
            cluster.run_steps(1);
        }
        assert_eq!(cluster.get_status(0).schedules.vote_rate.first_epoch, 2);
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
        cluster.run_seconds(30.0);
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 16);
        cluster.run_seconds(30.0);
        assert!(is_finalizing(&mut cluster, 0), "stall_height {stall_height}: {:?}", cluster.get_status(0));
    }
}
