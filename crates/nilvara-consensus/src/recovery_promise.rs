//! What a key remembers about recoveries beyond its data directory (rule G8).

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{ConfirmedRecoveries, Hash, RecoveryCertificate, RecoveryProposal};

use crate::RecoveryTrust;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FollowedRecovery {
    pub hash: Hash,
    /// Present if the recovery has needed a confirmation. A snapshot states that only for the recent ones.
    pub confirmed_base_height: Option<u64>,
}

impl From<&RecoveryProposal> for FollowedRecovery {
    fn from(proposal: &RecoveryProposal) -> Self {
        let confirmed_base_height = proposal.needs_confirmation.then_some(proposal.base_height);
        Self { hash: proposal.compute_hash(), confirmed_base_height }
    }
}

/// The driver stores it beside the key.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryPromise {
    /// All recoveries of the key's history, oldest first, whether its node has seen their certificates or only a snapshot.
    pub recoveries: Vec<FollowedRecovery>,
    /// The last certificate that the key has followed. It lets a restored node follow again without a peer.
    pub certificate: Option<RecoveryCertificate>,
    /// The approvals that may still complete a certificate.
    pub approvals: Vec<RecoveryProposal>,
    pub abandoned_hashes: BTreeSet<Hash>,
    /// Those of `abandoned_hashes` that the open `begin` has added.
    pub revocable_hashes: BTreeSet<Hash>,
    /// Whether the key may have promised more, because its files were lost or copied. A trusted disk ends that.
    #[borsh(skip)]
    pub is_incomplete: bool,
}

impl RecoveryPromise {
    pub fn abandon_recoveries(&mut self, hashes: &[Hash]) {
        self.revocable_hashes.extend(hashes.iter().filter(|hash| self.abandoned_hashes.insert(**hash)));
    }

    /// Undoes what the open `begin` has abandoned.
    pub fn revoke_abandonment(&mut self) {
        self.abandoned_hashes = &self.abandoned_hashes - &std::mem::take(&mut self.revocable_hashes);
    }

    /// Abandoning a recovery also abandons the later ones of its history.
    fn list_binding_recoveries(&self) -> impl Iterator<Item = &FollowedRecovery> {
        self.recoveries.iter().take_while(|recovery| !self.abandoned_hashes.contains(&recovery.hash))
    }

    fn count_shared_recoveries(&self, chain: &[FollowedRecovery]) -> usize {
        self.recoveries.iter().zip(chain).take_while(|(own, other)| own.hash == other.hash).count()
    }

    /// Returns the first binding recovery that `chain` lacks. The key signs and finalizes nothing on such a chain.
    pub fn find_missing_hash(&self, chain: &[FollowedRecovery]) -> Option<Hash> {
        self.list_binding_recoveries().nth(self.count_shared_recoveries(chain)).map(|recovery| recovery.hash)
    }

    pub(crate) fn find_binding_certificate(&self) -> Option<&RecoveryCertificate> {
        let hash = self.certificate.as_ref()?.proposal.compute_hash();
        self.certificate.as_ref().filter(|_| self.list_binding_recoveries().any(|recovery| recovery.hash == hash))
    }

    /// Returns what the promise and the operator's `confirmed_hashes` say about other histories.
    pub(crate) fn build_trust(&self, confirmed_hashes: &ConfirmedRecoveries) -> RecoveryTrust {
        let numbered = (1..).zip(self.list_binding_recoveries());
        let confirmed_bases = BTreeMap::from_iter(
            numbered.filter_map(|(number, found)| Some((number, (found.hash, found.confirmed_base_height?)))),
        );
        RecoveryTrust {
            confirmed_hashes: confirmed_bases.values().map(|(hash, _)| hash).chain(confirmed_hashes).copied().collect(),
            abandoned_hashes: self.abandoned_hashes.clone(),
            confirmed_bases,
            ..RecoveryTrust::default()
        }
    }

    /// Adds the recoveries of the node's `chain`. They replace binding ones only if the operator has confirmed one of them.
    /// Abandoned ones stay while `can_abort`, since an abort makes them binding again.
    pub(crate) fn record_chain(&mut self, chain: &[FollowedRecovery], can_abort: bool) {
        let shared_count = self.count_shared_recoveries(chain);
        for (own, other) in self.recoveries.iter_mut().zip(&chain[..shared_count]) {
            own.confirmed_base_height = own.confirmed_base_height.or(other.confirmed_base_height);
        }
        let (added, binding_count) = (&chain[shared_count..], self.list_binding_recoveries().count());
        let mut binding_added = added.iter().take_while(|recovery| !self.abandoned_hashes.contains(&recovery.hash));
        let is_confirmed = binding_added.any(|recovery| recovery.confirmed_base_height.is_some());
        if !added.is_empty() && (binding_count <= shared_count || is_confirmed) {
            self.recoveries.splice(shared_count.., added.iter().copied());
        } else if !can_abort {
            self.recoveries.truncate(binding_count.max(shared_count));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An even id has needed a confirmation.
    fn build_chain(ids: &[u8]) -> Vec<FollowedRecovery> {
        let build_recovery =
            |&id| FollowedRecovery { hash: Hash([id; 32]), confirmed_base_height: (id % 2 == 0).then_some(9) };
        ids.iter().map(build_recovery).collect()
    }

    #[test]
    fn only_the_operator_removes_a_recovery_from_the_promise() {
        // The promised ids, the abandoned id, those of the chain, `can_abort`, the expected promise and the missing id.
        let cases = [
            (vec![], 0, vec![1, 2], false, vec![1, 2], None),
            (vec![1, 2], 0, vec![], false, vec![1, 2], Some(1)),
            (vec![1, 2], 0, vec![1], false, vec![1, 2], Some(2)),
            (vec![2], 0, vec![1, 3], false, vec![2], Some(2)),
            (vec![1, 3], 0, vec![2], false, vec![2], None),
            (vec![4], 2, vec![2], false, vec![4], Some(4)),
            (vec![2, 4], 2, vec![1], true, vec![1], None),
            (vec![2, 4], 2, vec![], true, vec![2, 4], None),
            (vec![2, 4], 4, vec![], false, vec![2], Some(2)),
        ];
        for (index, (promised, abandoned, chain, can_abort, expected, missing)) in cases.into_iter().enumerate() {
            let (recoveries, abandoned_hashes) = (build_chain(&promised), [Hash([abandoned; 32])].into());
            let mut promise = RecoveryPromise { recoveries, abandoned_hashes, ..RecoveryPromise::default() };
            promise.record_chain(&build_chain(&chain), can_abort);
            assert_eq!(promise.recoveries, build_chain(&expected), "case {index}");
            assert_eq!(
                promise.find_missing_hash(&build_chain(&chain)),
                missing.map(|id| Hash([id; 32])),
                "case {index}"
            );
        }
    }
}
