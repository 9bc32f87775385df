//! The driver: what the node's miner, ledger and store do with each [`Effect`].

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Effect, Finalization, Input, LOCAL_PEER};
use nilvara_core::sync::{SyncInput, find_conflict};
use nilvara_network::Command;
use nilvara_types::{Block, ConsensusMessage, FinalityProof, SignerTable};

use super::{Cluster, LocalEvent};
use crate::transport::get_node_index;

/// From the start of a write until its messages leave.
pub(super) const FSYNC_TIME: Duration = Duration::from_millis(20);

impl Cluster {
    pub(super) fn execute_command(&mut self, index: usize, command: Command) {
        match &command {
            _ if !self.is_honest(index) => {}
            Command::Broadcast { message: ConsensusMessage::Block(block), .. }
            | Command::FetchPayload { block, .. }
            | Command::PublishPayload { block, .. } => self.checker.record_block(block),
            Command::Penalize { peer, reason } if self.is_honest(get_node_index(*peer)) => {
                tracing::info!(time = ?self.now, index, ?peer, reason, "an honest peer was penalized");
                self.checker.report.honest_penalty_count += 1;
            }
            _ => {}
        }
        match self.transport {
            Some(_) => self.get_protocol(index).handle_command(command),
            None => self.model_command(index, command),
        }
    }

    pub(super) fn apply_effect(&mut self, index: usize, effect: Effect) {
        let is_honest = self.is_honest(index);
        match effect {
            Effect::Mine(job) => self.get_process(index).job = job,
            Effect::ExpectProposal { .. } => {}
            Effect::BuildPayload(request) => self.build_payload(index, &request),
            Effect::BlockProposed { block, .. } => self.publish_payload(index, block),
            Effect::CheckPayload { block, .. } => self.check_payload(index, block),
            Effect::CheckOmissions { block, min_age } => self.check_omissions(index, block.hash(), min_age),
            Effect::Persist { signing_state, blocks, messages } => {
                let event = LocalEvent::SigningStateWritten { signing_state, blocks, messages };
                self.schedule_event(index, FSYNC_TIME, event);
            }
            Effect::Finalize(finalization) => {
                finalization.next_table.iter().for_each(|table| self.checker.record_signer_table(table));
                self.schedule_event(index, FSYNC_TIME, LocalEvent::BlocksWritten(finalization));
            }
            Effect::Snapshot(snapshot) => self.schedule_event(index, FSYNC_TIME, LocalEvent::SnapshotWritten(snapshot)),
            Effect::RiskLowered { height, .. } => {
                self.schedule_event(index, FSYNC_TIME, LocalEvent::RiskLowered(height))
            }
            Effect::DiscardBlocks(hashes) => {
                self.get_process(index).unchecked_blocks.retain(|hash, _| !hashes.contains(hash))
            }
            Effect::Broadcast { .. }
            | Effect::Send { .. }
            | Effect::RequestBlock { .. }
            | Effect::Penalize { .. }
            | Effect::SetSigners { .. }
            | Effect::ThrottleTransactions(_) => {
                unreachable!("the core turns this effect into a command")
            }
            Effect::RecoveryResult { .. } | Effect::StorePromise(_) => {
                unreachable!("no simulated operator sends a command")
            }
            Effect::CheckOldCertificate(certificate) => {
                self.handle_sync_input(index, SyncInput::OldCertificate(certificate))
            }
            Effect::Halt(conflict) => {
                self.checker.report.halt_count += u64::from(is_honest && self.nodes[index].disk.conflict.is_none());
                self.nodes[index].disk.conflict = Some(conflict);
            }
        }
    }

    /// Appends committed `blocks` to the disk, and releases what they make obsolete. Returns `false` on a conflict.
    pub(super) fn store_blocks(
        &mut self,
        index: usize,
        blocks: &[Arc<Block>],
        proof: FinalityProof,
        next_table: Option<SignerTable>,
    ) -> bool {
        if self.nodes[index].disk.get_last_block().is_some_and(|last_block| last_block.hash() != blocks[0].parent())
            && let Some(conflict) = find_conflict(
                &self.genesis,
                &self.get_history(index),
                blocks.iter().map(|block| block.header()),
                &proof.certificate,
            )
        {
            self.handle_input(index, Input::Conflict(conflict));
            return false;
        }
        blocks.iter().for_each(|block| self.checker.record_block(block));
        self.nodes[index].disk.append_blocks(blocks, proof, next_table);
        let (now, final_height) = (self.now, self.nodes[index].disk.get_stored_height());
        self.get_process(index).unchecked_blocks.retain(|_, block| block.height() > final_height);
        for block in blocks {
            let payload = self.workload.get_payload(&block.hash());
            self.get_process(index).mempool.record_payload(now, &payload);
            self.run_ledger_task(index, payload.transaction_count, None);
            self.execute_command(index, Command::ReleaseTransactions(self.workload.list_transactions(&block.hash())));
        }
        self.execute_command(index, Command::Prune { final_height });
        true
    }

    fn store_finalization(&mut self, index: usize, finalization: Finalization) {
        let blocks = Vec::from_iter(finalization.blocks.iter().map(|(block, _)| Arc::clone(block)));
        let last_block = blocks.last().expect("a finalization has a block");
        let (height, hash) = (last_block.height(), last_block.hash());
        if !self.store_blocks(index, &blocks, finalization.proof, finalization.next_table) {
            return;
        }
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
            LocalEvent::Command(command) => self.execute_command(index, command),
            LocalEvent::SyncEffect(effect) => self.apply_sync_effect(index, effect),
            LocalEvent::SyncInput(input) => self.handle_sync_input(index, input),
            LocalEvent::Frame(peer, frame) => self.get_transport().queue_frame(index, peer, frame),
            LocalEvent::PayloadChecked(hash) => self.report_verdict(index, hash),
            LocalEvent::LedgerTask(transfer_count, event) => self.run_ledger_task(index, transfer_count, event),
            LocalEvent::SigningStateWritten { signing_state, blocks, messages } => {
                let disk = &mut self.nodes[index].disk;
                (disk.signing_state, disk.is_trusted) = (Some(signing_state), true);
                let stored_height = disk.get_stored_height();
                let blocks = blocks.into_iter().filter(|block| block.height() > stored_height);
                disk.tentative_blocks.extend(blocks.map(|block| ((block.height(), block.hash()), block)));
                for message in messages {
                    self.execute_command(index, Command::Broadcast { message: message.clone(), source: None });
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
