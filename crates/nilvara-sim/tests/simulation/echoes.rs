//! The latency that echo anchors save.

use std::time::Duration;

use nilvara_sim::{AttackerOptions, DelayMode, SimulationOptions, Variant, attack::AttackKind, run_seeds};
use nilvara_types::{FinalityLevel, Profile};

#[test]
fn echoes_save_over_one_delay_while_a_quarter_of_the_miners_is_silent() {
    let [with_echoes, without_echoes] = [None, Some(Variant::NoEchoes)].map(|variant| {
        let options = SimulationOptions {
            attacker: Some(AttackerOptions::new(AttackKind::Silent, 0.25)),
            delay_mode: DelayMode::Ordinary,
            faults: vec!["0s delay 400ms".parse().unwrap(), "15s load 100".parse().unwrap()],
            transfer_rate: 0,
            finality_level: FinalityLevel::VoteBound,
            variant,
            max_duration: Duration::from_secs(50),
            ..SimulationOptions::new(Profile::Fast, 11, u64::MAX, 0)
        };
        run_seeds(&options, 1, 1).unwrap().latencies.compute_quantile(0.5)
    });
    assert!(with_echoes + 0.5 < without_echoes, "the medians are {with_echoes} and {without_echoes} s");
}
