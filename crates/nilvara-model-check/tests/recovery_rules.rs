//! Section G is safe in each model, and unsafe without any one of its rules.

use nilvara_model_check::{RecoveryModel, RecoveryWeakening, RecoveryWeakening::*};

/// Signers 0 and 1 recover together with the faulty one, and signers 0 and 2 are a quorum with it.
const RESTORED_DISK: RecoveryModel = RecoveryModel {
    weights: [[10, 32, 33, 25]; 2],
    has_boundary: false,
    max_block_count: 2,
    has_uncommitted_blocks: false,
    max_proposal_count: 1,
    max_begin_counts: [2, 1, 0],
    has_restore: true,
    is_confirmed: false,
    weakening: None,
};

fn assert_rules(model: RecoveryModel, expected_recovery_count: u32, weakenings: &[RecoveryWeakening]) {
    let outcome = model.check_states();
    println!("{outcome:?}");
    assert!(outcome.trace.is_none(), "{outcome:#?}");
    assert_eq!(outcome.max_recovery_count, expected_recovery_count);
    for &weakening in weakenings {
        let outcome = RecoveryModel { weakening: Some(weakening), ..model }.check_states();
        println!("{weakening:?}: {outcome:?}");
        assert!(outcome.trace.is_some(), "{weakening:?} is safe");
    }
}

#[test]
fn a_restored_approver_cannot_resume_on_the_old_branch() {
    assert_rules(RESTORED_DISK, 1, &[StoppedReports, LowBase, BindingPledge, LateAbort, FalseConfirmation]);
    assert_rules(RecoveryModel { max_begin_counts: [1, 2, 0], ..RESTORED_DISK }, 1, &[StalePledge]);
}

#[test]
fn approvals_of_63_percent_do_not_suffice_beside_restart_reports_of_62_percent() {
    assert_rules(
        RecoveryModel { weights: [[6, 32, 37, 25]; 2], max_begin_counts: [1, 1, 1], ..RESTORED_DISK },
        1,
        &[MajorityThreshold],
    );
}

#[test]
fn a_base_at_a_boundary_needs_the_weight_of_both_epochs() {
    let weights = [[10, 32, 33, 25], [10, 20, 45, 25]];
    let model =
        RecoveryModel { weights, has_boundary: true, max_block_count: 4, max_begin_counts: [1, 1, 0], ..RESTORED_DISK };
    assert_rules(RecoveryModel { has_restore: false, has_uncommitted_blocks: true, ..model }, 1, &[OneTable]);
}

#[test]
fn two_recoveries_in_a_row_or_as_rivals_keep_one_history() {
    let model = RecoveryModel { max_proposal_count: 2, has_restore: false, ..RESTORED_DISK };
    assert_rules(RecoveryModel { max_begin_counts: [2, 2, 0], ..model }, 2, &[]);
    assert_rules(RecoveryModel { max_begin_counts: [2, 1, 1], ..model }, 1, &[BindingPledge]);
}

#[test]
fn a_restored_survivor_of_a_confirmed_recovery_cannot_resume_with_the_returning_signers() {
    let (weights, max_begin_counts) = ([[18, 18, 59, 5]; 2], [1, 1, 0]);
    let model = RecoveryModel { weights, max_begin_counts, max_block_count: 3, is_confirmed: true, ..RESTORED_DISK };
    assert_rules(model, 1, &[LostPromise]);
}
