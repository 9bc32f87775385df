//! Applies the thresholds of a signer table to commit certificates (rule F1).

use std::borrow::Cow;

use nilvara_types::{Certificate, PublicKey, TableBounds};

use super::Consensus;
use crate::{ambiguous_boundaries::list_signer_keys, chain::ChainState};

/// Commits are relayed beyond this node's threshold by this share of the weight, since a peer may assume a higher hash rate.
const RELAY_MARGIN: f64 = 0.02;

impl Consensus {
    /// Returns the bounds of the current table.
    pub(super) fn table_bounds(&self) -> &TableBounds {
        &self.table_bounds[&self.epoch()]
    }

    /// Records whether `certificate` excludes a rival of the committed block, which ends the epoch.
    pub(super) fn close_signer_epoch(&mut self, certificate: Option<&Certificate>) {
        let signed_share =
            certificate.map_or(2.0 / 3.0, |certificate| self.chain.pool.compute_signed_share(certificate));
        let intersection_share = self.table_bounds().get_intersection_share();
        self.ambiguous_boundaries.prune_boundaries(self.finality.height);
        self.ambiguous_boundaries.record_boundary(
            &self.genesis.parameters,
            self.chain.pool.checkpoint(),
            signed_share,
            intersection_share,
        );
        self.boundary_log.add_boundary(&self.genesis.parameters, self.chain.tree.committed().block.header());
        self.boundary_deadline = None;
    }

    /// Returns `state`, of a block of the current epoch, with what it lacks about lost work before block version 4.
    pub(super) fn complete_state<'a>(&self, state: &'a ChainState) -> Cow<'a, ChainState> {
        state.with_upgrade_history(&self.boundary_log.build_history(self.parameters()))
    }

    /// Takes the bounds of the current epoch, whose table the committed block has.
    pub(super) fn update_signer_bound(&mut self) {
        let committed = self.chain.tree.committed();
        let compute_bounds = || self.complete_state(&committed.state).get_table_bounds(&self.genesis);
        let bounds = self.table().bounds.unwrap_or_else(compute_bounds);
        self.chain.pool.set_relayed_commit_share(bounds.compute_unique_share(self.vote_basis.hash_rate) + RELAY_MARGIN);
        let stored_epoch = self.chain.tree.stored().height() / self.parameters().epoch_length;
        self.table_bounds.retain(|epoch, _| *epoch >= stored_epoch);
        self.table_bounds.insert(self.epoch(), bounds);
    }

    /// Returns the share of the weight that a commit certificate of `epoch` by `keys` must exceed to make its block final.
    pub(super) fn get_required_commit_share(&self, epoch: u64, keys: &[PublicKey]) -> f64 {
        let (bounds, start_height) = (&self.table_bounds[&epoch], epoch * self.parameters().epoch_length);
        match self.ambiguous_boundaries.excludes_rivals(self.finality.height, start_height, keys) {
            true => bounds.get_intersection_share(),
            false => bounds.compute_unique_share(self.get_min_hash_rate()),
        }
    }

    pub(super) fn has_required_weight(&self, certificate: &Certificate) -> bool {
        let epoch = certificate.statement.epoch;
        self.get_required_commit_share(epoch, &[]) <= 2.0 / 3.0
            || self.chain.pool.find_checkpoint(&certificate.statement).is_some_and(|checkpoint| {
                let keys = list_signer_keys(&checkpoint.table, certificate);
                self.chain.pool.compute_signed_share(certificate) > self.get_required_commit_share(epoch, &keys)
            })
    }

    /// Returns whether the epoch's boundary, which `certificate` commits, waits for further commits. The old signers
    /// send none once they have left the epoch.
    pub(super) fn poll_boundary_wait(&mut self, certificate: &Certificate) -> bool {
        if self.has_required_weight(certificate) {
            return false;
        }
        let deadline = *self.boundary_deadline.get_or_insert(self.now.monotonic + self.timing.delay_bound);
        !self.poll_timer(deadline)
    }
}
