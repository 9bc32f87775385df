//! The boundaries above the final block of which this node has seen too few commits to exclude a rival (rule F1).
//!
//! An honest signer enters the next epoch on one history only. So once enough of such an epoch's signers have signed a
//! later block of this history, no rival has a quorum left.

use std::collections::{BTreeSet, VecDeque};

use nilvara_risk::{FIRST_BOUNDED_VERSION, ProofHistory, compute_ambiguous_rate, compute_signed_share};
use nilvara_types::{
    Certificate, Checkpoint, EpochProof, KeyHandover, Parameters, PublicKey, SignerIndex, SignerTable,
};

use crate::EngineSetup;

/// The boundaries before this many signer windows count as ambiguous, so that a start reads a bounded number of proofs.
const MAX_HISTORY_WINDOWS: u64 = 256;

/// The tables of older boundaries are dropped, and only a majority of the hash rate settles those.
const MAX_AMBIGUOUS_TABLES: u64 = 256;

/// This share of an epoch's signers suffices whatever the attacker's share was, since a rival would be the attacker's alone.
const MAX_REQUIRED_SHARE: f64 = 0.99;

#[derive(Clone)]
struct Boundary {
    height: u64,
    /// Of the epoch that ends at `height`.
    table: SignerTable,
    required_share: f64,
    /// The index in `table` of each later key of its signers. One signing state covers both keys of an honest handover.
    next_keys: BTreeSet<(PublicKey, SignerIndex)>,
}

impl Boundary {
    /// Returns the signers that have `key`, or have handed their weight over to it.
    fn list_indexes(&self, key: PublicKey) -> impl Iterator<Item = SignerIndex> {
        let previous = self.next_keys.range((key, 0)..=(key, SignerIndex::MAX)).map(|entry| entry.1);
        previous.chain(self.table.find_index(&key))
    }

    /// Returns whether `keys`, which have signed a later block, leave no quorum for a rival.
    fn is_settled_by(&self, keys: &[PublicKey]) -> bool {
        let indexes = BTreeSet::from_iter(keys.iter().flat_map(|key| self.list_indexes(*key))).into_iter();
        let weight: f64 = indexes.map(|index| self.table.signers[usize::from(index)].weight as f64).sum();
        weight > self.required_share * self.table.compute_total_weight() as f64
    }
}

pub(crate) fn list_signer_keys(table: &SignerTable, certificate: &Certificate) -> Vec<PublicKey> {
    let signers = certificate.signatures.iter().filter_map(|entry| table.signers.get(usize::from(entry.0)));
    signers.map(|signer| signer.key).collect()
}

#[derive(Clone)]
pub struct AmbiguousBoundaries {
    /// By ascending height.
    boundaries: VecDeque<Boundary>,
    /// The highest ambiguous boundary whose table is unknown.
    untracked_height: u64,
}

impl AmbiguousBoundaries {
    /// Starts with every boundary up to `untracked_height` ambiguous.
    pub(crate) fn new(untracked_height: u64) -> Self {
        Self { boundaries: VecDeque::new(), untracked_height }
    }

    /// Applies rule F1 to the proofs of the epochs from that of the final block of `setup` until `end_epoch`.
    pub(crate) fn from_proofs(
        setup: &EngineSetup,
        end_epoch: u64,
        read_proof: impl Fn(u64) -> Option<EpochProof>,
    ) -> Self {
        let (genesis, parameters) = (&setup.genesis, &setup.genesis.parameters);
        let history_epochs = MAX_HISTORY_WINDOWS * parameters.window_epochs;
        let final_epoch = setup.final_block.map_or(0, |block| block.0) / parameters.epoch_length;
        let first_epoch = final_epoch.clamp(end_epoch.saturating_sub(history_epochs), end_epoch);
        let mut result = Self::new(first_epoch * parameters.epoch_length);
        if first_epoch == end_epoch {
            return result;
        }
        // All work of a table without bounds counts as lost, since a boundary's `vote_work` covers only its last heights.
        let (history, mut checkpoint) = (ProofHistory::default(), Checkpoint::from_genesis(genesis));
        let mut ambiguous_rate = None;
        for epoch in first_epoch.saturating_sub(1)..end_epoch {
            let height = (epoch + 1) * parameters.epoch_length;
            let Some(EpochProof { finality, next_table }) = read_proof(epoch) else {
                result.untracked_height = result.untracked_height.max(height);
                continue;
            };
            let (header, certificate) = (&finality.headers[0], &finality.certificate);
            if checkpoint.epoch != epoch {
                result.untracked_height = result.untracked_height.max(height);
            } else if let Some(checkpoint) =
                checkpoint.apply_recoveries(&finality).ok().filter(|_| epoch >= first_epoch)
            {
                // The node has stored the proof, so its operator has stated that no rival history exists.
                if finality.recoveries.iter().any(|recovery| recovery.proposal.needs_confirmation) {
                    (result, ambiguous_rate) = (Self::new(0), None);
                }
                let keys = list_signer_keys(&checkpoint.table, certificate);
                while result.boundaries.back().is_some_and(|boundary| boundary.is_settled_by(&keys)) {
                    result.boundaries.pop_back();
                }
                let (intersection_share, majority_share) = match header.version {
                    ..FIRST_BOUNDED_VERSION => (1.0, 1.0),
                    _ => history.compute_thresholds(genesis, &checkpoint, ambiguous_rate),
                };
                let signed_share = compute_signed_share(&checkpoint.table, certificate);
                if signed_share > intersection_share.max(majority_share) {
                    result = Self::new(0);
                }
                result.record_boundary(parameters, &checkpoint, signed_share, intersection_share);
                let is_unique = result.excludes_rivals(final_epoch * parameters.epoch_length, height, &[]);
                ambiguous_rate = (!is_unique).then(|| compute_ambiguous_rate(genesis, &checkpoint, ambiguous_rate));
            }
            checkpoint =
                Checkpoint { epoch: epoch + 1, boundary: header.compute_hash(), table: next_table, ..checkpoint };
        }
        result
    }

    /// Adds the boundary that ends the epoch of `checkpoint`, unless its commits with `signed_share` exclude a rival.
    pub(crate) fn record_boundary(
        &mut self,
        parameters: &Parameters,
        checkpoint: &Checkpoint,
        signed_share: f64,
        intersection_share: f64,
    ) {
        if signed_share > intersection_share.min(MAX_REQUIRED_SHARE) {
            return;
        }
        // A rival's next table differs from this one by the weight of one epoch.
        let required_share = (intersection_share + 1.0 / parameters.window_epochs as f64).min(MAX_REQUIRED_SHARE);
        if self.boundaries.len() as u64 == MAX_AMBIGUOUS_TABLES
            && let Some(oldest) = self.boundaries.pop_front()
        {
            self.untracked_height = oldest.height;
        }
        self.boundaries.push_back(Boundary {
            height: checkpoint.get_end_height(),
            table: checkpoint.table.clone(),
            required_share,
            next_keys: BTreeSet::new(),
        });
    }

    /// Records the `handovers` of the epoch that has just ended.
    pub(crate) fn record_handovers(&mut self, handovers: &[KeyHandover]) {
        for boundary in &mut self.boundaries {
            let list_entries = |handover: &KeyHandover| {
                let next_key = handover.next_key;
                boundary.list_indexes(handover.previous_key).map(move |index| (next_key, index))
            };
            let entries = Vec::from_iter(handovers.iter().flat_map(list_entries));
            boundary.next_keys.extend(entries);
        }
    }

    pub(crate) fn prune_boundaries(&mut self, final_height: u64) {
        self.boundaries.retain(|boundary| boundary.height > final_height);
    }

    /// Returns whether `keys`, which have signed a block above `start_height`, exclude a rival of each boundary from there
    /// down to `final_height`. Without keys, that is whether none of them is ambiguous.
    pub(crate) fn excludes_rivals(&self, final_height: u64, start_height: u64, keys: &[PublicKey]) -> bool {
        let heights = final_height + 1..=start_height;
        self.untracked_height.min(start_height) <= final_height
            && self
                .boundaries
                .iter()
                .filter(|boundary| heights.contains(&boundary.height))
                .all(|boundary| boundary.is_settled_by(keys))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nilvara_risk::EPOCH_WEIGHT;
    use nilvara_types::{
        BLOCK_VERSION, BlockHeader, FinalityProof, Genesis, Hash, Phase, Profile, SecretKey, Signature, Signer,
        Statement,
    };

    use super::*;

    /// Miners that are down except at the end of each epoch leave its `vote_work` and its duration unchanged.
    #[test]
    fn the_vote_work_of_a_boundary_does_not_exclude_a_rival() {
        let parameters = Profile::Fast.to_parameters();
        let weight = EPOCH_WEIGHT * parameters.window_epochs / 10;
        let derive_key = |index| SecretKey::derive_insecure("boundaries", index);
        let mut signers = Vec::from_iter((0..10).map(|index| Signer { key: derive_key(index).public_key(), weight }));
        signers.sort_by_key(|signer| signer.key);
        let genesis = Arc::new(Genesis::new("test", 0, parameters, &[], signers[..4].to_vec(), &[]));
        let setup = EngineSetup::new(genesis, Arc::new(derive_key(0)), SecretKey::derive_insecure_seed("", 0));
        let parameters = &setup.genesis.parameters;
        let build_proof = |epoch| {
            let (height, hash) = ((epoch + 1) * parameters.epoch_length, Hash::default());
            let (timestamp_ms, vote_work) = (height * parameters.block_interval_ms, parameters.initial_vote_work);
            let header = BlockHeader { version: BLOCK_VERSION, height, timestamp_ms, vote_work, ..Default::default() };
            let statement = Statement { epoch, boundary: hash, height, block: hash, phase: Phase::Commit };
            let signatures = Arc::new((0..8).map(|index| (index, Signature([0; 64]))).collect());
            let finality = FinalityProof::new(vec![header], Certificate { statement, signatures });
            Some(EpochProof {
                finality,
                next_table: SignerTable { signers: signers.clone(), signer_risk: 1e-12, bounds: None },
            })
        };
        let boundaries = AmbiguousBoundaries::from_proofs(&setup, parameters.window_epochs, build_proof);
        assert!(!boundaries.excludes_rivals(0, parameters.window_epochs * parameters.epoch_length, &[]));
    }
}
