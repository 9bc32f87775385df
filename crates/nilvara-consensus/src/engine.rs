//! The contract between consensus and its drivers, the node and the simulator.

use std::{sync::Arc, time::Duration};

use nilvara_types::{
    Block, BlockRisk, Certificate, ConsensusMessage, FinalityProof, Genesis, Hash, PayloadCommitment, PeerId,
    PublicKey, SecretKey, Signature, SignatureClaim, SignerTable, Vote, Work, verify_batch,
};

use crate::{ConsensusStatus, Omission};

/// A reading of the node's two clocks. Safety depends on `monotonic` alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. Never decreases.
    pub monotonic: Duration,
    /// Milliseconds since the Unix epoch. May be wrong and may step.
    pub wall_ms: u64,
}

/// The mining key and the signature scheme. The simulator substitutes a cheap scheme.
pub trait Keyring: Send + Sync {
    fn public_key(&self) -> PublicKey;
    fn sign(&self, message: &Hash) -> Signature;
    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool;
}

impl Keyring for SecretKey {
    fn public_key(&self) -> PublicKey {
        SecretKey::public_key(self)
    }

    fn sign(&self, message: &Hash) -> Signature {
        SecretKey::sign(self, message)
    }

    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool {
        verify_batch(claims)
    }
}

/// A final block at a snapshot height, with the encoded consensus state that its `chain_state_hash` commits to.
#[derive(Clone, Debug)]
pub struct ChainSnapshot {
    pub block: Arc<Block>,
    /// `Hash::compute_raw(Domain::ChainState, chain_state)` equals the header's `chain_state_hash`.
    pub chain_state: Vec<u8>,
}

/// Everything that an engine starts from. The driver then replays the later final blocks as [`Input::FinalBlocks`]
/// and the stored tentative blocks as [`Input::StoredBlock`].
#[derive(Clone)]
pub struct EngineSetup {
    pub genesis: Arc<Genesis>,
    pub keyring: Arc<dyn Keyring>,
    /// `None` starts at the genesis block.
    pub snapshot: Option<ChainSnapshot>,
    /// The bytes of the last [`Effect::Persist`]. Empty for a key that has never signed; `None` on an empty disk.
    pub signing_state: Option<Vec<u8>>,
    /// Whether an earlier engine of this process produced `signing_state`, so that the restart rule need not wait.
    pub is_signing_state_current: bool,
    pub options: EngineOptions,
}

impl EngineSetup {
    /// Starts at the genesis block, with the default options.
    pub fn new(genesis: Arc<Genesis>, keyring: Arc<dyn Keyring>, signing_state: Option<Vec<u8>>) -> Self {
        let options = EngineOptions::default();
        Self { genesis, keyring, snapshot: None, signing_state, is_signing_state_current: false, options }
    }
}

/// Local policy, which nodes of one network may set differently.
#[derive(Clone, Debug, Default)]
pub struct EngineOptions {
    /// `None` derives the timeout from the genesis parameters.
    pub restart_timeout: Option<Duration>,
    /// Signs a block as soon as it is valid, which saves the confirmation time. Off because finality then rests on
    /// the signers' keys alone and has no vote bound. Turn it on only in a network that accepts that assumption. See
    /// `journal/sign-without-margin.md`.
    pub sign_without_margin: bool,
    /// Proposes without waiting for another leader's header or payload, which replaces a withheld payload sooner. Off
    /// because slow validation then doubles the blocks that every node must validate. Turn it on while leaders withhold
    /// payloads and CPU is plentiful. See `journal/proposing-policy.md`.
    pub propose_eagerly: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadVerdict {
    /// `omission` is [`Omission::classify_block`] over the transactions that the block has space for but omits.
    Valid {
        omission: Omission,
    },
    Invalid,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// The local miner solved the puzzle of an [`Effect::Mine`].
    VoteMined(Vote),
    /// An unverified message, possibly a duplicate.
    Message {
        source: PeerId,
        message: ConsensusMessage,
    },
    /// Answers [`Effect::BuildPayload`].
    PayloadBuilt {
        request_id: u64,
        commitment: PayloadCommitment,
    },
    /// Answers [`Effect::CheckPayload`]. Never arrives if the payload is withheld.
    PayloadChecked {
        block: Hash,
        verdict: PayloadVerdict,
    },
    /// Consecutive blocks from disk or sync that the driver has verified as final, executed and stored. The first
    /// extends the engine's final block or one of its ancestors. They cause no [`Effect::Finalize`], but do cause
    /// [`Effect::Snapshot`]. `certificate`, if present, is the commit certificate that finalized the last block. Blocks
    /// that continue a rival of the engine's final block halt finality instead.
    FinalBlocks {
        blocks: Vec<Arc<Block>>,
        certificate: Option<Certificate>,
    },
    /// A tentative block from the node's own disk, parents first. The engine requests its payload check as usual.
    StoredBlock(Arc<Block>),
    PeerConnected(PeerId),
    PeerDisconnected(PeerId),
    /// Whether the driver has proof that it is behind. An engine starts with `false`.
    Syncing(bool),
    /// Whether the driver lacks the CPU time to relay and check payloads promptly. An engine starts with `false`.
    Overloaded(bool),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MiningJob {
    pub parent: Hash,
    pub work: Work,
}

/// Which transactions a proposed block contains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PayloadContent {
    /// The executable transactions of the mempool.
    Mempool,
    /// Those of the given transactions that are executable. Empty for a stalled block.
    Given(nilvara_types::Payload),
}

#[derive(Clone, Debug)]
pub struct PayloadRequest {
    pub request_id: u64,
    pub parent: Hash,
    pub height: u64,
    pub rewarded_miners: Vec<PublicKey>,
    pub content: PayloadContent,
}

/// Blocks that one commit certificate has made final. They never span an epoch boundary.
#[derive(Clone, Debug)]
pub struct Finalization {
    /// By ascending height, starting at the child of the previous final block.
    pub blocks: Vec<(Arc<Block>, BlockRisk)>,
    /// Proves the last of `blocks`.
    pub proof: FinalityProof,
    /// The next epoch's table, if the last of `blocks` is a boundary.
    pub next_table: Option<SignerTable>,
}

/// Work for the driver, to be started in order.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Replaces the miner's job.
    Mine(MiningJob),
    /// Gossips a new, verified message. `source` is the peer that delivered it, or `None` for the node's own. A block
    /// is relayed once its header and body are valid, before its payload is checked.
    Broadcast {
        message: ConsensusMessage,
        source: Option<PeerId>,
    },
    Send {
        peer: PeerId,
        message: ConsensusMessage,
    },
    /// Fetches an unknown block, from `peer` first. The block arrives as an [`Input::Message`].
    RequestBlock {
        hash: Hash,
        peer: Option<PeerId>,
    },
    /// Selects and executes transactions on a parent whose payload is valid.
    BuildPayload(PayloadRequest),
    /// Binds the payload of `request_id` to the signed block. Precedes any effect that names the block.
    BlockProposed {
        request_id: u64,
        block: Arc<Block>,
    },
    /// Fetches, verifies and executes the payload. The driver defers the execution until that of the parent.
    CheckPayload {
        block: Arc<Block>,
        source: Option<PeerId>,
    },
    /// Writes `blocks` (validated, parents first; the driver skips those already stored) and `signing_state`, calls
    /// fsync, and only then gossips `messages`. Every own signature leaves the node in `messages`. The engine counts
    /// them when the driver returns them as [`Input::Message`] from [`LOCAL_PEER`], and does not broadcast them again.
    Persist {
        signing_state: Vec<u8>,
        blocks: Vec<Arc<Block>>,
        messages: Vec<ConsensusMessage>,
    },
    /// Stores the blocks and the proof, calls fsync, and only then reports them final.
    Finalize(Finalization),
    /// The consensus state at a snapshot height. Follows the finalization of that height.
    Snapshot(ChainSnapshot),
    /// Further votes have lowered the vote bound of every final block up to `height` to `vote_risk`.
    RiskLowered {
        height: u64,
        vote_risk: f64,
    },
    /// Tentative blocks that the engine has evicted. Blocks that conflict with a final block are dropped implicitly.
    DiscardBlocks(Vec<Hash>),
    /// `peer` sent a message that no honest node relays.
    Penalize {
        peer: PeerId,
        reason: String,
    },
    /// Two commit certificates conflict. The driver stores both. The engine finalizes nothing further.
    Halt {
        evidence: Box<[Certificate; 2]>,
    },
}

/// The source of the node's own messages once they are durable.
pub const LOCAL_PEER: PeerId = PeerId(u64::MAX);

/// A consensus participant: the honest state machine, or an attacker strategy.
pub trait Engine: Send {
    /// Records one input. Cheap: batch verification, fork choice and signing wait for [`Engine::poll_effects`].
    fn handle_input(&mut self, now: Now, input: Input);

    /// Acts on the recorded inputs and on expired timers, appends to `effects`, and returns the monotonic time by which
    /// it must be called again. The driver also calls it after each batch of inputs.
    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration;

    fn get_status(&self, now: Now) -> ConsensusStatus;
}
