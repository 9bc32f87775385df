//! Runs the round of the height above the tip: starts it, relays and fetches the blocks that are due, and proposes.

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use nilvara_types::{ConsensusMessage, Hash, PayloadCommitment, PendingReason, Phase, PublicKey, is_quorum};

use super::Consensus;
use crate::{
    Effect, LOCAL_PEER, PayloadContent, PayloadRequest, Round, Stage, TreeBlock,
    chain::DRAW_COUNT,
    pacemaker::{Context, Pacemaker, Proposal, is_payload_rank},
};

/// A leader proposes no transactions further above its committed block, and signers prepare none twice as far (rule C5).
const MAX_UNCOMMITTED_HEIGHTS: u64 = 32;

/// A leader without a signature at this many heights up to the tip delays no other (rule L2). Its heartbeats would show a
/// failure only after `5Δ`. An attacker can hide signatures, so the heights that it wins thus raise the backoff score, which ends this.
/// Signatures on the tip can be in transit when a height starts, but no longer when a `rank` above 0 proposes.
fn get_silent_height_count(rank: usize) -> u64 {
    if rank == 0 { 2 } else { 1 }
}

/// Returns whether `blocks` disqualify their leader (rule L4). It may replace one with transactions by one without.
fn has_twin_blocks(blocks: &[&TreeBlock]) -> bool {
    let empty_count = blocks.iter().filter(|block| !block.has_transactions()).count();
    empty_count > 1 || blocks.len() - empty_count > 1
}

/// Borrows only the fields that the pacemaker reads, which a method could not.
macro_rules! build_context {
    ($engine:ident) => {
        Context {
            now: $engine.now.monotonic,
            timing: &$engine.timing,
            parameters: &$engine.parameters,
            table: &$engine.chain.pool.checkpoint().table,
            pool: &$engine.chain.pool,
            tree: &$engine.chain.tree,
            monitor: &$engine.monitor,
        }
    };
}

impl Consensus {
    pub(super) fn borrow_pacemaker(&mut self) -> (&mut Pacemaker, Context<'_>) {
        (&mut self.pacemaker, build_context!(self))
    }

    /// Returns the best leaders of a child of `parent`, which the tree holds, also before its round has started.
    pub fn list_likely_leaders(&self, parent: Hash) -> Vec<PublicKey> {
        self.pacemaker.list_likely_leaders(build_context!(self), parent)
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
        let Some(mut round) = self.pacemaker.round.take() else {
            return self.predict_proposal(self.chain.tree.tip().hash());
        };
        self.check_expiry_support();
        let (mut is_payload_pending, mut skipped_count) = (false, 0);
        // The time that the better leaders get to build their payloads.
        let mut build_time = Duration::ZERO;
        let ledger_time = round.proposal_ledger_time.unwrap_or(self.pacemaker.ledger_time);
        // Beyond this many validated blocks, only supported ones spread.
        let mut remaining_count = 1 + self.pacemaker.backoff.count_fallback_blocks();
        let (mut best_block, mut supported_rival) = (None, None);
        // Without a quorum no block ends the round, so every key of an attacker could add two.
        let leader_count = if self.is_cut_off() { DRAW_COUNT as usize } else { usize::MAX };
        let mut supported_leaders = self.list_supported_leaders(&round);
        for (index, &(leader, frozen_rank)) in round.leaders().iter().take(leader_count).enumerate() {
            let rank = frozen_rank - skipped_count;
            let due_time = round.get_due_time(rank, is_payload_pending) + build_time;
            let is_due =
                remaining_count > 0 && self.poll_timer(round.get_proposal_time(rank, is_payload_pending) + build_time);
            if !(supported_leaders.remove(&leader) || is_due) {
                if supported_leaders.is_empty() {
                    break;
                }
                continue;
            }
            let header_time = round.get_approval_deadline(frozen_rank, is_payload_pending) + build_time;
            let is_expected = round.leaders().get(index + 1).is_some_and(|next| next.1 > frozen_rank);
            let unsigned_count = self.count_unsigned_heights(&leader);
            let may_have_payload = is_payload_rank(rank, is_payload_pending);
            if is_expected && unsigned_count == 0 && may_have_payload {
                build_time += ledger_time;
            }
            if is_due && leader == self.key && self.can_sign() && !self.is_abstaining(&leader) {
                self.propose_block(may_have_payload);
            }
            let Some(block) = self.relay_blocks(&round, &leader) else {
                if is_expected && has_twin_blocks(&Vec::from_iter(self.list_round_blocks(&leader))) {
                    skipped_count += 1;
                    self.pacemaker.backoff.record_equivocation();
                } else if is_expected && self.is_skipped_as_silent(&leader, rank) {
                    skipped_count += 1;
                }
                continue;
            };
            let (hash, is_validated) = (block.hash(), block.is_validated());
            is_payload_pending |= !is_validated && block.stage != Stage::Invalid;
            remaining_count = remaining_count.saturating_sub(is_validated.into());
            if best_block.is_none() && is_validated {
                let block = self.chain.tree.find_block(&hash).expect("the tree holds a relayed block");
                let size_delay = self.pacemaker.compute_size_delay(&round, block);
                best_block = Some((hash, due_time + size_delay * u32::from(rank > 0 && may_have_payload)));
                self.pacemaker.approval_deadline = self.pacemaker.compute_approval_deadline(&round, block, header_time);
            } else if best_block.is_some() && self.has_honest_prepare(hash) {
                supported_rival.get_or_insert(hash);
            }
        }
        if self.pacemaker.proposal.is_some() {
            round.proposal_ledger_time = Some(ledger_time);
        }
        if let Some((hash, due_time)) = best_block {
            self.pacemaker.candidate = self.select_candidate(&mut round, hash, due_time, supported_rival);
        }
        // The driver keeps a built payload for one poll. The node builds another if it becomes due again.
        self.pacemaker.proposal.take_if(|proposal| proposal.commitment.is_some());
        if let Some(hash) = self.pacemaker.candidate {
            round.record_candidate(self.now.monotonic, hash);
        }
        self.pacemaker.round = Some(round);
        let candidate = self.pacemaker.candidate.and_then(|hash| self.chain.tree.find_block(&hash));
        // An earlier payload would lack more transactions, and might have the wrong parent.
        let is_likely_tip = |block: &&TreeBlock| self.has_quorum_votes(block) && self.has_honest_prepare(block.hash());
        if let Some(candidate) = candidate.filter(is_likely_tip) {
            self.predict_proposal(candidate.hash());
        }
    }

    /// Returns the block to prepare now (rule L4). `best` is the best validated block, and `supported_rival` a worse one with
    /// prepares of over a third of the weight, beside which honest signers cannot commit `best`. See `journal/late-blocks.md`.
    fn select_candidate(
        &mut self,
        round: &mut Round,
        best: Hash,
        due_time: Duration,
        supported_rival: Option<Hash>,
    ) -> Option<Hash> {
        if self.has_exclusive_support(best, supported_rival) {
            return Some(best);
        }
        if let Some(rival) = supported_rival {
            // The last signers of its certificate may execute it that much later.
            let end_time = round.record_candidate(self.now.monotonic, rival) + self.pacemaker.ledger_time;
            if !self.poll_timer(end_time) {
                // Displacing a better block is no reason to be elected.
                self.pacemaker.approval_deadline = Duration::ZERO;
                return self.chain.tree.find_block(&rival)?.is_validated().then_some(rival);
            }
        }
        self.poll_timer(due_time.max(round.get_switch_time(best))).then_some(best)
    }

    /// Returns the leaders whose blocks an honest signer has found due (rule L4). Timeouts differ between nodes, most of all
    /// if only some are in backoff, and the quorum must not wait for the longest.
    fn list_supported_leaders(&self, round: &Round) -> HashSet<PublicKey> {
        let blocks = self.chain.tree.list_blocks(round.position.1..=round.position.1);
        let blocks = blocks.filter(|block| block.epoch == self.epoch() && self.has_honest_prepare(block.hash()));
        blocks.map(|block| block.block.header().leader).collect()
    }

    /// Returns how many heights up to the tip lie above the last known signature of `leader`.
    fn count_unsigned_heights(&self, leader: &PublicKey) -> u64 {
        let signed_height = self.chain.pool.find_signed_height(leader).filter(|_| *leader != self.key);
        signed_height.map_or(0, |height| self.chain.tree.tip().height().saturating_sub(height))
    }

    pub(super) fn has_honest_prepare(&self, hash: Hash) -> bool {
        self.has_exclusive_support(hash, None)
    }

    /// Returns whether over a third of the weight has prepared the block `hash` and not `rival`, which has no more prepares.
    fn has_exclusive_support(&self, hash: Hash, rival: Option<Hash>) -> bool {
        self.chain.tree.find_block(&hash).is_some_and(|block| {
            let build_statement =
                |hash| self.chain.pool.build_statement(block.epoch, block.height(), hash, Phase::Prepare);
            self.chain.pool.has_honest_signer(&build_statement(hash), rival.map(build_statement).as_ref())
        })
    }

    /// Ends the delays of rule C7 once an honest signer has prepared a delayed block. The quorum may need that signer.
    fn check_expiry_support(&mut self) {
        let mut blocks = self.chain.tree.list_blocks(self.chain.tree.tip().height()..);
        if blocks.any(|block| {
            self.chain.vote_expiry.find_delay_start(block).is_some() && self.has_honest_prepare(block.hash())
        }) {
            self.chain.vote_expiry.cancel_expiry();
        }
    }

    fn is_skipped_as_silent(&self, leader: &PublicKey, rank: usize) -> bool {
        self.count_unsigned_heights(leader) >= get_silent_height_count(rank) && self.pacemaker.backoff.is_score_low()
    }

    /// While a child of `parent` lacks only its votes or its certificate, tells the driver once if this node is its best
    /// leader that signs.
    fn predict_proposal(&mut self, parent: Hash) {
        let height = self.chain.tree.find_block(&parent).expect("the tree holds the parent").height() + 1;
        if std::mem::replace(&mut self.pacemaker.predicted_parent, parent) == parent || !self.can_sign() {
            return;
        }
        let order = self.list_likely_leaders(parent);
        if order.iter().find(|key| self.is_expected_leader(key)) == Some(&self.key) {
            self.effects.push(Effect::ExpectProposal { parent, height, content: self.select_content(true) });
        }
    }

    /// Rules L3, T3 and C5.
    fn select_content(&self, may_have_payload: bool) -> PayloadContent {
        let has_payload = may_have_payload
            && self.list_round_blocks(&self.key).next().is_none()
            && self.chain.tree.tip().height() < self.chain.pool.checkpoint().get_end_height()
            && self.count_uncommitted_heights() <= MAX_UNCOMMITTED_HEIGHTS;
        match has_payload {
            true => self.pacemaker.limit_content(&self.timing, self.parameters()),
            false => PayloadContent::Given(Arc::default()),
        }
    }

    fn count_uncommitted_heights(&self) -> u64 {
        self.chain.tree.tip().height() + 1 - self.chain.tree.committed().height()
    }

    /// Rules L1, L2 and C5.
    fn update_round(&mut self) {
        let position = (self.epoch(), self.chain.tree.tip().height() + 1);
        if self.pacemaker.round.as_ref().is_some_and(|round| round.position == position) {
            let (pacemaker, context) = self.borrow_pacemaker();
            return pacemaker.update_order(context);
        }
        self.pacemaker.cancel_round();
        if !self.has_quorum_votes(self.chain.tree.tip()) {
            return;
        }
        // After a restart, the first commit leaves two heights above the limit of rule R2.
        let is_stalled = self.count_uncommitted_heights() > MAX_UNCOMMITTED_HEIGHTS
            && position.1 > self.signer.rules.state().commit_limit.max(self.restart_height + 2) + 2;
        let start_time = self.now.monotonic + 2 * self.timing.delay_bound * u32::from(is_stalled);
        // While signers resume, their heartbeats lag, and each would find itself the only leader.
        let weights = self.monitor.weights();
        let expects_all = !is_quorum(weights.signing, weights.total);
        let keys = self.table().signers.iter().map(|signer| signer.key);
        let expected_leaders = keys.filter(|key| expects_all || self.is_expected_leader(key)).collect();
        tracing::trace!(target: "phase", height = position.1, "round_started");
        let (pacemaker, context) = self.borrow_pacemaker();
        pacemaker.start_round(context, position, start_time, expected_leaders);
    }

    fn is_expected_leader(&self, key: &PublicKey) -> bool {
        self.is_signing(key) && !self.is_abstaining(key)
    }

    fn is_abstaining(&self, key: &PublicKey) -> bool {
        !self.pacemaker.is_in_backoff() && self.monitor.is_abstaining(self.now.monotonic, key)
    }

    /// Returns whether the node with `key` signs or only lacks other signers, as far as this node can tell.
    pub(super) fn is_signing(&self, key: &PublicKey) -> bool {
        if *key != self.key {
            return self.monitor.is_signing(self.now.monotonic, key);
        }
        self.signer.rules.is_resumed()
            && !self.signer.rules.is_stopped()
            && !self.is_syncing
            && self.finality.conflict.is_none()
            && self.monitor.find_suspension_reason() != Some(PendingReason::DelayExceeded)
    }

    /// Returns the blocks of `leader` in the current round.
    pub(super) fn list_round_blocks(&self, leader: &PublicKey) -> impl Iterator<Item = &TreeBlock> {
        let height = self.chain.tree.tip().height() + 1;
        let blocks = self.chain.tree.list_blocks(height..=height);
        blocks.filter(move |block| block.block.header().leader == *leader && block.epoch == self.epoch())
    }

    /// Relays the blocks of a `leader` that is due. Fetches and returns the one that counts (rule L4).
    fn relay_blocks(&mut self, round: &Round, leader: &PublicKey) -> Option<&TreeBlock> {
        // The delay of rule C7 runs only while another block can be prepared.
        let start_time = round.start_time.max(self.finality.hold_end_time);
        let is_delayed = |block: &TreeBlock| {
            let get_end_time = |time: Duration| time.max(start_time) + self.timing.expired_block_delay;
            let expired_time = self.chain.vote_expiry.find_delay_start(block).filter(|_| !block.is_relayed);
            expired_time.is_some_and(|time| self.now.monotonic < get_end_time(time))
        };
        let is_eligible = |block: &&TreeBlock| {
            self.chain.tree.is_descendant(block.hash(), self.chain.tree.committed())
                && !(block.has_transactions() && self.count_uncommitted_heights() > 2 * MAX_UNCOMMITTED_HEIGHTS)
        };
        let mut blocks = Vec::from_iter(self.list_round_blocks(leader).filter(is_eligible));
        // A delayed block disqualifies its leader too. Otherwise this node would keep to a twin that the others refuse.
        if !has_twin_blocks(&blocks) {
            blocks.retain(|block| !is_delayed(block));
        }
        let hashes = Vec::from_iter(blocks.iter().map(|block| block.hash()));
        let latest_block =
            blocks.iter().min_by_key(|block| block.has_transactions()).filter(|_| !has_twin_blocks(&blocks));
        let selected_hash = latest_block.filter(|block| !self.is_refused_as_stale(block)).map(|block| block.hash());
        for hash in &hashes {
            let entry = self.chain.tree.get_block_mut(hash);
            if !std::mem::replace(&mut entry.is_relayed, true) {
                let (source, block) = (entry.source, entry.block.clone());
                self.broadcast_message(source, ConsensusMessage::Block(block));
            }
        }
        let hash = selected_hash?;
        if self.chain.tree.find_block(&hash)?.stage == Stage::Received {
            self.request_payload(hash);
        }
        self.chain.tree.find_block(&hash)
    }

    /// Rule L3. Requests the payload, and publishes the block once that is built.
    fn propose_block(&mut self, may_have_payload: bool) {
        // A block of this key from before a restart counts as its proposal. Signers that refuse its payload, or cannot
        // fetch it in time, can still prepare an empty block.
        let is_overdue = self.pacemaker.replacement_time.is_some_and(|time| time <= self.now.monotonic);
        let is_replaceable = |block: &TreeBlock| block.has_transactions() && (block.is_stale || is_overdue);
        if !self.list_round_blocks(&self.key).all(is_replaceable) {
            return;
        }
        if let Some(Proposal { request_id, draft, commitment: Some(commitment) }) =
            self.pacemaker.proposal.take_if(|proposal| proposal.commitment.is_some())
        {
            let block = Arc::new(draft.sign_block(&*self.keyring, commitment));
            self.insert_block(LOCAL_PEER, &block, false).expect("an assembled block is valid");
            self.chain.tree.get_block_mut(&block.hash()).stage = Stage::Validated;
            self.pacemaker.replacement_time = Some(self.now.monotonic + self.timing.replacement_timeout);
            self.effects.push(Effect::BlockProposed { request_id, block });
            return;
        }
        if self.pacemaker.proposal.is_some() {
            return;
        }
        let Some(draft) = self.assemble_draft(self.chain.tree.tip()) else { return };
        let height = self.chain.tree.tip().height() + 1;
        let request_id = self.draw_entropy().get_prefix();
        self.effects.push(Effect::BuildPayload(PayloadRequest {
            request_id,
            parent: self.chain.tree.tip().hash(),
            height,
            version: draft.version(),
            timestamp_ms: draft.timestamp_ms(),
            fee_change: draft.body().get_fee_change(),
            rewarded_miners: draft.body().list_rewarded_miners(),
            content: self.select_content(may_have_payload),
        }));
        self.pacemaker.proposal = Some(Proposal { request_id, draft, commitment: None });
    }

    pub(super) fn record_built_payload(&mut self, request_id: u64, commitment: PayloadCommitment) {
        if let Some(proposal) = self.pacemaker.proposal.as_mut().filter(|proposal| proposal.request_id == request_id) {
            proposal.commitment = Some(commitment);
        }
    }
}
