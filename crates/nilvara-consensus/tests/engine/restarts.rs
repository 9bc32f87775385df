//! Sections R and E, and the delay monitor.

use std::time::Duration;

use nilvara_consensus::{Consensus, Engine, EngineOptions, EngineSetup, Input, Now};
use nilvara_types::{ConsensusMessage, Parameters, PendingReason, Profile, SecretKey};

use crate::cluster::{Cluster, Disk};

#[test]
fn restored_disks_never_resume_by_timeout() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    let copies = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.clone()));
    cluster.run_seconds(8.0);
    cluster.nodes[3].side = 1;
    (0..3).for_each(|index| cluster.restart_node(index, Some(copies[index].clone())));
    for _ in 0..2 {
        cluster.run_seconds(120.0);
        for status in (0..3).map(|index| cluster.get_status(index)) {
            assert_eq!(
                (status.withheld_reason, status.signing.last_signed_height),
                (Some(PendingReason::Syncing), None)
            );
        }
        cluster.nodes[3].side = 0;
    }
}

#[test]
fn a_signer_resumes_as_quickly_after_many_restarts_as_after_the_first() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    let measure_restart_seconds = |_| {
        let final_height = cluster.get_status(0).final_height;
        cluster.restart_node(3, None);
        let has_resumed = |_: &u32| {
            cluster.run_seconds(1.0);
            let status = cluster.get_status(3);
            status.final_height > final_height && status.withheld_reason.is_none()
        };
        (1..120).find(has_resumed).expect("the node resumes within 120 s")
    };
    let seconds = Vec::from_iter((0..22).map(measure_restart_seconds));
    assert!(seconds[..10].iter().all(|seconds| *seconds <= 6), "{seconds:?}");
    assert!(seconds.iter().all(|seconds| *seconds <= 12), "the restarts have taken {seconds:?} s");
}

#[test]
fn two_nodes_that_reach_only_each_other_stay_syncing() {
    let mut cluster = Cluster::new(7);
    cluster.run_seconds(8.0);
    for index in 0..2 {
        cluster.nodes[index].side = 1;
        cluster.restart_node(index, None);
    }
    cluster.run_seconds(12.0);
    assert_eq!(cluster.get_status(0).withheld_reason, Some(PendingReason::Syncing));
    assert_eq!(cluster.get_status(0).signing.reported_weight_share, Some(2.0 / 7.0));
    assert_eq!(cluster.get_status(2).signing.missing_signers.len(), 2);
    cluster.nodes.iter_mut().for_each(|node| node.side = 0);
    cluster.run_seconds(20.0);
    cluster.assert_progress();
}

#[test]
fn engines_restart_from_blocks_with_pruned_signatures() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    for index in 0..4 {
        let blocks = &mut cluster.nodes[index].disk.stored_blocks;
        blocks.iter_mut().for_each(|(block, _)| *block = block.prune_signatures().into());
        assert!(blocks.last().unwrap().0.has_pruned_signatures());
        cluster.restart_node(index, None);
    }
    cluster.run_seconds(0.5);
    let certificates = cluster.nodes[0].engine.pool().list_certificates(0, 0..=u64::MAX);
    assert!(certificates.map(|certificate| certificate.signatures.len()).min() >= Some(3));
    cluster.run_seconds(12.0);
    cluster.assert_progress();
    assert_eq!(cluster.penalty_count, 0);
}

#[test]
fn finality_resumes_with_a_third_of_the_disks_empty() {
    let mut cluster = Cluster::new(6);
    cluster.run_seconds(4.0);
    (0..6).for_each(|index| cluster.restart_node(index, (index < 2).then(Disk::default)));
    cluster.run_seconds(4.75);
    assert!(!cluster.get_status(0).signing.is_disk_trusted && !cluster.get_status(5).signing.is_signing);
    cluster.run_seconds(4.0);
    cluster.assert_progress();
    assert!(cluster.get_status(0).signing.is_disk_trusted);
}

/// The restarts fall on every step around several epoch boundaries, and also between a resumption and the next prepare.
#[test]
fn repeated_restarts_of_all_nodes_leave_no_limit_without_its_certificate() {
    let mut cluster = Cluster::with_epoch_length(4, 4);
    for step_count in (0..24).flat_map(|index| [52 + index, 1 + index]) {
        cluster.run_seconds(f64::from(step_count) * 0.125);
        (0..4).for_each(|index| cluster.restart_node(index, None));
    }
    cluster.run_seconds(8.0);
    cluster.assert_progress();
    assert!(cluster.get_status(0).signing.epoch > 20);
}

#[test]
fn nodes_with_wrong_clocks_sign() {
    for offset_ms in [3_000, -3_000, 300_000, -300_000] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.nodes[0].clock_offset_ms = offset_ms;
        for index in 1..4 {
            cluster.run_seconds(16.0);
            cluster.assert_progress();
            assert_eq!(cluster.get_status(index).signing.missing_signers, [], "offset {offset_ms}");
            cluster.restart_node(index, None);
        }
    }
}

#[test]
fn a_key_on_two_nodes_is_reported_but_a_restart_is_not() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(4.0);
    cluster.restart_node(0, None);
    cluster.run_seconds(6.0);
    assert!(!cluster.get_status(0).signing.is_key_duplicated);
    let duplicate = cluster.create_node(cluster.nodes[0].key.clone(), Disk::default(), false);
    cluster.nodes.push(duplicate);
    cluster.connect_nodes();
    cluster.run_seconds(6.0);
    assert_eq!([0, 1, 4].map(|index| cluster.get_status(index).signing.is_key_duplicated), [true, false, true]);
}

#[test]
fn present_signers_that_do_not_sign_are_reported_as_insufficient() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    (0..2).for_each(|index| cluster.restart_node(index, Some(cluster.nodes[index].disk.clone())));
    cluster.run_seconds(20.0);
    assert_eq!(cluster.get_status(3).withheld_reason, Some(PendingReason::InsufficientSigners));
}

#[test]
fn a_node_fetches_all_committed_blocks_that_its_peers_have_not_stored() {
    let mut cluster = Cluster::new(12);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 2);
    cluster.nodes[0].is_paused = true;
    cluster.wait_until(160, |cluster| cluster.get_status(1).committed_height >= 120);
    let status = cluster.get_status(1);
    assert!(status.final_height == 0 && status.committed_height > 100, "committed_height {}", status.committed_height);
    cluster.restart_node(0, None);
    cluster.run_seconds(60.0);
    assert!(cluster.get_status(0).committed_height > status.committed_height);
}

#[test]
fn joiners_with_untrusted_disks_sign_in_their_first_epoch() {
    let parameters =
        Parameters { initial_vote_work: 1, epoch_length: 120, window_epochs: 1, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(4, parameters);
    for index in 0..4 {
        let joiner = cluster.create_node(SecretKey::derive_insecure("joiner", index), Disk::default(), false);
        cluster.nodes.push(joiner);
    }
    cluster.connect_nodes();
    cluster.run_seconds(160.0);
    assert_eq!(cluster.get_status(0).signing.signer_count, 8);
    cluster.assert_progress();
}

#[test]
fn a_late_heartbeat_from_before_a_clock_correction_is_no_duplicate() {
    let mut cluster = Cluster::new(4);
    cluster.nodes[0].clock_offset_ms = 60_000;
    cluster.restart_node(0, None);
    cluster.run_seconds(8.0);
    let key = cluster.nodes[0].key.public_key();
    let heartbeat = (0..64).find_map(|_| {
        cluster.run_seconds(0.125);
        cluster.nodes[1].inputs.iter().find_map(|input| match input {
            Input::Message { message: ConsensusMessage::Heartbeat(heartbeat), .. } if heartbeat.key == key => {
                Some(heartbeat.clone())
            }
            _ => None,
        })
    });
    cluster.nodes[0].clock_offset_ms = 0;
    cluster.restart_node(0, None);
    cluster.run_seconds(5.0);
    cluster.inject_message(0, ConsensusMessage::Heartbeat(heartbeat.unwrap()));
    cluster.run_seconds(1.0);
    assert!(!cluster.get_status(0).signing.is_key_duplicated);
}

#[test]
fn the_status_has_the_weight_of_a_retired_key() {
    let cluster = Cluster::new(4);
    let options =
        EngineOptions { retired_keys: [cluster.nodes[0].key.public_key()].into(), ..EngineOptions::default() };
    let (genesis, key) = (cluster.nodes[0].engine.genesis().clone(), SecretKey::derive_insecure("substitute", 0));
    let engine = Consensus::new(
        EngineSetup { options, ..EngineSetup::new(genesis, std::sync::Arc::new(key), [0; 32]) },
        Now::default(),
    );
    let signing = engine.unwrap().get_status(Now::default()).signing;
    assert_eq!((signing.own_weight_share, signing.is_signing), (0.25, false));
}

#[test]
fn nodes_resume_at_once_after_their_clocks_were_set_back() {
    let mut cluster = Cluster::new(4);
    for offset_ms in [300_000, 300_000, 0] {
        for index in 0..2 {
            cluster.nodes[index].clock_offset_ms = offset_ms;
            cluster.restart_node(index, None);
        }
        cluster.run_seconds(12.0);
    }
    cluster.assert_progress();
}

#[test]
fn a_node_resumes_at_once_after_a_backward_step_between_two_wrong_clocks() {
    let mut cluster = Cluster::new(4);
    for offset_ms in [200_000, 200_000, 200_000, 200_000, -200_000] {
        cluster.nodes[0].clock_offset_ms = offset_ms;
        cluster.restart_node(0, None);
        cluster.run_seconds(6.0);
    }
    cluster.assert_progress();
}

#[test]
fn a_node_that_finds_its_key_in_use_signs_nothing_in_a_later_partition() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    let duplicate = cluster.create_node(cluster.nodes[0].key.clone(), cluster.nodes[0].disk.clone(), true);
    cluster.nodes.push(duplicate);
    cluster.connect_nodes();
    cluster.run_seconds(8.0);
    assert_eq!([0, 4].map(|index| cluster.get_status(index).signing.is_signing), [true, false]);
    let signed_height = cluster.get_status(4).signing.last_signed_height;
    cluster.nodes[0].side = 1;
    cluster.run_seconds(40.0);
    let signing = cluster.get_status(4).signing;
    assert_eq!((signing.last_signed_height, signing.is_key_duplicated), (signed_height, true));
}

#[test]
fn a_paused_node_and_the_copy_that_replaced_it_do_not_both_keep_signing() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    cluster.nodes[0].is_paused = true;
    let duplicate = cluster.create_node(cluster.nodes[0].key.clone(), cluster.nodes[0].disk.clone(), false);
    cluster.nodes.push(duplicate);
    cluster.connect_nodes();
    cluster.run_seconds(12.0);
    assert!(cluster.get_status(4).signing.is_signing);
    cluster.nodes[0].is_paused = false;
    cluster.run_seconds(20.0);
    assert!([0, 4].into_iter().any(|index| !cluster.get_status(index).signing.is_signing));
}

#[test]
fn an_engine_keeps_the_inherited_is_key_in_use() {
    let cluster = Cluster::new(4);
    let (genesis, key) = (cluster.nodes[0].engine.genesis().clone(), cluster.nodes[0].key.clone());
    let setup = EngineSetup { is_key_in_use: true, ..EngineSetup::new(genesis, std::sync::Arc::new(key), [0; 32]) };
    let signing = Consensus::new(setup, Now::default()).unwrap().get_status(Now::default()).signing;
    assert!(signing.is_key_in_use && signing.is_key_duplicated);
}

#[test]
fn finality_is_withheld_if_the_nodes_exceed_the_delay_bound_one_after_another() {
    for (node_count, delay_ms) in [(4, 3_000), (4, 2_250), (7, 3_000), (7, 5_000)] {
        let mut cluster = Cluster::new(node_count);
        cluster.run_seconds(8.0);
        for index in 0..node_count {
            cluster.nodes[index].send_delay = Duration::from_millis(delay_ms);
            cluster.run_seconds(30.0);
        }
        let committed_height = (0..node_count).map(|index| cluster.get_status(index).committed_height).max().unwrap();
        cluster.run_seconds(90.0);
        for status in (0..node_count).map(|index| cluster.get_status(index)) {
            let is_withheld = status.withheld_reason.is_some() && status.final_height <= committed_height;
            assert!(is_withheld, "node_count {node_count}, delay_ms {delay_ms}: {status:?}");
        }
        assert_eq!(cluster.get_status(0).withheld_reason, Some(PendingReason::DelayExceeded));
        cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::ZERO);
        cluster.run_seconds(15.0);
        cluster.assert_progress();
    }
}

/// Returns five nodes whose delay has just risen to 1.25 s.
fn start_cluster_with_delay() -> Cluster {
    let mut cluster = Cluster::new(5);
    cluster.run_seconds(8.0);
    cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(1_250));
    cluster
}

/// Runs `cluster` for `seconds`, and returns the longest stall of node 0's finality in seconds.
fn measure_longest_stall(cluster: &mut Cluster, seconds: usize) -> usize {
    let heights = Vec::from_iter((0..seconds).map(|_| {
        cluster.run_seconds(1.0);
        cluster.get_status(0).final_height
    }));
    heights.chunk_by(u64::eq).map(<[u64]>::len).max().unwrap()
}

#[test]
fn a_steady_delay_within_the_bound_causes_no_repeated_stall() {
    let mut cluster = start_cluster_with_delay();
    cluster.run_seconds(45.0);
    let stall_seconds = measure_longest_stall(&mut cluster, 240);
    assert!(stall_seconds < 15, "a stall of {stall_seconds} s");
}

#[test]
fn a_delay_increase_within_the_bound_causes_no_stall() {
    let stall_seconds = measure_longest_stall(&mut start_cluster_with_delay(), 45);
    assert!(stall_seconds < 15, "a stall of {stall_seconds} s");
}

#[test]
fn a_restart_of_required_signers_during_a_steady_delay_causes_no_repeated_stall() {
    let mut cluster = start_cluster_with_delay();
    cluster.run_seconds(45.0);
    for index in [3, 4] {
        cluster.restart_node(index, None);
        cluster.nodes[index].send_delay = Duration::from_millis(1_250);
    }
    let stall_seconds = measure_longest_stall(&mut cluster, 70);
    assert!(stall_seconds < 15, "a stall of {stall_seconds} s");
}

#[test]
fn view_timeouts_shrink_on_fast_links_despite_a_late_quarter_or_a_clock_offset() {
    let measure_view_delay_ms = |cluster: &mut Cluster| loop {
        if let Some(round) = cluster.nodes[0].engine.round() {
            break round.delay.as_millis();
        }
        cluster.run_steps(1);
    };
    for (late_node_delay_ms, clock_offset_ms) in [(1_250, 0), (0, -1_250)] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(1_250));
        cluster.run_seconds(45.0);
        assert!(measure_view_delay_ms(&mut cluster) >= 1_250);
        cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::ZERO);
        // Node 0 measures no round trip after these restarts, so it takes `clock_offset_ms` for delay.
        for index in 1..4 {
            cluster.nodes[index].clock_offset_ms = clock_offset_ms;
            cluster.restart_node(index, None);
        }
        cluster.nodes[3].send_delay = Duration::from_millis(late_node_delay_ms);
        cluster.run_seconds(60.0);
        assert!(!cluster.get_status(0).is_in_backoff, "clock_offset_ms {clock_offset_ms}");
        assert!(measure_view_delay_ms(&mut cluster) <= 500, "clock_offset_ms {clock_offset_ms}");
    }
}

#[test]
fn a_quorum_that_needs_a_signer_with_a_slow_clock_is_never_suspended() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    cluster.nodes[0].clock_offset_ms = -300_000;
    cluster.restart_node(0, None);
    cluster.run_seconds(20.0);
    cluster.nodes[3].is_paused = true;
    for _ in 0..8 * 40 {
        cluster.run_steps(1);
        assert_eq!(cluster.get_status(1).withheld_reason, None);
    }
}

#[test]
fn a_delay_increase_within_the_bound_suspends_no_quorum_with_a_slow_clock() {
    for (initial_delay_ms, increased_delay_ms) in
        [(125, 1_375), (625, 1_375), (875, 1_500), (625, 1_750), (1_750, 1_875)]
    {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.nodes[0].clock_offset_ms = -5_000;
        cluster.restart_node(0, None);
        cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(initial_delay_ms));
        cluster.run_seconds(30.0);
        cluster.nodes[3].is_paused = true;
        cluster.run_seconds(30.0);
        cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(increased_delay_ms));
        for _ in 0..8 * 20 {
            cluster.run_steps(1);
            let reason = cluster.get_status(1).withheld_reason;
            assert_ne!(reason, Some(PendingReason::DelayExceeded), "increased_delay_ms {increased_delay_ms}");
        }
        cluster.nodes[0].send_delay = Duration::from_millis(2_500);
        cluster.run_seconds(15.0);
        assert_eq!(cluster.get_status(1).withheld_reason, Some(PendingReason::DelayExceeded));
    }
}

#[test]
fn a_node_resumes_at_once_after_two_backward_clock_steps() {
    for weight in [3_333, 1] {
        for offsets_ms in [[200_000, 100_000, -200_000], [200_000, 200_000, -200_000]] {
            let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
            let mut cluster = Cluster::with_weights(&[weight, 3_333, 3_333, 3_333], parameters);
            for offset_ms in offsets_ms {
                cluster.nodes[0].clock_offset_ms = offset_ms;
                cluster.restart_node(0, None);
                cluster.nodes[0].votes_per_step = 0;
                cluster.run_seconds(10.0);
            }
            assert!(cluster.get_status(0).signing.is_signing, "weight {weight}, offsets_ms {offsets_ms:?}");
        }
    }
}

#[test]
fn finality_resumes_within_20_seconds_after_a_needed_signer_has_restarted_with_a_slow_clock() {
    for downtime_seconds in [3.0, 15.0] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.nodes[3].is_paused = true;
        cluster.run_seconds(15.0);
        cluster.nodes[0].is_paused = true;
        cluster.run_seconds(downtime_seconds);
        let tip_height = cluster.get_status(1).tip_height;
        cluster.nodes[0].clock_offset_ms = -200_000;
        cluster.restart_node(0, None);
        cluster.run_seconds(20.0);
        let status = cluster.get_status(1);
        assert!(status.final_height > tip_height, "downtime_seconds {downtime_seconds}: {status:?}");
    }
}

/// Returns the heights of the prepares that node 0 has signed in the next `seconds`.
fn list_prepared_heights(cluster: &mut Cluster, seconds: usize) -> std::collections::BTreeSet<u64> {
    let read_height = |_| {
        cluster.run_steps(1);
        cluster.get_status(0).signing.last_signed_height
    };
    (0..8 * seconds).filter_map(read_height).collect()
}

#[test]
fn a_restored_signer_prepares_the_height_above_its_reports_only_with_waivers() {
    for is_needed in [false, true] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
        cluster.run_seconds(1.0);
        let locked_height = cluster.get_status(1).tip_height + 1;
        cluster.restart_node(0, Some(cluster.nodes[0].disk.clone()));
        cluster.nodes[0].votes_per_step = 0;
        cluster.run_seconds(3.0);
        // Node 3 then prepares nothing, but says that it signs, so only the timeout causes the waivers.
        cluster.nodes[3].delayed_checks = is_needed.then(Vec::new);
        cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 16);
        let heights = list_prepared_heights(&mut cluster, 5);
        assert!(!heights.contains(&locked_height) && heights.is_empty() == is_needed, "{heights:?}");
        assert_eq!(list_prepared_heights(&mut cluster, 4).contains(&locked_height), is_needed);
        assert!(cluster.get_status(1).committed_height > locked_height);
    }
}

#[test]
fn a_commit_survives_a_restart_of_all_nodes_with_its_certificate() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
    cluster.run_seconds(1.0);
    let status = cluster.get_status(0);
    assert!(status.committed_height == status.tip_height && status.final_height < status.tip_height);
    (0..4).for_each(|index| cluster.restart_node(index, None));
    cluster.run_seconds(10.0);
    cluster.assert_progress();
    assert_eq!(cluster.nodes[0].disk.stored_blocks[status.tip_height as usize - 1].0.hash(), status.tip_hash);
}

#[test]
fn nodes_whose_tip_is_their_snapshot_mine_on_its_parent() {
    let parameters = Parameters { initial_vote_work: 1, snapshot_interval: 1, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(4, parameters);
    cluster.run_seconds(8.0);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
    cluster.run_seconds(1.0);
    // A tip lacks the votes to become final, so the disks adopt it as they would after a sync.
    let parameters = cluster.genesis.parameters.clone();
    for index in 0..4 {
        let node = &mut cluster.nodes[index];
        let (tip, stored_height) = (node.engine.tree().tip(), node.engine.tree().stored().height());
        assert!(node.engine.tree().committed().hash() == tip.hash() && stored_height < tip.height());
        let chain_state = tip.state.encode_snapshot(&parameters);
        node.disk.snapshot = Some(nilvara_consensus::ChainSnapshot { block: tip.block.clone(), chain_state });
        node.disk.stored_blocks.clear();
        node.disk.certificate = None;
        cluster.restart_node(index, None);
        assert_eq!(cluster.nodes[index].engine.tree().list_blocks(..).count(), 1);
    }
    cluster.run_seconds(10.0);
    cluster.assert_progress();
}
