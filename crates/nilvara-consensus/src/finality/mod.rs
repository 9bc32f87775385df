//! When a committed block is reported final (sections F and V).

pub(crate) mod ambiguous_boundaries;
mod basis;
pub(crate) mod echoes;
mod thresholds;
pub(crate) mod vote_bound;

use std::time::Duration;

use nilvara_types::{Certificate, FinalityLevel, Genesis, Hash, Parameters, PendingReason};

pub(crate) use self::basis::VoteBasis;
use self::{
    ambiguous_boundaries::AmbiguousBoundaries,
    thresholds::Thresholds,
    vote_bound::{VoteRequirement, VoteRiskTracker},
};
use crate::{BlockTree, CertificatePool, Conflict, TreeBlock, halt_notices::HaltNotices, timing::Timing};

pub(crate) struct Finality {
    timing: Timing,
    pub height: u64,
    pub hash: Hash,
    /// When this engine last finalized a block.
    pub last_time: Option<Duration>,
    /// Nothing becomes final before this time.
    pub hold_end_time: Duration,
    /// The node is `syncing` until this height is final. `None` until it has resumed for the first time.
    pub catch_up_height: Option<u64>,
    /// Whether a commit certificate since the final block has had too few signers (rule F1).
    pub lacks_commit_weight: bool,
    pub conflict: Option<Conflict>,
    /// Those since the final block.
    pub halt_notices: HaltNotices,
    pub thresholds: Thresholds,
    pub votes: VoteRiskTracker,
    pub basis: VoteBasis,
    /// The lowest requirement for this node's first final block. No founder has a lower one.
    pub initial_requirement: VoteRequirement,
}

/// A commit certificate on a prepared descendant of the stored block, in the epoch of that block's child.
pub(crate) struct Target<'a> {
    pub certificate: &'a Certificate,
    /// From the child of the stored block to the certified block.
    pub path: Vec<&'a TreeBlock>,
    /// The index in `path` of the last block that the certificate commits (rule E2).
    pub last_index: usize,
}

/// Returns the lowest target whose certificate `is_selected` (rule F1).
pub(crate) fn find_target<'a>(
    tree: &'a BlockTree,
    pool: &'a CertificatePool,
    parameters: &Parameters,
    is_selected: impl Fn(&Certificate) -> bool,
) -> Option<Target<'a>> {
    let stored = tree.stored();
    let epoch = stored.height() / parameters.epoch_length;
    let end_height = (epoch + 1) * parameters.epoch_length;
    pool.list_commits(epoch, stored.height() + 1).rev().filter(|certificate| is_selected(certificate)).find_map(
        |certificate| {
            let ancestors = tree.list_ancestors(certificate.statement.block);
            let mut path: Vec<_> = ancestors.take_while(|block| block.height() > stored.height()).collect();
            let certified = *path.first()?;
            path.reverse();
            let last_index = path.iter().rposition(|block| block.height() <= end_height)?;
            let is_target = (certified.epoch, certified.height()) == (epoch, certificate.statement.height)
                && certified.get_prepare_time().is_some()
                && tree.is_descendant(tree.committed().hash(), path[last_index]);
            is_target.then_some(Target { certificate, path, last_index })
        },
    )
}

/// Returns whether another block of the height of `block` has a certificate or `k` votes.
pub(crate) fn is_contested(
    tree: &BlockTree,
    pool: &CertificatePool,
    parameters: &Parameters,
    block: &TreeBlock,
) -> bool {
    let heights = block.height()..=block.height();
    let has_quorum = |other: &TreeBlock| other.votes().len() >= parameters.votes_per_block as usize;
    pool.list_certificates(block.epoch, heights.clone()).any(|other| other.statement.block != block.hash())
        || tree
            .list_blocks(heights)
            .any(|other| other.epoch == block.epoch && other.hash() != block.hash() && has_quorum(other))
}

impl Finality {
    pub fn new(
        genesis: &Genesis,
        timing: Timing,
        now: Duration,
        (height, hash): (u64, Hash),
        (basis, votes): (VoteBasis, VoteRiskTracker),
        ambiguous_boundaries: AmbiguousBoundaries,
    ) -> Self {
        let largest_founder_share = genesis.build_signer_table().compute_largest_share();
        let mut finality = Self {
            timing,
            height,
            hash,
            last_time: None,
            hold_end_time: now,
            catch_up_height: None,
            lacks_commit_weight: false,
            conflict: None,
            halt_notices: HaltNotices::default(),
            thresholds: Thresholds::new(genesis.parameters.epoch_length, ambiguous_boundaries),
            votes,
            basis,
            initial_requirement: VoteRequirement::from_weight_share(largest_founder_share)
                .min(VoteRequirement::IncludedAttacker),
        };
        finality.start_hold(now);
        finality
    }

    /// Withholds finality for a round trip to the peers, because this node may have missed messages until `now`.
    pub fn start_hold(&mut self, now: Duration) {
        self.hold_end_time = now + 2 * self.timing.delay_bound;
    }

    /// Returns the time at which every block of `target` has its age (rule F2), and what it waits for until then.
    pub fn compute_age_time(
        &self,
        tree: &BlockTree,
        pool: &CertificatePool,
        parameters: &Parameters,
        level: FinalityLevel,
        target: &Target,
    ) -> (Duration, PendingReason) {
        let ancestors = tree.list_ancestors(target.certificate.statement.block);
        let times = ancestors.take_while(|block| block.height() > self.height).map(|block| {
            let time = block.get_prepare_time().expect("the ancestors of a prepared block are prepared");
            match is_contested(tree, pool, parameters, block) {
                true => (time + 2 * self.timing.delay_bound, PendingReason::RivalVotes),
                false if level < FinalityLevel::DelayBound => (time, PendingReason::AwaitingVotes),
                false => (time + self.timing.delay_bound, PendingReason::AwaitingVotes),
            }
        });
        times.max_by_key(|(time, _)| *time).expect("a target has a block")
    }
}
