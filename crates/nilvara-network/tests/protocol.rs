//! The state machines in a seeded simulation. All times are simulated.

#[path = "support/fixtures.rs"]
mod fixtures;
#[path = "support/simulation.rs"]
mod simulation;

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use fixtures::{create_attestation, create_block, create_transaction, create_vote};
use nilvara_config::{GossipStrategy, NetworkConfig, PayloadEncoding};
use nilvara_fuzz::{Format, Mutator, fuzz_decoder, get_iteration_count};
use nilvara_network::{Action, Availability, BlockFrame, Command, Event, Frame, PayloadFrame, TransactionKeys};
use nilvara_types::{Block, BlockBody, Certificate, ConsensusMessage, Hash, Signature, Transaction, encode};
use simulation::{Simulation, parse_node_index};

const NETWORK_SIZE: usize = 32;
const SECOND: Duration = Duration::from_secs(1);

/// What the nodes did during a run.
struct Trace {
    /// By node index.
    events: Vec<Vec<Event>>,
    frames: Vec<Frame>,
}

impl Trace {
    fn list_messages(&self, node_index: usize) -> Vec<ConsensusMessage> {
        let batches = self.events[node_index].iter().filter_map(|event| match event {
            Event::Messages(messages) => Some(messages),
            _ => None,
        });
        batches.flatten().map(|(_, message)| message.clone()).collect()
    }

    fn count_transactions(&self, node_index: usize) -> usize {
        let counts = self.events[node_index].iter().map(|event| match event {
            Event::Transactions { transactions, .. } => transactions.len(),
            _ => 0,
        });
        counts.sum()
    }

    /// Panics if the node has completed a payload other than `expected`.
    fn has_payload(&self, node_index: usize, expected: &[Transaction]) -> bool {
        let payloads = self.events[node_index].iter().filter_map(|event| match event {
            Event::PayloadComplete { payload, .. } => Some(payload),
            _ => None,
        });
        payloads.inspect(|payload| assert!(payload.as_slice() == expected)).count() == 1
    }
}

fn trace_run(simulation: &mut Simulation, duration: Duration) -> Trace {
    let mut trace = Trace { events: vec![Vec::new(); simulation.nodes.len()], frames: Vec::new() };
    simulation.run_for(duration, |_, node_index, action| match action {
        Action::Deliver(event, _) => trace.events[node_index].push(event.clone()),
        Action::Send(_, frame) => trace.frames.push(frame.clone()),
        _ => {}
    });
    trace
}

fn connect_nodes(config: NetworkConfig, node_count: usize) -> Simulation {
    let mut simulation = Simulation::new(config, node_count, 1);
    simulation.run_for(20 * SECOND, |_, _, _| {});
    simulation
}

fn create_transactions(sequences: Range<u64>) -> Vec<Transaction> {
    sequences.map(|sequence| create_transaction(0, sequence, 1)).collect()
}

fn submit_transactions(simulation: &mut Simulation, node_index: usize, transactions: &[Transaction]) {
    let command = Command::PublishTransactions { transactions: transactions.to_vec(), source: None };
    simulation.nodes[node_index].protocol.handle_command(command);
}

fn broadcast_message(simulation: &mut Simulation, node_index: usize, message: ConsensusMessage) {
    simulation.nodes[node_index].protocol.handle_command(Command::Broadcast { message, source: None });
}

fn publish_payload(simulation: &mut Simulation, node_index: usize, transactions: &[Transaction]) -> Arc<Block> {
    let block = create_block(1, BlockBody::default(), transactions);
    let command = Command::PublishPayload { block: block.clone(), payload: Arc::new(transactions.to_vec()) };
    simulation.nodes[node_index].protocol.handle_command(command);
    block
}

/// Node 0 proposes a block.
fn propagate_block(simulation: &mut Simulation, transactions: &[Transaction], duration: Duration) -> Trace {
    let block = publish_payload(simulation, 0, transactions);
    broadcast_message(simulation, 0, ConsensusMessage::Block(block));
    trace_run(simulation, duration)
}

fn list_neighbors(simulation: &Simulation, node_index: usize) -> Vec<usize> {
    let peers = simulation.nodes[node_index].protocol.list_peers();
    peers.iter().map(|peer| parse_node_index(peer.address.as_ref().unwrap())).collect()
}

/// Returns how many nodes have a vote of node 1 after one second.
fn count_reached_nodes(simulation: &mut Simulation) -> usize {
    broadcast_message(simulation, 1, ConsensusMessage::Vote(create_vote(simulation.now.as_secs())));
    let trace = trace_run(simulation, SECOND);
    1 + (0..simulation.nodes.len()).filter(|&index| !trace.list_messages(index).is_empty()).count()
}

fn count_received_transactions(simulation: &Simulation) -> usize {
    simulation.nodes.iter().map(|node| node.protocol.get_statistics().received_transaction_count as usize).sum()
}

#[test]
fn discovery_from_one_address_builds_a_connected_graph_of_bounded_degree() {
    for node_count in [2, 3, 8, 150] {
        let mut simulation = connect_nodes(NetworkConfig::default(), node_count);
        let NetworkConfig { outbound_peer_count, max_inbound_peer_count, .. } = NetworkConfig::default();
        let degrees = outbound_peer_count.min(node_count - 1)..=outbound_peer_count + max_inbound_peer_count;
        for index in 0..node_count {
            let neighbors = list_neighbors(&simulation, index);
            assert!(degrees.contains(&neighbors.len()), "node {index} has the neighbors {neighbors:?}");
            assert_eq!(BTreeSet::from_iter(&neighbors).len(), neighbors.len());
        }
        assert_eq!(count_reached_nodes(&mut simulation), node_count);
        assert!(trace_run(&mut simulation, 10 * SECOND).events.iter().all(Vec::is_empty), "the links keep changing");
    }
}

#[test]
fn a_large_network_has_even_peer_counts_and_heals_after_a_partition() {
    let node_count = 150;
    let mut simulation = connect_nodes(NetworkConfig::default(), node_count);
    let max_peer_count = (0..node_count).map(|index| list_neighbors(&simulation, index).len()).max().unwrap();
    assert!(max_peer_count <= 17, "a node has {max_peer_count} peers, and the mean is 12");

    simulation.nodes[1..=10].iter_mut().for_each(|node| node.side = 1);
    trace_run(&mut simulation, 40 * SECOND);
    assert!(count_reached_nodes(&mut simulation) <= 10);
    simulation.nodes.iter_mut().for_each(|node| node.side = 0);
    trace_run(&mut simulation, 10 * SECOND);
    assert_eq!(count_reached_nodes(&mut simulation), node_count);
}

#[test]
fn a_long_partition_heals_within_ten_seconds() {
    for minority_count in [1, 10, NETWORK_SIZE / 2] {
        let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
        simulation.nodes[1..=minority_count].iter_mut().for_each(|node| node.side = 1);
        trace_run(&mut simulation, 120 * SECOND);
        assert_eq!(count_reached_nodes(&mut simulation), minority_count);
        assert!(list_neighbors(&simulation, 0).len() >= NetworkConfig::default().outbound_peer_count);
        simulation.nodes.iter_mut().for_each(|node| node.side = 0);
        trace_run(&mut simulation, 9 * SECOND);
        assert_eq!(count_reached_nodes(&mut simulation), NETWORK_SIZE);
    }
}

#[test]
fn restarted_nodes_reconnect_without_the_bootstrap_node() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    simulation.nodes[0].side = 1;
    (1..NETWORK_SIZE).for_each(|index| simulation.start_node(index));
    trace_run(&mut simulation, 3 * SECOND);
    assert_eq!(count_reached_nodes(&mut simulation), NETWORK_SIZE - 1);
}

#[test]
fn a_failed_address_is_shared_again_once_its_node_connects_inbound() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 4);
    simulation.start_node(0);
    trace_run(&mut simulation, 10 * SECOND);
    let outbound_peers = simulation.nodes[0].protocol.list_peers().into_iter().filter(|peer| peer.is_outbound);
    for peer in outbound_peers {
        simulation.nodes[0].protocol.handle_disconnect(peer.id);
        simulation.start_node(parse_node_index(&peer.address.unwrap()));
    }
    trace_run(&mut simulation, 10 * SECOND);
    simulation.start_node(4);
    trace_run(&mut simulation, SECOND);
    assert_eq!(list_neighbors(&simulation, 4).len(), 4);
}

#[test]
fn a_silent_outbound_peer_is_replaced() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    let count_dialers = |simulation: &Simulation| {
        simulation.nodes[0].protocol.list_peers().iter().filter(|peer| !peer.is_outbound).count()
    };
    let initial_count = count_dialers(&simulation);
    simulation.nodes[0].is_silent = true;
    for nonce in 0..70 {
        broadcast_message(
            &mut simulation,
            1 + nonce % (NETWORK_SIZE - 1),
            ConsensusMessage::Vote(create_vote(nonce as u64)),
        );
        trace_run(&mut simulation, SECOND);
    }
    assert!(count_dialers(&simulation) < initial_count / 4);
}

#[test]
fn frames_above_the_rate_limit_are_dropped_without_affecting_votes() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    let protocol = &mut simulation.nodes[0].protocol;
    let peer = protocol.list_peers()[0].id;
    (0..2000).for_each(|_| protocol.handle_frame(peer, Frame::Block(BlockFrame::GetBlock(Hash::ZERO))));
    assert!((1..1000).contains(&protocol.get_statistics().queue_drop_count));
    assert_eq!(count_reached_nodes(&mut simulation), 2);
}

#[test]
fn every_strategy_delivers_each_item_once() {
    for strategy in [GossipStrategy::Flood, GossipStrategy::Tree, GossipStrategy::Pull] {
        let config = NetworkConfig { vote_gossip: strategy, transaction_gossip: strategy, ..NetworkConfig::default() };
        let mut simulation = connect_nodes(config, NETWORK_SIZE);
        for round in 0..3 {
            let expected = ConsensusMessage::Attestation(create_attestation(round, 3));
            broadcast_message(&mut simulation, 0, expected.clone());
            submit_transactions(&mut simulation, 0, &create_transactions(round * 10..round * 10 + 10));
            let trace = trace_run(&mut simulation, 2 * SECOND);
            for index in 1..NETWORK_SIZE {
                assert_eq!((trace.list_messages(index), trace.count_transactions(index)), (vec![expected.clone()], 10));
            }
        }
        let copy_count = count_received_transactions(&simulation) as f64 / (30 * (NETWORK_SIZE - 1)) as f64;
        assert_eq!(copy_count <= 1.3, strategy != GossipStrategy::Flood, "{strategy:?} has {copy_count} copies");
    }
}

#[test]
fn transactions_from_all_peers_are_delivered_once_per_flush_interval() {
    let (config, node_count) = (NetworkConfig::default(), 8);
    let mut simulation = connect_nodes(config.clone(), node_count);
    let mut delivery_times = Vec::new();
    for sequence in 0..100 {
        let origin = 1 + sequence as usize % (node_count - 1);
        submit_transactions(&mut simulation, origin, &create_transactions(sequence..sequence + 1));
        simulation.run_for(SECOND / 100, |now, node_index, action| {
            if node_index == 0 && matches!(action, Action::Deliver(Event::Transactions { .. }, _)) {
                delivery_times.push(now);
            }
        });
    }
    delivery_times.dedup();
    let shortest_interval = delivery_times.windows(2).map(|pair| pair[1] - pair[0]).min();
    assert!(shortest_interval >= Some(config.transaction_flush_interval), "deliveries at {delivery_times:?}");
}

#[test]
fn a_tree_recovers_when_a_quarter_of_the_nodes_turn_silent() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    let honest_count = NETWORK_SIZE * 3 / 4;
    for round in 0..4 {
        simulation.nodes[honest_count..].iter_mut().for_each(|node| node.is_silent = round >= 2);
        submit_transactions(&mut simulation, 0, &create_transactions(round * 10..round * 10 + 10));
        let trace = trace_run(&mut simulation, 2 * SECOND);
        assert!((1..honest_count).all(|index| trace.count_transactions(index) == 10), "round {round}");
    }
}

#[test]
fn a_republished_transaction_reaches_a_distant_node_that_refused_it() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    let distant_index = (1..NETWORK_SIZE).find(|index| !list_neighbors(&simulation, 0).contains(index)).unwrap();
    simulation.nodes[distant_index].is_silent = true;
    for _ in 0..3 {
        submit_transactions(&mut simulation, 0, &create_transactions(0..1));
        assert_eq!(trace_run(&mut simulation, 5 * SECOND).count_transactions(distant_index), 1);
    }
    assert_eq!(count_received_transactions(&simulation), NETWORK_SIZE - 1);
    assert!(
        !trace_run(&mut simulation, 10 * SECOND).frames.iter().any(|frame| matches!(frame, Frame::Transactions(_)))
    );
}

#[test]
fn a_change_of_parent_does_not_announce_the_backlog() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    submit_transactions(&mut simulation, 0, &create_transactions(0..100));
    // No payload contains these transactions, so the cache renews them after 20 s.
    trace_run(&mut simulation, 21 * SECOND);
    simulation.nodes[NETWORK_SIZE * 3 / 4..].iter_mut().for_each(|node| node.is_silent = true);
    submit_transactions(&mut simulation, 0, &create_transactions(100..101));
    let announced_ids = trace_run(&mut simulation, 2 * SECOND).frames.into_iter().flat_map(|frame| match frame {
        Frame::Transactions(batch) => batch.announcements,
        _ => Vec::new(),
    });
    assert_eq!(announced_ids.collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn a_penalized_peer_cannot_suppress_a_vote_by_sending_it_first() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 3);
    simulation.nodes.iter_mut().for_each(|node| node.is_silent = true);
    let vote = ConsensusMessage::Vote(create_vote(1));
    (1..3).for_each(|index| broadcast_message(&mut simulation, index, vote.clone()));
    let trace = trace_run(&mut simulation, SECOND);
    let [Event::Messages(messages)] = &trace.events[0][..] else { panic!("expected one delivery") };
    simulation.nodes[0].protocol.handle_command(Command::Penalize { peer: messages[0].0, reason: String::new() });
    assert_eq!(trace_run(&mut simulation, SECOND).list_messages(0), [vote]);
}

#[test]
fn blocks_and_certificates_refer_to_gossiped_messages_and_fall_back_without_them() {
    for restarts_receiver in [false, true] {
        let mut simulation = connect_nodes(NetworkConfig::default(), 2);
        let votes: Vec<_> = (0..700).map(create_vote).collect();
        let attestations: Vec<_> = (0..540).map(|index| create_attestation(1, index)).collect();
        let messages = votes[5..].iter().copied().map(ConsensusMessage::Vote);
        for message in messages.chain(attestations[5..].iter().copied().map(ConsensusMessage::Attestation)) {
            broadcast_message(&mut simulation, 0, message);
        }
        if restarts_receiver {
            simulation.start_node(1);
            trace_run(&mut simulation, 2 * SECOND);
        }
        let signatures = Arc::new(attestations.iter().map(|signed| (signed.signer_index, signed.signature)).collect());
        let certificate = Certificate { statement: attestations[0].statement, signatures };
        let body = BlockBody { votes, certificates: vec![certificate.clone()], ..BlockBody::default() };
        let expected =
            [ConsensusMessage::Certificate(certificate), ConsensusMessage::Block(create_block(1, body, &[]))];
        expected.iter().for_each(|message| broadcast_message(&mut simulation, 0, message.clone()));
        let trace = trace_run(&mut simulation, 2 * SECOND);
        assert!(expected.iter().all(|message| trace.list_messages(1).contains(message)) && trace.has_payload(1, &[]));
        let block_frames = trace.frames.iter().filter(|frame| matches!(frame, Frame::Block(_)));
        assert_eq!(block_frames.map(|frame| encode(frame).len()).sum::<usize>() > 9000, restarts_receiver);
    }
}

#[test]
fn overloaded_nodes_receive_a_block_with_inline_votes_about_once() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    simulation.nodes.iter_mut().for_each(|node| node.protocol.set_overloaded(true));
    let body = BlockBody { votes: (0..2000).map(create_vote).collect(), ..BlockBody::default() };
    let expected = [ConsensusMessage::Block(create_block(1, body, &[]))];
    broadcast_message(&mut simulation, 0, expected[0].clone());
    let trace = trace_run(&mut simulation, 3 * SECOND);
    assert!((1..NETWORK_SIZE).all(|index| trace.list_messages(index) == expected));
    let block_frames = trace.frames.iter().filter(|frame| matches!(frame, Frame::Block(_)));
    let copy_count = block_frames.map(|frame| encode(frame).len()).sum::<usize>() / encode(&expected[0]).len();
    assert!(copy_count <= NETWORK_SIZE, "{copy_count} copies");
}

#[test]
fn a_block_is_not_relayed_to_any_peer_that_has_sent_it() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 4);
    simulation.nodes.iter_mut().for_each(|node| node.is_silent = true);
    let message = ConsensusMessage::Block(create_block(1, BlockBody::default(), &[]));
    for (node_index, expected_count) in [3, 2, 1, 0].into_iter().enumerate() {
        broadcast_message(&mut simulation, node_index, message.clone());
        let frames = trace_run(&mut simulation, SECOND).frames;
        assert_eq!(frames.iter().filter(|frame| matches!(frame, Frame::Block(_))).count(), expected_count);
    }
}

#[test]
fn a_forged_signature_does_not_hide_a_block() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 3);
    simulation.nodes.iter_mut().for_each(|node| node.is_silent = true);
    let block = create_block(1, BlockBody::default(), &[]);
    let forged = Arc::new(Block::new(block.header().clone(), BlockBody::default(), Signature([0; 64])).unwrap());
    let expected = [forged, block].map(ConsensusMessage::Block);
    (1..3).for_each(|index| broadcast_message(&mut simulation, index, expected[index - 1].clone()));
    assert_eq!(trace_run(&mut simulation, SECOND).list_messages(0), expected);
}

#[test]
fn a_payload_is_rebuilt_from_gossiped_transactions() {
    // One transaction of the payload conflicts with a gossiped one. A sequence range cannot tell them apart.
    for (payload_encoding, download_count) in [(PayloadEncoding::ShortIds, 1), (PayloadEncoding::SequenceRanges, 256)] {
        let mut simulation = connect_nodes(NetworkConfig { payload_encoding, ..NetworkConfig::default() }, 2);
        let mut transactions = create_transactions(0..1000);
        submit_transactions(&mut simulation, 0, &transactions);
        // Transactions that no payload contains outlast the retention period.
        trace_run(&mut simulation, 60 * SECOND);
        transactions[300] = create_transaction(0, 300, 2);
        assert!(propagate_block(&mut simulation, &transactions, SECOND).has_payload(1, &transactions));
        assert_eq!(count_received_transactions(&simulation), 1000 + download_count);
    }
}

#[test]
fn a_rival_payload_is_rebuilt_from_the_cache_until_its_transactions_are_final() {
    for (is_final, age_seconds, download_count) in [(false, 60, 0), (true, 30, 1000), (false, 160, 1000)] {
        let mut simulation = connect_nodes(NetworkConfig::default(), 2);
        let mut transactions = create_transactions(0..1000);
        // The other half arrives only in the payload.
        submit_transactions(&mut simulation, 0, &transactions[..500]);
        trace_run(&mut simulation, SECOND);
        propagate_block(&mut simulation, &transactions, SECOND);
        if is_final {
            simulation.nodes[1].protocol.handle_command(Command::ReleaseTransactions(Arc::new(transactions.clone())));
        }
        trace_run(&mut simulation, age_seconds * SECOND);
        transactions.reverse();
        assert!(propagate_block(&mut simulation, &transactions, SECOND).has_payload(1, &transactions));
        assert_eq!(count_received_transactions(&simulation), 1000 + download_count);
    }
}

fn withhold_chunks(frame: &mut Frame) -> bool {
    if let Frame::Payload(_, PayloadFrame::Availability(availability)) = frame {
        *availability = Availability::Complete;
    }
    !matches!(frame, Frame::Payload(_, PayloadFrame::Chunk { .. }))
}

fn corrupt_chunks(frame: &mut Frame) -> bool {
    if let Frame::Payload(_, PayloadFrame::Chunk { transactions, .. }) = frame {
        transactions[0] = create_transaction(9, 9, 1);
    }
    true
}

fn corrupt_short_ids(frame: &mut Frame) -> bool {
    if let Frame::Payload(_, PayloadFrame::Keys { keys, .. }) = frame
        && let TransactionKeys::ShortIds(ids) = Arc::make_mut(keys)
    {
        ids.rotate_left(1);
    }
    true
}

fn corrupt_roots(frame: &mut Frame) -> bool {
    if let Frame::Payload(_, PayloadFrame::Manifest { manifest, .. }) = frame {
        Arc::make_mut(manifest).chunk_roots[0] = Hash::ZERO;
    }
    true
}

#[test]
fn payloads_spread_although_a_quarter_of_the_nodes_lie_or_withhold() {
    let transactions = create_transactions(0..2000);
    let honest_count = NETWORK_SIZE * 3 / 4;
    for (case, filter_frame) in [withhold_chunks, corrupt_chunks, corrupt_short_ids, corrupt_roots].iter().enumerate() {
        for gossiped_count in [0, 1900] {
            let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
            submit_transactions(&mut simulation, 0, &transactions[..gossiped_count]);
            trace_run(&mut simulation, 3 * SECOND);
            simulation.nodes[honest_count..].iter_mut().for_each(|node| node.filter_frame = *filter_frame);
            let trace = propagate_block(&mut simulation, &transactions, 2 * SECOND);
            let is_complete = (1..honest_count).all(|index| trace.has_payload(index, &transactions));
            assert!(is_complete, "case {case} with {gossiped_count} gossiped transactions");
        }
    }
}

#[test]
fn a_stored_block_is_found_at_any_peer_until_it_is_pruned() {
    for final_height in [33, 34] {
        let mut simulation = connect_nodes(NetworkConfig::default(), 4);
        let transactions: Vec<_> = (0..9).map(|sequence| create_transaction(0, sequence, 256)).collect();
        let block = publish_payload(&mut simulation, 3, &transactions);
        simulation.nodes[3].protocol.handle_command(Command::Prune { final_height });
        simulation.nodes[0].protocol.handle_command(Command::RequestBlock { hash: block.hash(), peer: None });
        let trace = trace_run(&mut simulation, 4 * SECOND);
        assert_eq!(trace.has_payload(0, &transactions), final_height == 33);
        assert_eq!(
            trace.frames.iter().filter(|frame| matches!(frame, Frame::Block(BlockFrame::GetBlock(_)))).count(),
            3
        );
    }
}

#[test]
fn mutated_frames_cause_no_panic_and_no_wrong_payload() {
    let transactions = create_transactions(0..6);
    let attestation = create_attestation(1, 3);
    let signatures = Arc::new(vec![(attestation.signer_index, attestation.signature)]);
    let certificates = vec![Certificate { statement: attestation.statement, signatures }];
    let body = BlockBody { votes: vec![create_vote(1), create_vote(2)], certificates, ..BlockBody::default() };
    for payload_encoding in [PayloadEncoding::ShortIds, PayloadEncoding::SequenceRanges] {
        let mut simulation = Simulation::new(NetworkConfig { payload_encoding, ..NetworkConfig::default() }, 2, 1);
        let mut samples = trace_run(&mut simulation, SECOND).frames;
        submit_transactions(&mut simulation, 0, &transactions[..3]);
        broadcast_message(&mut simulation, 0, ConsensusMessage::Vote(create_vote(1)));
        broadcast_message(&mut simulation, 0, ConsensusMessage::Attestation(attestation));
        broadcast_message(&mut simulation, 0, ConsensusMessage::Block(create_block(2, body.clone(), &[])));
        samples.extend(propagate_block(&mut simulation, &transactions, SECOND).frames);
        fuzz_decoder("frame", Format::Binary, &Vec::from_iter(samples.iter().map(encode)), |bytes| {
            let Ok(encoding) = borsh::from_slice::<Frame>(bytes).map(|frame| encode(&frame)) else { return false };
            assert_eq!(encode(&borsh::from_slice::<Frame>(&encoding).unwrap()), encoding);
            true
        });

        let (mut mutator, round_count) = (Mutator::new(0), get_iteration_count());
        let Simulation { nodes, now, .. } = &mut simulation;
        let protocol = &mut nodes[1].protocol;
        let block = create_block(1, BlockBody::default(), &transactions);
        let mut completion_count = 0;
        for round in 0..round_count {
            // Each round starts with empty caches, full rate limits and a new fetch.
            *now += 60 * SECOND;
            protocol.set_time(*now);
            protocol.handle_command(Command::DiscardBlocks(vec![block.hash()]));
            protocol.handle_command(Command::FetchPayload { block: block.clone(), source: None });
            let peer = protocol.list_peers()[0].id;
            for sample in &samples {
                let mut bytes = encode(sample);
                if mutator.choose_index(5) < 2 {
                    bytes = mutator.mutate_input(Format::Binary, &bytes);
                }
                if let Ok(frame) = borsh::from_slice(&bytes) {
                    protocol.handle_frame(peer, frame);
                }
                protocol.poll();
            }
            for action in protocol.take_actions() {
                if let Action::Deliver(Event::PayloadComplete { payload, .. }, _) = action {
                    assert!(*payload == transactions, "round {round}");
                    completion_count += 1;
                }
            }
        }
        assert!((1..round_count).contains(&completion_count));
    }
}
