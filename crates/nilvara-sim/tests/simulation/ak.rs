//! The published A_k baseline.

use std::time::Duration;

use nilvara_sim::{
    AkBalancing, AttackerOptions, ConfirmationRule, SimulationOptions, attack::AttackKind, run_simulation,
};
use nilvara_types::Profile;

#[test]
fn the_same_attacker_reverts_decisions_of_ak_but_no_confirmation() {
    let [ak, own] = [ConfirmationRule::Ak, ConfirmationRule::Margin].map(|rule| {
        let (attacker, max_duration) =
            (Some(AttackerOptions::new(AttackKind::Balance, 0.25)), Duration::from_secs(300));
        let options = SimulationOptions::new(Profile::Fast, 9, u64::MAX, 0);
        run_simulation(&SimulationOptions { attacker, max_duration, rule, ..options }).unwrap()
    });
    assert!(ak.reverted_confirmation_count > 0, "{ak:?}");
    assert!(own.reverted_confirmation_count == 0 && own.confirmed_block_count > 20, "{own:?}");
}

#[test]
fn balancing_splits_ak_at_15_seconds_but_not_at_600() {
    let attack =
        AkBalancing { votes_per_block: 51, block_interval_seconds: 15.0, delay_seconds: 2.0, attacker_share: 0.25 };
    assert!(attack.count_failures(1_000) > 450);
    assert_eq!(AkBalancing { block_interval_seconds: 600.0, ..attack }.count_failures(1_000), 0);
}
