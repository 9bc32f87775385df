//! The verified signatures and certificates of recent heights, the epochs that they belong to, and their conflicts.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use foldhash::HashMap;
use nilvara_types::{
    Attestation, Certificate, CertificateError, Checkpoint, Hash, MAX_ECHO_DIGESTS, Phase, PublicKey, RecoveryProposal,
    Signature, SignerIndex, Statement, is_quorum,
};

use crate::{Keyring, consensus::MAX_UNSTORED_HEIGHTS};

/// Attestations count within this many heights of the highest certificate.
const TALLY_HEIGHTS: u64 = 6;
/// Prepares count this many heights below the highest certificate, so that every node gets those that an echo names.
const LATE_PREPARE_HEIGHTS: u64 = MAX_ECHO_DIGESTS as u64 + 1;
/// The limit on one signer's attestations of one height on blocks that this node has not requested.
const MAX_UNKNOWN_ATTESTATIONS: u8 = 4;
/// Two certificates prove a contest or a conflict, so further ones of their height and phase are not relayed.
const MAX_CERTIFICATES_PER_HEIGHT: usize = 2;

#[derive(Default)]
struct Tally {
    weight: u128,
    signatures: BTreeMap<SignerIndex, Signature>,
}

pub struct CertificatePool {
    /// By epoch. The last is the current one.
    checkpoints: BTreeMap<u64, Checkpoint>,
    /// The checkpoints that recoveries have replaced, oldest first.
    replaced_checkpoints: Vec<Checkpoint>,
    total_weight: u128,
    certificates: BTreeMap<Statement, Certificate>,
    /// Of the current epoch. A prepare tally grows beyond its quorum, since each prepare is its signer's anchor.
    tallies: HashMap<Statement, Tally>,
    unknown_counts: HashMap<(u64, SignerIndex), u8>,
    /// A commit tally and its certificate grow beyond the quorum until they exceed this weight (rule F1).
    relayed_commit_weight: u128,
    /// The height of the current epoch's highest certificate, or of its start.
    highest_height: u64,
    /// By signer index.
    signed_heights: Vec<u64>,
}

impl CertificatePool {
    pub(crate) fn new(checkpoint: Checkpoint, height: u64) -> Self {
        Self {
            total_weight: checkpoint.table.compute_total_weight(),
            signed_heights: vec![height; checkpoint.table.signers.len()],
            checkpoints: BTreeMap::from([(checkpoint.epoch, checkpoint)]),
            replaced_checkpoints: Vec::new(),
            certificates: BTreeMap::new(),
            tallies: HashMap::default(),
            unknown_counts: HashMap::default(),
            relayed_commit_weight: 0,
            highest_height: height,
        }
    }

    pub(crate) fn enter_epoch(&mut self, checkpoint: Checkpoint, start_height: u64) {
        let mut previous = std::mem::replace(self, Self::new(checkpoint, start_height));
        self.checkpoints.append(&mut previous.checkpoints);
        (self.certificates, self.replaced_checkpoints) = (previous.certificates, previous.replaced_checkpoints);
    }

    /// Continues the current epoch under the `checkpoint` that `proposal` yields. The recovery prepares its base (rule G6).
    pub(crate) fn replace_checkpoint(&mut self, checkpoint: Checkpoint, proposal: &RecoveryProposal) {
        let base_certificate = checkpoint.build_base_certificate(proposal);
        self.replaced_checkpoints.extend(self.checkpoints.remove(&checkpoint.epoch));
        self.enter_epoch(checkpoint, proposal.base_height);
        self.insert_certificate(&base_certificate);
    }

    /// Undoes the last [`Self::replace_checkpoint`], which must be of the current epoch.
    pub(crate) fn restore_checkpoint(&mut self, height: u64) {
        let checkpoint = self.replaced_checkpoints.pop().expect("a recovery has replaced a checkpoint");
        self.checkpoints.remove(&checkpoint.epoch);
        self.enter_epoch(checkpoint, height);
    }

    pub(crate) fn list_replaced_checkpoints(&self) -> impl DoubleEndedIterator<Item = &Checkpoint> {
        self.replaced_checkpoints.iter()
    }

    /// Returns whether the statements of `epoch` have `boundary`, or had it before a recovery.
    pub(crate) fn has_boundary(&self, epoch: u64, boundary: Hash) -> bool {
        let mut checkpoints = self.checkpoints.get(&epoch).into_iter().chain(&self.replaced_checkpoints);
        checkpoints.any(|checkpoint| (checkpoint.epoch, checkpoint.boundary) == (epoch, boundary))
    }

    pub(crate) fn set_relayed_commit_share(&mut self, share: f64) {
        let weight = (share * self.total_weight as f64) as u128;
        self.relayed_commit_weight = if is_quorum(weight, self.total_weight) { weight } else { 0 };
    }

    /// Returns the share of its epoch's weight that has signed the verified `certificate`, or 0 if the pool lacks that epoch.
    pub(crate) fn compute_signed_share(&self, certificate: &Certificate) -> f64 {
        let Some(Checkpoint { table, .. }) = self.find_checkpoint(&certificate.statement) else { return 0.0 };
        nilvara_risk::compute_signed_share(table, certificate)
    }

    /// Returns the checkpoint of the current epoch.
    pub fn checkpoint(&self) -> &Checkpoint {
        self.checkpoints.values().next_back().expect("the pool holds the current epoch")
    }

    pub fn highest_height(&self) -> u64 {
        self.highest_height
    }

    /// Returns a statement of `epoch`. If the pool lacks that epoch, no certificate has this statement.
    pub fn build_statement(&self, epoch: u64, height: u64, block: Hash, phase: Phase) -> Statement {
        let boundary = self.checkpoints.get(&epoch).map_or(Hash::ZERO, |checkpoint| checkpoint.boundary);
        Statement { epoch, boundary, height, block, phase }
    }

    /// Returns the checkpoint of the epoch of `statement` (rule E1).
    pub(crate) fn find_checkpoint(&self, statement: &Statement) -> Option<&Checkpoint> {
        self.checkpoints.get(&statement.epoch).filter(|checkpoint| {
            checkpoint.boundary == statement.boundary && statement.height > checkpoint.epoch * checkpoint.epoch_length
        })
    }

    /// Returns whether an epoch after that of `statement` starts at `boundary`.
    pub(crate) fn precedes_boundary(&self, statement: &Statement, boundary: Hash) -> bool {
        self.checkpoints.keys().any(|epoch| *epoch > statement.epoch && self.has_boundary(*epoch, boundary))
    }

    pub fn find_certificate(&self, statement: &Statement) -> Option<&Certificate> {
        self.certificates.get(statement)
    }

    /// Returns the certificates of `epoch` at `heights`, by ascending height.
    pub fn list_certificates(
        &self,
        epoch: u64,
        heights: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = &Certificate> {
        let first = self.build_statement(epoch, *heights.start(), Hash::ZERO, Phase::Prepare);
        let last = self.build_statement(epoch, *heights.end(), Hash([u8::MAX; 32]), Phase::Commit);
        self.certificates.range(first..=last.max(first)).map(|(_, certificate)| certificate)
    }

    /// Returns the commit certificates of `epoch` from `height` on, by descending height.
    pub fn list_commits(&self, epoch: u64, height: u64) -> impl DoubleEndedIterator<Item = &Certificate> {
        let certificates = self.list_certificates(epoch, height..=u64::MAX).rev();
        certificates.filter(|certificate| certificate.statement.phase == Phase::Commit)
    }

    /// Returns whether `block` has a certificate of either phase.
    pub fn is_certified(&self, epoch: u64, height: u64, block: Hash) -> bool {
        self.list_certificates(epoch, height..=height).any(|certificate| certificate.statement.block == block)
    }

    /// Returns whether a certificate over `statement` that no block carries is worth verifying.
    pub(crate) fn is_useful_certificate(&self, statement: &Statement) -> bool {
        let same_height = self.list_certificates(statement.epoch, statement.height..=statement.height);
        !self.certificates.contains_key(statement)
            && same_height.filter(|other| other.statement.phase == statement.phase).count()
                < MAX_CERTIFICATES_PER_HEIGHT
    }

    /// Verifies those signatures of `certificate` that the pool does not hold.
    pub(crate) fn verify_certificate(
        &self,
        keyring: &dyn Keyring,
        checkpoint: &Checkpoint,
        certificate: &Certificate,
    ) -> Result<(), CertificateError> {
        let tally = self.tallies.get(&certificate.statement);
        let stored = self.certificates.get(&certificate.statement);
        // That includes the certificate of a recovery's base, which has no signature.
        if stored == Some(certificate) {
            return Ok(());
        }
        let is_verified = |entry: &(SignerIndex, Signature)| {
            tally.is_some_and(|tally| tally.signatures.get(&entry.0) == Some(&entry.1))
                || stored.is_some_and(|stored| stored.signatures.binary_search(entry).is_ok())
        };
        let claims = certificate.list_claims(&checkpoint.table)?.into_iter().zip(certificate.signatures.iter());
        let claims: Vec<_> = claims.filter(|(_, entry)| !is_verified(entry)).map(|(claim, _)| claim).collect();
        keyring.verify_claims(&claims).then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    /// Adds a verified certificate, and returns whether its statement is new.
    pub(crate) fn insert_certificate(&mut self, certificate: &Certificate) -> bool {
        let statement = certificate.statement;
        if self.certificates.contains_key(&statement) || self.find_checkpoint(&statement).is_none() {
            return false;
        }
        if statement.epoch == self.checkpoint().epoch {
            self.highest_height = self.highest_height.max(statement.height);
            certificate.signatures.iter().for_each(|(index, _)| self.record_signer(*index, &statement));
        }
        self.certificates.insert(statement, certificate.clone());
        if statement.phase == Phase::Commit && self.relayed_commit_weight > 0 {
            self.certificates.extend(self.build_full_certificate(statement).map(|full| (statement, full)));
        }
        true
    }

    /// Returns a certificate that cannot exist beside one over `statement` while under a third of the weight is faulty.
    pub(crate) fn find_conflict(&self, statement: &Statement) -> Option<&Certificate> {
        self.list_certificates(statement.epoch, statement.height..=statement.height).find(|other| {
            other.statement.block != statement.block
                && [other.statement.phase, statement.phase].contains(&Phase::Commit)
        })
    }

    /// Returns whether some node may need more commits than a quorum (rule F1).
    pub(crate) fn needs_late_commits(&self) -> bool {
        self.relayed_commit_weight > 0
    }

    /// Returns whether attestations over `statement` count at its height. A commit certificate stays open for as long as its
    /// block can stay unstored, because the signer that a raised threshold needs may be a round trip and a payload behind.
    fn is_tally_retained(&self, statement: &Statement) -> bool {
        let is_late_commit = || {
            statement.phase == Phase::Commit && self.needs_late_commits() && self.certificates.contains_key(statement)
        };
        let distance = statement.height.abs_diff(self.highest_height);
        distance <= TALLY_HEIGHTS || (distance <= MAX_UNSTORED_HEIGHTS && is_late_commit())
    }

    /// Returns whether `attestation` is new and may enter a certificate. `is_requested` tells whether this node has
    /// requested the payload of its block.
    pub(crate) fn is_useful_attestation(&self, attestation: &Attestation, is_requested: bool) -> bool {
        let Attestation { statement, signer_index, .. } = attestation;
        let is_open = match statement.phase {
            Phase::Prepare => statement.height.saturating_add(LATE_PREPARE_HEIGHTS) >= self.highest_height,
            Phase::Commit => {
                !self.certificates.contains_key(statement)
                    || self.tallies.get(statement).map_or(0, |tally| tally.weight) < self.relayed_commit_weight
            }
        };
        let unknown_count = || self.unknown_counts.get(&(statement.height, *signer_index)).copied().unwrap_or(0);
        is_open
            && statement.epoch == self.checkpoint().epoch
            && self.find_checkpoint(statement).is_some()
            && self.is_tally_retained(statement)
            && !self.tallies.get(statement).is_some_and(|tally| tally.signatures.contains_key(signer_index))
            && (is_requested || unknown_count() < MAX_UNKNOWN_ATTESTATIONS)
    }

    /// Adds a verified, useful attestation, and returns the certificate that it completes.
    pub(crate) fn insert_attestation(&mut self, attestation: Attestation, is_requested: bool) -> Option<Certificate> {
        let Attestation { statement, signer_index, signature } = attestation;
        if !is_requested {
            *self.unknown_counts.entry((statement.height, signer_index)).or_default() += 1;
        }
        self.record_signer(signer_index, &statement);
        let weight = u128::from(self.checkpoint().table.signers[usize::from(signer_index)].weight);
        let tally = self.tallies.entry(statement).or_default();
        tally.signatures.insert(signer_index, signature);
        tally.weight += weight;
        let is_complete =
            is_quorum(tally.weight, self.total_weight) && !is_quorum(tally.weight - weight, self.total_weight);
        let certificate = is_complete
            .then(|| Certificate { statement, signatures: Arc::new(Vec::from_iter(tally.signatures.clone())) });
        if statement.phase == Phase::Commit
            && let Some(stored) = self.certificates.get_mut(&statement)
            && let Err(index) = stored.signatures.binary_search_by_key(&signer_index, |entry| entry.0)
        {
            Arc::make_mut(&mut stored.signatures).insert(index, (signer_index, signature));
        }
        certificate
    }

    fn record_signer(&mut self, index: SignerIndex, statement: &Statement) {
        if let Some(height) = self.signed_heights.get_mut(usize::from(index)) {
            *height = statement.height.max(*height);
        }
    }

    /// Returns the highest height at which `key` is known to have signed in this epoch, or else that of the epoch's start.
    pub(crate) fn find_signed_height(&self, key: &PublicKey) -> Option<u64> {
        Some(self.signed_heights[usize::from(self.checkpoint().table.find_index(key)?)])
    }

    /// Returns whether over a third of the weight has signed `statement` and not `rival`, which has no more signers.
    pub(crate) fn has_honest_signer(&self, statement: &Statement, rival: Option<&Statement>) -> bool {
        let rival = rival.and_then(|rival| self.tallies.get(rival));
        let rival_signers = rival.map(|tally| tally.signatures.keys());
        let has_exclusive_third = |tally: &Tally| {
            let common_signers =
                rival_signers.into_iter().flatten().filter(|index| tally.signatures.contains_key(index));
            let get_weight =
                |index: &SignerIndex| u128::from(self.checkpoint().table.signers[usize::from(*index)].weight);
            3 * (tally.weight - common_signers.map(get_weight).sum::<u128>()) > self.total_weight
                && rival.is_none_or(|rival| rival.weight <= tally.weight)
        };
        self.certificates.contains_key(statement) || self.tallies.get(statement).is_some_and(has_exclusive_third)
    }

    pub(crate) fn count_attestations(&self, statement: &Statement) -> usize {
        self.tallies.get(statement).map_or(0, |tally| tally.signatures.len())
    }

    /// Returns the signatures over `statement` that arrived one by one.
    pub fn list_attestations(&self, statement: Statement) -> impl Iterator<Item = Attestation> {
        let signatures = self.tallies.get(&statement).into_iter().flat_map(|tally| &tally.signatures);
        signatures.map(move |(&signer_index, &signature)| Attestation { statement, signer_index, signature })
    }

    /// Returns every signature over `statement` that the pool holds, by ascending signer.
    pub(crate) fn list_signatures(&self, statement: Statement) -> Vec<(SignerIndex, Signature)> {
        let certified = self.certificates.get(&statement).map_or(&[][..], |certificate| &certificate.signatures);
        let mut signatures = Vec::with_capacity(certified.len().max(self.count_attestations(&statement)));
        let mut certified = certified.iter().peekable();
        for (&index, &signature) in self.tallies.get(&statement).into_iter().flat_map(|tally| &tally.signatures) {
            while let Some(entry) = certified.next_if(|entry| entry.0 <= index) {
                signatures.extend(Some(entry).filter(|entry| entry.0 < index));
            }
            signatures.push((index, signature));
        }
        signatures.extend(certified);
        signatures
    }

    /// Returns the certificate over `statement` with every signature that the pool holds.
    pub fn build_full_certificate(&self, statement: Statement) -> Option<Certificate> {
        // The certificate of a recovery's base is valid only without signatures.
        let is_unsigned = self.certificates.get(&statement)?.signatures.is_empty();
        let signatures = if is_unsigned { Vec::new() } else { self.list_signatures(statement) };
        Some(Certificate { statement, signatures: Arc::new(signatures) })
    }

    /// Removes the closed tallies, the epochs that end below `lowest_height`, and the certificates below it or at
    /// `skipped_heights`.
    pub(crate) fn prune_heights(&mut self, lowest_height: u64, skipped_heights: &std::ops::Range<u64>) {
        let lowest_open_height = self.highest_height.saturating_sub(TALLY_HEIGHTS);
        let mut tallies = std::mem::take(&mut self.tallies);
        tallies.retain(|statement, _| self.is_tally_retained(statement));
        self.tallies = tallies;
        self.unknown_counts.retain(|(height, _), _| *height >= lowest_open_height);
        self.replaced_checkpoints.retain(|checkpoint| checkpoint.get_end_height() >= lowest_height);
        self.checkpoints.retain(|_, checkpoint| checkpoint.get_end_height() >= lowest_height);
        self.certificates
            .retain(|statement, _| statement.height >= lowest_height && !skipped_heights.contains(&statement.height));
    }
}
