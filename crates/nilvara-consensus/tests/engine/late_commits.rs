//! Rule F1 with a threshold that only a distant signer completes.

use std::time::Duration;

use nilvara_types::{FinalityLevel, Parameters};

use crate::{
    cluster::Cluster,
    signer_bound::{create_parameters, run_epochs},
};

const DISTANT_INDEX: usize = 4;

/// Returns five equal founders, of which node 0 has mined half of the signer window, and the distant node a fifth.
fn start_cluster(finality_level: FinalityLevel) -> Cluster {
    let mut cluster =
        Cluster::with_parameters(5, Parameters { epoch_length: 100, window_epochs: 2, ..create_parameters() });
    cluster.options.finality_level = finality_level;
    cluster.restart_node(1, None);
    cluster.nodes.iter_mut().zip([30, 6, 6, 6, 12]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    run_epochs(&mut cluster, 2);
    assert!(cluster.get_status(1).signing.largest_key_share > 0.47);
    cluster
}

/// Returns the longest time in which node 1 finalizes no block, in seconds. Payloads reach the distant node in batches.
fn measure_longest_stall(cluster: &mut Cluster, payload_steps: usize) -> f64 {
    let mut batches = std::collections::VecDeque::from(vec![Vec::new(); payload_steps]);
    cluster.nodes[DISTANT_INDEX].delayed_checks = Some(Vec::new());
    let heights = Vec::from_iter((0..8 * 60).map(|_| {
        cluster.run_steps(1);
        let node = &mut cluster.nodes[DISTANT_INDEX];
        batches.push_back(node.delayed_checks.replace(Vec::new()).unwrap());
        node.inputs.extend(batches.pop_front().unwrap());
        cluster.get_status(1).final_height
    }));
    heights.chunk_by(u64::eq).map(<[u64]>::len).max().unwrap() as f64 / 8.0
}

#[test]
fn a_distant_signer_within_the_delay_bound_completes_a_raised_threshold() {
    for (level, delay_ms, payload_steps) in [
        (FinalityLevel::DelayBound, 1_250, 0),
        (FinalityLevel::DelayBound, 1_750, 0),
        (FinalityLevel::DelayBound, 1_250, 20),
        (FinalityLevel::Certificate, 500, 0),
    ] {
        let mut cluster = start_cluster(level);
        let node = &mut cluster.nodes[DISTANT_INDEX];
        [node.send_delay, node.receive_delay] = [Duration::from_millis(delay_ms); 2];
        let stall_seconds = measure_longest_stall(&mut cluster, payload_steps);
        assert!(
            stall_seconds < 12.0,
            "{level:?}, delay_ms {delay_ms}, payload_steps {payload_steps}: {stall_seconds} s"
        );
        assert!(cluster.get_status(1).signing.epoch > 2);
    }
}

#[test]
fn blocks_that_a_signer_has_missed_are_stored_with_the_later_certificate_that_makes_them_final() {
    let mut cluster = start_cluster(FinalityLevel::DelayBound);
    cluster.run_seconds(4.0);
    cluster.nodes[DISTANT_INDEX].is_paused = true;
    let tip_height = cluster.get_status(1).tip_height;
    for step in 0..8 * 16 {
        if step == 8 * 6 {
            cluster.restart_node(DISTANT_INDEX, None);
        }
        cluster.run_steps(1);
        let signer_count = cluster.nodes[1].disk.certificate.as_ref().unwrap().signatures.len();
        let stored_height = cluster.nodes[1].disk.stored_blocks.len() as u64;
        assert_eq!(stored_height, cluster.get_status(1).final_height, "stored with {signer_count} commits");
    }
    assert!(cluster.get_status(1).final_height > tip_height + 12, "{:?}", cluster.get_status(1));
}
