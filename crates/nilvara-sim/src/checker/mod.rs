//! Checks what honest nodes report against the promises. It calls no consensus code.

mod confirmations;
#[cfg(test)]
mod tests;
mod weight;

use std::{ops::Range, sync::Arc, time::Duration};

use confirmations::{ConfirmationChecker, Coverage, Loss};
use foldhash::HashSet;
use nilvara_types::{Block, Genesis, Hash, PendingReason, PublicKey, SignerTable};
use weight::WeightChecker;

use crate::{
    Conditions, Report, Share,
    report::to_seconds,
    workload::{BatchCounts, Workload},
};

#[derive(Clone, Default)]
struct NodeRecord {
    is_down: bool,
    /// From a heal or a restart, at `reconnected_at`, until the node has the other nodes' blocks.
    is_lagging: bool,
    reconnected_at: Duration,
    root: Hash,
    tip: Hash,
    confirmed_tip: Hash,
    final_height: u64,
    /// The last finalization or start.
    progress_at: Duration,
    /// The last heal or restart, until the node finalizes a block that was built after it.
    recovering_since: Option<Duration>,
}

pub(crate) struct Checker {
    pub report: Report,
    confirmations: ConfirmationChecker,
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
    delay_bound: Duration,
    /// Whether a partition or an added delay is in effect.
    exceeds_delay_bound: bool,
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
            confirmations: ConfirmationChecker::new(hash),
            nodes: vec![NodeRecord { root: hash, tip: hash, ..NodeRecord::default() }; honest_keys.len()],
            honest_keys,
            final_chain: vec![hash],
            conflicting_blocks: HashSet::default(),
            weights: WeightChecker::new(genesis),
            outage: Range::default(),
            included_counts: BatchCounts::default(),
            reported_counts: BatchCounts::default(),
            healed_at: Some(Duration::ZERO),
            delay_bound: Duration::from_millis(genesis.parameters.delay_bound_ms),
            exceeds_delay_bound: false,
        }
    }

    /// Records a block that an honest node has accepted.
    pub fn record_block(&mut self, now: Duration, block: &Block) {
        self.confirmations.record_block(now, block.hash(), block.parent());
    }

    /// Returns whether the fork choice of node `index` counts. That of a restarted node counts once it has caught up.
    fn is_synchronous(&self, index: usize) -> bool {
        !self.nodes[index].is_down
            && match self.confirmations.coverage() {
                Coverage::None => false,
                Coverage::NewForks => true,
                Coverage::Full => !self.nodes[index].is_lagging,
            }
    }

    /// Ends the exclusions after a heal or a restart at the first moment at which the delay bound holds for blocks: a
    /// node lags while it cannot select a block of another's best chain that is above its final block and `Δ` old.
    pub fn update_lagging_nodes(&mut self, now: Duration, can_select: impl Fn(usize, &Hash) -> bool) {
        let is_awaited = |node: &NodeRecord| node.is_lagging && !node.is_down;
        if self.exceeds_delay_bound || !self.nodes.iter().any(is_awaited) {
            return;
        }
        let tips = self.nodes.iter().filter(|node| !node.is_down).map(|node| &node.tip);
        let due_time = now.saturating_sub(self.delay_bound);
        let due_blocks =
            HashSet::from_iter(tips.map(|tip| self.confirmations.find_ancestor_accepted_by(tip, due_time)));
        for (index, node) in self.nodes.iter_mut().enumerate().filter(|(_, node)| is_awaited(node)) {
            let final_hash = &self.final_chain[(node.final_height as usize).min(self.final_chain.len() - 1)];
            let is_missing = |hash| self.confirmations.is_descendant(hash, final_hash) && !can_select(index, hash);
            node.is_lagging = due_blocks.iter().any(is_missing);
            raise_maximum(&mut self.report.longest_catch_up_seconds, now - node.reconnected_at);
        }
        if self.confirmations.coverage() == Coverage::NewForks && !self.nodes.iter().any(is_awaited) {
            self.confirmations.set_coverage(Coverage::Full);
        }
        (0..self.nodes.len()).for_each(|index| self.check_tip(index));
    }

    fn check_tip(&mut self, index: usize) {
        if self.is_synchronous(index) {
            self.confirmations.revert_conflicts(&self.nodes[index].root, Loss::Overruled);
            self.confirmations.revert_conflicts(&self.nodes[index].tip, Loss::Outweighed);
        }
    }

    /// `get_support` returns the support of a block at node `index`.
    pub fn record_tip(
        &mut self,
        now: Duration,
        index: usize,
        root: Hash,
        tip: Hash,
        get_support: impl Fn(&Hash) -> Option<u128>,
    ) {
        if (root, tip) == (self.nodes[index].root, self.nodes[index].tip) {
            return;
        }
        // Votes and a certificate can arrive in one tick. The votes are the cause if they suffice from the old root.
        if self.is_synchronous(index)
            && let Some([abandoned, rival]) = self.confirmations.find_fork(&self.nodes[index].tip, &tip)
            && self.confirmations.find_fork(&self.nodes[index].root, &rival).is_none()
            && get_support(&abandoned).is_some_and(|support| get_support(&rival) >= Some(support))
        {
            self.confirmations.revert_conflicts(&self.nodes[index].root, Loss::Overruled);
            self.confirmations.revert_conflicts(&rival, Loss::Outweighed);
        }
        (self.nodes[index].root, self.nodes[index].tip) = (root, tip);
        self.report.extend_transcript(tip, [index as u64, now.as_millis() as u64]);
        self.check_tip(index);
    }

    /// A node that has no confirmed block names its final block, which does not count.
    pub fn record_confirmation(&mut self, index: usize, hash: Hash, get_final_hash: impl Fn() -> Hash) {
        if std::mem::replace(&mut self.nodes[index].confirmed_tip, hash) != hash
            && hash != get_final_hash()
            && self.confirmations.record_confirmation(&hash)
        {
            // A certificate at one node must not hide that votes outweigh the block at another.
            let mut indexes = Vec::from_iter(0..self.nodes.len());
            indexes.sort_by_cached_key(|index| self.confirmations.find_fork(&self.nodes[*index].root, &hash).is_some());
            indexes.into_iter().for_each(|index| self.check_tip(index));
        }
    }

    /// Records that node `index` has reported the consecutive `blocks` final.
    pub fn record_final_blocks(&mut self, now: Duration, index: usize, blocks: &[Arc<Block>], workload: &Workload) {
        for block in blocks {
            let height = block.height() as usize;
            if height == self.final_chain.len() && block.parent() == self.final_chain[height - 1] {
                self.extend_final_chain(block, workload);
            } else if self.final_chain.get(height) != Some(&block.hash()) {
                self.conflicting_blocks.insert(block.hash());
            }
        }
        let node = &mut self.nodes[index];
        let Some(block) = blocks.last().filter(|block| block.height() > node.final_height) else { return };
        let payload = workload.get_payload(&block.hash());
        self.report.extend_transcript(block.hash(), [index as u64, now.as_millis() as u64]);
        node.report_stall(now, self.healed_at, &mut self.report);
        (node.final_height, node.progress_at) = (block.height(), now);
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
        self.confirmations.record_final_block(&block.hash());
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
        table
            .signers
            .iter()
            .for_each(|signer| share.add_sample(!self.honest_keys.contains(&signer.key), signer.weight));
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
        let (exceeds_delay_bound, is_faulty) = (conditions.exceeds_delay_bound(), conditions.is_faulty());
        if is_faulty == self.healed_at.is_some() {
            for node in &mut self.nodes {
                node.report_stall(now, self.healed_at, &mut self.report);
                node.end_recovery(now, &mut self.report);
                node.recovering_since = (!is_faulty && !node.is_down).then_some(now);
            }
            self.healed_at = (!is_faulty).then_some(now);
        }
        if std::mem::replace(&mut self.exceeds_delay_bound, exceeds_delay_bound) != exceeds_delay_bound {
            self.confirmations.set_coverage(if exceeds_delay_bound { Coverage::None } else { Coverage::NewForks });
            self.nodes.iter_mut().for_each(|node| (node.is_lagging, node.reconnected_at) = (true, now));
        }
    }

    pub fn record_crash(&mut self, now: Duration, index: usize) {
        let node = &mut self.nodes[index];
        node.report_stall(now, self.healed_at, &mut self.report);
        node.end_recovery(now, &mut self.report);
        let was_down = std::mem::replace(&mut node.is_down, true);
        if self.nodes.iter().all(|node| node.is_down) {
            self.outage.start = if was_down { self.outage.start } else { now };
            // Votes are not stored, so they are lost once no node runs.
            if !self.exceeds_delay_bound {
                self.confirmations.set_coverage(Coverage::NewForks);
            }
        }
    }

    pub fn record_start(&mut self, now: Duration, index: usize, final_height: u64) {
        if self.nodes.iter().all(|node| node.is_down) {
            self.outage.end = now;
        }
        self.nodes[index] = NodeRecord {
            is_lagging: true,
            reconnected_at: now,
            root: self.final_chain[0],
            tip: self.final_chain[0],
            final_height,
            progress_at: now,
            recovering_since: self.healed_at.and(Some(now)),
            ..NodeRecord::default()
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
        let mut report = Report {
            final_block_count: self.final_chain.len() as u64 - 1,
            conflict_count: self.conflicting_blocks.len() as u64,
            confirmed_block_count: self.confirmations.count_confirmed_blocks(),
            reverted_confirmation_count: self.confirmations.count_losses(Loss::Outweighed),
            overruled_confirmation_count: self.confirmations.count_losses(Loss::Overruled),
            uncovered_confirmation_count: self.confirmations.count_losses(Loss::Uncovered),
            published_block_count: self.confirmations.count_blocks(),
            attacker_weight_share: self.weights.compute_attacker_share(),
            weightless_work_share: self.weights.compute_weightless_share(),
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
