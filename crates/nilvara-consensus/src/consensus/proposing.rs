//! Runs the round of the height above the tip: starts it, relays and fetches the blocks that are due, and proposes.

use std::{sync::Arc, time::Duration};

use nilvara_types::{ConsensusMessage, Hash, PayloadCommitment, PendingReason, PublicKey, is_quorum};

use super::Consensus;
use crate::{
    Effect, LOCAL_PEER, MAX_PAYLOAD_RANK, PayloadContent, PayloadRequest, Round, Stage, TreeBlock, Variant,
    chain::DRAW_COUNT,
    pacemaker::{Context, Pacemaker, Proposal, append_undrawn_signers, list_ticket_order},
};

/// A leader proposes no transactions further above its committed block, and signers prepare none twice as far (rule C5).
const MAX_UNCOMMITTED_HEIGHTS: u64 = 32;

impl Consensus {
    pub(super) fn borrow_pacemaker(&mut self) -> (&mut Pacemaker, Context<'_>) {
        let context = Context {
            now: self.now.monotonic,
            timing: &self.timing,
            parameters: &self.parameters,
            table: &self.pool.checkpoint().table,
            tree: &self.tree,
            monitor: &self.monitor,
        };
        (&mut self.pacemaker, context)
    }

    pub(super) fn throttle_transactions(&mut self) {
        let (pacemaker, context) = self.borrow_pacemaker();
        if pacemaker.update_throttle(context) {
            self.effects.push(Effect::ThrottleTransactions(2 * self.timing.poll_interval));
        }
    }

    pub(super) fn run_round(&mut self) {
        self.pacemaker.candidate = None;
        self.update_round();
        let Some(round) = self.pacemaker.round.take() else { return self.predict_proposal(self.tree.tip().hash()) };
        self.check_expiry_support();
        let (mut is_payload_pending, mut disqualified_count) = (false, 0);
        let (mut has_validated_block, mut fallback_count) = (false, self.pacemaker.backoff.count_fallback_blocks());
        // Without a quorum no block ends the round, so every key of an attacker could add two.
        let leader_count = if self.is_cut_off() { DRAW_COUNT as usize } else { usize::MAX };
        for (index, &(leader, frozen_rank)) in round.leaders().iter().take(leader_count).enumerate() {
            let rank = frozen_rank - disqualified_count;
            let due_time = round.get_due_time(rank, is_payload_pending);
            if !self.poll_timer(round.get_spread_time(due_time)) {
                break;
            }
            if leader == self.key && self.can_sign() && !self.is_abstaining(&leader, round.is_in_backoff) {
                self.propose_block(rank);
            }
            let Some(block) = self.relay_blocks(&round, &leader) else {
                let is_expected = round.leaders().get(index + 1).is_some_and(|next| next.1 > frozen_rank);
                if is_expected && self.list_round_blocks(&leader).count() > 1 {
                    disqualified_count += 1;
                    self.pacemaker.backoff.record_equivocation();
                }
                continue;
            };
            if !block.is_validated() {
                is_payload_pending |= block.stage != Stage::Invalid;
                continue;
            }
            if !std::mem::replace(&mut has_validated_block, true) {
                self.pacemaker.candidate = Some(block.hash()).filter(|_| self.poll_timer(due_time));
            }
            let Some(remaining_count) = fallback_count.checked_sub(1) else { break };
            fallback_count = remaining_count;
        }
        // The driver keeps a built payload for one poll. The node builds another if it becomes due again.
        self.pacemaker.proposal.take_if(|proposal| proposal.commitment.is_some());
        self.pacemaker.round = Some(round);
        let candidate = self.pacemaker.candidate.and_then(|hash| self.tree.find_block(&hash));
        if let Some(candidate) = candidate.filter(|candidate| self.has_quorum_votes(candidate)) {
            self.predict_proposal(candidate.hash());
        }
    }

    /// Ends the delays of rule C7 once an honest signer has prepared a delayed block. The quorum may need that signer.
    fn check_expiry_support(&mut self) {
        let mut blocks = self.tree.list_blocks(self.tree.tip().height()..);
        if blocks.any(|block| self.vote_expiry.find_delay_start(block).is_some() && self.has_honest_prepare(block)) {
            self.vote_expiry.cancel_expiry();
        }
    }

    /// While a child of `parent` lacks only its votes or its certificate, tells the driver once if this node is its best
    /// leader that signs.
    fn predict_proposal(&mut self, parent: Hash) {
        let height = self.tree.find_block(&parent).expect("the tree holds the parent").height() + 1;
        if std::mem::replace(&mut self.pacemaker.predicted_parent, parent) != parent
            && self.can_sign()
            && self
                .pacemaker
                .leader_draw
                .list_leaders(height)
                .iter()
                .find(|key| self.is_expected_leader(key, self.pacemaker.backoff.is_active()))
                == Some(&self.key)
        {
            self.effects.push(Effect::ExpectProposal { parent, height, content: self.select_content(0) });
        }
    }

    /// Rules L3 and C5.
    fn select_content(&self, rank: usize) -> PayloadContent {
        let has_payload = rank <= MAX_PAYLOAD_RANK
            && self.tree.tip().height() < self.pool.checkpoint().get_end_height()
            && self.count_uncommitted_heights() <= MAX_UNCOMMITTED_HEIGHTS;
        match has_payload {
            true => self.pacemaker.limit_content(&self.timing, self.parameters()),
            false => PayloadContent::Given(Arc::default()),
        }
    }

    fn count_uncommitted_heights(&self) -> u64 {
        self.tree.tip().height() + 1 - self.tree.committed().height()
    }

    /// Rules L1, L2, L5 and C5.
    fn update_round(&mut self) {
        let (now, position) = (self.now.monotonic, (self.epoch(), self.tree.tip().height() + 1));
        let commit_time = self.tree.committed().get_prepare_time().expect("the committed block is prepared");
        let is_quorum_absent = self.monitor.find_suspension_reason() == Some(PendingReason::InsufficientSigners);
        self.pacemaker.backoff.record_committed_age(&self.timing, now - commit_time, is_quorum_absent);
        let is_in_backoff = self.pacemaker.backoff.is_active() && self.options.variant != Some(Variant::NoBackoff);
        if self.pacemaker.round.take_if(|round| round.position != position).is_some() {
            self.pacemaker.proposal = None;
        }
        let uses_tickets = self.options.variant == Some(Variant::TicketRanks) && !is_in_backoff;
        let list_order = || {
            let table_order = self.pacemaker.leader_draw.list_leaders(position.1);
            if uses_tickets {
                list_ticket_order(&self.tree, table_order)
            } else if is_in_backoff {
                append_undrawn_signers(self.pool.checkpoint(), table_order)
            } else {
                table_order
            }
        };
        if let Some(round) = self.pacemaker.round.as_mut().filter(|round| round.is_in_backoff || !is_in_backoff) {
            if uses_tickets {
                round.set_order(&list_order());
            }
        } else if self.has_quorum_votes(self.tree.tip()) {
            // After a restart, the first commit leaves two heights above the limit of rule R2.
            let is_stalled = self.count_uncommitted_heights() > MAX_UNCOMMITTED_HEIGHTS
                && position.1 > self.signing.state().commit_limit.max(self.restart_height + 2) + 2;
            let start_time = now + 2 * self.timing.delay_bound * u32::from(is_stalled);
            // While signers resume, their heartbeats lag, and each would find itself the only leader.
            let weights = self.monitor.weights();
            let expects_all = uses_tickets || !is_quorum(weights.signing, weights.total);
            let is_expected = |key: &PublicKey| expects_all || self.is_expected_leader(key, is_in_backoff);
            self.pacemaker.round =
                Some(Round::new(self.timing, position, start_time, is_in_backoff, &list_order(), is_expected));
        }
    }

    fn is_expected_leader(&self, key: &PublicKey, is_in_backoff: bool) -> bool {
        self.is_signing(key) && !self.is_abstaining(key, is_in_backoff)
    }

    fn is_abstaining(&self, key: &PublicKey, is_in_backoff: bool) -> bool {
        !is_in_backoff && self.monitor.is_abstaining(self.now.monotonic, key)
    }

    /// Returns whether the node with `key` signs or only lacks other signers, as far as this node can tell.
    pub(super) fn is_signing(&self, key: &PublicKey) -> bool {
        if *key != self.key {
            return self.monitor.is_signing(self.now.monotonic, key);
        }
        self.signing.is_resumed()
            && !self.signing.is_stopped()
            && !self.is_syncing
            && self.finality.conflict.is_none()
            && self.monitor.find_suspension_reason() != Some(PendingReason::DelayExceeded)
    }

    /// Returns the blocks of `leader` in the current round.
    pub(super) fn list_round_blocks(&self, leader: &PublicKey) -> impl Iterator<Item = &TreeBlock> {
        let height = self.tree.tip().height() + 1;
        let blocks = self.tree.list_blocks(height..=height);
        blocks.filter(move |block| block.block.header().leader == *leader && block.epoch == self.epoch())
    }

    /// Relays the blocks of a `leader` that is due. Fetches and returns its block unless it has two (rule L4).
    fn relay_blocks(&mut self, round: &Round, leader: &PublicKey) -> Option<&TreeBlock> {
        // The delay of rule C7 runs only while another block can be prepared.
        let start_time = round.start_time.max(self.finality.hold_end_time);
        let is_delayed = |block: &TreeBlock| {
            let get_end_time = |time: Duration| time.max(start_time) + self.timing.expired_block_delay;
            let expired_time = self.vote_expiry.find_delay_start(block).filter(|_| !block.is_relayed);
            expired_time.is_some_and(|time| self.now.monotonic < get_end_time(time))
                || self.is_stale_block_delayed(round, block)
        };
        let is_eligible = |block: &&TreeBlock| {
            self.tree.is_descendant(block.hash(), self.tree.committed())
                && !is_delayed(block)
                && !(block.has_transactions() && self.count_uncommitted_heights() > 2 * MAX_UNCOMMITTED_HEIGHTS)
        };
        let hashes: Vec<Hash> = self.list_round_blocks(leader).filter(is_eligible).map(TreeBlock::hash).collect();
        for hash in &hashes {
            let entry = self.tree.get_block_mut(hash);
            if !std::mem::replace(&mut entry.is_relayed, true) {
                let (source, block) = (entry.source, entry.block.clone());
                self.broadcast_message(source, ConsensusMessage::Block(block));
            }
        }
        let [hash] = hashes[..] else { return None };
        if self.tree.find_block(&hash)?.stage == Stage::Received {
            self.request_payload(hash);
        }
        self.tree.find_block(&hash)
    }

    /// Rule L3. Requests the payload, and publishes the block once that is built.
    fn propose_block(&mut self, rank: usize) {
        // A block of this key from before a restart counts as its proposal.
        if self.list_round_blocks(&self.key).next().is_some() {
            return;
        }
        if let Some(Proposal { request_id, draft, commitment: Some(commitment) }) =
            self.pacemaker.proposal.take_if(|proposal| proposal.commitment.is_some())
        {
            let block = Arc::new(draft.sign_block(&*self.keyring, commitment));
            self.insert_block(LOCAL_PEER, &block, false).expect("an assembled block is valid");
            self.tree.get_block_mut(&block.hash()).stage = Stage::Validated;
            self.effects.push(Effect::BlockProposed { request_id, block });
            return;
        }
        if self.pacemaker.proposal.is_some() {
            return;
        }
        let Some(draft) = self.assemble_draft(self.tree.tip()) else { return };
        let height = self.tree.tip().height() + 1;
        let request_id = self.draw_entropy().get_prefix();
        self.effects.push(Effect::BuildPayload(PayloadRequest {
            request_id,
            parent: self.tree.tip().hash(),
            height,
            version: draft.version(),
            timestamp_ms: draft.timestamp_ms(),
            proposed_fee: draft.body().find_proposed_fee(),
            rewarded_miners: draft.body().list_rewarded_miners(),
            content: self.select_content(rank),
        }));
        self.pacemaker.proposal = Some(Proposal { request_id, draft, commitment: None });
    }

    pub(super) fn record_built_payload(&mut self, request_id: u64, commitment: PayloadCommitment) {
        if let Some(proposal) = self.pacemaker.proposal.as_mut().filter(|proposal| proposal.request_id == request_id) {
            proposal.commitment = Some(commitment);
        }
    }
}
