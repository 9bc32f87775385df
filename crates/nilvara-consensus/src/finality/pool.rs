//! The verified attestations and certificates of one epoch.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use nilvara_types::{Attestation, Certificate, Phase, Signature, SignerIndex, SignerTable, Statement, is_quorum};

use super::BlockId;

/// The limit on one signer's stored attestations of one phase. The lowest is evicted.
pub(super) const MAX_SIGNER_ATTESTATIONS: usize = 16;
/// The limit on the stored certificates of one phase. The lowest is evicted.
pub(super) const MAX_CERTIFICATES: usize = 64;
/// How far below the final block certificates are kept, so that their signatures in a block need no verification.
const RETAINED_FINAL_HEIGHTS: u64 = 2;

#[derive(Default)]
struct Tally {
    weight: u128,
    signatures: BTreeMap<SignerIndex, Signature>,
}

pub(super) struct AttestationPool {
    weights: Vec<u128>,
    total_weight: u128,
    final_height: u64,
    /// By signer index: the signer's statements above the final block, at most one per height and phase.
    signed_statements: Vec<Vec<Statement>>,
    /// The statements without a certificate.
    tallies: BTreeMap<Statement, Tally>,
    /// The prepare statements in `tallies` that over a third of the weight has signed.
    supported_statements: BTreeSet<Statement>,
    certificates: BTreeMap<Statement, Certificate>,
}

impl AttestationPool {
    pub fn new(table: &SignerTable, final_height: u64) -> Self {
        Self {
            weights: table.signers.iter().map(|signer| signer.weight.into()).collect(),
            total_weight: table.compute_total_weight(),
            final_height,
            signed_statements: vec![Vec::new(); table.signers.len()],
            tallies: BTreeMap::new(),
            supported_statements: BTreeSet::new(),
            certificates: BTreeMap::new(),
        }
    }

    /// Returns whether `statement` has a certificate. A commit certificate counts for both phases.
    pub fn is_certified(&self, statement: &Statement) -> bool {
        self.certificates.contains_key(statement)
            || self.certificates.contains_key(&Statement { phase: Phase::Commit, ..*statement })
    }

    pub fn find_certificate(&self, statement: &Statement) -> Option<&Certificate> {
        self.certificates.get(statement)
    }

    /// Returns whether `attestation` is new and can still contribute to a certificate.
    pub fn is_useful(&self, attestation: &Attestation) -> bool {
        let statement = &attestation.statement;
        let heights = self.signed_statements[usize::from(attestation.signer_index)]
            .iter()
            .filter(|signed| signed.phase == statement.phase)
            .map(|signed| signed.height);
        statement.height > self.final_height
            && heights.clone().all(|height| height != statement.height)
            && heights.filter(|&height| height > statement.height).count() < MAX_SIGNER_ATTESTATIONS
            && !self.is_certified(statement)
    }

    /// Returns the other statement of the same height and phase that the pool holds from the signer of `attestation`.
    pub fn find_rival_statement(&self, Attestation { statement, signer_index, .. }: &Attestation) -> Option<Statement> {
        let mut statements = self.signed_statements.get(usize::from(*signer_index))?.iter().copied();
        statements.find(|signed| {
            (signed.height, signed.phase) == (statement.height, statement.phase)
                && signed.epoch == statement.epoch
                && signed != statement
        })
    }

    /// Returns whether the pool holds exactly this signature, which therefore is valid.
    pub fn is_verified(&self, statement: &Statement, signer_index: SignerIndex, signature: Signature) -> bool {
        match self.certificates.get(statement) {
            Some(certificate) => certificate.signatures.binary_search(&(signer_index, signature)).is_ok(),
            None => self.find_signature(statement, signer_index) == Some(signature),
        }
    }

    fn find_signature(&self, statement: &Statement, signer_index: SignerIndex) -> Option<Signature> {
        self.tallies.get(statement)?.signatures.get(&signer_index).copied()
    }

    /// Adds a verified attestation for which [`Self::is_useful`] holds, and forms the certificate at a quorum.
    pub fn insert_attestation(&mut self, Attestation { statement, signer_index, signature }: Attestation) {
        self.evict_lowest_attestation(signer_index, statement.phase);
        self.signed_statements[usize::from(signer_index)].push(statement);
        let tally = self.tallies.entry(statement).or_default();
        tally.signatures.insert(signer_index, signature);
        tally.weight += self.weights[usize::from(signer_index)];
        if is_quorum(tally.weight, self.total_weight) {
            let signatures = Arc::new(std::mem::take(&mut tally.signatures).into_iter().collect());
            self.insert_certificate(Certificate { statement, signatures });
        } else if statement.phase == Phase::Prepare && tally.weight * 3 > self.total_weight {
            self.supported_statements.insert(statement);
        }
    }

    fn evict_lowest_attestation(&mut self, signer_index: SignerIndex, phase: Phase) {
        let statements = &mut self.signed_statements[usize::from(signer_index)];
        let same_phase = statements.iter().filter(|signed| signed.phase == phase);
        let is_full = same_phase.clone().count() >= MAX_SIGNER_ATTESTATIONS;
        let Some(&lowest) = same_phase.min().filter(|_| is_full) else { return };
        statements.retain(|signed| *signed != lowest);
        if let Entry::Occupied(mut tally) = self.tallies.entry(lowest)
            && tally.get_mut().signatures.remove(&signer_index).is_some()
        {
            tally.get_mut().weight -= self.weights[usize::from(signer_index)];
            if tally.get().signatures.is_empty() {
                tally.remove();
                self.supported_statements.remove(&lowest);
            }
        }
    }

    /// Adds a verified certificate of this epoch.
    pub fn insert_certificate(&mut self, certificate: Certificate) {
        let statement = certificate.statement;
        self.tallies.remove(&statement);
        self.supported_statements.remove(&statement);
        self.certificates.entry(statement).or_insert(certificate);
        let mut same_phase = self.certificates.keys().filter(|stored| stored.phase == statement.phase);
        if let Some(&excess) = same_phase.nth_back(MAX_CERTIFICATES) {
            self.certificates.remove(&excess);
        }
    }

    pub fn prune_final(&mut self, final_height: u64) {
        self.final_height = final_height;
        let is_open = |statement: &Statement| statement.height > final_height;
        self.signed_statements.iter_mut().for_each(|statements| statements.retain(is_open));
        self.tallies.retain(|statement, _| is_open(statement));
        self.supported_statements.retain(is_open);
        self.certificates
            .retain(|statement, _| statement.height >= final_height.saturating_sub(RETAINED_FINAL_HEIGHTS));
    }

    /// Returns the certificates by descending height, a block's commit certificate before its prepare certificate.
    pub fn list_certificates(&self) -> impl Iterator<Item = &Certificate> + Clone {
        self.certificates.values().rev()
    }

    /// Returns those of [`Self::list_certificates`] that lie above the final block.
    pub fn list_open_certificates(&self) -> impl Iterator<Item = &Certificate> + Clone {
        self.list_certificates().take_while(|certificate| certificate.statement.height > self.final_height)
    }

    /// Returns the certified blocks above the final block, by descending height.
    pub fn list_certified_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.list_open_certificates().map(|certificate| BlockId::from(&certificate.statement))
    }

    /// Returns the uncertified blocks that over a third of the weight has prepared, by descending height.
    pub fn list_supported_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.supported_statements.iter().rev().map(BlockId::from)
    }

    /// Returns the uncertified blocks that any signer has prepared, by descending height.
    pub fn list_prepared_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.tallies.keys().rev().filter(|statement| statement.phase == Phase::Prepare).map(BlockId::from)
    }

    /// Returns each signer's highest attestation of each phase, unless a certificate has replaced it.
    pub fn list_latest_attestations(&self) -> impl Iterator<Item = Attestation> {
        self.signed_statements.iter().zip(0..).flat_map(move |(statements, signer_index)| {
            [Phase::Prepare, Phase::Commit].into_iter().filter_map(move |phase| {
                let statement = *statements.iter().filter(|signed| signed.phase == phase).max()?;
                Some(Attestation { statement, signer_index, signature: self.find_signature(&statement, signer_index)? })
            })
        })
    }

    #[cfg(test)]
    pub fn count_tallies(&self) -> usize {
        self.tallies.len()
    }
}
