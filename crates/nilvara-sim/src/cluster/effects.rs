//! The driver: what the node's miner, ledger and store do with each [`Effect`].

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Effect, Input, LOCAL_PEER, Omission, PayloadRequest, PayloadVerdict};
use nilvara_types::{Block, Certificate, Hash};
use rand::RngExt;

use super::{Cluster, LocalEvent};

/// From the start of a write until its messages leave.
const FSYNC_TIME: Duration = Duration::from_millis(20);

impl Cluster {
    pub(super) fn apply_effect(&mut self, index: usize, effect: Effect) {
        let is_honest = self.is_honest(index);
        match effect {
            Effect::Mine(job) => self.get_process(index).job = Some(job),
            Effect::Broadcast { message, source: None } => self.broadcast_message(index, message),
            Effect::Broadcast { message, source: Some(_) } => self.relay_message(index, message),
            Effect::Send { peer, message } => self.send_message(index, peer.0 as usize, message),
            Effect::RequestBlock { hash, peer } => self.request_block(index, &hash, peer),
            Effect::BuildPayload(request) => self.build_payload(index, &request),
            Effect::BlockProposed { block, .. } => self.publish_payload(index, &block),
            Effect::CheckPayload { block, .. } => {
                if is_honest {
                    self.checker.record_block(self.now, &block);
                }
                self.fetch_payload(index, block.hash());
            }
            Effect::Persist { signing_state, blocks, messages } => {
                let event = LocalEvent::SigningStateWritten { signing_state, blocks, messages };
                self.schedule_event(index, FSYNC_TIME, event);
            }
            Effect::Finalize(finalization) => {
                finalization.next_table.inspect(|table| self.checker.record_signer_table(table));
                let blocks = finalization.blocks.into_iter().map(|(block, _)| block).collect();
                let event = LocalEvent::FinalBlocksWritten { blocks, certificate: finalization.proof.certificate };
                self.schedule_event(index, FSYNC_TIME, event);
            }
            Effect::Snapshot(snapshot) => self.schedule_event(index, FSYNC_TIME, LocalEvent::SnapshotWritten(snapshot)),
            Effect::Penalize { peer, .. } => {
                self.checker.report.honest_penalty_count += u64::from(is_honest && self.is_honest(peer.0 as usize));
            }
            Effect::Halt { .. } => self.checker.report.halt_count += u64::from(is_honest),
            Effect::RiskLowered { .. } | Effect::DiscardBlocks(_) => {}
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
        if self.is_honest(index) {
            self.checker.record_block(self.now, block);
        }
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
        process.schedule_event(checked_at + extra_delay, LocalEvent::PayloadChecked(hash));
    }

    pub(super) fn store_final_blocks(&mut self, index: usize, blocks: &[Arc<Block>], certificate: Option<Certificate>) {
        self.nodes[index].disk.append_final_blocks(blocks, certificate);
        if self.is_honest(index) {
            self.checker.record_final_blocks(self.now, index, blocks, &self.workload);
        }
    }

    pub(super) fn handle_event(&mut self, index: usize, event: LocalEvent) {
        match event {
            LocalEvent::Input(input) => self.handle_input(index, input),
            LocalEvent::PayloadChecked(block) => {
                let mempool = &self.nodes[index].process.as_ref().expect("the node is running").mempool;
                let payload = self.workload.get_payload(&block);
                let omits_arrival = |arrived_by| self.workload.omits_arrival(&payload, mempool, arrived_by);
                let omission = Omission::classify_block(&self.options.parameters, self.now, omits_arrival);
                self.handle_input(index, Input::PayloadChecked { block, verdict: PayloadVerdict::Valid { omission } });
            }
            LocalEvent::SigningStateWritten { signing_state, blocks, messages } => {
                self.nodes[index].has_signed = true;
                let disk = &mut self.nodes[index].disk;
                disk.signing_state = Some(signing_state);
                disk.tentative_blocks.extend(blocks.into_iter().map(|block| ((block.height(), block.hash()), block)));
                for message in messages {
                    self.broadcast_message(index, message.clone());
                    self.handle_input(index, Input::Message { source: LOCAL_PEER, message });
                }
            }
            LocalEvent::FinalBlocksWritten { blocks, certificate } => {
                self.store_final_blocks(index, &blocks, Some(certificate));
            }
            LocalEvent::SnapshotWritten(snapshot) => self.nodes[index].disk.write_snapshot(snapshot),
        }
    }
}
