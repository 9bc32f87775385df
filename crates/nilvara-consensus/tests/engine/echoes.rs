//! Echoes of prepares that arrive after the miners have left their block (section V).

use std::time::Duration;

use nilvara_types::FinalityLevel;

use crate::cluster::Cluster;

/// Node 0 waits for the full vote bound, and mines only anchors. Each other node mines `votes_per_step`.
fn start_cluster(send_delay_ms: u64, votes_per_step: usize) -> Cluster {
    let mut cluster = Cluster::new(12);
    (cluster.has_echoes, cluster.options.finality_level) = (true, FinalityLevel::VoteBound);
    cluster.restart_node(0, None);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = votes_per_step);
    (cluster.nodes[0].votes_per_step, cluster.nodes[0].send_delay) = (0, Duration::from_millis(send_delay_ms));
    cluster.run_seconds(10.0);
    cluster
}

/// Returns the most heights by which the final block of node 0 trails its tip during 10 s.
fn measure_max_lag(cluster: &mut Cluster) -> u64 {
    let lags = (0..80).map(|_| {
        cluster.run_steps(1);
        cluster.nodes[0].engine.tree().tip().height() - cluster.get_status(0).final_height
    });
    lags.max().unwrap()
}

#[test]
fn a_signer_whose_prepares_miss_every_certificate_meets_the_vote_bound_from_them() {
    const HEIGHT_MS: u64 = 250;
    let base_lag = measure_max_lag(&mut start_cluster(0, 6));
    for late_height_count in 1..=3 {
        let lag = measure_max_lag(&mut start_cluster(late_height_count * HEIGHT_MS, 6));
        assert!(lag <= base_lag + late_height_count, "the lag is {lag} at a late_height_count of {late_height_count}");
    }
}

#[test]
fn echoes_do_not_let_a_third_of_the_reference_rate_meet_the_vote_bound() {
    for send_delay_ms in [0, 500, 750] {
        let mut cluster = start_cluster(send_delay_ms, 2);
        cluster.run_seconds(10.0);
        assert!(cluster.nodes[0].engine.tree().committed().height() > 10);
        assert_eq!(cluster.get_status(0).final_height, 0, "send_delay_ms is {send_delay_ms}");
    }
}

#[test]
fn a_leader_finalizes_its_block_as_soon_as_the_other_signers_on_slow_links() {
    let mut cluster = Cluster::new(12);
    cluster.has_echoes = true;
    cluster.nodes.iter_mut().for_each(|node| node.send_delay = Duration::from_millis(1_500));
    cluster.run_seconds(40.0);
    let height = cluster.get_status(0).tip_height + 2;
    let mut step_counts = [0_u32; 12];
    for _ in 0..8 * 24 {
        cluster.run_steps(1);
        (0..12).for_each(|index| step_counts[index] += u32::from(cluster.get_status(index).final_height < height));
    }
    let (min_count, max_count) = (step_counts.iter().min().unwrap(), step_counts.iter().max().unwrap());
    assert!(*max_count < 8 * 24 && max_count - min_count <= 2, "{step_counts:?}");
}
