//! The bytes, round trips and queueing delay that a replay from honest peers costs.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use nilvara_types::encode;

use super::driver::*;
use crate::sync::{test_history::TestHistory, *};

/// Returns a history without blocks, which reaches neither a snapshot nor an epoch boundary in these tests.
fn create_empty_history(transactions_per_block: u64) -> TestHistory {
    TestHistory { block_shape: (transactions_per_block, 1), ..TestHistory::new(3_000, 3_000, 1) }
}

#[test]
fn a_large_block_is_downloaded_once() {
    let measure_download_ratio = |block_count| {
        let empty = create_empty_history(24_000 / block_count);
        let source = empty.clone().with_blocks(block_count, None);
        let mut driver = Driver::new(empty, (0..7).map(|_| create_honest_peer(&source)).collect(), |_| ());
        driver.bytes_per_second = 1e5;
        driver.reach_height(block_count, 600);
        driver.received_bytes as f64 / source.blocks.values().map(|block| encode(block).len()).sum::<usize>() as f64
    };
    let [small_ratio, large_ratio] = [100, 1].map(measure_download_ratio);
    assert!(small_ratio < 1.2, "the node has received {small_ratio} times the bytes of the small blocks");
    assert!(large_ratio < 1.2, "the node has received {large_ratio} times the bytes of the large block");
}

#[test]
fn a_replay_skips_the_blocks_that_the_engine_has_committed() {
    let (source, requested_heights) = (create_empty_history(1).with_blocks(80, None), RefCell::new(Vec::new()));
    let peer: Peer = Box::new(|request| {
        match request.item {
            Item::Block { height } => requested_heights.borrow_mut().push(height),
            Item::Blocks { first_height, last_height, .. } => {
                requested_heights.borrow_mut().extend(first_height..=last_height)
            }
            _ => {}
        }
        (ROUND_TRIP, read_response(&source, request))
    });
    let mut driver = Driver::new(create_empty_history(1).with_blocks(10, None), vec![peer], |_| ());
    (driver.committed_height, driver.engine_history) = (30, Some(create_empty_history(1).with_blocks(30, None)));
    assert!(driver.run_until(10, |_| requested_heights.borrow().contains(&31)));
    let repeated_count = requested_heights.borrow().iter().filter(|height| **height <= 30).count();
    assert_eq!(repeated_count, 0, "the replay has requested committed blocks");
}

#[test]
fn a_replay_is_twice_as_fast_as_the_chain_at_the_delay_bound() {
    let source = create_empty_history(0).with_blocks(1_000, None);
    let chain_duration = 1_000 * Duration::from_millis(source.genesis.parameters.block_interval_ms);
    let measure_duration = |delay_ms: u64| {
        let create_peer =
            |_| -> Peer { Box::new(|request| (Duration::from_millis(2 * delay_ms), read_response(&source, request))) };
        let mut driver = Driver::new(create_empty_history(0), (0..4).map(create_peer).collect(), |_| ());
        driver.reach_height(1_000, 1_000);
        driver.now
    };
    assert!(measure_duration(200) < chain_duration / 2);
    let duration = measure_duration(source.genesis.parameters.delay_bound_ms - 100);
    assert!(duration < chain_duration / 2, "the blocks of {chain_duration:?} have taken {duration:?}");
}

/// The payments on a link yield from a queueing delay of 100 ms.
#[test]
fn a_replay_fills_the_link_but_not_its_queue() {
    let empty = create_empty_history(200);
    let source = empty.clone().with_blocks(100, None);
    let mut driver = Driver::new(empty, (0..3).map(|_| create_honest_peer(&source)).collect(), |_| ());
    driver.bytes_per_second = 250e3;
    assert!(driver.run_until(100, |driver| driver.history.get_stored_height() > 40));
    driver.max_queueing_delay = Duration::ZERO;
    driver.reach_height(100, 100);
    let link_share = driver.received_bytes as f64 / driver.bytes_per_second / driver.now.as_secs_f64();
    assert!(link_share > 0.7, "the replay has used {link_share} of the link");
    let delay = driver.max_queueing_delay;
    assert!(delay < Duration::from_millis(300), "the queueing delay has reached {delay:?}");
}

#[test]
fn a_replay_regains_its_rate_after_the_round_trip_has_risen() {
    let empty = create_empty_history(1_000);
    let (source, cache) = (empty.clone().with_blocks(200, None), RunCache::default());
    let [constant_duration, rising_duration] = [810, 10].map(|first_round_trip_ms| {
        let round_trip = Cell::new(Duration::from_millis(first_round_trip_ms));
        let create_peer = |_| -> Peer {
            Box::new(|request| {
                (round_trip.get(), answer_with_cache(&source.genesis, &source, &cache, &encode(&request)).unwrap())
            })
        };
        let mut driver = Driver::new(empty.clone(), (0..3).map(create_peer).collect(), |_| ());
        driver.bytes_per_second = 1e6;
        assert!(driver.run_until(100, |driver| driver.history.get_stored_height() > 10));
        round_trip.set(Duration::from_millis(810));
        driver.reach_height(200, 1_000);
        driver.now
    });
    assert!(rising_duration < constant_duration * 3 / 2, "{rising_duration:?}, against {constant_duration:?}");
}

#[test]
fn a_joiner_installs_one_snapshot_although_its_peers_prune_the_next_blocks_during_the_download() {
    let empty = TestHistory::new(20, 16, 20_000);
    let [first, mut earlier, mut later] = [32, 60, 100].map(|height| empty.clone().with_blocks(height, None));
    earlier.snapshot = first.snapshot.clone();
    earlier.prune_below(30);
    later.prune_below(55);
    let source = Cell::new(&earlier);
    let create_peer = |_| -> Peer {
        Box::new(|request| {
            let is_replaced = matches!(request.item, Item::SnapshotChunk { height: 32, .. });
            (ROUND_TRIP, read_response(if is_replaced { &first } else { source.get() }, request))
        })
    };
    let mut driver = Driver::new(empty, (0..3).map(create_peer).collect(), |_| ());
    driver.bytes_per_second = 5e4;
    assert!(!driver.run_until(10, |driver| driver.history.get_stored_height() > 0));
    source.set(&later);
    driver.reach_height(100, 120);
    assert_eq!((driver.history.get_snapshot_height(), driver.history.get_first_height()), (32, 33));
    assert_eq!(driver.history.epoch_proofs, later.epoch_proofs);
}

#[test]
fn retransmissions_do_not_slow_a_replay_below_the_rate_of_the_link() {
    let empty = create_empty_history(1_000);
    let (source, cache, request_count) = (empty.clone().with_blocks(200, None), RunCache::default(), Cell::new(0));
    let create_peer = |_| -> Peer {
        Box::new(|request| {
            // Nine of ten responses wait for one or two retransmissions.
            let index = request_count.replace(request_count.get() + 1);
            let delay = ROUND_TRIP * if index % 10 == 0 { 1 } else { 2 + index % 2 };
            (delay, answer_with_cache(&source.genesis, &source, &cache, &encode(&request)).unwrap())
        })
    };
    let mut driver = Driver::new(empty, (0..3).map(create_peer).collect(), |_| ());
    (driver.bytes_per_second, driver.packet_round_trip) = (1e6, Some(ROUND_TRIP));
    assert!(driver.run_until(1_000, |driver| driver.history.get_stored_height() > 60));
    driver.max_queueing_delay = Duration::ZERO;
    driver.reach_height(200, 1_000);
    let link_share = driver.received_bytes as f64 / driver.bytes_per_second / driver.now.as_secs_f64();
    assert!(link_share > 0.5, "the replay has used {link_share} of the link");
    assert!(driver.max_queueing_delay < Duration::from_millis(300), "{:?}", driver.max_queueing_delay);
    println!("{link_share} of the link, queue {:?}", driver.max_queueing_delay);
}
