use super::*;
use crate::chain::PreparedHeights;

impl Fixture {
    /// Returns a chain that has paused at height 6, without a certificate.
    fn from_pause() -> Self {
        let mut fixture = Self::new();
        fixture.extend_tip(6);
        fixture.chain.update_recovery(fixture.now, true, |_| None);
        fixture
    }

    /// Polls once per second with a timely quorum, and returns the effects.
    fn run_recovery(&mut self, second_count: u64, heights: PreparedHeights, includable: Option<u64>) -> Vec<Effect> {
        Vec::from_iter((0..second_count).flat_map(|_| {
            self.chain.raise_height_limit(self.now, true, || heights);
            self.chain.update_fork_choice(self.now, &self.chain.tree.final_block().hash(), None);
            self.chain.update_recovery(self.now, false, |_| includable);
            self.advance_clock(1_000)
        }))
    }
}

#[test]
fn increments_of_the_height_limit_slow_down_while_the_own_prepare_is_above_the_others() {
    let mut fixture = Fixture::from_pause();
    let mut measure_increment = |(third, is_own_published)| {
        let block = fixture.extend_tip(1).remove(0);
        (0..100).find(|_| {
            fixture.run_recovery(1, PreparedHeights { own: 6, third, is_own_published }, None);
            fixture.get_tip() == block
        })
    };
    let cases = [(0, true), (0, true), (0, true), (6, true), (6, true), (0, false), (0, false)];
    assert_eq!(cases.map(|case| measure_increment(case).unwrap() + 1), [5, 16, 64, 4, 4, 4, 4]);
}

#[test]
fn height_limit_is_idle_only_after_the_other_signers_have_stopped() {
    let mut fixture = Fixture::from_pause();
    let is_idle = [7, 8, 9, 9, 9].map(|third| {
        fixture.chain.raise_height_limit(fixture.now, false, || PreparedHeights { third, ..Default::default() });
        fixture.chain.update_recovery(fixture.now, true, |_| None);
        fixture.advance_clock(30_000);
        fixture.chain.is_height_limit_idle(fixture.now)
    });
    assert_eq!(is_idle, [false, false, false, false, true]);
}

#[test]
fn includable_certificate_stops_the_height_limit_and_exempts_its_block() {
    let mut fixture = Fixture::from_pause();
    fixture.extend_tip(2);
    fixture.run_recovery(60, PreparedHeights { own: 6, third: 6, is_own_published: false }, Some(6));
    assert!(fixture.get_tip().height() == 6 && !fixture.chain.is_mining_blocked(fixture.now));
    let block = fixture.extend_with_certificate(Phase::Prepare);
    assert!(fixture.chain.tree.get_validated(&block.hash()).is_some());
}

#[test]
fn height_limit_follows_the_own_prepare_and_a_third_of_the_weight() {
    for (own, third) in [(8, 0), (0, 8)] {
        let mut fixture = Fixture::from_pause();
        fixture.extend_tip(3);
        fixture.run_recovery(1, PreparedHeights { own, third, is_own_published: true }, None);
        assert_eq!(fixture.get_tip().height(), 8);
    }
}

#[test]
fn block_far_above_the_height_limit_is_dropped_unless_it_is_final() {
    let mut fixture = Fixture::new();
    let blocks = fixture.extend_tip(2 * STALL_HEIGHTS + LATE_VOTE_HEIGHTS + 2);
    assert_eq!(fixture.get_tip().height(), 2 * STALL_HEIGHTS as u64);
    assert!(fixture.find_block(blocks.last().unwrap()).is_none());
    blocks.iter().for_each(|block| fixture.chain.handle_final_block(fixture.now, block, &mut fixture.layer));
    assert_eq!(fixture.chain.tree.final_block().block(), blocks.last().unwrap());
}

#[test]
fn miner_without_a_leading_vote_proposes_only_after_a_pause_or_a_release_of_hoarded_votes() {
    for (mut fixture, quorum_count, expects_proposal) in
        [(Fixture::new(), 15, false), (Fixture::new(), 16, true), (Fixture::from_pause(), 3, true)]
    {
        let tip = fixture.get_tip();
        let mut votes = fixture.mine_votes(&tip, OTHER, quorum_count * QUORUM_SIZE);
        votes.sort_by_key(Vote::hash);
        let hashes = votes[QUORUM_SIZE].hash()..votes[2 * QUORUM_SIZE].hash();
        let own_vote = fixture.find_vote(tip.hash(), OWN, |vote| hashes.contains(&vote.hash()));
        fixture.chain.handle_own_vote(fixture.now, own_vote);
        fixture.receive_votes(&votes);
        let effects =
            fixture.run_recovery(2 * (1 + QUORUM_SIZE as u64), PreparedHeights::default(), Some(tip.height()));
        assert_eq!(effects.iter().any(|effect| matches!(effect, Effect::BuildPayload(_))), expects_proposal);
    }
}

#[test]
fn blocked_node_proposes_only_once_it_can_include_a_certificate_even_if_it_is_paused() {
    for is_paused in [false, true] {
        let mut fixture = Fixture::from_pause();
        let votes = fixture.mine_votes(&fixture.get_tip(), OWN, QUORUM_SIZE);
        let has_proposed = [None, Some(6)].map(|includable_height| {
            fixture.chain.update_recovery(fixture.now, is_paused, |_| includable_height);
            fixture.receive_votes(&votes).iter().any(|effect| matches!(effect, Effect::BuildPayload(_)))
        });
        assert_eq!(has_proposed, [false, true]);
    }
}

#[test]
fn node_that_has_not_paused_applies_the_recovery_limit_far_above_its_final_block() {
    let mut fixture = Fixture::new();
    fixture.extend_tip(2 * STALL_HEIGHTS - 1);
    let height = fixture.extend_with_certificate(Phase::Prepare).height();
    fixture.chain.update_recovery(fixture.now, false, |_| None);
    fixture.extend_tip(6);
    assert_eq!(fixture.get_tip().height(), height + 3);
}

#[test]
fn certificate_above_the_pause_lifts_the_limit_only_near_the_final_block() {
    for (is_above_pause, expected_height) in [(false, 10), (true, 2 * STALL_HEIGHTS as u64 - 1)] {
        let mut fixture = Fixture::from_pause();
        (0..=usize::from(is_above_pause)).for_each(|_| drop(fixture.extend_with_certificate(Phase::Prepare)));
        fixture.extend_tip((expected_height + 2 - fixture.get_tip().height()) as usize);
        assert_eq!(fixture.get_tip().height(), expected_height);
    }
}
