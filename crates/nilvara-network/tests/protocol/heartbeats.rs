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
        nonces: Default::default(),
        approval: None,
        signature: Signature([simulation.now.as_secs() as u8; 64]),
    };
    broadcast_message(simulation, 0, ConsensusMessage::Heartbeat(Arc::new(heartbeat)));
}

/// Returns a full mesh of three nodes, in which the tree of node 0 reaches node 2 through node 1.
fn create_two_hop_tree() -> Simulation {
    let mut simulation = connect_nodes(NetworkConfig::default(), 3);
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
/// `filter_response` applies to the frames of node 0 after its push and its announcement.
fn measure_heartbeat(simulation: &mut Simulation, filter_response: fn(&mut Frame) -> bool) -> (u128, usize) {
    let (start_time, mut hop_count, mut copy_count) = (simulation.now, 0, 0);
    let mut observe_action = |now: Duration, node_index, action: &Action| match action {
        Action::Deliver(Event::Messages(_), _) if node_index == 2 => {
            hop_count = (now - start_time).as_millis() / LINK_DELAY.as_millis();
        }
        Action::Send(_, Frame::Control(ControlFrame::Gossip(batch))) => copy_count += batch.items.len(),
        _ => {}
    };
    broadcast_heartbeat(simulation);
    simulation.run_for(LINK_DELAY, &mut observe_action);
    simulation.nodes[0].filter_frame = filter_response;
    simulation.run_for(5 * LINK_DELAY, &mut observe_action);
    simulation.nodes[0].filter_frame = |_| true;
    (hop_count, copy_count)
}

fn withhold_heartbeats(frame: &mut Frame) -> bool {
    if let Frame::Control(ControlFrame::Gossip(batch)) = frame {
        batch.items.clear();
    }
    true
}

#[test]
fn a_tree_moves_to_a_faster_path_although_the_push_precedes_the_response() {
    let mut simulation = create_two_hop_tree();
    for expected_counts in [(2, 3), (1, 2), (1, 2)] {
        assert_eq!(measure_heartbeat(&mut simulation, |_| true), expected_counts);
    }
}

#[test]
fn a_peer_that_announces_first_and_withholds_does_not_become_the_parent() {
    let mut simulation = create_two_hop_tree();
    for round in 0..3 {
        let (hop_count, _) = measure_heartbeat(&mut simulation, withhold_heartbeats);
        assert_eq!(hop_count, 2, "round {round}");
    }
}
