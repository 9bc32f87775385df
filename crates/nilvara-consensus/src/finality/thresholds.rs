//! Applies the thresholds of a signer table to commit certificates (rule F1).

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::{Certificate, Checkpoint, Parameters, PublicKey, TableBounds};

use super::{
    Finality,
    ambiguous_boundaries::{AmbiguousBoundaries, list_signer_keys},
};
use crate::{CertificatePool, local_chain::LocalChain};

/// Commits are relayed beyond this node's threshold by this share of the weight, since a peer may assume a higher hash rate.
const RELAY_MARGIN: f64 = 0.02;

pub(crate) struct Thresholds {
    epoch_length: u64,
    /// By epoch, from that of the stored block's child to the current one.
    table_bounds: BTreeMap<u64, TableBounds>,
    pub ambiguous_boundaries: AmbiguousBoundaries,
    /// When the current epoch's boundary was first committed with too few commits.
    boundary_time: Option<Duration>,
}

impl Thresholds {
    pub fn new(epoch_length: u64, ambiguous_boundaries: AmbiguousBoundaries) -> Self {
        Self { epoch_length, table_bounds: BTreeMap::new(), ambiguous_boundaries, boundary_time: None }
    }
}

impl Finality {
    /// Returns the bounds of the current table.
    pub fn get_table_bounds(&self) -> &TableBounds {
        self.thresholds.table_bounds.values().next_back().expect("the current epoch has bounds")
    }

    /// Takes the `bounds` of the current epoch of `chain`.
    pub fn set_table_bounds(&mut self, chain: &mut LocalChain, bounds: TableBounds) {
        chain.pool.set_relayed_commit_share(bounds.compute_unique_share(self.basis.hash_rate) + RELAY_MARGIN);
        let epochs = chain.tree.stored().height() / self.thresholds.epoch_length..=chain.pool.checkpoint().epoch;
        self.thresholds.table_bounds.retain(|epoch, _| epochs.contains(epoch));
        self.thresholds.table_bounds.insert(*epochs.end(), bounds);
    }

    /// Records whether `certificate` excludes a rival of the committed block, which ends the epoch.
    pub fn close_epoch(&mut self, parameters: &Parameters, pool: &CertificatePool, certificate: Option<&Certificate>) {
        let signed_share = certificate.map_or(2.0 / 3.0, |certificate| pool.compute_signed_share(certificate));
        let intersection_share = self.get_table_bounds().get_intersection_share();
        let boundaries = &mut self.thresholds.ambiguous_boundaries;
        boundaries.prune_boundaries(self.height);
        boundaries.record_boundary(parameters, pool.checkpoint(), signed_share, intersection_share);
        self.thresholds.boundary_time = None;
    }

    /// Returns the share of the weight that a commit certificate of `epoch` by `keys` must exceed to make its block final.
    pub fn get_required_commit_share(&self, epoch: u64, keys: &[PublicKey]) -> f64 {
        let Thresholds { epoch_length, table_bounds, ambiguous_boundaries, .. } = &self.thresholds;
        match ambiguous_boundaries.excludes_rivals(self.height, epoch * epoch_length, keys) {
            true => table_bounds[&epoch].get_intersection_share(),
            false => table_bounds[&epoch].compute_unique_share(self.basis.get_min_hash_rate()),
        }
    }

    pub fn has_required_weight(&self, pool: &CertificatePool, certificate: &Certificate) -> bool {
        let epoch = certificate.statement.epoch;
        self.get_required_commit_share(epoch, &[]) <= 2.0 / 3.0
            || pool.find_checkpoint(&certificate.statement).is_some_and(|checkpoint| {
                let signed_share = pool.compute_signed_share(certificate);
                // The first comparison spares a stalled node the keys of all its weak certificates in each poll.
                signed_share > self.thresholds.table_bounds[&epoch].get_intersection_share()
                    && signed_share
                        > self.get_required_commit_share(epoch, &list_signer_keys(&checkpoint.table, certificate))
            })
    }

    /// Returns until when the epoch's boundary, which `certificate` commits, waits for further commits. The old signers
    /// send none once they have left the epoch. If the weight of `signing_keys` suffices, the wait covers a round trip and a
    /// payload.
    pub fn start_boundary_wait(
        &mut self,
        now: Duration,
        pool: &CertificatePool,
        certificate: &Certificate,
        signing_keys: &[PublicKey],
    ) -> Duration {
        if self.has_required_weight(pool, certificate) {
            return now;
        }
        let Checkpoint { epoch, table, .. } = pool.checkpoint();
        let indexes = signing_keys.iter().filter_map(|key| table.find_index(key));
        let signing_weight: f64 = indexes.map(|index| table.signers[usize::from(index)].weight as f64).sum();
        let required_weight =
            self.get_required_commit_share(*epoch, signing_keys) * table.compute_total_weight() as f64;
        let delay_count = if signing_weight > required_weight { 3 } else { 1 };
        *self.thresholds.boundary_time.get_or_insert(now) + delay_count * self.timing.delay_bound
    }
}
