//! Honest nodes under random delays, restarts and partitions.

use std::time::Duration;

use nilvara_consensus::ConsensusStatus;
use nilvara_sim::{Cluster, DiskState, Fault, SimulationOptions};
use nilvara_types::{Parameters, PendingReason, Profile};

const HONEST_COUNT: usize = 6;

/// Short epochs and snapshot intervals on the `fast` profile.
fn create_options(seed: u64) -> SimulationOptions {
    let parameters = Parameters {
        initial_vote_work: 1,
        epoch_length: 20,
        window_epochs: 6,
        snapshot_interval: 10,
        ..Profile::Fast.to_parameters()
    };
    SimulationOptions { parameters, ..SimulationOptions::new(Profile::Fast, HONEST_COUNT, 1, seed) }
}

fn list_statuses(cluster: &Cluster) -> Vec<ConsensusStatus> {
    (0..HONEST_COUNT).map(|index| cluster.get_status(index)).collect()
}

/// Asserts that every node finalizes a block above all current tips within `timeout_seconds`.
fn assert_finality_resumes(cluster: &mut Cluster, timeout_seconds: u64) {
    let tip_height = list_statuses(cluster).iter().map(|status| status.tip_height).max().unwrap();
    cluster.run_for(Duration::from_secs(timeout_seconds));
    for status in list_statuses(cluster) {
        assert!(status.final_height > tip_height, "final height {}, expected over {tip_height}", status.final_height);
    }
    let report = cluster.build_report();
    assert_eq!((report.conflict_count, report.honest_penalty_count, report.halt_count), (0, 0, 0));
}

#[test]
fn every_profile_finalizes_at_its_expected_latency() {
    for (profile, run_seconds, expected_seconds) in
        [(Profile::Fast, 120, 2.0..5.0), (Profile::OneBlock, 400, 15.0..27.5), (Profile::K51, 900, 15.0..77.5)]
    {
        let parameters = Parameters { initial_vote_work: 1, ..profile.to_parameters() };
        let mut cluster = Cluster::new(SimulationOptions { parameters, ..create_options(1) }).unwrap();
        cluster.run_for(Duration::from_secs(run_seconds));
        let report = cluster.build_report();
        assert!(report.final_block_count >= 20, "{profile}: {} final blocks", report.final_block_count);
        let median = report.latencies.compute_quantile(0.5);
        assert!(expected_seconds.contains(&median), "{profile}: median submit-to-final time {median} s");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second, other] = [2, 2, 3].map(|seed| {
        let mut cluster = Cluster::new(create_options(seed)).unwrap();
        cluster.run_for(Duration::from_secs(30));
        cluster.build_report()
    });
    assert_eq!(first, second);
    assert_ne!(first, other);
}

#[test]
fn a_new_miner_becomes_a_signer_and_an_idle_founder_ages_out() {
    let mut cluster = Cluster::new(SimulationOptions { non_founder_count: 1, ..create_options(4) }).unwrap();
    cluster.scale_hash_rate(1, 0.0);
    assert!(!cluster.get_status(0).signing.is_signing);
    cluster.run_for(Duration::from_secs(180));
    let signing = cluster.get_status(0).signing;
    assert!(signing.epoch >= 6 && signing.last_signed_height.is_some(), "{signing:?}");
    assert!((0.18..0.22).contains(&signing.own_weight_share), "{signing:?}");
    assert_eq!(cluster.get_status(1).signing.own_weight_share, 0.0);
}

#[test]
fn a_node_started_from_a_snapshot_follows_the_same_chain_and_signs_again() {
    let mut cluster = Cluster::new(create_options(5)).unwrap();
    // Height 30 lies inside an epoch, and height 60 is a boundary.
    for (index, height) in [(0, 30), (1, 60)] {
        while cluster.get_status(index).final_height <= height {
            cluster.run_for(Duration::from_secs(1));
            assert!(cluster.get_status(index).tip_height < 100, "finality has stalled");
        }
        cluster.apply_fault(&Fault::Restart(vec![index], DiskState::Current));
    }
    assert_finality_resumes(&mut cluster, 15);
    for status in list_statuses(&cluster) {
        assert!(status.signing.last_signed_height > Some(80), "{:?}", status.signing);
        assert_eq!(status.withheld_reason, None);
    }
}

#[test]
fn finality_resumes_after_all_nodes_restart() {
    let mut cluster = Cluster::new(create_options(6)).unwrap();
    cluster.run_for(Duration::from_secs(45));
    cluster.apply_fault(&Fault::Restart((0..HONEST_COUNT).collect(), DiskState::Current));
    assert_finality_resumes(&mut cluster, 15);
}

#[test]
fn an_even_partition_withholds_finality_until_it_heals() {
    for partition_seconds in [15, 60, 400] {
        let mut options = create_options(partition_seconds);
        options.parameters.epoch_length = 150;
        let mut cluster = Cluster::new(options).unwrap();
        cluster.run_for(Duration::from_secs(20));
        cluster.apply_fault(&Fault::Partition(vec![(0..HONEST_COUNT / 2).collect()]));
        cluster.run_for(Duration::from_secs(3));
        let before = list_statuses(&cluster);
        cluster.run_for(Duration::from_secs(partition_seconds));
        for (status, before) in list_statuses(&cluster).iter().zip(before) {
            // A block that both sides have committed can still meet the vote bound.
            assert_eq!(status.committed_height, before.committed_height);
            assert!(status.final_height <= before.committed_height);
            assert_eq!(status.withheld_reason, Some(PendingReason::InsufficientSigners));
        }
        cluster.apply_fault(&Fault::Heal);
        assert_finality_resumes(&mut cluster, 15);
    }
}

#[test]
fn an_isolated_node_catches_up() {
    let mut cluster = Cluster::new(create_options(7)).unwrap();
    cluster.run_for(Duration::from_secs(20));
    cluster.apply_fault(&Fault::Partition(vec![vec![0]]));
    cluster.run_for(Duration::from_secs(60));
    assert!(cluster.get_status(1).final_height > cluster.get_status(0).final_height + 20);
    cluster.apply_fault(&Fault::Heal);
    assert_finality_resumes(&mut cluster, 20);
}

#[test]
fn excess_delay_withholds_finality_until_it_ends() {
    let mut cluster = Cluster::new(create_options(8)).unwrap();
    cluster.run_for(Duration::from_secs(20));
    cluster.apply_fault(&Fault::Delay(Duration::from_secs(5)));
    cluster.run_for(Duration::from_secs(40));
    assert!(list_statuses(&cluster).iter().all(|status| status.withheld_reason == Some(PendingReason::DelayExceeded)));
    cluster.apply_fault(&Fault::Heal);
    assert_finality_resumes(&mut cluster, 15);
}

#[test]
fn vote_work_follows_the_hash_rate() {
    for (factor, expected_work) in [(1.5, 88..=104), (0.6, 35..=42)] {
        let parameters = Parameters { initial_vote_work: 64, ..Profile::K51.to_parameters() };
        let mut cluster = Cluster::new(SimulationOptions { parameters, ..create_options(9) }).unwrap();
        (0..HONEST_COUNT).for_each(|index| cluster.scale_hash_rate(index, factor));
        cluster.run_for(Duration::from_secs(5_000));
        let work = cluster.get_status(0).vote_work;
        assert!(expected_work.contains(&work), "vote work is {work} at {factor} times the hash rate");
    }
}
