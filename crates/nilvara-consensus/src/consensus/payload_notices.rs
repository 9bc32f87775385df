//! Rule L8: the best leader of the next height announces its payload while the parent's prepares are collected, and nodes
//! fetch and execute it in that time. See `journal/payload-notices.md`.
//!
//! A notice only moves work to an earlier time. A node still validates, ranks and prepares the block that follows as any other.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::{
    ConsensusMessage, Hash, PAYLOAD_NOTICE_BLOCK_VERSION, PayloadCommitment, PayloadDescription, PayloadNotice, PeerId,
};

use super::{Consensus, to_remote_peer};
use crate::{Effect, LOCAL_PEER, PayloadContent, Stage, TreeBlock};

/// A verified notice.
pub(super) struct NoticeEntry {
    notice: PayloadNotice,
    id: Hash,
    source: PeerId,
    /// When this node relayed the notice and requested its payload.
    request_time: Option<Duration>,
    execution_time: Option<Duration>,
}

/// By parent, which the tree holds. So a leader adds at most one payload to the downloads of its height.
pub(super) type Notices = BTreeMap<Hash, NoticeEntry>;

impl Consensus {
    /// Tells the driver once per parent if this node is the best leader of the next height, so that it builds that payload early.
    pub(super) fn predict_proposal(&mut self) {
        // Without a round, the tip's child lacks only its votes.
        let parent = if self.round().is_some() { self.candidate() } else { Some(self.chain.tree.tip().hash()) };
        let Some(parent) = parent.filter(|hash| *hash != self.pacemaker.predicted_parent) else { return };
        let block = self.chain.tree.find_block(&parent).expect("the tree holds the tip and the candidate");
        let (height, is_tip) = (block.height() + 1, block.get_prepare_time().is_some());
        let build_time =
            self.pacemaker.notice_schedule.find_build_time(&self.timing).filter(|_| self.allows_notice(block));
        let max_vote_time = build_time.map_or(Duration::ZERO, |_| self.timing.min_notice_lead);
        let is_imminent =
            self.estimate_vote_time(block) <= max_vote_time && (is_tip || self.has_honest_prepare(parent));
        if !(is_imminent || build_time.map_or(is_tip, |time| self.poll_timer(time))) {
            return;
        }
        self.pacemaker.predicted_parent = parent;
        if self.can_sign() && self.list_first_leaders(parent).last() == Some(&self.key) {
            let content = self.select_early_content(height);
            let is_announced = build_time.is_some() && matches!(content, PayloadContent::Mempool { .. });
            self.effects.push(Effect::ExpectProposal { parent, height, content, is_announced });
        }
    }

    /// Returns how long all miners need for the votes that a child of `parent` still lacks.
    fn estimate_vote_time(&self, parent: &TreeBlock) -> Duration {
        let (parameters, quorum_block) = (self.parameters(), parent.state.get_quorum_block(self.parameters()));
        let missing_count =
            quorum_block.required_count.saturating_sub(self.chain.tree.list_votes(&quorum_block.hash).len());
        Duration::from_millis(parameters.block_interval_ms)
            .mul_f64(missing_count as f64 / f64::from(parameters.votes_per_block))
    }

    /// Returns whether the payload of a child of `parent` may be announced.
    fn allows_notice(&self, parent: &TreeBlock) -> bool {
        parent.block.header().version >= PAYLOAD_NOTICE_BLOCK_VERSION
            && parent.epoch == self.epoch()
            && parent.stage != Stage::Invalid
            && parent.height() >= self.chain.tree.tip().height()
            && self.allows_transactions(parent.height() + 1)
    }

    /// Signs the notice of an own payload. [`Self::advance_notices`] sends it in the next poll, or never.
    pub(super) fn announce_payload(&mut self, parent: Hash, commitment: PayloadCommitment) {
        let Some(block) = self.chain.tree.find_block(&parent).filter(|block| self.allows_notice(block)) else { return };
        let height = block.height() + 1;
        if self.can_sign() && !self.notices.contains_key(&parent) && commitment.transaction_count > 0 {
            let PayloadCommitment { transaction_count, transactions_root, .. } = commitment;
            let payload = PayloadDescription { height, parent, leader: self.key, transaction_count, transactions_root };
            self.insert_notice(
                LOCAL_PEER,
                PayloadNotice { payload, signature: self.keyring.sign(&payload.compute_id()) },
            );
        }
    }

    pub(super) fn receive_notice(&mut self, source: PeerId, notice: PayloadNotice) {
        let PayloadDescription { height, parent, leader, transaction_count, .. } = notice.payload;
        let is_parent = |block: &TreeBlock| block.height() + 1 == height && self.allows_notice(block);
        if self.notices.contains_key(&parent)
            || transaction_count == 0
            || leader == self.key
            || !self.chain.tree.find_block(&parent).is_some_and(is_parent)
            || self.list_leader_blocks(&notice.payload).next().is_some()
            || !self.list_first_leaders(parent).contains(&leader)
        {
            return;
        }
        match self.keyring.verify_claims(&[notice.to_signature_claim()]) {
            true => self.insert_notice(source, notice),
            false => self.penalize_peer(source, "invalid signature of a payload notice"),
        }
    }

    fn insert_notice(&mut self, source: PeerId, notice: PayloadNotice) {
        let id = notice.payload.compute_id();
        let entry = NoticeEntry { notice, id, source, request_time: None, execution_time: None };
        self.notices.insert(notice.payload.parent, entry);
    }

    /// Returns the blocks that the leader of `payload` has proposed at its height.
    fn list_leader_blocks(&self, payload: &PayloadDescription) -> impl Iterator<Item = &TreeBlock> {
        let blocks = self.chain.tree.list_blocks(payload.height..=payload.height);
        blocks.filter(|block| block.block.header().leader == payload.leader)
    }

    /// Drops the notices that no block will use. Relays and fetches one once this node has prepared its parent, or would.
    pub(super) fn advance_notices(&mut self) {
        let tip = self.chain.tree.tip();
        let (tip_hash, tip_height) = (tip.hash(), tip.height());
        for parent in Vec::from_iter(self.notices.keys().copied()) {
            let NoticeEntry { notice, id, source, request_time, .. } = self.notices[&parent];
            let is_match = |block: &TreeBlock| PayloadDescription::from_header(block.block.header()) == notice.payload;
            let matches = Vec::from_iter(self.list_leader_blocks(&notice.payload).map(is_match));
            if notice.payload.height <= tip_height
                || self.chain.tree.find_block(&parent).is_none_or(|block| block.epoch != self.epoch())
                || matches.contains(&false)
            {
                self.notices.remove(&parent);
                self.effects.extend(request_time.map(|_| Effect::DiscardBlocks(vec![id])));
            } else if request_time.is_none()
                && matches.is_empty()
                && (parent == tip_hash || self.candidate() == Some(parent))
                && !self.is_syncing
            {
                self.notices.entry(parent).and_modify(|entry| entry.request_time = Some(self.now.monotonic));
                self.effects
                    .push(Effect::CheckEarlyPayload { payload: notice.payload, source: to_remote_peer(source) });
                self.broadcast_message(source, ConsensusMessage::PayloadNotice(notice.into()));
            } else if request_time.is_none() && source == LOCAL_PEER {
                self.notices.remove(&parent);
            }
        }
    }

    pub(super) fn record_early_execution(&mut self, id: Hash) {
        if let Some(entry) = self.notices.values_mut().find(|entry| entry.id == id) {
            entry.execution_time.get_or_insert(self.now.monotonic);
        }
    }

    fn find_notice(&self, block: &TreeBlock) -> Option<&NoticeEntry> {
        let payload = PayloadDescription::from_header(block.block.header());
        self.notices.get(&payload.parent).filter(|entry| entry.notice.payload == payload)
    }

    /// Returns when this node requested the payload of `block` on its notice.
    pub(super) fn find_notice_time(&self, block: &TreeBlock) -> Option<Duration> {
        self.find_notice(block)?.request_time
    }

    /// Records how long the payload of the block `hash` has taken, which has just been validated.
    pub(super) fn record_payload_time(&mut self, hash: Hash) {
        let Some(block) = self.chain.tree.find_block(&hash).filter(|block| block.source != LOCAL_PEER) else { return };
        let early_duration = self
            .find_notice(block)
            .and_then(|entry| Some(entry.execution_time.unwrap_or(self.now.monotonic) - entry.request_time?));
        self.pacemaker.notice_schedule.record_payload_time(early_duration.unwrap_or(block.payload_duration));
    }
}
