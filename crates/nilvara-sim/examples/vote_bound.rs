//! Measures the failure rates of the vote margin and of A_k, and prints one JSON object per line.
//!
//! `scripts/plot_vote_bound.py` plots the output.

use anyhow::Result;
use clap::Parser;
use nilvara_risk::{compute_ak_bound, tune_thetas};
use nilvara_sim::vote_bound::{AkBalancing, Diversion, Experiment, HiddenFork};
use nilvara_types::{Parameters, Profile};
use serde_json::json;

/// The search for the best diversion uses this fraction of the trials for each candidate.
const SEARCH_DIVISOR: u64 = 16;

#[derive(Parser)]
struct Options {
    /// Trials per point. The cheap `k51` profile gets ten times as many at 25%.
    #[arg(long, default_value_t = 40_000)]
    trials: u64,
    /// 0 uses all cores.
    #[arg(long, default_value_t = 0)]
    jobs: usize,
}

fn create_parameters(profile: Profile, risk_bound: f64) -> Parameters {
    let mut parameters = Parameters { risk_bound, ..profile.to_parameters() };
    if parameters != profile.to_parameters() {
        tune_thetas(&mut parameters);
    }
    parameters
}

/// Tries diversions of up to one delay bound and one hold-out.
fn find_best_attack(parameters: &Parameters, options: &Options) -> Result<HiddenFork> {
    let diversions =
        [0.5, 1.0, 1.5, 2.0, 4.0].map(|seconds| [(Diversion::Parent, seconds), (Diversion::Rival, seconds)]);
    let mut candidates = Vec::new();
    for (diversion, seconds) in diversions.into_iter().flatten().chain([(Diversion::Parent, 0.0)]) {
        let attack = HiddenFork::new(parameters.clone(), diversion, seconds);
        candidates
            .push((attack.measure_failures(options.trials / SEARCH_DIVISOR, options.jobs)?.weighted_rate, attack));
    }
    Ok(candidates.into_iter().max_by(|left, right| left.0.total_cmp(&right.0)).expect("there are candidates").1)
}

fn print_margin_row(series: &str, profile: Profile, attack: &HiddenFork, trials: u64, jobs: usize) -> Result<()> {
    let row = json!({
        "series": series,
        "profile": profile.to_string(),
        "bound": attack.parameters.risk_bound,
        "attacker_share": attack.attacker_share,
        "delay_seconds": attack.delay_seconds,
        "diversion": attack.diversion,
        "diversion_seconds": attack.diversion_seconds,
        "result": attack.measure_failures(trials, jobs)?,
    });
    println!("{row}");
    Ok(())
}

fn print_ak_row(series: &str, attack: AkBalancing, options: &Options) -> Result<()> {
    let AkBalancing { votes_per_block, block_interval_seconds, delay_seconds, attacker_share } = attack;
    let row = json!({
        "series": series,
        "profile": "ak",
        "bound": compute_ak_bound(votes_per_block as u32, block_interval_seconds, delay_seconds, attacker_share),
        "attacker_share": attacker_share,
        "delay_seconds": delay_seconds,
        "block_interval_seconds": block_interval_seconds,
        "result": attack.measure_failures(25 * options.trials, options.jobs)?,
    });
    println!("{row}");
    Ok(())
}

fn main() -> Result<()> {
    let options = Options::parse();
    let Options { trials, jobs } = options;
    let (shares, delays) = ([0.25, 0.26, 0.27, 0.28, 0.3, 0.33, 0.36, 0.4], [2.0, 2.2, 2.4, 2.7, 3.0, 4.0, 5.0]);
    for profile in Profile::ALL {
        for risk_bound in [1e-1, 1e-2, 1e-3, 1e-4] {
            let attack = find_best_attack(&create_parameters(profile, risk_bound), &options)?;
            print_margin_row("bound", profile, &attack, trials * if profile == Profile::K51 { 10 } else { 1 }, jobs)?;
            if attack.parameters != profile.to_parameters() {
                continue;
            }
            for attacker_share in shares {
                print_margin_row("share", profile, &HiddenFork { attacker_share, ..attack.clone() }, trials / 8, jobs)?;
            }
            for delay_seconds in delays {
                print_margin_row("delay", profile, &HiddenFork { delay_seconds, ..attack.clone() }, trials / 8, jobs)?;
            }
            let uncounted = HiddenFork::new(attack.parameters, Diversion::Uncounted, 2.0);
            print_margin_row("uncounted", profile, &uncounted, trials / 8, jobs)?;
        }
    }
    let ak =
        AkBalancing { votes_per_block: 51, block_interval_seconds: 15.0, delay_seconds: 2.0, attacker_share: 0.25 };
    for block_interval_seconds in [15.0, 30.0, 60.0, 100.0, 600.0] {
        print_ak_row("bound", AkBalancing { block_interval_seconds, ..ak }, &options)?;
    }
    for attacker_share in shares {
        print_ak_row("share", AkBalancing { attacker_share, ..ak }, &options)?;
    }
    delays
        .into_iter()
        .try_for_each(|delay_seconds| print_ak_row("delay", AkBalancing { delay_seconds, ..ak }, &options))
}
