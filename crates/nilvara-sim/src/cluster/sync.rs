//! Drives the node's own [`Synchronizer`] on the simulated disk, in both network models.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{ChainSnapshot, Engine, Input, InsecureKeyring};
use nilvara_core::sync::{SyncEffect, SyncInput, SyncSetup, Synchronizer, VerifiedSnapshot, answer_request};
use nilvara_network::{Command, RequestId};
use nilvara_types::PeerId;

use super::{Cluster, LocalEvent, effects::FSYNC_TIME};
use crate::{disk::DiskHistory, topology::get_one_way_delay, transport::get_node_index};

/// The sync thread of one process.
pub(super) struct SyncWorker {
    synchronizer: Synchronizer,
    poll_at: Duration,
    /// In the links model, the synchronizer's id of each open request.
    request_ids: BTreeMap<RequestId, u64>,
}

impl Cluster {
    pub(super) fn get_history(&self, index: usize) -> DiskHistory<'_> {
        DiskHistory { disk: &self.nodes[index].disk, workload: &self.workload }
    }

    fn get_sync_worker(&mut self, index: usize) -> &mut SyncWorker {
        self.get_process(index).sync.as_mut().expect("sync starts with the process")
    }

    pub(super) fn start_sync(&mut self, index: usize) {
        let setup = SyncSetup::new(self.genesis.clone(), Arc::new(InsecureKeyring(self.nodes[index].key)));
        let worker =
            SyncWorker { synchronizer: Synchronizer::new(setup), poll_at: self.now, request_ids: BTreeMap::new() };
        self.get_process(index).sync = Some(Box::new(worker));
    }

    pub(super) fn handle_sync_input(&mut self, index: usize, input: SyncInput) {
        let (now, worker) = (self.now, self.get_sync_worker(index));
        worker.synchronizer.handle_input(now, input);
        worker.poll_at = now;
    }

    pub(super) fn resolve_request(&mut self, index: usize, request_id: RequestId, body: Option<Vec<u8>>) {
        let id = self.get_sync_worker(index).request_ids.remove(&request_id).expect("a request is resolved once");
        self.handle_sync_input(index, SyncInput::Response { id, body });
    }

    /// The attacker never answers, since its history would reveal a fork to a cut-off node.
    pub(super) fn answer_sync_request(&self, index: usize, body: &[u8]) -> Option<Vec<u8>> {
        let response = self.is_honest(index).then(|| answer_request(&self.genesis, &self.get_history(index), body))?;
        Some(response.expect("a synchronizer has encoded the request"))
    }

    pub(super) fn poll_sync(&mut self, index: usize) {
        let (now, clocks) = (self.now, self.nodes[index].read_clocks(self.now));
        let is_halted = self.nodes[index].disk.conflict.is_some();
        let process = self.get_process(index);
        let Some(mut worker) = process.sync.take_if(|worker| worker.poll_at <= now && !is_halted) else { return };
        let committed_height = process.core.engine().map_or(0, |engine| engine.get_status(clocks).committed_height);
        let mut effects = Vec::new();
        worker.poll_at =
            worker.synchronizer.poll_effects(now, &self.get_history(index), committed_height, &mut effects);
        self.get_process(index).sync = Some(worker);
        for effect in effects {
            let is_write = matches!(effect, SyncEffect::StoreBatch(_) | SyncEffect::InstallSnapshot(_));
            self.schedule_event(index, FSYNC_TIME * u32::from(is_write), LocalEvent::SyncEffect(effect));
        }
    }

    pub(super) fn apply_sync_effect(&mut self, index: usize, effect: SyncEffect) {
        match effect {
            SyncEffect::FetchedBatch { .. } | SyncEffect::EndFetchedRange { .. } | SyncEffect::RepairEpochProof(_) => {
                unreachable!("a simulated disk reports no missing or damaged data")
            }
            SyncEffect::Request { id, peer, body, timeout } => self.send_sync_request(index, id, peer, body, timeout),
            SyncEffect::Penalize { peer, reason } => self.execute_command(index, Command::Penalize { peer, reason }),
            SyncEffect::StartEngine | SyncEffect::ResolveConflict { .. } => {
                unreachable!("a simulated node requires no boundary")
            }
            SyncEffect::UnconfirmedRecovery(_) => unreachable!("no simulated operator approves a recovery"),
            SyncEffect::SendVote { peer, vote } => self
                .execute_command(index, Command::Send { peer, message: nilvara_types::ConsensusMessage::Vote(vote) }),
            SyncEffect::StoreRequiredProof(_) => unreachable!("a simulated client submits no proof"),
            SyncEffect::Engine(input) => self.handle_input(index, input),
            SyncEffect::StoreBatch(batch) => {
                let blocks = Vec::from_iter(batch.blocks.into_iter().map(|(executed, _)| executed.block));
                let certificate = Some(batch.proof.certificate.clone());
                if self.store_blocks(index, &blocks, batch.proof, batch.next_table) {
                    self.handle_input(index, Input::CommittedBlocks { blocks, certificate });
                }
                self.handle_sync_input(index, SyncInput::Applied);
            }
            SyncEffect::InstallSnapshot(snapshot) => {
                self.install_snapshot(index, *snapshot);
                self.handle_sync_input(index, SyncInput::Applied);
            }
        }
    }

    fn send_sync_request(&mut self, index: usize, id: u64, peer: PeerId, body: Vec<u8>, timeout: Duration) {
        let peer_index = get_node_index(peer);
        if self.transport.is_some() {
            let request_id = self.get_protocol(index).send_request(peer, body, timeout);
            self.get_sync_worker(index).request_ids.insert(request_id, id);
        } else {
            let body = self.can_reach(index, peer_index).then(|| self.answer_sync_request(peer_index, &body)).flatten();
            let round_trip = 2 * (get_one_way_delay(index, peer_index) + self.get_extra_delay(index, peer_index));
            let delay = if body.is_some() { round_trip } else { timeout };
            self.schedule_event(index, delay, LocalEvent::SyncInput(SyncInput::Response { id, body }));
        }
    }

    fn install_snapshot(&mut self, index: usize, snapshot: VerifiedSnapshot) {
        let disk = &mut self.nodes[index].disk;
        if disk.get_last_block().is_none_or(|block| snapshot.extends_block(block.hash())) {
            let VerifiedSnapshot { metadata, proof, epoch_proofs, .. } = snapshot;
            disk.write_snapshot(ChainSnapshot { block: metadata.block.clone(), chain_state: metadata.chain_state });
            epoch_proofs.into_iter().for_each(|proof| disk.write_epoch_proof(proof));
            self.store_blocks(index, &[metadata.block], proof, None);
            self.start_engine(index);
        }
    }
}
