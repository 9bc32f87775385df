//! Infers load spikes, partitions and their healing from the votes and blocks that the attacker receives.

use std::{collections::BTreeMap, time::Duration};

use nilvara_consensus::BlockTree;
use nilvara_types::{Hash, Vote};

/// Votes this many blocks away from the best chain come from nodes that are partitioned from the others.
const PARTITION_DEPTH: usize = 2;
/// A partition shows in at least one vote in this many.
const PARTITION_VOTE_DIVISOR: usize = 8;
const MIN_SAMPLE_VOTE_COUNT: usize = 32;
/// A transaction rate of this multiple of the moving average is a spike.
const SPIKE_FACTOR: f64 = 1.8;
const AVERAGE_WEIGHT: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    LoadSpike,
    Partition,
    Healing,
}

impl Trigger {
    pub fn get_counter_name(self) -> &'static str {
        match self {
            Self::LoadSpike => "releases_at_load_spike",
            Self::Partition => "releases_at_partition",
            Self::Healing => "releases_at_healing",
        }
    }
}

#[derive(Default)]
pub struct TriggerMonitor {
    /// The event of the last update.
    pub trigger: Option<Trigger>,
    pub is_partitioned: bool,
    /// The honest votes since the last sample, by parent.
    vote_counts: BTreeMap<Hash, usize>,
    next_sample_at: Duration,
    sampled_height: u64,
    /// Transactions per millisecond.
    average_rate: Option<f64>,
}

impl TriggerMonitor {
    pub fn record_vote(&mut self, vote: &Vote) {
        *self.vote_counts.entry(vote.parent()).or_default() += 1;
    }

    /// An own block at the tip is no sample of the load.
    pub fn update_triggers(&mut self, now: Duration, delay_bound: Duration, tree: &BlockTree, is_own_tip: bool) {
        // The other side's backlog shows a healing before the votes reunite.
        let spike = if self.is_partitioned { Trigger::Healing } else { Trigger::LoadSpike };
        self.trigger = (!is_own_tip && self.detect_spike(tree)).then_some(spike);
        let vote_count: usize = self.vote_counts.values().sum();
        if now < self.next_sample_at || vote_count < MIN_SAMPLE_VOTE_COUNT {
            return;
        }
        self.next_sample_at = now + delay_bound / 4;
        let is_distant = |parent: &Hash| {
            let ancestor = tree.get_block(parent).and_then(|block| tree.list_ancestors(block).nth(PARTITION_DEPTH - 1));
            // Finality on one side prunes the other side's branch from the tree.
            ancestor.map_or(self.is_partitioned, |ancestor| !tree.is_on_best_chain(ancestor))
        };
        let distant_votes = self.vote_counts.iter().filter(|(parent, _)| is_distant(parent));
        let is_partitioned = distant_votes.map(|(_, count)| count).sum::<usize>() * PARTITION_VOTE_DIVISOR > vote_count;
        self.vote_counts.clear();
        if std::mem::replace(&mut self.is_partitioned, is_partitioned) != is_partitioned {
            self.trigger = Some(if is_partitioned { Trigger::Partition } else { Trigger::Healing });
        }
    }

    fn detect_spike(&mut self, tree: &BlockTree) -> bool {
        let tip = tree.tip().block().header();
        if std::mem::replace(&mut self.sampled_height, tip.height) == tip.height {
            return false;
        }
        let Some(parent) = tree.get_parent(tree.tip()).filter(|parent| parent.height() > 0) else { return false };
        let elapsed_ms = tip.timestamp_ms.saturating_sub(parent.block().header().timestamp_ms).max(1);
        let rate = f64::from(tip.payload.transaction_count) / elapsed_ms as f64;
        let average_rate = self.average_rate.unwrap_or(rate);
        self.average_rate = Some(average_rate + AVERAGE_WEIGHT * (rate - average_rate));
        rate > SPIKE_FACTOR * average_rate
    }
}
