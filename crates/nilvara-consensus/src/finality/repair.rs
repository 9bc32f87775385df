//! Recovers from lost messages: resends signatures to peers, and requests the blocks that signatures name.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use nilvara_types::{ConsensusMessage, Hash, PeerId, Phase, Statement};

use super::{
    ChainView, Finality,
    chain_view::list_ancestors,
    verification::{Received, SignedMessage},
};
use crate::{Effect, LOCAL_PEER, Now};

/// Beyond this many entries in `contested_statements`, a peer gets the certificate only in a resend.
const MAX_CONTESTED_COUNT: usize = 1_024;

#[derive(Default)]
pub(super) struct RepairState {
    /// The connected peers, in the order of their next resend.
    peers: VecDeque<PeerId>,
    /// The peers that get a resend at the next poll.
    due_peers: Vec<PeerId>,
    next_resend_at: Duration,
    /// When each requested block may be requested again.
    request_expiries: BTreeMap<Hash, Duration>,
    /// The statements of the pool for which a peer holds a rival attestation, and whether it was sent the certificate.
    contested_statements: BTreeMap<(Statement, PeerId), bool>,
}

impl RepairState {
    pub fn add_peer(&mut self, peer: PeerId) {
        self.remove_peer(peer);
        self.peers.push_back(peer);
        self.due_peers.push(peer);
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.peers.retain(|&other| other != peer);
        self.due_peers.retain(|&other| other != peer);
        self.contested_statements.retain(|&(_, other), _| other != peer);
    }
}

impl Finality {
    /// Records that the source drops the pool's attestation of an equivocating signer. `received` needs no
    /// verification, because it affects only what its source is sent.
    pub(super) fn record_rival_attestation(&mut self, received: &Received) {
        if let SignedMessage::Attestation(attestation) = &received.message
            && received.source != LOCAL_PEER
            && let Some(statement) = self.pool.find_rival_statement(attestation)
            && self.repair.contested_statements.len() < MAX_CONTESTED_COUNT
        {
            self.repair.contested_statements.entry((statement, received.source)).or_default();
        }
    }

    /// Sends a certificate whole, once, to each peer that may be unable to assemble it.
    pub(super) fn send_contested_certificates(&mut self, effects: &mut Vec<Effect>) {
        self.repair.contested_statements.retain(|&(statement, peer), is_sent| {
            if !*is_sent && let Some(certificate) = self.pool.find_certificate(&statement) {
                effects.push(Effect::Send { peer, message: ConsensusMessage::Certificate(certificate.clone()) });
                *is_sent = true;
            }
            statement.height > self.history.get_height()
        });
    }

    /// Sends the highest certificates and each signer's latest attestations to every new peer and, while finality is
    /// overdue, to one peer per delay bound.
    pub(super) fn resend_signatures(&mut self, now: Now, chain: &impl ChainView, effects: &mut Vec<Effect>) {
        if self.is_finality_overdue(now)
            && now.monotonic >= self.repair.next_resend_at
            && let Some(&peer) = self.repair.peers.front()
        {
            self.repair.peers.rotate_left(1);
            self.repair.due_peers.push(peer);
            self.repair.next_resend_at = now.monotonic + self.timeouts.delay_bound;
            // At the height limit, no new block makes a peer on another branch request this one.
            if chain.find_height_limit() == Some(self.tip_height) {
                let blocks = list_ancestors(chain, chain.get_tip()).take(2).filter(|block| block.height() > 0);
                let messages = blocks.cloned().map(ConsensusMessage::Block);
                effects.extend(messages.map(|message| Effect::Send { peer, message }));
            }
        }
        for peer in std::mem::take(&mut self.repair.due_peers) {
            let find_highest = |phase| self.pool.list_open_certificates().find(|found| found.statement.phase == phase);
            let certificates =
                [self.final_certificate.as_ref(), find_highest(Phase::Commit), find_highest(Phase::Prepare)];
            let messages = (certificates.into_iter().flatten().cloned().map(ConsensusMessage::Certificate))
                .chain(self.pool.list_latest_attestations().map(ConsensusMessage::Attestation));
            effects.extend(messages.map(|message| Effect::Send { peer, message }));
        }
    }

    pub(super) fn request_missing_blocks(&mut self, now: Now, chain: &impl ChainView, effects: &mut Vec<Effect>) {
        self.repair.request_expiries.retain(|_, expiry| now.monotonic < *expiry);
        for hash in self.list_pinned_blocks() {
            if !self.is_syncing && !chain.contains_block(&hash) && !self.repair.request_expiries.contains_key(&hash) {
                self.repair.request_expiries.insert(hash, now.monotonic + self.timeouts.delay_bound);
                effects.push(Effect::RequestBlock { hash, peer: None });
            }
        }
    }
}
