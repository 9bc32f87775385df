//! The fault suite. Each scenario runs on a new devnet under load, and its client history is then checked.

mod clock;
mod damage;
mod disks;
mod harness;
mod operations;
mod parameters;
mod payers;
mod queries;
mod random;
mod recovery;
mod scenarios;
mod storage;
mod upgrade;

use std::{
    fmt,
    fs::{self, File},
    io::BufReader,
    path::{Path, PathBuf},
    sync::atomic::Ordering,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use harness::Harness;
use nilvara_history::{CheckOptions, Verdict, check_history};
use scenarios::Scenario;
use serde::Serialize;

use crate::{Assignment, Devnet, DevnetOptions, LoadOptions, LoadReport, run_load};

const HISTORY_FILE: &str = "history.jsonl";
/// A node keeps most of its weight in an outage of a minute.
const OPERATION_PARAMETERS: [&str; 2] = ["epoch_length=40", "snapshot_interval=10"];
const SHORT_EPOCH_PARAMETERS: [&str; 3] = ["epoch_length=20", "window_epochs=6", "snapshot_interval=10"];
/// A scenario stops its load long before this.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(3 * 3_600);
/// The backlog must be gone this long after the last submission. Finality that resumes but cannot keep up fails here.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(30);
/// The kinds of history evidence that every scenario must produce.
const REQUIRED_EVIDENCE: [&str; 5] =
    ["decided_double_spends", "replayed_rejections", "compared_accounts", "outcomes_from_several_nodes", "resends"];
/// The same for a load with account workers.
const REQUIRED_ACCOUNT_EVIDENCE: [&str; 12] = [
    "netted_legs",
    "settled_trades",
    "posted_holds",
    "voided_instructions",
    "expired_payments",
    "decided_lookups",
    "multiple_signatures",
    "replaced_policies",
    "positive_reserves",
    "positive_supplies",
    "decided_cancellations",
    "decided_withdrawals",
];
const DEFAULT_ACCOUNT_WORKER_COUNT: usize = 16;

#[derive(Clone, Debug, clap::Args)]
pub struct SuiteOptions {
    /// The number of node processes, at least 4. Some scenarios raise it to the 5, 6 or 13 that they need.
    #[arg(long = "nodes", value_name = "N", default_value_t = 8)]
    node_count: usize,
    /// Transfers per second, at least 100.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    rate: u32,
    /// Determines the keys, the workload, the affected nodes and the fault times.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The scenarios to run, separated by commas. The default is all of them, with the upgrades only if --release-binary is given.
    #[arg(long = "scenario", value_name = "NAME", value_delimiter = ',', num_args = 1..)]
    scenarios: Vec<Scenario>,
    /// Holds one subdirectory per scenario, which is kept only if the scenario fails.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    data_directory: PathBuf,
    /// Runs the nodes with another build of `nilvara`, which must have the same formats.
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
    /// The build from which the upgrade scenarios start: a release with block version 3, or any for random-storage-upgrade.
    #[arg(long, value_name = "FILE")]
    release_binary: Option<PathBuf>,
    /// Passes `--account-workers N` to the load. Default: 16 in the scenario account-operations, and 0 in the others.
    #[arg(long = "account-workers", value_name = "N")]
    account_worker_count: Option<usize>,
    /// States that a kill can be a power loss, as under `nilvara-replay`.
    #[arg(long = "power-losses")]
    has_power_losses: bool,
}

#[derive(Debug, Serialize)]
pub struct ScenarioReport {
    scenario: Scenario,
    /// Empty if the scenario passed.
    pub failures: Vec<String>,
    recovery_seconds: Vec<f64>,
    /// The machine's one-minute load average when the faults ended. `None` without `/proc`.
    load_average: Option<f64>,
    load: Option<LoadReport>,
    history: Option<nilvara_history::Report>,
    kept_directory: Option<PathBuf>,
}

/// Runs the scenarios in order on nodes that run `binary`, and passes each result to `handle_report`.
pub async fn run_fault_suite(
    binary: &Path,
    options: &SuiteOptions,
    mut handle_report: impl FnMut(ScenarioReport),
) -> Result<()> {
    ensure!(options.node_count >= 4, "--nodes is {}, expected at least 4", options.node_count);
    let (parent, binary) = (&options.data_directory, options.node_binary.as_deref().unwrap_or(binary));
    let is_possible = |scenario: &&Scenario| !scenario.is_upgrade() || options.release_binary.is_some();
    ensure!(
        options.scenarios.iter().all(|scenario| is_possible(&scenario)),
        "the scenario upgrade needs --release-binary, and so do random-upgrade and random-storage-upgrade"
    );
    let scenarios = if options.scenarios.is_empty() { Scenario::value_variants() } else { &options.scenarios };
    for &scenario in scenarios.iter().filter(is_possible) {
        let directory = fs::create_dir_all(parent)
            .and_then(|()| tempfile::TempDir::with_prefix_in(format!("nilvara-{scenario}-"), parent))
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        eprintln!("Running {scenario} in {}", directory.path().display());
        let mut report = run_scenario(binary, options, scenario, directory.path()).await?;
        report.kept_directory = (!report.failures.is_empty()).then(|| directory.keep());
        handle_report(report);
    }
    Ok(())
}

fn build_devnet_options(options: &SuiteOptions, scenario: Scenario, directory: &Path) -> DevnetOptions {
    let parse_assignment = |text: &str| text.parse::<Assignment>().expect("the text is NAME=VALUE");
    let node_count = options.node_count.max(scenario.get_min_node_count());
    let mut devnet = DevnetOptions { seed: options.seed, ..DevnetOptions::new(directory, node_count) };
    if scenario.has_short_epochs() {
        devnet.parameter_overrides.extend(SHORT_EPOCH_PARAMETERS.map(parse_assignment));
    }
    if matches!(
        scenario,
        Scenario::RandomOperations | Scenario::RandomUpgrade | Scenario::RandomStorage | Scenario::RandomStorageUpgrade
    ) {
        devnet.parameter_overrides.extend(OPERATION_PARAMETERS.map(parse_assignment));
    }
    if scenario == Scenario::Pruning {
        devnet.config_overrides.push(parse_assignment("storage.retained_heights=20"));
    }
    devnet
}

fn build_load_options(options: &SuiteOptions, scenario: Scenario, directory: &Path) -> LoadOptions {
    let rate = f64::from(options.rate);
    LoadOptions {
        seed: options.seed,
        // A release refuses payments with ids.
        is_plain: scenario.is_upgrade(),
        conflict_share: 0.005,
        retry_share: 0.005,
        overdraft_share: 0.005,
        // In a long lane, each transaction that a fault loses blocks many others.
        senders_per_broker: Some(1),
        burst_rate: (scenario == Scenario::CatchUp).then_some(3.0 * rate),
        burst_interval: Duration::from_secs(20),
        history_file: Some(directory.join(HISTORY_FILE)),
        account_worker_count: options.account_worker_count.unwrap_or(if scenario == Scenario::AccountOperations {
            DEFAULT_ACCOUNT_WORKER_COUNT
        } else {
            0
        }),
        timeout: OUTCOME_TIMEOUT,
        ..LoadOptions::new(directory, rate, MAX_LOAD_DURATION)
    }
}

async fn run_scenario(
    binary: &Path,
    options: &SuiteOptions,
    scenario: Scenario,
    directory: &Path,
) -> Result<ScenarioReport> {
    let devnet_options = build_devnet_options(options, scenario, directory);
    let devnet = match options.release_binary.as_deref().filter(|_| scenario.is_upgrade()) {
        Some(release_binary) => Devnet::start_release(release_binary, &devnet_options).await?,
        None => Devnet::start(binary, &devnet_options).await?,
    };
    let mut harness = Harness::new(devnet, binary, options.seed)?;
    harness.random.set_stream(scenario as u64);
    let load_options = build_load_options(options, scenario, directory);
    let inject_faults = async {
        let result = async {
            harness.expect_signing().await?;
            harness.expect_progress(&harness.list_nodes(), Duration::ZERO).await?;
            harness.sleep_randomly(0.0..5.0).await;
            scenario.inject_faults(&mut harness, options.rate.into()).await?;
            harness.expect_progress(&harness.list_nodes(), Duration::ZERO).await
        }
        .await;
        load_options.is_sending_stopped.store(true, Ordering::Relaxed);
        if let Err(error) = &result {
            harness.log_step(&format!("Failure: {error:#}"));
        }
        (result, read_load_average())
    };
    let ((fault_result, load_average), load) =
        tokio::join!(inject_faults, run_load(&load_options, std::future::pending()));
    let exit_result = harness.check_exits();
    harness.devnet.stop();

    let check_options =
        CheckOptions { replaced_disks: Some(harness.replaced_disks), has_power_losses: options.has_power_losses };
    let history = File::open(directory.join(HISTORY_FILE)).context("cannot open the history");
    let history = history.and_then(|file| check_history(BufReader::new(file), &check_options));
    let mut report = ScenarioReport {
        scenario,
        failures: Vec::new(),
        recovery_seconds: harness.recovery_seconds,
        load_average,
        load: None,
        history: None,
        kept_directory: None,
    };
    let load_result = load.and_then(|load| check_outcomes(report.load.insert(load)));
    let history_result =
        history.and_then(|history| check_evidence(scenario, &load_options, report.history.insert(history)));
    let errors = [fault_result, exit_result, load_result, history_result].into_iter().filter_map(Result::err);
    report.failures.extend(harness.invariant_failures.into_iter().chain(errors).map(|error| format!("{error:#}")));
    Ok(report)
}

fn check_outcomes(load: &LoadReport) -> Result<()> {
    ensure!(load.pending_count == 0, "{} transfers remain pending", load.pending_count);
    let pending_count = load.pending_account_operation_count;
    ensure!(pending_count == 0, "{pending_count} account operations remain pending");
    ensure!(load.unexpected_rejection_count == 0, "{} valid transfers were rejected", load.unexpected_rejection_count);
    Ok(())
}

fn check_evidence(scenario: Scenario, load: &LoadOptions, history: &nilvara_history::Report) -> Result<()> {
    ensure!(history.verdict == Verdict::Passed && history.warning_count == 0, "the history check reports:\n{history}");
    let payment_evidence = (!load.is_plain).then_some("payment_outcomes");
    let account_evidence = REQUIRED_ACCOUNT_EVIDENCE.into_iter().filter(|_| load.account_worker_count > 0);
    for kind in REQUIRED_EVIDENCE
        .into_iter()
        .chain(payment_evidence)
        .chain(account_evidence)
        .chain(scenario.get_required_evidence())
    {
        ensure!(history.count_evidence(kind) > 0, "the history has no evidence of the kind {kind}");
    }
    Ok(())
}

fn read_load_average() -> Option<f64> {
    fs::read_to_string("/proc/loadavg").ok()?.split(' ').next()?.parse().ok()
}

impl fmt::Display for ScenarioReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let result = if self.failures.is_empty() { "ok" } else { "FAILED" };
        write!(formatter, "{result:6} {:18} recovery {:.1?} s", self.scenario, self.recovery_seconds)?;
        if let Some(load) = &self.load {
            let latency = load.sender.p99_seconds.unwrap_or(f64::INFINITY);
            write!(formatter, ", longest stall {:.1} s", load.longest_stall_seconds)?;
            write!(formatter, ", {} transfers, p99 {latency:.1} s", load.submitted_count)?;
        }
        if let Some(history) = &self.history {
            write!(formatter, ", {} double spends", history.count_evidence("decided_double_spends"))?;
        }
        if let Some(load_average) = self.load_average {
            write!(formatter, ", load average {load_average:.0}")?;
        }
        self.failures.iter().try_for_each(|failure| write!(formatter, "\n    {failure}"))?;
        self.kept_directory.iter().try_for_each(|path| write!(formatter, "\n    files kept in {}", path.display()))
    }
}
