//! Compares this node's progress with its peers', which repairs lost messages (rule L6) and reveals conflicts (section F).
//!
//! A node sends only a summary, and gets only what it lacks, so a stall adds almost no load to a congested link.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::{Certificate, ConsensusMessage, PeerId, Phase, Progress};

use super::Consensus;
use crate::Effect;

#[derive(Default)]
struct PeerState {
    /// Whether the peer has this node's latest commit certificate since the last connection, hold or halt.
    is_compared: bool,
    last_request_time: Duration,
    next_answer_time: Duration,
    next_old_certificate_time: Duration,
    next_evidence_time: Duration,
}

#[derive(Default)]
pub(super) struct RepairSchedule {
    peers: BTreeMap<PeerId, PeerState>,
    next_request_time: Duration,
}

impl RepairSchedule {
    pub fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    pub fn has_peer(&self, peer: PeerId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.remove(&peer);
    }

    pub fn schedule_comparison(&mut self) {
        self.peers.values_mut().for_each(|state| state.is_compared = false);
    }
}

impl Consensus {
    pub(super) fn add_peer(&mut self, peer: PeerId) {
        if !self.repair.has_peers() {
            self.start_hold();
        }
        self.repair.peers.insert(peer, PeerState::default());
        self.signer.reporter.record_new_peer();
        self.recovery.add_peer(peer);
        self.compare_progress(peer);
    }

    /// Finalizes nothing until the peers have had time to object to this node's committed block.
    pub(super) fn start_hold(&mut self) {
        self.finality.start_hold(self.now.monotonic);
        self.repair.schedule_comparison();
    }

    /// Returns the highest commit certificate of the previous and of the current epoch, where the pool has one.
    pub(super) fn list_latest_commits(&self) -> Vec<Certificate> {
        let epochs = self.epoch().saturating_sub(1)..=self.epoch();
        epochs.filter_map(|epoch| self.chain.pool.list_commits(epoch, 0).next().cloned()).collect()
    }

    fn send_messages(&mut self, peer: PeerId, messages: impl IntoIterator<Item = ConsensusMessage>) {
        self.effects.extend(messages.into_iter().map(|message| Effect::Send { peer, message }));
    }

    /// Sends the certificates on which this node has halted, if any.
    fn send_evidence(&mut self, peer: PeerId) {
        let Some(conflict) = &self.finality.conflict else { return };
        self.send_messages(peer, conflict.evidence.clone().map(ConsensusMessage::Certificate));
        // This interval stays within the peer's rate limit for old certificates.
        self.repair.peers.entry(peer).or_default().next_evidence_time =
            self.now.monotonic + 4 * self.timing.delay_bound;
    }

    fn compare_progress(&mut self, peer: PeerId) {
        self.send_messages(peer, self.list_latest_commits().pop().map(ConsensusMessage::Certificate));
        self.send_evidence(peer);
        // A peer with another boundary cannot verify the epochs after it, and sync compares only stored blocks.
        for epoch in self.chain.tree.stored().height() / self.parameters().epoch_length..self.epoch() {
            let commit = self.chain.pool.list_commits(epoch, 0).next().cloned();
            self.send_messages(peer, commit.map(ConsensusMessage::Certificate));
        }
        self.send_progress(peer);
        self.repair.peers.entry(peer).or_default().is_compared = true;
    }

    pub(super) fn request_repair(&mut self) {
        let now = self.now.monotonic;
        if !self.is_cut_off() || self.finality.conflict.is_some() {
            let uncompared = self.repair.peers.iter().filter(|(_, state)| !state.is_compared);
            Vec::from_iter(uncompared.map(|(peer, _)| *peer)).into_iter().for_each(|peer| self.compare_progress(peer));
        }
        let tip_time = self.chain.tree.tip().get_prepare_time().expect("the tip is prepared");
        if !self.is_syncing
            && now >= self.repair.next_request_time.max(tip_time + self.timing.repair_timeout)
            && let Some((&peer, _)) = self.repair.peers.iter().min_by_key(|(_, state)| state.last_request_time)
        {
            self.repair.next_request_time = now + self.timing.delay_bound / 2;
            self.send_progress(peer);
        }
    }

    fn send_progress(&mut self, peer: PeerId) {
        let (committed, tip) = (self.chain.tree.committed(), self.chain.tree.tip());
        let mut candidate_signers = vec![0; self.table().signers.len().div_ceil(8)];
        if let Some(hash) = self.pacemaker.candidate {
            let statement = self.chain.pool.build_statement(self.epoch(), tip.height() + 1, hash, Phase::Prepare);
            for index in
                self.chain.pool.list_attestations(statement).map(|attestation| usize::from(attestation.signer_index))
            {
                candidate_signers[index / 8] |= 1 << (index % 8);
            }
        }
        let progress = Progress {
            epoch: self.epoch(),
            committed_height: committed.height(),
            committed_hash: committed.hash(),
            tip_height: tip.height(),
            tip_hash: tip.hash(),
            has_quorum_votes: self.has_quorum_votes(tip),
            candidate: self.pacemaker.candidate,
            candidate_signers,
        };
        self.send_messages(peer, [ConsensusMessage::Progress(Box::new(progress))]);
        self.repair.peers.entry(peer).or_default().last_request_time = self.now.monotonic;
    }

    pub(super) fn answer_progress(&mut self, peer: PeerId, progress: &Progress) {
        let now = self.now.monotonic;
        let Some(state) = self.repair.peers.get_mut(&peer).filter(|state| now >= state.next_answer_time) else {
            return;
        };
        state.next_answer_time = now + self.timing.delay_bound / 4;
        // A peer that was in an earlier epoch at the connection could not verify the evidence.
        if now >= state.next_evidence_time {
            self.send_evidence(peer);
        }
        let certificates = self.list_missing_certificates(progress).into_values().cloned();
        let mut messages: Vec<_> = certificates.map(ConsensusMessage::Certificate).collect();
        if (progress.epoch, progress.tip_height) == self.chain.get_position() {
            messages.extend(self.list_missing_round_messages(progress));
            if let Some(hash) = progress.candidate.filter(|hash| self.chain.tree.find_block(hash).is_none()) {
                self.effects.push(Effect::RequestBlock { hash, peer: Some(peer) });
            }
        }
        self.send_messages(peer, messages);
    }

    /// Returns the certificates that contradict the peer's committed block, and the highest ones that it lacks.
    fn list_missing_certificates(&self, progress: &Progress) -> BTreeMap<nilvara_types::Statement, &Certificate> {
        let Progress { epoch, committed_height, committed_hash, tip_height, tip_hash, .. } = *progress;
        let committed_epoch = committed_height.saturating_sub(1) / self.parameters().epoch_length;
        let rivals = self.chain.pool.list_certificates(committed_epoch, committed_height..=committed_height);
        let commit = self.chain.pool.list_commits(epoch, committed_height.saturating_add(1)).next();
        let highest = self
            .chain
            .pool
            .list_certificates(epoch, tip_height..=u64::MAX)
            .rfind(|other| other.statement.block != tip_hash);
        let certificates = rivals.filter(|other| other.statement.block != committed_hash).chain(commit).chain(highest);
        certificates.map(|certificate| (certificate.statement, certificate)).collect()
    }

    /// Returns what a peer with this node's tip height needs to start the round, and to prepare the same block.
    fn list_missing_round_messages(&self, progress: &Progress) -> Vec<ConsensusMessage> {
        let height = progress.tip_height + 1;
        let mut messages = Vec::new();
        if !progress.has_quorum_votes {
            let quorum_block = self.chain.tree.tip().state.get_quorum_block(self.parameters());
            let votes = self.chain.tree.list_votes(&quorum_block.hash).iter().take(quorum_block.required_count);
            messages.extend(votes.copied().map(ConsensusMessage::Vote));
        }
        if let Some(round) = &self.pacemaker.round {
            // The best relayed block that outranks the peer's candidate, or the proof that its leader equivocates.
            for (leader, _) in round.leaders() {
                let blocks: Vec<_> = self.list_round_blocks(leader).filter(|block| block.is_relayed).collect();
                let is_selected = |hash| [progress.candidate, self.pacemaker.candidate].contains(&Some(hash));
                let is_last = blocks.iter().any(|block| is_selected(block.hash()));
                // An unknown candidate may be a third block of this leader, which this node refuses.
                let is_unknown = progress.candidate.is_some_and(|hash| self.chain.tree.find_block(&hash).is_none());
                if is_last || (is_unknown && blocks.len() > 1) {
                    let missing = blocks.iter().filter(|block| Some(block.hash()) != progress.candidate);
                    messages.extend(missing.map(|block| ConsensusMessage::Block(block.block.clone())));
                }
                if is_last {
                    break;
                }
            }
        }
        if let Some(hash) = progress.candidate {
            let statement = self.chain.pool.build_statement(self.epoch(), height, hash, Phase::Prepare);
            let missing = self.chain.pool.list_attestations(statement).filter(|attestation| {
                let index = usize::from(attestation.signer_index);
                progress.candidate_signers.get(index / 8).is_some_and(|byte| byte & (1 << (index % 8)) == 0)
            });
            messages.extend(missing.map(ConsensusMessage::Attestation));
        }
        // The peer may delay this node's candidate until it has these prepares (rule C7).
        if let Some(hash) = self.candidate().filter(|hash| progress.candidate != Some(*hash)) {
            let statement = self.chain.pool.build_statement(self.epoch(), height, hash, Phase::Prepare);
            if self.chain.pool.has_honest_signer(&statement, None) {
                messages.extend(self.chain.pool.list_attestations(statement).map(ConsensusMessage::Attestation));
            }
        }
        messages
    }

    /// Lets the driver compare a commit certificate with the store, at a limited rate per peer.
    pub(super) fn check_old_certificate(&mut self, peer: PeerId, certificate: Certificate) {
        let (now, interval) = (self.now.monotonic, self.timing.delay_bound);
        if let Some(state) = self.repair.peers.get_mut(&peer)
            && state.next_old_certificate_time <= now + 3 * interval
        {
            state.next_old_certificate_time = state.next_old_certificate_time.max(now) + interval;
            self.effects.push(Effect::CheckOldCertificate(certificate));
        }
    }
}
