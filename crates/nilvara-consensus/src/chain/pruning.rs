//! Advances the final block, and frees what can no longer matter.

use std::{sync::Arc, time::Duration};

use nilvara_types::{Block, Hash};

use super::{CertificateLayer, Chain, validation::check_transition};
use crate::{ChainSnapshot, Effect, Omission, PayloadVerdict, TreeBlock};

impl Chain {
    /// Makes a validated child of the final block final. Returns its snapshot at a snapshot height.
    pub(crate) fn finalize_block(&mut self, hash: &Hash) -> Option<ChainSnapshot> {
        for removed in self.tree.finalize_block(hash, self.parameters().late_vote_heights) {
            self.states.remove(&removed);
        }
        self.build_snapshot()
    }

    /// Adds a child of the final block that the driver has verified as final, without checking signatures.
    pub(crate) fn handle_final_block(&mut self, now: Duration, block: &Arc<Block>, layer: &mut impl CertificateLayer) {
        let (hash, final_hash) = (block.hash(), self.tree.final_block().hash());
        assert!(block.parent() == final_hash, "final block {hash} does not extend final block {final_hash}");
        if self.tree.get_block(&hash).is_none() {
            let state = check_transition(&self.genesis, &self.states[&final_hash], block, true);
            self.insert_block(
                now,
                block,
                state.unwrap_or_else(|error| panic!("final block {hash} is invalid: {error}")),
            );
        }
        self.height_limit.raise_to(block.height());
        self.handle_payload_verdict(now, hash, PayloadVerdict::Valid { omission: Omission::None });
        assert!(self.tree.get_validated(&hash).is_some(), "final block {hash} has an invalid payload");
        let snapshot = self.finalize_block(&hash);
        self.effects.extend(snapshot.map(Effect::Snapshot));
        let orphans = self.adopt_orphans(now, &hash);
        self.admit_blocks(now, orphans, layer);
    }

    /// Bounds the memory per height while finality is stalled: frees the votes that no new block can include, and
    /// evicts side blocks without votes, unless they are `required`. Evicting votes would lower the support of their
    /// ancestors, at a different time on each node.
    pub(super) fn sweep_tree(&mut self, now: Duration, required: &[Hash]) {
        let (tree, late_vote_heights) = (&self.tree, self.parameters().late_vote_heights);
        let is_old = |block: &TreeBlock| block.received_at() + 8 * self.delay_bound() <= now;
        let (mut released, mut evicted) = (Vec::new(), Vec::new());
        let mut stack = vec![tree.base()];
        while let Some(block) = stack.pop() {
            if !self.is_far_below_tip(block.height()) {
                continue;
            }
            if tree.get_support(block) == 0 && is_old(block) && !required.contains(&block.hash()) {
                evicted.push(block.hash());
                continue;
            }
            // A block without a validated child can still become the tip, and then needs its votes for a quorum.
            if !block.votes().is_empty() && tree.list_children(block).any(|child| child.validated_at().is_some()) {
                released.push(block.hash());
            }
            stack.extend(tree.list_children(block));
        }

        let tip_height = tree.tip().height();
        self.own_votes.retain(|_, vote| vote.parent_height + late_vote_heights > tip_height);
        self.pending_headers.remove_below(tip_height.saturating_sub(late_vote_heights));
        released.iter().for_each(|hash| self.tree.release_votes(hash));
        for hash in &evicted {
            self.tree.evict_leaf(hash);
            self.states.remove(hash);
        }
        if !evicted.is_empty() {
            self.effects.push(Effect::DiscardBlocks(evicted));
        }
    }
}
