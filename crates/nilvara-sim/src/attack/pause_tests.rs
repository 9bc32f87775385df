//! Recovery from a long stall through which the attacker has mined. See `journal/pause-mining.md`.

use nilvara_types::Profile;

use super::{hoard::BlockRelease, *};
use crate::{AttackerFactory, AttackerOptions, DelayMode, Report, SimulationOptions, run_simulation};

fn create_block_plan(block_release: BlockRelease, interval_seconds: u64) -> HoardPlan {
    HoardPlan {
        base_attack: AttackKind::Silent,
        max_block_count: usize::MAX,
        quorums_per_block: 1,
        block_release,
        block_release_interval: Duration::from_secs(interval_seconds),
        votes_per_second: 0,
    }
}

fn create_options(heal_second: u64, delay_mode: DelayMode) -> SimulationOptions {
    let faults = ["20s partition 0-1", &format!("{heal_second}s heal")];
    SimulationOptions {
        delay_mode,
        max_duration: Duration::from_secs(heal_second + 130),
        faults: faults.map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 5, u64::MAX, 1)
    }
}

fn assert_recovery(mut options: SimulationOptions, plan: HoardPlan, max_seconds: u64) -> Report {
    let factory: AttackerFactory = Arc::new(move |setup, now, _| {
        let participant = Participant::new(setup, now).unwrap();
        Box::new(AttackEngine { strategy: Box::new(Hoard::new(plan, &participant, &None)), participant })
    });
    options.attacker = Some(AttackerOptions { share: 0.25, factory });
    let report = run_simulation(&options).unwrap();
    assert!(report.longest_recovery_seconds < max_seconds as f64, "{report:?}");
    assert!(report.conflict_count == 0 && report.reverted_confirmation_count == 0, "{report:?}");
    report
}

#[test]
fn finality_resumes_although_a_branch_from_a_pause_arrives_in_batches() {
    let plan = create_block_plan(BlockRelease::Batch(32), 6);
    let report = assert_recovery(create_options(3_620, DelayMode::Ordinary), plan, 40);
    assert!(report.attacker_counters["released_blocks"] > 64, "{report:?}");
}

#[test]
fn finality_resumes_although_a_branch_from_a_pause_stays_ahead_of_the_tip() {
    let mut options = SimulationOptions { seed: 3, ..create_options(1_500, DelayMode::Chosen) };
    options.parameters.stall_heights = 48;
    let report = assert_recovery(options, create_block_plan(BlockRelease::Lead(6), 4), 75);
    assert!(report.attacker_counters["released_blocks"] > 6, "{report:?}");
}

#[test]
fn finality_resumes_although_votes_from_a_pause_keep_arriving() {
    let plan = HoardPlan { max_block_count: 0, votes_per_second: 3_500, ..create_block_plan(BlockRelease::Lead(0), 1) };
    let report = assert_recovery(create_options(3_620, DelayMode::Ordinary), plan, 40);
    assert!(report.attacker_counters["hoarded_votes"] > 300_000, "{report:?}");
}

#[test]
fn backlog_becomes_final_although_the_attacker_has_mined_while_attestations_were_lost() {
    let faults = ["20s drop-attestations", "1200s heal"].map(|fault| fault.parse().unwrap()).into();
    let options = SimulationOptions { faults, ..create_options(1_190, DelayMode::Ordinary) };
    let report = assert_recovery(options, create_block_plan(BlockRelease::Batch(1_000), 1), 60);
    assert!(report.attacker_counters["released_blocks"] > 64 && report.final_transfer_count > 2_000_000, "{report:?}");
    assert!(report.attacker_weight_share.to_ratio() < 0.27, "{report:?}");
}

#[test]
fn finality_resumes_although_the_attacker_has_mined_while_all_nodes_were_down() {
    let faults = ["20s crash 0-3", "3620s restart 0-3"].map(|fault| fault.parse().unwrap()).into();
    let options = SimulationOptions { faults, ..create_options(3_620, DelayMode::Ordinary) };
    let plan =
        HoardPlan { max_block_count: 4, votes_per_second: 100_000, ..create_block_plan(BlockRelease::Batch(4), 1) };
    let report = assert_recovery(SimulationOptions { attacker_key_count: 100, ..options }, plan, 60);
    assert!(report.attacker_counters["hoarded_votes"] > 400_000, "{report:?}");
}
