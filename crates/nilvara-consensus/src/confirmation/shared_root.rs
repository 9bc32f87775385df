//! Which received votes are provably older than a block or the attacker's, because they lie outside a root.
//!
//! A root that this node had `Δ` before a block's anchor was on every honest miner's chain before the block existed. So
//! every newer honest vote supports it, and votes from before that root cannot delay the confirmation of the block's
//! children, however late they arrive. See `journal/hoarded-votes.md`.

use std::{collections::VecDeque, time::Duration};

use super::{
    cutoff::{Cutoff, sum_included_work},
    tracked_block::TrackedBlock,
};
use crate::{BlockTree, TreeBlock};

/// The roots that no honest miner can have left, as far as the certificates show.
#[derive(Clone, Copy, Debug)]
pub struct UncontestedRoots {
    /// Every certified block from this height on is on the best chain. It is above the final block.
    pub min_height: u64,
    /// An epoch's start discards all roots.
    pub epoch_started_at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct SharedRoot {
    height: u64,
    /// `Δ` before the block's anchor.
    required_at: Duration,
    /// The part of the root's support that the block and its ancestors include.
    included_work: u128,
}

impl SharedRoot {
    /// Returns the highest such root of `block` above the final block. `ancestors` ends with its parent.
    pub fn find_for_block(
        tree: &BlockTree,
        block: &TreeBlock,
        cutoff: Cutoff,
        ancestors: &VecDeque<TrackedBlock>,
        delay_bound: Duration,
    ) -> Option<Self> {
        let required_at = cutoff.anchor_time?.checked_sub(delay_bound)?;
        let mut candidates = (tree.final_block().height() + 1..block.height()).rev().zip(ancestors.iter().rev());
        let (height, _) = candidates.find(|(_, ancestor)| ancestor.is_mature_root(required_at, Duration::ZERO))?;
        let (counted_height, counted_work) = match ancestors.back()?.shared_root {
            Some(inherited) if inherited.height == height => (block.height() - 1, inherited.included_work),
            _ => (height, 0),
        };
        let root = tree.get_best_block(height)?.hash();
        let blocks = tree.list_ancestors(block).take_while(|block| block.height() > counted_height);
        let works = blocks.map(|block| sum_included_work(tree, block, None, |parent| tree.is_ancestor(&root, parent)));
        Some(Self { height, required_at, included_work: counted_work + works.sum::<u128>() })
    }

    /// Returns the received work that honest miners may have found after the block's creation, or `None` if one of them
    /// may have left the root. `blocks` starts at the tree's base.
    pub fn compute_newer_work(
        &self,
        tree: &BlockTree,
        blocks: &VecDeque<TrackedBlock>,
        roots: UncontestedRoots,
    ) -> Option<u128> {
        let root = tree.get_best_block(self.height).filter(|_| self.height >= roots.min_height)?;
        let rooted_at = blocks[(self.height - tree.base().height()) as usize].rooted_at?;
        (rooted_at.max(roots.epoch_started_at) <= self.required_at).then(|| tree.get_support(root) - self.included_work)
    }
}
