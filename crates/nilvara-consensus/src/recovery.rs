//! What an operator can ask of a recovery (section G), and what the engine tells about it.

use nilvara_types::{Hash, PublicKey, RecoveryProposal};

use crate::RecoveryTrust;

/// What sync knows about committed blocks above the node's own (rule G2). A height of 0 means none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaterBlocks {
    /// The highest height that a connected peer claims, unless sync has refuted that.
    pub claimed_height: u64,
    /// Whether a claim is recent enough that its proof may still arrive.
    pub is_awaited: bool,
    /// A height that a client has proven and that no peer has delivered in time, if only that keeps the node syncing.
    pub unavailable_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum RecoveryCommand {
    /// Stops signing. `is_restart` replaces the pledge of a key that has approved a proposal which cannot complete.
    Begin {
        is_restart: bool,
        excluded_keys: Vec<PublicKey>,
        /// Further complete recoveries beside which the operator accepts a second history. A halted node takes only these.
        abandoned_hashes: Vec<Hash>,
    },
    /// Also forgets the hashes that the open `Begin` has abandoned.
    Abort,
    Approve {
        hash: Hash,
        confirms_lost_signers: bool,
    },
}

/// Why a command has changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryRefusal {
    #[error("the node has halted on conflicting certificates, which a recovery cannot resolve")]
    Halted,
    #[error("another process runs with this node's key; stop it, and restart this node")]
    KeyInUse,
    #[error("the key has approved recovery {0}, which may still complete, so it cannot sign on the old chain again")]
    AlreadyApproved(Hash),
    #[error("the key has approved recovery {0}; if that cannot complete, run `recovery begin --restart` on every node")]
    OtherApproval(Hash),
    #[error(
        "other signers have completed recovery {0}, so another one would create a second history; approve that one, or if all \
         operators discard its history, run `recovery begin --abandon {0}`"
    )]
    OtherCertificate(Hash),
    #[error(
        "the operator of this node has abandoned recovery {0}; `recovery abort` undoes that only while that `begin` is open"
    )]
    Abandoned(Hash),
    #[error(
        "the node knows no proposal {0} now; compare the proposal_hash of `recovery status` on all nodes, and repeat the \
         command if the node has just started; a node that has followed a rival recovery needs `recovery begin --abandon` \
         with the hash of that, and an empty data directory if it has committed a block since"
    )]
    UnknownProposal(Hash),
    #[error(
        "the proposal is unique only if the other signers are lost for good; read the assumptions in `recovery status`, \
         and add --confirm-lost-signers if they are true"
    )]
    Unconfirmed,
    #[error("the proposal lacks this node's current report; run `recovery begin`, and wait for a new proposal_hash")]
    MissingPledge,
    #[error(
        "the node has not caught up with every reporter and peer; repeat once `recovery status` shows a proposal_hash"
    )]
    Behind,
    #[error("the proposal's base at height {0} is not prepared at this node, or omits a block that may be final")]
    Base(u64),
}

/// Why a node offers no proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryWait {
    #[error("the reports have at most a third of the signer weight")]
    InsufficientWeight,
    #[error("this node is syncing, or a reporter has a higher block")]
    Behind,
    #[error("a peer claims a final block at height {0}, which this node is trying to fetch")]
    Claimed(u64),
    #[error("the reports have just changed, or a running signer has not reported")]
    Unsettled,
}

#[derive(Clone, Debug, Default)]
pub struct RecoveryStatus {
    /// The number of recoveries that this node has followed.
    pub recovery_count: u32,
    /// Those of the last two epochs, oldest first.
    pub followed_proposals: Vec<RecoveryProposal>,
    /// Above this height, the risks assume an attacker with `attacker_share` of a confirmed recovery's reporters.
    pub first_confirmed_height: Option<u64>,
    /// Whether the operator has stopped the key.
    pub is_reporting: bool,
    /// A recovery that the key has followed or approved with another data directory, and for which it signs nothing (rule G8).
    pub promised_hash: Option<Hash>,
    pub trust: RecoveryTrust,
    pub later_blocks: LaterBlocks,
    pub reported_weight_share: f64,
    /// Of the reporters whose pledge is binding.
    pub trusted_weight_share: f64,
    /// The keys whose pledges `proposal` lists, or would list.
    pub reporters: Vec<PublicKey>,
    /// The running signers that have not reported.
    pub unreported_signers: Vec<PublicKey>,
    /// The reporters whose block this node has not reached.
    pub ahead_reporters: Vec<PublicKey>,
    pub wait_reason: Option<RecoveryWait>,
    pub proposal: Option<ProposalStatus>,
}

#[derive(Clone, Debug)]
pub struct ProposalStatus {
    pub proposal: RecoveryProposal,
    pub approved_weight_share: f64,
    pub has_own_approval: bool,
    /// Whether the approvals form a certificate. The node then signs and finalizes nothing until it follows one.
    pub is_complete: bool,
}
