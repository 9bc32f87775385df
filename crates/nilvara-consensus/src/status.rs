//! A read-only view of consensus, for the API, the metrics and the simulator's checkers.

use std::time::Duration;

use nilvara_types::{Hash, PendingReason, Work};

#[derive(Clone, Debug, Default)]
pub struct ConsensusStatus {
    pub final_height: u64,
    pub final_hash: Hash,
    pub root_height: u64,
    pub tip_height: u64,
    pub tip_hash: Hash,
    /// `None` while finality advances.
    pub withheld_reason: Option<PendingReason>,
    pub vote_work: Work,
    /// Votes per second.
    pub measured_vote_rate: f64,
    /// The validated blocks above the final block, by ascending height.
    pub blocks: Vec<TentativeBlockStatus>,
    pub signing: SigningStatus,
}

#[derive(Clone, Debug)]
pub struct TentativeBlockStatus {
    pub hash: Hash,
    pub parent: Hash,
    pub height: u64,
    pub is_on_best_chain: bool,
    pub is_held_out: bool,
    /// The time since this node validated the block.
    pub age: Duration,
    /// The block's age when it became confirmed, if it is confirmed now.
    pub confirmed_after: Option<Duration>,
    /// In votes of the block's own work, like `rival_support` and `required_margin`.
    pub support: f64,
    pub rival_support: f64,
    /// `None` while the start of a rival is unbounded.
    pub required_margin: Option<f64>,
}

#[derive(Clone, Debug, Default)]
pub struct SigningStatus {
    pub epoch: u64,
    pub signer_count: usize,
    pub signer_risk: f64,
    /// This node's share of the epoch's weight.
    pub own_weight_share: f64,
    /// Whether the node has weight and the restart rule lets it sign.
    pub is_signing: bool,
    /// The height of this node's latest signature since start-up.
    pub last_signed_height: Option<u64>,
    /// The share of the weight that has signed recently.
    pub participating_weight_share: f64,
    /// The share of the weight that reaches this node later than the delay bound.
    pub late_weight_share: f64,
    /// The delay within which two thirds of the weight reaches this node.
    pub measured_delay: Option<Duration>,
    /// Whether conflicting commit certificates have halted finality.
    pub is_halted: bool,
}
