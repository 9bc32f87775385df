//! Applies the [signer bound](crate::signer_bound) to commit certificates (rule F1).

use nilvara_types::{Certificate, PublicKey};

use super::Consensus;
use crate::{
    Effect,
    ambiguous_boundaries::list_signer_keys,
    chain::compute_median,
    signer_bound::{PerReference, SignerBound},
};

/// An epoch ends at the median timestamp of at most this many blocks, because a leader can forge that of its own.
const MAX_TIMESTAMP_COUNT: u64 = 31;

/// Commits are relayed beyond this node's threshold by this share of the weight, since those of its peers differ.
const RELAY_MARGIN: f64 = 0.02;

impl Consensus {
    /// Returns the bounds of the current epoch.
    pub(super) fn signer_bound(&self) -> &PerReference<SignerBound> {
        &self.signer_bounds[&self.epoch()]
    }

    /// Records the epoch that ends with the committed block, and whether `certificate` excludes a rival of that block.
    pub(super) fn close_signer_epoch(&mut self, certificate: Option<&Certificate>) {
        let signed_share = certificate.map_or(2.0 / 3.0, |certificate| self.pool.compute_signed_share(certificate));
        let (bound, heights) = (*self.signer_bound(), self.get_bounded_heights());
        for (boundaries, bound, height) in [
            (&mut self.ambiguous_boundaries.finality, bound.finality, heights.finality),
            (&mut self.ambiguous_boundaries.risk, bound.risk, heights.risk),
        ] {
            boundaries.prune_boundaries(height);
            boundaries.record_boundary(
                &self.genesis.parameters,
                self.pool.checkpoint(),
                signed_share,
                bound.get_intersection_share(),
            );
        }
        self.boundary_deadline = None;
        let count = (self.parameters().epoch_length / 4).clamp(1, MAX_TIMESTAMP_COUNT) as usize;
        let blocks = Vec::from_iter(self.tree.list_ancestors(self.tree.committed().hash()).take(count.max(2)));
        let end_time_ms = compute_median(blocks.iter().take(count).map(|block| block.block.compute_vote_time_ms()));
        let (state, parent_state, references) = (&blocks[0].state, &blocks[1].state, self.get_reference_hash_rates());
        self.vote_basis.inclusion.close_epoch(&self.genesis, state, parent_state, end_time_ms, references);
    }

    /// Computes the bound of the current epoch, whose table the committed block has.
    pub(super) fn update_signer_bound(&mut self) {
        let (state, reference) = (&self.tree.committed().state, self.get_configured_hash_rate());
        let bound = self.vote_basis.inclusion.compute_bounds(&self.genesis, state, reference);
        self.pool
            .set_relayed_commit_share(bound.risk.get_commit_share(false) + bound.risk.joiner_margin + RELAY_MARGIN);
        let stored_epoch = self.tree.stored().height() / self.parameters().epoch_length;
        self.signer_bounds.retain(|epoch, _| *epoch >= stored_epoch);
        self.signer_bounds.insert(self.epoch(), bound);
    }

    /// Returns the height of the last final block whose certificate had the required weight.
    fn get_bounded_heights(&self) -> PerReference<u64> {
        let max_height = self.vote_basis.first_unbounded_height.map_or(u64::MAX, |height| height.saturating_sub(1));
        PerReference { finality: self.finality.height, risk: self.finality.height.min(max_height) }
    }

    /// Returns the share of the weight that a commit certificate of `epoch` by `keys` must exceed to make its block final,
    /// and for the table's `signer_risk` to apply.
    pub(super) fn get_required_commit_share(&self, epoch: u64, keys: &[PublicKey]) -> PerReference<f64> {
        let start_height = epoch * self.parameters().epoch_length;
        let (bound, boundaries, heights) =
            (&self.signer_bounds[&epoch], &self.ambiguous_boundaries, self.get_bounded_heights());
        let inputs = PerReference {
            finality: (&bound.finality, &boundaries.finality, heights.finality),
            risk: (&bound.risk, &boundaries.risk, heights.risk),
        };
        inputs.map(|(bound, boundaries, height)| {
            bound.get_commit_share(boundaries.excludes_rivals(height, start_height, keys))
        })
    }

    pub(super) fn has_required_weight(&self, certificate: &Certificate) -> PerReference<bool> {
        let epoch = certificate.statement.epoch;
        let is_quorum_sufficient = self.get_required_commit_share(epoch, &[]).map(|share| share <= 2.0 / 3.0);
        if is_quorum_sufficient.finality && is_quorum_sufficient.risk {
            return is_quorum_sufficient;
        }
        let Some(checkpoint) = self.pool.find_checkpoint(&certificate.statement) else { return is_quorum_sufficient };
        let keys = list_signer_keys(&checkpoint.table, certificate);
        let signed_share = self.pool.compute_signed_share(certificate);
        self.get_required_commit_share(epoch, &keys).map(|share| signed_share > share)
    }

    /// Stores and reports whether the next final block's certificate `is_bounded` at the reference rate of the risk. If
    /// so, it also covers all ancestors. If not, the blocks that are already stored have too low a `signer_risk` on the disk.
    pub(super) fn update_unbounded_height(&mut self, is_bounded: bool) {
        let first_height = (!is_bounded).then(|| self.get_bounded_heights().risk + 1);
        if std::mem::replace(&mut self.vote_basis.first_unbounded_height, first_height) != first_height {
            self.persist_evidence(None);
            self.effects.push(Effect::SetUnboundedHeight(first_height));
        }
    }

    /// Returns whether the epoch's boundary, which `certificate` commits, waits for further commits. The old signers
    /// send none once they have left the epoch.
    pub(super) fn poll_boundary_wait(&mut self, certificate: &Certificate) -> bool {
        let has_weight = self.has_required_weight(certificate);
        // Once a final block has lacked the weight for its `signer_risk`, those signers have probably left.
        if has_weight.risk || (has_weight.finality && self.vote_basis.first_unbounded_height.is_some()) {
            return false;
        }
        let deadline = *self.boundary_deadline.get_or_insert(self.now.monotonic + self.timing.delay_bound);
        !self.poll_timer(deadline)
    }
}
