//! The `simulate` command.

use std::process::{Command, Output};

fn run_simulate(arguments: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_nilvara")).arg("simulate").args(arguments.split(' ')).output().unwrap()
}

#[test]
fn a_seed_replays_exactly_in_another_process_and_on_any_number_of_threads() {
    for attack in ["balance", "equivocate", "bounce"] {
        let [first, second, other] = ["1 --jobs 1", "1 --jobs 2", "3"].map(|seed| {
            let attacker = format!("--attacker-share 0.25 --attack {attack} --risk-bound 1e-3");
            let output = run_simulate(&format!("--nodes 5 --blocks 12 --seeds 2 {attacker} --json --seed {seed}"));
            serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
        });
        assert_eq!(first, second);
        assert_ne!(first["transcript_hash"], other["transcript_hash"]);
        assert!(first["final_block_count"].as_u64() >= Some(24) && first["confirmed_block_count"].as_u64() > Some(0));
        assert!(first["conflict_count"] == 0 && first["reverted_confirmation_count"] == 0, "{first}");
        for field in ["longest_stall_seconds", "attacker_block_share", "attacker_weight_share"] {
            assert!(first[field].is_f64(), "{field} is {}", first[field]);
        }
    }
}

#[test]
fn invalid_options_are_refused_with_their_cause() {
    for (arguments, cause) in [
        ("--nodes 0", "--nodes is 0"),
        ("--nodes 0 --attacker-share 0.2 --attack silent", "--nodes is 0"),
        ("--attacker-share 1.5 --attack silent", "--attacker-share is 1.5"),
        ("--attacker-share 0.2 --attack silent --attacker-keys 0", "--attacker-keys is 0"),
        ("--attacker-share 0.2 --attack flood", "expected one of silent"),
        ("--risk-bound 2", "risk_bound is 2"),
        ("--parameter epoch_length=0", "epoch_length is 0"),
        ("--tick 0s", "--tick is 0"),
    ] {
        let output = run_simulate(arguments);
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains(cause), "{arguments}: {message}");
    }
}
