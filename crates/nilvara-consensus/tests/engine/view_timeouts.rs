//! View timeouts beside failed leaders and busy ledgers (rules L2 and L4).

use std::{collections::VecDeque, time::Duration};

use nilvara_consensus::{Input, Variant};

use crate::cluster::{Cluster, Disk};

const NODE_COUNT: usize = 8;

fn start_cluster() -> Cluster {
    start_cluster_of(NODE_COUNT)
}

/// Draws the leaders of every height, so that each node is often the best.
fn start_cluster_of(node_count: usize) -> Cluster {
    let mut cluster = Cluster::new(node_count);
    cluster.options.variant = Some(Variant::DrawnLeaders);
    for index in 0..node_count {
        cluster.nodes[index] = cluster.create_node(cluster.nodes[index].key.clone(), Disk::default(), true);
    }
    cluster.connect_nodes();
    cluster.run_seconds(8.0);
    cluster
}

fn take_built_payloads(cluster: &mut Cluster, index: usize) -> Vec<Input> {
    cluster.nodes[index].inputs.extract_if(.., |input| matches!(input, Input::PayloadBuilt { .. })).collect()
}

/// Returns the most steps that one of the next `height_count` heights takes. `prepare_step` runs before each step.
fn measure_longest_height(cluster: &mut Cluster, height_count: usize, prepare_step: impl Fn(&mut Cluster)) -> usize {
    let count_steps = |_| {
        let (tip_height, mut step_count) = (cluster.get_status(NODE_COUNT - 1).tip_height, 0);
        while cluster.get_status(NODE_COUNT - 1).tip_height == tip_height && step_count < 100 {
            prepare_step(cluster);
            cluster.run_steps(1);
            step_count += 1;
        }
        step_count
    };
    (0..height_count).map(count_steps).max().unwrap()
}

#[test]
fn a_failed_leader_delays_no_height_long_before_its_heartbeat_is_overdue() {
    for index in 0..NODE_COUNT - 1 {
        let mut cluster = start_cluster();
        let expected = measure_longest_height(&mut cluster, 8, |_| {});
        cluster.nodes[index].is_paused = true;
        measure_longest_height(&mut cluster, 3, |_| {});
        assert_eq!(measure_longest_height(&mut cluster, 8, |_| {}), expected, "node {index} has failed");
    }
}

#[test]
fn no_rival_is_built_while_the_best_leader_is_as_slow_as_the_local_ledger() {
    for (ledger_time, expects_rivals) in [(Duration::ZERO, true), (Duration::from_millis(500), false)] {
        let mut cluster = start_cluster();
        let (first_height, mut build_count) = (cluster.get_status(0).tip_height, 0);
        // A build takes four more steps, which is 500 ms.
        let mut queues = vec![VecDeque::from(vec![Vec::new(); 4]); NODE_COUNT];
        while cluster.get_status(0).tip_height < first_height + 6 {
            for (index, queue) in queues.iter_mut().enumerate() {
                queue.push_back(take_built_payloads(&mut cluster, index));
                build_count += queue[4].len();
                cluster.nodes[index].inputs.extend(queue.pop_front().unwrap());
                cluster.nodes[index].inputs.push(Input::LedgerBusy(ledger_time));
            }
            cluster.run_steps(1);
        }
        assert_eq!(build_count > 7, expects_rivals, "{build_count} builds at a ledger_time of {ledger_time:?}");
    }
}

#[test]
fn signers_with_a_longer_timeout_follow_the_prepares_of_a_third() {
    let [expected, step_count] = [0, 3].map(|busy_count| {
        let mut cluster = start_cluster();
        cluster.nodes[..3].iter_mut().for_each(|node| node.is_lagging = true);
        cluster.run_seconds(5.0);
        measure_longest_height(&mut cluster, 24, |cluster| {
            // Node 3 signs and never proposes. The quorum needs one of the busy nodes, which abstain as leaders.
            take_built_payloads(cluster, 3);
            for node in &mut cluster.nodes[..busy_count] {
                node.inputs.push(Input::LedgerBusy(Duration::from_secs(1)));
            }
        })
    });
    assert!(step_count <= expected + 2, "{step_count} steps against {expected}");
}

#[test]
fn an_empty_block_of_a_worse_rank_does_not_displace_a_slow_full_block() {
    let mut cluster = start_cluster();
    cluster.transaction_count = 1_000;
    cluster.run_seconds(2.0);
    let first_height = cluster.get_status(0).tip_height + 2;
    // The best leader's build takes five more steps. Every other leader builds an empty block at once.
    let mut queues = vec![VecDeque::from(vec![Vec::new(); 5]); NODE_COUNT];
    while cluster.get_status(0).tip_height < first_height + 12 {
        for (index, queue) in queues.iter_mut().enumerate() {
            let (mut payloads, node) = (take_built_payloads(&mut cluster, index), &mut cluster.nodes[index]);
            if node.engine.round().is_some_and(|round| round.leaders()[0].0 != node.key.public_key()) {
                for mut payload in payloads.drain(..) {
                    let Input::PayloadBuilt { commitment, .. } = &mut payload else { unreachable!() };
                    commitment.transaction_count = 0;
                    node.inputs.push(payload);
                }
            }
            queue.push_back(payloads);
            node.inputs.extend(queue.pop_front().unwrap());
        }
        cluster.run_steps(1);
    }
    let tree = cluster.nodes[0].engine.tree();
    for block in tree.list_ancestors(tree.tip().hash()).take(12) {
        let block_count = tree.list_blocks(block.height()..=block.height()).count();
        assert!(block.has_transactions() && block_count > 1, "height {}, block_count {block_count}", block.height());
    }
}

#[test]
fn failed_leaders_in_a_row_cost_one_view_timeout() {
    let [expected, step_count] = [1, 3].map(|failed_count| {
        let mut cluster = start_cluster_of(16);
        let list_leaders = |cluster: &Cluster| {
            let engine = &cluster.nodes[NODE_COUNT - 1].engine;
            let keys = engine.leader_draw().list_leaders(engine.tree().tip().height() + 2).into_iter().take(3);
            Vec::from_iter(keys.map(|key| cluster.nodes.iter().position(|node| node.key.public_key() == key).unwrap()))
        };
        // The leaders fail at the start of the height before theirs, whose own leader stays.
        let next_leader = |cluster: &Cluster| cluster.nodes[0].engine.round().map(|round| round.leaders()[0].0);
        let is_suitable = |cluster: &Cluster| {
            let is_needed = |index: &usize| {
                *index == NODE_COUNT - 1
                    || next_leader(cluster).is_none_or(|key| key == cluster.nodes[*index].key.public_key())
            };
            !list_leaders(cluster).iter().any(is_needed)
        };
        while {
            measure_longest_height(&mut cluster, 1, |_| {});
            !is_suitable(&cluster)
        } {}
        list_leaders(&cluster).into_iter().take(failed_count).for_each(|index| cluster.nodes[index].is_paused = true);
        measure_longest_height(&mut cluster, 2, |_| {})
    });
    assert_eq!(step_count, expected);
}

#[test]
fn the_substitute_of_four_leaders_without_a_block_proposes_transactions_within_a_second() {
    let mut cluster = start_cluster();
    cluster.transaction_count = 1_000;
    let expected = measure_longest_height(&mut cluster, 4, |_| {});
    // The four best leaders sign, and never finish their builds.
    let step_count = measure_longest_height(&mut cluster, 2, |cluster| {
        for index in 0..NODE_COUNT {
            let (engine, key) = (&cluster.nodes[index].engine, cluster.nodes[index].key.public_key());
            if engine.round().is_some_and(|round| round.leaders()[..4].iter().any(|leader| leader.0 == key)) {
                take_built_payloads(cluster, index);
            }
        }
        assert!(cluster.nodes[0].engine.tree().tip().has_transactions());
    });
    assert!(step_count <= expected + 8, "{step_count} steps against {expected}");
}

#[test]
fn a_substitute_does_not_discard_its_payload_because_its_own_build_was_long() {
    let mut cluster = start_cluster();
    let find_leader_index = |cluster: &Cluster, rank: usize| {
        let key = cluster.nodes[0].engine.round()?.leaders()[rank].0;
        cluster.nodes.iter().position(|node| node.key.public_key() == key)
    };
    // The best leader signs, and never finishes its build.
    let is_payload = |input: &Input| matches!(input, Input::PayloadBuilt { .. });
    let index = loop {
        cluster.run_steps(1);
        if let Some(index) = find_leader_index(&cluster, 0) {
            take_built_payloads(&mut cluster, index);
        }
        if let Some(index) = find_leader_index(&cluster, 1)
            && cluster.nodes[index].inputs.iter().any(is_payload)
        {
            break index;
        }
    };
    let node = &mut cluster.nodes[index];
    let (key, height) = (node.key.public_key(), node.engine.tree().tip().height() + 1);
    node.inputs.push(Input::LedgerBusy(Duration::from_millis(500)));
    cluster.run_steps(1);
    let mut blocks = cluster.nodes[index].engine.tree().list_blocks(height..=height);
    assert!(blocks.any(|block| block.block.header().leader == key), "no block of rank 1 at height {height}");
}
