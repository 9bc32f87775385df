//! Confirmation: whether a block's lead in votes exceeds what the attacker can have hidden.
//!
//! A child `B` of `P` on the best chain is confirmed when all of these hold. `docs/protocol.md` has the proof.
//!
//! 1. `P` is confirmed, or has been the root or its ancestor for `2Δ`.
//! 2. The node has been connected since before `P` existed, which the `cutoff` module establishes.
//! 3. The node validated `B` at least `2Δ` plus its longest hold-out ago, or earlier if nodes may have refused it.
//! 4. The support that `B` had `2Δ` ago meets [`MarginRule`] against the opposing votes received until now.
//! 5. `B` has more support than the attacker's mean output since its validation.
//! 6. The miners have adopted `B`: in one period of `2Δ`, almost no votes arrived that do not support it.
//!
//! Confirmation is local and revocable. The tracker reads the block tree a few times per second, so a vote costs
//! nothing on arrival, and it stores one entry per block of the best chain.

mod cutoff;
mod shared_root;
mod tracked_block;
mod vote_rate;

use std::{collections::VecDeque, time::Duration};

use cutoff::Anchors;
use nilvara_risk::{MIN_VOTE_RISK, MarginRule};
use nilvara_types::{Hash, Parameters};
use shared_root::SharedRoot;
pub use shared_root::UncontestedRoots;
use tracked_block::{Adoption, Evaluation, TrackedBlock};
use vote_rate::RateMeter;

use crate::{BlockTree, Effect, TreeBlock};

/// The bounds that [`Effect::RiskLowered`] reports, ascending.
const RISK_LEVELS: [f64; 8] = [MIN_VOTE_RISK, 1e-8, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2];

/// The shortest time between two evaluations, and so the resolution of the confirmation time.
const MIN_EVALUATION_INTERVAL: Duration = Duration::from_millis(10);

/// The shortest time between two evaluations per evaluated block, which bounds the CPU share in a long stall.
const MIN_INTERVAL_PER_BLOCK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct MarginStatus {
    /// The lead in votes that the block must have had `2Δ` ago. `None` off the best chain, and while the node may have
    /// missed votes that are newer than the block's parent.
    pub required_margin: Option<f64>,
    /// The time from validation to confirmation, if the block is confirmed now.
    pub confirmed_after: Option<Duration>,
    /// Whether honest miners still vote on other blocks, although all should have validated this one.
    pub has_lagging_miners: bool,
}

#[derive(Debug)]
pub struct Confirmation {
    parameters: Parameters,
    rule: MarginRule,
    anchors: Anchors,
    rate_meter: RateMeter,
    /// The best chain at the last evaluation, starting at `base_height`.
    blocks: VecDeque<TrackedBlock>,
    base_height: u64,
    confirmed_tip: Hash,
    /// The final block and the root at the last evaluation.
    certified_blocks: [Hash; 2],
    has_interim_root: bool,
    uncontested_roots: Option<UncontestedRoots>,
    evaluated_at: Duration,
    deadline: Duration,
    /// The highest height that has met each of `RISK_LEVELS` while final, and the highest reported.
    achieved_heights: [u64; RISK_LEVELS.len()],
    reported_heights: [u64; RISK_LEVELS.len()],
}

impl Confirmation {
    /// `parameters` must have passed `nilvara_risk::check_parameters`.
    pub fn new(parameters: &Parameters, now: Duration) -> Self {
        Self {
            parameters: parameters.clone(),
            rule: MarginRule::new(parameters).expect("the genesis parameters were checked"),
            anchors: Anchors::default(),
            rate_meter: RateMeter::default(),
            blocks: VecDeque::new(),
            base_height: 0,
            confirmed_tip: Hash::ZERO,
            certified_blocks: [Hash::ZERO; 2],
            has_interim_root: false,
            uncontested_roots: None,
            evaluated_at: now,
            deadline: now,
            achieved_heights: Default::default(),
            reported_heights: Default::default(),
        }
    }

    /// Records a vote that this node has just mined and has not sent yet.
    pub fn record_own_vote(&mut self, now: Duration, tree: &BlockTree) {
        self.anchors.record_own_vote(now, tree.get_received_work());
    }

    /// Records that the node may have missed votes before `now`. This revokes every confirmation.
    pub fn record_reconnection(&mut self, now: Duration) {
        self.rate_meter.record_reconnection();
        self.discard_anchors(now);
    }

    /// Like [`Self::record_reconnection`], but keeps the measured vote rate.
    pub fn discard_anchors(&mut self, now: Duration) {
        self.anchors.record_reconnection();
        self.blocks.clear();
        self.deadline = now;
    }

    /// Sets whether the tree's root is provisional or from the previous epoch. Other nodes may never have it, so condition 1
    /// then accepts only the final block.
    pub fn set_interim_root(&mut self, has_interim_root: bool) {
        self.has_interim_root = has_interim_root;
    }

    pub fn set_uncontested_roots(&mut self, roots: Option<UncontestedRoots>) {
        self.uncontested_roots = roots;
    }

    /// Evaluates the rule if it is due, and returns the time by which it must be called again. The queries reflect the
    /// last call.
    pub fn update_confirmations(&mut self, now: Duration, tree: &BlockTree) -> Duration {
        let certified_blocks = [tree.final_block().hash(), tree.root().hash()];
        if now >= self.deadline
            || certified_blocks != self.certified_blocks
            || !tree.get_block(&self.confirmed_tip).is_some_and(|block| tree.is_on_best_chain(block))
        {
            self.certified_blocks = certified_blocks;
            self.rate_meter.record_received_work(now, tree.get_received_work());
            self.follow_best_chain(now, tree);
            self.evaluate_blocks(now, tree);
        }
        self.deadline
    }

    fn follow_best_chain(&mut self, now: Duration, tree: &BlockTree) {
        let (base, delay_bound) = (tree.base(), Duration::from_millis(self.parameters.delay_bound_ms));
        let pruned_count = self.blocks.iter().take_while(|tracked| tracked.hash != base.hash()).count();
        self.blocks.drain(..pruned_count);
        self.base_height = base.height();
        let is_replaced = |tracked: &mut TrackedBlock| {
            !tree.get_block(&tracked.hash).is_some_and(|block| tree.is_on_best_chain(block))
        };
        while self.blocks.pop_back_if(is_replaced).is_some() {}
        while let Some(block) = tree.get_best_block(self.base_height + self.blocks.len() as u64) {
            let cutoff = self.anchors.compute_cutoff(tree, block, self.blocks.back().and_then(|parent| parent.cutoff));
            let shared_root =
                cutoff.and_then(|cutoff| SharedRoot::find_for_block(tree, block, cutoff, &self.blocks, delay_bound));
            self.blocks.push_back(TrackedBlock::new(block.hash(), cutoff, shared_root));
        }
        let root_height = if self.has_interim_root { tree.final_block() } else { tree.root() }.height();
        for (height, tracked) in (self.base_height..).zip(&mut self.blocks) {
            tracked.rooted_at = (height <= root_height).then(|| tracked.rooted_at.unwrap_or(now));
        }
    }

    fn evaluate_blocks(&mut self, now: Duration, tree: &BlockTree) {
        let maturity = 2 * Duration::from_millis(self.parameters.delay_bound_ms);
        let evaluation = Evaluation {
            parameters: &self.parameters,
            rule: &self.rule,
            tree,
            now,
            previous_time: self.evaluated_at,
            maturity,
            measured_work_rate: self.rate_meter.get_upper_work_rate(),
        };
        let final_height = tree.final_block().height();
        // Blocks up to a mature root with the smallest bound affect no result.
        let skippable_count = self.achieved_heights[0].saturating_sub(self.base_height) as usize;
        let skippable_blocks = self.blocks.iter().skip(1).take(skippable_count);
        let first_index =
            1 + skippable_blocks.take_while(|tracked| tracked.is_mature_root(self.evaluated_at, maturity)).count();
        // Neither does a block whose parent has no anchor, as in a partition or a pause.
        let unanchored_count = self.blocks.partition_point(|tracked| tracked.cutoff.is_none());
        let indexes = first_index.max(unanchored_count + 1)..self.blocks.len();
        let root_index = (tree.root().height() - self.base_height) as usize;
        let first_counted_index = if indexes.is_empty() { indexes.end } else { root_index.min(indexes.start - 1) };
        let get_block =
            |index: usize| tree.get_best_block(self.base_height + index as u64).expect("the best chain was followed");

        let mut recent_work = 0;
        for index in (first_counted_index..self.blocks.len()).rev() {
            let block = get_block(index);
            recent_work += evaluation.sum_recent_work(block);
            let side_children = tree.list_children(block).filter(|child| !tree.is_on_best_chain(child));
            for side_block in side_children.flat_map(|child| tree.list_subtree(child)) {
                recent_work += evaluation.sum_recent_work(side_block);
            }
            self.blocks[index].recent_work = recent_work;
        }

        let root_recent_work = self.blocks[root_index].recent_work;
        let min_interval = MIN_EVALUATION_INTERVAL.max(MIN_INTERVAL_PER_BLOCK * indexes.len() as u32);
        let mut deadline = now + maturity / 16;
        self.confirmed_tip = tree.final_block().hash();
        for index in indexes {
            let (block, parent) = (get_block(index), self.blocks[index - 1]);
            let newer_work = (parent.shared_root.zip(self.uncontested_roots))
                .and_then(|(root, roots)| root.compute_newer_work(tree, &self.blocks, roots));
            let tracked = &mut self.blocks[index];
            let lagging_work = root_recent_work.max(parent.recent_work) - tracked.recent_work;
            let likely_time = tracked.evaluate_margin(&evaluation, block, &parent, lagging_work, newer_work);
            if let Some(time) = likely_time.filter(|_| parent.confirmed_at.or(parent.rooted_at).is_some()) {
                deadline = deadline.min(time);
            }
            if tracked.confirmed_at.is_some() && block.height() > final_height {
                self.confirmed_tip = tracked.hash;
            }
            for (level, achieved_height) in RISK_LEVELS.into_iter().zip(&mut self.achieved_heights) {
                if tracked.vote_risk <= level {
                    *achieved_height = block.height().min(final_height).max(*achieved_height);
                }
            }
        }
        self.evaluated_at = now;
        self.deadline = deadline.max(now + min_interval);
    }

    /// Returns the highest confirmed block, or the final block if none above it is confirmed. Its bound covers its
    /// ancestors.
    pub fn get_confirmed_tip(&self) -> Hash {
        self.confirmed_tip
    }

    /// Returns the tracked blocks from `block` to the tip, or none if `block` is off the best chain.
    fn list_tracked_from(&self, block: &TreeBlock) -> impl Iterator<Item = &TrackedBlock> {
        let index = block.height().checked_sub(self.base_height).map(|index| index as usize);
        let index = index.filter(|index| self.blocks.get(*index).is_some_and(|tracked| tracked.hash == block.hash()));
        self.blocks.range(index.unwrap_or(self.blocks.len())..)
    }

    pub fn get_margin(&self, block: &TreeBlock) -> MarginStatus {
        self.list_tracked_from(block).next().map_or_else(MarginStatus::default, |tracked| MarginStatus {
            required_margin: tracked.required_margin,
            confirmed_after: tracked.confirmed_at.zip(block.validated_at()).map(|(end, start)| end - start),
            has_lagging_miners: tracked.adoption == Adoption::Late,
        })
    }

    /// Returns the `vote_risk` of a block that a commit certificate covers. It is at most `risk_bound` even without a
    /// local confirmation, because an honest signer of the certificate has confirmed the block.
    pub fn get_final_vote_risk(&self, block: &TreeBlock) -> f64 {
        self.list_tracked_from(block).map(|tracked| tracked.vote_risk).fold(self.parameters.risk_bound, f64::min)
    }

    /// Returns the measured work per second.
    pub fn get_measured_work_rate(&self) -> f64 {
        self.rate_meter.get_work_rate()
    }

    /// Appends an [`Effect::RiskLowered`] for each bound below `risk_bound` that further final blocks have met.
    pub fn poll_lowered_risks(&mut self, effects: &mut Vec<Effect>) {
        let mut stricter_height = 0;
        for (index, vote_risk) in RISK_LEVELS.into_iter().enumerate() {
            let height = self.achieved_heights[index];
            if height > self.reported_heights[index].max(stricter_height) && vote_risk < self.parameters.risk_bound {
                effects.push(Effect::RiskLowered { height, vote_risk });
            }
            stricter_height = height;
        }
        self.reported_heights = self.achieved_heights;
    }
}
