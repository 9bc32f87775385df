//! Delays in one direction, and clocks that step while their nodes run.

use std::time::Duration;

use nilvara_consensus::Input;
use nilvara_types::{ConsensusMessage, PendingReason};

use crate::cluster::Cluster;

/// Asserts that node `index` reports `delay_exceeded` throughout the next `seconds`, and finalizes nothing.
#[track_caller]
fn assert_suspended(cluster: &mut Cluster, index: usize, seconds: usize) {
    let final_height = cluster.get_status(index).final_height;
    for _ in 0..seconds {
        cluster.run_seconds(1.0);
        let status = cluster.get_status(index);
        assert_eq!((status.withheld_reason, status.final_height), (Some(PendingReason::DelayExceeded), final_height));
    }
}

#[test]
fn a_one_way_delay_above_the_bound_withholds_finality_although_the_round_trip_is_within_twice_the_bound() {
    for clock_offset_ms in [0, 1_500, -1_500, 300_000] {
        let mut cluster = Cluster::new(4);
        cluster.nodes[3].clock_offset_ms = clock_offset_ms;
        cluster.restart_node(3, None);
        cluster.run_seconds(8.0);
        // Node 3 measures no round trip to these runs of its peers before the delay.
        (0..3).for_each(|index| {
            cluster.restart_node(index, None);
            cluster.run_seconds(8.0);
        });
        cluster.nodes[3].receive_delay = Duration::from_secs(3);
        cluster.run_seconds(15.0);
        assert_suspended(&mut cluster, 3, 45);
        cluster.nodes[3].receive_delay = Duration::ZERO;
        cluster.run_seconds(10.0);
        cluster.assert_progress();
    }
}

#[test]
fn a_slow_round_trip_yields_no_offset_that_hides_a_later_delay() {
    for is_delayed_from_start in [false, true] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        if is_delayed_from_start {
            cluster.restart_node(3, None);
        }
        cluster.nodes[3].receive_delay = Duration::from_millis(5_625);
        cluster.run_seconds(60.0);
        cluster.nodes[3].receive_delay = Duration::from_millis(4_625);
        for _ in 0..45 {
            cluster.run_seconds(1.0);
            let signing = cluster.get_status(3).signing;
            assert!(!signing.is_signing, "is_delayed_from_start {is_delayed_from_start}: {signing:?}");
        }
    }
}

#[test]
fn links_within_the_bound_suspend_no_node_whose_clock_offset_was_never_measured() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    for index in 0..3 {
        cluster.nodes[index].clock_offset_ms = -1_000;
        cluster.restart_node(index, None);
        cluster.run_seconds(8.0);
    }
    cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(1_750));
    cluster.run_seconds(60.0);
    let final_height = cluster.get_status(3).final_height;
    cluster.run_seconds(30.0);
    let status = cluster.get_status(3);
    assert!(status.final_height > final_height && status.signing.late_weight_share == 0.0, "{status:?}");
}

#[test]
fn the_clock_of_a_needed_signer_steps_without_a_suspension() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    cluster.nodes[3].is_paused = true;
    cluster.run_seconds(15.0);
    let key = cluster.nodes[0].key.public_key();
    let mut heartbeats = Vec::new();
    for offset_ms in [300_000, -300_000, -303_000, -300, 0] {
        cluster.nodes[0].clock_offset_ms = offset_ms;
        // Gossip can return a node's earlier heartbeats to it, and deliver them to its peers after later ones.
        for (index, heartbeat) in (0..2).flat_map(|index| heartbeats.iter().cloned().map(move |entry| (index, entry))) {
            cluster.inject_message(index, ConsensusMessage::Heartbeat(heartbeat));
        }
        for _ in 0..8 * 15 {
            cluster.run_steps(1);
            heartbeats.extend(cluster.nodes[1].inputs.iter().filter_map(|input| match input {
                Input::Message { message: ConsensusMessage::Heartbeat(heartbeat), .. } if heartbeat.key == key => {
                    Some(heartbeat.clone())
                }
                _ => None,
            }));
            for status in (0..3).map(|index| cluster.get_status(index)) {
                let is_healthy = status.withheld_reason.is_none() && !status.signing.is_key_duplicated;
                assert!(is_healthy && status.signing.is_signing, "offset_ms {offset_ms}: {status:?}");
            }
        }
    }
}

#[test]
fn a_clock_step_does_not_end_a_suspension() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    cluster.nodes[3].receive_delay = Duration::from_secs(3);
    cluster.run_seconds(15.0);
    for indexes in [3..4, 0..3] {
        cluster.nodes[indexes.clone()]
            .iter_mut()
            .for_each(|node| node.clock_offset_ms += 60_000 - 21_000 * indexes.start as i64);
        assert_suspended(&mut cluster, 3, 40);
    }
}

#[test]
fn a_clock_step_is_not_confused_with_a_simultaneous_change_of_the_delay() {
    let set_delays = |cluster: &mut Cluster, delay_ms, step_ms| {
        let node = &mut cluster.nodes[3];
        [node.send_delay, node.receive_delay] = [Duration::from_millis(delay_ms); 2];
        cluster.nodes[..3].iter_mut().for_each(|node| node.clock_offset_ms += step_ms);
        cluster.run_seconds(20.0);
    };
    for step_ms in [100, -100, 365 * 86_400_000] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        set_delays(&mut cluster, 3_000, step_ms);
        assert_suspended(&mut cluster, 3, 40);

        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        for (delay_ms, step_ms) in [(1_500, 0), (500, step_ms), (1_500, 0)] {
            set_delays(&mut cluster, delay_ms, step_ms);
        }
        let signing = cluster.get_status(3).signing;
        assert!(signing.is_signing && signing.late_weight_share == 0.0, "step_ms {step_ms}: {signing:?}");
    }
}

#[test]
fn signers_commit_every_height_once_a_brief_excess_of_the_delay_has_ended() {
    for excess_step_count in [32, 64] {
        let mut cluster = Cluster::new(4);
        let set_delay = |cluster: &mut Cluster, delay_ms| {
            cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(delay_ms))
        };
        set_delay(&mut cluster, 1_625);
        cluster.run_seconds(40.0);
        set_delay(&mut cluster, 2_125);
        cluster.run_steps(excess_step_count);
        assert!(!cluster.get_status(0).signing.is_signing, "no suspension after {excess_step_count} steps");
        set_delay(&mut cluster, 1_625);
        cluster.wait_until(10, |cluster| (0..4).all(|index| cluster.get_status(index).signing.is_signing));
        let height = cluster.get_status(0).tip_height + 1;
        cluster.wait_until(20, |cluster| cluster.get_status(0).committed_height >= height);
        assert_eq!(cluster.get_status(0).committed_height, height, "excess_step_count {excess_step_count}");
    }
}
