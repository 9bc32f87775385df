//! Each class of lost confirmations, on three nodes and two rival blocks.

use nilvara_consensus::InsecureKeyring;
use nilvara_types::{Phase, Profile, Signer};

use super::*;

const PARENT: Hash = Hash([1; 32]);
const CONFIRMED: Hash = Hash([2; 32]);
const RIVAL: Hash = Hash([3; 32]);
const NOW: Duration = Duration::from_secs(60);
const OUTWEIGHED: [u64; 3] = [1, 0, 0];
const OVERRULED: [u64; 3] = [0, 1, 0];
const UNCOVERED: [u64; 3] = [0, 0, 1];

/// `before_fork` runs before any node has accepted [`PARENT`].
fn create_checker(before_fork: impl Fn(&mut Checker)) -> Checker {
    let keys = [0, 1, 2].map(|index| InsecureKeyring::from_index(index).0);
    let founders = keys.map(|key| Signer { key, weight: 1 }).to_vec();
    let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], founders, &[]);
    let mut checker = Checker::new(&genesis, HashSet::from_iter(keys));
    before_fork(&mut checker);
    for (hash, parent) in [(PARENT, checker.final_chain[0]), (CONFIRMED, PARENT), (RIVAL, PARENT)] {
        checker.confirmations.record_block(Duration::ZERO, hash, parent);
    }
    (0..3).for_each(|index| checker.record_tip(NOW, index, PARENT, CONFIRMED, |_| None));
    checker
}

fn confirm_block(checker: &mut Checker) {
    checker.record_confirmation(0, CONFIRMED, || PARENT);
}

fn select_rival(checker: &mut Checker, index: usize, root: Hash, heavier_block: Hash) {
    checker.record_tip(NOW, index, root, RIVAL, |hash| Some((*hash == heavier_block).into()));
}

fn partition_and_heal(checker: &mut Checker) {
    checker.record_network_state(NOW, &Conditions { sides: vec![0, 1, 1], ..Conditions::default() });
    checker.record_network_state(NOW, &Conditions::default());
}

fn count_losses(checker: &Checker) -> [u64; 3] {
    [Loss::Outweighed, Loss::Overruled, Loss::Uncovered].map(|loss| checker.confirmations.count_losses(loss))
}

#[test]
fn a_certificate_is_the_cause_only_if_the_votes_do_not_suffice() {
    for (root, heavier_block, expected) in
        [(PARENT, RIVAL, OUTWEIGHED), (RIVAL, RIVAL, OUTWEIGHED), (RIVAL, CONFIRMED, OVERRULED)]
    {
        let mut checker = create_checker(|_| {});
        confirm_block(&mut checker);
        select_rival(&mut checker, 1, root, heavier_block);
        assert_eq!(count_losses(&checker), expected);
    }
}

#[test]
fn a_certificate_at_one_node_does_not_hide_the_votes_at_another() {
    let mut checker = create_checker(|_| {});
    select_rival(&mut checker, 1, RIVAL, CONFIRMED);
    select_rival(&mut checker, 2, PARENT, RIVAL);
    confirm_block(&mut checker);
    assert_eq!(count_losses(&checker), OUTWEIGHED);
}

#[test]
fn a_root_that_an_epoch_change_has_reset_overrules_nothing() {
    let mut checker = create_checker(|_| {});
    select_rival(&mut checker, 1, RIVAL, CONFIRMED);
    select_rival(&mut checker, 1, PARENT, RIVAL);
    confirm_block(&mut checker);
    assert_eq!(count_losses(&checker), OUTWEIGHED);
}

#[test]
fn only_faults_that_lose_votes_uncover_a_confirmation() {
    let count_losses_after = |apply_fault: fn(&mut Checker)| {
        let mut checker = create_checker(|_| {});
        confirm_block(&mut checker);
        apply_fault(&mut checker);
        checker.update_lagging_nodes(NOW, |_, _| true);
        select_rival(&mut checker, 1, PARENT, RIVAL);
        count_losses(&checker)
    };
    let restart_all_nodes = |checker: &mut Checker| {
        (0..3).for_each(|index| checker.record_crash(NOW, index));
        (0..3).for_each(|index| checker.record_start(NOW, index, 0));
    };
    let drop_attestations = |checker: &mut Checker| {
        checker.record_network_state(
            NOW,
            &Conditions { first_dropped_phase: Some(Phase::Prepare), ..Conditions::default() },
        );
    };
    assert_eq!(count_losses_after(partition_and_heal), UNCOVERED);
    assert_eq!(count_losses_after(restart_all_nodes), UNCOVERED);
    assert_eq!(count_losses_after(|checker| checker.record_crash(NOW, 2)), OUTWEIGHED);
    assert_eq!(count_losses_after(drop_attestations), OUTWEIGHED);
}

#[test]
fn a_fork_from_after_a_heal_is_covered_at_once() {
    let mut checker = create_checker(partition_and_heal);
    confirm_block(&mut checker);
    select_rival(&mut checker, 1, PARENT, RIVAL);
    assert_eq!(count_losses(&checker), OUTWEIGHED);
}

#[test]
fn an_older_fork_is_covered_once_every_node_has_caught_up() {
    for (has_caught_up, expected) in [(false, UNCOVERED), (true, OUTWEIGHED)] {
        let mut checker = create_checker(|_| {});
        partition_and_heal(&mut checker);
        checker.update_lagging_nodes(NOW, |index, _| index != 2 || has_caught_up);
        confirm_block(&mut checker);
        select_rival(&mut checker, 1, PARENT, RIVAL);
        checker.confirmations.record_final_block(&RIVAL);
        assert_eq!(count_losses(&checker), expected);
    }
}
