//! Summarizes the nodes' Prometheus metrics over a run.

use std::{collections::HashMap, time::Duration};

use super::{
    Run,
    node_tasks::STATUS_TIMEOUT,
    report::{Latency, NodeReport},
};

const CPU_SECONDS: &str = "process_cpu_seconds_total";
const SENT_BYTES: &str = "nilvara_sent_bytes_total";
const RESIDENT_BYTES: &str = "process_resident_memory_bytes";

/// Values by series: a metric's name with its labels.
type SeriesValues = HashMap<String, f64>;

#[derive(Clone, Default)]
struct NodeMetrics {
    /// The latest scrape, with the time of its request.
    latest: Option<(Duration, SeriesValues)>,
    increases: SeriesValues,
    covered_duration: Duration,
}

impl NodeMetrics {
    fn add_scrape(&mut self, request_time: Duration, text: &str) {
        let parse_line = |line: &str| {
            let (series, value) = line.rsplit_once(' ').filter(|_| !line.starts_with('#'))?;
            Some((series.to_owned(), value.parse().ok()?))
        };
        let values: SeriesValues = text.lines().filter_map(parse_line).collect();
        if let Some((previous_time, previous)) = &self.latest {
            // All counters start again from 0 when the node restarts.
            let has_restarted = values.get(CPU_SECONDS) < previous.get(CPU_SECONDS);
            for (series, value) in &values {
                let base = previous.get(series).filter(|&base| !has_restarted && base <= value).unwrap_or(&0.0);
                *self.increases.entry(series.clone()).or_default() += value - base;
            }
            self.covered_duration += request_time.saturating_sub(*previous_time);
        }
        self.latest = Some((request_time, values));
    }

    /// Returns the labels and the increase of each series of the metric `name`.
    fn list_increases(&self, name: &str) -> impl Iterator<Item = (&str, f64)> {
        self.increases.iter().filter_map(move |(series, &increase)| {
            let labels = series.strip_prefix(name).filter(|labels| labels.is_empty() || labels.starts_with('{'))?;
            Some((labels, increase))
        })
    }

    fn sum_increases(&self, name: &str) -> Option<f64> {
        self.list_increases(name).map(|entry| entry.1).reduce(|sum, increase| sum + increase)
    }
}

pub(super) struct MetricsCollector {
    nodes: Vec<NodeMetrics>,
    report: NodeReport,
}

impl MetricsCollector {
    pub fn new(node_count: usize) -> Self {
        Self { nodes: vec![NodeMetrics::default(); node_count], report: NodeReport::default() }
    }

    pub async fn scrape_nodes(&mut self, run: &Run) {
        let request_time = run.get_elapsed_time();
        let scrapes = self.nodes.iter_mut().zip(&run.clients).map(|(node, client)| async move {
            node.add_scrape(
                request_time,
                &client.clone().with_request_timeout(STATUS_TIMEOUT).get_metrics().await.ok()?,
            );
            node.latest.as_ref()?.1.get(RESIDENT_BYTES).map(|&bytes| bytes as u64)
        });
        let resident_bytes = futures::future::join_all(scrapes.collect::<Vec<_>>()).await;
        self.report.resident_bytes_timeline.extend(resident_bytes.into_iter().flatten().max());
    }

    /// Fixes the rates, so that the idle wait for the last outcomes does not lower them.
    pub fn end_sending_phase(&mut self) {
        (self.report.mean_cpu_cores, self.report.max_cpu_cores) = self.summarize_rates(CPU_SECONDS, 1.0);
        (self.report.mean_sent_mbit_per_second, self.report.max_sent_mbit_per_second) =
            self.summarize_rates(SENT_BYTES, 8e-6);
    }

    /// Returns the mean and the maximum over the nodes of a counter's increase per second, times `factor`.
    fn summarize_rates(&self, name: &str, factor: f64) -> (Option<f64>, Option<f64>) {
        let get_rate =
            |node: &NodeMetrics| Some(factor * node.sum_increases(name)? / node.covered_duration.as_secs_f64());
        let rates: Vec<_> = self.nodes.iter().filter_map(get_rate).collect();
        (compute_mean(&rates), rates.into_iter().reduce(f64::max))
    }

    pub fn build_report(&self, outcome_count: u64) -> NodeReport {
        let get_mean =
            |name| compute_mean(&self.nodes.iter().filter_map(|node| node.sum_increases(name)).collect::<Vec<_>>());
        let divide =
            |dividend: Option<f64>, divisor: Option<f64>| Some(dividend? / divisor.filter(|&value| value > 0.0)?);
        NodeReport {
            cpu_microseconds_per_transfer: divide(get_mean(CPU_SECONDS), Some(outcome_count as f64 / 1e6)),
            max_resident_bytes: self.report.resident_bytes_timeline.iter().copied().max(),
            transaction_copies: divide(
                get_mean("nilvara_transactions_received_total"),
                get_mean("nilvara_transactions_distinct_total"),
            ),
            vote_delay: self.summarize_histogram("nilvara_vote_delay_seconds_bucket"),
            block_delay: self.summarize_histogram("nilvara_block_delay_seconds_bucket"),
            ..self.report.clone()
        }
    }

    fn summarize_histogram(&self, name: &str) -> Latency {
        let mut counts_by_bound = HashMap::<&str, f64>::new();
        for (labels, increase) in self.nodes.iter().flat_map(|node| node.list_increases(name)) {
            if let Some(bound) = labels.split(['{', ',', '}']).find_map(|label| label.strip_prefix("le=")) {
                *counts_by_bound.entry(bound.trim_matches('"')).or_default() += increase;
            }
        }
        let sample_count = counts_by_bound.values().copied().fold(1.0, f64::max);
        let [p50_seconds, p99_seconds, max_seconds] = [0.5, 0.99, 1.0].map(|quantile| {
            let buckets = counts_by_bound.iter().filter(|entry| *entry.1 >= quantile * sample_count);
            buckets.filter_map(|entry| entry.0.parse().ok()).reduce(f64::min).filter(|bound| bound.is_finite())
        });
        Latency { p50_seconds, p99_seconds, max_seconds }
    }
}

fn compute_mean(values: &[f64]) -> Option<f64> {
    (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increases_exclude_the_past_and_survive_a_restart() {
        let mut collector = MetricsCollector::new(1);
        for (seconds, cpu_seconds, counts) in [(0, 50, [0, 0, 500]), (10, 53, [60, 89, 590]), (20, 1, [10, 10, 10])] {
            let mut text = format!("# TYPE process_cpu_seconds counter\n{CPU_SECONDS} {cpu_seconds}\n");
            text += &format!("{SENT_BYTES} {}\n", cpu_seconds * 5_000_000);
            for (bound, count) in ["0.1", "1.0", "+Inf"].iter().zip(counts) {
                text += &format!("nilvara_vote_delay_seconds_bucket{{le=\"{bound}\"}} {count}\n");
            }
            collector.nodes[0].add_scrape(Duration::from_secs(seconds), &text);
        }
        collector.end_sending_phase();
        let report = collector.build_report(1_000_000);
        assert_eq!((report.mean_cpu_cores, report.cpu_microseconds_per_transfer), (Some(0.2), Some(4.0)));
        assert_eq!(report.max_sent_mbit_per_second, Some(8.0));
        assert_eq!(report.vote_delay, Latency { p50_seconds: Some(0.1), p99_seconds: Some(1.0), max_seconds: None });
        assert_eq!((report.transaction_copies, report.block_delay), (None, Latency::default()));
    }
}
