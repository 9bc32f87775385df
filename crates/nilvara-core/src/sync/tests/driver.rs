//! Drives a synchronizer on a virtual clock, against scripted peers behind one link.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{Conflict, Input};
use nilvara_types::{EpochProof, ExecutedBlock, PeerId, RecoveryCertificate, Vote};

use crate::sync::{
    test_history::{TestHistory, create_key},
    *,
};

pub const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Returns the delay and the body of the response.
pub type Peer<'a> = Box<dyn Fn(Request) -> (Duration, Vec<u8>) + 'a>;

pub fn read_response(history: &TestHistory, request: Request) -> Vec<u8> {
    answer_request(&history.genesis, history, &nilvara_types::encode(&request)).unwrap()
}

pub fn create_honest_peer(history: &TestHistory) -> Peer<'_> {
    Box::new(|request| (ROUND_TRIP, read_response(history, request)))
}

pub struct Driver<'a> {
    pub history: TestHistory,
    pub committed_height: u64,
    /// Replaces `history` once the node is syncing, as when the engine stores its committed blocks.
    pub engine_history: Option<TestHistory>,
    pub bytes_per_second: f64,
    /// If present, the driver reports the round trip of packets: this, plus the link's queue.
    pub packet_round_trip: Option<Duration>,
    pub now: Duration,
    pub received_bytes: usize,
    /// The longest time for which the link has had bytes to deliver.
    pub max_queueing_delay: Duration,
    /// Whether writes stay unanswered.
    pub is_disk_blocked: bool,
    pub penalized_peers: Vec<PeerId>,
    pub syncing_changes: Vec<bool>,
    /// The number of consensus messages for the engine.
    pub message_count: usize,
    /// The stored height at each `StartEngine`.
    pub engine_heights: Vec<u64>,
    pub unconfirmed_recoveries: Vec<RecoveryCertificate>,
    pub sent_votes: Vec<Vote>,
    /// Includes the resolved ones.
    pub conflicts: Vec<Conflict>,
    unresolved_conflict_heights: Vec<u64>,
    pub synchronizer: Synchronizer,
    peers: Vec<Peer<'a>>,
    /// By arrival time and request id.
    responses: BTreeMap<(Duration, u64), Option<Vec<u8>>>,
    link_idle_time: Duration,
    /// By the last height of their range.
    staged_blocks: BTreeMap<u64, Vec<ExecutedBlock>>,
}

impl<'a> Driver<'a> {
    pub fn new(history: TestHistory, peers: Vec<Peer<'a>>, change_setup: impl FnOnce(&mut SyncSetup)) -> Self {
        let mut setup = SyncSetup::new(history.genesis.clone(), Arc::new(create_key()));
        change_setup(&mut setup);
        let (mut synchronizer, now) = (Synchronizer::new(setup), Duration::ZERO);
        (0..peers.len() as u64)
            .for_each(|index| synchronizer.handle_input(now, SyncInput::PeerConnected(PeerId(index))));
        Self {
            history,
            committed_height: 0,
            engine_history: None,
            bytes_per_second: f64::INFINITY,
            packet_round_trip: None,
            now,
            received_bytes: 0,
            max_queueing_delay: Duration::ZERO,
            is_disk_blocked: false,
            penalized_peers: Vec::new(),
            syncing_changes: Vec::new(),
            message_count: 0,
            engine_heights: Vec::new(),
            unconfirmed_recoveries: Vec::new(),
            sent_votes: Vec::new(),
            conflicts: Vec::new(),
            unresolved_conflict_heights: Vec::new(),
            synchronizer,
            peers,
            responses: BTreeMap::new(),
            link_idle_time: now,
            staged_blocks: BTreeMap::new(),
        }
    }

    /// Returns whether `is_met` holds before the clock passes `end_seconds`.
    pub fn run_until(&mut self, end_seconds: u64, is_met: impl Fn(&Self) -> bool) -> bool {
        self.run_until_time(Duration::from_secs(end_seconds), is_met)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.run_until_time(end_time, |_| false);
        self.now = end_time;
    }

    fn run_until_time(&mut self, end_time: Duration, is_met: impl Fn(&Self) -> bool) -> bool {
        while self.now <= end_time {
            while let Some(entry) = self.responses.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let ((_, id), body) = entry.remove_entry();
                self.synchronizer.handle_input(self.now, SyncInput::Response { id, body });
            }
            let mut effects = Vec::new();
            let deadline = self.synchronizer.poll_effects(self.now, &self.history, self.committed_height, &mut effects);
            if effects.is_empty() {
                if is_met(self) {
                    return true;
                }
                self.now = self.responses.keys().next().map_or(deadline, |(time, _)| deadline.min(*time));
            }
            effects.into_iter().for_each(|effect| self.apply_effect(effect));
        }
        false
    }

    pub fn disconnect_peer(&mut self, peer: PeerId) {
        self.synchronizer.handle_input(self.now, SyncInput::PeerDisconnected(peer));
    }

    pub fn reach_height(&mut self, height: u64, end_seconds: u64) {
        let is_reached = self.run_until(end_seconds, |driver| driver.history.get_stored_height() == height);
        assert!(is_reached, "the stored height is {}, expected {height}", self.history.get_stored_height());
    }

    fn apply_effect(&mut self, effect: SyncEffect) {
        let history = &mut self.history;
        match effect {
            SyncEffect::Request { id, peer, body, timeout } => {
                let (delay, body) = self.peers[peer.0 as usize](borsh::from_slice(&body).unwrap());
                self.received_bytes += body.len();
                let transfer_duration = Duration::from_secs_f64(body.len() as f64 / self.bytes_per_second);
                self.link_idle_time = self.link_idle_time.max(self.now) + transfer_duration;
                self.max_queueing_delay = self.max_queueing_delay.max(self.link_idle_time - self.now);
                if let Some(round_trip) = self.packet_round_trip {
                    let input = SyncInput::PacketRoundTrip(peer, round_trip + (self.link_idle_time - self.now));
                    self.synchronizer.handle_input(self.now, input);
                }
                let (arrival_time, deadline) = (self.link_idle_time + delay, self.now + timeout);
                self.responses.insert((arrival_time.min(deadline), id), (arrival_time < deadline).then_some(body));
            }
            SyncEffect::Penalize { peer, .. } => self.penalized_peers.push(peer),
            SyncEffect::StoreBatch(batch) => {
                let mut headers = batch.proof.headers[1..].to_vec();
                for (executed, risk) in batch.blocks.into_iter().rev() {
                    assert_eq!(risk.vote_risk, None);
                    headers.insert(0, executed.block.header().clone());
                    let proof = batch.proof.replace_headers(headers.clone());
                    history.proofs.insert(executed.block.height(), proof);
                    assert!(history.blocks.insert(executed.block.height(), executed).is_none());
                }
                history
                    .epoch_proofs
                    .extend(batch.next_table.map(|next_table| EpochProof { finality: batch.proof, next_table }));
                if !self.is_disk_blocked {
                    self.synchronizer.handle_input(self.now, SyncInput::Applied);
                }
            }
            SyncEffect::FetchedBatch { heights, batch } => {
                let blocks = self.staged_blocks.entry(*heights.end()).or_default();
                assert_eq!(batch.blocks[0].0.block.height(), heights.start() + blocks.len() as u64);
                blocks.extend(batch.blocks.into_iter().map(|(executed, _)| executed));
            }
            SyncEffect::EndFetchedRange { last_height, proof } => {
                let blocks = self.staged_blocks.remove(&last_height).filter(|_| proof.is_some());
                history.blocks.extend(blocks.into_iter().flatten().map(|executed| (executed.block.height(), executed)));
            }
            SyncEffect::RepairEpochProof(proof) => {
                let epoch = proof.finality.certificate.statement.epoch;
                history.damaged_epochs.retain(|other| *other != epoch);
                history.epoch_proofs[epoch as usize] = *proof;
            }
            SyncEffect::InstallSnapshot(mut snapshot) => {
                let height = snapshot.metadata.block.height();
                history.proofs.insert(height, snapshot.proof);
                history.epoch_proofs.extend(snapshot.epoch_proofs);
                history.epoch_proofs.truncate((height / history.genesis.parameters.epoch_length) as usize);
                history.snapshot =
                    Some((snapshot.metadata, snapshot.importer.export_snapshot().unwrap().read_chunks().unwrap()));
                self.synchronizer.handle_input(self.now, SyncInput::Applied);
            }
            SyncEffect::ResolveConflict { checkpoint_height } => {
                self.unresolved_conflict_heights.retain(|height| *height > checkpoint_height)
            }
            SyncEffect::UnconfirmedRecovery(certificate) => self.unconfirmed_recoveries.push(*certificate),
            SyncEffect::SendVote { vote, .. } => self.sent_votes.push(vote),
            SyncEffect::StoreRequiredProof(_) => {}
            SyncEffect::StartEngine => self.engine_heights.push(history.get_stored_height()),
            SyncEffect::Engine(Input::Syncing(is_syncing)) => {
                self.syncing_changes.push(is_syncing);
                self.engine_history.take_if(|_| is_syncing).into_iter().for_each(|stored| *history = stored);
            }
            SyncEffect::Engine(Input::Message { .. }) => self.message_count += 1,
            SyncEffect::Engine(Input::Conflict(conflict)) => {
                self.unresolved_conflict_heights.push(conflict.height);
                self.conflicts.push(conflict);
            }
            SyncEffect::Engine(input) => panic!("unexpected {input:?}"),
        }
    }

    pub fn has_unresolved_conflict(&self) -> bool {
        !self.unresolved_conflict_heights.is_empty()
    }
}
