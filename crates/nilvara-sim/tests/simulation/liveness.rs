//! The strategies of `journal/liveness-check.md` that stall or censor once their rule is removed.

use std::time::Duration;

use nilvara_sim::{Report, SimulationOptions, attack::liveness::LivenessAttack, run_simulation};
use nilvara_types::Profile;

fn create_options(attack: LivenessAttack, key_count: usize, seconds: u64, faults: &[&str]) -> SimulationOptions {
    SimulationOptions {
        attacker: Some(attack.to_options(0.25)),
        attacker_key_count: key_count,
        max_duration: Duration::from_secs(seconds),
        tick: Duration::from_millis(50),
        faults: faults.iter().map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 7, u64::MAX, 1)
    }
}

fn run_within_limits(options: &SimulationOptions) -> Report {
    let report = run_simulation(options).unwrap();
    let waits = [report.longest_stall_outside_faults_seconds, report.longest_censorship_seconds];
    let counts = [report.conflict_count, report.honest_penalty_count, report.halt_count];
    assert!(waits.iter().all(|seconds| *seconds <= 60.0) && counts == [0; 3], "{report:?}");
    report
}

#[test]
fn a_restarted_node_gets_its_reports() {
    for (attack, key_count) in [
        (LivenessAttack::ReportReordering, 16),
        (LivenessAttack::RequestFlood, 2_100),
        (LivenessAttack::NonceCopy, 1_100),
    ] {
        let report = run_within_limits(&create_options(attack, key_count, 40, &["15s restart 0"]));
        assert!(report.attacker_counters["report_requests"] > key_count as u64 / 2, "{attack:?}: {report:?}");
        assert!(report.longest_recovery_seconds <= 15.0, "{attack:?}: {report:?}");
    }
}
