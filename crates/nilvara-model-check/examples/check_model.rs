//! Checks one model, and exits with 0 only if it is safe.
//!
//! `cargo run --release -p nilvara-model-check --example check_model -- --height-counts 3,4 --epoch-length 2`

use std::{process::ExitCode, time::Instant};

use clap::Parser;
use nilvara_model_check::{ModelConfig, Outcome, Report, check_model};

fn main() -> Result<ExitCode, String> {
    let started_at = Instant::now();
    let report = check_model(&ModelConfig::parse()).map_err(|error| error.to_string())?;
    let verdict = match &report.outcome {
        Outcome::Safe => "safe".to_owned(),
        Outcome::Incomplete => "incomplete".to_owned(),
        Outcome::Vacuous => "vacuous".to_owned(),
        Outcome::Conflict(trace) => {
            trace.iter().for_each(|step| println!("{step}"));
            format!("conflict after {} steps", trace.len())
        }
    };
    let Report { signer_state_count, automaton_state_count, network_state_count, .. } = report;
    println!(
        "{verdict}: {signer_state_count} signer states, reduced to {automaton_state_count}; \
         {network_state_count} network states; {:.1?}",
        started_at.elapsed()
    );
    Ok(if report.outcome == Outcome::Safe { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
