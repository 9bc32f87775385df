//! Catch-up on committed history, by replay or from a certified snapshot, and the search for long forks.
//!
//! Every byte is checked against a commit certificate before it is stored, so a malicious or stalled peer costs only
//! time, and no rule of a block version is needed. The engine fetches recent blocks by itself.

mod ancestor_hashes;
mod ancestry;
mod attempt;
mod backfill;
mod block_spool;
mod client_proofs;
mod dispute;
mod downloader;
mod engine_progress;
mod epoch_repair;
mod fork;
mod fresh_work;
mod history;
mod pack_link;
mod probe;
mod protocol;
mod range_download;
mod replay;
mod request_window;
mod rival_watch;
mod run_download;
mod server;
mod snapshot;
mod state_fetch;
mod survey;
mod synchronizer;
#[cfg(any(test, feature = "test-history"))]
pub mod test_history;
#[cfg(test)]
mod tests;
mod verification;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

pub use block_spool::SpoolFile;
pub use history::{History, find_conflict, read_checkpoint};
use nilvara_consensus::{Input, Keyring, RecoveryTrust};
use nilvara_types::{Certificate, CommittedBatch, EpochProof, FinalityProof, Genesis, Hash, PeerId, Vote};
pub use protocol::{Item, Piece, Request};
pub use server::{RunCache, answer_chunk_request, answer_request, answer_with_cache};
pub use snapshot::VerifiedSnapshot;
pub use state_fetch::StateFetch;
pub use synchronizer::Synchronizer;
pub use verification::verify_block;

#[derive(Clone)]
pub struct SyncSetup {
    pub genesis: Arc<Genesis>,
    /// Only verifies signatures.
    pub keyring: Arc<dyn Keyring>,
    /// The hash of an epoch boundary that the history must contain.
    pub required_boundary: Option<Hash>,
    /// Whether an empty node replays every block instead of starting at a snapshot.
    pub replays_history: bool,
    /// The recent heights whose signatures the node keeps.
    pub certificate_heights: u64,
    /// Whether the node has started with the evidence of a conflict.
    pub is_halted: bool,
    /// [`Synchronizer::set_recovery_trust`] replaces it.
    pub recovery_trust: RecoveryTrust,
    /// Secret and new for each start. The anchors for other histories derive from it.
    pub seed: [u8; 32],
    /// Receives the chunks of a snapshot as they are verified.
    pub state_backend: Arc<dyn nilvara_state::Backend>,
}

impl SyncSetup {
    pub fn new(genesis: Arc<Genesis>, keyring: Arc<dyn Keyring>) -> Self {
        Self {
            genesis,
            keyring,
            required_boundary: None,
            replays_history: false,
            certificate_heights: 0,
            is_halted: false,
            recovery_trust: RecoveryTrust::default(),
            seed: [0; 32],
            state_backend: Arc::new(nilvara_state::MemoryBackend::default()),
        }
    }

    /// Returns the height of `required_boundary`, or 0 without one. While `history` lacks it, returns `None`, and the
    /// node must not start an engine, because it can trust no signer table.
    pub fn find_checkpoint_height(&self, history: &dyn History) -> Option<u64> {
        let Some(boundary) = self.required_boundary else { return Some(0) };
        let epoch_length = self.genesis.parameters.epoch_length;
        let mut heights = (0..=history.get_stored_height() / epoch_length).map(|epoch| epoch * epoch_length);
        heights.rfind(|height| history::read_hash(&self.genesis, history, *height) == Some(boundary))
    }
}

#[derive(Clone, Debug)]
pub enum SyncInput {
    PeerConnected(PeerId),
    PeerDisconnected(PeerId),
    /// Answers each [`SyncEffect::Request`] once. `body` is `None` after a timeout or another failure.
    Response {
        id: u64,
        body: Option<Vec<u8>>,
    },
    /// Precedes a response, if the driver's transport measures the round trip of packets.
    PacketRoundTrip(PeerId, Duration),
    /// Answers each [`SyncEffect::StoreBatch`] and [`SyncEffect::InstallSnapshot`] once the driver has completed it.
    Applied,
    /// The certificate of an `Effect::CheckOldCertificate`.
    OldCertificate(Certificate),
    /// A proof from a client, whose signatures are verified. If its signers bind the node, that is syncing until it has
    /// reached that height, and halts if it has another block there.
    ClientProof(FinalityProof),
}

pub enum SyncEffect {
    /// The peer passes `body` to [`answer_request`].
    Request {
        id: u64,
        peer: PeerId,
        body: Vec<u8>,
        timeout: Duration,
    },
    Penalize {
        peer: PeerId,
        reason: String,
    },
    /// Sends a vote on a block of another history to a peer that has it.
    SendVote {
        peer: PeerId,
        vote: Vote,
    },
    /// Stores and executes the blocks, and passes them to the engine as `Input::CommittedBlocks`. The engine may have
    /// stored some of their heights meanwhile, so the driver first calls [`find_conflict`].
    StoreBatch(CommittedBatch),
    /// Installs the snapshot and starts a new engine from it, if [`VerifiedSnapshot::extends_block`] holds for the
    /// last stored block.
    InstallSnapshot(Box<VerifiedSnapshot>),
    /// The next blocks of `heights`, which are the end of a result of [`History::take_missing_heights`].
    /// The driver writes them to a temporary file, without an answer. See [`Synchronizer::has_pending_backfill`].
    FetchedBatch {
        heights: RangeInclusive<u64>,
        batch: CommittedBatch,
    },
    /// Makes the range that ends at `last_height` part of the history, or discards its blocks if `proof` is `None`.
    EndFetchedRange {
        last_height: u64,
        proof: Option<Box<FinalityProof>>,
    },
    /// Replaces the proof of one of [`History::list_damaged_epochs`], before the next poll and without an answer.
    RepairEpochProof(Box<EpochProof>),
    /// Headers have led from `required_boundary`, which is at this height, to the stored block. So the driver ends a halt
    /// whose certificates lie at or below it. No engine has run yet.
    ResolveConflict {
        checkpoint_height: u64,
    },
    /// A replay or a repair has supplied `required_boundary`, so the driver starts the engine that it has withheld.
    StartEngine,
    /// A peer's history continues with this verified recovery, which the operator has not confirmed.
    UnconfirmedRecovery(Box<nilvara_types::RecoveryCertificate>),
    /// Stores this `SyncInput::ClientProof`, and passes it again after a restart.
    StoreRequiredProof(FinalityProof),
    /// An `Input::Syncing`, an `Input::Conflict`, or an `Input::Message` with the certificate of a client's proof.
    Engine(Input),
}

pub struct SyncProgress {
    pub height: u64,
    /// The highest height whose commit certificate has been verified. The network may be further ahead.
    pub proven_height: u64,
    /// Present during the download of a snapshot.
    pub missing_chunk_count: Option<usize>,
    /// Whether the last snapshot was refused, because no peer proved that it extends the stored history.
    pub has_unproven_ancestry: bool,
}
