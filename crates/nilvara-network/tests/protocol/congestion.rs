//! Backpressure on slow and lossy links.

use crate::*;

const MESH_SIZE: usize = 12;

/// Submits `rate` transactions at the first `origin_count` nodes within one second, together with a vote of node 1.
/// Adds the delivered transactions to `counts`, and returns how many nodes have received a vote.
fn run_one_second(simulation: &mut Simulation, origin_count: usize, rate: usize, counts: &mut [usize]) -> usize {
    broadcast_message(simulation, 1, ConsensusMessage::Vote(create_vote(simulation.now.as_secs())));
    let mut vote_count = 0;
    for _ in 0..10 {
        for origin in 0..origin_count {
            let sender_index = simulation.now.as_millis() as u64 + origin as u64;
            let sequences = 0..(rate / 10 / origin_count) as u64;
            submit_transactions(
                simulation,
                origin,
                &Vec::from_iter(sequences.map(|sequence| create_transaction(sender_index, sequence, 1))),
            );
        }
        let trace = trace_run(simulation, SECOND / 10);
        for (index, count) in counts.iter_mut().enumerate() {
            *count += trace.count_transactions(index);
            vote_count += trace.list_messages(index).len();
        }
    }
    vote_count
}

#[test]
fn a_burst_queues_at_its_origin_and_does_not_delay_votes() {
    let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    simulation.nodes.iter_mut().for_each(|node| node.megabits = 15.0);
    let mut max_backlog = Duration::ZERO;
    for (second, rate) in [100, 100, 100, 24_000, 24_000].into_iter().chain([0; 15]).enumerate() {
        assert_eq!(run_one_second(&mut simulation, 1, rate, &mut counts), MESH_SIZE - 1, "second {second}");
        max_backlog = max_backlog.max(simulation.nodes[0].protocol.get_backlog());
    }
    assert!(max_backlog > 2 * SECOND && simulation.nodes[0].protocol.get_backlog().is_zero(), "{max_backlog:?}");
    assert_eq!(counts[1..], [48_300; MESH_SIZE - 1]);
    let copy_count = count_received_transactions(&simulation) as f64 / counts.iter().sum::<usize>() as f64;
    assert!(copy_count < 1.2, "{copy_count} copies");
}

#[test]
fn the_backlog_is_full_only_if_sending_it_takes_several_seconds() {
    for (burst_count, expected) in [(16_000, false), (100_000, true)] {
        let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
        simulation.nodes.iter_mut().for_each(|node| node.megabits = 15.0);
        for rate in [100, 100, 100, burst_count, 0] {
            run_one_second(&mut simulation, 1, rate, &mut counts);
        }
        let protocol = &simulation.nodes[0].protocol;
        assert_eq!(
            (protocol.get_backlog() > SECOND, protocol.get_admission_limit(Priority::Excess) == Some(0)),
            (true, expected)
        );
    }
}

#[test]
fn slow_nodes_do_not_delay_the_transactions_of_the_others() {
    let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    simulation.loss_share = 0.01;
    for second in 0..12 {
        simulation.nodes[9..].iter_mut().for_each(|node| node.megabits = if second < 3 { 1000.0 } else { 2.0 });
        run_one_second(&mut simulation, 4, 4000, &mut counts);
    }
    assert!(simulation.nodes.iter().all(|node| node.protocol.get_backlog().is_zero()));
    assert_eq!(run_one_second(&mut simulation, 4, 0, &mut counts), MESH_SIZE - 1);
    assert_eq!(counts[4..9], [48_000; 5]);
}

#[test]
fn a_longer_path_is_not_taken_for_congestion() {
    let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    let totals = (0..18).map(|second| {
        simulation.extra_delay = if second < 3 { Duration::ZERO } else { SECOND };
        run_one_second(&mut simulation, 4, 2000, &mut counts);
        *counts[4..].iter().min().unwrap()
    });
    let totals = Vec::from_iter(totals);
    assert!(totals[17] >= 2000 * 15, "delivered by second: {totals:?}");
    assert!(simulation.nodes.iter().all(|node| !node.protocol.is_congested()));
}

#[test]
fn a_delay_within_the_bound_does_not_limit_the_rate() {
    let config = NetworkConfig { outbound_peer_count: MESH_SIZE, ..NetworkConfig::default() };
    let (mut simulation, mut counts) = (connect_nodes(config, MESH_SIZE), [0; MESH_SIZE]);
    simulation.extra_delay = SECOND * 9 / 5;
    trace_run(&mut simulation, 15 * SECOND);
    for _ in 0..15 {
        run_one_second(&mut simulation, 4, 2000, &mut counts);
    }
    // Only the last two seconds are still on their way.
    assert!(counts[4..].iter().all(|count| *count >= 2000 * 12), "{counts:?}");
    let transactions = create_transactions(0..20_000);
    let trace = propagate_block(&mut simulation, &transactions, 20 * SECOND);
    assert!((1..MESH_SIZE).all(|index| trace.has_payload(index, &transactions)));
}

#[test]
fn only_a_node_with_a_full_link_reports_that_it_lags() {
    let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    for _ in 0..3 {
        run_one_second(&mut simulation, 4, 4000, &mut counts);
    }
    for (megabits, expected_indexes) in [(1000.0, &[][..]), (3.0, &[11])] {
        simulation.nodes[11].megabits = megabits;
        for _ in 0..4 {
            run_one_second(&mut simulation, 4, 4000, &mut counts);
        }
        let trace = trace_run(&mut simulation, SECOND);
        let is_lagging = |index: &usize| trace.events[*index].iter().any(|event| matches!(event, Event::Lagging));
        assert_eq!(Vec::from_iter((0..MESH_SIZE).filter(is_lagging)), expected_indexes);
    }
}

#[test]
fn a_queued_transaction_that_becomes_final_is_not_released() {
    let (mut simulation, transactions) =
        (connect_nodes(NetworkConfig::default(), MESH_SIZE), create_transactions(0..30_000));
    simulation.nodes[0].megabits = 2.0;
    submit_transactions(&mut simulation, 0, &transactions);
    trace_run(&mut simulation, SECOND);
    assert!(!simulation.nodes[0].protocol.get_backlog().is_zero());
    simulation.nodes[0].protocol.handle_command(Command::ReleaseTransactions(Arc::new(transactions)));
    trace_run(&mut simulation, SECOND);
    assert_eq!(simulation.nodes[0].protocol.get_backlog(), Duration::ZERO);
}

#[test]
fn keys_arrive_in_one_copy_after_congestion() {
    let [idle_count, congested_count] = [100, 24_000].map(|burst_count| {
        let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), NETWORK_SIZE), [0; NETWORK_SIZE]);
        let transactions = create_transactions(0..1000);
        submit_transactions(&mut simulation, 0, &transactions);
        simulation.nodes.iter_mut().for_each(|node| node.megabits = 15.0);
        for rate in [100, 100, 100, burst_count, 0, 0, 0, 0, 0] {
            run_one_second(&mut simulation, 4, rate, &mut counts);
        }
        let trace = propagate_block(&mut simulation, &transactions, 2 * SECOND);
        assert!((1..NETWORK_SIZE).all(|index| trace.has_payload(index, &transactions)));
        trace.frames.iter().filter(|frame| matches!(frame, Frame::Payload(_, PayloadFrame::Keys { .. }))).count()
    });
    assert!(congested_count < NETWORK_SIZE && idle_count > NETWORK_SIZE, "{congested_count} and {idle_count} frames");
}

#[test]
fn a_throttled_origin_holds_transactions_back_until_the_throttle_ends() {
    let mut simulation = connect_nodes(NetworkConfig::default(), 2);
    simulation.nodes[0].protocol.handle_command(Command::ThrottleTransactions(3 * SECOND));
    submit_transactions(&mut simulation, 0, &create_transactions(0..1_000));
    let counts = [2, 20].map(|seconds| trace_run(&mut simulation, seconds * SECOND).count_transactions(1));
    assert!(counts[0] < 100 && counts[0] + counts[1] == 1_000, "{counts:?}");
}

/// Runs for one second, in which each node's client adds `rates` to its `unsent_counts`. It submits those in requests of up
/// to 4,096, as far as the node admits them.
fn run_clients(simulation: &mut Simulation, rates: [usize; MESH_SIZE], unsent_counts: &mut [usize; MESH_SIZE]) {
    let transaction_bytes = create_transaction(0, 0, 1).encoded_length();
    for _ in 0..10 {
        for (index, unsent_count) in unsent_counts.iter_mut().enumerate() {
            *unsent_count += rates[index] / 10;
            let protocol = &simulation.nodes[index].protocol;
            let max_count = protocol.get_admission_limit(Priority::Excess).unwrap_or(usize::MAX) / transaction_bytes;
            if max_count > 0 {
                let count = max_count.min(4_096).min(*unsent_count);
                let sender_index = simulation.now.as_millis() as u64 + index as u64;
                let request = (0..count as u64).map(|sequence| create_transaction(sender_index, sequence, 1));
                submit_transactions(simulation, index, &Vec::from_iter(request));
                *unsent_count -= count;
            }
        }
        simulation.run_for(SECOND / 10, |_, _, _| {});
    }
}

/// Offers about three times the capacity for a minute. The clients then abandon all but the share of `steady_rates` in what
/// was refused, and continue at those rates. Returns the seconds until no transaction waits for over a second.
fn measure_recovery_seconds(steady_rates: [usize; MESH_SIZE]) -> usize {
    let (mut simulation, mut unsent_counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    simulation.nodes.iter_mut().for_each(|node| node.megabits = 3.0);
    let rates = steady_rates.map(|rate| rate + 300);
    (0..60).for_each(|_| run_clients(&mut simulation, rates, &mut unsent_counts));
    unsent_counts = std::array::from_fn(|index| unsent_counts[index] * steady_rates[index] / rates[index]);
    let has_recovered = |_: &usize| {
        run_clients(&mut simulation, steady_rates, &mut unsent_counts);
        unsent_counts == [0; MESH_SIZE] && simulation.nodes.iter().all(|node| node.protocol.get_backlog() < SECOND)
    };
    (1..200).find(has_recovered).expect("the backlog ends within 200 s")
}

#[test]
fn the_queues_drain_soon_after_an_overload_with_large_requests() {
    let seconds = measure_recovery_seconds([0; MESH_SIZE]);
    assert!(seconds <= 20, "the queues took {seconds} s");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_clients_of_the_busiest_nodes_recover_within_45_seconds_of_an_overload() {
    let seconds = measure_recovery_seconds([190, 130, 50, 20, 20, 20, 20, 20, 20, 20, 20, 20]);
    assert!(seconds <= 45, "known issue: the recovery took {seconds} s");
}

/// Returns the p99 of the time until every node has a transaction of a load of a third of the capacity, while the first
/// `spamming_node_count` nodes also get three times the capacity, in transactions of `operation_count`, which is 1 or 256.
fn measure_delay_beside_spam(spamming_node_count: usize, operation_count: usize) -> Duration {
    let mut simulation = connect_nodes(NetworkConfig::default(), MESH_SIZE);
    simulation.nodes.iter_mut().for_each(|node| node.megabits = 15.0);
    let (mut progress, mut delays) = (BTreeMap::new(), Vec::new());
    for step in 0..130 {
        for origin in (0..MESH_SIZE).filter(|_| step < 100) {
            let sender_index = step * 100 + origin as u64;
            let transactions = Vec::from_iter((0..25).map(|sequence| create_transaction(sender_index, sequence, 1)));
            progress.extend(transactions.iter().map(|transaction| (transaction.witness_hash(), (simulation.now, 1))));
            let protocol = &mut simulation.nodes[origin].protocol;
            protocol.handle_command(Command::PublishTransactions {
                transactions,
                source: None,
                priority: Priority::Normal,
            });
            if step >= 30 && origin < spamming_node_count && protocol.get_admission_limit(Priority::Excess) != Some(0) {
                let sequences = 1_000..1_000 + (2_400 / spamming_node_count).div_ceil(operation_count) as u64;
                let spam = sequences.map(|sequence| create_transaction(sender_index, sequence, operation_count));
                let spam = Vec::from_iter(spam);
                submit_transactions(&mut simulation, origin, &spam);
            }
        }
        simulation.normal_transactions.extend(progress.keys());
        simulation.run_for(SECOND / 10, |now, _, action| {
            let Action::Deliver(Event::Transactions { transactions, .. }, _) = action else { return };
            for hash in transactions.iter().map(Transaction::witness_hash) {
                let Some((start_time, node_count)) = progress.get_mut(&hash) else { continue };
                *node_count += 1;
                if *node_count == MESH_SIZE {
                    delays.push(now - *start_time);
                    progress.remove(&hash);
                }
            }
        });
    }
    delays.extend(progress.values().map(|_| Duration::MAX));
    delays.sort();
    delays[delays.len() * 99 / 100]
}

#[test]
fn normal_transactions_do_not_wait_behind_excess_ones() {
    for spamming_node_count in [1, MESH_SIZE] {
        let delay = measure_delay_beside_spam(spamming_node_count, 1);
        assert!(delay < 2 * SECOND, "p99 is {delay:?} beside {spamming_node_count} spamming nodes");
    }
}

#[test]
fn normal_transactions_do_not_wait_behind_a_few_large_excess_ones() {
    let delay = measure_delay_beside_spam(MESH_SIZE, 256);
    assert!(delay < 2 * SECOND, "p99 is {delay:?}");
}

#[test]
fn a_node_whose_full_link_delays_a_payload_gets_only_what_it_requests() {
    let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    simulation.nodes[11].megabits = 2.0;
    for _ in 0..6 {
        run_one_second(&mut simulation, 4, 2_000, &mut counts);
    }
    let block = publish_payload(&mut simulation, 0, &create_transactions(0..8_000));
    broadcast_message(&mut simulation, 0, ConsensusMessage::Block(block));
    for _ in 0..4 {
        run_one_second(&mut simulation, 4, 2_000, &mut counts);
    }
    let previous_count = counts[11];
    run_one_second(&mut simulation, 4, 2_000, &mut counts);
    assert!(counts[11] < previous_count + 10, "{} after {previous_count}", counts[11]);

    let block = create_block(2, BlockBody::default(), &[]);
    broadcast_message(&mut simulation, 0, ConsensusMessage::Block(block.clone()));
    let trace = trace_run(&mut simulation, 2 * SECOND);
    assert!(trace.frames.iter().any(|frame| matches!(frame, Frame::Block(BlockFrame::GetCompactBlock(_)))));
    assert!(trace.list_messages(11).contains(&ConsensusMessage::Block(block)));

    simulation.nodes[11].megabits = 1_000.0;
    trace_run(&mut simulation, 10 * SECOND);
    submit_transactions(&mut simulation, 0, &create_transactions(8_000..8_010));
    assert_eq!(trace_run(&mut simulation, SECOND).count_transactions(11), 10);
}

#[test]
fn a_busy_origin_on_long_links_needs_no_acknowledgement_before_its_first_round_trip_ends() {
    let (mut simulation, mut counts) = (connect_nodes(NetworkConfig::default(), MESH_SIZE), [0; MESH_SIZE]);
    simulation.extra_delay = SECOND * 7 / 4;
    trace_run(&mut simulation, 15 * SECOND);
    for _ in 0..6 {
        run_one_second(&mut simulation, 1, 2_500, &mut counts);
    }
    // Only the last two seconds are still on their way.
    assert!(counts[1..].iter().all(|count| *count >= 2_500 * 4), "{counts:?}");
}
