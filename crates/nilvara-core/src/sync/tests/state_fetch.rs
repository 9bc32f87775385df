//! The fetch of a snapshot by a node that has no state.

use std::task::Poll;

use super::*;

/// Returns the height of the fetched snapshot, and the duration of the fetch in seconds.
fn fetch_state(own: &TestHistory, peers: &[Peer], change_setup: impl FnOnce(&mut SyncSetup)) -> (Option<u64>, u64) {
    let mut setup = SyncSetup::new(own.genesis.clone(), std::sync::Arc::new(create_key()));
    change_setup(&mut setup);
    let (mut fetch, mut now, mut responses) =
        (StateFetch::new(setup, own.get_stored_height()), Duration::ZERO, Vec::new());
    (0..peers.len() as u64).for_each(|index| fetch.handle_input(now, SyncInput::PeerConnected(PeerId(index))));
    loop {
        assert!(now < NEVER, "the fetch has not ended after {now:?}");
        responses.extract_if(.., |(time, _)| *time <= now).for_each(|(_, input)| fetch.handle_input(now, input));
        let mut effects = Vec::new();
        if let Poll::Ready(snapshot) = fetch.poll_snapshot(now, own, &mut effects) {
            assert!(snapshot.iter().all(|snapshot| snapshot.importer.list_missing_chunks().is_empty()));
            return (snapshot.map(|snapshot| snapshot.metadata.block.height()), now.as_secs());
        }
        for effect in effects {
            if let SyncEffect::Request { id, peer, body, timeout } = effect {
                let (delay, body) = peers[peer.0 as usize](borsh::from_slice(&body).unwrap());
                let input = SyncInput::Response { id, body: (delay < timeout).then_some(body) };
                responses.push((now + delay.min(timeout), input));
            }
        }
        now = responses.iter().map(|(time, _)| *time).fold(fetch.get_deadline(), Duration::min);
    }
}

#[test]
fn a_snapshot_within_the_stored_history_is_preferred_to_a_newer_one() {
    let [older, level, newer] = [13, 18, 40].map(build_history);
    for (sources, expected_height) in [([&newer, &level], 16), ([&newer, &older], 12), ([&newer, &newer], 40)] {
        let peers = sources.map(create_honest_peer);
        assert_eq!(fetch_state(&build_history(17), &peers, |_| ()).0, Some(expected_height));
    }
}

#[test]
fn a_snapshot_below_a_missing_block_is_not_fetched() {
    let (mut own, older) = (build_history(17), build_history(13));
    own.blocks.remove(&14);
    assert_eq!(fetch_state(&own, &[create_honest_peer(&older)], |_| ()).0, None);
}

#[test]
fn a_halted_or_replaying_node_skips_no_block() {
    let changes: [fn(&mut SyncSetup); 2] = [|setup| setup.is_halted = true, |setup| setup.replays_history = true];
    for (change_setup, (last_height, expected_height)) in
        changes.into_iter().flat_map(|change| [(change, (18, Some(16))), (change, (40, None))])
    {
        let source = build_history(last_height);
        assert_eq!(fetch_state(&build_history(17), &[create_honest_peer(&source)], change_setup).0, expected_height);
    }
}

#[test]
fn a_snapshot_of_another_history_is_not_fetched() {
    for last_height in [18, 40] {
        let rival = build_history(0).with_blocks(last_height, Some(11));
        let claimed_height = rival.get_snapshot_height();
        for peer in [create_honest_peer(&rival), create_misleading_peer(&rival, claimed_height, ROUND_TRIP)] {
            assert_eq!(fetch_state(&build_history(17), &[peer], |_| ()).0, None);
        }
    }
}

#[test]
fn an_empty_node_fetches_only_a_snapshot_that_contains_its_checkpoint() {
    let (source, rival) = (build_history(40), build_history(0).with_blocks(40, Some(2)));
    for (history, expected_height) in [(&source, Some(40)), (&rival, None)] {
        let set_checkpoint = |setup: &mut SyncSetup| setup.required_boundary = Some(source.blocks[&9].block.hash());
        assert_eq!(fetch_state(&build_history(0), &[create_honest_peer(history)], set_checkpoint).0, expected_height);
    }
}

#[test]
fn a_faulty_peer_does_not_cause_a_rebuild() {
    let (empty, source) = (build_history(0), build_history(18));
    for (own_height, claimed_height, delay) in
        [(0, u64::MAX, NEVER), (17, u64::MAX, NEVER), (17, 16, Duration::ZERO), (0, 0, Duration::ZERO)]
    {
        let peers = [create_misleading_peer(&empty, claimed_height, delay), create_honest_peer(&source)];
        assert_eq!(fetch_state(&build_history(own_height), &peers, |_| ()).0, Some(16));
    }
}

#[test]
fn a_peer_that_sends_an_endless_item_slowly_delays_the_fetch_by_one_timeout() {
    let (level, newer) = (build_history(18), build_history(40));
    for slow_item in [Item::SnapshotMetadata { height: 16 }, Item::SnapshotChunk { height: 16, index: 0 }] {
        let slow_peer: Peer = Box::new(|request| {
            let total_length = slow_item.get_max_length(0);
            let bytes = vec![0; u64::from(request.max_length).min(total_length - request.offset) as usize];
            if request.item == slow_item {
                (
                    Duration::from_secs(if request.offset == 0 { 1 } else { 14 }),
                    encode(&Some(Piece { total_length, bytes })),
                )
            } else {
                (ROUND_TRIP, read_response(&level, request))
            }
        });
        let (height, duration) = fetch_state(&build_history(17), &[slow_peer, create_honest_peer(&newer)], |_| ());
        assert!(height == Some(40) && duration < 60, "{slow_item:?}: {height:?} after {duration} s");
    }
}

#[test]
fn the_fetch_ends_without_a_peer_or_without_an_offer() {
    let empty = build_history(0);
    assert_eq!(fetch_state(&empty, &[], |_| ()), (None, 20));
    assert_eq!(fetch_state(&empty, &[create_honest_peer(&empty)], |_| ()), (None, 5));
    let (height, duration) = fetch_state(&empty, &[create_misleading_peer(&empty, u64::MAX, NEVER)], |_| ());
    assert!(height.is_none() && duration < 60, "the fetch took {duration} s");
}
