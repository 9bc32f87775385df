//! The bound on a secret history, from the votes that follow an anchor (section V).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_risk::{MAX_WAITING_SHARE, MIN_VOTE_RISK};
use nilvara_types::{Block, Hash, MAX_ECHO_DIGESTS, Parameters, PublicKey, Signature, SignerIndex, Work};

use crate::{
    BlockTree, TreeBlock,
    finality::echoes::{ECHO_RATE_FACTOR, EchoPool, MAX_HOARD_ATTEMPTS},
};

/// A value that nobody could predict before `time`.
#[derive(Clone, Copy, Debug)]
struct Anchor {
    time: Duration,
    /// The largest of `own_vote_work` and the `vote_work` of the stored block and the tip at `time`. The bound holds for any
    /// unit, but votes of over 2.4 units are too few to establish it.
    unit: Work,
}

/// The attacker whose votes a final block must exceed (rule F3), from the weakest to the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum VoteRequirement {
    #[default]
    None,
    /// It has `α` of the reference hash rate. The other signers of a quorum exceed that if they mine their weight.
    IncludedAttacker,
    /// It has `α` of the sum of its own and the reference hash rate, as `vote_risk` assumes.
    HiddenAttacker,
}

impl VoteRequirement {
    pub(crate) fn from_weight_share(share: f64) -> Self {
        // A node without weight has no prepare as its anchor. Every certificate needs the signature of one with a third.
        if share == 0.0 || share >= 1.0 / 3.0 {
            Self::None
        } else if share <= MAX_WAITING_SHARE {
            Self::HiddenAttacker
        } else {
            Self::IncludedAttacker
        }
    }
}

/// What the bound needs of one block.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BlockBound {
    /// The newest anchor that the block commits to, itself or through an ancestor.
    anchor: Option<Anchor>,
    pub other_vote_count: u32,
    /// This engine's prepares on the block and its next ancestors, each with the number of other keys' votes on the block
    /// whose echoes commit to it. No vote is in two of these counts.
    echoed_votes: [Option<(Anchor, u32)>; MAX_ECHO_DIGESTS],
    /// The smallest bound so far, once it is at most `risk_bound`.
    pub vote_risk: Option<f64>,
    /// The strongest attacker against which the bound has been at most `risk_bound`.
    pub met_requirement: VoteRequirement,
}

impl BlockBound {
    pub fn has_anchor(&self) -> bool {
        self.anchor.is_some()
    }

    /// Returns the number of other keys' votes on the block that cannot have been mined before `time`.
    fn count_votes_since(&self, time: Duration) -> u32 {
        match self.anchor {
            Some(anchor) if anchor.time >= time => self.other_vote_count,
            _ => self.echoed_votes.iter().flatten().filter(|entry| entry.0.time >= time).map(|entry| entry.1).sum(),
        }
    }
}

pub(crate) struct VoteRiskTracker {
    key: PublicKey,
    /// This engine's votes and prepares, each with the height of its block.
    anchors: HashMap<Hash, (u64, Anchor)>,
    pub echoes: EchoPool,
    /// When this engine last mined a vote, or started.
    pub last_vote_time: Duration,
    /// Whether a client has waited for a bound since then.
    pub is_risk_awaited: bool,
    /// The work of the votes since `rate_time`.
    recent_work: f64,
    recent_own_work: f64,
    /// The part that this engine has mined. Anybody can mine the rest of `recent_own_work`.
    pub recent_mined_work: f64,
    rate_time: Duration,
    hash_rate: f64,
    own_hash_rate: f64,
    /// The `vote_work` at which this node alone would mine the target vote rate. Rule C6 rises to at least this.
    own_vote_work: f64,
}

/// Returns the half of `signature` that is its random nonce.
pub(crate) fn extract_nonce(signature: &Signature) -> Hash {
    Hash(*signature.0.first_chunk().expect("a signature has 64 bytes"))
}

/// Returns the work, in the unit of `anchor`, of the other keys' votes on `blocks` that cannot precede it.
fn sum_votes(blocks: &[&TreeBlock], anchor: Anchor) -> f64 {
    let compute_value = |block: &TreeBlock| (block.block.header().vote_work as f64 / anchor.unit as f64).min(1.0);
    blocks.iter().map(|block| compute_value(block) * f64::from(block.bound.count_votes_since(anchor.time))).sum()
}

impl VoteRiskTracker {
    pub fn new(key: PublicKey, now: Duration, hash_rate: f64) -> Self {
        Self {
            key,
            anchors: HashMap::default(),
            echoes: EchoPool::default(),
            last_vote_time: now,
            is_risk_awaited: false,
            recent_work: 0.0,
            recent_own_work: 0.0,
            recent_mined_work: 0.0,
            own_hash_rate: 0.0,
            own_vote_work: 0.0,
            rate_time: now,
            hash_rate,
        }
    }

    /// Records a vote's hash or a prepare's nonce that this engine has just made on a block of `height`.
    pub fn record_anchor(&mut self, now: Duration, tree: &BlockTree, height: u64, value: Hash) {
        let unit = tree.stored().block.header().vote_work.max(tree.tip().block.header().vote_work);
        let unit = unit.max(self.own_vote_work as Work);
        self.anchors.insert(value, (height, Anchor { time: now, unit }));
    }

    /// Adds votes whose echoes commit at `depth` to the prepare with `nonce`, if this engine has made that prepare.
    pub fn record_echoed_votes(&self, bound: &mut BlockBound, depth: usize, nonce: &Hash, vote_count: u32) {
        if let Some((_, anchor)) = self.anchors.get(nonce) {
            // The node may have prepared the block twice, and the count belongs to one anchor.
            let (first_anchor, total_count) = bound.echoed_votes[depth].get_or_insert((*anchor, 0));
            *total_count += if anchor.time >= first_anchor.time { vote_count } else { 0 };
        }
    }

    /// Returns whether `tip` was prepared over `interval` after its anchor and after this engine's last vote.
    pub fn is_anchor_overdue(&self, tip: &TreeBlock, interval: Duration) -> bool {
        let anchor_time = tip.bound.anchor.map_or(Duration::ZERO, |anchor| anchor.time).max(self.last_vote_time);
        tip.get_prepare_time().is_some_and(|time| time > anchor_time + interval)
    }

    pub fn prune_anchors(&mut self, lowest_height: u64) {
        self.anchors.retain(|_, (height, _)| *height >= lowest_height);
    }

    /// Returns the initial bound of `block`. `signer_index` is this node's in the epoch of `block`.
    pub fn create_bound(&self, block: &Block, parent: &BlockBound, signer_index: Option<SignerIndex>) -> BlockBound {
        let body = block.body();
        let votes = body.votes.iter().chain(&body.late_votes).filter(|vote| vote.miner() == self.key);
        let signatures = body.certificates.iter().flat_map(|certificate| certificate.signatures.iter());
        let prepares = signatures.filter(|entry| Some(entry.0) == signer_index).map(|entry| extract_nonce(&entry.1));
        let values = votes.map(|vote| vote.hash()).chain(prepares);
        let anchors = values.filter_map(|value| self.anchors.get(&value).map(|entry| entry.1));
        BlockBound { anchor: anchors.chain(parent.anchor).max_by_key(|anchor| anchor.time), ..BlockBound::default() }
    }

    /// Lowers the bounds of the tip and its ancestors. Returns the height and the new bound of each block whose bound is
    /// newly established or has fallen tenfold.
    pub fn update_bounds(
        now: Duration,
        tree: &mut BlockTree,
        parameters: &Parameters,
        reference_hash_rate: f64,
    ) -> Vec<(u64, f64)> {
        let chain: Vec<_> = tree.list_ancestors(tree.tip().hash()).collect();
        let (mut unit, mut summed_count, mut vote_sum, mut risk) = (0, 0, 0.0, 1.0_f64);
        let (formula, mut lowered) = (nilvara_risk::VoteBound::new(parameters), Vec::new());
        let reduced_formula = nilvara_risk::VoteBound::new_reduced(parameters);
        let (mut met_requirement, mut supported) = (VoteRequirement::None, Vec::new());
        for (index, block) in chain.iter().enumerate() {
            if block.bound.vote_risk == Some(MIN_VOTE_RISK) {
                break;
            }
            if let Some(anchor) = block.bound.anchor {
                let mut apply_votes = |anchor: Anchor, vote_sum: f64, hash_rate: f64| {
                    let (age_seconds, vote_rate) = ((now - anchor.time).as_secs_f64(), hash_rate / anchor.unit as f64);
                    risk = risk.min(formula.compute_vote_risk(vote_sum, age_seconds, vote_rate));
                    if risk <= parameters.risk_bound {
                        met_requirement = VoteRequirement::HiddenAttacker;
                    } else if reduced_formula.compute_vote_risk(vote_sum, age_seconds, vote_rate)
                        <= parameters.risk_bound
                    {
                        met_requirement = met_requirement.max(VoteRequirement::IncludedAttacker);
                    }
                };
                if anchor.unit != unit {
                    (unit, summed_count, vote_sum) = (anchor.unit, 0, 0.0);
                }
                vote_sum += sum_votes(&chain[summed_count..=index], anchor);
                summed_count = index + 1;
                apply_votes(anchor, vote_sum, reference_hash_rate);
                // No vote on the block precedes its anchor, which therefore bounds the attacker's hoard.
                let hoard_attempts = reference_hash_rate * (now - anchor.time).as_secs_f64();
                if block.bound.vote_risk.is_none()
                    && hoard_attempts * parameters.attacker_share / (1.0 - parameters.attacker_share)
                        <= MAX_HOARD_ATTEMPTS
                {
                    for (prepare, _) in block.bound.echoed_votes.into_iter().flatten() {
                        apply_votes(
                            prepare,
                            sum_votes(&chain[..=index], prepare),
                            ECHO_RATE_FACTOR * reference_hash_rate,
                        );
                    }
                }
            }
            if met_requirement > block.bound.met_requirement {
                supported.push((block.hash(), met_requirement));
            }
            let is_lower = block.bound.vote_risk.is_none_or(|old| risk == MIN_VOTE_RISK || risk <= old / 10.0);
            if risk <= parameters.risk_bound && is_lower {
                lowered.push((block.hash(), block.height(), risk));
            }
        }
        for (hash, requirement) in supported {
            tree.get_block_mut(&hash).bound.met_requirement = requirement;
            if requirement == VoteRequirement::HiddenAttacker {
                tracing::trace!(target: "phase", block = hash.get_prefix(), "vote_bound_met");
            }
        }
        for (hash, _, risk) in &lowered {
            tree.get_block_mut(hash).bound.vote_risk = Some(*risk);
        }
        lowered.into_iter().map(|(_, height, risk)| (height, risk)).collect()
    }

    pub fn record_work(&mut self, work: Work, is_own: bool) {
        self.recent_work += work as f64;
        self.recent_own_work += if is_own { work as f64 } else { 0.0 };
    }

    /// Folds the recent votes into a moving average over about `window`, or a block interval for `own_vote_work`.
    /// The hash rates keep their values while `is_syncing`, because a vote is counted only if the tree holds its block.
    pub fn update_hash_rate(&mut self, now: Duration, window: Duration, is_syncing: bool, parameters: &Parameters) {
        let elapsed = now - std::mem::replace(&mut self.rate_time, now);
        let work = std::mem::take(&mut self.recent_work);
        let own_work = std::mem::take(&mut self.recent_own_work);
        if !is_syncing {
            for (rate, work) in [(&mut self.hash_rate, work), (&mut self.own_hash_rate, own_work)] {
                *rate = (*rate * window.as_secs_f64() + work) / (window + elapsed).as_secs_f64();
            }
        }
        let interval_count = elapsed.div_duration_f64(Duration::from_millis(parameters.block_interval_ms));
        let added_vote_work = std::mem::take(&mut self.recent_mined_work) / f64::from(parameters.votes_per_block);
        self.own_vote_work = (self.own_vote_work + added_vote_work) / (1.0 + interval_count);
    }

    /// Returns this node's part of [`Self::hash_rate`].
    pub fn own_hash_rate(&self) -> f64 {
        self.own_hash_rate
    }

    /// Returns the measured attempts per second of all miners.
    pub fn hash_rate(&self) -> f64 {
        self.hash_rate
    }
}
