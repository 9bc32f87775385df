//! The options of a load run.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::Parser;
use nilvara_types::MAX_OPERATIONS;
use nilvara_types::parse_duration;

use super::chain_workload::{CHAIN_INTERVAL, CHAIN_LENGTH};
use crate::NodeSet;

/// The workloads to which the options of `--rate` do not apply.
const FIXED_WORKLOADS: [&str; 2] = ["transfers_file", "payment_chain_count"];
const MAX_CHAIN_SPACING: Duration = Duration::from_secs(60);
const MAX_RATE: f64 = 1e7;
const MAX_SKEW: f64 = 10.0;
const MAX_DURATION: Duration = Duration::from_secs(7 * 86_400);
const MAX_INTERVAL_COUNT: u32 = 10_000;

#[derive(Clone, Debug, Parser)]
#[command(group = clap::ArgGroup::new("workload").required(true).args(["rate", "transfers_file", "payment_chain_count"]))]
pub struct LoadOptions {
    /// The data directory of the devnet.
    #[arg(long = "devnet", value_name = "DIR")]
    pub directory: PathBuf,
    /// Transfers per second.
    #[arg(long, requires = "duration")]
    pub rate: Option<f64>,
    /// How long to send, such as `60s`.
    #[arg(long, value_parser = parse_duration, conflicts_with_all = FIXED_WORKLOADS)]
    pub duration: Option<Duration>,
    /// A CSV file with the columns time_ms, sender_index, recipient_index, asset, amount, reference and kind.
    #[arg(long = "transfers", value_name = "FILE")]
    pub transfers_file: Option<PathBuf>,
    /// Sends N chains of eight payments, about one a second. Each payment spends the previous one, through another node.
    #[arg(long = "payment-chains", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub payment_chain_count: Option<u32>,
    /// The time between two payments of a chain.
    #[arg(long, value_parser = parse_duration, default_value = "50ms", conflicts_with_all = ["rate", "transfers_file"])]
    pub chain_spacing: Duration,
    /// Transfers under one signature. In a file, only a sender's normal rows with equal time_ms are combined.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub transfers_per_transaction: usize,
    /// Sends plain transactions with lanes instead of payments with ids.
    #[arg(long = "plain")]
    pub is_plain: bool,
    /// A batch signs this multiple of `operation_fee` per payment as its maximum fee.
    #[arg(long, value_name = "N", default_value_t = nilvara_types::DEFAULT_MAX_FEE_FACTOR, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    pub max_fee_factor: u64,
    /// Determines senders, recipients and amounts.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Limits each broker to its N richest accounts as senders. Default: all that hold a currency.
    #[arg(long, value_name = "N", conflicts_with_all = FIXED_WORKLOADS)]
    pub senders_per_broker: Option<usize>,
    /// The Zipf exponent over the brokers. 0 is uniform; at 1.2, five of 300 send half.
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.2, conflicts_with_all = FIXED_WORKLOADS)]
    pub broker_skew: f64,
    /// The Zipf exponent over a broker's senders. 0 is uniform; at 1, 43 of 3,333 send half.
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0, conflicts_with_all = FIXED_WORKLOADS)]
    pub sender_skew: f64,
    /// Transfers per second during a burst.
    #[arg(long, conflicts_with_all = FIXED_WORKLOADS)]
    pub burst_rate: Option<f64>,
    /// The length of a burst.
    #[arg(long, value_parser = parse_duration, default_value = "5s", requires = "burst_rate")]
    pub burst_duration: Duration,
    /// A burst lies in the middle of each interval of this length.
    #[arg(long, value_parser = parse_duration, default_value = "60s", requires = "burst_rate")]
    pub burst_interval: Duration,
    /// The share of transactions that also get a double spend, which goes to a distant node.
    #[arg(long, default_value_t = 0.0, conflicts_with_all = FIXED_WORKLOADS)]
    pub conflict_share: f64,
    /// The share of transactions that are sent again to another node.
    #[arg(long, default_value_t = 0.0, conflicts_with_all = FIXED_WORKLOADS)]
    pub retry_share: f64,
    /// The share of transactions that exceed the sender's balance.
    #[arg(long, default_value_t = 0.0, conflicts_with_all = FIXED_WORKLOADS)]
    pub overdraft_share: f64,
    /// Additional status queries per second.
    #[arg(long)]
    pub query_rate: Option<f64>,
    /// Records requests and answers for `check-history`.
    #[arg(long = "history", value_name = "FILE")]
    pub history_file: Option<PathBuf>,
    /// Adds N clients to the history, which issue currencies, replace keys, repeat and cancel payments and offers, and queue
    /// transfers, trades and holds.
    #[arg(long = "account-workers", value_name = "N", default_value_t = 0, requires = "history_file")]
    pub account_worker_count: usize,
    /// Starts only once the network has a final block, which excludes a new devnet's start-up from the latency.
    #[arg(long)]
    pub wait_for_finality: bool,
    /// How long to wait for outcomes after the last submission.
    #[arg(long, value_parser = parse_duration, default_value = "120s")]
    pub timeout: Duration,
    /// A transaction without an outcome is sent again after this time, which doubles with each resend.
    #[arg(long, value_parser = parse_duration, default_value = "20s")]
    pub resend_timeout: Duration,
    /// While this many transfers await an outcome, new ones are not sent and count as pending.
    #[arg(long, value_name = "N", default_value_t = 5_000_000)]
    pub max_backlog: u64,
    /// The length of one entry of the timeline.
    #[arg(long, value_parser = parse_duration, default_value = "10s")]
    pub report_interval: Duration,
    /// Also reports the latency of the clients of these nodes, such as `0-31,48-63`.
    #[arg(long, value_name = "NODES")]
    pub report_nodes: Option<NodeSet>,
    /// Setting it ends the workload early. The run still waits for the outcomes.
    #[arg(skip)]
    pub is_sending_stopped: Arc<AtomicBool>,
}

impl LoadOptions {
    /// Returns a constant rate with the defaults of the command line.
    pub fn new(directory: impl Into<PathBuf>, rate: f64, duration: Duration) -> Self {
        let defaults = Self::parse_from(["load", "--devnet=.", "--rate=1", "--duration=1s"]);
        Self { directory: directory.into(), rate: Some(rate), duration: Some(duration), ..defaults }
    }

    pub(super) fn check_ranges(&self) -> Result<()> {
        for (name, rate) in [("rate", self.rate), ("burst-rate", self.burst_rate), ("query-rate", self.query_rate)] {
            let Some(rate) = rate else { continue };
            ensure!((0.001..=MAX_RATE).contains(&rate), "--{name} is {rate}, expected 0.001 to {MAX_RATE}");
        }
        for (name, duration) in [
            ("duration", self.duration),
            ("burst-interval", Some(self.burst_interval)),
            ("resend-timeout", Some(self.resend_timeout)),
            ("report-interval", Some(self.report_interval)),
        ] {
            let Some(duration) = duration else { continue };
            ensure!(
                duration.as_millis() >= 100 && duration <= MAX_DURATION,
                "--{name} is {duration:?}, expected 100ms to 7d"
            );
        }
        ensure!(self.burst_duration <= self.burst_interval, "--burst-duration exceeds --burst-interval");
        let shares = [self.conflict_share, self.retry_share, self.overdraft_share];
        ensure!(
            shares.iter().all(|&share| share >= 0.0) && shares.iter().sum::<f64>() <= 1.0,
            "--conflict-share, --retry-share and --overdraft-share must be at least 0 and sum to at most 1"
        );
        let count = self.transfers_per_transaction;
        ensure!(
            (1..=MAX_OPERATIONS).contains(&count),
            "--transfers-per-transaction is {count}, expected 1 to {MAX_OPERATIONS}"
        );
        for (name, skew) in [("broker-skew", self.broker_skew), ("sender-skew", self.sender_skew)] {
            ensure!((0.0..=MAX_SKEW).contains(&skew), "--{name} is {skew}, expected 0 to {MAX_SKEW}");
        }
        ensure!(self.senders_per_broker != Some(0), "--senders-per-broker is 0, expected at least 1");
        if let Some(chain_count) = self.payment_chain_count {
            let spacing = self.chain_spacing;
            ensure!(spacing <= MAX_CHAIN_SPACING, "--chain-spacing is {spacing:?}, the limit is {MAX_CHAIN_SPACING:?}");
            ensure!(count == 1, "--transfers-per-transaction is {count}, but --payment-chains needs 1");
            self.check_send_time(CHAIN_INTERVAL * chain_count + spacing * CHAIN_LENGTH)?;
        }
        self.check_send_time(self.duration.unwrap_or_default())
    }

    /// Bounds the length of the timeline.
    pub(super) fn check_send_time(&self, send_time: Duration) -> Result<()> {
        ensure!(
            send_time <= self.report_interval * MAX_INTERVAL_COUNT,
            "sending for {send_time:?} needs more than {MAX_INTERVAL_COUNT} timeline entries; raise --report-interval"
        );
        Ok(())
    }
}
