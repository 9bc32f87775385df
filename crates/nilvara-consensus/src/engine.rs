//! The contract between consensus and its drivers, the node and the simulator.

use std::{sync::Arc, time::Duration};

use nilvara_risk::get_table_hash_rate;
use nilvara_types::{
    Block, BlockRisk, Certificate, ConsensusMessage, EpochProof, FinalityProof, Genesis, Hash, HashRate,
    LEDGER_TIME_BLOCK_VERSION, ParameterProposal, PayloadCommitment, PeerId, PublicKey, SecretKey, Signature,
    SignatureClaim, SignerTable, Vote, Work, verify_batch,
};

use crate::{AmbiguousBoundaries, ConsensusStatus, chain::BoundaryLog};

/// A reading of the node's two clocks. Safety depends on `monotonic` alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. Never decreases.
    pub monotonic: Duration,
    /// Milliseconds since the Unix epoch. May be wrong and may step.
    pub wall_ms: u64,
}

impl Now {
    /// Returns the wall clock at the origin of `monotonic`. Only a step of the wall clock changes it.
    pub(crate) fn get_origin_ms(&self) -> i128 {
        i128::from(self.wall_ms) - self.monotonic.as_millis() as i128
    }
}

/// The mining key and the signature scheme. The simulator substitutes a cheap scheme.
pub trait Keyring: Send + Sync {
    fn public_key(&self) -> PublicKey;
    fn sign(&self, message: &Hash) -> Signature;
    /// Returns a signature that depends on `entropy`.
    fn sign_randomized(&self, message: &Hash, entropy: &Hash) -> Signature;
    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool;
}

impl Keyring for SecretKey {
    fn public_key(&self) -> PublicKey {
        SecretKey::public_key(self)
    }

    fn sign(&self, message: &Hash) -> Signature {
        SecretKey::sign(self, message)
    }

    fn sign_randomized(&self, message: &Hash, entropy: &Hash) -> Signature {
        SecretKey::sign_randomized(self, message, entropy)
    }

    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool {
        verify_batch(claims)
    }
}

/// A committed block with the encoded consensus state after it: at a snapshot height, or the last block before an upgrade.
#[derive(Clone, Debug)]
pub struct ChainSnapshot {
    pub block: Arc<Block>,
    /// From block version 3 on, `chain_state_hash` commits to these bytes.
    pub chain_state: Vec<u8>,
}

/// Why an engine cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetupError {
    #[error("the consensus state of the snapshot at height {0} does not match the block's chain_state_hash")]
    SnapshotHash(u64),
    #[error("the consensus state of the snapshot at height {height} is not in format {expected_version}")]
    SnapshotFormat { height: u64, expected_version: u8 },
    #[error("the signing state is not in format {expected_version}")]
    SigningStateFormat { expected_version: u8 },
}

/// Everything that an engine starts from. The driver then replays the later stored blocks as [`Input::CommittedBlocks`]
/// and the stored tentative blocks as [`Input::StoredBlock`].
#[derive(Clone)]
pub struct EngineSetup {
    pub genesis: Arc<Genesis>,
    pub keyring: Arc<dyn Keyring>,
    /// A key that hands its weight over to that of `keyring`, and signs until then.
    pub previous_keyring: Option<Arc<dyn Keyring>>,
    /// Secret and new for each engine. Nonces and anchors derive from it.
    pub seed: [u8; 32],
    /// `None` starts at the genesis block.
    pub snapshot: Option<ChainSnapshot>,
    /// Set by [`Self::with_epoch_proofs`]. `None` counts every boundary up to the snapshot as ambiguous.
    pub skipped_boundaries: Option<AmbiguousBoundaries>,
    /// Completed by [`Self::with_epoch_proofs`], if `snapshot` precedes block version 4.
    pub boundary_log: BoundaryLog,
    /// Set by [`Self::with_epoch_proofs`]: the height of `trusted_boundary`, and the reference hash rate there.
    pub trusted_rate: Option<(u64, HashRate)>,
    /// The height and hash of the last block that the node has reported final. `None` is the genesis block.
    pub final_block: Option<(u64, Hash)>,
    /// The bytes of the last [`Effect::Persist`], if the disk has any.
    pub signing_state: Option<Vec<u8>>,
    /// Whether the disk passes the identity check that a copy fails, or the key has never signed under these rules.
    pub is_disk_trusted: bool,
    /// The `is_key_in_use` in the status of this process's previous engine. If true, this engine signs nothing either.
    pub is_key_in_use: bool,
    pub options: EngineOptions,
}

impl EngineSetup {
    /// Adds what the stored proofs say about the epochs that `snapshot` skips. All other fields must be set.
    pub fn with_epoch_proofs(mut self, read_proof: impl Fn(u64) -> Option<EpochProof>) -> Self {
        let height = self.snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height());
        let end_epoch = height / self.genesis.parameters.epoch_length;
        self.skipped_boundaries = Some(AmbiguousBoundaries::from_proofs(&self, end_epoch, &read_proof));
        if self.snapshot.as_ref().is_some_and(|snapshot| snapshot.block.header().version < LEDGER_TIME_BLOCK_VERSION) {
            for proof in (0..end_epoch).filter_map(&read_proof) {
                self.boundary_log.add_boundary(&self.genesis.parameters, &proof.finality.headers[0]);
            }
        }
        let final_epoch = self.final_block.map_or(0, |block| block.0) / self.genesis.parameters.epoch_length;
        self.trusted_rate = self.options.trusted_boundary.and_then(|boundary| {
            (final_epoch..end_epoch).rev().find_map(|epoch| {
                let EpochProof { finality, next_table } = read_proof(epoch)?;
                let header = finality.headers.first().filter(|header| header.compute_hash() == boundary)?;
                Some((header.height, get_table_hash_rate(&self.genesis.parameters, &next_table, epoch + 1)))
            })
        });
        self
    }

    /// Starts a new key at the genesis block, with the default options.
    pub fn new(genesis: Arc<Genesis>, keyring: Arc<dyn Keyring>, seed: [u8; 32]) -> Self {
        let options = EngineOptions::default();
        Self {
            boundary_log: BoundaryLog::from_genesis(&genesis),
            genesis,
            keyring,
            previous_keyring: None,
            seed,
            snapshot: None,
            skipped_boundaries: None,
            trusted_rate: None,
            final_block: None,
            signing_state: None,
            is_disk_trusted: true,
            is_key_in_use: false,
            options,
        }
    }
}

/// Local policy, which nodes of one network may set differently.
#[derive(Clone, Debug, Default)]
pub struct EngineOptions {
    pub finality_level: nilvara_types::FinalityLevel,
    /// The hash of a boundary that the operator trusts. It overrides the keys of the epochs up to it.
    pub trusted_boundary: Option<Hash>,
    /// The configured keys, if one has retired and the engine runs under another. The status reports their weight.
    pub retired_keys: std::collections::BTreeSet<PublicKey>,
    /// The other keys that have run in the data directory. They affect only the status.
    pub unconfigured_keys: Vec<PublicKey>,
    /// The recoveries that the node follows although they rest on their operators' statement (rule G5).
    pub confirmed_recoveries: nilvara_types::ConfirmedRecoveries,
    /// What the key has promised, possibly with another data directory.
    pub recovery_promise: crate::RecoveryPromise,
    /// For the simulator. A node has no setting for it.
    pub variant: Option<Variant>,
}

impl EngineOptions {
    /// Returns what is known of the recoveries before an engine has read the chain.
    pub fn build_recovery_trust(&self) -> crate::RecoveryTrust {
        self.recovery_promise.build_trust(&self.confirmed_recoveries)
    }
}

/// A changed or removed rule, with which the simulator compares designs and shows that its checkers can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    /// Without rule L7, so that the attacker leads a quarter of the heights. See `journal/re-election.md`.
    DrawnLeaders,
    /// Outside backoff, recent votes are tickets that rank their miners. See `journal/leader-tickets.md`.
    TicketRanks,
    /// Miners vote on their candidate before it is prepared. That gains 0.3 s, but an equivocating leader can void those
    /// votes, and so gain weight. See `journal/early-mining.md`.
    EarlyMining,
    /// Without rule L5. See `journal/backoff.md`.
    NoBackoff,
    /// Without rule C7, and without L7, so that an attacker leads the blocks that include its hoard. Unsafe.
    /// See `journal/vote-expiry.md`.
    NoVoteExpiry,
    /// Votes have no echoes. See `journal/echo-anchors.md`.
    NoEchoes,
    /// Without rule F3. Unsafe.
    NoVoteBound,
    /// Also has the block version after `BLOCK_VERSION`, with the same rules, to test its activation.
    NextBlockVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadVerdict {
    Valid,
    Invalid,
}

/// Proof that over a third of the weight has broken the signing rules.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub evidence: Box<[Certificate; 2]>,
    /// The lowest height at which the two histories may differ. 1 if their common ancestor is unknown.
    pub height: u64,
}

#[derive(Clone, Debug)]
pub enum Input {
    /// The local miner solved the puzzle of an [`Effect::Mine`], with this salt.
    VoteMined(Vote, u64),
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
    /// Answers [`Effect::CheckOmissions`], unless the block omits nothing.
    OmissionFound(Hash),
    /// Consecutive blocks from disk or sync that the driver has verified as committed, executed and stored. The first
    /// extends a stored block. They cause [`Effect::Snapshot`], and become final only with a later
    /// [`Effect::Finalize`]. `certificate`, if present, is the commit certificate that proves the last block.
    CommittedBlocks {
        blocks: Vec<Arc<Block>>,
        certificate: Option<Certificate>,
    },
    /// A tentative block from the node's own disk, parents first. The engine requests its payload check as usual.
    StoredBlock(Arc<Block>),
    PeerConnected(PeerId),
    PeerDisconnected(PeerId),
    /// Whether the driver has proof that it is behind, or lacks its configured checkpoint. An engine starts with `false`.
    Syncing(bool),
    /// Transactions reach this node late, because its link is full. Repeated while that holds.
    Lagging,
    /// A client waits for a lower `vote_risk`, so a node without a recent anchor must mine one (section V).
    VoteRiskAwaited,
    /// Building, executing or applying blocks has just occupied the ledger for this long (rule L2).
    LedgerBusy(Duration),
    /// The operator approves this proposal (rule P). It replaces an earlier approval. If its sequence number is used, the node
    /// signs nothing, and only accepts the reference hash rate.
    ApproveParameterChange(ParameterProposal),
    /// A verified conflict from the disk, from sync or from [`Effect::CheckOldCertificate`]. Causes [`Effect::Halt`].
    Conflict(Conflict),
    /// Replaces the previous value. An engine starts with the default.
    LaterBlocks(crate::LaterBlocks),
    /// Adds to [`EngineOptions::confirmed_recoveries`].
    ConfirmRecovery(Hash),
    /// A command of the node's operator. Causes [`Effect::RecoveryResult`].
    RecoveryCommand {
        request_id: u64,
        command: crate::RecoveryCommand,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MiningJob {
    pub parent: Hash,
    pub work: Work,
    /// Whether the node must find one vote soon, whatever its configured hash rate: as an anchor, or for a report request.
    pub needs_anchor: bool,
    /// The hash of the [`PrepareDigest`](nilvara_types::PrepareDigest)s to which the nonces commit.
    pub digest_hash: Option<Hash>,
}

impl MiningJob {
    /// Returns the attempts of one `salt`, which must be unpredictable, because votes are anchors. Only one vote per salt
    /// counts as an echo.
    pub fn list_attempts(&self, miner: PublicKey, timestamp_ms: u64, salt: u64) -> impl Iterator<Item = Vote> {
        let first_nonce = self.digest_hash.map_or(salt, |hash| nilvara_types::derive_first_nonce(&hash, salt));
        let nonces = (0..nilvara_types::NONCES_PER_SALT).map(move |counter| first_nonce.wrapping_add(counter));
        nonces.map(move |nonce| Vote::new(self.parent, miner, timestamp_ms, nonce))
    }
}

/// Which transactions a proposed block contains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PayloadContent {
    /// The executable transactions of the mempool that have waited `extra_age` longer than the node's minimum.
    Mempool { max_bytes: u64, extra_age: Duration },
    /// Those of the given transactions that are executable.
    Given(nilvara_types::Payload),
}

#[derive(Clone, Debug)]
pub struct PayloadRequest {
    pub request_id: u64,
    pub parent: Hash,
    pub height: u64,
    pub version: u8,
    /// The ledger time that the block will have.
    pub timestamp_ms: u64,
    /// The `operation_fee` that the block will record.
    pub fee_change: nilvara_types::FeeChange,
    pub rewarded_miners: Vec<PublicKey>,
    pub content: PayloadContent,
}

/// Blocks that one commit certificate commits. They never span an epoch boundary.
#[derive(Clone, Debug)]
pub struct Finalization {
    /// Whether `blocks` and all their ancestors are final. If not, finality has been withheld for so long that they must
    /// leave memory: the driver stores and applies them like the blocks of sync, and reports nothing.
    pub is_final: bool,
    /// By ascending height, starting at the child of the last stored block.
    pub blocks: Vec<(Arc<Block>, BlockRisk)>,
    /// Proves the last of `blocks`.
    pub proof: FinalityProof,
    /// The next epoch's table, if the last of `blocks` is a boundary.
    pub next_table: Option<SignerTable>,
}

/// Work for the driver, to be started in order. Writes must also become durable in order.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Replaces the miner's job, or stops the miner.
    Mine(Option<MiningJob>),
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
    /// A hint that [`Effect::BuildPayload`] will probably follow with these values, once the height above `parent` starts.
    ExpectProposal {
        parent: Hash,
        height: u64,
        content: PayloadContent,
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
    /// Checks whether a leader would add a transaction to the executed `block` that has waited for `min_age` (rule L7).
    CheckOmissions {
        block: Arc<Block>,
        min_age: Duration,
    },
    /// Writes `blocks` (validated, parents first; the driver skips those already stored) and `signing_state`, calls
    /// fsync, and only then gossips `messages`. Every own prepare and commit leaves the node in `messages`. The engine counts
    /// them when the driver returns them as [`Input::Message`] from [`LOCAL_PEER`], and does not broadcast them again.
    Persist {
        signing_state: Vec<u8>,
        blocks: Vec<Arc<Block>>,
        messages: Vec<ConsensusMessage>,
    },
    /// Stores the value beside the key, and passes it to each later engine as [`EngineOptions::recovery_promise`].
    StorePromise(Box<crate::RecoveryPromise>),
    /// Stores the blocks and the proof, calls fsync, and only then reports them final.
    Finalize(Finalization),
    /// The consensus state at a snapshot height. Follows the storing of that height.
    Snapshot(ChainSnapshot),
    /// Further votes have lowered the vote bound of every final block up to `height` to `vote_risk`. The driver reports it
    /// once the preceding [`Effect::Persist`] is durable.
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
    /// An unverified commit certificate below the heights that the engine retains. If the store has another block at its
    /// height within its epoch, and its signatures are valid, the driver answers with [`Input::Conflict`].
    CheckOldCertificate(Certificate),
    /// The next certificate waits for signers whose links cannot carry the load, so the node holds back its clients'
    /// transactions for this long. Repeated while that holds.
    ThrottleTransactions(Duration),
    /// Lets gossip relay a leader's payload on the paths of that leader's prepares. Sent for each new table.
    SetSigners {
        epoch: u64,
        table: Arc<SignerTable>,
    },
    /// The driver stores the conflict, and replays it at each start. The engine signs and finalizes nothing further.
    Halt(Conflict),
    /// The driver passes it to the operator once the preceding [`Effect::Persist`] is durable.
    RecoveryResult {
        request_id: u64,
        result: Result<(), crate::RecoveryRefusal>,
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
