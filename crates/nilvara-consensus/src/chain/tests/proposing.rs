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

#[test]
fn a_stalled_proposal_has_no_transactions() {
    let mut fixture = Fixture::new();
    fixture.extend_tip(STALL_HEIGHTS);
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
