//! Follows the certificates: fetches their blocks, marks them prepared or committed, and changes the epoch.

use nilvara_types::{Certificate, Hash, SignerTable};

use super::{Consensus, to_remote_peer};
use crate::{Effect, Stage, reporter::Requester};

impl Consensus {
    pub(super) fn advance_chain(&mut self) {
        self.request_missing_blocks();
        let previous_height = self.chain.tree.tip().height();
        let unprepared = self.chain.tree.list_blocks(self.chain.tree.committed().height() + 1..).filter(|block| {
            block.epoch == self.epoch()
                && matches!(block.stage, Stage::Received | Stage::Validated)
                && self.is_certified(&block.block)
        });
        for (hash, stage) in Vec::from_iter(unprepared.map(|block| (block.hash(), block.stage))) {
            // The ledger can execute a child of a block from sync before the engine has adopted that block.
            let parent = self.chain.tree.list_ancestors(hash).nth(1);
            if stage == Stage::Received {
                self.request_payload(hash);
            } else if parent.is_some_and(|parent| parent.get_prepare_time().is_some()) {
                self.chain.tree.get_block_mut(&hash).stage = Stage::Prepared(self.now.monotonic);
                tracing::trace!(target: "phase", block = hash.get_prefix(), "prepared");
            }
        }
        self.advance_committed_block();
        self.chain.tree.update_tip(self.epoch());
        if self.chain.tree.tip().height() > previous_height {
            self.close_heights(previous_height + 1);
        }
    }

    pub(super) fn request_payload(&mut self, hash: Hash) {
        let entry = self.chain.tree.get_block_mut(&hash);
        entry.stage = Stage::Requested(self.now.monotonic);
        self.effects.push(Effect::CheckPayload { block: entry.block.clone(), source: to_remote_peer(entry.source) });
    }

    fn request_missing_blocks(&mut self) {
        if !self.is_syncing {
            self.chain.list_missing_blocks().into_iter().for_each(|hash| self.request_block(hash));
        }
    }

    pub(super) fn request_block(&mut self, hash: Hash) {
        if self.chain.record_request(self.now.monotonic, hash) {
            self.effects.push(Effect::RequestBlock { hash, peer: None });
        }
    }

    /// Commits the highest prepared block that a commit certificate covers (rule E2).
    fn advance_committed_block(&mut self) {
        let (covered, end_height) = (self.chain.list_covered_blocks(), self.chain.pool.checkpoint().get_end_height());
        let best = covered.max_by_key(|(block, certificate)| {
            (block.height(), self.finality.has_required_weight(&self.chain.pool, certificate))
        });
        let Some((block, certificate)) = best else { return };
        let (hash, closing_certificate) = (block.hash(), (block.height() == end_height).then(|| certificate.clone()));
        if closing_certificate.as_ref().is_some_and(|certificate| self.poll_boundary_wait(certificate)) {
            return;
        }
        self.chain.tree.set_committed(hash);
        tracing::trace!(target: "phase", height = self.chain.tree.committed().height(), "committed");
        if let Some(certificate) = closing_certificate {
            self.enter_next_epoch(Some(&certificate));
            self.persist_evidence(Some(certificate));
        }
    }

    /// Starts the epoch above the committed block (rule E3), which `certificate` commits.
    pub(super) fn enter_next_epoch(&mut self, certificate: Option<&Certificate>) {
        self.close_signer_epoch(certificate);
        self.update_reference_rate();
        let boundary = self.chain.tree.committed();
        let checkpoint = boundary.state.build_checkpoint(&self.genesis);
        self.pacemaker.leader_draw = boundary.state.leader_draw().clone();
        let (previous_table, height) = (self.table().clone(), boundary.height());
        self.chain.pool.enter_epoch(checkpoint, height);
        self.update_parameters();
        self.carry_recoveries_over();
        self.signer.rules.enter_epoch(self.get_term(), height);
        self.apply_table(&previous_table);
    }

    /// Continues with the table of the pool's checkpoint.
    pub(super) fn apply_table(&mut self, previous_table: &SignerTable) {
        let checkpoint = self.chain.pool.checkpoint();
        self.monitor.change_table(self.now.monotonic, previous_table, &checkpoint.table);
        self.operation_pool.retain_signers(&checkpoint.table);
        self.signer.reporter.retain_budgets(|requester| match requester {
            Requester::Signer(key) | Requester::StaleSigner(key) => checkpoint.table.find_index(key).is_some(),
            Requester::Peer(_) => true,
        });
        self.update_signer_bound();
        self.raise_vote_requirement(self.compute_vote_requirement(self.table()));
        self.select_signing_key();
        self.chain.orphans.retain_heights(|_| false);
        self.inbox.release_deferred();
    }

    /// Records how the heights from `first_height` to the tip went, and stops fetching the rivals that have lost.
    fn close_heights(&mut self, first_height: u64) {
        let (pacemaker, context) = self.borrow_pacemaker();
        pacemaker.record_heights(context, first_height);
        self.request_omission_check();
        let tip = self.chain.tree.tip();
        let rivals = self.chain.tree.list_blocks(first_height..=tip.height());
        let rivals: Vec<_> =
            rivals.filter(|block| block.epoch == tip.epoch && block.get_prepare_time().is_none()).collect();
        let unvalidated = rivals.iter().filter(|block| !block.is_validated() && !self.is_certified(&block.block));
        // A block from the disk may have this node's prepare, so it stays until its height is committed (rule S3).
        for hash in
            Vec::from_iter(unvalidated.filter(|block| block.source != crate::LOCAL_PEER).map(|block| block.hash()))
        {
            let hashes = self.chain.tree.remove_subtree(hash);
            self.effects.push(Effect::DiscardBlocks(hashes));
        }
    }

    pub(super) fn prune_state(&mut self) {
        let now = self.now.monotonic;
        self.chain.prune_state(now, self.timing.delay_bound / 2);
        self.finality.votes.prune_anchors(self.chain.tree.get_lowest_height());
        self.inbox.prune_deferred(now.saturating_sub(4 * self.timing.delay_bound));
    }
}
