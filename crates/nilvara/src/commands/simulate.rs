//! `nilvara simulate`.

use std::time::Duration;

use anyhow::Result;
use nilvara_sim::{
    AttackerOptions, ConfirmationRule, DelayMode, NetworkModel, ScheduledFault, SimulationOptions, Variant,
    attack::{AttackKind, DEFAULT_KEY_COUNT},
    parse_variant, run_seeds,
};
use nilvara_testbed::{Assignment, override_parameters};
use nilvara_types::Profile;
use nilvara_types::parse_duration;

use crate::output::{Output, format_fields};

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of nodes, including the attacker.
    #[arg(long, value_name = "N", default_value_t = 16)]
    nodes: usize,
    /// Adds this many nodes that only forward messages, to get the delays of a larger network at no cost.
    #[arg(long, value_name = "N", default_value_t = 0)]
    relays: u16,
    /// This many honest nodes, from index 0, have no founding weight.
    #[arg(long, value_name = "N", default_value_t = 0)]
    non_founders: usize,
    /// Ends a run once every honest node has this many final blocks. Without it and --duration, 100.
    #[arg(long, value_name = "B")]
    blocks: Option<u64>,
    /// Ends a run at this simulated time.
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// Ends a run once a node has finalized nothing for this long after the last fault.
    #[arg(long, value_parser = parse_duration, default_value = "15m")]
    stall_timeout: Duration,
    /// The same seed and options give the same run.
    #[arg(long, value_name = "S", default_value_t = 0)]
    seed: u64,
    /// Runs this many consecutive seeds, and reports their sums and maxima.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    seeds: u64,
    /// The number of seeds that run at once. 0 uses all cores.
    #[arg(long, value_name = "N", default_value_t = 0)]
    jobs: u8,
    /// fast, one-block or k51.
    #[arg(long, default_value_t)]
    profile: Profile,
    /// Overrides the risk bound per block, and retunes vote_theta.
    #[arg(long, value_name = "E")]
    risk_bound: Option<f64>,
    /// Overrides a genesis parameter, such as `epoch_length=200`. Repeatable.
    #[arg(long = "parameter", value_name = "NAME=VALUE")]
    parameter_overrides: Vec<Assignment>,
    /// The share of the puzzle rate and founding weight of the last node, which runs --attack.
    #[arg(long, requires = "attack")]
    attacker_share: Option<f64>,
    /// silent, private-fork, withhold, balance, equivocate, bounce, censor, cold-block or combined.
    #[arg(long, requires = "attacker_share")]
    attack: Option<AttackKind>,
    /// Divides the attacker's share equally among this many keys.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_KEY_COUNT, requires = "attack")]
    attacker_keys: usize,
    /// Gives the attacker the key of every signer except node 0. equivocate then commits two histories, and private-fork
    /// feeds node 0 a secret history during a partition.
    #[arg(long, requires = "attack")]
    stolen_keys: bool,
    /// The network model.
    #[arg(long, value_enum, default_value = "messages")]
    network: NetworkModel,
    /// Who sets the delay of each message. The default is chosen, or ordinary with --network links.
    #[arg(long, value_enum)]
    delays: Option<DelayMode>,
    /// Transfers per second.
    #[arg(long, default_value_t = 4_000)]
    rate: u32,
    /// The bandwidth of each node, each way, in Mbit/s.
    #[arg(long, default_value_t = 1_000)]
    bandwidth: u32,
    /// A time and a fault: `20s partition 0-3 4-7`, `20s delay 5s`, `80s heal`, `20s load 12000`, `20s crash 0,2`,
    /// `20s payload-delay 2s`, `20s backup 0`, `40s restart 0 [current|old|empty]`, `20s miner 0 10x`,
    /// `0s ledger-time 4ms [0-3]` (per 1,000 transfers), `20s bandwidth 25Mbit [0-3]`, `20s loss 1% [0-3]` or
    /// `20s clock 0 -5m`. Repeatable.
    #[arg(long = "fault", value_name = "FAULT")]
    faults: Vec<ScheduledFault>,
    /// Repeats the faults with this period.
    #[arg(long, value_parser = parse_duration, requires = "faults")]
    fault_period: Option<Duration>,
    /// The resolution of the simulated clock. The default is 25ms, or 5ms with --network links.
    #[arg(long, value_parser = parse_duration)]
    tick: Option<Duration>,
    /// Changes or removes one rule at every node: ticket-ranks, early-mining, no-backoff,
    /// no-echoes, no-vote-expiry or no-vote-bound.
    #[arg(long, value_parser = parse_variant)]
    variant: Option<Variant>,
    /// What every node waits for: delay_bound, vote_bound or certificate.
    #[arg(long, default_value_t)]
    finality_level: nilvara_types::FinalityLevel,
    /// The rule whose confirmations are counted and checked.
    #[arg(long, value_enum, default_value = "margin")]
    rule: ConfirmationRule,
    /// Logs to standard error. debug shows one node's status per second, and trace every effect except votes.
    #[arg(long, default_value = "warn")]
    log_level: tracing::Level,
    #[command(flatten)]
    output: Output,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let logger = tracing_subscriber::fmt().with_max_level(arguments.log_level).with_writer(std::io::stderr);
    logger.without_time().with_target(false).with_ansi(false).init();
    let block_count = arguments.blocks.unwrap_or(if arguments.duration.is_some() { u64::MAX } else { 100 });
    let defaults = SimulationOptions::new(arguments.profile, arguments.nodes, block_count, arguments.seed);
    let mut overrides = arguments.parameter_overrides;
    if let Some(risk_bound) = arguments.risk_bound {
        overrides.push(format!("risk_bound={risk_bound:?}").parse().map_err(anyhow::Error::msg)?);
    }
    let options = SimulationOptions {
        parameters: override_parameters(defaults.parameters.clone(), &overrides)?,
        relay_count: arguments.relays,
        max_duration: arguments.duration.unwrap_or(Duration::MAX),
        stall_timeout: arguments.stall_timeout,
        attacker: match arguments.attack.zip(arguments.attacker_share) {
            Some((attack, share)) if arguments.stolen_keys => Some(AttackerOptions::with_stolen_keys(attack, share)?),
            attacker => attacker.map(|(attack, share)| AttackerOptions::new(attack, share)),
        },
        attacker_key_count: arguments.attacker_keys,
        network: arguments.network,
        delay_mode: arguments.delays.unwrap_or(match arguments.network {
            NetworkModel::Messages => DelayMode::Chosen,
            NetworkModel::Links => DelayMode::Ordinary,
        }),
        transfer_rate: arguments.rate,
        bandwidth: arguments.bandwidth,
        faults: arguments.faults,
        fault_period: arguments.fault_period,
        tick: arguments.tick.unwrap_or(arguments.network.get_default_tick()),
        variant: arguments.variant,
        finality_level: arguments.finality_level,
        rule: arguments.rule,
        non_founder_count: arguments.non_founders,
        ..defaults
    };
    let report = run_seeds(&options, arguments.seeds, arguments.jobs.into())?;
    let object = serde_json::to_value(&report)?;
    let fields = object.as_object().into_iter().flatten().map(|(name, value)| (name.as_str(), value.to_string()));
    arguments.output.print_result(&report, &format_fields(&Vec::from_iter(fields)))
}
