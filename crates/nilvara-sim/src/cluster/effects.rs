//! The driver: what the node's miner, ledger and store do with each [`Effect`].

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Effect, Conflict, Finalization, Input, LOCAL_PEER, PayloadRequest, PayloadVerdict};
use nilvara_types::{Block, Certificate, ConsensusMessage, Hash};
use rand::RngExt;

use super::{Cluster, LocalEvent};

/// From the start of a write until its messages leave.
const FSYNC_TIME: Duration = Duration::from_millis(20);
/// Peers can request blocks down to this many heights below the stored height.
const SERVED_HEIGHT_COUNT: u64 = 32;

impl Cluster {
    pub(super) fn apply_effect(&mut self, index: usize, effect: Effect) {
        let is_honest = self.is_honest(index);
        if !matches!(effect, Effect::Broadcast { message: ConsensusMessage::Vote(_), .. }) {
            tracing::trace!(time = ?self.now, index, "{:.400}", format!("{effect:?}"));
        }
        if let Effect::Broadcast { message: ConsensusMessage::Block(block), .. }
        | Effect::CheckPayload { block, .. }
        | Effect::BlockProposed { block, .. } = &effect
            && is_honest
        {
            self.checker.record_block(block);
            self.get_process(index).served_blocks.insert(block.hash(), block.clone());
        }
        match effect {
            Effect::Mine(job) => self.get_process(index).job = job,
            Effect::Broadcast { message, source: None } => self.broadcast_message(index, message),
            Effect::Broadcast { message, source: Some(_) } => self.relay_message(index, message),
            Effect::Send { peer, message } => self.send_message(index, peer.0 as usize, message),
            Effect::RequestBlock { hash, peer } => self.request_block(index, &hash, peer),
            Effect::BuildPayload(request) => self.build_payload(index, &request),
            Effect::BlockProposed { block, .. } => self.publish_payload(index, &block),
            Effect::CheckPayload { block, .. } => self.fetch_payload(index, block.hash()),
            Effect::Persist { signing_state, blocks, messages } => {
                let event = LocalEvent::SigningStateWritten { signing_state, blocks, messages };
                self.schedule_event(index, FSYNC_TIME, event);
            }
            Effect::Finalize(finalization) => {
                finalization.next_table.iter().for_each(|table| self.checker.record_signer_table(table));
                self.schedule_event(index, FSYNC_TIME, LocalEvent::BlocksWritten(finalization));
            }
            Effect::Snapshot(snapshot) => self.schedule_event(index, FSYNC_TIME, LocalEvent::SnapshotWritten(snapshot)),
            Effect::Penalize { peer, .. } => {
                self.checker.report.honest_penalty_count += u64::from(is_honest && self.is_honest(peer.0 as usize));
            }
            Effect::RiskLowered { height, .. } => self.schedule_event(index, FSYNC_TIME, LocalEvent::RiskLowered(height)),
            Effect::DiscardBlocks(hashes) => self.get_process(index).served_blocks.retain(|hash, _| !hashes.contains(hash)),
            Effect::CheckOldCertificate(certificate) => self.check_old_certificate(index, certificate),
            Effect::Halt(conflict) => {
                self.checker.report.halt_count += u64::from(is_honest && self.nodes[index].disk.conflict.is_none());
                self.nodes[index].disk.conflict = Some(conflict);
            }
        }
    }

    /// No simulated node sends a certificate with an invalid signature.
    pub(super) fn check_old_certificate(&mut self, index: usize, certificate: Certificate) {
        let (disk, statement) = (&self.nodes[index].disk, certificate.statement);
        if statement.height.saturating_sub(1) / self.options.parameters.epoch_length == statement.epoch
            && disk.get_block(statement.height).is_some_and(|block| block.hash() != statement.block)
            && let Some(own_certificate) = disk.certificate.clone()
        {
            let conflict = Conflict { evidence: Box::new([own_certificate, certificate]), height: 1 };
            self.handle_input(index, Input::Conflict(conflict));
        }
    }

    fn build_payload(&mut self, index: usize, request: &PayloadRequest) {
        let mempool = &self.nodes[index].process.as_ref().expect("the node is running").mempool;
        let mut commitment = self.workload.build_payload(self.now, index, mempool, request);
        commitment.state_root = self.options.parameters.is_snapshot_height(request.height).then_some(Hash::ZERO);
        let payload = self.workload.get_payload(&commitment.transactions_root);
        let build_time = if self.is_honest(index) { payload.compute_check_time() } else { Duration::ZERO };
        let input = Input::PayloadBuilt { request_id: request.request_id, commitment };
        self.schedule_event(index, build_time, LocalEvent::Input(input));
    }

    fn publish_payload(&mut self, index: usize, block: &Block) {
        self.workload.bind_block(block);
        self.publication_times.entry(block.hash()).or_insert(self.now);
        for waiting_index in self.awaited_payloads.remove(&block.hash()).unwrap_or_default() {
            if self.nodes[waiting_index].process.is_some() {
                self.fetch_payload(waiting_index, block.hash());
            }
        }
    }

    /// Schedules the end of the download, the verification and the execution, unless the payload is withheld.
    fn fetch_payload(&mut self, index: usize, hash: Hash) {
        let Some(&published_at) = self.publication_times.get(&hash) else {
            return self.awaited_payloads.entry(hash).or_default().push(index);
        };
        let (now, payload) = (self.now, self.workload.get_payload(&hash));
        let download_time =
            self.topology.compute_payload_delay(payload.builder, index, payload.transaction_count, payload.cold_count);
        let has_instant_link =
            !self.is_honest(index.max(payload.builder)) && self.options.delay_mode != crate::DelayMode::Ordinary;
        let extra_delay = match self.is_honest(index) && !self.payload_delay.is_zero() {
            true => self.payload_delay.mul_f64(self.random.random_range(0.5..1.0)),
            false => Duration::ZERO,
        } + self.nodes[index].payload_delay;
        let attacker = self.nodes[payload.builder].get_attacker();
        let chunk_delay = attacker.map_or(Duration::ZERO, |attacker| attacker.get_chunk_delay(&hash));
        let process = self.get_process(index);
        let checked_at = if payload.cold_count > 0 {
            process.verifier_idle_at = process.verifier_idle_at.max(now + download_time) + payload.compute_check_time();
            // The served chunks occupy the verifier even if the last one never arrives.
            if chunk_delay == Duration::MAX {
                return;
            }
            process.verifier_idle_at.max(now + download_time + chunk_delay + payload.compute_execution_time())
        } else if payload.transaction_count == 0 || has_instant_link {
            now + payload.compute_check_time()
        } else {
            now.max(published_at + download_time) + payload.compute_check_time()
        };
        let input = Input::PayloadChecked { block: hash, verdict: PayloadVerdict::Valid };
process.schedule_event(checked_at + extra_delay, LocalEvent::Input(input));
    }

    fn store_finalization(&mut self, index: usize, finalization: Finalization) {
        let blocks = Vec::from_iter(finalization.blocks.iter().map(|(block, _)| Arc::clone(block)));
        let last_block = blocks.last().expect("a finalization has a block");
        let (height, hash) = (last_block.height(), last_block.hash());
        self.nodes[index].disk.append_blocks(&blocks, Some(finalization.proof.certificate));
        self.get_process(index).served_blocks.retain(|_, block| block.height() + SERVED_HEIGHT_COUNT >= height);
        if finalization.is_final {
            self.nodes[index].disk.final_block = Some((height, hash));
        }
        if finalization.is_final && self.is_honest(index) {
            self.checker.record_final_block(self.now, index, height, hash, &self.workload);
            if let Some((block, _)) = finalization.blocks.iter().rfind(|(_, risk)| risk.vote_risk.is_some()) {
                self.checker.record_vote_bound(index, block.height());
            }
        }
    }

    pub(super) fn handle_event(&mut self, index: usize, event: LocalEvent) {
        match event {
            LocalEvent::Input(input) => self.handle_input(index, input),
            LocalEvent::SigningStateWritten { signing_state, blocks, messages } => {
                let disk = &mut self.nodes[index].disk;
                (disk.signing_state, disk.is_trusted) = (Some(signing_state), true);
let stored_height = disk.get_stored_height();
let blocks = blocks.into_iter().filter(|block| block.height() > stored_height);
                disk.tentative_blocks.extend(blocks.map(|block| ((block.height(), block.hash()), block)));
                for message in messages {
                    self.broadcast_message(index, message.clone());
                    self.handle_input(index, Input::Message { source: LOCAL_PEER, message });
                }
            }
            LocalEvent::BlocksWritten(finalization) => self.store_finalization(index, finalization),
            LocalEvent::RiskLowered(height) if self.is_honest(index) => self.checker.record_vote_bound(index, height),
            LocalEvent::RiskLowered(_) => {}
            LocalEvent::SnapshotWritten(snapshot) => self.nodes[index].disk.write_snapshot(snapshot),
        }
    }
}
