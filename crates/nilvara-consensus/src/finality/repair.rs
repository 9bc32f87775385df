//! Recovers from lost messages: resends signatures to peers, and requests the blocks that signatures name.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use nilvara_types::{ConsensusMessage, Hash, PeerId, Phase};

use super::{ChainView, Finality};
use crate::{Effect, Now};

#[derive(Default)]
pub(super) struct RepairState {
    /// The connected peers, in the order of their next resend.
    peers: VecDeque<PeerId>,
    /// The peers that get a resend at the next poll.
    due_peers: Vec<PeerId>,
    next_resend_at: Duration,
    /// When each requested block may be requested again.
    request_expiries: BTreeMap<Hash, Duration>,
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
    }
}

impl Finality {
    /// Sends the highest certificates and each signer's latest attestations to every new peer and, while finality is
    /// overdue, to one peer per delay bound.
    pub(super) fn resend_signatures(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if self.is_finality_overdue(now)
            && now.monotonic >= self.repair.next_resend_at
            && let Some(&peer) = self.repair.peers.front()
        {
            self.repair.add_peer(peer);
            self.repair.next_resend_at = now.monotonic + self.timeouts.delay_bound;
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
