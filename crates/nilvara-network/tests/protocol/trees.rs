//! How the tree of a busy origin reacts to late, slow and failed relays.

use rand::RngExt;

use crate::*;

const STEP: Duration = Duration::from_millis(20);
const STEP_TRANSACTION_COUNT: u64 = 10;

/// Node 1 submits transactions for `duration`. Returns what the nodes did.
fn run_load(
    simulation: &mut Simulation,
    duration: Duration,
    mut start_step: impl FnMut(&mut Simulation),
) -> Vec<(usize, Frame)> {
    let mut frames = Vec::new();
    for _ in 0..duration.div_duration_f64(STEP) as usize {
        let first_sequence = simulation.now.as_millis() as u64 * STEP_TRANSACTION_COUNT;
        submit_transactions(
            simulation,
            1,
            &create_transactions(first_sequence..first_sequence + STEP_TRANSACTION_COUNT),
        );
        start_step(simulation);
        simulation.run_for(STEP, |_, node_index, action| {
            if let Action::Send(_, frame) = action {
                frames.push((node_index, frame.clone()));
            }
        });
    }
    frames
}

fn create_tree() -> Simulation {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    run_load(&mut simulation, 8 * SECOND, |_| {});
    simulation
}

fn count_items(frames: &[(usize, Frame)], is_sender: impl Fn(usize) -> bool) -> usize {
    let frames = frames.iter().filter(|(node_index, _)| is_sender(*node_index));
    frames.map(|(_, frame)| if let Frame::Transactions(batch) = frame { batch.items.len() } else { 0 }).sum()
}

fn find_busiest_relay(frames: &[(usize, Frame)]) -> usize {
    (2..NETWORK_SIZE).max_by_key(|&index| count_items(frames, |sender| sender == index)).unwrap()
}

#[test]
fn lost_packets_and_pauses_cause_few_duplicates() {
    let mut simulation = create_tree();
    simulation.loss_share = 0.005;
    let frames = run_load(&mut simulation, 8 * SECOND, |simulation| {
        let node_index = simulation.rng.random_range(..NETWORK_SIZE);
        simulation.nodes[node_index].resume_time = simulation.now + 3 * STEP;
    });
    let copy_count = count_items(&frames, |_| true) as f64 / (400 * STEP_TRANSACTION_COUNT * 31) as f64;
    assert!(copy_count < 1.1, "{copy_count} copies");
}

#[test]
fn a_relay_that_is_always_late_loses_its_children() {
    let mut simulation = create_tree();
    let relay = find_busiest_relay(&run_load(&mut simulation, SECOND, |_| {}));
    // The relay runs once in 200 ms, which is too often for a repair.
    let pause_relay = |simulation: &mut Simulation| {
        if simulation.now > simulation.nodes[relay].resume_time {
            simulation.nodes[relay].resume_time = simulation.now + 8 * STEP;
        }
    };
    let item_counts = [1, 5, 1].map(|seconds| {
        count_items(&run_load(&mut simulation, seconds * SECOND, pause_relay), |sender| sender == relay)
    });
    assert!(4 * item_counts[2] < item_counts[0], "{item_counts:?}");
}

#[test]
fn the_children_of_a_failed_relay_subscribe_elsewhere_without_an_announcement() {
    let mut simulation = create_tree();
    let frames = run_load(&mut simulation, SECOND, |_| {});
    let relay = find_busiest_relay(&frames);
    let child_count = count_items(&frames, |sender| sender == relay).div_ceil(55 * STEP_TRANSACTION_COUNT as usize);
    simulation.nodes[relay].side = 1;
    for node in &mut simulation.nodes {
        node.filter_frame = |frame| {
            if let Frame::Transactions(batch) = frame {
                batch.announcements.clear();
            }
            true
        };
    }
    // The children's own transactions make the relay owe acknowledgements.
    let frames = run_load(&mut simulation, SECOND / 2, |simulation| {
        for node_index in 2..NETWORK_SIZE {
            let transaction = create_transaction(node_index as u64, simulation.now.as_millis() as u64, 1);
            submit_transactions(simulation, node_index, &[transaction]);
        }
    });
    let origin_tree = |frame: &Frame| {
        if let Frame::Transactions(batch) = frame { batch.items.first().map(|item| item.0) } else { None }
    };
    let tree = frames.iter().filter(|(sender, _)| *sender == 1).find_map(|(_, frame)| origin_tree(frame)).unwrap();
    let subscribers = frames.iter().filter(|(sender, frame)| {
        *sender != relay && matches!(frame, Frame::Transactions(batch) if batch.subscriptions.contains(&(tree, true)))
    });
    let subscriber_count = BTreeSet::from_iter(subscribers.map(|(sender, _)| sender)).len();
    assert!(child_count > 1 && subscriber_count >= child_count, "{subscriber_count} of {child_count} children");
}

#[test]
fn a_block_is_not_requested_from_a_failed_peer_first() {
    // Nodes 1 and 5 share a region, so node 5 would be the first choice.
    let mut simulation = connect_nodes(NetworkConfig::default(), 6);
    let block = publish_payload(&mut simulation, 0, &[]);
    simulation.nodes[5].side = 1;
    run_load(&mut simulation, SECOND, |_| {});
    simulation.nodes[1].protocol.handle_command(Command::RequestBlock { hash: block.hash(), peer: None });
    assert_eq!(trace_run(&mut simulation, SECOND / 8).list_messages(1), [ConsensusMessage::Block(block)]);
}

#[test]
fn a_request_to_a_peer_that_has_failed_is_repeated_before_its_timeout() {
    let mut simulation =
        connect_nodes(NetworkConfig { transaction_gossip: GossipStrategy::Pull, ..NetworkConfig::default() }, 6);
    let transactions = create_transactions(0..1);
    submit_transactions(&mut simulation, 5, &transactions);
    let mut has_requested = false;
    while !has_requested {
        simulation.run_for(nilvara_network::POLL_INTERVAL, |_, node_index, action| {
            has_requested |= node_index == 1
                && matches!(action, Action::Send(_, Frame::Transactions(batch)) if !batch.requests.is_empty());
        });
    }
    simulation.nodes[5].side = 1;
    submit_transactions(&mut simulation, 0, &transactions);
    // The timeout is 330 ms, and node 0 then needs another 80 ms.
    run_load(&mut simulation, 18 * STEP, |_| {});
    assert_eq!(simulation.nodes[1].protocol.get_statistics().distinct_transaction_count, 1);
}

#[test]
fn the_prepares_that_a_failed_peer_has_pushed_are_requested_from_the_others() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 6);
    broadcast_message(&mut simulation, 5, ConsensusMessage::Attestation(create_attestation(1, 7)));
    let list_filter_states = |frames: Vec<(usize, Frame)>| {
        Vec::from_iter(frames.into_iter().filter_map(|entry| match entry {
            (1, Frame::Control(nilvara_network::ControlFrame::PushFilter(filter))) => Some(filter.prepares.contains(7)),
            _ => None,
        }))
    };
    assert_eq!(
        list_filter_states(run_load(&mut simulation, SECOND, |_| {}))
            .iter()
            .filter(|is_filtered| **is_filtered)
            .count(),
        3
    );
    simulation.nodes[5].side = 1;
    assert_eq!(list_filter_states(run_load(&mut simulation, SECOND / 2, |_| {})), [false; 5]);
}
