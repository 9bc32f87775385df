//! Turns a peer's claim of another history into a verified conflict, however many epochs ago the two diverged.

use std::task::{Poll, ready};

use nilvara_consensus::Conflict;
use nilvara_types::{Certificate, Checkpoint, PeerId, Phase};

use super::{
    SyncSetup,
    downloader::Downloader,
    history::{History, Rival, find_rival, read_checkpoint, read_hash, read_proof},
    protocol::{Item, PeerStatus},
    verification::{verify_certificate, verify_proof, verify_rival_proof},
};

/// A binary search for the first differing height. Only that height's certificates are certain to share a signer table.
pub struct ForkSearch {
    /// The histories agree at this height, or one side has pruned it.
    low_height: u64,
    pub differing_height: u64,
}

impl ForkSearch {
    pub fn new(differing_height: u64) -> Self {
        Self { low_height: 0, differing_height }
    }

    /// Prefers epoch boundaries, because no node prunes their proofs.
    fn select_probe_height(&self, epoch_length: u64) -> u64 {
        let (low_epoch, high_epoch) = (self.low_height / epoch_length, self.differing_height.div_ceil(epoch_length));
        if high_epoch - low_epoch > 1 {
            low_epoch.midpoint(high_epoch) * epoch_length
        } else {
            self.low_height.midpoint(self.differing_height)
        }
    }

    /// Yields `None` if `peer` does not prove its claim.
    pub fn poll_conflict(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
        peer: PeerId,
    ) -> Poll<Option<Rival>> {
        let (genesis, epoch_length) = (&setup.genesis, setup.genesis.parameters.epoch_length);
        while self.differing_height - self.low_height > 1 {
            let height = self.select_probe_height(epoch_length);
            let Some(status) = ready!(poll_status(downloader, peer, height)) else { return Poll::Ready(None) };
            match status.hash.zip(read_hash(genesis, history, height)) {
                Some((hash, own_hash)) if hash != own_hash => self.differing_height = height,
                _ => self.low_height = height,
            }
        }
        let height = self.differing_height;
        let verify_conflict = |bytes: &[u8]| {
            let epoch = height.saturating_sub(1) / epoch_length;
            let Some(checkpoint) = read_checkpoint(genesis, history, epoch) else { return Ok(None) };
            Ok(find_rival(genesis, history, &verify_rival_proof(setup, &checkpoint, height, bytes)?, 1))
        };
        let item = Item::Proof { first_height: height, last_height: height };
        downloader.poll_peer_item(peer, item, verify_conflict).map(Option::flatten)
    }
}

pub fn poll_status(downloader: &mut Downloader, peer: PeerId, height: u64) -> Poll<Option<PeerStatus>> {
    downloader.poll_peer_item(peer, Item::Status { height }, |bytes| Ok(borsh::from_slice(bytes)?))
}

/// Returns the checkpoint in `history` under which `certificate` validly commits a height of its epoch.
fn verify_old_certificate(setup: &SyncSetup, history: &dyn History, certificate: &Certificate) -> Option<Checkpoint> {
    let (genesis, statement) = (&setup.genesis, certificate.statement);
    let is_commit = statement.phase == Phase::Commit
        && statement.epoch == statement.height.checked_sub(1)? / genesis.parameters.epoch_length;
    let checkpoint = is_commit.then(|| read_checkpoint(genesis, history, statement.epoch))??;
    (checkpoint.boundary == statement.boundary).then_some(())?;
    verify_certificate(&*setup.keyring, &checkpoint, certificate).ok()?;
    Some(checkpoint)
}

/// Returns the conflict if the unverified `certificate` commits another block than `history` has at its height.
pub fn check_old_certificate(setup: &SyncSetup, history: &dyn History, certificate: Certificate) -> Option<Conflict> {
    let (genesis, statement) = (&setup.genesis, certificate.statement);
    (statement.block != read_hash(genesis, history, statement.height)?).then_some(())?;
    let epoch_length = verify_old_certificate(setup, history, &certificate)?.epoch_length;
    let own_certificate = read_proof(genesis, history, statement.height)?.certificate;
    Some(Conflict { evidence: Box::new([own_certificate, certificate]), height: statement.epoch * epoch_length + 1 })
}

/// Asks the peers for a rival of an old commit certificate whose height lies in a gap of the stored history.
pub struct GapCheck {
    pub certificate: Certificate,
    checkpoint: Checkpoint,
    /// The peers that may still prove a rival, and whether each has claimed one.
    peers: Vec<(PeerId, bool)>,
}

impl GapCheck {
    /// Returns `None` unless the unverified `certificate` is valid, and its height lies in a gap of `history`.
    pub fn new(
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &Downloader,
        certificate: &Certificate,
    ) -> Option<Self> {
        let height = certificate.statement.height;
        (height < history.get_stored_height() && read_hash(&setup.genesis, history, height).is_none()).then_some(())?;
        let checkpoint = verify_old_certificate(setup, history, certificate)?;
        let peers = downloader.sources.keys().map(|peer| (*peer, false)).collect();
        Some(Self { certificate: certificate.clone(), checkpoint, peers })
    }

    /// Yields `None` if no peer proves a rival.
    pub fn poll_conflict(&mut self, setup: &SyncSetup, downloader: &mut Downloader) -> Poll<Option<Conflict>> {
        let (block, height, mut rival) = (self.certificate.statement.block, self.certificate.statement.height, None);
        self.peers.retain_mut(|(peer, has_claim)| {
            if !*has_claim {
                let Poll::Ready(status) = poll_status(downloader, *peer, height) else { return true };
                let hash = status.filter(|status| status.stored_height >= height).and_then(|status| status.hash);
                if hash.is_none_or(|hash| hash == block) {
                    return false;
                }
                *has_claim = true;
            }
            let item = Item::Proof { first_height: height, last_height: height };
            let verify_item = |bytes: &[u8]| verify_proof(setup, &self.checkpoint, height, bytes);
            let Poll::Ready(proof) = downloader.poll_peer_item(*peer, item, verify_item) else { return true };
            rival = rival.take().or(proof.filter(|proof| proof.headers[0].compute_hash() != block));
            false
        });
        if rival.is_none() && !self.peers.is_empty() {
            return Poll::Pending;
        }
        let height = self.checkpoint.epoch * self.checkpoint.epoch_length + 1;
        Poll::Ready(
            rival.map(|proof| Conflict { evidence: Box::new([proof.certificate, self.certificate.clone()]), height }),
        )
    }
}
