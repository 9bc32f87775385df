//! Rule L6.

use std::sync::Arc;

use nilvara_types::{ConsensusMessage, PayloadCommitment};

use crate::cluster::Cluster;

#[test]
fn a_node_that_holds_only_a_third_block_of_a_leader_learns_of_the_equivocation() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    cluster.nodes.iter_mut().enumerate().for_each(|(index, node)| node.side = index);
    cluster.run_seconds(3.0);
    let engine = &cluster.nodes[0].engine;
    let (height, draft) = (engine.tree().tip().height() + 1, engine.assemble_draft(engine.tree().tip()).unwrap());
    let leader_key = engine.round().unwrap().leaders()[0].0;
    let leader = cluster.nodes.iter().position(|node| node.key.public_key() == leader_key).unwrap();
    cluster.nodes[leader].is_paused = true;
    for (offset, transaction_count) in [(1, 1), (1, 2), (2, 1), (2, 2), (3, 3)] {
        let payload = PayloadCommitment { transaction_count, ..PayloadCommitment::default() };
        let block = Arc::new(draft.sign_block(&cluster.nodes[leader].key, payload));
        cluster.inject_message((leader + offset) % 4, ConsensusMessage::Block(block));
    }
    cluster.nodes.iter_mut().for_each(|node| node.side = 0);
    cluster.run_seconds(20.0);
    assert!(cluster.get_status((leader + 1) % 4).final_height > height);
}

#[test]
fn conflicting_boundaries_that_are_not_final_halt_both_sides_at_the_heal() {
    let mut cluster = Cluster::with_epoch_length(4, 16);
    cluster.run_seconds(8.0);
    for index in 0..2 {
        let duplicate = cluster.create_node(cluster.nodes[index].key.clone(), cluster.nodes[index].disk.clone(), true);
        cluster.nodes.push(duplicate);
    }
    // Both sides have a quorum, and too few votes for finality.
    cluster.nodes[3..].iter_mut().for_each(|node| node.side = 1);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step /= 4);
    cluster.connect_nodes();
    let fork_height = cluster.get_status(2).tip_height + 1;
    cluster.run_steps(8 * 90);
    for status in [2, 3].map(|index| cluster.get_status(index)) {
        assert!(status.final_height < fork_height && status.committed_height > fork_height + 32, "{status:?}");
    }
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.side = if index == 3 { 2 } else { index };
    }
    cluster.connect_nodes();
    cluster.run_steps(8 * 2);
    assert!([2, 3].iter().all(|index| cluster.get_status(*index).conflict_height.is_some()));
}
