//! Applies the [signer bound](crate::signer_bound) to commit certificates (rule F1).

use nilvara_types::{Certificate, PublicKey};

use super::Consensus;
use crate::{ambiguous_boundaries::list_signer_keys, chain::compute_median, signer_bound::SignerBound};

/// An epoch ends at the median timestamp of at most this many blocks, because a leader can forge that of its own.
const MAX_TIMESTAMP_COUNT: u64 = 31;

/// Commits are relayed beyond this node's threshold by this share of the weight, since those of its peers differ.
const RELAY_MARGIN: f64 = 0.02;

impl Consensus {
    /// Returns the bound of the current epoch.
    pub(super) fn signer_bound(&self) -> &SignerBound {
        &self.signer_bounds[&self.epoch()]
    }

    /// Records the epoch that ends with the committed block, and whether `certificate` excludes a rival of that block.
    pub(super) fn close_signer_epoch(&mut self, certificate: Option<&Certificate>) {
        let signed_share = certificate.map_or(2.0 / 3.0, |certificate| self.pool.compute_signed_share(certificate));
        let intersection_share = self.signer_bound().get_intersection_share();
        self.ambiguous_boundaries.prune_boundaries(self.finality.height);
        self.ambiguous_boundaries.record_boundary(
            &self.genesis.parameters,
            self.pool.checkpoint(),
            signed_share,
            intersection_share,
        );
        self.boundary_deadline = None;
        let count = (self.parameters().epoch_length / 4).clamp(1, MAX_TIMESTAMP_COUNT) as usize;
        let blocks = Vec::from_iter(self.tree.list_ancestors(self.tree.committed().hash()).take(count.max(2)));
        let end_time_ms = compute_median(blocks.iter().take(count).map(|block| block.block.header().timestamp_ms));
        let (state, parent_state, reference) = (&blocks[0].state, &blocks[1].state, self.get_reference_hash_rate());
        self.vote_basis.inclusion.close_epoch(&self.genesis, state, parent_state, end_time_ms, reference);
    }

    /// Computes the bound of the current epoch, whose table the committed block has.
    pub(super) fn update_signer_bound(&mut self) {
        let (state, reference) = (&self.tree.committed().state, self.get_configured_hash_rate());
        let bound = self.vote_basis.inclusion.compute_bound(&self.genesis, state, reference);
        self.pool.set_relayed_commit_share(bound.get_commit_share(false) + bound.joiner_margin + RELAY_MARGIN);
        let stored_epoch = self.tree.stored().height() / self.parameters().epoch_length;
        self.signer_bounds.retain(|epoch, _| *epoch >= stored_epoch);
        self.signer_bounds.insert(self.epoch(), bound);
    }

    /// Returns the share of the weight that a commit certificate of `epoch` by `keys` must exceed to make its block final.
    pub(super) fn get_required_commit_share(&self, epoch: u64, keys: &[PublicKey]) -> f64 {
        let start_height = epoch * self.parameters().epoch_length;
        let is_chain_unique = self.ambiguous_boundaries.excludes_rivals(self.finality.height, start_height, keys);
        self.signer_bounds[&epoch].get_commit_share(is_chain_unique)
    }

    pub(super) fn has_required_weight(&self, certificate: &Certificate) -> bool {
        let epoch = certificate.statement.epoch;
        if self.get_required_commit_share(epoch, &[]) <= 2.0 / 3.0 {
            return true;
        }
        let Some(checkpoint) = self.pool.find_checkpoint(&certificate.statement) else { return false };
        let keys = list_signer_keys(&checkpoint.table, certificate);
        self.pool.compute_signed_share(certificate) > self.get_required_commit_share(epoch, &keys)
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
