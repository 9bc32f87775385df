//! The margin of one block of the best chain.

use std::time::Duration;

use nilvara_risk::{MarginRule, OpposingVotes, compute_attacker_rate};
use nilvara_types::{Hash, Parameters};

use super::{cutoff::Cutoff, shared_root::SharedRoot};
use crate::{
    BlockTree, TreeBlock,
    chain::{compute_rival_work, find_admission_time},
};

/// The lagging votes of `2Δ` may be those of the target rate divided by this, so that a few slow miners delay nothing.
const LAG_TOLERANCE_DIVISOR: f64 = 64.0;

/// Lagging votes that the attacker can have mined alone delay a block by at most this multiple of `2Δ`.
const ADOPTION_TIMEOUT_FACTOR: u32 = 2;

/// Lagging votes that have exceeded the attacker's rate cap must fall to this multiple of it. Otherwise a random dip
/// would end the wait. See `journal/delay-monitor.md`.
const LATE_RATE_FACTOR: f64 = 1.0 / 1.1;

/// The measured vote rate counts up to this multiple of the highest possible honest rate since the parent's
/// arrival. An excess comes from withheld votes. See `journal/hoarded-votes.md`.
const MAX_RATE_FACTOR: f64 = 2.0;

/// The inputs that all blocks share in one evaluation.
pub struct Evaluation<'a> {
    pub parameters: &'a Parameters,
    pub rule: &'a MarginRule,
    pub tree: &'a BlockTree,
    pub now: Duration,
    pub previous_time: Duration,
    /// `2Δ`: the age from which a vote, a block or a root counts.
    pub maturity: Duration,
    pub measured_work_rate: f64,
}

impl Evaluation<'_> {
    /// Returns the work that has arrived within the last `2Δ` directly on `block` or on its absent children.
    pub fn sum_recent_work(&self, block: &TreeBlock) -> u128 {
        let sum_direct_work = |block: &TreeBlock| {
            let is_mature = |time: &Duration| *time + self.maturity <= self.now;
            if block.vote_times().last().is_none_or(is_mature) {
                return 0;
            }
            let mature_count = block.vote_times().partition_point(is_mature);
            (block.vote_times().len() - mature_count) as u128 * u128::from(block.vote_work())
        };
        self.tree.list_absent_children(block).chain([block]).map(sum_direct_work).sum()
    }
}

/// Whether the honest miners have the block in their fork choice. A miner that is still fetching or executing the
/// payload votes on another block, and the attacker cannot hide those votes. See `journal/delay-monitor.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    Pending,
    /// The timeout has passed, and the lagging votes exceed the attacker's rate.
    Late,
    /// Permanent, because no node loses a validation.
    Complete,
}

/// The votes of a block whose hold-out has ended at every honest node.
#[derive(Clone, Copy, Debug)]
struct Tally {
    mature_support: f64,
    /// Excludes the votes that are provably the attacker's, which the bound already covers.
    opposing: OpposingVotes,
}

#[derive(Clone, Copy, Debug)]
pub struct TrackedBlock {
    pub hash: Hash,
    pub cutoff: Option<Cutoff>,
    pub shared_root: Option<SharedRoot>,
    /// Since when the block has been the root or its ancestor.
    pub rooted_at: Option<Duration>,
    /// The part of the support that is younger than `2Δ`.
    pub recent_work: u128,
    pub adoption: Adoption,
    tally: Option<Tally>,
    /// Whether every honest vote supported the block between the last two evaluations, both shifted back by `Δ`.
    is_unanimous: bool,
    /// The lead over the largest sibling that the mature support needs.
    pub required_margin: Option<f64>,
    /// The smallest bound that the block and its ancestors meet.
    pub vote_risk: f64,
    pub confirmed_at: Option<Duration>,
}

impl TrackedBlock {
    pub fn new(hash: Hash, cutoff: Option<Cutoff>, shared_root: Option<SharedRoot>) -> Self {
        Self {
            hash,
            cutoff,
            shared_root,
            rooted_at: None,
            recent_work: 0,
            adoption: Adoption::Pending,
            tally: None,
            is_unanimous: false,
            required_margin: None,
            vote_risk: 1.0,
            confirmed_at: None,
        }
    }

    /// Returns whether the block had been the root or its ancestor for `maturity` at `time`.
    pub fn is_mature_root(&self, time: Duration, maturity: Duration) -> bool {
        self.rooted_at.is_some_and(|rooted_at| rooted_at + maturity <= time)
    }

    /// Applies the rule to `block`, which `self` tracks. If the block can become confirmed, returns the earliest
    /// likely time. `lagging_work` has arrived within `2Δ`, and supports the root or `parent`, but not `block`.
    /// `newer_work` is the result of [`SharedRoot::compute_newer_work`] for `parent`.
    pub fn evaluate_margin(
        &mut self,
        evaluation: &Evaluation,
        block: &TreeBlock,
        parent: &Self,
        lagging_work: u128,
        newer_work: Option<u128>,
    ) -> Option<Duration> {
        let Evaluation { parameters, rule, tree, now, maturity, .. } = *evaluation;
        let (previous_tally, confirmed_at) = (self.tally.take(), self.confirmed_at.take());
        (self.is_unanimous, self.required_margin, self.vote_risk) = (false, None, 1.0);
        let (cutoff, validated_at) = (parent.cutoff?, block.validated_at()?);

        let vote_work = tree.get_parent(block)?.vote_work() as f64;
        let support_work = tree.get_support(block);
        let newer_work =
            tree.get_received_work().saturating_sub(cutoff.older_work).min(newer_work.unwrap_or(u128::MAX));
        let outside_work = newer_work.saturating_sub(support_work);
        let [support, mature_support, rival_support, outside_votes] =
            [support_work, support_work - self.recent_work, compute_rival_work(tree, block), outside_work]
                .map(|work| work as f64 / vote_work);
        // A block from sync brings no votes into the tree, not even its quorum.
        let outside_votes = outside_votes.max(f64::from(parameters.votes_per_block) + rival_support);
        let attacker_votes = compute_attacker_rate(parameters, 0.0) * now.saturating_sub(validated_at).as_secs_f64();

        let is_parent_unanimous = parent.is_unanimous || parent.is_mature_root(evaluation.previous_time, maturity);
        let unanimous_tally = previous_tally.filter(|tally| {
            is_parent_unanimous
                && tally.mature_support > rival_support
                && rival_support - tally.opposing.rival_support <= attacker_votes
        });
        self.is_unanimous = unanimous_tally.is_some();
        let opposing = unanimous_tally.map_or(OpposingVotes { rival_support, outside_votes }, |tally| tally.opposing);

        // These votes contain all that honest nodes mined from the parent's arrival until `Δ` ago.
        let period = now.saturating_sub(tree.get_parent(block)?.received_at() + maturity / 2);
        let max_vote_rate = MAX_RATE_FACTOR * (support + opposing.outside_votes) / period.as_secs_f64();
        let measured_vote_rate = (evaluation.measured_work_rate / vote_work).min(max_vote_rate);
        let attacker_rate = compute_attacker_rate(parameters, measured_vote_rate);
        let required_support = rule.compute_required_support(opposing, attacker_rate);
        self.required_margin = Some((required_support - rival_support).max(0.0));

        let eligible_at = find_admission_time(parameters, tree, block)? + maturity;
        if now < eligible_at {
            return Some(eligible_at);
        }
        if self.adoption != Adoption::Complete {
            let has_timed_out = now >= eligible_at + ADOPTION_TIMEOUT_FACTOR * maturity;
            let max_rate = match self.adoption {
                Adoption::Late => attacker_rate * LATE_RATE_FACTOR,
                _ if has_timed_out => attacker_rate,
                _ => parameters.get_vote_rate() / LAG_TOLERANCE_DIVISOR,
            };
            if lagging_work as f64 / vote_work > max_rate * maturity.as_secs_f64() {
                self.adoption = if has_timed_out { Adoption::Late } else { Adoption::Pending };
                return None;
            }
            self.adoption = Adoption::Complete;
        }
        self.tally = Some(Tally { mature_support, opposing });
        // Support that the attacker could have mined alone indicates that the node is cut off.
        if support < attacker_votes {
            return None;
        }
        let own_risk = rule.compute_vote_risk(mature_support, opposing, attacker_rate);
        self.vote_risk = if parent.is_mature_root(now, maturity) { own_risk } else { own_risk.max(parent.vote_risk) };
        if self.vote_risk <= parameters.risk_bound {
            self.confirmed_at = confirmed_at.or(Some(now));
            None
        } else if own_risk <= parameters.risk_bound {
            parent.rooted_at.map(|rooted_at| rooted_at + maturity)
        } else {
            // Half of the expected wait, so that the evaluations converge on the crossing from below.
            let seconds =
                0.5 * (required_support - mature_support) / parameters.get_vote_rate().max(measured_vote_rate);
            Some(now + Duration::from_secs_f64(seconds.clamp(0.0, maturity.as_secs_f64())))
        }
    }
}
