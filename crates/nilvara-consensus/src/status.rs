//! A read-only view of consensus, for the API, the metrics and the simulator's checkers.

use std::time::Duration;

use nilvara_types::{FinalityLevel, Hash, HashRate, ParameterChange, PendingReason, PublicKey, Work};

use crate::chain::Schedules;
pub use crate::finality::vote_bound::VoteRequirement;

#[derive(Clone, Debug, Default)]
pub struct ConsensusStatus {
    pub final_height: u64,
    pub final_hash: Hash,
    /// The level that all final blocks have met.
    pub final_level: FinalityLevel,
    pub committed_height: u64,
    /// The highest prepared block, on which this node mines.
    pub tip_height: u64,
    pub tip_hash: Hash,
    /// `None` while finality advances.
    pub withheld_reason: Option<PendingReason>,
    /// While `withheld_reason` is `None`: the monotonic time at which it ends without a new final block, and the next reason.
    pub next_withheld_reason: Option<(Duration, PendingReason)>,
    /// For how long the node has been active, without certificates far above its tip or blocks from sync. `None` if it is not.
    pub in_sync_duration: Option<Duration>,
    /// The lowest height that a known conflict may touch. `withheld_reason` is `syncing` until its evidence is durable.
    pub conflict_height: Option<u64>,
    /// The lowest final height that an unfollowed recovery discards, or that a halted third of the weight has withdrawn
    /// while finality stalls. The driver withholds the outcomes from there on.
    pub disputed_height: Option<u64>,
    pub vote_work: Work,
    /// Votes per second, at `vote_work`.
    pub measured_vote_rate: f64,
    /// The reference hash rate that this node has accepted for the vote bound, in the same unit.
    pub reference_vote_rate: f64,
    /// Of the committed block.
    pub reference_hash_rate: HashRate,
    /// The number of parameter proposals up to the committed block.
    pub proposal_count: u64,
    pub schedules: Schedules,
    /// The latest version that this build has.
    pub max_block_version: u8,
    /// Whether the current epoch has a block version that this build lacks. The driver must then stop.
    pub lacks_block_version: bool,
    /// The operator's latest approval, until it expires.
    pub approval: Option<ApprovalStatus>,
    /// The vote bound that this node waits for.
    pub vote_requirement: VoteRequirement,
    /// Whether finality is withheld for lack of hash rate, also if `withheld_reason` has an earlier cause.
    pub is_hash_rate_low: bool,
    /// Whether leaders are ranked by rule L5.
    pub is_in_backoff: bool,
    /// The validated blocks above the stored ones, by ascending height.
    pub blocks: Vec<TentativeBlockStatus>,
    pub signing: SigningStatus,
    pub recovery: crate::RecoveryStatus,
}

#[derive(Clone, Copy, Debug)]
pub struct ApprovalStatus {
    pub change: ParameterChange,
    /// The approval counts while this equals `proposal_count`.
    pub sequence: u64,
    pub last_epoch: u64,
    /// The share of the weight whose approvals this node holds. Signers stop sending them once a block has recorded them.
    pub approved_weight_share: f64,
    pub required_weight_share: f64,
}

#[derive(Clone, Debug, Default)]
pub struct TentativeBlockStatus {
    pub hash: Hash,
    pub parent: Hash,
    pub height: u64,
    /// Whether the block is the tip, one of its ancestors, or the best block above it.
    pub is_on_best_chain: bool,
    pub is_committed: bool,
    /// Whether another block of this height has a prepare certificate or `k` votes.
    pub is_contested: bool,
    /// The time since the block was prepared at this node, if it is prepared.
    pub age: Option<Duration>,
    pub vote_count: usize,
    /// `None` until it is established.
    pub vote_risk: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct SigningStatus {
    pub epoch: u64,
    pub signer_count: usize,
    /// 1 until the node has first resumed, since its table may be outdated, and while the attacker may hold a third.
    pub signer_risk: f64,
    /// `f` of the epoch's table.
    pub max_attacker_share: f64,
    /// This node's share of the epoch's weight.
    pub own_weight_share: f64,
    pub largest_key_share: f64,
    /// Whether the node has weight and would prepare a valid block now.
    pub is_signing: bool,
    /// Whether the disk records everything that the key has signed.
    pub is_disk_trusted: bool,
    /// While rule R2 keeps the node from resuming: the share of the weight with a trusted report that it has caught up with.
    pub reported_weight_share: Option<f64>,
    /// `1/3 + f` of rule R2, while it exceeds the reports to an untrusted disk although they have 60% of the weight.
    pub required_report_share: Option<f64>,
    /// Whether another process has recently sent a heartbeat with this node's key, or has stopped this one from signing.
    pub is_key_duplicated: bool,
    /// Whether another process with this key has stopped this one from signing until a restart.
    pub is_key_in_use: bool,
    /// Whether the node still signs with its previous key, or an earlier key of its data directory has weight and does not sign.
    pub is_handover_pending: bool,
    /// The height of this node's latest signature since start-up.
    pub last_signed_height: Option<u64>,
    /// The share of the weight whose heartbeats are timely and say that it signs.
    pub participating_weight_share: f64,
    /// The threshold of rule F1, while finality has stalled and `participating_weight_share` does not exceed it.
    pub required_commit_share: Option<f64>,
    /// The other signers with their shares, largest first.
    pub missing_signers: Vec<(PublicKey, f64)>,
    /// The share of the weight that reaches this node later than the delay bound.
    pub late_weight_share: f64,
    /// The delay within which two thirds of the weight reaches this node.
    pub measured_delay: Option<Duration>,
}

/// The status of a node without an engine, which has no bound on `signer_risk`.
impl Default for SigningStatus {
    fn default() -> Self {
        Self {
            epoch: 0,
            signer_count: 0,
            signer_risk: 1.0,
            max_attacker_share: 1.0,
            own_weight_share: 0.0,
            largest_key_share: 0.0,
            is_signing: false,
            is_disk_trusted: false,
            reported_weight_share: None,
            required_report_share: None,
            is_key_duplicated: false,
            is_key_in_use: false,
            is_handover_pending: false,
            last_signed_height: None,
            participating_weight_share: 0.0,
            required_commit_share: None,
            missing_signers: Vec::new(),
            late_weight_share: 0.0,
            measured_delay: None,
        }
    }
}
