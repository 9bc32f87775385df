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
