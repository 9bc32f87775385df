//! Leaders whose links lag (rule L2).

use std::collections::{BTreeSet, VecDeque};

use nilvara_consensus::Input;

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

/// Of seven nodes, the first `lagging_count` say that they lag, and the first `slow_count` get their payloads 4 s late.
/// Messages reach the last node `delay_step_count` steps late.
fn run_with_slow_payloads(lagging_count: usize, slow_count: usize, delay_step_count: usize) -> Cluster {
    let mut cluster = Cluster::new(7);
    cluster.transaction_count = 1_000;
    let mut messages = VecDeque::from(vec![Vec::new(); delay_step_count]);
    let mut run_steps = |cluster: &mut Cluster, step_count| {
        for _ in 0..step_count {
            let inputs = &mut cluster.nodes[6].inputs;
            messages.push_back(inputs.extract_if(.., |input| matches!(input, Input::Message { .. })).collect());
            inputs.extend(messages.pop_front().unwrap());
            cluster.run_steps(1);
        }
    };
    cluster.nodes[..lagging_count].iter_mut().for_each(|node| node.is_lagging = true);
    run_steps(&mut cluster, 160);
    cluster.nodes[..slow_count].iter_mut().for_each(|node| node.delayed_checks = Some(Vec::new()));
    run_steps(&mut cluster, 32);
    cluster.nodes.iter_mut().for_each(|node| node.inputs.extend(node.delayed_checks.take().unwrap_or_default()));
    run_steps(&mut cluster, 80);
    cluster
}

#[test]
fn payloads_and_origins_are_limited_only_if_the_quorum_has_waited_for_the_lagging_signers() {
    for (slow_count, expected) in [(3, true), (0, false)] {
        let cluster = run_with_slow_payloads(3, slow_count, 0);
        assert_eq!([cluster.nodes[6].has_throttled, cluster.min_payload_limit < 160_000], [expected; 2]);
    }
}

#[test]
fn origins_are_not_limited_if_most_signers_lag_or_are_distant() {
    for (lagging_count, step_count) in [(4, 0), (3, 6)] {
        let cluster = run_with_slow_payloads(lagging_count, 3, step_count);
        assert!(!cluster.nodes[6].has_throttled, "{lagging_count} nodes lag, with a delay of {step_count} steps");
    }
}

#[test]
fn a_partition_ends_the_payload_limit_although_only_lagging_signers_were_absent() {
    let mut cluster = run_with_slow_payloads(3, 3, 0);
    assert!(cluster.min_payload_limit < 160_000);
    cluster.nodes[..3].iter_mut().for_each(|node| node.side = 1);
    cluster.run_seconds(12.0);
    cluster.nodes[..3].iter_mut().for_each(|node| node.side = 0);
    cluster.connect_nodes();
    cluster.min_payload_limit = u64::MAX;
    cluster.run_seconds(10.0);
    assert!((160_000..u64::MAX).contains(&cluster.min_payload_limit), "{}", cluster.min_payload_limit);
}
