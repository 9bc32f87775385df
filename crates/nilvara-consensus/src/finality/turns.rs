//! When a stalled signer names a block, and which named block it prepares.
//!
//! A turn succeeds if all honest signers prepare its block, and none prepares a higher rival before the certificate
//! arrives. Each rule removes one way to make every honest turn fail. See `journal/turn-order.md`.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::{Phase, TieBreak};

use super::{
    BlockId, ChainView, Finality,
    chain_view::{is_compatible, is_descendant, is_validated, list_ancestors},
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
    /// When the signer last prepared at a height that has a name.
    last_turn_at: Duration,
    /// The tip and the root at the last search for a block to name, and when the next one is due without a change.
    last_search: ([BlockId; 2], Duration),
    /// The height of the longest branch at that search.
    searched_height: u64,
}

impl Finality {
    /// Most stalls need only one turn, so the first has shorter waits.
    fn is_first_turn(&self) -> bool {
        self.turns.last_turn_at <= self.advanced_at.max(self.suspended_at)
    }

    /// Returns whether an honest name for `height`, or the prepares of a missing named block, can still be in transit.
    fn is_turn_open(&self, now: Now, chain: &impl ChainView, height: u64) -> bool {
        let is_recent = |time: Duration| now.monotonic < time + self.timeouts.round_trip;
        let mut names = self.tie_breaks.list_names(height).peekable();
        match names.peek() {
            // The signers that fetch the block first take another round trip.
            Some(_) => {
                names.all(|(&block, &time)| is_recent(time + self.timeouts.round_trip) && !is_validated(chain, block))
            }
            None => self.open_heights.find_time(height).is_none_or(is_recent),
        }
    }

    pub(super) fn record_stalled_prepare(&mut self, now: Now, block: BlockId, is_named: bool) {
        // A signer that has refused the block needs another round trip to fetch it.
        let round_trip_count = if self.is_first_turn() { 1 } else { 2 };
        // Signers get the name within Δ of each other, but can prepare it at very different times.
        let named_at = self.tie_breaks.list_names(block.height).map(|(_, time)| *time).min();
        let overdue_at = named_at.unwrap_or(now.monotonic) + round_trip_count * self.timeouts.round_trip;
        let prepare = Some(PendingPrepare { block, overdue_at });
        self.turns.last_prepare = prepare;
        if is_named {
            self.turns.followed_name = prepare;
        }
        if named_at.is_some() {
            self.turns.last_turn_at = now.monotonic;
        }
    }

    /// Expires the pending prepares, and records when `root` becomes binding.
    pub(super) fn update_turns(&mut self, now: Now, chain: &impl ChainView, root: BlockId) {
        let turns = &mut self.turns;
        for prepare in [&mut turns.last_prepare, &mut turns.followed_name] {
            prepare.take_if(|PendingPrepare { block, overdue_at }| {
                // An honest signer has then prepared the rival, so the turn has failed.
                let is_split =
                    self.pool.list_supported_blocks().any(|rival| rival.height == block.height && rival != *block);
                now.monotonic > *overdue_at || is_split || (block.height <= root.height && *block != root)
            });
        }
        if turns.binding_times.is_empty() {
            turns.binding_times.insert(self.history.get_height(), now.monotonic);
        }
        let binding_at =
            turns.binding_times.entry(root.height).or_insert(now.monotonic + 2 * self.timeouts.delay_bound);
        if turns.followed_name.is_some_and(|name| is_descendant(chain, name.block, root))
            && self.tie_breaks.list_blocks().any(|named| named == root)
        {
            *binding_at = now.monotonic;
        }
        if let Some((&binding_height, _)) = turns.binding_times.iter().rfind(|(_, time)| **time <= now.monotonic) {
            turns.binding_times.retain(|height, _| *height >= binding_height);
        }
    }

    /// Names the tip in this signer's turn, or else a block of the longest branch. Otherwise an attacker could keep each
    /// drawn signer's tip at another height.
    pub(super) fn name_tie_break(
        &mut self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, tip, .. }: ForkChoice,
        effects: &mut Vec<Effect>,
    ) {
        let (searched_blocks, next_search_at) = self.turns.last_search;
        if searched_blocks == [tip, root] && now.monotonic < next_search_at {
            return;
        }
        self.turns.last_search = ([tip, root], now.monotonic + self.timeouts.delay_bound / 8);
        let base =
            self.turns.last_prepare.map(|prepare| prepare.block).or(self.find_provisional_root(chain)).unwrap_or(root);
        let descendants = chain.list_validated_descendants(base.hash);
        let highest = descendants.filter(|&block| self.is_eligible(now, chain, block)).max().unwrap_or(base);
        // Each signer takes one turn among blocks that arrive together, but none from before the stall or a suspension.
        let searched_height = std::mem::replace(&mut self.turns.searched_height, highest.height);
        let is_continuous = now.monotonic < next_search_at + self.timeouts.delay_bound;
        let new_count = if is_continuous { highest.height.saturating_sub(searched_height) } else { 1 };
        let ancestors = list_ancestors(chain, highest.hash).take(new_count.min(self.max_tie_break_lag).max(1) as usize);
        let min_height = root.height.max(self.get_own_state().prepared.height) + 1;
        let block = [tip].into_iter().chain(ancestors.map(BlockId::from)).find(|&block| {
            let is_current = |named: BlockId| named.height == block.height && self.extends_binding_root(chain, named);
            block.height >= min_height
                && draw_tie_break_signer(&self.checkpoint, block.height) == Some(self.keyring.public_key())
                && is_descendant(chain, block, base)
                && self.is_eligible(now, chain, block)
                && !self.tie_breaks.list_blocks().any(is_current)
                && self.tie_breaks.is_useful(block, tip.height)
        });
        if let Some(BlockId { height, hash }) = block {
            let boundary = self.checkpoint.boundary;
            let mut tie_break = TieBreak { boundary, height, block: hash, signature: UNSIGNED };
            tie_break.signature = self.keyring.sign(&tie_break.compute_signing_hash());
            self.publish_message(now, SignedMessage::TieBreak(tie_break), effects);
        }
    }

    /// Returns whether `block` extends the highest binding root, or a higher certified block.
    fn extends_binding_root(&self, chain: &impl ChainView, block: BlockId) -> bool {
        let binding_height =
            self.turns.binding_times.keys().next().filter(|_| self.find_provisional_root(chain).is_none());
        self.extends_certified_block(chain, block, binding_height.copied().unwrap_or(0))
    }

    /// Returns whether `block` extends a certified or final block at or above `min_height`.
    pub(super) fn extends_certified_block(&self, chain: &impl ChainView, block: BlockId, min_height: u64) -> bool {
        let mut ancestors = list_ancestors(chain, block.hash).take_while(|ancestor| ancestor.height() >= min_height);
        is_validated(chain, block)
            && (min_height <= self.history.get_height()
                || ancestors
                    .any(|ancestor| self.pool.is_certified(&self.build_statement(ancestor.into(), Phase::Prepare))))
    }

    /// Returns the named block to prepare now: the lowest one, or its highest named descendant. It may be overdue, because
    /// a signer that fetches a block late can find it overdue although the drawn signer did not.
    pub(super) fn select_named_block(
        &self,
        now: Now,
        chain: &impl ChainView,
        ForkChoice { root, confirmed, tip }: ForkChoice,
    ) -> Option<BlockId> {
        let used_height = root.height.max(self.get_own_state().prepared.height);
        let min_height = (used_height + 1).max(tip.height.saturating_sub(self.max_tie_break_lag));
        let (mut selected, mut required_ancestor) = (None, self.turns.followed_name.map(|name| name.block));
        for height in min_height..=tip.height + MAX_NAME_LEAD_HEIGHTS {
            if !self.is_first_turn() && self.is_turn_open(now, chain, height) {
                break;
            }
            let named_block = self.tie_breaks.list_blocks().find(|&block| {
                block.height == height
                    && self.extends_binding_root(chain, block)
                    && required_ancestor.is_none_or(|ancestor| is_descendant(chain, block, ancestor))
                    && is_compatible(chain, block, confirmed)
            });
            if named_block.is_some() {
                (selected, required_ancestor) = (named_block, named_block);
            }
        }
        selected
    }
}
