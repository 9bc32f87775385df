//! Rule L7.

use std::{collections::VecDeque, time::Duration};

use nilvara_consensus::{Input, is_term_start};
use nilvara_types::{ConsensusMessage, PublicKey};

use crate::cluster::Cluster;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(12);
    cluster.run_seconds(10.0);
    cluster
}

/// Runs the cluster for a minute, and calls `prepare_step` before each step. Returns the height and the leader of the
/// new blocks.
fn list_leaders(cluster: &mut Cluster, mut prepare_step: impl FnMut(&mut Cluster)) -> Vec<(u64, PublicKey)> {
    let first_index = cluster.get_status(11).tip_height as usize + 4;
    for _ in 0..8 * 60 {
        prepare_step(cluster);
        cluster.run_steps(1);
    }
    assert_eq!(cluster.penalty_count, 0);
    let blocks = &cluster.nodes[11].disk.stored_blocks[first_index..];
    blocks.iter().map(|(block, _)| (block.height(), block.header().leader)).collect()
}

/// Returns the share of the blocks within a term that have the same leader as the block `distance` heights below.
fn measure_repeated_share(leaders: &[(u64, PublicKey)], distance: usize) -> f64 {
    let windows =
        leaders.windows(distance + 1).filter(|window| !window[1..].iter().any(|entry| is_term_start(entry.0)));
    let results = Vec::from_iter(windows.map(|window| window[0].1 == window[distance].1));
    assert!(results.len() >= 15, "{} heights", leaders.len());
    results.iter().filter(|is_repeated| **is_repeated).count() as f64 / results.len() as f64
}

#[test]
fn an_approved_leader_leads_every_second_height_until_its_term_ends() {
    let mut cluster = start_cluster();
    let leaders = list_leaders(&mut cluster, |_| {});
    assert_eq!(measure_repeated_share(&leaders, 2), 1.0);
    for (height, leader) in leaders.into_iter().filter(|entry| is_term_start(entry.0)) {
        assert_eq!(leader, cluster.nodes[0].engine.leader_draw().list_leaders(height)[0]);
    }
}

#[test]
fn complaints_about_omitted_transactions_end_a_term_only_if_they_outweigh_the_approvals() {
    for (complaint_count, expected) in [(3, 1.0..=1.0), (9, 0.0..=0.3)] {
        let leaders = list_leaders(&mut start_cluster(), |cluster| {
            for node in &mut cluster.nodes[..complaint_count] {
                node.inputs.push(Input::OmissionFound(node.engine.tree().tip().hash()));
            }
        });
        // The complaint comes with the leader's second block.
        let share = measure_repeated_share(&leaders, 4);
        assert!(expected.contains(&share), "complaint_count {complaint_count}: {share}");
    }
}

#[test]
fn a_leader_whose_blocks_are_late_is_not_elected_again() {
    assert_late_leaders_are_replaced(0);
}

fn assert_late_leaders_are_replaced(transaction_count: u32) {
    let mut cluster = start_cluster();
    cluster.transaction_count = transaction_count;
    // These blocks arrive after the approval deadline, and before another block has a certificate.
    cluster.nodes[..3].iter_mut().for_each(|node| node.send_delay = Duration::from_millis(375));
    let keys = Vec::from_iter(cluster.nodes[..3].iter().map(|node| node.key.public_key()));
    let leaders = list_leaders(&mut cluster, |_| {});
    let windows = Vec::from_iter(leaders.windows(3).filter(|window| keys.contains(&window[0].1)));
    assert!(windows.len() >= 3, "{} late blocks", windows.len());
    for window in windows {
        let (height, leader) = window[2];
        assert_eq!(leader, cluster.nodes[11].engine.leader_draw().list_leaders(height)[0], "height {height}");
    }
}

#[test]
fn the_time_for_a_payload_is_granted_only_to_a_block_with_transactions() {
    for (transaction_count, expected) in [(1_000, 1.0..=1.0), (0, 0.0..=0.3)] {
        let mut cluster = start_cluster();
        cluster.transaction_count = transaction_count;
        // Each verdict takes four further steps, so that a signer prepares over `2d` after the start of the height.
        let mut queues = vec![VecDeque::from(vec![Vec::new(); 4]); cluster.nodes.len()];
        let leaders = list_leaders(&mut cluster, |cluster| {
            for (node, queue) in cluster.nodes.iter_mut().zip(&mut queues) {
                queue.push_back(node.delayed_checks.replace(Vec::new()).unwrap_or_default());
                node.inputs.extend(queue.pop_front().unwrap());
            }
        });
        let share = measure_repeated_share(&leaders, 2);
        assert!(expected.contains(&share), "transaction_count {transaction_count}: {share}");
    }
}

#[test]
fn a_leader_whose_headers_are_late_gets_no_time_for_its_payload() {
    assert_late_leaders_are_replaced(1_000);
}

#[test]
fn leaders_that_omit_votes_are_replaced_within_their_terms() {
    // The leaders of the last two blocks get no votes of two other miners.
    let leaders = list_leaders(&mut start_cluster(), |cluster| {
        let tree = cluster.nodes[11].engine.tree();
        let keys =
            Vec::from_iter(tree.list_ancestors(tree.tip().hash()).take(2).map(|block| block.block.header().leader));
        let miners = cluster.nodes.iter().map(|node| node.key.public_key()).filter(|key| !keys.contains(key));
        let miners = Vec::from_iter(miners.take(2));
        let is_dropped = |input: &Input| matches!(input, Input::Message { message: ConsensusMessage::Vote(vote), .. } if miners.contains(&vote.miner()));
        for node in cluster.nodes.iter_mut().filter(|node| keys.contains(&node.key.public_key())) {
            node.inputs.retain(|input| !is_dropped(input));
        }
    });
    let share = measure_repeated_share(&leaders, 2);
    assert!(share < 0.9, "{share}");
}

#[test]
fn a_node_checks_each_height_once_for_omissions_and_none_while_it_catches_up() {
    let mut cluster = start_cluster();
    let heights = std::mem::take(&mut cluster.nodes[0].omission_check_heights);
    assert!(heights.len() > 10 && heights.is_sorted_by(|first, second| first < second), "{heights:?}");
    cluster.nodes[0].delayed_checks = Some(Vec::new());
    cluster.run_seconds(5.0);
    let (verdicts, certified_height) =
        (cluster.nodes[0].delayed_checks.take().unwrap(), cluster.get_status(1).tip_height);
    assert!(verdicts.len() > 5);
    cluster.nodes[0].omission_check_heights.clear();
    for verdict in verdicts {
        cluster.nodes[0].inputs.push(verdict);
        cluster.run_steps(1);
    }
    cluster.run_seconds(2.0);
    let heights = &cluster.nodes[0].omission_check_heights;
    assert!(heights.first().is_some_and(|height| height + 2 > certified_height), "{heights:?}, {certified_height}");
}
