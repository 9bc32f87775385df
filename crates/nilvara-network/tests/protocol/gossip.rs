//! Votes and transactions.

use crate::*;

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
fn a_transaction_that_is_sent_again_after_its_eviction_reaches_every_node() {
    let (mut simulation, transactions) =
        (connect_nodes(NetworkConfig::default(), NETWORK_SIZE), create_transactions(0..1));
    for _ in 0..2 {
        submit_transactions(&mut simulation, 0, &transactions);
        let trace = trace_run(&mut simulation, 5 * SECOND);
        assert!((1..NETWORK_SIZE).all(|index| trace.count_transactions(index) == 1));
        for node in &mut simulation.nodes {
            node.protocol.handle_command(Command::ForgetTransactions(transactions.clone()));
        }
    }
}

#[test]
fn a_repeated_announcement_spreads_although_the_tree_is_broken() {
    let mut simulation = connect_nodes(NetworkConfig::default(), NETWORK_SIZE);
    submit_transactions(&mut simulation, 0, &create_transactions(0..1));
    trace_run(&mut simulation, 5 * SECOND);
    // Every link of the origin, and so of the first level of its tree, is replaced.
    let protocol = &mut simulation.nodes[0].protocol;
    protocol.list_peers().into_iter().for_each(|peer| {
        (0..5).for_each(|_| protocol.handle_command(Command::Penalize { peer: peer.id, reason: String::new() }))
    });
    trace_run(&mut simulation, 70 * SECOND);
    let neighbors = list_neighbors(&simulation, 0);
    let distant_index = (1..NETWORK_SIZE).find(|index| !neighbors.contains(index)).unwrap();
    simulation.nodes[distant_index].protocol.handle_command(Command::ForgetTransactions(create_transactions(0..1)));
    submit_transactions(&mut simulation, 0, &create_transactions(0..1));
    assert_eq!(trace_run(&mut simulation, 5 * SECOND).count_transactions(distant_index), 1);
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
