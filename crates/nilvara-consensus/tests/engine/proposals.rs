use crate::cluster::Cluster;

#[test]
fn only_the_leader_of_the_next_block_expects_a_proposal_and_only_once() {
    let mut cluster = Cluster::new(4);
    cluster.nodes[3].is_lagging = true;
    cluster.run_seconds(20.0);
    let blocks = &cluster.nodes[0].disk.stored_blocks;
    assert!(blocks.len() > 10);
    for (block, _) in &blocks[4..] {
        let expectations = cluster.expected_proposals.iter().filter(|entry| entry.0 == block.parent());
        assert_eq!(Vec::from_iter(expectations), [&(block.parent(), block.height(), block.header().leader)]);
    }
}
