//! Sync against peers that serve a signed history, some of which send invalid data, stall or have another history.

mod driver;
mod faulty_peers;
mod link_use;
mod response_costs;
mod rivals;
mod state_fetch;

use std::{cell::Cell, ops::Range, time::Duration};

use driver::*;
use nilvara_fuzz::{Format, fuzz_decoder};
use nilvara_types::{Certificate, FinalityProof, Hash, PeerId, Statement, encode};

use super::{
    fork::check_old_certificate,
    protocol::PeerStatus,
    test_history::{TestHistory, create_key},
    *,
};

const NEVER: Duration = Duration::from_secs(1_000);

/// Epochs have 3 heights, and every fourth height has a snapshot.
fn build_history(last_height: u64) -> TestHistory {
    TestHistory::new(3, 4, 1).with_blocks(last_height, None)
}

/// Runs `check_result` with a timeout of each item, and with an alteration of each byte of its response. The faulty peer is
/// faster, so it is queried first.
fn check_every_fault(source: &TestHistory, items: &[Item], check_result: impl Fn(&TestHistory)) {
    for &item in items {
        let response_length = read_response(source, Request { item, offset: 0, max_length: u32::MAX }).len();
        for altered_offset in (0..response_length).map(Some).chain([None]) {
            let faulty_peer: Peer = Box::new(|request| {
                let mut response = read_response(source, request);
                match altered_offset {
                    Some(offset) if request.item == item => response[offset] ^= 2,
                    None if request.item == item => return (NEVER, response),
                    _ => {}
                }
                (Duration::ZERO, response)
            });
            let mut driver = Driver::new(build_history(0), vec![faulty_peer, create_honest_peer(source)], |_| ());
            driver.reach_height(source.get_stored_height(), 8);
            check_result(&driver.history);
            let expected = Vec::from_iter(altered_offset.map(|_| PeerId(0)));
            assert_eq!(driver.penalized_peers, expected, "{item:?} at offset {altered_offset:?}");
        }
    }
}

#[test]
fn replay_survives_any_altered_byte_or_timeout() {
    let source = build_history(4);
    let items = [
        Item::Proof { first_height: 1, last_height: 3 },
        Item::EpochProof { epoch: 0 },
        Item::Blocks { first_height: 1, last_height: 3, prunes_signatures: false },
    ];
    check_every_fault(&source, &items, |history| assert_eq!(history.blocks, source.blocks));
}

#[test]
fn snapshot_download_survives_any_altered_byte_or_timeout() {
    let (source, height) = (build_history(8), 8);
    let proof = Item::Proof { first_height: height, last_height: height };
    let items = [proof, Item::SnapshotMetadata { height }, Item::SnapshotChunk { height, index: 0 }];
    check_every_fault(&source, &items, |history| {
        assert_eq!((&history.snapshot, &history.epoch_proofs), (&source.snapshot, &source.epoch_proofs));
    });
}

#[test]
fn a_peer_whose_proof_changes_between_two_pieces_is_not_penalized() {
    let empty = TestHistory::new(1_000, 1_000, 1);
    let source = empty.clone().with_blocks(130, None);
    let mut compacted = source.clone();
    let mut later_proof = source.proofs[&129].clone();
    later_proof.headers.insert(0, source.blocks[&128].block.header().clone());
    compacted.proofs.insert(128, later_proof);
    let peer: Peer = Box::new(|request| {
        (ROUND_TRIP, read_response(if request.offset == 0 { &source } else { &compacted }, request))
    });
    let mut driver = Driver::new(empty, vec![peer], |_| ());
    driver.reach_height(130, 10);
    assert_eq!(driver.penalized_peers, []);
}

/// Claims `height` at once, and answers other requests from `history` after `delay`.
fn create_misleading_peer(history: &TestHistory, height: u64, delay: Duration) -> Peer<'_> {
    let status = PeerStatus { stored_height: height, first_height: 1, snapshot_height: height, hash: None };
    Box::new(move |request| match request.item {
        Item::Status { .. } => (Duration::ZERO, encode(&Some(Piece::from_item(&encode(&status), 0..u64::MAX)))),
        _ => (delay, read_response(history, request)),
    })
}

#[test]
fn a_peer_that_answers_just_before_the_timeout_delays_replay_by_seconds() {
    let empty = TestHistory::new(1_000, 1_000, 1);
    let source = empty.clone().with_blocks(300, None);
    // Its claim of a snapshot costs a joining node one more timeout.
    for (replays_history, end_seconds) in [(true, 10), (false, 25)] {
        let peers =
            vec![create_misleading_peer(&source, u64::MAX, Duration::from_secs(14)), create_honest_peer(&source)];
        Driver::new(empty.clone(), peers, |setup| setup.replays_history = replays_history)
            .reach_height(300, end_seconds);
    }
}

#[test]
fn the_fastest_peer_cannot_impose_an_old_snapshot() {
    let (old, new) = (build_history(28), build_history(40));
    for claimed_height in [28, 40, u64::MAX] {
        let peers = vec![create_misleading_peer(&old, claimed_height, Duration::ZERO), create_honest_peer(&new)];
        let mut driver = Driver::new(build_history(0), peers, |_| ());
        driver.reach_height(40, 10);
        assert_eq!(driver.history.snapshot, new.snapshot, "claimed_height is {claimed_height}");
    }
}

#[test]
fn a_false_claim_does_not_make_the_node_syncing() {
    let (own, source) = (build_history(10), build_history(11));
    let mut driver = Driver::new(own, vec![create_misleading_peer(&source, u64::MAX, Duration::ZERO)], |_| ());
    driver.committed_height = 11;
    assert!(!driver.run_until(300, |driver| !driver.syncing_changes.is_empty()));
    assert_eq!(driver.history.get_stored_height(), 10);
}

#[test]
fn a_small_lag_is_left_to_the_engine_until_three_seconds_after_its_last_commit() {
    let source = build_history(20);
    let mut driver = Driver::new(build_history(14), vec![create_honest_peer(&source)], |_| ());
    for (committed_height, end_seconds) in [(14, 2), (15, 4), (16, 7)] {
        driver.committed_height = committed_height;
        assert!(!driver.run_until(end_seconds, |driver| driver.history.get_stored_height() > 14));
    }
    driver.reach_height(20, 9);
    assert_eq!(driver.syncing_changes, [true, false]);
}

/// The engine commits a height every 250 ms, and the node stores it 8 heights later. `send_input` runs before each commit.
fn follow_engine(
    driver: &mut Driver,
    source: &TestHistory,
    heights: Range<u64>,
    send_input: impl Fn(&mut Driver, u64),
) {
    for height in heights {
        send_input(driver, height);
        driver.run_for(Duration::from_millis(250));
        assert!(driver.history.get_stored_height() < height - 8, "sync has stored a block at height {height}");
        driver.committed_height = height;
        driver.history.proofs =
            source.proofs.range(..=height - 8).map(|(height, proof)| (*height, proof.clone())).collect();
        driver.history.epoch_proofs = source.epoch_proofs[..(height as usize - 8) / 64].to_vec();
        driver.run_for(Duration::ZERO);
    }
}

#[test]
fn true_proofs_of_fresh_commits_neither_stop_a_level_node_nor_replace_its_engine() {
    let source = TestHistory::new(64, 16, 1).with_blocks(140, None);
    for is_client in [false, true] {
        let committed_height = Cell::new(10);
        // The peer claims 30 heights too many, and holds each proof until just before the engine commits its block.
        let peer: Peer = Box::new(|request| match request.item {
            Item::Status { .. } => {
                let status = PeerStatus { stored_height: committed_height.get() + 30, ..PeerStatus::default() };
                (Duration::ZERO, encode(&Some(Piece::from_item(&encode(&status), 0..64))))
            }
            Item::Proof { last_height, .. } if request.offset == 0 => {
                let delay_ms = (250 * last_height.saturating_sub(committed_height.get())).saturating_sub(240);
                (Duration::from_millis(delay_ms), read_response(&source, request))
            }
            _ => (Duration::ZERO, read_response(&source, request)),
        });
        let own = TestHistory::new(64, 16, 1).with_blocks(1, None);
        let mut driver = Driver::new(own, Vec::from_iter((!is_client).then_some(peer)), |_| ());
        driver.committed_height = 10;
        follow_engine(&mut driver, &source, 11..100, |driver, height| {
            committed_height.set(height - 1);
            if is_client {
                driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(source.proofs[&height].clone()));
            }
        });
        assert!(!driver.syncing_changes.contains(&true), "is_client: {is_client}");
        if is_client {
            driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(source.proofs[&101].clone()));
            driver.run_for(Duration::from_secs(4));
            assert_eq!(driver.syncing_changes.last(), Some(&true));
        }
    }
}

#[test]
fn clients_whose_proofs_are_always_a_message_delay_ahead_do_not_stop_the_node() {
    let source = TestHistory::new(64, 16, 1).with_blocks(60, None);
    let mut driver = Driver::new(TestHistory::new(64, 16, 1).with_blocks(1, None), Vec::new(), |_| ());
    // The engine has yet to show that it advances.
    driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(source.proofs[&17].clone()));
    follow_engine(&mut driver, &source, 11..50, |driver, height| {
        driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(source.proofs[&(height + 7)].clone()));
    });
    driver.syncing_changes.dedup();
    assert_eq!(driver.syncing_changes, [true, false]);
}

#[test]
fn a_node_with_proof_of_its_lag_stays_syncing_while_no_peer_delivers() {
    let source = build_history(40);
    let peer: Peer = Box::new(|request| {
        let is_withheld = matches!(request.item, Item::Blocks { .. } | Item::SnapshotChunk { .. });
        (ROUND_TRIP, if is_withheld { vec![0] } else { read_response(&source, request) })
    });
    let mut driver = Driver::new(build_history(2), vec![peer], |_| ());
    driver.run_until(120, |_| false);
    assert_eq!(driver.syncing_changes, [true]);
}

#[test]
fn syncing_ends_once_the_only_source_has_disconnected() {
    let (own, source) = (build_history(3), build_history(5));
    let peer: Peer = Box::new(|request| {
        (if matches!(request.item, Item::Blocks { .. }) { NEVER } else { ROUND_TRIP }, read_response(&source, request))
    });
    let mut driver = Driver::new(own.clone(), vec![peer, create_honest_peer(&own)], |_| ());
    assert!(driver.run_until(10, |driver| driver.syncing_changes == [true]));
    driver.disconnect_peer(PeerId(0));
    assert!(driver.run_until(60, |driver| driver.syncing_changes == [true, false]));
}

#[test]
fn a_minority_that_withholds_proven_blocks_does_not_keep_the_node_syncing() {
    let (own, source) = (build_history(4), build_history(6));
    let peer: Peer = Box::new(|request| {
        (if matches!(request.item, Item::Blocks { .. }) { NEVER } else { ROUND_TRIP }, read_response(&source, request))
    });
    let mut driver = Driver::new(own.clone(), vec![peer, create_honest_peer(&own), create_honest_peer(&own)], |_| ());
    driver.run_until(120, |_| false);
    assert_eq!(driver.syncing_changes, [true, false]);
}

#[test]
fn damaged_epoch_proofs_are_fetched_before_the_node_catches_up() {
    let source = build_history(40);
    let own = TestHistory { damaged_epochs: vec![2, 1], ..build_history(10) };
    let mut driver = Driver::new(own, vec![create_honest_peer(&source)], |_| ());
    driver.reach_height(40, 10);
    assert_eq!((&driver.history.epoch_proofs, &*driver.history.damaged_epochs), (&source.epoch_proofs, &[][..]));
}

#[test]
fn lost_epoch_proofs_are_fetched_without_a_pause_between_them() {
    let source = build_history(100);
    let own = TestHistory { damaged_epochs: (0..30).collect(), ..source.clone() };
    let mut driver = Driver::new(own, vec![create_honest_peer(&source)], |_| ());
    assert!(driver.run_until(15, |driver| driver.history.damaged_epochs.is_empty()));
    assert_eq!(driver.history.epoch_proofs, source.epoch_proofs);
}

#[test]
fn adjacent_epoch_proofs_below_the_held_headers_are_repaired_only_from_the_own_history() {
    let source = build_history(14);
    let fork = TestHistory::new(3, 4, 1).with_blocks(14, Some(2));
    for (peer_history, expected_damaged_count) in [(&source, 0), (&fork, 4)] {
        let mut own = TestHistory { damaged_epochs: vec![3, 2, 1, 0], ..source.clone() };
        own.prune_below(13);
        own.pruned_headers.clear();
        let peer: Peer = Box::new(|request| {
            let history = if matches!(request.item, Item::EpochProof { .. }) { peer_history } else { &source };
            (ROUND_TRIP, read_response(history, request))
        });
        let mut driver = Driver::new(own, vec![peer], |_| ());
        driver.run_until(10, |_| false);
        assert_eq!(driver.history.damaged_epochs.len(), expected_damaged_count);
        assert_eq!(driver.history.epoch_proofs, source.epoch_proofs);
    }
}

#[test]
fn a_repaired_epoch_proof_supplies_the_checkpoint() {
    let source = build_history(10);
    let mut own = TestHistory { damaged_epochs: vec![1], ..source.clone() };
    own.prune_below(8);
    own.pruned_headers.clear();
    let boundary = Some(source.blocks[&6].block.hash());
    let mut driver = Driver::new(own, vec![create_honest_peer(&source)], |setup| setup.required_boundary = boundary);
    driver.run_until(10, |_| false);
    assert_eq!((&*driver.syncing_changes, &*driver.engine_heights), (&[true, false][..], &[10][..]));
}

#[test]
fn the_download_waits_for_a_blocked_disk_once_its_blocks_fill_the_memory_limit() {
    // A block takes about 3 MB in memory.
    let empty = TestHistory { block_shape: (200, 256), ..TestHistory::new(1_000, 1_000, 1) };
    let (source, max_height) = (empty.clone().with_blocks(100, None), std::cell::Cell::new(0));
    let peer: Peer = Box::new(|request| {
        if let Item::Blocks { last_height, .. } = request.item {
            max_height.set(last_height.max(max_height.get()));
        }
        (ROUND_TRIP, read_response(&source, request))
    });
    let mut driver = Driver::new(empty, vec![peer], |_| ());
    driver.is_disk_blocked = true;
    driver.run_until(20, |_| false);
    let stored_height = driver.history.get_stored_height();
    assert!(stored_height > 0 && max_height.get() < stored_height + 40, "{max_height:?} above {stored_height}");
    assert_eq!(driver.history.blocks[&1], source.blocks[&1]);
}

#[test]
fn a_snapshot_of_26_mb_arrives_at_the_rate_of_any_link() {
    let empty = TestHistory::new(3, 1, 542_000);
    let source = empty.clone().with_blocks(2, None);
    for bytes_per_second in [2e4, 2e5, 1e7] {
        let mut driver = Driver::new(empty.clone(), (0..8).map(|_| create_honest_peer(&source)).collect(), |_| ());
        driver.bytes_per_second = bytes_per_second;
        driver.reach_height(2, 6 + (1.1 * 26e6 / bytes_per_second) as u64);
        assert!(driver.history.snapshot == source.snapshot);
        println!("{bytes_per_second} bytes/s: {} bytes in {:?}", driver.received_bytes, driver.now);
    }
}

#[test]
fn the_blocks_below_a_snapshot_are_fetched_without_the_node_syncing_again() {
    let source = build_history(40);
    let empty = TestHistory { fetches_old_blocks: true, ..build_history(0) };
    let mut driver = Driver::new(empty, vec![create_honest_peer(&source)], |_| ());
    assert!(driver.run_until(30, |driver| driver.history.blocks == source.blocks));
    assert_eq!((&driver.history.snapshot, &*driver.syncing_changes), (&source.snapshot, &[true, false][..]));
}

#[test]
fn a_history_without_the_configured_checkpoint_is_refused() {
    let source = build_history(5);
    for (boundary, is_in_history) in [(source.blocks[&3].block.hash(), true), (Hash([9; 32]), false)] {
        let peers = vec![create_honest_peer(&source)];
        let mut driver = Driver::new(build_history(0), peers, |setup| setup.required_boundary = Some(boundary));
        assert_eq!(driver.run_until(60, |driver| driver.history.get_stored_height() > 0), is_in_history);
        assert_eq!(driver.syncing_changes.last(), Some(&!is_in_history));
    }
}

#[test]
fn a_node_replays_to_its_checkpoint_if_configured_or_if_no_snapshot_contains_it() {
    // The last snapshot is at height 16.
    let source = build_history(19);
    for (own_height, boundary_height, replays_history, is_replayed) in
        [(0, 9, true, true), (17, 18, false, true), (0, 18, false, true), (0, 9, false, false)]
    {
        let mut driver = Driver::new(build_history(own_height), vec![create_honest_peer(&source)], |setup| {
            (setup.required_boundary, setup.replays_history) =
                (Some(source.blocks[&boundary_height].block.hash()), replays_history);
        });
        driver.reach_height(19, if own_height == 0 && boundary_height == 18 { 40 } else { 20 });
        assert_eq!(
            (driver.history.blocks == source.blocks, driver.engine_heights.len()),
            (is_replayed, is_replayed.into())
        );
        assert!(driver.engine_heights.iter().all(|height| *height >= boundary_height));
    }
    let mut driver = Driver::new(build_history(0), vec![create_honest_peer(&source)], |setup| {
        (setup.required_boundary, setup.replays_history) = (Some(Hash([9; 32])), true);
    });
    assert!(!driver.run_until(60, |driver| driver.history.get_stored_height() > 0));
}

#[test]
fn both_sides_of_a_fork_find_its_first_height_across_epochs() {
    for (fork_height, last_height) in [(1, 1), (4, 40), (5, 7), (6, 30), (20, 20)] {
        let sides = [build_history(20), build_history(0).with_blocks(last_height, Some(fork_height))];
        for (own, other) in sides.iter().zip(sides.iter().rev()) {
            let mut driver = Driver::new(own.clone(), vec![create_honest_peer(other)], |_| ());
            assert!(driver.run_until(2, |driver| !driver.conflicts.is_empty()));
            let expected = [own, other].map(|side| side.proofs[&fork_height].certificate.clone());
            assert_eq!((driver.conflicts[0].height, &*driver.conflicts[0].evidence), (fork_height, &expected));
            assert_eq!((driver.history.blocks, driver.penalized_peers), (own.blocks.clone(), Vec::new()));
        }
    }
}

#[test]
fn a_fork_in_pruned_history_is_dated_to_the_start_of_its_epoch() {
    let mut sides = [build_history(20), build_history(0).with_blocks(22, Some(5))];
    sides.iter_mut().for_each(|side| side.prune_below(17));
    sides.iter_mut().for_each(|side| side.pruned_headers.clear());
    let mut driver = Driver::new(sides[0].clone(), vec![create_honest_peer(&sides[1])], |_| ());
    assert!(driver.run_until(2, |driver| !driver.conflicts.is_empty()));
    assert_eq!(driver.conflicts[0].height, 4);
}

/// Returns a history of `last_height` blocks in epochs of 300, and one that has pruned the first 350 of its 400 blocks.
fn build_pruned_pair(last_height: u64, fork_height: Option<u64>) -> (TestHistory, TestHistory) {
    let empty = TestHistory::new(300, 16, 1);
    let mut source = empty.clone().with_blocks(400, fork_height);
    source.prune_below(351);
    (empty.with_blocks(last_height, None), source)
}

#[test]
fn a_node_replays_from_the_only_peer_that_holds_its_next_block_unless_that_stalls() {
    let (own, pruned) = build_pruned_pair(20, None);
    let complete = TestHistory::new(300, 16, 1).with_blocks(400, None);
    for (served_height, expected_first_height) in [(400, 1), (60, 401)] {
        let peer: Peer = Box::new(|request| {
            let is_stalled = matches!(request.item, Item::Blocks { last_height, .. } if last_height > served_height);
            (if is_stalled { NEVER } else { ROUND_TRIP }, read_response(&complete, request))
        });
        let peers = vec![create_honest_peer(&pruned), create_honest_peer(&pruned), peer];
        let mut driver = Driver::new(own.clone(), peers, |_| ());
        driver.reach_height(400, 70);
        assert_eq!(driver.history.get_first_height(), expected_first_height);
    }
}

/// Counts a run of blocks at its first piece.
fn count_requested_blocks(request: Request) -> u32 {
    match request.item {
        Item::Blocks { first_height, last_height, .. } if request.offset == 0 => {
            (last_height - first_height + 1) as u32
        }
        _ => 0,
    }
}

#[test]
fn backfill_fetches_once_what_a_peer_holds_of_a_range() {
    let (_, source) = build_pruned_pair(0, None);
    let empty = TestHistory { fetches_old_blocks: true, ..TestHistory::new(300, 16, 1) };
    let block_request_count = std::cell::Cell::new(0);
    let peer: Peer = Box::new(|request| {
        block_request_count.update(|count| count + count_requested_blocks(request));
        (ROUND_TRIP, read_response(&source, request))
    });
    let mut driver = Driver::new(empty, vec![peer], |_| ());
    driver.run_until(60, |_| false);
    assert_eq!((driver.history.get_first_height(), block_request_count.get()), (351, 50));
    assert_eq!(driver.synchronizer.get_backfill_state(), nilvara_types::BackfillState::NoSource);
}

#[test]
fn backfill_fills_the_link_but_not_its_queue_at_a_round_trip_of_100_ms() {
    let source = TestHistory { block_shape: (60, 1), ..TestHistory::new(3_000, 3_000, 1) }.with_blocks(2_000, None);
    let mut own = TestHistory { fetches_old_blocks: true, ..source.clone() };
    own.prune_below(2_000);
    own.pruned_headers.clear();
    let cache = RunCache::default();
    let create_peer = |_| -> Peer {
        Box::new(|request| {
            (ROUND_TRIP, answer_with_cache(&source.genesis, &source, &cache, &encode(&request)).unwrap())
        })
    };
    for (bytes_per_second, max_delay_ms) in [(250e3, 300), (1e6, 200)] {
        let mut driver = Driver::new(own.clone(), (0..3).map(create_peer).collect(), |_| ());
        driver.bytes_per_second = bytes_per_second;
        assert!(driver.run_until(10, |driver| driver.received_bytes > 1_000));
        let start_time = driver.now;
        assert!(driver.run_until(100, |driver| driver.history.get_first_height() < 1_800));
        driver.max_queueing_delay = Duration::ZERO;
        assert!(driver.run_until(100, |driver| driver.history.get_first_height() == 1));
        assert!(driver.max_queueing_delay < Duration::from_millis(max_delay_ms), "{:?}", driver.max_queueing_delay);
        assert!(driver.history.blocks == source.blocks && driver.received_bytes < 2_000 * (60 * 70 + 600));
        let link_share = driver.received_bytes as f64 / bytes_per_second / (driver.now - start_time).as_secs_f64();
        println!("{link_share} of {bytes_per_second} bytes per second, queue {:?}", driver.max_queueing_delay);
        assert!(link_share > 0.8, "{link_share} of {bytes_per_second} bytes per second");
    }
}

#[test]
fn a_returning_node_fetches_the_headers_of_a_long_gap_concurrently_and_refuses_those_of_a_rival() {
    let empty = TestHistory { block_shape: (0, 1), ..TestHistory::new(4, 1_000, 1) };
    let (source, rival) = (empty.clone().with_blocks(1_200, None), empty.with_blocks(1_200, Some(500)));
    let mut own = TestHistory { fetches_old_blocks: true, ..source.clone() };
    own.blocks.retain(|height, _| !(5..1_200).contains(height));
    own.proofs.retain(|height, _| own.blocks.contains_key(height));
    let faulty_peer: Peer = Box::new(|request| {
        (
            ROUND_TRIP / 2,
            read_response(if matches!(request.item, Item::Headers { .. }) { &rival } else { &source }, request),
        )
    });
    let peers = [faulty_peer].into_iter().chain((0..3).map(|_| create_honest_peer(&source))).collect();
    let mut driver = Driver::new(own, peers, |_| ());
    // One range after another, the headers alone take 30 s.
    assert!(driver.run_until(12, |driver| driver.history.get_first_height() == 1));
    assert!(driver.history.blocks == source.blocks && driver.penalized_peers.iter().all(|peer| *peer == PeerId(0)));
}

#[test]
fn backfill_stores_only_true_blocks_despite_any_altered_byte_of_a_run() {
    let source = TestHistory::new(3, 4, 1).with_blocks(7, None);
    let mut own = TestHistory { fetches_old_blocks: true, ..source.clone() };
    own.prune_below(7);
    for (first_height, last_height) in [(4, 6), (1, 3)] {
        let item = Item::Blocks { first_height, last_height, prunes_signatures: false };
        for offset in 0..read_response(&source, Request { item, offset: 0, max_length: u32::MAX }).len() {
            let faulty_peer: Peer = Box::new(|request| {
                let mut response = read_response(&source, request);
                if request.item == item && offset < response.len() {
                    response[offset] ^= 2;
                }
                (Duration::ZERO, response)
            });
            let mut driver = Driver::new(own.clone(), vec![faulty_peer, create_honest_peer(&source)], |_| ());
            assert!(driver.run_until(8, |driver| driver.history.get_first_height() == 1), "offset {offset}");
            assert!(driver.history.blocks == source.blocks && !driver.penalized_peers.contains(&PeerId(1)));
        }
    }
}

#[test]
fn the_backfill_state_is_failing_while_a_peer_withholds_the_blocks_that_it_claims() {
    use nilvara_types::BackfillState::{Complete, Failing};
    let complete = TestHistory { fetches_old_blocks: true, ..TestHistory::new(50, 16, 1) }.with_blocks(120, None);
    let mut pruned = complete.clone();
    pruned.prune_below(101);
    let is_damaged = std::cell::Cell::new(true);
    let peer: Peer = Box::new(|request| {
        let is_lost =
            is_damaged.get() && matches!(request.item, Item::Blocks { first_height, .. } if first_height < 101);
        (ROUND_TRIP, read_response(if is_lost { &pruned } else { &complete }, request))
    });
    let mut driver = Driver::new(pruned.clone(), vec![peer], |_| ());
    assert!(!driver.run_until(10, |driver| driver.synchronizer.get_backfill_state() == Failing));
    assert!(driver.run_until(300, |driver| driver.synchronizer.get_backfill_state() == Failing));
    is_damaged.set(false);
    assert!(driver.run_until(600, |driver| driver.synchronizer.get_backfill_state() == Complete));
    assert_eq!(driver.history.get_first_height(), 1);
}

#[test]
fn a_repair_without_a_source_keeps_the_backfill_state_of_a_gap_that_a_peer_offers() {
    let complete = TestHistory { fetches_old_blocks: true, ..TestHistory::new(50, 16, 1) }.with_blocks(120, None);
    let mut own = TestHistory { lost_heights: 5..6, ..complete.clone() };
    own.prune_below(101);
    for (first_height, lacks_source) in [(60, false), (101, true)] {
        let mut source = complete.clone();
        source.prune_below(first_height);
        let mut driver = Driver::new(own.clone(), vec![create_honest_peer(&source)], |_| ());
        driver.run_until(10, |_| false);
        let state = driver.synchronizer.get_backfill_state();
        assert_eq!(state == nilvara_types::BackfillState::NoSource, lacks_source, "{first_height}");
    }
}

#[test]
fn a_node_catches_up_with_peers_that_have_pruned_over_10000_heights_of_its_epoch() {
    let empty = TestHistory::new(10_400, 16, 1);
    let mut source = empty.clone().with_blocks(10_450, None);
    source.prune_below(10_420);
    let [late, early] = [1_000, 20].map(|height| {
        let mut driver =
            Driver::new(empty.clone().with_blocks(height, None), vec![create_honest_peer(&source)], |_| ());
        driver.run_until(60, |driver| driver.history.get_stored_height() == 10_450)
    });
    assert!(late && early);
    let rival = empty.with_blocks(20, Some(20));
    let mut driver = Driver::new(rival, vec![create_honest_peer(&source)], |_| ());
    assert!(!driver.run_until(30, |driver| driver.history.get_stored_height() > 20));
}

#[test]
fn the_backfill_waits_for_space_without_counting_as_complete() {
    let source = TestHistory { fetches_old_blocks: true, ..TestHistory::new(50, 16, 1) }.with_blocks(120, None);
    let mut own = TestHistory { has_backfill_space: false, ..source.clone() };
    own.prune_below(101);
    let mut driver = Driver::new(own, vec![create_honest_peer(&source)], |_| ());
    driver.run_until(60, |_| false);
    assert_eq!(driver.synchronizer.get_backfill_state(), nilvara_types::BackfillState::NoSpace);
    driver.history.has_backfill_space = true;
    assert!(driver.run_until(120, |driver| driver.history.get_first_height() == 1));
}

/// Returns a complete history of 30 blocks, and a copy that has lost the blocks 5 to 14.
fn build_repair_pair() -> (TestHistory, TestHistory) {
    let source = TestHistory::new(20, 16, 1).with_blocks(30, None);
    let mut own = TestHistory { lost_heights: 5..15, ..source.clone() };
    own.blocks.retain(|height, _| !own.lost_heights.contains(height));
    own.proofs.retain(|height, _| !own.lost_heights.contains(height));
    (source, own)
}

#[test]
fn a_repair_fetches_once_the_lost_blocks_that_a_peer_holds() {
    for (first_height, expected_request_count) in [(1, 16), (10, 11), (15, 0)] {
        let (mut source, own) = build_repair_pair();
        source.prune_below(first_height);
        let request_count = std::cell::Cell::new(0);
        let peer: Peer = Box::new(|request| {
            request_count.update(|count| count + count_requested_blocks(request));
            (ROUND_TRIP, read_response(&source, request))
        });
        let mut driver = Driver::new(own, vec![peer], |_| ());
        driver.run_until(60, |_| false);
        let lost_heights = Vec::from_iter((1..=30).filter(|height| driver.history.is_block_lost(*height)));
        assert_eq!((lost_heights, request_count.get()), (Vec::from_iter(5..first_height), expected_request_count));
    }
}

#[test]
fn a_repair_leaves_the_backfill_state_complete() {
    let (source, own) = build_repair_pair();
    let peer: Peer = Box::new(|request| {
        (if matches!(request.item, Item::Blocks { .. }) { NEVER } else { ROUND_TRIP }, read_response(&source, request))
    });
    let mut driver = Driver::new(source.clone(), vec![peer], |_| ());
    let is_complete =
        |driver: &Driver| driver.synchronizer.get_backfill_state() == nilvara_types::BackfillState::Complete;
    assert!(driver.run_until(10, is_complete));
    driver.history = own;
    assert!(!driver.run_until(60, |driver| !is_complete(driver)));
}

/// Returns the first height of a returning node after backfill. The only holder of its oldest missed blocks connects after the
/// snapshot, and prunes them once it has served `item_count` items according to `count_items`.
fn backfill_from_pruning_holder(item_count: u32, count_items: fn(Request) -> u32) -> u64 {
    let empty = TestHistory::new(50, 16, 1);
    let complete = empty.clone().with_blocks(400, None);
    let mut pruned = complete.clone();
    pruned.prune_below(60);
    let mut driver = Driver::new(empty.with_blocks(20, None), vec![create_honest_peer(&pruned)], |_| ());
    driver.reach_height(400, 30);
    let served_count = std::cell::Cell::new(0);
    let holder: Peer = Box::new(|request| {
        served_count.update(|count| count + count_items(request));
        (ROUND_TRIP, read_response(if served_count.get() <= item_count { &complete } else { &pruned }, request))
    });
    let mut driver = Driver::new(TestHistory { fetches_old_blocks: true, ..driver.history }, vec![holder], |_| ());
    driver.run_until(120, |_| false);
    driver.history.get_first_height()
}

#[test]
fn backfill_fetches_the_oldest_missed_blocks_before_their_only_holder_prunes_them() {
    assert_eq!(backfill_from_pruning_holder(100, count_requested_blocks), 1);
}

#[test]
fn backfill_fetches_blocks_that_their_only_holder_prunes_during_the_header_download() {
    assert_eq!(backfill_from_pruning_holder(3, |request| matches!(request.item, Item::Proof { .. }).into()), 1);
}

#[test]
fn backfill_stores_no_certified_branch_that_the_snapshot_does_not_extend() {
    let empty = TestHistory::new(300, 16, 1);
    let (mut pruned, rival) = (empty.clone().with_blocks(400, None), empty.clone().with_blocks(300, Some(30)));
    pruned.prune_below(301);
    let mut driver = Driver::new(empty.with_blocks(20, None), vec![create_honest_peer(&pruned)], |_| ());
    driver.reach_height(400, 30);
    // The peer has the true last epoch, and another branch in the first.
    let mut forged = pruned.clone();
    forged.blocks.extend(rival.blocks);
    forged.proofs.extend(rival.proofs);
    let history = TestHistory { fetches_old_blocks: true, ..driver.history };
    let mut driver = Driver::new(history, vec![create_honest_peer(&forged), create_honest_peer(&pruned)], |_| ());
    driver.run_until(120, |_| false);
    assert!(driver.history.blocks.keys().copied().eq((1..=20).chain(301..=400)));
}

#[test]
fn a_snapshot_of_another_history_is_a_conflict() {
    for (last_height, fork_height) in [(20, 15), (20, 20), (320, 310)] {
        let (own, rival) = build_pruned_pair(last_height, Some(fork_height));
        // The second peer conceals the fork in its status.
        for peer in [create_honest_peer(&rival), create_misleading_peer(&rival, 400, ROUND_TRIP)] {
            let mut driver = Driver::new(own.clone(), vec![peer], |_| ());
            driver.run_until(30, |_| false);
            assert_eq!(driver.history.get_stored_height(), last_height);
            assert!(driver.conflicts.first().is_some_and(|conflict| conflict.height <= fork_height));
        }
    }
}

#[test]
fn a_snapshot_is_installed_only_if_headers_or_a_boundary_link_it_to_the_stored_block() {
    for (last_height, has_headers, expected_height) in
        [(20, true, 400), (320, true, 400), (300, false, 400), (20, false, 20), (320, false, 320)]
    {
        let (own, mut source) = build_pruned_pair(last_height, None);
        source.pruned_headers.retain(|_, _| has_headers);
        let mut driver = Driver::new(own, vec![create_honest_peer(&source)], |_| ());
        driver.run_until(30, |_| false);
        assert_eq!((driver.history.get_stored_height(), &*driver.penalized_peers), (expected_height, &[][..]));
    }
}

#[test]
fn a_different_boundary_is_a_conflict_although_the_peer_lacks_the_common_height() {
    let (own, mut rival) = build_pruned_pair(320, Some(15));
    rival.pruned_headers.clear();
    let mut driver = Driver::new(own, vec![create_honest_peer(&rival)], |_| ());
    assert!(driver.run_until(30, |driver| !driver.conflicts.is_empty()));
}

#[test]
fn a_range_that_does_not_extend_the_stored_block_is_a_conflict() {
    let rival = build_history(0).with_blocks(6, Some(4));
    let mut driver = Driver::new(build_history(5), vec![create_misleading_peer(&rival, 6, ROUND_TRIP)], |_| ());
    assert!(driver.run_until(5, |driver| !driver.conflicts.is_empty()));
    assert_eq!((driver.conflicts[0].height, driver.history.get_stored_height()), (4, 5));
}

#[test]
fn a_fork_below_the_configured_checkpoint_is_ignored() {
    let (own, rival) = (build_history(20), build_history(0).with_blocks(22, Some(5)));
    let boundary = Some(own.blocks[&6].block.hash());
    let mut driver = Driver::new(own, vec![create_honest_peer(&rival)], |setup| setup.required_boundary = boundary);
    assert!(!driver.run_until(30, |driver| !driver.conflicts.is_empty() || !driver.syncing_changes.is_empty()));
}

#[test]
fn an_old_certificate_is_a_conflict_only_if_it_is_valid_and_names_a_rival() {
    let (own, rival) = (build_history(9), build_history(0).with_blocks(9, Some(5)));
    let setup = SyncSetup::new(own.genesis.clone(), std::sync::Arc::new(create_key()));
    let get_certificate = |history: &TestHistory, height| history.proofs[&height].certificate.clone();
    let forged = Certificate { signatures: get_certificate(&own, 5).signatures, ..get_certificate(&rival, 5) };
    let certificates = [get_certificate(&rival, 5), get_certificate(&own, 5), get_certificate(&rival, 8), forged];
    let heights = certificates.map(|certificate| Some(check_old_certificate(&setup, &own, certificate)?.height));
    assert_eq!(heights, [Some(4), None, None, None]);
}

fn list_items(height: u64) -> [Item; 6] {
    [
        Item::Blocks { first_height: height, last_height: height, prunes_signatures: true },
        Item::Proof { first_height: height, last_height: height },
        Item::Block { height },
        Item::EpochProof { epoch: height.max(1) },
        Item::SnapshotMetadata { height },
        Item::SnapshotChunk { height, index: 1 },
    ]
}

#[test]
fn requests_outside_the_history_are_answered_with_none() {
    let history = build_history(4);
    for item in [0, 5, u64::MAX].into_iter().flat_map(list_items) {
        assert_eq!(read_response(&history, Request { item, offset: u64::MAX, max_length: u32::MAX }), [0], "{item:?}");
    }
}

#[test]
fn every_decodable_request_gets_a_response() {
    let history = build_history(4);
    let items = list_items(4).into_iter().chain([Item::Status { height: 3 }]);
    let samples = Vec::from_iter(items.map(|item| encode(&Request { item, offset: 9, max_length: 100 })));
    fuzz_decoder("sync request", Format::Binary, &samples, |bytes| {
        answer_request(&history.genesis, &history, bytes).is_ok()
    });
}

#[test]
fn a_fork_by_the_keys_of_a_past_epoch_halts_a_node_only_above_its_own_checkpoint() {
    let (mut own, rival) = (build_history(20), build_history(0).with_blocks(2, Some(2)));
    // In the stored tables, the key that signs `rival` has no weight after epoch 0.
    let new_key = nilvara_types::SecretKey::derive_insecure("replacement", 0).public_key();
    own.epoch_proofs.iter_mut().for_each(|proof| proof.next_table.signers[0].key = new_key);
    for (checkpoint_height, is_halted) in [(0, true), (3, false)] {
        let mut driver = Driver::new(own.clone(), vec![create_honest_peer(&rival)], |_| ());
        driver.synchronizer.own_checkpoint_height = checkpoint_height;
        assert_eq!(driver.run_until(10, |driver| !driver.conflicts.is_empty()), is_halted);
    }
}

#[test]
fn a_node_without_peers_is_syncing_below_the_proof_of_a_client_and_halts_on_a_rival() {
    let mut driver = Driver::new(build_history(4), Vec::new(), |_| ());
    driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(build_history(6).proofs[&6].clone()));
    driver.run_until(600, |_| false);
    assert_eq!((&driver.syncing_changes[..], driver.conflicts.len()), (&[true][..], 0));
    assert!(driver.message_count > 1, "a restarted engine must get the certificate again");
    driver.history = build_history(0).with_blocks(6, Some(5));
    assert!(driver.run_until(601, |driver| !driver.conflicts.is_empty()));
}

/// Returns a proof of the boundary at height 6, whose certificate names an extension by the old signers at height 7.
fn build_extended_boundary_proof() -> FinalityProof {
    let mut proofs = build_history(0).with_blocks(7, Some(7)).proofs;
    let (mut proof, extension) = (proofs.remove(&6).unwrap(), proofs[&7].headers[0].clone());
    let statement = Statement { height: 7, block: extension.compute_hash(), ..proof.certificate.statement };
    let signatures = vec![(0, create_key().sign(&statement.compute_signing_hash()))].into();
    proof.headers.push(extension);
    FinalityProof::new(proof.headers, Certificate { statement, signatures })
}

#[test]
fn the_proof_of_a_client_neither_requires_nor_contradicts_blocks_above_its_boundary() {
    for stored_height in [6, 8] {
        let mut driver = Driver::new(build_history(5), Vec::new(), |_| ());
        driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(build_extended_boundary_proof()));
        driver.run_until(600, |_| false);
        (driver.history, driver.committed_height) = (build_history(stored_height), stored_height);
        driver.run_until(1_200, |_| false);
        assert_eq!((&driver.syncing_changes[..], driver.conflicts.len()), (&[true, false][..], 0), "{stored_height}");
    }
}

#[test]
fn the_extended_proof_of_a_client_halts_a_node_with_a_rival_boundary() {
    let mut driver = Driver::new(build_history(0).with_blocks(8, Some(6)), Vec::new(), |_| ());
    driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(build_extended_boundary_proof()));
    assert!(driver.run_until(1, |driver| !driver.conflicts.is_empty()));
}

#[test]
fn the_proof_of_a_client_stops_no_node_that_has_followed_a_recovery_at_or_above_it() {
    for (base_height, is_syncing) in [(4, true), (5, false)] {
        let mut driver = Driver::new(build_history(4), Vec::new(), |_| ());
        driver.synchronizer.recovery_base_height = base_height;
        driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(build_history(5).proofs[&5].clone()));
        driver.run_until(10, |_| false);
        assert_eq!(driver.syncing_changes, [is_syncing]);
        driver.history = build_history(0).with_blocks(6, Some(5));
        assert!(driver.run_until(11, |driver| !driver.conflicts.is_empty()));
    }
}

#[test]
fn the_proof_of_a_client_requires_no_height_above_its_boundary() {
    let (mut driver, mut proof) =
        (Driver::new(build_history(5), Vec::new(), |_| ()), build_history(6).proofs[&6].clone());
    (proof.certificate.statement.height, driver.committed_height) = (8, 6);
    driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(proof));
    driver.run_until(10, |_| false);
    assert_eq!(driver.syncing_changes, [false]);
}

#[test]
fn an_old_certificate_in_a_gap_is_compared_with_the_proofs_of_peers() {
    let (mut source, rival) = (build_history(9), build_history(0).with_blocks(9, Some(5)));
    let certificates = [&source, &rival].map(|history| history.proofs[&5].certificate.clone());
    source.prune_below(8);
    let own = TestHistory { pruned_headers: [].into(), ..source.clone() };
    for (certificate, expected_heights) in certificates.into_iter().zip([&[][..], &[4]]) {
        let silent_peer: Peer = Box::new(|_| (NEVER, Vec::new()));
        let mut driver = Driver::new(own.clone(), vec![silent_peer, create_honest_peer(&source)], |_| {});
        driver.synchronizer.handle_input(driver.now, SyncInput::OldCertificate(certificate));
        driver.run_until(5, |_| false);
        assert_eq!(Vec::from_iter(driver.conflicts.iter().map(|conflict| conflict.height)), expected_heights);
        assert_eq!(driver.penalized_peers, []);
    }
}

#[test]
fn a_fork_below_a_checkpoint_that_the_node_has_not_reached_is_ignored() {
    let (source, rival) = (build_history(20), build_history(0).with_blocks(8, Some(5)));
    let (boundary, peers) = (Some(source.blocks[&12].block.hash()), [&rival, &source].map(create_honest_peer));
    let mut driver = Driver::new(build_history(7), peers.into(), |setup| setup.required_boundary = boundary);
    // Until headers link the stored block to the checkpoint, the node may be on the wrong branch.
    assert!(driver.run_until(2, Driver::has_unresolved_conflict));
    assert!(driver.run_until(10, |driver| !driver.has_unresolved_conflict()));
    let conflict_count = driver.conflicts.len();
    driver.reach_height(20, 60);
    driver.run_until(90, |_| false);
    assert_eq!(driver.conflicts.len(), conflict_count, "the node has halted again");
}

#[test]
fn only_a_node_on_the_side_of_its_checkpoint_reaches_it_despite_a_fork() {
    let (source, rival) = (build_history(20), build_history(0).with_blocks(22, Some(5)));
    let mut pruned = source.clone();
    pruned.prune_below(15);
    let wrong_side = build_history(0).with_blocks(5, Some(5));
    for (own, expected_height) in [(build_history(4), 20), (build_history(7), 20), (wrong_side, 5)] {
        for (history, is_halted) in [(&source, false), (&pruned, false), (&pruned, true)] {
            let distant_peer: Peer = Box::new(|request| (3 * ROUND_TRIP, read_response(history, request)));
            let mut driver = Driver::new(own.clone(), vec![create_honest_peer(&rival), distant_peer], |setup| {
                (setup.required_boundary, setup.is_halted) = (Some(source.blocks[&12].block.hash()), is_halted);
            });
            driver.run_until(200, |_| false);
            let result = (driver.history.get_stored_height(), !driver.has_unresolved_conflict());
            assert_eq!(result, (expected_height, expected_height == 20), "from height {}", own.get_stored_height());
        }
    }
}

#[test]
fn a_node_on_another_branch_stays_halted_after_epoch_proofs_have_led_to_its_checkpoint() {
    let (source, own) = (build_history(20), build_history(0).with_blocks(5, Some(5)));
    // A peer whose status shows the fork would not be asked for proofs.
    let peers = vec![create_misleading_peer(&source, 20, ROUND_TRIP)];
    let mut driver = Driver::new(own, peers, |setup| setup.required_boundary = Some(source.blocks[&12].block.hash()));
    assert!(driver.run_until(30, |driver| !driver.conflicts.is_empty()));
    assert!(
        !driver.run_until(90, |driver| !driver.has_unresolved_conflict() || driver.history.get_stored_height() > 5)
    );
}

#[test]
fn a_replay_towards_the_checkpoint_stores_no_certified_block_of_another_branch() {
    let (source, rival) = (build_history(20), build_history(0).with_blocks(5, Some(5)));
    let boundary = Some(source.blocks[&12].block.hash());
    // The holder of the true branch serves its headers once, and then leaves the replay to the other peer.
    let has_served_headers = std::cell::Cell::new(false);
    let holder: Peer = Box::new(|request| {
        let is_late = matches!(request.item, Item::Proof { first_height: 5, .. }) && has_served_headers.replace(true);
        (if is_late { NEVER } else { ROUND_TRIP }, read_response(&source, request))
    });
    let mut driver = Driver::new(build_history(4), vec![create_honest_peer(&rival), holder], |setup| {
        (setup.required_boundary, setup.replays_history) = (boundary, true);
    });
    driver.run_until(120, |_| false);
    assert!(has_served_headers.get());
    assert!(driver.history.blocks.iter().all(|(height, block)| *block == source.blocks[height]));
}

#[test]
fn a_snapshot_of_another_branch_at_the_height_of_the_checkpoint_is_not_installed() {
    let empty = TestHistory::new(4, 12, 3);
    let [source, rival] = [None, Some(5)].map(|fork_height| empty.clone().with_blocks(14, fork_height));
    let boundary = source.blocks[&12].block.hash();
    let slow_peer: Peer = Box::new(|request| {
        let is_late = matches!(request.item, Item::Proof { first_height: 12, last_height: 12 });
        (if is_late { NEVER } else { 3 * ROUND_TRIP }, read_response(&source, request))
    });
    let peers = vec![create_honest_peer(&rival), slow_peer];
    let mut driver = Driver::new(empty, peers, |setup| setup.required_boundary = Some(boundary));
    assert!(driver.run_until(200, |driver| driver.history.get_stored_height() >= 12));
    assert!(driver.history.snapshot == source.snapshot);
    driver.reach_height(14, 400);
}
