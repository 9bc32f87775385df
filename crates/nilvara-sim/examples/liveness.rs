//! Runs one strategy of `journal/liveness-check.md`, and prints the report as JSON.

use std::time::Duration;

use clap::Parser;
use nilvara_sim::{
    DelayMode, NetworkModel, ScheduledFault, SimulationOptions, Variant, attack::liveness::LivenessAttack,
    parse_variant, run_seeds,
};
use nilvara_types::Profile;

/// The options mean what they do in `nilvara simulate`.
#[derive(Parser)]
struct Arguments {
    attack: LivenessAttack,
    #[arg(long, default_value = "fast")]
    profile: Profile,
    #[arg(long, default_value = "messages")]
    network: NetworkModel,
    #[arg(long, value_parser = parse_variant)]
    variant: Option<Variant>,
    #[arg(long, default_value_t = 4_000)]
    rate: u32,
    #[arg(long, default_value_t = 13)]
    nodes: usize,
    #[arg(long, default_value_t = 0)]
    relays: u16,
    #[arg(long, default_value_t = 0.25)]
    attacker_share: f64,
    #[arg(long, default_value_t = 100)]
    attacker_keys: usize,
    #[arg(long, default_value = "chosen")]
    delays: DelayMode,
    #[arg(long, default_value = "10m", value_parser = nilvara_types::parse_duration)]
    duration: Duration,
    #[arg(long, default_value = "50ms", value_parser = nilvara_types::parse_duration)]
    tick: Duration,
    #[arg(long)]
    fault: Vec<ScheduledFault>,
    #[arg(long, value_parser = nilvara_types::parse_duration)]
    fault_period: Option<Duration>,
    #[arg(long, default_value_t = 3_600)]
    epoch_length: u64,
    #[arg(long, default_value_t = 1)]
    vote_work: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut options = SimulationOptions {
        attacker: Some(arguments.attack.to_options(arguments.attacker_share)),
        attacker_key_count: arguments.attacker_keys,
        relay_count: arguments.relays,
        delay_mode: arguments.delays,
        max_duration: arguments.duration,
        tick: arguments.tick,
        faults: arguments.fault,
        fault_period: arguments.fault_period,
        variant: arguments.variant,
        network: arguments.network,
        transfer_rate: arguments.rate,
        ..SimulationOptions::new(arguments.profile, arguments.nodes, u64::MAX, arguments.seed)
    };
    options.parameters.epoch_length = arguments.epoch_length;
    options.parameters.initial_vote_work = arguments.vote_work;
    println!("{}", serde_json::to_string(&run_seeds(&options, arguments.seeds, 0)?)?);
    Ok(())
}
