//! When a stalled signer names a block, and which named block it prepares.
//!
//! A turn succeeds if all honest signers prepare its block, and none prepares a higher rival before the certificate
//! arrives. Each rule removes one way to make every honest turn fail. See `journal/turn-order.md`.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::TieBreak;

use super::{
    BlockId, ChainView, Finality,
    chain_view::{is_compatible, is_descendant},
    draw_tie_break_signer,
    signing::UNSIGNED,
    stall::ForkChoice,
    verification::SignedMessage,
};
use crate::{Effect, Now};

/// A named block may lie this many heights above the tip. A higher one would use up the turns in between.
const MAX_NAME_LEAD_HEIGHTS: u64 = 1;

/// An own prepare, and when its certificate is overdue.
#[derive(Clone, Copy)]
struct PendingPrepare {
    block: BlockId,
    overdue_at: Duration,
}

/// The state of one epoch.
#[derive(Default)]
pub(super) struct Turns {
    /// When each recent root becomes binding, by its height. By then, every honest name extends it or a higher root.
    binding_times: BTreeMap<u64, Duration>,
    /// The last prepare in a stall.
    last_prepare: Option<PendingPrepare>,
    /// The last prepare of a named block.
    followed_name: Option<PendingPrepare>,
    followed_at: Duration,
    /// The tip's height and the root at the last draw of the tie-break signer.
    last_draw: Option<(u64, BlockId)>,
}

impl Finality {
    pub(super) fn record_stalled_prepare(&mut self, now: Now, block: BlockId, is_named: bool) {
        // The name and the prepares take Δ each. The rest allows for fsync.
        let prepare = Some(PendingPrepare { block, overdue_at: now.monotonic + self.timeouts.delay_bound * 9 / 4 });
        self.turns.last_prepare = prepare;
        if is_named {
            (self.turns.followed_name, self.turns.followed_at) = (prepare, now.monotonic);
        }
    }

    /// Expires the pending prepares, and records when `root` becomes binding.
    pub(super) fn update_turns(&mut self, now: Now, chain: &impl ChainView, root: BlockId) {
        let turns = &mut self.turns;
        for prepare in [&mut turns.last_prepare, &mut turns.followed_name] {
            prepare.take_if(|PendingPrepare { block, overdue_at }| {
                now.monotonic > *overdue_at
                    || (block.height <= root.height && *block != root)
                    || self.tie_breaks.count_names(block.height) > 1
            });
        }
        if turns.binding_times.is_empty() {
            turns.binding_times.insert(self.history.get_height(), now.monotonic);
        }
        let binding_at = turns.binding_times.entry(root.height).or_insert(now.monotonic + 2 * self.timeouts.delay_bound);
        let has_turn_succeeded = now.monotonic < *binding_at
            && turns.followed_name.is_some_and(|name| is_descendant(chain, name.block, root))
            && self.tie_breaks.list_blocks().any(|named| named == root);
        if has_turn_succeeded {
            *binding_at = now.monotonic;
        }
        if let Some((&binding_height, _)) = turns.binding_times.iter().rfind(|(_, time)| **time <= now.monotonic) {
            turns.binding_times.retain(|height, _| *height >= binding_height);
        }
        if has_turn_succeeded {
            self.record_successful_turn(now);
        }
    }

    /// Names the tip in this signer's turn.
    pub(super) fn name_tie_break(
        &mut self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, tip, .. }: ForkChoice,
        effects: &mut Vec<Effect>,
    ) {
        let is_current = |named: BlockId| named.height == tip.height && self.extends_binding_root(chain, named);
        if tip.height > root.height.max(self.get_own_state().prepared.height)
            && self.is_eligible(now, chain, tip)
            && self.turns.last_prepare.is_none_or(|prepare| is_descendant(chain, tip, prepare.block))
            && !self.tie_breaks.list_blocks().any(is_current)
            && self.turns.last_draw.replace((tip.height, root)) != Some((tip.height, root))
            && self.tie_breaks.is_useful(tip, tip.height)
            && draw_tie_break_signer(&self.checkpoint, tip.height) == Some(self.keyring.public_key())
        {
            let boundary = self.checkpoint.boundary;
            let mut tie_break = TieBreak { boundary, height: tip.height, block: tip.hash, signature: UNSIGNED };
            tie_break.signature = self.keyring.sign(&tie_break.compute_signing_hash());
            self.publish_message(now, SignedMessage::TieBreak(tie_break), effects);
        }
    }

    /// Returns whether `block` extends the highest binding root, or a higher certified block.
    fn extends_binding_root(&self, chain: &impl ChainView, block: BlockId) -> bool {
        let binding_height = self.turns.binding_times.keys().next().filter(|_| self.find_provisional_root(chain).is_none());
        self.extends_certified_block(chain, block, binding_height.copied().unwrap_or(0))
    }

    /// Returns whether `block` extends a certified or final block at or above `min_height`.
    pub(super) fn extends_certified_block(&self, chain: &impl ChainView, block: BlockId, min_height: u64) -> bool {
        let roots = self.pool.list_certified_blocks().chain([chain.get_final_block().into()]);
        roots.take_while(|root| root.height >= min_height).any(|root| is_descendant(chain, block, root))
    }

    /// Returns the named block to prepare now: the lowest one, or its highest named descendant.
    pub(super) fn select_named_block(
        &self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, confirmed, tip }: ForkChoice,
    ) -> Option<BlockId> {
        let used_height = root.height.max(self.get_own_state().prepared.height);
        let min_height = (used_height + 1).max(tip.height.saturating_sub(self.max_tie_break_lag));
        let (mut selected, mut required_ancestor) = (None, self.turns.followed_name.map(|name| name.block));
        // Most stalls need only one turn, so the first does not wait for the lower ones.
        let is_first_turn = self.turns.followed_at <= self.advanced_at.max(self.suspended_at);
        for height in min_height..=tip.height + MAX_NAME_LEAD_HEIGHTS {
            // The drawn signer has the block within Δ, and its name takes another Δ.
            let is_closed = |reached_at| reached_at + 2 * self.timeouts.delay_bound <= now.monotonic;
            let is_open = self.tie_breaks.count_names(height) == 0 && !self.open_heights.find_time(height).is_some_and(is_closed);
            if is_open && !is_first_turn {
                break;
            }
            let named_block = self.tie_breaks.list_blocks().find(|&block| {
                block.height == height
                    && self.extends_binding_root(chain, block)
                    && required_ancestor.is_none_or(|ancestor| is_descendant(chain, block, ancestor))
                    && self.is_eligible(now, chain, block)
                    && is_compatible(chain, block, confirmed)
            });
            if named_block.is_some() {
                (selected, required_ancestor) = (named_block, named_block);
            }
        }
        selected
    }
}
