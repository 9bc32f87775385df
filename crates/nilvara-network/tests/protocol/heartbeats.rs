//! The trees of heartbeats on long links.

use nilvara_network::ControlFrame;
use nilvara_types::Heartbeat;

use crate::*;

const LINK_DELAY: Duration = Duration::from_millis(1500);

fn broadcast_heartbeat(simulation: &mut Simulation) {
    let heartbeat = Heartbeat {
        key: create_vote(0).miner(),
        instance: 0,
        sequence: 0,
        timestamp_ms: simulation.now.as_millis() as u64,
        epoch: 0,
        height: 0,
        is_trusted: true,
        is_signing: true,
        is_lagging: false,
        has_waiver: false,
        nonces: Default::default(),
        operation_parts: None,
        signature: Signature([simulation.now.as_secs() as u8; 64]),
    };
    broadcast_message(simulation, 0, ConsensusMessage::Heartbeat(Arc::new(heartbeat)));
}

/// Returns a full mesh of three nodes, in which the tree of node 0 reaches node 2 through node 1.
fn create_two_hop_tree() -> Simulation {
    let mut simulation = connect_nodes(NetworkConfig::default(), 3);
    submit_transactions(&mut simulation, 0, &create_transactions(0..1));
    let tree = trace_run(&mut simulation, SECOND).frames.into_iter().find_map(|frame| match frame {
        Frame::Transactions(batch) => Some(batch.items.first()?.0),
        _ => None,
    });
    let mut unsubscription = ControlFrame::Gossip(Default::default());
    if let ControlFrame::Gossip(batch) = &mut unsubscription {
        batch.subscriptions.push((tree.unwrap(), false));
    }
    let protocol = &mut simulation.nodes[0].protocol;
    let peer = protocol.list_peers().into_iter().find(|peer| parse_node_index(peer.address.as_ref().unwrap()) == 2);
    protocol.handle_frame(peer.unwrap().id, Frame::Control(unsubscription));

    simulation.extra_delay = LINK_DELAY;
    trace_run(&mut simulation, 60 * SECOND);
    simulation.nodes[2].filter_frame = |frame| !matches!(frame, Frame::Control(ControlFrame::Gossip(_)));
    broadcast_heartbeat(&mut simulation);
    trace_run(&mut simulation, 2 * LINK_DELAY);
    simulation.nodes[2].filter_frame = |_| true;
    trace_run(&mut simulation, 10 * SECOND);
    simulation
}

/// Returns the delay of a heartbeat from node 0 to node 2 in units of [`LINK_DELAY`], and the number of copies sent.
fn measure_heartbeat(simulation: &mut Simulation) -> (u128, usize) {
    let (start_time, mut hop_count, mut copy_count) = (simulation.now, 0, 0);
    let observe_action = |now: Duration, node_index, action: &Action| match action {
        Action::Deliver(Event::Messages(_), _) if node_index == 2 => {
            hop_count = (now - start_time).as_millis() / LINK_DELAY.as_millis();
        }
        Action::Send(_, Frame::Control(ControlFrame::Gossip(batch))) => copy_count += batch.items.len(),
        _ => {}
    };
    broadcast_heartbeat(simulation);
    simulation.run_for(6 * LINK_DELAY, observe_action);
    (hop_count, copy_count)
}

/// Has the effect of a recipient that announces and sends nothing.
fn drop_requests_and_subscriptions(frame: &mut Frame) -> bool {
    if let Frame::Control(ControlFrame::Gossip(batch)) = frame {
        batch.requests.clear();
        batch.subscriptions.retain(|(_, is_subscribed)| !is_subscribed);
    }
    true
}

#[test]
fn a_tree_moves_to_a_faster_path_although_the_push_precedes_the_response() {
    let mut simulation = create_two_hop_tree();
    for expected_counts in [(2, 3), (1, 3), (1, 2), (1, 2)] {
        assert_eq!(measure_heartbeat(&mut simulation), expected_counts);
    }
}

#[test]
fn a_peer_that_announces_first_and_withholds_does_not_become_the_parent() {
    let mut simulation = create_two_hop_tree();
    simulation.nodes[2].filter_frame = drop_requests_and_subscriptions;
    for round in 0..3 {
        let (hop_count, _) = measure_heartbeat(&mut simulation);
        assert_eq!(hop_count, 2, "round {round}");
    }
}

#[test]
fn the_first_transaction_of_an_origin_follows_the_tree_of_its_heartbeats() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    broadcast_heartbeat(&mut simulation);
    trace_run(&mut simulation, 3 * SECOND);
    submit_transactions(&mut simulation, 0, &create_transactions(0..1));
    let trace = trace_run(&mut simulation, SECOND);
    assert!((1..NETWORK_SIZE).all(|index| trace.count_transactions(index) == 1));
    assert!(
        !trace.frames.iter().any(|frame| matches!(frame, Frame::Transactions(batch) if !batch.requests.is_empty()))
    );
}

#[test]
fn the_first_transaction_of_an_origin_without_heartbeats_reaches_its_peers_in_one_trip() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 12);
    simulation.extra_delay = LINK_DELAY;
    trace_run(&mut simulation, 20 * SECOND);
    submit_transactions(&mut simulation, 0, &create_transactions(0..1));
    let trace = trace_run(&mut simulation, LINK_DELAY + SECOND / 2);
    assert!((1..12).all(|index| trace.count_transactions(index) == 1));
}
