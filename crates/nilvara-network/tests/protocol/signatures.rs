//! Prepares, commits and certificates.

use nilvara_network::ControlFrame;
use nilvara_types::{Attestation, Phase, PrepareDigest, VoteEcho};

use crate::*;

const HONEST_COUNT: usize = NETWORK_SIZE * 3 / 4;

fn count_received_messages(simulation: &Simulation) -> u64 {
    simulation.nodes.iter().map(|node| node.protocol.get_statistics().received_message_count).sum()
}

/// Checks that each of the first `node_count` nodes receives the signatures of the others once within `duration`.
/// Returns the number of copies per signature and node.
fn exchange_signatures(
    simulation: &mut Simulation,
    node_count: usize,
    height: u64,
    phase: Phase,
    duration: Duration,
) -> f64 {
    let initial_count = count_received_messages(simulation);
    for index in 0..node_count {
        let mut attestation = create_attestation(height, 300 * index as u16);
        attestation.statement.phase = phase;
        broadcast_message(simulation, index, ConsensusMessage::Attestation(attestation));
    }
    let trace = trace_run(simulation, duration);
    for index in 0..node_count {
        assert_eq!(trace.list_messages(index).len(), node_count - 1, "node {index} at height {height}");
    }
    (count_received_messages(simulation) - initial_count) as f64 / (node_count * (NETWORK_SIZE - 1)) as f64
}

fn create_certificate(attestations: &[Attestation]) -> Certificate {
    let signatures = Arc::new(attestations.iter().map(|signed| (signed.signer_index, signed.signature)).collect());
    Certificate { statement: attestations[0].statement, signatures }
}

fn withhold_signatures(frame: &mut Frame) -> bool {
    if let Frame::Control(ControlFrame::Signatures(batch)) = frame {
        let signers = batch.signatures.drain(..).map(|(signer, _)| signer).chain(batch.announcements.0.clone());
        batch.announcements.0 = BTreeSet::from_iter(signers).into_iter().collect();
    }
    if let Frame::Block(BlockFrame::CompactCertificate(compact)) = frame {
        *frame = Frame::Block(BlockFrame::HaveCertificate(compact.statement));
    }
    true
}

#[test]
fn signatures_arrive_in_few_copies_unless_they_are_flooded() {
    for (prepare_copy_count, expected_ranges) in [(2, [1.5..2.6, 1.0..1.6]), (64, [6.0..12.0, 6.0..12.0])] {
        let mut simulation =
            connect_nodes(NetworkConfig { prepare_copy_count, ..NetworkConfig::default() }, NETWORK_SIZE);
        exchange_signatures(&mut simulation, NETWORK_SIZE, 1, Phase::Prepare, SECOND);
        for (phase, expected) in [Phase::Prepare, Phase::Commit].into_iter().zip(expected_ranges) {
            let copy_count = exchange_signatures(&mut simulation, NETWORK_SIZE, 2, phase, SECOND);
            assert!(expected.contains(&copy_count), "{phase:?} has {copy_count} copies, expected {expected:?}");
        }
    }
}

#[test]
fn an_echo_reaches_every_node_on_the_paths_of_the_prepares_of_its_miner() {
    assert_echo_spreads(false);
}

#[test]
fn an_echo_reaches_every_node_during_an_overload() {
    assert_echo_spreads(true);
}

fn assert_echo_spreads(is_overloaded: bool) {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    simulation.nodes.iter_mut().for_each(|node| node.protocol.set_overloaded(is_overloaded));
    exchange_signatures(&mut simulation, NETWORK_SIZE, 1, Phase::Prepare, SECOND);
    let Attestation { statement, signer_index, signature } = create_attestation(1, 0);
    let digests = vec![PrepareDigest::new(&[(signer_index, signature)])];
    let echo = VoteEcho { miner_index: signer_index, timestamp_ms: 1, salt: 2, counter: 3, digests };
    let message = ConsensusMessage::Echo(statement, Arc::new(echo));
    broadcast_message(&mut simulation, 0, message.clone());
    let trace = trace_run(&mut simulation, SECOND);
    assert!((1..NETWORK_SIZE).all(|index| trace.list_messages(index).contains(&message)));
    let copy_count: usize = (1..NETWORK_SIZE).map(|index| trace.list_messages(index).len()).sum();
    assert!(copy_count < NETWORK_SIZE * 5 / 2, "{copy_count} copies");
}

#[test]
fn signatures_spread_although_a_quarter_of_the_parents_start_to_withhold() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    exchange_signatures(&mut simulation, HONEST_COUNT, 1, Phase::Prepare, SECOND);
    simulation.nodes[HONEST_COUNT..].iter_mut().for_each(|node| node.filter_frame = withhold_signatures);
    exchange_signatures(&mut simulation, HONEST_COUNT, 2, Phase::Prepare, SECOND);
    exchange_signatures(&mut simulation, HONEST_COUNT, 2, Phase::Commit, SECOND);
}

#[test]
fn a_forged_signature_does_not_suppress_the_valid_one() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 3);
    simulation.nodes.iter_mut().for_each(|node| node.is_silent = true);
    let valid = create_attestation(1, 7);
    broadcast_message(
        &mut simulation,
        1,
        ConsensusMessage::Attestation(Attestation { signature: Signature([0; 64]), ..valid }),
    );
    let trace = trace_run(&mut simulation, SECOND);
    let [Event::Messages(messages)] = &trace.events[0][..] else { panic!("expected one delivery") };
    broadcast_message(&mut simulation, 2, ConsensusMessage::Attestation(valid));
    simulation.nodes[0].protocol.handle_command(Command::Penalize { peer: messages[0].0, reason: String::new() });
    assert_eq!(trace_run(&mut simulation, SECOND).list_messages(0), [ConsensusMessage::Attestation(valid)]);
}

#[test]
fn a_certificate_that_every_node_assembles_is_only_announced() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 8);
    let attestations: Vec<_> = (0..540).map(|index| create_attestation(1, index)).collect();
    attestations
        .iter()
        .for_each(|&signed| broadcast_message(&mut simulation, 0, ConsensusMessage::Attestation(signed)));
    trace_run(&mut simulation, SECOND);
    (0..8).for_each(|index| {
        broadcast_message(&mut simulation, index, ConsensusMessage::Certificate(create_certificate(&attestations)))
    });
    let frames = trace_run(&mut simulation, SECOND).frames;
    let sizes = frames.iter().filter(|frame| matches!(frame, Frame::Block(_))).map(|frame| encode(frame).len());
    assert_eq!(Vec::from_iter(sizes), [83; 8 * 7]);
}

#[test]
fn the_certificate_of_one_node_reaches_all_although_a_quarter_withholds() {
    // With 0, the certificate was hidden and is pushed. With 500, every node lacks 40 signatures and fetches it.
    for (gossiped_count, duration) in [(0, SECOND / 3), (500, SECOND)] {
        let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
        let attestations: Vec<_> = (0..540).map(|index| create_attestation(1, index)).collect();
        for &attestation in &attestations[..gossiped_count] {
            broadcast_message(&mut simulation, 0, ConsensusMessage::Attestation(attestation));
        }
        trace_run(&mut simulation, SECOND);
        simulation.nodes[HONEST_COUNT..].iter_mut().for_each(|node| node.filter_frame = withhold_signatures);
        let expected = ConsensusMessage::Certificate(create_certificate(&attestations));
        broadcast_message(&mut simulation, 0, expected.clone());
        let trace = trace_run(&mut simulation, duration);
        assert!(
            (1..HONEST_COUNT).all(|index| trace.list_messages(index).contains(&expected)),
            "{gossiped_count} gossiped"
        );
    }
}

#[test]
fn a_signer_with_two_valid_signatures_causes_one_block_download() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 3);
    for (height, leader, expected_request_count) in [(1, 0, 2), (2, 1, 0)] {
        let attestations =
            [0, 1, 2].map(|byte| Attestation { signature: Signature([byte; 64]), ..create_attestation(height, 7) });
        for (index, &attestation) in attestations.iter().enumerate() {
            broadcast_message(&mut simulation, index, ConsensusMessage::Attestation(attestation));
        }
        trace_run(&mut simulation, SECOND);
        let body =
            BlockBody { certificates: vec![create_certificate(&[attestations[leader]])], ..BlockBody::default() };
        let expected = ConsensusMessage::Block(create_block(height, body, &[]));
        broadcast_message(&mut simulation, leader, expected.clone());
        let trace = trace_run(&mut simulation, SECOND);
        assert!(trace.list_messages(2).contains(&expected));
        let requests = trace.frames.iter().filter(|frame| matches!(frame, Frame::Block(BlockFrame::GetBlock(_))));
        assert_eq!(requests.count(), expected_request_count);
    }
}

#[test]
fn prepares_are_relayed_twice_per_cycle_unless_packets_are_scarce() {
    for (phase, is_overloaded, expected_ms) in
        [(Phase::Prepare, false, 10), (Phase::Commit, false, 20), (Phase::Prepare, true, 40)]
    {
        let mut simulation = connect_nodes(NetworkConfig::default(), 3);
        simulation.nodes[1].protocol.set_overloaded(is_overloaded);
        let mut write_times = Vec::new();
        for signer in 0..200 {
            let mut attestation = create_attestation(1, signer);
            attestation.statement.phase = phase;
            broadcast_message(&mut simulation, 0, ConsensusMessage::Attestation(attestation));
            simulation.run_for(nilvara_network::POLL_INTERVAL, |now, node_index, action| {
                if node_index == 1 && matches!(action, Action::Send(_, Frame::Control(ControlFrame::Signatures(_)))) {
                    write_times.push(now.as_millis());
                }
            });
        }
        write_times.dedup();
        let intervals = BTreeSet::from_iter(write_times[1..].windows(2).map(|pair| pair[1] - pair[0]));
        assert_eq!(intervals, [expected_ms].into(), "{phase:?}, is_overloaded: {is_overloaded}");
    }
}

#[test]
fn the_keys_of_a_payload_follow_the_paths_of_the_prepares_of_its_leader() {
    let (node_count, transactions) = (100, create_transactions(0..1000));
    let mut simulation = connect_nodes(NetworkConfig::default(), node_count);
    submit_transactions(&mut simulation, 0, &transactions);
    for node in &mut simulation.nodes {
        node.protocol
            .handle_command(Command::SetSigners { epoch: 0, table: simulation::create_signer_table(node_count) });
    }
    broadcast_message(&mut simulation, 0, ConsensusMessage::Attestation(create_attestation(1, 0)));
    trace_run(&mut simulation, 2 * SECOND);
    let trace = propagate_block(&mut simulation, &transactions, SECOND);
    assert!((1..node_count).all(|index| trace.has_payload(index, &transactions)));
    let count_frames = |is_match: fn(&PayloadFrame) -> bool| {
        trace.frames.iter().filter(|frame| matches!(frame, Frame::Payload(_, frame) if is_match(frame))).count()
    };
    let request_count = count_frames(|frame| matches!(frame, PayloadFrame::GetKeys(held) if held.count_ones() == 0));
    let copy_count = count_frames(|frame| matches!(frame, PayloadFrame::Keys { .. }));
    assert!(
        request_count < node_count / 5 && copy_count < node_count * 5 / 2,
        "{request_count} requests, {copy_count} copies"
    );
}
