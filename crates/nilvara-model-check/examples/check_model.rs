//! Checks one model, and exits with 0 only if it is safe.
//!
//! `cargo run --release -p nilvara-model-check --example check_model -- --fan-out 3,1,1,1`

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use nilvara_model_check::{ModelConfig, Outcome, check_model};

fn main() -> Result<ExitCode, String> {
    let started_at = Instant::now();
    let report = check_model(&ModelConfig::parse()).map_err(|error| error.to_string())?;
    let verdict = match &report.outcome {
        Outcome::Safe => "safe".to_owned(),
        Outcome::Incomplete => "incomplete".to_owned(),
        Outcome::Conflict(trace) => {
            trace.iter().for_each(|(signer_index, action)| println!("signer {signer_index}: {action:?}"));
            format!("conflict after {} steps", trace.len())
        }
    };
    let (state_count, height, elapsed) = (report.state_count, report.max_final_height, started_at.elapsed());
    println!("{verdict}: {state_count} states, highest final block {height}, {elapsed:.1?}");
    Ok(if report.outcome == Outcome::Safe { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
