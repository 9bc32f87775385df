//! `nilvara risk`.

use std::time::Duration;

use anyhow::{Result, ensure};
use nilvara_risk::{
    MIN_VOTE_RISK, NetworkConditions, SignerSample, VoteBound, check_parameter_ranges, check_vote_bound,
    compute_ak_bound, compute_daily_risk, estimate_latency, tune_theta,
};
use nilvara_types::{Parameters, Profile, compute_default_epoch_length};
use serde_json::{Value, json};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Rule {
    /// Keller and Böhme's A_k, which decides after k votes. For comparison only.
    Ak,
    /// The vote bound: the probability that an attacker alone mined the votes on a final block.
    Margin,
    /// The attacker's share of the signer weight.
    Signer,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "margin")]
    rule: Rule,
    /// Supplies every parameter that no option sets: fast, one-block or k51.
    #[arg(long, value_name = "NAME", default_value_t)]
    profile: Profile,
    /// The number of votes in a block's quorum.
    #[arg(long, value_name = "K")]
    votes_per_block: Option<u32>,
    /// The target time for K votes, such as 15s.
    #[arg(long, value_name = "T", value_parser = parse_milliseconds)]
    block_interval: Option<u64>,
    /// The longest delay between honest nodes, such as 2s.
    #[arg(long, value_name = "D", value_parser = parse_milliseconds)]
    delay_bound: Option<u64>,
    /// The attacker's share of the puzzle rate, such as 0.25.
    #[arg(long, value_name = "S", value_parser = parse_share, allow_negative_numbers = true)]
    attacker_share: Option<f64>,
    /// The failure probability per block that finality requires.
    #[arg(long, value_name = "E")]
    risk_bound: Option<f64>,
    /// The one-way delay for the margin rule's latency estimate. Default: an eighth of the delay bound.
    #[arg(long, value_name = "D", value_parser = parse_milliseconds)]
    actual_delay: Option<u64>,
    /// Heights per epoch, for the signer rule. Default: about one hour of blocks.
    #[arg(long, value_name = "N")]
    epoch_length: Option<u64>,
    /// Epochs per signer window.
    #[arg(long, value_name = "N")]
    window_epochs: Option<u64>,
    /// The share of the honest work that earns no signer weight.
    #[arg(long, value_name = "S", default_value = "0", value_parser = parse_share)]
    loss: f64,
    /// Prints one JSON object.
    #[arg(long)]
    json: bool,
}

fn parse_milliseconds(text: &str) -> Result<u64> {
    let duration = nilvara_types::parse_duration(text)?;
    ensure!(duration.subsec_nanos().is_multiple_of(1_000_000), "expected whole milliseconds");
    Ok(duration.as_millis().try_into()?)
}

fn parse_share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    ensure!((0.0..1.0).contains(&share), "expected at least 0 and below 1");
    Ok(share)
}

fn to_seconds(milliseconds: u64) -> f64 {
    Duration::from_millis(milliseconds).as_secs_f64()
}

/// A result as text and as JSON.
struct Report {
    text: String,
    fields: Value,
}

impl Report {
    /// Starts a report with `failure_bound`, which applies once per `period` of `period_seconds`.
    fn new(failure_bound: f64, period: &str, period_seconds: f64, details: &str, mut fields: Value) -> Self {
        let daily_bound = compute_daily_risk(failure_bound, period_seconds);
        fields["failure_bound"] = failure_bound.into();
        fields["failure_bound_per_day"] = daily_bound.into();
        let text = format!("failure bound: {failure_bound:.3e} per {period}, {daily_bound:.3e} per day\n{details}");
        Self { text, fields }
    }
}

fn report_ak(parameters: &Parameters) -> Result<Report> {
    // A_k has no signers, and is also defined without an attacker or a delay.
    let Parameters { attacker_share, delay_bound_ms, .. } = Profile::default().to_parameters();
    check_parameter_ranges(&Parameters { attacker_share, delay_bound_ms, ..parameters.clone() })?;
    let (interval, delay_bound) = (to_seconds(parameters.block_interval_ms), to_seconds(parameters.delay_bound_ms));
    let bound = compute_ak_bound(parameters.votes_per_block, interval, delay_bound, parameters.attacker_share);
    let vote_count = parameters.get_vote_rate() * delay_bound;
    let details = format!("votes per delay bound: {vote_count:.2} (A_k needs far fewer than 1)");
    Ok(Report::new(bound, "block", interval, &details, json!({ "rule": "ak", "votes_per_delay_bound": vote_count })))
}

fn report_margin(parameters: &Parameters, profile: &Parameters, actual_delay_ms: Option<u64>) -> Result<Report> {
    check_parameter_ranges(parameters)?;
    let mut parameters = parameters.clone();
    // As in `genesis`, a profile keeps its own value unless an input of the tuning differs.
    let Parameters { epoch_length, window_epochs, .. } = *profile;
    if (Parameters { epoch_length, window_epochs, ..parameters.clone() }) != *profile {
        tune_theta(&mut parameters);
    }
    check_vote_bound(&parameters)?;
    let Parameters { vote_theta, risk_bound, delay_bound_ms, .. } = parameters;
    let mut conditions = NetworkConditions::from_parameters(&parameters);
    if let Some(delay_ms) = actual_delay_ms {
        ensure!(delay_ms <= delay_bound_ms, "--actual-delay is {delay_ms} ms, above the {delay_bound_ms} ms bound");
        conditions.delay_seconds = to_seconds(delay_ms);
    }
    let estimate = estimate_latency(&parameters, conditions);
    let silent_conditions = NetworkConditions { silent_share: parameters.attacker_share, ..conditions };
    let silent_seconds = estimate_latency(&parameters, silent_conditions).confirmation_seconds;
    let interval = to_seconds(parameters.block_interval_ms);
    let strictest_bound = MIN_VOTE_RISK;
    let min_rate_share = VoteBound::new(&parameters).get_min_rate_share();
    let strictest_daily_bound = compute_daily_risk(strictest_bound, interval);
    let strictest_seconds =
        estimate_latency(&Parameters { risk_bound: strictest_bound, ..parameters }, conditions).confirmation_seconds;
    let details = format!(
        "vote_theta: {vote_theta}, at which finality needs {:.0}% of the reference hash rate\n\
         expected at an actual delay of {} s:\n  \
         required support: {:.0} votes\n  \
         prepared to final: {:.1} s, or {silent_seconds:.1} s with a silent attacker\n  \
         submit to final: {:.1} s, or {:.1} s for a transfer that just misses a block\n  \
         prepared to a bound of {strictest_bound:e} ({strictest_daily_bound:.1e} per day): {strictest_seconds:.1} s",
        min_rate_share * 100.0,
        conditions.delay_seconds,
        estimate.required_support,
        estimate.confirmation_seconds,
        estimate.median_finality_seconds,
        estimate.longest_finality_seconds,
    );
    let fields = json!({
        "rule": "margin",
        "vote_theta": vote_theta,
        "min_hash_rate_share": min_rate_share,
        "actual_delay_seconds": conditions.delay_seconds,
        "required_support": estimate.required_support,
        "confirmation_seconds": estimate.confirmation_seconds,
        "silent_attacker_confirmation_seconds": silent_seconds,
        "median_finality_seconds": estimate.median_finality_seconds,
        "longest_finality_seconds": estimate.longest_finality_seconds,
        "strictest_bound": strictest_bound,
        "strictest_bound_seconds": strictest_seconds,
    });
    Ok(Report::new(risk_bound, "block", interval, &details, fields))
}

fn report_signer(parameters: &Parameters, loss: f64) -> Result<Report> {
    check_parameter_ranges(parameters)?;
    let window = SignerSample::from_full_window(parameters);
    let vote_count: u64 = window.vote_counts.iter().sum();
    let lost_weight = (window.table_weight as f64 * (1.0 - parameters.attacker_share) * loss) as u64;
    let sample = SignerSample { table_weight: window.table_weight - lost_weight, ..window };
    let bound = sample.compute_risk(parameters).to_probability();
    let meets_risk_bound = bound <= parameters.risk_bound;
    let verdict = if meets_risk_bound { "meets" } else { "does not meet" };
    let details = format!("a window of {vote_count} votes {verdict} the risk bound of {:e}", parameters.risk_bound);
    let fields = json!({ "rule": "signer", "window_vote_count": vote_count, "meets_risk_bound": meets_risk_bound });
    let epoch_seconds = parameters.epoch_length as f64 * to_seconds(parameters.block_interval_ms);
    Ok(Report::new(bound, "epoch", epoch_seconds, &details, fields))
}

pub fn run(arguments: Arguments) -> Result<()> {
    let profile = arguments.profile.to_parameters();
    let block_interval_ms = arguments.block_interval.unwrap_or(profile.block_interval_ms);
    let parameters = Parameters {
        votes_per_block: arguments.votes_per_block.unwrap_or(profile.votes_per_block),
        block_interval_ms,
        delay_bound_ms: arguments.delay_bound.unwrap_or(profile.delay_bound_ms),
        attacker_share: arguments.attacker_share.unwrap_or(profile.attacker_share),
        risk_bound: arguments.risk_bound.unwrap_or(profile.risk_bound),
        epoch_length: arguments.epoch_length.unwrap_or(compute_default_epoch_length(block_interval_ms)),
        window_epochs: arguments.window_epochs.unwrap_or(profile.window_epochs),
        ..profile.clone()
    };
    let report = match arguments.rule {
        Rule::Ak => report_ak(&parameters),
        Rule::Margin => report_margin(&parameters, &profile, arguments.actual_delay),
        Rule::Signer => report_signer(&parameters, arguments.loss),
    }?;
    if arguments.json {
        println!("{}", report.fields);
    } else {
        println!(
            "{} votes per {} s block, delay bound {} s, attacker share {}\n{}",
            parameters.votes_per_block,
            to_seconds(block_interval_ms),
            to_seconds(parameters.delay_bound_ms),
            parameters.attacker_share,
            report.text
        );
    }
    Ok(())
}
