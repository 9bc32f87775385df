//! The delay monitor and the reasons for withholding finality.

use nilvara_types::*;

use super::{cluster::Cluster, node::*};
use crate::Effect;

fn assert_reason_everywhere(cluster: &Cluster, expected: Option<PendingReason>) {
    (0..cluster.nodes.len()).for_each(|index| assert_eq!(cluster.find_withheld_reason(index), expected));
}

fn build_heartbeat(cluster: &Cluster, index: usize, timestamp_ms: u64) -> ConsensusMessage {
    let key = derive_key(index);
    let mut heartbeat =
        Heartbeat { key, timestamp_ms, final_height: 0, is_signing: true, signature: Signature([0; 64]) };
    heartbeat.signature = sign_as(key, &heartbeat.compute_signing_hash(&cluster.genesis.compute_network_id()));
    ConsensusMessage::Heartbeat(heartbeat)
}

#[test]
fn added_delay_keeps_new_blocks_pending_until_it_ends() {
    let mut cluster = Cluster::new(4);
    cluster.run_for(20_500);
    cluster.delay_ms = 5_000;
    cluster.run_for(40_000);
    assert!(cluster.nodes[0].get_final_height() <= 20);
    assert_reason_everywhere(&cluster, Some(PendingReason::DelayExceeded));
    let status = cluster.nodes[0].finality.get_status(cluster.get_now(0));
    assert_eq!((status.late_weight_share, status.measured_delay.unwrap().as_millis()), (0.75, 5_000));
    cluster.delay_ms = 100;
    cluster.run_until_finality_advances(10_000);
    assert_reason_everywhere(&cluster, None);
}

#[test]
fn delay_at_the_bound_does_not_suspend_signing() {
    let mut cluster = Cluster::new(4);
    cluster.delay_ms = 2_000;
    cluster.run_for(41_000);
    assert_eq!(cluster.latencies_ms, [11_000; 30]);
}

#[test]
fn even_partition_withholds_finality_until_it_heals() {
    let mut cluster = Cluster::new(4);
    cluster.run_for(20_500);
    cluster.conditions[2..].iter_mut().for_each(|conditions| conditions.side = 1);
    cluster.run_for(11_000);
    assert!(cluster.nodes.iter().all(|node| node.get_final_height() == 13));
    assert_reason_everywhere(&cluster, Some(PendingReason::InsufficientSigners));
    cluster.run_for(49_000);
    cluster.conditions.iter_mut().for_each(|conditions| conditions.side = 0);
    cluster.run_until_finality_advances(10_000);
}

#[test]
fn quarter_of_the_weight_with_wrong_timestamps_delays_nobody() {
    for clock_offset_ms in [-300_000, 300_000] {
        let mut cluster = Cluster::new(4);
        cluster.run_for(10_000);
        cluster.conditions[3].clock_offset_ms = clock_offset_ms;
        cluster.run_for(30_500);
        assert_eq!(cluster.latencies_ms, [7_200; 33]);
        assert_reason_everywhere(&cluster, None);

        // Once its clock is corrected, the signer counts towards the quorum again.
        cluster.conditions[3].clock_offset_ms = 0;
        cluster.conditions[2].is_online = false;
        cluster.run_for(20_000);
        cluster.run_until_finality_advances(1_000);
    }
}

#[test]
fn replayed_heartbeats_do_not_make_honest_signers_late() {
    let mut cluster = Cluster::new(4);
    for _ in 0..410 {
        for (signer_index, destination) in (0..4).flat_map(|index| (0..4).map(move |other| (index, other))) {
            let heartbeat = build_heartbeat(&cluster, signer_index, cluster.get_now(0).wall_ms - 60_000);
            cluster.inject_message(destination, heartbeat);
        }
        cluster.run_for(50);
    }
    assert_eq!(cluster.latencies_ms, [7_200; 13]);
}

#[test]
fn new_connections_at_most_double_the_heartbeat_rate_and_only_while_signing_is_suspended() {
    for (side, expected_count) in [(0, 1), (1, 2)] {
        let mut cluster = Cluster::new(4);
        cluster.conditions[0].side = side;
        // Node 0 sends a heartbeat in the last step.
        cluster.run_for(20_050);
        let (node, mut effects) = (&mut cluster.nodes[0], Vec::new());
        for time_ms in (20_100..=24_050).step_by(50) {
            node.finality.handle_peer_connected(PeerId(1));
            effects.extend(node.poll_effects(build_now(time_ms)));
        }
        effects.retain(|effect| {
            matches!(effect, Effect::Broadcast { message: ConsensusMessage::Heartbeat(_), source: None })
        });
        assert_eq!(effects.len(), expected_count);
    }
}
