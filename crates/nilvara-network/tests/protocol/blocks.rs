//! Blocks and payloads.

use nilvara_types::{Operation, PAYLOAD_BYTES_PER_OPERATION, Payload, TransactionBody};

use crate::*;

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
fn a_chunk_request_without_offsets_is_penalized() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    let block = publish_payload(&mut simulation, 0, &create_transactions(0..1));
    let protocol = &mut simulation.nodes[0].protocol;
    // The variant `GetChunk`, its `first_index`, and the length of its offsets.
    let request = borsh::from_slice(&[5, 0, 0, 0, 0, 0, 0, 0, 0]).unwrap();
    protocol.handle_frame(protocol.list_peers()[0].id, Frame::Payload(block.hash(), request));
    assert_eq!(protocol.get_statistics().penalty_count, 1);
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
fn pruned_signatures_do_not_hide_a_block() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    let attestation = create_attestation(1, 0);
    let signatures = Arc::new(vec![(0, attestation.signature)]);
    let certificates = vec![Certificate { statement: attestation.statement, signatures }];
    let block = create_block(1, BlockBody { certificates, ..BlockBody::default() }, &[]);
    simulation.nodes[0].is_silent = true;
    for expected in [Arc::new(block.prune_signatures()), block].map(ConsensusMessage::Block) {
        broadcast_message(&mut simulation, 1, expected.clone());
        assert_eq!(trace_run(&mut simulation, 2 * SECOND).list_messages(0), [expected]);
    }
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

/// Returns the mean time until an honest node has one of several payloads, of which gossip has carried all but a few transactions.
fn measure_payload_delay(filter_frame: fn(&mut Frame) -> bool) -> Duration {
    let (mut simulation, honest_count) = (connect_nodes(NetworkConfig::default(), 64), 40);
    simulation.nodes[honest_count..].iter_mut().for_each(|node| node.filter_frame = filter_frame);
    let mut delays = Vec::new();
    for round in 0..8 {
        let transactions = create_transactions(round * 600..round * 600 + 600);
        submit_transactions(&mut simulation, 0, &transactions[10..]);
        trace_run(&mut simulation, SECOND);
        let (block, start_time) = (publish_payload(&mut simulation, 0, &transactions), simulation.now);
        broadcast_message(&mut simulation, 0, ConsensusMessage::Block(block));
        simulation.run_for(3 * SECOND, |now, node_index, action| {
            if matches!(action, Action::Deliver(Event::PayloadComplete { .. }, _))
                && node_index < honest_count
                && round >= 3
            {
                delays.push(now - start_time);
            }
        });
    }
    assert_eq!(delays.len(), 5 * (honest_count - 1));
    delays.iter().sum::<Duration>() / delays.len() as u32
}

#[test]
fn peers_that_have_withheld_keys_or_chunks_cost_no_further_timeout() {
    let delay = measure_payload_delay(|frame| {
        !matches!(frame, Frame::Payload(_, PayloadFrame::Keys { .. } | PayloadFrame::Chunk { .. }))
    });
    // A timeout per withholding peer raises this to 560 ms.
    assert!(delay < Duration::from_millis(430), "{delay:?}");
}

#[test]
fn repeated_repairs_deliver_a_block_each_time_and_transfer_it_once() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    let block = create_block(1, BlockBody { votes: vec![create_vote(1)], ..BlockBody::default() }, &[]);
    let (peer, message) = (simulation.nodes[0].protocol.list_peers()[0].id, ConsensusMessage::Block(block.clone()));
    for expected_count in [1, 0, 0] {
        simulation.nodes[0].protocol.handle_command(Command::Send { peer, message: message.clone() });
        let trace = trace_run(&mut simulation, SECOND);
        let transfers = trace.frames.iter().filter(|frame| matches!(frame, Frame::Block(BlockFrame::Message(_))));
        assert_eq!((transfers.count(), trace.list_messages(1).len()), (expected_count, 1));
        simulation.nodes[1].protocol.handle_command(Command::FetchPayload { block: block.clone(), source: None });
    }
}

#[test]
fn a_repair_delivers_a_block_that_the_node_has_not_accepted_again_after_five_seconds() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    simulation.nodes[1].is_silent = true;
    let block = create_block(1, BlockBody { votes: vec![create_vote(1)], ..BlockBody::default() }, &[]);
    let (peer, message) = (simulation.nodes[0].protocol.list_peers()[0].id, ConsensusMessage::Block(block));
    for expected_count in [1, 0, 1] {
        simulation.nodes[0].protocol.handle_command(Command::Send { peer, message: message.clone() });
        assert_eq!(trace_run(&mut simulation, 3 * SECOND).list_messages(1).len(), expected_count);
    }
}

#[test]
fn a_node_on_a_slow_link_receives_a_large_payload_about_once() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 8);
    let transactions = create_transactions(0..6_000);
    let block = (0..7).map(|index| publish_payload(&mut simulation, index, &transactions)).last().unwrap();
    simulation.nodes[7].megabits = 1.0;
    broadcast_message(&mut simulation, 0, ConsensusMessage::Block(block));
    let trace = trace_run(&mut simulation, 60 * SECOND);
    let count_transactions = |frame: &Frame| match frame {
        Frame::Payload(_, PayloadFrame::Chunk { transactions, .. }) => transactions.len(),
        _ => 0,
    };
    let sent_count: usize = trace.frames.iter().map(count_transactions).sum();
    assert!(trace.has_payload(7, &transactions) && sent_count < 9_000, "{sent_count} transactions were sent");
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
fn final_payloads_are_retained_up_to_four_times_the_payload_limit() {
    let payload = Arc::new(create_transactions(0..10));
    let max_payload_bytes = payload.iter().map(|transaction| transaction.encoded_length() as u64).sum();
    assert_four_final_payloads_are_retained(payload, max_payload_bytes);
}

#[test]
fn retained_no_ops_count_by_their_memory() {
    let transaction = create_transaction(0, 0, 1);
    let body =
        TransactionBody { operations: vec![Operation::Noop; 256], ..transaction.as_plain().unwrap().body.clone() };
    let payload =
        Arc::new(vec![Transaction::new(body, transaction.as_plain().unwrap().authorization.clone()).unwrap()]);
    assert_four_final_payloads_are_retained(payload, 256 * PAYLOAD_BYTES_PER_OPERATION);
}

fn assert_four_final_payloads_are_retained(payload: Payload, max_payload_bytes: u64) {
    let mut protocol = nilvara_network::Protocol::new(&NetworkConfig::default(), max_payload_bytes, [0; 32], 0);
    let blocks = Vec::from_iter((1..=8).map(|height| create_block(height, BlockBody::default(), &payload)));
    for block in blocks.clone() {
        protocol.handle_command(Command::PublishPayload { block, payload: payload.clone() });
    }
    protocol.handle_command(Command::Prune { final_height: 6 });
    for block in blocks {
        let expected_count = usize::from(block.height() >= 3);
        protocol.handle_command(Command::FetchPayload { block, source: None });
        let is_delivery =
            |action: &_| matches!(action, nilvara_network::Action::Deliver(Event::PayloadComplete { .. }, _));
        assert_eq!(protocol.take_actions().into_iter().filter(is_delivery).count(), expected_count);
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

#[test]
fn neighbors_exchange_the_verified_transactions_of_a_chunk_that_neither_has_completed() {
    for is_published in [true, false] {
        // Nodes 0, 4 and 8 share a region.
        let (mut simulation, transactions) = (connect_nodes(NetworkConfig::default(), 9), create_transactions(0..100));
        for node in &mut simulation.nodes {
            node.filter_frame = |frame| !matches!(frame, Frame::Transactions(_));
        }
        simulation.nodes[0].filter_frame =
            |frame| !matches!(frame, Frame::Payload(_, PayloadFrame::Chunk { .. } | PayloadFrame::Availability(_)));
        for (node_index, range) in [(4, 0..98), (8, 2..100)] {
            submit_transactions(&mut simulation, node_index, &transactions[range]);
            if !is_published {
                simulation.nodes[node_index].protocol.handle_command(Command::ForgetTransactions(transactions.clone()));
            }
        }
        let trace = propagate_block(&mut simulation, &transactions, SECOND);
        assert_eq!([4, 8].map(|index| trace.has_payload(index, &transactions)), [is_published; 2]);
    }
}
