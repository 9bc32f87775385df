//! Prometheus metrics. Only the histograms are updated on the hot path; a scrape reads everything else.

use std::sync::atomic::AtomicU64;

use nilvara_consensus::Now;
use nilvara_network::Network;
use nilvara_types::{Block, PendingReason, Vote};
use prometheus_client::{
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};
use rustix::time::{ClockId, clock_gettime};

use crate::context::Context;

const MAX_NAMED_SIGNERS: usize = 32;
const DELAY_BUCKETS: [f64; 19] =
    [0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0, 1.25, 1.5, 2.0, 3.0, 5.0, 10.0, 30.0];

pub struct Histograms {
    vote_delay: Histogram,
    block_delay: Histogram,
}

impl Default for Histograms {
    fn default() -> Self {
        Self { vote_delay: Histogram::new(DELAY_BUCKETS), block_delay: Histogram::new(DELAY_BUCKETS) }
    }
}

fn compute_age_seconds(now: Now, timestamp_ms: u64) -> f64 {
    now.wall_ms.saturating_sub(timestamp_ms) as f64 / 1000.0
}

impl Histograms {
    pub fn observe_vote(&self, now: Now, vote: &Vote) {
        self.vote_delay.observe(compute_age_seconds(now, vote.timestamp_ms()));
    }

    /// A block is younger than its newest vote, so the recorded delay is an upper bound.
    pub fn observe_block(&self, now: Now, block: &Block) {
        let newest_vote_ms = block.body().votes.iter().chain(&block.body().late_votes).map(Vote::timestamp_ms).max();
        let delay_seconds = compute_age_seconds(now, newest_vote_ms.unwrap_or(now.wall_ms));
        self.block_delay.observe(delay_seconds);
        crate::phase_log::log_block("executed", block.hash());
        let transaction_count = block.header().payload.transaction_count;
        tracing::debug!(height = block.height(), hash = %block.hash(), transaction_count, delay_seconds, "validated block");
    }
}

pub fn encode_metrics(context: &Context, network: &Network, is_congested: bool, indexed_height: u64) -> String {
    let status = context.get_current_status();
    let (signing, traffic, mempool) = (&status.signing, network.get_statistics(), context.ledger.get_mempool_usage());
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let rival_count = status.blocks.iter().filter(|block| !block.is_on_best_chain).count();
    let available_bytes = nilvara_storage::read_available_bytes(&context.config.data_directory);
    let gauges = [
        (
            "nilvara_payment_index_height",
            "Look-ups answer unknown while this is below the final height",
            indexed_height as f64,
        ),
        ("nilvara_archived_height", "The highest height in the archive", context.store.get_archived_height() as f64),
        (
            "nilvara_archive_failing",
            "1 while the archive is unusable, or a part of it awaits its repair",
            f64::from(u8::from(context.store.is_archive_failing())),
        ),
        (
            "process_resident_memory_bytes",
            "Resident memory",
            memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem) as f64,
        ),
        ("nilvara_final_height", "Height of the durable final block", context.finality.borrow().height as f64),
        ("nilvara_committed_height", "Height of the highest committed block", status.committed_height as f64),
        ("nilvara_tip_height", "Height of the highest prepared block", status.tip_height as f64),
        ("nilvara_rival_blocks", "Tentative blocks off the best chain", rival_count as f64),
        ("nilvara_vote_rate", "Measured votes per second", status.measured_vote_rate),
        ("nilvara_reference_vote_rate", "Votes per second that the vote bound assumes", status.reference_vote_rate),
        ("nilvara_vote_work", "Expected hash attempts per vote", status.vote_work as f64),
        ("nilvara_epoch", "Current epoch", signing.epoch as f64),
        ("nilvara_signing", "1 if this node has weight and signs", f64::from(signing.is_signing)),
        (
            "nilvara_halted",
            "1 if conflicting certificates have halted finality",
            f64::from(status.withheld_reason == Some(PendingReason::Halted)),
        ),
        (
            "nilvara_rival_peers",
            "Connected peers that have proven another final history",
            context.recovery.rival_peer_count.load(std::sync::atomic::Ordering::Relaxed) as f64,
        ),
        ("nilvara_backoff", "1 while leaders are drawn from the signer table", f64::from(status.is_in_backoff)),
        (
            "nilvara_disk_trusted",
            "1 if the disk records all that the key has signed",
            f64::from(signing.is_disk_trusted),
        ),
        (
            "nilvara_key_duplicated",
            "1 if another process runs with this node's key",
            f64::from(signing.is_key_duplicated),
        ),
        (
            "nilvara_largest_key_weight_ratio",
            "Largest share of the weight that one key holds",
            signing.largest_key_share,
        ),
        (
            "nilvara_missing_signers",
            "Signers that are absent, late or not signing",
            signing.missing_signers.len() as f64,
        ),
        (
            "nilvara_missing_weight_ratio",
            "Share of the weight that is absent, late or not signing",
            signing.missing_signers.iter().fold(0.0, |sum, (_, share)| sum + share),
        ),
        ("nilvara_signer_risk", "Bound on the attacker holding a third of the weight", signing.signer_risk),
        ("nilvara_own_weight_ratio", "This node's share of the signer weight", signing.own_weight_share),
        (
            "nilvara_participating_weight_ratio",
            "Share of the weight that is present",
            signing.participating_weight_share,
        ),
        ("nilvara_late_weight_ratio", "Share of the weight beyond the delay bound", signing.late_weight_share),
        (
            "nilvara_measured_delay_seconds",
            "Delay within which two thirds of the weight arrive, or NaN if they do not",
            signing.measured_delay.map_or(f64::NAN, |delay| delay.as_secs_f64()),
        ),
        ("nilvara_delay_bound_seconds", "The delay bound", context.genesis.parameters.delay_bound_ms as f64 / 1000.0),
        (
            "nilvara_disk_available_bytes",
            "Free space in the file system of the data directory",
            available_bytes.map_or(f64::NAN, |byte_count| byte_count as f64),
        ),
        ("nilvara_pending_transactions", "Admitted transactions that are not final", mempool.pending_count as f64),
        ("nilvara_waiting_transactions", "Admitted transactions that no block contains", mempool.waiting_count as f64),
        (
            "nilvara_mempool_usage_ratio",
            "Share of max_mempool_bytes in use",
            mempool.waiting_bytes as f64 / context.config.ledger.max_mempool_bytes as f64,
        ),
        ("nilvara_congested", "1 while busy clients get HTTP 429", f64::from(is_congested)),
        (
            "nilvara_accounts",
            "Accounts in the final state",
            context.ledger.get_state_prices().accounts.row_count as f64,
        ),
        (
            "nilvara_state_cache_bytes",
            "Memory of the cached records of the state",
            context.ledger.count_cache_bytes() as f64,
        ),
        ("nilvara_peers", "Connected peers", network.list_peers().len() as f64),
    ];
    let counters = [
        ("process_cpu_seconds", "CPU time", cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9),
        ("nilvara_sent_bytes", "Bytes sent to peers", traffic.sent_bytes as f64),
        ("nilvara_received_bytes", "Bytes received from peers", traffic.received_bytes as f64),
        ("nilvara_socket_writes", "Writes to peer sockets", traffic.socket_write_count as f64),
        (
            "nilvara_transactions_received",
            "Transactions from peers, with duplicates",
            traffic.received_transaction_count as f64,
        ),
        (
            "nilvara_transactions_distinct",
            "Distinct transactions from peers",
            traffic.distinct_transaction_count as f64,
        ),
        ("nilvara_messages_received", "Consensus messages, with duplicates", traffic.received_message_count as f64),
        ("nilvara_messages_distinct", "Distinct consensus messages", traffic.distinct_message_count as f64),
        ("nilvara_queue_drops", "Messages dropped at a full queue or a rate limit", traffic.queue_drop_count as f64),
        ("nilvara_peer_penalties", "Protocol violations by peers", traffic.penalty_count as f64),
    ];
    let histograms = [
        ("nilvara_vote_delay_seconds", "From a vote's timestamp to its validation", &context.histograms.vote_delay),
        (
            "nilvara_block_delay_seconds",
            "From a block's newest vote to its full validation",
            &context.histograms.block_delay,
        ),
    ];
    let withheld = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
    for &reason in PendingReason::ALL {
        withheld
            .get_or_create(&[("reason", reason.to_string())])
            .set(f64::from(status.withheld_reason == Some(reason)));
    }
    let missing_signers = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
    for (key, share) in signing.missing_signers.iter().take(MAX_NAMED_SIGNERS) {
        missing_signers.get_or_create(&[("signer", key.to_string())]).set(*share);
    }

    let mut registry = Registry::default();
    registry.register("nilvara_missing_signer_weight_ratio", "Shares of the largest missing signers", missing_signers);
    registry.register("nilvara_finality_withheld", "1 for the reason why finality does not advance", withheld);
    gauges.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value)));
    counters.into_iter().for_each(|(name, help, value)| registry.register(name, help, ConstCounter::new(value)));
    histograms.into_iter().for_each(|(name, help, histogram)| registry.register(name, help, histogram.clone()));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}
