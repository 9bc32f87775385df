//! Checks what honest nodes report against the promises. It calls no consensus code.

mod blocks;
mod weight;

use std::{ops::Range, sync::Arc, time::Duration};

use blocks::BlockIndex;
use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, Genesis, Hash, PendingReason, PublicKey, SignerTable, VACANT_KEY};
use weight::WeightChecker;

use crate::{
    Conditions, Report, Share,
    report::to_seconds,
    workload::{BatchCounts, Workload},
};

#[derive(Clone, Default)]
struct NodeRecord {
    is_down: bool,
    final_hash: Hash,
    final_height: u64,
    /// The last finalization or start.
    progress_at: Duration,
    /// The last heal or restart, until the node finalizes a block that was built after it.
    recovering_since: Option<Duration>,
}

pub(crate) struct Checker {
    pub report: Report,
    blocks: BlockIndex,
    /// The accepted blocks above `final_chain`.
    tentative_blocks: HashMap<Hash, Arc<Block>>,
    honest_keys: HashSet<PublicKey>,
    nodes: Vec<NodeRecord>,
    /// The first block that any node reported final, by height.
    final_chain: Vec<Hash>,
    conflicting_blocks: HashSet<Hash>,
    weights: WeightChecker,
    /// The last period in which all nodes were down.
    outage: Range<Duration>,
    /// The batches in `final_chain`, and those that their entry node has reported final.
    included_counts: BatchCounts,
    reported_counts: BatchCounts,
    /// When the last network fault ended. `None` during one.
    healed_at: Option<Duration>,
}

fn raise_maximum(maximum_seconds: &mut f64, duration: Duration) {
    *maximum_seconds = maximum_seconds.max(to_seconds(duration));
}

impl NodeRecord {
    fn report_stall(&self, now: Duration, healed_at: Option<Duration>, report: &mut Report) {
        if !self.is_down {
            raise_maximum(&mut report.longest_stall_seconds, now - self.progress_at);
            let start = self.progress_at.max(healed_at.unwrap_or(now));
            raise_maximum(&mut report.longest_stall_outside_faults_seconds, now - start);
        }
    }

    fn end_recovery(&mut self, now: Duration, report: &mut Report) {
        raise_maximum(&mut report.longest_recovery_seconds, now - self.recovering_since.take().unwrap_or(now));
    }
}

impl Checker {
    pub fn new(genesis: &Genesis, honest_keys: HashSet<PublicKey>) -> Self {
        let hash = genesis.build_block().hash();
        Self {
            report: Report::default(),
            blocks: BlockIndex::new(hash),
            tentative_blocks: HashMap::default(),
            nodes: vec![NodeRecord { final_hash: hash, ..NodeRecord::default() }; honest_keys.len()],
            honest_keys,
            final_chain: vec![hash],
            conflicting_blocks: HashSet::default(),
            weights: WeightChecker::new(genesis),
            outage: Range::default(),
            included_counts: BatchCounts::default(),
            reported_counts: BatchCounts::default(),
            healed_at: Some(Duration::ZERO),
        }
    }

    /// Records a block that an honest node has accepted.
    pub fn record_block(&mut self, block: &Arc<Block>) {
        if self.blocks.record_block(block.hash(), block.parent(), block.height()) {
            self.tentative_blocks.insert(block.hash(), block.clone());
        }
    }

    /// Records that a node has confirmed the block `hash` and its ancestors.
    pub fn record_confirmation(&mut self, hash: Hash) {
        self.blocks.record_confirmation(hash);
    }

    /// Records that node `index` has established the vote bound of its final blocks up to `height`.
    pub fn record_vote_bound(&mut self, index: usize, height: u64) {
        let block = self.blocks.list_ancestors(self.nodes[index].final_hash).find(|block| block.0 <= height);
        self.record_confirmation(block.expect("the ancestors of a final block are recorded").1);
    }

    /// Records that node `index` has reported the recorded block `hash` and its ancestors final.
    pub fn record_final_block(&mut self, now: Duration, index: usize, height: u64, hash: Hash, workload: &Workload) {
        let is_new = |(height, hash): &(u64, Hash)| {
            self.final_chain.get(*height as usize) != Some(hash) && !self.conflicting_blocks.contains(hash)
        };
        for (_, hash) in Vec::from_iter(self.blocks.list_ancestors(hash).take_while(is_new)).into_iter().rev() {
            match self.tentative_blocks.remove(&hash).filter(|block| self.final_chain.last() == Some(&block.parent())) {
                Some(block) => self.extend_final_chain(&block, workload),
                None => drop(self.conflicting_blocks.insert(hash)),
            }
        }
        let (node, payload) = (&mut self.nodes[index], workload.get_payload(&hash));
        self.report.extend_transcript(hash, [index as u64, now.as_millis() as u64]);
        node.report_stall(now, self.healed_at, &mut self.report);
        (node.final_height, node.final_hash, node.progress_at) = (height, hash, now);
        if node.recovering_since.is_some_and(|time| time <= payload.built_at) {
            node.end_recovery(now, &mut self.report);
        }
        for (lane_index, lane) in workload.lanes.iter().enumerate().filter(|(_, lane)| lane.entry_node == index) {
            for batch in lane.batches[..payload.batch_counts[lane_index]].iter().skip(self.reported_counts[lane_index])
            {
                self.reported_counts[lane_index] += 1;
                self.report.final_transfer_count += u64::from(batch.transfer_count);
                self.report.latencies.record_latency(now - batch.submitted_at, batch.transfer_count);
            }
        }
    }

    fn extend_final_chain(&mut self, block: &Block, workload: &Workload) {
        self.final_chain.push(block.hash());
        self.tentative_blocks.retain(|_, other| other.height() > block.height());
        self.report.attacker_block_share.add_sample(!self.honest_keys.contains(&block.header().leader), 1);
        self.weights.record_final_block(block, &self.honest_keys);

        // The oldest batch of each lane that the ancestors lack has waited at least until this block.
        let payload = workload.get_payload(&block.hash());
        for (lane, included_count) in workload.lanes.iter().zip(self.included_counts) {
            if let Some((batch, healed_at)) = lane.batches.get(included_count).zip(self.healed_at) {
                let start = batch.submitted_at.max(healed_at);
                let downtime = self.outage.end.min(payload.built_at).saturating_sub(self.outage.start.max(start));
                let wait = payload.built_at.saturating_sub(start + downtime);
                raise_maximum(&mut self.report.longest_censorship_seconds, wait);
            }
        }
        self.included_counts = payload.batch_counts;
    }

    pub fn record_signer_table(&mut self, table: &SignerTable) {
        let mut share = Share::default();
        table.signers.iter().for_each(|signer| {
            share.add_sample(signer.key != VACANT_KEY && !self.honest_keys.contains(&signer.key), signer.weight)
        });
        self.report.largest_attacker_table_share = self.report.largest_attacker_table_share.max(share.to_ratio());
    }

    pub fn record_status(&mut self, withheld_reason: Option<PendingReason>, tree_block_count: usize) {
        self.report.largest_tree_block_count = self.report.largest_tree_block_count.max(tree_block_count as u64);
        if let Ok(serde_json::Value::String(name)) = serde_json::to_value(withheld_reason) {
            *self.report.withheld_reasons.entry(name).or_default() += 1;
        }
    }

    /// Records the `conditions` that are in effect from `now` on.
    pub fn record_network_state(&mut self, now: Duration, conditions: &Conditions) {
        let is_faulty = conditions.is_faulty();
        if is_faulty == self.healed_at.is_some() {
            for node in &mut self.nodes {
                node.report_stall(now, self.healed_at, &mut self.report);
                node.end_recovery(now, &mut self.report);
                node.recovering_since = (!is_faulty && !node.is_down).then_some(now);
            }
            self.healed_at = (!is_faulty).then_some(now);
        }
    }

    pub fn record_crash(&mut self, now: Duration, index: usize) {
        let node = &mut self.nodes[index];
        node.report_stall(now, self.healed_at, &mut self.report);
        node.end_recovery(now, &mut self.report);
        let was_down = std::mem::replace(&mut node.is_down, true);
        if self.nodes.iter().all(|node| node.is_down) {
            self.outage.start = if was_down { self.outage.start } else { now };
        }
    }

    pub fn record_start(&mut self, now: Duration, index: usize, final_height: u64) {
        if self.nodes.iter().all(|node| node.is_down) {
            self.outage.end = now;
        }
        self.nodes[index] = NodeRecord {
            final_hash: self.nodes[index].final_hash,
            final_height,
            progress_at: now,
            recovering_since: self.healed_at.and(Some(now)),
            is_down: false,
        };
    }

    /// Returns the smallest final height and the earliest last progress among the running nodes.
    pub fn get_slowest_progress(&self) -> (u64, Duration) {
        let running_nodes = self.nodes.iter().filter(|node| !node.is_down);
        let height = running_nodes.clone().map(|node| node.final_height).min();
        height.zip(running_nodes.map(|node| node.progress_at).min()).unwrap_or_default()
    }

    /// Counts every wait that has not ended as if it ended at `now`.
    pub fn build_report(&self, now: Duration, workload: &Workload, block_count: u64) -> Report {
        let final_hashes = Vec::from_iter(self.nodes.iter().map(|node| node.final_hash));
        let mut report = Report {
            final_block_count: self.final_chain.len() as u64 - 1,
            conflict_count: self.conflicting_blocks.len() as u64,
            confirmed_block_count: self.blocks.count_confirmed_blocks(),
            reverted_confirmation_count: self.blocks.count_reverted_blocks(&final_hashes),
            published_block_count: self.blocks.count_blocks(),
            attacker_weight_share: self.weights.attacker_share,
            simulated_seconds: now.as_secs() as f64,
            ..self.report.clone()
        };
        for mut node in self.nodes.iter().cloned() {
            node.report_stall(now, self.healed_at, &mut report);
            node.end_recovery(now, &mut report);
        }
        // A pending transfer counts as never final once it is older than the slowest final one, unless the run
        // has reached its block count. It then counts with its age.
        let is_complete = self.get_slowest_progress().0 >= block_count && report.final_transfer_count > 0;
        let max_seconds = if report.final_transfer_count == 0 { 0.0 } else { report.latencies.compute_quantile(1.0) };
        for (lane, reported_count) in workload.lanes.iter().zip(self.reported_counts) {
            for batch in &lane.batches[reported_count..] {
                report.pending_transfer_count += u64::from(batch.transfer_count);
                if to_seconds(now - batch.submitted_at) > max_seconds {
                    let latency = if is_complete { now - batch.submitted_at } else { Duration::MAX };
                    report.latencies.record_latency(latency, batch.transfer_count);
                }
            }
        }
        report
    }
}
