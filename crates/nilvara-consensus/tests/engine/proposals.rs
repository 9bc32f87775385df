use std::time::Duration;

use crate::cluster::Cluster;

#[test]
fn only_the_leader_of_the_next_block_expects_a_proposal_and_only_once() {
    // The next block waits for its votes.
    check_expected_proposals(Cluster::new(4), 8, true);
    // It waits for its parent's certificate, which follows a third of the prepares by one step.
    let mut cluster = Cluster::new(10);
    cluster.nodes[4..].iter_mut().for_each(|node| node.send_delay = Duration::from_millis(125));
    check_expected_proposals(cluster, 32, true);
    // The certificate arrives with that third, which leaves no time to build early.
    check_expected_proposals(Cluster::new(4), 32, false);
}

fn check_expected_proposals(mut cluster: Cluster, votes_per_step: usize, is_required: bool) {
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = votes_per_step);
    cluster.nodes[3].is_lagging = true;
    cluster.run_seconds(20.0);
    let blocks = &cluster.nodes[0].disk.stored_blocks;
    assert!(blocks.len() > 10);
    for (block, _) in &blocks[4..] {
        let expectations = Vec::from_iter(cluster.expected_proposals.iter().filter(|entry| entry.0 == block.parent()));
        if is_required || !expectations.is_empty() {
            assert_eq!(expectations, [&(block.parent(), block.height(), block.header().leader)]);
        }
    }
}

#[test]
fn gossip_learns_the_signers_of_each_epoch_once() {
    let mut cluster = Cluster::with_epoch_length(4, 8);
    cluster.run_seconds(30.0);
    let epoch = cluster.get_status(0).signing.epoch;
    assert!(epoch >= 2, "epoch {epoch}");
    assert_eq!(cluster.nodes[0].shared_epochs, Vec::from_iter(0..=epoch));
}
