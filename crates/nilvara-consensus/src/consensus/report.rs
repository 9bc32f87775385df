//! Builds the [`ConsensusStatus`].

use std::time::Duration;

use nilvara_types::PendingReason;

use super::Consensus;
use crate::{ConsensusStatus, Now, TentativeBlockStatus, TreeBlock, chain::compute_rival_work};

/// Rival votes are the reported reason if they reach the block's support divided by this.
const RIVAL_SUPPORT_DIVISOR: u128 = 4;

impl Consensus {
    pub(super) fn build_status(&self, now: Now) -> ConsensusStatus {
        let tree = self.tree();
        let tentative_blocks = tree.list_subtree(tree.final_block()).skip(1);
        ConsensusStatus {
            final_height: tree.final_block().height(),
            final_hash: tree.final_block().hash(),
            root_height: self.chain.get_root_height(),
            tip_height: tree.tip().height(),
            tip_hash: tree.tip().hash(),
            withheld_reason: self.finality.find_withheld_reason(now).or_else(|| self.find_chain_reason(now.monotonic)),
            vote_work: tree.tip().vote_work(),
            measured_vote_rate: self.confirmation.get_measured_work_rate() / tree.tip().vote_work() as f64,
            blocks: tentative_blocks.filter_map(|block| self.build_block_status(now.monotonic, block)).collect(),
            signing: self.finality.get_status(now),
        }
    }

    fn build_block_status(&self, now: Duration, block: &TreeBlock) -> Option<TentativeBlockStatus> {
        let (tree, validated_at) = (self.tree(), block.validated_at()?);
        let margin = self.confirmation.get_margin(block);
        Some(TentativeBlockStatus {
            hash: block.hash(),
            parent: block.parent(),
            height: block.height(),
            is_on_best_chain: tree.is_on_best_chain(block),
            is_held_out: block.is_held_out(),
            age: now.saturating_sub(validated_at),
            confirmed_after: margin.confirmed_after,
            support: tree.get_support(block) as f64 / block.vote_work() as f64,
            rival_support: compute_rival_work(tree, block) as f64 / block.vote_work() as f64,
            required_margin: margin.required_margin,
        })
    }

    /// Returns what the next final block waits for, or `None` if the last one is recent.
    fn find_chain_reason(&self, now: Duration) -> Option<PendingReason> {
        let (tree, parameters) = (self.tree(), self.chain.parameters());
        let timeout_ms = 2 * (parameters.block_interval_ms + parameters.delay_bound_ms) + parameters.leader_timeout_ms;
        if self.finalized_at.is_some_and(|time| now < time + Duration::from_millis(timeout_ms)) {
            return None;
        }
        if self.is_paused || self.is_mining_blocked || self.get_confirmed_tip() != tree.final_block().hash() {
            return Some(PendingReason::AwaitingCertificate);
        }
        Some(match tree.get_best_block(tree.root().height() + 1) {
            None => PendingReason::AwaitingBlock,
            Some(block) if compute_rival_work(tree, block) * RIVAL_SUPPORT_DIVISOR > tree.get_support(block) => {
                PendingReason::RivalVotes
            }
            Some(block) if self.confirmation.get_margin(block).has_lagging_miners => PendingReason::DelayExceeded,
            Some(_) => PendingReason::AwaitingVotes,
        })
    }
}
