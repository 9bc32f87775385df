//! Signs what the [signing rules](crate::signing) allow, and hands it to the driver with what must be durable first.

use borsh::BorshDeserialize;
use nilvara_types::{Attestation, Certificate, ConsensusMessage, Hash, Phase, encode};

use super::{
    Consensus, VoteBasis,
    legacy_basis::{LEGACY_BASIS_VERSION, LegacyBasis},
    recovery::RecoveryRecord,
};
use crate::{
    Effect, SetupError,
    finality::vote_bound::{VoteRequirement, extract_nonce},
    signing::DurableState,
};

/// The first byte of the encoded limits and certificates.
pub const SIGNING_STATE_VERSION: u8 = 2;

/// Replaces [`SIGNING_STATE_VERSION`] if a [`RecoveryRecord`] follows the certificates.
const RECOVERY_STATE_VERSION: u8 = 8;

/// The first byte of a signing state in which a [`VoteBasis`] precedes the limits and certificates.
const VOTE_BASIS_VERSION: u8 = 7;

/// Returns the basis at the start of `bytes`, if there is one, and the remaining bytes.
pub(crate) fn split_vote_basis(bytes: &[u8]) -> (Option<VoteBasis>, &[u8]) {
    let mut remainder = bytes.get(1..).unwrap_or_default();
    let basis = match bytes.first() {
        Some(&VOTE_BASIS_VERSION) => VoteBasis::deserialize(&mut remainder).ok(),
        Some(&LEGACY_BASIS_VERSION) => LegacyBasis::deserialize(&mut remainder).ok().map(VoteBasis::from),
        _ => None,
    };
    if basis.is_some() { (basis, remainder) } else { (None, bytes) }
}

/// Returns the values of the [`Effect::RiskLowered`] that the bytes of an [`Effect::Persist`] record.
pub fn decode_lowered_risks(bytes: &[u8]) -> Vec<(u64, f64)> {
    split_vote_basis(bytes).0.map(|basis| basis.lowered_risks).unwrap_or_default()
}

/// Returns the level that all final blocks have met, from the bytes of an [`Effect::Persist`].
pub fn decode_final_level(bytes: Option<&[u8]>) -> nilvara_types::FinalityLevel {
    bytes.and_then(|bytes| split_vote_basis(bytes).0).unwrap_or_default().final_level
}

/// Returns the limits in the bytes of an [`Effect::Persist`], and the certificates that they rely on.
pub fn decode_signing_state(bytes: Option<&[u8]>) -> Result<(Option<DurableState>, Vec<Certificate>), SetupError> {
    decode_durable_records(bytes).map(|(state, evidence, _)| (state, evidence))
}

pub(super) fn decode_durable_records(
    bytes: Option<&[u8]>,
) -> Result<(Option<DurableState>, Vec<Certificate>, RecoveryRecord), SetupError> {
    let records = match bytes.map(|bytes| split_vote_basis(bytes).1) {
        None => Some(Default::default()),
        Some([SIGNING_STATE_VERSION, bytes @ ..]) => {
            borsh::from_slice(bytes).ok().map(|(state, evidence)| (Some(state), evidence, RecoveryRecord::default()))
        }
        Some([RECOVERY_STATE_VERSION, bytes @ ..]) => {
            borsh::from_slice(bytes).ok().map(|(state, evidence, record)| (Some(state), evidence, record))
        }
        Some(_) => None,
    };
    records.ok_or(SetupError::SigningStateFormat { expected_version: SIGNING_STATE_VERSION })
}

impl Consensus {
    /// Returns whether the prepare of the candidate `hash` is due. A leader signs its own block only when the others can,
    /// because that prepare is its anchor, whose age counts against the vote bound. See `journal/vote-bound-latency.md`.
    fn poll_prepare_time(&mut self, hash: Hash) -> bool {
        let own_block = self.chain.tree.find_block(&hash).filter(|block| block.block.header().leader == self.key);
        let Some((block, round)) = own_block.zip(self.round()) else { return true };
        let payload_durations = self.chain.tree.list_ancestors(hash).take(3).map(|block| block.payload_duration);
        let payload_duration = payload_durations.max().unwrap_or_default().min(self.timing.payload_delay);
        let time = block.arrival_time + round.transit_time + payload_duration;
        self.get_vote_requirement() == VoteRequirement::None || self.has_honest_prepare(hash) || self.poll_timer(time)
    }

    /// Rules S1, S2 and S4.
    pub(super) fn sign_statements(&mut self) {
        let Some(signer_index) = self.find_signer_index().filter(|_| self.can_sign()) else { return };
        let candidate = self.pacemaker.candidate.filter(|hash| self.poll_prepare_time(*hash));
        let signed = self.signer.select_statements(&mut self.chain, candidate);
        if signed.is_empty() {
            return;
        }

        let mut messages = Vec::new();
        for &(height, hash, phase) in &signed {
            let statement = self.chain.pool.build_statement(self.epoch(), height, hash, phase);
            let signature = self.sign_statement(&statement);
            if phase == Phase::Prepare {
                self.finality.votes.record_anchor(
                    self.now.monotonic,
                    &self.chain.tree,
                    height,
                    extract_nonce(&signature),
                );
            }
            messages.push(ConsensusMessage::Attestation(Attestation { statement, signer_index, signature }));
        }
        self.persist_state(signed.iter().map(|entry| entry.1).chain([self.chain.tree.tip().hash()]), messages);
    }

    /// Stores limits that rely on `certificate`, together with it and its block. Without them, a restart of all nodes
    /// could leave limits above every certificate that still exists.
    pub(super) fn persist_evidence(&mut self, certificate: Option<Certificate>) {
        let hash = certificate.as_ref().map(|certificate| certificate.statement.block);
        self.signer.add_evidence(certificate);
        self.persist_state(hash, Vec::new());
    }

    /// Keeps the certificates of the blocks `hashes` with the next signing state.
    pub(super) fn add_certificate_evidence(&mut self, hashes: &[Hash]) {
        let certificates =
            self.chain.pool.list_certificates(self.epoch(), self.chain.tree.committed().height() + 1..=u64::MAX);
        self.signer
            .add_evidence(certificates.filter(|certificate| hashes.contains(&certificate.statement.block)).cloned());
    }

    /// Rule S3.
    pub(super) fn persist_state(&mut self, hashes: impl IntoIterator<Item = Hash>, messages: Vec<ConsensusMessage>) {
        self.store_recovery_promise();
        let blocks = self.chain.take_unpersisted_blocks(hashes);
        self.signer.prune_evidence(self.chain.tree.stored().height() / self.parameters().epoch_length);
        let state = self.signer.rules.state();
        let (basis, evidence, record) = (&self.finality.basis, self.signer.evidence(), &self.recovery.record);
        let signing_state = match *record == RecoveryRecord::default() {
            true => encode(&(VOTE_BASIS_VERSION, basis, SIGNING_STATE_VERSION, state, evidence)),
            false => encode(&(VOTE_BASIS_VERSION, basis, RECOVERY_STATE_VERSION, state, evidence, record)),
        };
        self.effects.push(Effect::Persist { signing_state, blocks, messages });
    }
}
