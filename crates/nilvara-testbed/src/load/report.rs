//! The result of a load run.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// `None` is infinite, or means that there was no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    #[serde(rename = "latency_p50_seconds")]
    pub p50_seconds: Option<f64>,
    #[serde(rename = "latency_p99_seconds")]
    pub p99_seconds: Option<f64>,
    #[serde(rename = "latency_max_seconds")]
    pub max_seconds: Option<f64>,
}

/// Counts are in transfers, unless a field says otherwise.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LoadReport {
    /// The sum of the final, rejected and pending transfers. Sending the same bytes again does not add to it.
    pub submitted_count: u64,
    pub final_count: u64,
    pub rejected_count: u64,
    pub pending_count: u64,
    /// From the scheduled submission until the sender's node reports the block final.
    #[serde(flatten)]
    pub sender: Latency,
    pub recipient: Latency,
    /// With `--report-nodes`: the same two for the senders, and the recipients, whose preferred node is listed.
    pub selected_sender: Option<Latency>,
    pub selected_recipient: Option<Latency>,
    /// With `--payment-chains`: from a chain's first submission until its last payment is final at the recipient's node.
    pub payment_chain: Option<Latency>,
    /// The longest time in which no node reported a new highest final block.
    pub longest_stall_seconds: f64,
    /// Rejected although the workload did not intend it.
    pub unexpected_rejection_count: u64,
    /// Pending because the backlog limit kept them from being sent.
    pub skipped_count: u64,
    /// Distinct final blocks beyond the first at their height. Anything but 0 is a broken promise.
    pub conflicting_block_count: u64,
    /// Transactions that the workload sent twice on purpose.
    pub retry_count: u64,
    /// Transactions sent again after a refusal, a failure or a timeout.
    pub resend_count: u64,
    /// How often a node stopped answering.
    pub outage_count: u64,
    /// Refused transactions, by error code.
    pub refusals: BTreeMap<String, u64>,
    pub rejection_reasons: BTreeMap<String, u64>,
    /// Sampled answers about pending transactions, by reason.
    pub pending_reasons: BTreeMap<String, u64>,
    /// Sampled node statuses, by `withheld_reason`.
    pub withheld_reasons: BTreeMap<String, u64>,
    /// The largest risk with which a node reported a block final.
    pub max_risk: f64,
    /// How far the load generator itself fell behind its schedule.
    pub max_schedule_lag_seconds: f64,
    pub elapsed_seconds: f64,
    /// The transactions of `--account-workers` without an outcome. No other count includes them.
    pub pending_account_operation_count: u64,
    /// Answered requests of `--query-rate`.
    pub query_count: u64,
    pub query_failure_count: u64,
    pub query: Latency,
    pub nodes: NodeReport,
    pub timeline: Vec<IntervalReport>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct IntervalReport {
    pub start_seconds: f64,
    pub submitted_count: u64,
    /// Transfers that became final or rejected during the interval.
    pub outcome_count: u64,
    /// Transfers without an outcome at the end of the interval.
    pub backlog_count: u64,
    /// Of the transfers submitted during the interval.
    #[serde(flatten)]
    pub latency: Latency,
}

/// From the nodes' metrics. `None` if no node exported the metric.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeReport {
    /// Per node, while the load was being sent.
    pub mean_cpu_cores: Option<f64>,
    pub max_cpu_cores: Option<f64>,
    /// Per node, to its peers and without TCP/IP headers, while the load was being sent.
    pub mean_sent_mbit_per_second: Option<f64>,
    pub max_sent_mbit_per_second: Option<f64>,
    /// A node's mean CPU time over the whole run, consensus and mining included, per transfer with an outcome.
    pub cpu_microseconds_per_transfer: Option<f64>,
    pub max_resident_bytes: Option<u64>,
    /// The largest resident memory of any node, about once per interval.
    pub resident_bytes_timeline: Vec<u64>,
    /// Transactions received per distinct transaction.
    pub transaction_copies: Option<f64>,
    /// These two are upper bounds of histogram buckets, over all nodes.
    pub vote_delay: Latency,
    pub block_delay: Latency,
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, max] = [self.p50_seconds, self.p99_seconds, self.max_seconds]
            .map(|seconds| seconds.map_or("infinite".to_owned(), |seconds| format!("{seconds:.3} s")));
        write!(formatter, "p50 {p50}, p99 {p99}, max {max}")
    }
}

impl LoadReport {
    pub(super) fn describe_outcomes(&self) -> String {
        let Self { submitted_count, final_count, rejected_count, pending_count, .. } = self;
        format!("{submitted_count} submitted: {final_count} final, {rejected_count} rejected, {pending_count} pending")
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = &self.nodes;
        let mut write_line = |label: &str, value: &dyn fmt::Display| writeln!(formatter, "{label:<20}{value}");
        write_line("transfers", &self.describe_outcomes())?;
        write_line("final at sender", &self.sender)?;
        write_line("final at recipient", &self.recipient)?;
        for (label, latency) in [
            ("selected sender", self.selected_sender),
            ("selected recipient", self.selected_recipient),
            ("payment chain", self.payment_chain),
        ] {
            latency.iter().try_for_each(|latency| write_line(label, latency))?;
        }
        write_line("longest stall", &format!("{:.3} s", self.longest_stall_seconds))?;
        write_line("largest risk", &format!("{:.1e}", self.max_risk))?;
        write_line("schedule lag", &format!("{:.3} s", self.max_schedule_lag_seconds))?;
        let counts = [
            ("conflicting blocks", self.conflicting_block_count),
            ("skipped", self.skipped_count),
            ("pending operations", self.pending_account_operation_count),
            ("resends", self.resend_count),
            ("node outages", self.outage_count),
            ("status queries", self.query_count),
            ("failed queries", self.query_failure_count),
        ];
        counts.iter().filter(|entry| entry.1 > 0).try_for_each(|(label, count)| write_line(label, count))?;
        let reasons = [
            ("refusals", &self.refusals),
            ("rejection reasons", &self.rejection_reasons),
            ("pending reasons", &self.pending_reasons),
            ("withheld reasons", &self.withheld_reasons),
        ];
        for (label, counts) in reasons.into_iter().filter(|entry| !entry.1.is_empty()) {
            let entries: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
            write_line(label, &entries.join(", "))?;
        }
        let latencies =
            [("query latency", self.query), ("vote delay", nodes.vote_delay), ("block delay", nodes.block_delay)];
        for (label, latency) in latencies.iter().filter(|entry| entry.1.p50_seconds.is_some()) {
            write_line(label, latency)?;
        }
        let figures = [
            ("mean node CPU", nodes.mean_cpu_cores, " cores"),
            ("largest node CPU", nodes.max_cpu_cores, " cores"),
            ("mean node upload", nodes.mean_sent_mbit_per_second, " Mbit/s"),
            ("largest node upload", nodes.max_sent_mbit_per_second, " Mbit/s"),
            ("CPU per transfer", nodes.cpu_microseconds_per_transfer, " µs per node"),
            ("largest node memory", nodes.max_resident_bytes.map(|bytes| bytes as f64 / 1e6), " MB"),
            ("transaction copies", nodes.transaction_copies, ""),
        ];
        figures.into_iter().try_for_each(|(label, value, unit)| {
            value.map_or(Ok(()), |value| write_line(label, &format!("{value:.2}{unit}")))
        })
    }
}
