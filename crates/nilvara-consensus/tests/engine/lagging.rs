//! Leaders whose links lag (rule L2).

use std::collections::BTreeSet;

use crate::cluster::Cluster;

/// Makes the first `lagging_count` nodes lag. Returns the leaders and the count of the blocks of the following 30 s.
fn run_with_lagging_nodes(cluster: &mut Cluster, lagging_count: usize) -> (BTreeSet<usize>, usize) {
    cluster.nodes.iter_mut().enumerate().for_each(|(index, node)| node.is_lagging = index < lagging_count);
    cluster.run_seconds(10.0);
    let first_index = cluster.nodes[0].disk.stored_blocks.len();
    cluster.run_seconds(30.0);
    let blocks = &cluster.nodes[0].disk.stored_blocks[first_index..];
    let find_index = |leader| cluster.nodes.iter().position(|node| node.key.public_key() == leader).unwrap();
    (blocks.iter().map(|(block, _)| find_index(block.header().leader)).collect(), blocks.len())
}

#[test]
fn a_lagging_leader_abstains_without_delaying_others_but_only_while_a_quorum_does_not_lag() {
    let mut cluster = Cluster::new(4);
    let (_, normal_count) = run_with_lagging_nodes(&mut cluster, 0);
    for (lagging_count, expected_leaders) in [(1, 1..4), (0, 0..4), (2, 0..4)] {
        let (leaders, block_count) = run_with_lagging_nodes(&mut cluster, lagging_count);
        assert_eq!(leaders, expected_leaders.collect(), "{lagging_count} nodes lag");
        assert!(block_count + 1 >= normal_count, "{lagging_count} nodes lag: {block_count} of {normal_count} blocks");
    }
    cluster.assert_progress();
}
