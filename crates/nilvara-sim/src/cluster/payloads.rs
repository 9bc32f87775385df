//! The ledger's part of the driver: the time that it takes to build, fetch and check a payload.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Input, PayloadRequest, PayloadVerdict};
use nilvara_network::Command;
use nilvara_types::{Block, Hash};
use rand::RngExt;

use super::{Cluster, LocalEvent};
use crate::{DelayMode, workload::LEDGER_MANIFEST};

impl Cluster {
    pub(super) fn build_payload(&mut self, index: usize, request: &PayloadRequest) {
        let mempool = &self.nodes[index].process.as_ref().expect("the node is running").mempool;
        let mut commitment = self.workload.build_payload(self.now, index, mempool, request);
        commitment.state_root =
            self.options.parameters.is_snapshot_height(request.height).then(|| LEDGER_MANIFEST.compute_root());
        let payload = self.workload.get_payload(&commitment.rejections_hash);
        let build_time = if self.is_honest(index) { payload.compute_check_time() } else { Duration::ZERO };
        let input = Input::PayloadBuilt { request_id: request.request_id, commitment };
        self.schedule_ledger_task(index, self.now + build_time, commitment.transaction_count, LocalEvent::Input(input));
    }

    /// Schedules `event` for `time`, or after a ledger task that is queued then if the node has a `transfer_time`.
    fn schedule_ledger_task(&mut self, index: usize, time: Duration, transfer_count: u32, event: LocalEvent) {
        let event = match self.nodes[index].transfer_time.is_zero() {
            true => event,
            false => LocalEvent::LedgerTask(transfer_count, Some(Box::new(event))),
        };
        self.get_process(index).schedule_event(time, event);
    }

    /// Occupies the ledger thread, and then reports the duration to the engine as a node does.
    pub(super) fn run_ledger_task(&mut self, index: usize, transfer_count: u32, event: Option<Box<LocalEvent>>) {
        let (now, transfer_time) = (self.now, self.nodes[index].transfer_time);
        if transfer_time.is_zero() {
            return;
        }
        let duration = (transfer_time * transfer_count).mul_f64(self.random.random_range(0.5..1.5));
        let process = self.get_process(index);
        process.ledger_idle_at = process.ledger_idle_at.max(now) + duration;
        for event in [LocalEvent::Input(Input::LedgerBusy(duration))].into_iter().chain(event.map(|event| *event)) {
            process.schedule_event(process.ledger_idle_at, event);
        }
    }

    pub(super) fn check_omissions(&mut self, index: usize, hash: Hash, min_age: Duration) {
        let mempool = &self.nodes[index].process.as_ref().expect("the node is running").mempool;
        if mempool.has_omitted_batch(&self.workload.get_payload(&hash), self.now.saturating_sub(min_age)) {
            self.schedule_event(index, Duration::ZERO, LocalEvent::Input(Input::OmissionFound(hash)));
        }
    }

    /// Serves the payload of an own or stored block.
    pub(super) fn publish_payload(&mut self, index: usize, block: Arc<Block>) {
        self.workload.bind_block(&block);
        let payload = self.workload.list_transactions(&block.hash());
        self.execute_command(index, Command::PublishPayload { block, payload });
    }

    pub(super) fn check_payload(&mut self, index: usize, block: Arc<Block>) {
        self.get_process(index).unchecked_blocks.insert(block.hash(), block.clone());
        if self.nodes[index].disk.tentative_blocks.contains_key(&(block.height(), block.hash())) {
            let checked_at = self.now + self.workload.get_payload(&block.hash()).compute_check_time();
            self.schedule_verdict(index, block.hash(), checked_at);
            self.publish_payload(index, block);
        }
    }

    /// In the message model, starts the fetches that wait for the payload of the block `hash`.
    pub(super) fn release_payload(&mut self, hash: Hash) {
        self.publication_times.entry(hash).or_insert(self.now);
        for waiting_index in self.awaited_payloads.remove(&hash).unwrap_or_default() {
            if self.nodes[waiting_index].process.is_some() {
                self.fetch_payload(waiting_index, hash);
            }
        }
    }

    /// In the message model, schedules the end of the download and the check, unless the payload is withheld.
    pub(super) fn fetch_payload(&mut self, index: usize, hash: Hash) {
        let (now, payload) = (self.now, self.workload.get_payload(&hash));
        let published_at = self.publication_times.get(&hash).copied();
        let Some(published_at) = published_at.or((payload.transaction_count == 0).then_some(now)) else {
            return self.awaited_payloads.entry(hash).or_default().push(index);
        };
        let download_time =
            self.topology.compute_payload_delay(payload.builder, index, payload.transaction_count, payload.cold_count);
        let has_instant_link =
            !self.is_honest(index.max(payload.builder)) && self.options.delay_mode != DelayMode::Ordinary;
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
        self.schedule_verdict(index, hash, checked_at);
    }

    /// Adds the delay of the `payload-delay` faults to `checked_at`.
    pub(super) fn schedule_verdict(&mut self, index: usize, hash: Hash, checked_at: Duration) {
        let extra_delay = match self.is_honest(index) && !self.payload_delay.is_zero() {
            true => self.payload_delay.mul_f64(self.random.random_range(0.5..1.0)),
            false => Duration::ZERO,
        } + self.nodes[index].payload_delay;
        let transfer_count = self.workload.get_payload(&hash).transaction_count;
        let checked_at = checked_at + extra_delay * u32::from(transfer_count > 0);
        self.schedule_ledger_task(index, checked_at, transfer_count, LocalEvent::PayloadChecked(hash));
    }

    /// Reports the payload valid, or waits for that of the parent.
    pub(super) fn report_verdict(&mut self, index: usize, hash: Hash) {
        let unchecked_blocks = &mut self.get_process(index).unchecked_blocks;
        if unchecked_blocks.get(&hash).is_some_and(|block| unchecked_blocks.contains_key(&block.parent())) {
            self.schedule_event(index, self.options.tick, LocalEvent::PayloadChecked(hash));
        } else if unchecked_blocks.remove(&hash).is_some() {
            self.handle_input(index, Input::PayloadChecked { block: hash, verdict: PayloadVerdict::Valid });
        }
    }
}
