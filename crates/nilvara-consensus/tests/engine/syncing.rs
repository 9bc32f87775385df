//! What the engine leaves to the driver's sync, and what it must not leave to it.

use nilvara_consensus::Input;

use crate::cluster::{Cluster, Disk};

#[test]
fn a_syncing_engine_stores_the_blocks_that_it_has_committed() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    let status = cluster.get_status(0);
    assert!(status.committed_height > status.final_height + 2, "{status:?}");
    cluster.nodes[0].inputs.push(Input::Syncing(true));
    cluster.run_steps(1);
    let (last_block, _) = cluster.nodes[0].disk.stored_blocks.last().unwrap();
    assert!(last_block.height() >= status.committed_height);
    assert_eq!(cluster.get_status(0).final_height, status.final_height);
    cluster.nodes[0].inputs.push(Input::Syncing(false));
    cluster.run_seconds(8.0);
    cluster.assert_progress();
}

#[test]
fn the_gossip_that_arrives_far_above_the_tip_continues_the_blocks_from_sync() {
    let mut cluster = Cluster::new(8);
    cluster.run_seconds(8.0);
    cluster.nodes[0].side = 1;
    while cluster.get_status(1).tip_height < cluster.get_status(0).tip_height + 220 {
        cluster.run_seconds(1.0);
    }
    cluster.nodes[0].side = 0;
    cluster.nodes[0].inputs.push(Input::Syncing(true));
    cluster.run_seconds(4.0);
    // The blocks take several round trips, during which the network advances.
    let Disk { stored_blocks, certificate, .. } = cluster.nodes[1].disk.clone();
    cluster.run_seconds(10.0);
    let missing_blocks = &stored_blocks[cluster.nodes[0].disk.stored_blocks.len()..];
    let blocks = missing_blocks.iter().map(|(block, _)| block.clone()).collect();
    cluster.nodes[0].disk.stored_blocks.extend_from_slice(missing_blocks);
    cluster.nodes[0].inputs.push(Input::CommittedBlocks { blocks, certificate });
    cluster.run_seconds(2.0);
    let [own_height, network_height] = [0, 1].map(|index| cluster.get_status(index).tip_height);
    assert!(own_height + 2 >= network_height, "the tip is at height {own_height} of {network_height}");
}
