//! Evidence of other histories (section H), and claims of later blocks during a recovery (rule G2).

use std::{cell::RefCell, sync::Arc, time::Duration};

use nilvara_consensus::{LaterBlocks, RecoveryTrust};
use nilvara_types::*;

use super::{create_misleading_peer, driver::*};
use crate::sync::{
    test_history::{TestHistory, create_key},
    *,
};

/// All heights lie in the first epoch.
fn build_history(last_height: u64, fork_height: Option<u64>) -> TestHistory {
    TestHistory::new(1_024, 4, 1).with_blocks(last_height, fork_height)
}

/// Signs the blocks above `base_height` again, after a recovery that needs a confirmation. Returns the trust of its follower.
fn add_recovery(history: &mut TestHistory, base_height: u64) -> RecoveryTrust {
    let key = create_key();
    let proposal = RecoveryProposal {
        network_id: history.genesis.compute_network_id(),
        number: 1,
        base_height,
        base_hash: history.blocks[&base_height].block.hash(),
        needs_confirmation: true,
        reporters: [(key.public_key(), Pledge { nonce: 0, is_binding: false })].into(),
        ..RecoveryProposal::default()
    };
    let hash = proposal.compute_hash();
    let recovery = RecoveryCertificate { proposal, approvals: [(key.public_key(), key.sign(&hash))].into() };
    for (_, FinalityProof { certificate, recoveries, .. }) in history.proofs.range_mut(base_height + 1..) {
        certificate.statement.boundary = recovery.proposal.derive_boundary(certificate.statement.boundary);
        certificate.signatures = vec![(0, key.sign(&certificate.statement.compute_signing_hash()))].into();
        recoveries.push(recovery.clone());
    }
    let confirmed_bases = [(1, (hash, base_height))].into();
    RecoveryTrust { confirmed_hashes: [hash].into(), confirmed_bases, followed_count: 1, ..RecoveryTrust::default() }
}

/// How another history grows, by one block every 250 ms.
#[derive(Clone, Copy, Debug)]
struct Growth {
    /// The reference rate is 128 per block, of which the attacker has 5%.
    vote_count: u64,
    includes_anchors: bool,
    /// If `false`, the new blocks are those of an unrelated network.
    extends_fork: bool,
}

const LIVE: Growth = Growth { vote_count: 128, includes_anchors: true, extends_fork: true };

fn append_block(history: &mut TestHistory, parent: Hash, vote_count: u64, late_votes: Vec<Vote>) {
    let (key, previous) = (create_key(), history.proofs.last_key_value().unwrap().1.clone());
    let votes = (0..vote_count).map(|nonce| Vote::new(parent, key.public_key(), 0, nonce)).collect();
    let (body, height) = (BlockBody { votes, late_votes, ..BlockBody::default() }, previous.headers[0].height + 1);
    let header =
        BlockHeader { height, parent, vote_work: 1, body_hash: body.compute_hash(), ..previous.headers[0].clone() };
    history.proofs.insert(height, previous.replace_headers(vec![header.clone()]));
    let block = Arc::new(Block::new(header, body, Signature([0; 64])).unwrap());
    history.blocks.insert(height, ExecutedBlock { block, payload: Arc::default(), rejections: Rejections::default() });
}

/// Returns the height at which a node with `own` halts within 100 s beside a peer with the growing `rival`.
fn find_halt_height(
    own: &TestHistory,
    rival: &TestHistory,
    growth: Growth,
    configure_node: impl FnOnce(&mut Synchronizer),
) -> Option<u64> {
    let rival = RefCell::new(rival.clone());
    let peer: Peer = Box::new(|request| (ROUND_TRIP, read_response(&rival.borrow(), request)));
    let mut driver = Driver::new(own.clone(), vec![peer], |_| ());
    driver.synchronizer.reference_hash_rate = 512.0;
    configure_node(&mut driver.synchronizer);
    for index in 0..400 {
        driver.run_for(Duration::from_millis(250));
        let parent = rival.borrow().blocks.last_key_value().unwrap().1.block.hash();
        let parent = if index == 0 && !growth.extends_fork { Hash::ZERO } else { parent };
        let anchors = driver.sent_votes.drain(..).filter(|_| growth.includes_anchors).collect();
        append_block(&mut rival.borrow_mut(), parent, growth.vote_count, anchors);
    }
    assert_eq!(driver.synchronizer.count_rival_peers(), 1);
    assert_eq!(driver.penalized_peers.is_empty(), growth.extends_fork);
    assert!(driver.syncing_changes.is_empty() && driver.unconfirmed_recoveries.is_empty());
    driver.conflicts.first().map(|conflict| conflict.height)
}

#[test]
fn a_fork_below_the_own_checkpoint_halts_the_node_only_with_fresh_work() {
    let (own, rival) = (build_history(12, None), build_history(12, Some(5)));
    for (growth, expected) in [
        (LIVE, Some(5)),
        (Growth { vote_count: 6, ..LIVE }, None),
        (Growth { includes_anchors: false, ..LIVE }, None),
        (Growth { extends_fork: false, ..LIVE }, None),
    ] {
        assert_eq!(
            find_halt_height(&own, &rival, growth, |node| node.own_checkpoint_height = 8),
            expected,
            "{growth:?}"
        );
    }
}

#[test]
fn a_rival_recovery_halts_the_node_only_with_fresh_work_and_unless_it_is_abandoned() {
    let (mut own, mut rival) = (build_history(12, None), build_history(12, Some(6)));
    let (trust, rival_hashes) = (add_recovery(&mut own, 4), add_recovery(&mut rival, 5).confirmed_hashes);
    let abandoning = RecoveryTrust { abandoned_hashes: rival_hashes, ..trust.clone() };
    for (growth, trust, expected) in
        [(LIVE, &trust, Some(6)), (Growth { vote_count: 6, ..LIVE }, &trust, None), (LIVE, &abandoning, None)]
    {
        assert_eq!(
            find_halt_height(&own, &rival, growth, |node| node.set_recovery_trust(trust)),
            expected,
            "{growth:?}"
        );
    }
}

#[test]
fn a_rival_recovery_disputes_the_final_blocks_only_while_the_own_history_is_stalled() {
    let (mut own, mut rival) = (build_history(12, None), build_history(12, Some(6)));
    let (trust, abandoned_hashes) = (add_recovery(&mut own, 4), add_recovery(&mut rival, 5).confirmed_hashes);
    let mut driver = Driver::new(own, vec![create_honest_peer(&rival)], |setup| setup.recovery_trust = trust.clone());
    let poll_after = |driver: &mut Driver, seconds, final_height| {
        driver.run_for(Duration::from_secs(seconds));
        driver.synchronizer.poll_disputed_height(final_height)
    };
    assert_eq!(poll_after(&mut driver, 1, 6), Some(6));
    for final_height in 7..=12 {
        assert_eq!([0, 1].map(|seconds| poll_after(&mut driver, seconds, final_height)), [None; 2]);
    }
    assert_eq!(poll_after(&mut driver, 60, 12), Some(6));
    driver.synchronizer.set_recovery_trust(&RecoveryTrust { abandoned_hashes, ..trust.clone() });
    assert_eq!(poll_after(&mut driver, 60, 12), None);
    assert!(driver.conflicts.is_empty() && !driver.syncing_changes.contains(&true));
}

#[test]
fn the_blocks_that_a_confirmed_recovery_omits_neither_halt_nor_stop_its_follower_nor_are_stored() {
    let omitted = build_history(40, None);
    let mut pruned = omitted.clone();
    pruned.prune_below(30);
    for (own_height, source) in [(4, &omitted), (4, &pruned), (12, &omitted), (50, &omitted)] {
        let mut own = build_history(own_height, Some(5));
        let trust = add_recovery(&mut own, 4);
        let mut driver = Driver::new(own, vec![create_honest_peer(source)], |setup| setup.recovery_trust = trust);
        driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(omitted.proofs[&20].clone()));
        driver.synchronizer.handle_input(driver.now, SyncInput::OldCertificate(omitted.proofs[&9].certificate.clone()));
        driver.run_until(30, |_| false);
        assert!(driver.conflicts.is_empty() && driver.penalized_peers.is_empty(), "own_height {own_height}");
        assert_eq!((&driver.syncing_changes[..], driver.history.get_stored_height()), (&[false][..], own_height));
    }
}

#[test]
fn a_node_without_the_confirmation_stops_at_a_recovery_and_does_not_halt() {
    let mut recovered = build_history(12, Some(5));
    add_recovery(&mut recovered, 4);
    for own_height in [4, 8] {
        let mut driver = Driver::new(build_history(own_height, None), vec![create_honest_peer(&recovered)], |_| ());
        driver.run_until(10, |_| false);
        assert_eq!(driver.unconfirmed_recoveries.first(), recovered.proofs[&5].recoveries.first());
        assert_eq!((driver.conflicts.len(), driver.history.get_stored_height()), (0, own_height));
        // The recovery has discarded the node's blocks above height 4.
        assert_eq!(driver.synchronizer.poll_disputed_height(own_height), (own_height > 4).then_some(5));
    }
}

#[test]
fn a_recovery_ends_the_wait_for_the_proven_block_of_a_client_that_no_peer_has() {
    let mut driver = Driver::new(build_history(4, None), Vec::new(), |_| ());
    driver.synchronizer.handle_input(driver.now, SyncInput::ClientProof(build_history(9, None).proofs[&9].clone()));
    for (end_seconds, expected) in [(59, 0), (61, 9)] {
        driver.run_until(end_seconds, |_| false);
        assert_eq!(driver.synchronizer.get_later_blocks().unavailable_height, expected);
    }
    driver.synchronizer.set_recovery_trust(&add_recovery(&mut build_history(4, None), 4));
    driver.run_until(62, |_| false);
    assert_eq!(driver.syncing_changes, [true, false]);
}

#[test]
fn the_claim_of_a_peer_is_awaited_until_it_is_reached_or_refuted_or_overdue() {
    let (own, mut source) = (build_history(4, None), build_history(42, None));
    source.prune_below(30);
    let peers = vec![create_honest_peer(&source), create_honest_peer(&own), create_honest_peer(&own)];
    let mut driver = Driver::new(own.clone(), peers, |_| ());
    let is_awaited = |driver: &Driver| driver.synchronizer.get_later_blocks().is_awaited;
    assert!(driver.run_until(1, is_awaited));
    assert!(driver.run_until(30, |driver| !is_awaited(driver)));
    assert_eq!(driver.history.get_stored_height(), 42);

    let mut driver = Driver::new(own.clone(), vec![create_misleading_peer(&own, 42, ROUND_TRIP)], |_| ());
    assert!(driver.run_until(1, is_awaited) && !driver.run_until(59, |driver| !is_awaited(driver)));
    driver.run_until(61, |_| false);
    assert_eq!(driver.synchronizer.get_later_blocks(), LaterBlocks { claimed_height: 42, ..LaterBlocks::default() });

    let mut abandoned = build_history(42, None);
    let abandoned_hashes = add_recovery(&mut abandoned, 4).confirmed_hashes;
    let mut driver = Driver::new(own.clone(), vec![create_honest_peer(&abandoned)], |setup| {
        setup.recovery_trust.abandoned_hashes = abandoned_hashes
    });
    driver.run_until(2, |_| false);
    assert_eq!(driver.synchronizer.get_later_blocks(), LaterBlocks::default());
}

#[test]
fn an_empty_node_replays_its_blocks_once_both_recoveries_of_their_epoch_are_confirmed() {
    let mut recovered = build_history(40, None);
    let [first, second] = [10, 20].map(|base_height| add_recovery(&mut recovered, base_height).confirmed_hashes);
    let mut trust = RecoveryTrust { confirmed_hashes: first, ..RecoveryTrust::default() };
    let peers = vec![create_honest_peer(&recovered)];
    let mut driver = Driver::new(build_history(0, None), peers, |setup| setup.recovery_trust = trust.clone());
    driver.run_until(20, |_| false);
    assert_eq!(driver.unconfirmed_recoveries.first(), recovered.proofs[&40].recoveries.last());
    assert_eq!(driver.history.get_stored_height(), 0, "one proof covers both bases");
    trust.confirmed_hashes.extend(second);
    driver.synchronizer.set_recovery_trust(&trust);
    assert!(driver.run_until(60, |driver| driver.history.get_stored_height() == 40));
}
