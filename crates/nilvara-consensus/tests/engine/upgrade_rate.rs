//! The reference hash rate in the signing state of block version 3.

use nilvara_consensus::{SIGNING_STATE_VERSION, decode_signing_state};
use nilvara_types::encode;

use crate::{
    cluster::Cluster,
    parameters::approve_rate,
    signer_bound::{get_attacker_share, is_finalizing, run_epochs, start_cluster},
};

/// Restarts the node from its latest snapshot, with the signing state of a release whose reference hash rate was `rate`.
fn upgrade_node(cluster: &mut Cluster, index: usize, rate: f64) {
    let (height, node) = (cluster.get_status(index).final_height, &mut cluster.nodes[index]);
    let bytes = node.disk.signing_state.take().unwrap();
    let mut suffixes = (1..bytes.len()).map(|offset| &bytes[offset..]);
    let limits = suffixes
        .find(|suffix| suffix[0] == SIGNING_STATE_VERSION && decode_signing_state(Some(suffix)).is_ok())
        .unwrap();
    // No setting, the reduced vote bound, and no history or lowered risks.
    let mut state = encode(&(6_u8, [height; 2], [rate; 2], 0_u8, 1_u8, [0_u8; 18]));
    state.extend(limits);
    (node.disk.signing_state, node.disk.snapshot) = (Some(state), node.latest_snapshot.clone());
    restart_miner(cluster, index);
}

fn restart_miner(cluster: &mut Cluster, index: usize) {
    let votes_per_step = cluster.nodes[index].votes_per_step;
    cluster.restart_node(index, None);
    cluster.nodes[index].votes_per_step = votes_per_step;
    cluster.run_seconds(6.0);
}

fn get_max_attacker_share(cluster: &Cluster, index: usize) -> f64 {
    cluster.get_status(index).signing.max_attacker_share
}

/// The chain has only seen 176 attempts per step. Nodes 2 and 3 have also seen the 256 from before an outage.
#[test]
fn the_upgrade_to_block_version_4_keeps_the_reference_rate_from_before_a_long_outage() {
    let mut cluster = start_cluster();
    for (node, votes_per_step) in cluster.nodes.iter_mut().zip([32, 32, 16, 16, 16, 16, 48, 0]) {
        node.votes_per_step = votes_per_step;
    }
    run_epochs(&mut cluster, 9);
    let chain_rate = 176.0 * 8.0;
    upgrade_node(&mut cluster, 2, 256.0 * 8.0);
    upgrade_node(&mut cluster, 3, 256.0 * 8.0);
    upgrade_node(&mut cluster, 4, chain_rate);
    for _ in 0..2 {
        let (attacker_share, table_share) = (get_attacker_share(&cluster), get_max_attacker_share(&cluster, 5));
        assert!(table_share < attacker_share - 0.03, "{table_share} and {attacker_share}");
        assert!(get_max_attacker_share(&cluster, 2) >= attacker_share, "{:?}", cluster.get_status(2));
        assert_eq!(cluster.get_status(2).signing.signer_risk, 1.0);
        assert!(get_max_attacker_share(&cluster, 4) < table_share + 0.01 && is_finalizing(&mut cluster, 4));
        restart_miner(&mut cluster, 2);
        run_epochs(&mut cluster, 4);
    }
    approve_rate(&mut cluster, [2], chain_rate);
    run_epochs(&mut cluster, 1);
    assert_eq!(get_max_attacker_share(&cluster, 2), get_max_attacker_share(&cluster, 5));
    assert!(get_max_attacker_share(&cluster, 3) > 1.0 / 3.0);
    approve_rate(&mut cluster, [0, 1, 4, 5, 6], chain_rate);
    run_epochs(&mut cluster, 2);
    assert_eq!(get_max_attacker_share(&cluster, 3), get_max_attacker_share(&cluster, 5));
}
