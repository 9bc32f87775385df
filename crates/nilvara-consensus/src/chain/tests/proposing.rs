//! Leader ranks and hold-outs.

use super::*;
use crate::{PayloadContent, PayloadRequest};

fn find_request(effects: Vec<Effect>) -> Option<PayloadRequest> {
    effects.into_iter().find_map(|effect| if let Effect::BuildPayload(request) = effect { Some(request) } else { None })
}

/// Delivers `k` large votes on the tip, and one small vote for each of `ranking` in that order of hash.
fn receive_ranked_votes(fixture: &mut Fixture, ranking: &[usize]) -> Vec<Effect> {
    let (parent, step) = (fixture.get_tip().hash(), u64::MAX / WORK / 8);
    let miners = ranking.iter().copied().enumerate().chain([(7, OTHER); QUORUM_SIZE]);
    let votes: Vec<Vote> = miners
        .map(|(rank, miner)| fixture.find_vote(parent, miner, |vote| vote.hash().get_prefix() / step == rank as u64))
        .collect();
    fixture.receive_votes(&votes)
}

/// Returns the milliseconds until `block` is the tip.
fn measure_holdout(fixture: &mut Fixture, block: &Block) -> u64 {
    let start = fixture.now;
    while fixture.get_tip().hash() != block.hash() && fixture.now < start + Duration::from_secs(60) {
        fixture.advance_clock(100);
    }
    (fixture.now - start).as_millis() as u64
}

#[test]
fn the_miner_of_the_smallest_vote_proposes_at_once() {
    let mut fixture = Fixture::new();
    let request = find_request(receive_ranked_votes(&mut fixture, &[OWN])).unwrap();
    assert_eq!((request.rewarded_miners.len(), request.content), (QUORUM_SIZE + 1, PayloadContent::Mempool));
    assert!(fixture.advance_clock(5_000).is_empty());
    let payload = fixture.create_payload(1);
    fixture.chain.handle_built_payload(fixture.now, request.request_id, payload, Vec::new(), &mut fixture.layer);
    let effects = fixture.poll_effects();
    assert!(matches!(effects[..], [Effect::BlockProposed { .. }, Effect::Broadcast { .. }, Effect::Mine(_)]));
    assert_eq!(fixture.get_tip().header().leader, fixture.chain.own_key);
}

#[test]
fn each_miner_with_a_smaller_vote_delays_the_proposal_by_one_timeout() {
    let mut fixture = Fixture::new();
    assert!(find_request(receive_ranked_votes(&mut fixture, &[2, 3, 2, OWN])).is_none());
    assert!(find_request(fixture.advance_clock(3_999)).is_none());
    assert!(find_request(fixture.advance_clock(1)).is_some());
}

#[test]
fn a_smaller_vote_that_arrives_late_causes_a_holdout_only_on_a_slow_network() {
    for (extra_count, expected_ms) in [(0, 0), (QUORUM_SIZE, 2_000)] {
        let mut fixture = Fixture::new();
        let block = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
        let mut votes = block.body().votes.clone();
        votes.push(fixture.find_vote(block.parent(), 2, |vote| vote.is_smaller_than(&votes[0])));
        votes.extend(fixture.mine_votes(&fixture.get_tip(), OTHER, extra_count));
        fixture.receive_votes(&votes);
        fixture.receive_block(&block);
        assert_eq!(measure_holdout(&mut fixture, &block), expected_ms);
    }
}

/// Delivers `block` without a verdict on its payload.
fn receive_unchecked_block(fixture: &mut Fixture, block: &Arc<Block>) {
    fixture.chain.handle_block(fixture.now, block.clone(), BlockSource::Peer(PEER), &mut fixture.layer);
}

/// Extends the tip with a block whose payload check takes `validation_ms`, and returns a child that is not delivered.
fn build_on_slow_parent(fixture: &mut Fixture, validation_ms: u64, omission: Omission) -> Arc<Block> {
    let parent = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
    receive_unchecked_block(fixture, &parent);
    fixture.advance_clock(validation_ms);
    fixture.receive_verdict(&parent, PayloadVerdict::Valid { omission });
    fixture.build_block(&parent, &[], Vec::new())
}

/// Mines a smaller vote than the leader of `rival`, and returns the milliseconds until the node proposes.
fn measure_proposal_delay(fixture: &mut Fixture, rival: &Block) -> u64 {
    let vote = fixture.find_vote(rival.parent(), OWN, |vote| vote.is_smaller_than(&rival.body().votes[0]));
    fixture.chain.handle_own_vote(fixture.now, vote);
    let mut delays_ms = (0..60_000).step_by(100);
    delays_ms.find(|delay_ms| find_request(fixture.advance_clock(100.min(*delay_ms))).is_some()).unwrap()
}

#[test]
fn a_proposal_waits_for_a_rival_payload_twice_as_long_as_the_parent_took() {
    for (validation_ms, omission, propose_eagerly, expected_ms) in [
        (400, Omission::None, false, 800),
        (3_000, Omission::None, false, 4_000),
        (3_000, Omission::Suspected, false, 0),
        (3_000, Omission::None, true, 0),
    ] {
        let mut fixture = Fixture::new();
        fixture.chain.propose_eagerly = propose_eagerly;
        let rival = build_on_slow_parent(&mut fixture, validation_ms, omission);
        receive_unchecked_block(&mut fixture, &rival);
        assert_eq!(measure_proposal_delay(&mut fixture, &rival), expected_ms);
    }
}

#[test]
fn an_overloaded_node_waits_for_an_unchecked_rival_up_to_a_limit() {
    for (is_overloaded, verdict, expected_ms) in [
        (false, None, 0),
        (true, None, 15_000),
        (true, Some(PayloadVerdict::Invalid), 0),
        (true, Some(PayloadVerdict::Valid { omission: Omission::Overdue }), 0),
    ] {
        let mut fixture = Fixture::new();
        fixture.chain.set_overloaded(is_overloaded);
        let rival = build_on_slow_parent(&mut fixture, 100, Omission::Suspected);
        receive_unchecked_block(&mut fixture, &rival);
        fixture.advance_clock(5_000);
        let variant = create_variant(&rival, 1);
        receive_unchecked_block(&mut fixture, &variant);
        for block in [&rival, &variant] {
            verdict.inspect(|verdict| fixture.receive_verdict(block, *verdict));
        }
        assert_eq!(measure_proposal_delay(&mut fixture, &rival), expected_ms);
    }
}

#[test]
fn an_overloaded_node_restarts_the_timeouts_of_its_rank_after_a_rival_is_checked() {
    let mut fixture = Fixture::new();
    fixture.chain.set_overloaded(true);
    let rival = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
    receive_unchecked_block(&mut fixture, &rival);
    receive_ranked_votes(&mut fixture, &[2, OWN]);
    assert!(find_request(fixture.advance_clock(7_000)).is_none());
    fixture.receive_verdict(&rival, PayloadVerdict::Valid { omission: Omission::Overdue });
    assert!(find_request(fixture.advance_clock(1_999)).is_none());
    assert!(find_request(fixture.advance_clock(1)).is_some());
}

#[test]
fn an_overloaded_node_proposes_no_rival_to_a_child_with_more_support_than_the_votes_on_its_parent() {
    for (vote_count, expects_request) in [(QUORUM_SIZE, true), (3 * QUORUM_SIZE, false)] {
        let mut fixture = Fixture::new();
        fixture.chain.set_overloaded(true);
        let rival = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
        fixture.receive_block_with_verdict(&rival, PayloadVerdict::Valid { omission: Omission::Overdue });
        let votes = fixture.mine_votes(&rival, OTHER, vote_count);
        fixture.receive_votes(&votes);
        let mut effects = receive_ranked_votes(&mut fixture, &[OWN]);
        effects.extend(fixture.advance_clock(5_000));
        assert_eq!(find_request(effects).is_some(), expects_request);
    }
}

#[test]
fn a_variant_does_not_extend_the_payload_timeout() {
    for (verdict, expected_ms) in [(None, 500), (Some(PayloadVerdict::Valid { omission: Omission::Overdue }), 0)] {
        let mut fixture = Fixture::new();
        let rival = build_on_slow_parent(&mut fixture, 1_000, Omission::None);
        receive_unchecked_block(&mut fixture, &rival);
        fixture.advance_clock(1_500);
        receive_unchecked_block(&mut fixture, &create_variant(&rival, 1));
        verdict.inspect(|verdict| fixture.receive_verdict(&rival, *verdict));
        assert_eq!(measure_proposal_delay(&mut fixture, &rival), expected_ms);
    }
}

#[test]
fn a_vote_after_the_quorum_waits_for_a_header_but_not_for_an_invalid_payload() {
    let mut fixture = Fixture::new();
    let rival = build_on_slow_parent(&mut fixture, 1_000, Omission::None);
    receive_unchecked_block(&mut fixture, &rival);
    fixture.receive_verdict(&rival, PayloadVerdict::Invalid);
    assert_eq!(measure_proposal_delay(&mut fixture, &rival), 500);
}

#[test]
fn the_leader_does_not_wait_for_a_block_of_a_later_rank() {
    let mut fixture = Fixture::new();
    let rival = build_on_slow_parent(&mut fixture, 1_000, Omission::None);
    let vote = fixture.find_vote(rival.parent(), OWN, |vote| vote.is_smaller_than(&rival.body().votes[0]));
    fixture.receive_votes(&[vote]);
    receive_unchecked_block(&mut fixture, &rival);
    assert!(find_request(fixture.poll_effects()).is_some());
}

#[test]
fn a_proposal_is_dropped_if_a_rival_arrives_while_its_payload_is_built() {
    let mut fixture = Fixture::new();
    let rival = build_on_slow_parent(&mut fixture, 1_000, Omission::None);
    fixture.receive_votes(&rival.body().votes);
    assert_eq!(measure_proposal_delay(&mut fixture, &rival), 500);
    receive_unchecked_block(&mut fixture, &rival);
    let payload = fixture.create_payload(2);
    fixture.chain.handle_built_payload(fixture.now, 0, payload, Vec::new(), &mut fixture.layer);
    assert!(!fixture.poll_effects().iter().any(|effect| matches!(effect, Effect::BlockProposed { .. })));
    assert!(find_request(fixture.advance_clock(2_000)).is_some());
}

#[test]
fn votes_that_arrive_during_validation_cause_no_holdout() {
    let mut fixture = Fixture::new();
    let block = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
    receive_unchecked_block(&mut fixture, &block);
    fixture.advance_clock(1_000);
    let mut votes = fixture.mine_votes(&fixture.get_tip(), OTHER, QUORUM_SIZE);
    votes.push(fixture.find_vote(block.parent(), 2, |vote| vote.is_smaller_than(&block.body().votes[0])));
    fixture.receive_votes(&votes);
    fixture.receive_verdict(&block, PayloadVerdict::Valid { omission: Omission::None });
    assert_eq!(measure_holdout(&mut fixture, &block), 0);
}

#[test]
fn a_stalled_proposal_has_no_transactions() {
    let mut fixture = Fixture::new();
    fixture.extend_tip(STALL_HEIGHTS);
    let request = find_request(receive_ranked_votes(&mut fixture, &[OWN])).unwrap();
    assert_eq!(request.content, PayloadContent::Given(Default::default()));
}

#[test]
fn transactions_are_neither_proposed_nor_expected_above_the_delay_bound() {
    let mut fixture = Fixture::new();
    fixture.chain.set_delay_exceeded(true);
    let block = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
    fixture.receive_block_with_verdict(&block, PayloadVerdict::Valid { omission: Omission::Overdue });
    assert_eq!(measure_holdout(&mut fixture, &block), 0);
    let request = find_request(receive_ranked_votes(&mut fixture, &[OWN])).unwrap();
    assert_eq!(request.content, PayloadContent::Given(Default::default()));
}

#[test]
fn a_block_is_held_out_if_a_smaller_vote_is_known() {
    for (is_smaller, expected_ms) in [(false, 0), (true, 2_000)] {
        let mut fixture = Fixture::new();
        let block = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
        let leader_hash = block.body().votes[0].hash();
        let vote = fixture
            .find_vote(block.parent(), 2, |vote| vote.meets_work(WORK) && (vote.hash() < leader_hash) == is_smaller);
        fixture.receive_votes(&[vote]);
        fixture.receive_block(&block);
        assert_eq!(measure_holdout(&mut fixture, &block), expected_ms);
    }
}

#[test]
fn omitted_votes_cause_the_long_holdout_once_they_are_overdue() {
    for (vote_count, age_ms, expected_omission, expected_ms) in [
        (3, 3_900, Omission::None, 0),
        (3, 4_000, Omission::Suspected, 0),
        (3, 8_000, Omission::Overdue, 6_000),
        (2, 8_000, Omission::None, 0),
    ] {
        let mut fixture = Fixture::new();
        let blocks = fixture.extend_tip(2);
        let votes = fixture.mine_votes(&blocks[0], OWN, vote_count);
        fixture.receive_votes(&votes);
        fixture.advance_clock(age_ms);
        let block = fixture.build_block(&blocks[1], &[], Vec::new());
        let effects = fixture.receive_block(&block);
        let is_resent = effects.iter().any(|effect| matches!(effect, Effect::Broadcast { source: None, .. }));
        assert_eq!(is_resent, expected_omission != Omission::None);
        assert_eq!(fixture.find_block(&block).unwrap().omission(), expected_omission);
        assert_eq!(measure_holdout(&mut fixture, &block), expected_ms);
    }
}

#[test]
fn omitted_transactions_cause_the_long_holdout_unless_the_block_is_stalled() {
    for (parent_height, expected_ms) in [(1, 6_000), (STALL_HEIGHTS, 0)] {
        let mut fixture = Fixture::new();
        fixture.extend_tip(parent_height);
        let block = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
        fixture.receive_block_with_verdict(&block, PayloadVerdict::Valid { omission: Omission::Overdue });
        assert_eq!(measure_holdout(&mut fixture, &block), expected_ms);
    }
}

#[test]
fn an_omitted_commit_certificate_causes_the_long_holdout_once_it_is_overdue() {
    for (age_ms, is_carried, expected_ms) in [(7_900, false, 0), (8_000, false, 6_000), (8_000, true, 0)] {
        let mut fixture = Fixture::new();
        let parent = fixture.extend_tip(1).remove(0);
        let certificate = fixture.create_certificate(&parent, Phase::Commit);
        fixture.chain.record_commit(fixture.now, certificate.statement);
        fixture.advance_clock(age_ms);
        let block = fixture.build_block(&parent, &[], Vec::from_iter(is_carried.then_some(certificate)));
        fixture.receive_block(&block);
        assert_eq!(measure_holdout(&mut fixture, &block), expected_ms);
    }
}

#[test]
fn a_chain_without_a_certificate_near_the_root_causes_the_long_holdout_once_that_root_is_overdue() {
    for (root_height, tip_height, age_ms, is_carried, expected) in [
        (STALL_HEIGHTS + 1, STALL_HEIGHTS + 1, 8_000, false, Omission::Overdue),
        (STALL_HEIGHTS + 1, STALL_HEIGHTS + 1, 7_900, false, Omission::Suspected),
        (STALL_HEIGHTS + 1, 2 * STALL_HEIGHTS + 2, 8_000, false, Omission::Suspected),
        (STALL_HEIGHTS + 1, STALL_HEIGHTS + 1, 8_000, true, Omission::None),
        (STALL_HEIGHTS, STALL_HEIGHTS + 1, 8_000, false, Omission::None),
    ] {
        let mut fixture = Fixture::without_height_limit();
        let blocks = fixture.extend_tip(tip_height);
        let root = &blocks[root_height - 1];
        fixture.chain.update_fork_choice(fixture.now, &root.hash(), None);
        fixture.now += Duration::from_millis(age_ms);
        let certificates = Vec::from_iter(is_carried.then(|| fixture.create_certificate(root, Phase::Prepare)));
        let block = fixture.build_block(&blocks[tip_height - 1], &[], certificates);
        fixture.receive_block(&block);
        assert_eq!(fixture.find_block(&block).unwrap().omission(), expected);
    }
}

#[test]
fn an_overdue_block_is_held_out_until_it_has_the_support_of_its_siblings_combined() {
    let mut fixture = Fixture::new();
    let parent = fixture.get_tip();
    let blocks = [Omission::Overdue, Omission::None, Omission::None].map(|omission| {
        let block = fixture.build_block(&parent, &[], Vec::new());
        let votes = fixture.mine_votes(&block, OTHER, if omission == Omission::Overdue { 5 } else { 3 });
        fixture.receive_votes(&votes);
        fixture.receive_block_with_verdict(&block, PayloadVerdict::Valid { omission });
        block
    });
    assert_eq!(measure_holdout(&mut fixture, &blocks[0]), 60_000);
    let rival_support = fixture.chain.tree.get_rival_support(fixture.find_block(&blocks[0]).unwrap());
    assert_eq!(rival_support, 6 * u128::from(WORK));
    let votes = fixture.mine_votes(&blocks[0], OTHER, 1);
    fixture.receive_votes(&votes);
    assert_eq!(fixture.get_tip(), blocks[0]);
}
