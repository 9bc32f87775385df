//! The confirmation rule on scripted block trees.

mod hoarded_votes;
mod observer;

use std::time::Duration;

use nilvara_consensus::{Effect, Omission};
use nilvara_risk::{MIN_VOTE_RISK, NetworkConditions, estimate_latency};
use nilvara_types::{Hash, Parameters, Profile};
use observer::Observer;

/// Returns an observer of the `fast` profile in its steady state, and the tip that it has just received.
fn create_observer() -> (Observer, Hash) {
    let mut observer = Observer::new(Profile::Fast.to_parameters());
    let tip = observer.mine_blocks(8);
    (observer, tip)
}

/// Asserts that `seconds` is within three votes and one evaluation of the formula.
#[track_caller]
fn assert_expected_latency(parameters: &Parameters, seconds: Option<f64>) {
    let conditions = NetworkConditions { delay_seconds: 0.35, silent_share: 0.0 };
    let expected = estimate_latency(parameters, conditions).confirmation_seconds;
    let tolerance = 0.02 + 3.0 / parameters.get_vote_rate();
    assert!((seconds.unwrap() - expected).abs() < tolerance, "{seconds:?} s, expected {expected} s");
}

fn add_sibling(observer: &mut Observer, hash: Hash) -> Hash {
    observer.add_block(observer.tree.get_block(&hash).unwrap().parent())
}

#[test]
fn confirmation_time_matches_the_formula_with_and_without_own_votes() {
    for (profile, is_mining) in Profile::ALL.into_iter().flat_map(|profile| [(profile, true), (profile, false)]) {
        let mut observer = Observer::new(profile.to_parameters());
        observer.is_mining = is_mining;
        for _ in 0..6 {
            let block = observer.mine_blocks(4);
            let seconds = observer.mine_until_confirmed(block);
            assert_expected_latency(&observer.parameters, seconds);
            assert_eq!(observer.confirmation.get_confirmed_tip(), block);
            observer.finalize_block(block);
        }
    }
}

#[test]
fn votes_count_by_work_across_a_retarget() {
    for vote_work in [911, 1_152] {
        let (mut observer, block) = create_observer();
        observer.vote_work = vote_work;
        let seconds = observer.mine_until_confirmed(block);
        assert_expected_latency(&observer.parameters, seconds);
    }
}

#[test]
fn a_long_holdout_delays_the_block_and_its_descendants() {
    let (mut observer, _) = create_observer();
    observer.omission = Omission::Suspected;
    let block = observer.mine_blocks(1);
    observer.omission = Omission::None;
    let child = observer.mine_blocks(1);
    observer.mine_until_confirmed(child).unwrap();
    assert_eq!(observer.get_margin(block).confirmed_after.unwrap().as_millis() / 20, 10_000 / 20);
}

#[test]
fn a_burst_of_support_counts_only_after_two_delay_bounds() {
    let mut observer = Observer::new(Parameters { holdout_ms: 0, ..Profile::Fast.to_parameters() });
    observer.round_trip = Duration::ZERO;
    let block = observer.mine_blocks(3);
    // The block is then old enough after 1 s, so only the age of the burst delays it.
    observer.now += Duration::from_secs(3);
    observer.add_votes(block, 5_000);
    assert!((4.0..4.3).contains(&observer.mine_until_confirmed(block).unwrap()));
}

#[test]
fn early_rival_votes_delay_confirmation() {
    let (mut observer, block) = create_observer();
    let sibling = add_sibling(&mut observer, block);
    observer.add_votes(block, 301);
    observer.add_votes(sibling, 300);
    assert!(observer.mine_until_confirmed(block).unwrap() > 7.9);
}

#[test]
fn a_block_that_other_nodes_may_have_refused_waits_for_their_request() {
    let [plain, equivocated] = [false, true].map(|is_equivocating| {
        let (mut observer, block) = create_observer();
        observer.is_equivocating = is_equivocating;
        observer.add_votes(block, 1);
        add_sibling(&mut observer, block);
        observer.mine_until_confirmed(block).unwrap()
    });
    // The long hold-out takes 6 s, and maturity 4 s.
    assert!(plain < 7.5 && (10.0..10.1).contains(&equivocated), "{plain} s and {equivocated} s");
}

#[test]
fn a_block_that_other_nodes_may_have_refused_waits_four_delay_bounds_after_a_quarter_of_a_quorum() {
    let (mut observer, block) = create_observer();
    observer.is_equivocating = true;
    observer.add_votes(block, 1);
    add_sibling(&mut observer, block);
    observer.now += Duration::from_secs(4);
    let seconds = observer.mine_until_confirmed(block).unwrap();
    assert!((8.2..8.3).contains(&seconds), "{seconds} s");
}

#[test]
fn public_attacker_votes_on_a_sibling_are_not_counted_twice() {
    let (mut observer, block) = create_observer();
    observer.mine_blocks(1);
    let sibling = add_sibling(&mut observer, block);
    // The votes count until the adoption timeout at 14 s. If all counted, confirmation would take over 20 s.
    for _ in 0..15 * 512 / 3 {
        (0..3).for_each(|_| _ = observer.mine_vote());
        observer.add_votes(sibling, 1);
        observer.update_confirmation();
    }
    assert!(observer.is_confirmed(block));
}

/// Returns the seconds until a new block is confirmed, if `percentage` of the target vote rate stays on its parent for
/// `lag_seconds`, in addition to the votes on the tip.
fn measure_confirmation_with_lag(percentage: u64, lag_seconds: u64) -> f64 {
    let (mut observer, block) = create_observer();
    let (start, parent) = (observer.now, observer.tree.tip().parent());
    for vote_index in 0.. {
        observer.mine_vote();
        let is_lagging = observer.now < start + Duration::from_secs(lag_seconds);
        observer.add_votes(parent, usize::from(is_lagging && vote_index * percentage % 100 < percentage));
        observer.update_confirmation();
        if observer.is_confirmed(block) {
            break;
        }
    }
    (observer.now - start).as_secs_f64()
}

#[test]
fn lagging_votes_delay_confirmation_without_limit_only_above_the_attacker_rate() {
    for (percentage, lag_seconds, expected_seconds) in
        [(1, 60, 7.3..7.5), (10, 3, 7.3..7.7), (10, 8, 11.0..12.0), (33, 60, 14.0..14.3), (70, 60, 60.5..61.5)]
    {
        let seconds = measure_confirmation_with_lag(percentage, lag_seconds);
        assert!(expected_seconds.contains(&seconds), "{percentage}% for {lag_seconds} s: {seconds} s");
    }
}

#[test]
fn a_rival_branch_beyond_the_attacker_rate_revokes_confirmation() {
    for percentage in [40, 99, 150] {
        let (mut observer, block) = create_observer();
        observer.mine_blocks(20);
        assert!(observer.is_confirmed(block));
        let tree_block = observer.tree.get_block(&block).unwrap();
        let parent = tree_block.parent();
        let support = observer.tree.get_support(tree_block) / u128::from(observer.vote_work);
        let sibling = add_sibling(&mut observer, block);
        observer.add_votes(sibling, support as usize * percentage / 100);
        observer.now += Duration::from_millis(300);
        observer.update_confirmation();
        assert_eq!(observer.confirmation.get_confirmed_tip(), parent, "rival at {percentage}%");
    }
}

#[test]
fn the_attacker_rate_alone_confirms_nothing() {
    let mut observer = Observer::new(Profile::Fast.to_parameters());
    observer.parameters.block_interval_ms *= 3;
    let block = observer.mine_blocks(1);
    assert_eq!(observer.mine_until_confirmed(block), None);
}

#[test]
fn a_descendant_is_confirmed_two_delay_bounds_after_a_tie_break() {
    let (mut observer, block) = create_observer();
    let child = observer.mine_blocks(1);
    observer.mine_blocks(10);
    let sibling = add_sibling(&mut observer, block);
    observer.add_votes(sibling, 9_000);
    let descendant = observer.mine_blocks(3);
    observer.mine_blocks(6);
    assert!(!observer.is_confirmed(child));
    observer.root = observer.tree.get_block(&descendant).unwrap().parent();
    assert!((4.0..4.1).contains(&observer.mine_until_confirmed(descendant).unwrap()));
    assert!(!observer.is_confirmed(block));
}

#[test]
fn confirmation_resumes_after_a_reconnection_only_above_an_own_vote() {
    let (mut observer, block) = create_observer();
    observer.mine_until_confirmed(block).unwrap();
    observer.confirmation.record_reconnection(observer.now);
    observer.is_mining = false;
    observer.root = observer.mine_blocks(3);
    let unanchored = observer.mine_blocks(1);
    assert_eq!(observer.mine_until_confirmed(unanchored), None);
    assert_eq!(observer.get_margin(block), Default::default());

    observer.is_mining = true;
    observer.root = observer.mine_blocks(3);
    let anchored = observer.mine_blocks(1);
    let seconds = observer.mine_until_confirmed(anchored);
    assert_expected_latency(&observer.parameters, seconds);
}

#[test]
fn the_margin_follows_a_lasting_rate_increase_but_not_a_backlog() {
    let compute_margin = |observer: &mut Observer, block_count| {
        let block = observer.mine_blocks(block_count);
        observer.mine_blocks(3);
        observer.get_margin(block).required_margin.unwrap()
    };
    let (mut observer, tip) = create_observer();
    let usual_margin = compute_margin(&mut observer, 20);
    observer.add_votes(tip, 50_000);
    assert!((compute_margin(&mut observer, 8) - usual_margin).abs() < 5.0);
    observer.parameters.block_interval_ms /= 2;
    observer.round_trip /= 2;
    assert!(compute_margin(&mut observer, 55) > usual_margin + 600.0);
}

#[test]
fn the_risk_of_a_final_block_falls_from_the_bound_to_the_minimum() {
    let (mut observer, block) = create_observer();
    observer.finalize_block(block);
    let get_risk = |observer: &Observer| observer.confirmation.get_final_vote_risk(observer.tree.final_block());
    assert_eq!(get_risk(&observer), observer.parameters.risk_bound);
    let seconds = observer.mine_until(|observer| get_risk(observer) == MIN_VOTE_RISK).unwrap();
    assert!((7.6..8.0).contains(&seconds), "{seconds} s");

    let mut effects = Vec::new();
    observer.confirmation.poll_lowered_risks(&mut effects);
    observer.mine_blocks(3);
    observer.confirmation.poll_lowered_risks(&mut effects);
    assert!(matches!(effects[..], [Effect::RiskLowered { height: 8, vote_risk: MIN_VOTE_RISK }]), "{effects:?}");
}
