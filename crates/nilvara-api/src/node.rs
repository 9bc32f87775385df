//! The state of a node and the definition of its network.

use nilvara_types::{Genesis, Hash, NetworkId, Parameters, PublicKey};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Reason;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    #[schema(value_type = String)]
    pub network_id: NetworkId,
    pub final_height: u64,
    #[schema(value_type = String)]
    pub final_hash: Hash,
    pub tip_height: u64,
    /// Null while finality advances, and otherwise a reason of the status `pending`. An `awaiting_` value means that no
    /// block has become final recently, and names what the next one lacks.
    pub withheld_reason: Option<Reason>,
    /// Null unless the node has halted: the lowest height that the conflict may affect. No block from there on is final,
    /// whatever `final_height` is.
    pub conflict_height: Option<u64>,
    /// The lowest height whose transactions this node stores.
    pub first_stored_height: u64,
    /// Whether the node has signer weight and signs.
    pub is_signing: bool,
}

/// Ignores other parameters, which some load balancers add.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct ReadinessQuery {
    /// Succeeds also while the node is fetching old blocks. For a load balancer, and never before erasing another node's disk.
    pub ignore_history: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NetworkInfo {
    /// The hash of `genesis`. Every signature covers it.
    #[schema(value_type = String)]
    pub network_id: NetworkId,
    pub software_version: String,
    /// The content of the genesis file.
    #[schema(value_type = Object)]
    pub genesis: Genesis,
    /// The consensus parameters in force. On an upgraded network they differ from those in `genesis`.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub parameters: Option<ParametersView>,
    /// The price of one fee unit in the next block, in minor units. Nodes of earlier releases omit it.
    #[serde(default)]
    pub base_fee: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParametersView {
    /// In attempts per second. Null until the node has a chain state of block version 3 or later. Earlier releases omit this field and the next four.
    pub reference_hash_rate: Option<f64>,
    /// In minor units.
    pub operation_fee: Option<u64>,
    /// In minor units.
    pub vote_reward: Option<u64>,
    /// The payments per second above which the base fee rises.
    pub target_rate: Option<u32>,
    pub block_version: Option<u8>,
    /// Present while a recorded block version is not in force yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_block_version: Option<ScheduledVersion>,
    /// Present while a recorded fee is not in force yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_operation_fee: Option<ScheduledFee>,
    /// Present while a recorded `votes_per_block` or `block_interval_ms` is not in force yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_vote_rate: Option<ScheduledVoteRate>,
    #[serde(flatten)]
    pub consensus: Parameters,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledFee {
    pub operation_fee: u64,
    pub first_height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledVersion {
    pub block_version: u8,
    pub first_height: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledVoteRate {
    pub votes_per_block: u32,
    pub block_interval_ms: u64,
    pub first_height: u64,
}

/// The vote bound that a node waits for before it reports a block final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AwaitedVoteBound {
    /// The node has no weight, or a third. Without weight, stolen keys can mislead it while it is cut off.
    None,
    /// Against an attacker with `attacker_share` of the reference hash rate. It states no `vote_risk`.
    Reduced,
    /// The bound that `vote_risk` states.
    Full,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ConsensusView {
    #[serde(flatten)]
    pub status: NodeStatus,
    /// The address of this node's mining key.
    #[schema(value_type = String)]
    pub miner: PublicKey,
    pub committed_height: u64,
    #[schema(value_type = String)]
    pub tip_hash: Hash,
    /// The expected number of hash attempts for one vote.
    pub vote_work: u64,
    /// Votes per second.
    pub measured_vote_rate: f64,
    /// The reference hash rate that this node has accepted, in votes per second. Far below it, finality is withheld with `low_hash_rate`.
    pub reference_vote_rate: f64,
    /// The chain's reference hash rate, in attempts per second. It is the same on all nodes at one `committed_height`.
    pub reference_hash_rate: f64,
    pub awaited_vote_bound: AwaitedVoteBound,
    /// Whether the view timeouts allow for the delay bound, as after slow or lost heights.
    pub is_in_backoff: bool,
    pub pending_transaction_count: usize,
    /// The validated blocks above the final block, by ascending height.
    pub blocks: Vec<TentativeBlockView>,
    pub signing: SigningView,
    pub peers: Vec<PeerView>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TentativeBlockView {
    pub height: u64,
    #[schema(value_type = String)]
    pub hash: Hash,
    #[schema(value_type = String)]
    pub parent_hash: Hash,
    pub is_on_best_chain: bool,
    /// A committed block is not final until it has also passed the wait for rivals and the vote bound.
    pub is_committed: bool,
    /// Whether another block of this height has a prepare certificate or `k` votes, which doubles the wait.
    pub is_contested: bool,
    /// The time since the block was prepared at this node. Null until it is.
    pub age_seconds: Option<f64>,
    pub vote_count: usize,
    /// Null until it is established.
    pub vote_risk: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SigningView {
    pub epoch: u64,
    pub signer_count: usize,
    /// Bounds the probability that the attacker holds a third of the weight. While it is 1, finality needs more signers.
    pub signer_risk: f64,
    /// The attacker's largest share of the weight. A final block needs the signatures of a third more, and of two thirds.
    pub max_attacker_share: f64,
    pub own_weight_share: f64,
    pub largest_key_share: f64,
    /// Whether the disk records everything that the key has signed. A restored or copied disk does not.
    pub is_disk_trusted: bool,
    /// While the node waits to resume after a start: the share of the weight that has reported from a trusted disk.
    pub reported_weight_share: Option<f64>,
    /// Whether another process has recently used this node's key.
    pub is_key_duplicated: bool,
    /// Whether the node still signs with its previous key, or an earlier key of its data directory has weight and does not sign.
    pub is_handover_pending: bool,
    /// The height of this node's latest signature since start-up.
    pub last_signed_height: Option<u64>,
    /// The share of the weight that is reachable in time and signs.
    pub participating_weight_share: f64,
    /// The other signers, by descending weight.
    pub missing_signers: Vec<MissingSigner>,
    /// The share of the weight that reaches this node later than the delay bound.
    pub late_weight_share: f64,
    /// The delay within which two thirds of the weight reaches this node.
    pub measured_delay_seconds: Option<f64>,
    /// Whether conflicting commit certificates have halted finality.
    pub is_halted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MissingSigner {
    #[schema(value_type = String)]
    pub address: PublicKey,
    pub weight_share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PeerView {
    /// The advertised `host:port`.
    pub address: Option<String>,
    pub is_outbound: bool,
    pub round_trip_seconds: f64,
}
