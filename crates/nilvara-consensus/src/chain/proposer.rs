//! What the node mines on, and when it proposes.

use std::time::Duration;

use nilvara_types::{BlockBody, Certificate, Hash, PayloadCommitment, Vote};

use super::{BlockSource, CertificateLayer, Chain};
use crate::{Effect, MiningJob, Omission, PayloadContent, PayloadRequest, PayloadVerdict, TreeBlock};

/// A node waits for a rival's payload this many times as long as it needed to validate the parent.
const PAYLOAD_TIMEOUT_FACTOR: u32 = 2;
/// An overloaded node defers to rivals for at most this many delay bounds.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 10;
/// This multiple of `k` votes on the tip counts as a recovery, as after an outage of all honest nodes.
const EXCESS_QUORUM_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct Proposal {
    request_id: u64,
    parent: Hash,
    body: BlockBody,
}

impl Chain {
    pub(super) fn update_mining_job(&mut self) {
        let tip = self.tree.tip();
        if self.mining_parent.replace(tip.hash()) != Some(tip.hash()) {
            self.effects.push(Effect::Mine(MiningJob { parent: tip.hash(), work: tip.vote_work() }));
        }
    }

    /// Returns when the miner of `leader_vote` may propose a child of `parent`: once `k` votes are known, after one
    /// `leader_timeout` for each other miner with a smaller vote among the first `ranked_count` arrivals. A miner whose
    /// child is invalid or omits overdue items has had its turn. Returns `None` below `k` votes.
    pub(super) fn compute_turn_time(
        &self,
        parent: &TreeBlock,
        leader_vote: &Vote,
        ranked_count: usize,
    ) -> Option<Duration> {
        let quorum_at = *parent.vote_times().get(self.quorum_size() - 1)?;
        Some(quorum_at.max(parent.validated_at()?) + self.compute_rank_timeout(parent, leader_vote, ranked_count))
    }

    fn compute_rank_timeout(&self, parent: &TreeBlock, leader_vote: &Vote, ranked_count: usize) -> Duration {
        let has_failed = |miner| {
            self.tree.list_children(parent).any(|child| {
                child.block().header().leader == miner
                    && (child.is_payload_invalid() || child.omission() == Omission::Overdue)
            })
        };
        let mut awaited_miners = Vec::new();
        for entry in parent.list_smaller_votes(leader_vote).iter().filter(|entry| entry.arrival_index < ranked_count) {
            let miner = entry.vote.miner();
            if miner != leader_vote.miner() && !awaited_miners.contains(&miner) && !has_failed(miner) {
                awaited_miners.push(miner);
            }
        }
        Duration::from_millis(self.parameters().leader_timeout_ms * awaited_miners.len() as u64)
    }

    /// Returns whether a proposal on `parent` may wait for another miner's. A leader that omits items could otherwise
    /// use each wait to mine its next quorum alone. See `journal/proposing-policy.md`.
    fn can_defer_proposal(&self, parent: &TreeBlock) -> bool {
        !self.propose_eagerly
            && self.tree.list_children(parent).chain([parent]).all(|block| block.omission() == Omission::None)
    }

    /// Returns until when the node waits for the payload of a child of `parent` that would have no hold-out, or `None`
    /// if there is no such child. The timeout runs from the first child's arrival, so further children cannot extend
    /// it.
    fn compute_payload_deadline(&self, now: Duration, parent: &TreeBlock) -> Option<Duration> {
        let is_awaited = |child: &TreeBlock| {
            child.validated_at().is_none()
                && !child.is_payload_invalid()
                && self.compute_leader_turn_time(parent, child).is_some_and(|time| time <= now)
        };
        let first_arrival = self.tree.list_children(parent).map(TreeBlock::received_at).min()?;
        let timeout = PAYLOAD_TIMEOUT_FACTOR * parent.validated_at()?.saturating_sub(parent.received_at());
        (self.can_defer_proposal(parent) && self.tree.list_children(parent).any(is_awaited))
            .then(|| first_arrival + timeout.min(2 * self.delay_bound()))
    }

    /// Returns until when an overloaded node adds no rival to the children of `parent`: until all are checked, and then
    /// for the timeouts of its rank again, so that the leaders whose turns have passed do not propose at once. A withheld
    /// payload causes no load, and so cannot start this wait. See `journal/fault-suite.md`.
    fn compute_overload_deadline(&self, parent: &TreeBlock, own_vote: &Vote) -> Option<Duration> {
        if !self.is_overloaded || self.propose_eagerly {
            return None;
        }
        let children = || self.tree.list_children(parent).filter(|child| !child.is_payload_invalid());
        let first_arrival = self.tree.list_children(parent).map(TreeBlock::received_at).min()?;
        let limit = first_arrival + OVERLOAD_TIMEOUT_FACTOR * self.delay_bound();
        // A node that catches up on another branch passes blocks that the other miners have long extended.
        let parent_work = parent.votes().len() as u128 * u128::from(parent.vote_work());
        let get_check_time =
            |child: &TreeBlock| child.validated_at().filter(|_| self.tree.get_support(child) <= parent_work);
        let checked_at = children().map(|child| get_check_time(child).unwrap_or(limit)).max()?;
        Some(limit.min(checked_at + self.compute_rank_timeout(parent, own_vote, usize::MAX)))
    }

    /// Returns the end of the waits for rivals of a proposal on `parent` that `own_vote` leads.
    fn compute_rival_deadline(&self, now: Duration, parent: &TreeBlock, own_vote: &Vote) -> Duration {
        self.compute_payload_deadline(now, parent)
            .max(self.compute_overload_deadline(parent, own_vote))
            .unwrap_or_default()
    }

    /// Returns when the node proposes in a recovery, whatever its rank, because votes from a pause can take all leading
    /// ranks. It waits for the rank that its smallest vote would be expected to have among `k` votes, plus one. See
    /// `journal/hoarded-votes.md`.
    fn compute_fallback_turn_time(&self, now: Duration, tip: &TreeBlock) -> Option<Duration> {
        let excess_at = tip.vote_times().get(EXCESS_QUORUM_COUNT * self.quorum_size() - 1).copied();
        let start = (self.height_limit.find_resumption_time().or(excess_at)?)
            .max(tip.validated_at()?)
            .max(tip.vote_times()[self.quorum_size() - 1]);
        let own_vote = self.smallest_own_vote.filter(|vote| vote.parent() == tip.hash())?;
        let quantile = own_vote.hash().get_prefix() as f64 * tip.vote_work() as f64 / u64::MAX as f64;
        let timeout = Duration::from_millis(self.parameters().leader_timeout_ms);
        let turn_at = start + timeout.mul_f64(1.0 + quantile * self.quorum_size() as f64);
        Some(turn_at.max(self.compute_rival_deadline(now, tip, &own_vote)))
    }

    /// Returns when the node's rank lets it propose a child of `tip`, which has `k` votes.
    fn compute_own_turn_time(&self, now: Duration, tip: &TreeBlock) -> Option<Duration> {
        let own_entry = tip.leading_votes().iter().find(|entry| entry.vote.miner() == self.own_key)?;
        let mut turn_at = self.compute_turn_time(tip, &own_entry.vote, usize::MAX)?;
        if own_entry.arrival_index >= self.quorum_size() && self.can_defer_proposal(tip) {
            // The first quorum had another leader, whose block is probably in transit.
            turn_at = turn_at.max(tip.vote_times()[self.quorum_size() - 1] + self.delay_bound() / 4);
        }
        Some(turn_at.max(self.compute_rival_deadline(now, tip, &own_entry.vote)))
    }

    /// Requests a payload if it is this node's turn on the tip. Returns the time of that turn if it lies ahead.
    pub(super) fn poll_proposal(&mut self, now: Duration) -> Option<Duration> {
        let tip = self.tree.tip();
        let parent = tip.hash();
        if self.is_syncing
            || tip.votes().len() < self.quorum_size()
            || self.proposal.as_ref().is_some_and(|proposal| proposal.parent == parent)
            || (self.tree.list_children(tip))
                .any(|child| child.block().header().leader == self.own_key && !self.height_limit.is_deferred(child))
        {
            return None;
        }
        let turn_times = [self.compute_own_turn_time(now, tip), self.compute_fallback_turn_time(now, tip)];
        let turn_at = turn_times.into_iter().flatten().min()?;
        if turn_at > now {
            return Some(turn_at);
        }
        let body = self.assemble_body(&parent, self.list_includable_votes(&parent))?;
        let has_payload = self.expects_transactions(&parent);
        self.effects.push(Effect::BuildPayload(PayloadRequest {
            request_id: self.next_request_id,
            parent,
            height: tip.height() + 1,
            rewarded_miners: body.list_rewarded_miners(),
            content: if has_payload { PayloadContent::Mempool } else { PayloadContent::Given(Default::default()) },
        }));
        self.proposal = Some(Proposal { request_id: self.next_request_id, parent, body });
        self.next_request_id += 1;
        None
    }

    /// Publishes the proposal with `certificates`, which a child of the tip may carry, unless the tip has changed,
    /// the node now waits for a rival's payload, or the block would be deferred.
    pub(crate) fn handle_built_payload(
        &mut self,
        now: Duration,
        request_id: u64,
        payload: PayloadCommitment,
        certificates: Vec<Certificate>,
        layer: &mut impl CertificateLayer,
    ) {
        let Some(proposal) = self.proposal.take_if(|proposal| proposal.request_id == request_id) else { return };
        let tip = self.tree.tip();
        if proposal.parent != tip.hash() || self.compute_rival_deadline(now, tip, &proposal.body.votes[0]) > now {
            return;
        }
        let heights = certificates.iter().map(|certificate| certificate.statement.height);
        let certified_height = heights.fold(self.states[&tip.hash()].get_certified_height(), u64::max);
        if self.exceeds_height_limit(tip.height() + 1, certified_height) {
            return;
        }
        let body = BlockBody { certificates, ..proposal.body };
        let block = self.assemble_block(&proposal.parent, body, payload).expect("an assembled body is valid");
        self.effects.push(Effect::BlockProposed { request_id, block: block.clone() });
        let hash = block.hash();
        self.handle_block(now, block, BlockSource::Proposal, layer);
        self.handle_payload_verdict(now, hash, PayloadVerdict::Valid { omission: Omission::None });
    }
}
