//! The rules that a block can break.

use nilvara_types::{Hash, MIN_ENGINE_BLOCK_VERSION, Work};

/// Each rule depends only on the block and its ancestors, so every node reaches the same result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("block version is {0}, expected at least {MIN_ENGINE_BLOCK_VERSION}")]
    Version(u8),
    #[error("the block has {count} chain operations, the limit is {limit}")]
    OperationCount { count: usize, limit: usize },
    #[error("the block has {count} quorum votes, expected {expected}")]
    QuorumSize { count: usize, expected: usize },
    #[error("the block has {count} late votes, the limit is {limit}")]
    LateVoteCount { count: usize, limit: usize },
    #[error("the block has {count} uncle headers, the limit is {limit}")]
    UncleCount { count: usize, limit: usize },
    #[error("the block has {0} certificates, the limit is 1")]
    CertificateCount(usize),
    #[error("the block's certificate is not a prepare certificate of its parent")]
    CertificateTarget,
    #[error("the signatures of the block's certificate are pruned")]
    PrunedSignatures,
    #[error("state_root must be present exactly at snapshot heights")]
    StateRootPresence,
    #[error("the block's votes are not strictly ascending by hash")]
    VoteOrder,
    #[error("quorum vote {0} is not on the quorum block")]
    QuorumVoteParent(Hash),
    #[error("a block above the boundary of its epoch has {0} transactions, expected 0")]
    ExtensionPayload(u32),
    #[error("the handover's previous_key is not the block's leader")]
    HandoverKey,
    #[error(
        "a handover was signed at height {signed_height}, which is not shortly before the parent's {parent_height} in its epoch"
    )]
    HandoverHeight { signed_height: u64, parent_height: u64 },
    #[error("a handover's previous_key is no signer")]
    HandoverSigner,
    #[error("the leader's signature is invalid")]
    LeaderSignature,

    #[error("parent is {actual}, expected {expected}")]
    Parent { actual: Hash, expected: Hash },
    #[error("height is {actual}, expected {expected}")]
    Height { actual: u64, expected: u64 },
    #[error("block version is {0}, which is below its parent's")]
    VersionDecrease(u8),
    #[error("block version is {actual}, expected {expected} in the block's epoch")]
    ScheduledVersion { actual: u8, expected: u8 },
    #[error("the proposed block version {0} is below the version in force")]
    ProposedVersion(u8),
    #[error("the proposed votes_per_block or block_interval_ms is outside the range that the genesis allows")]
    ProposedVoteRate,
    #[error("timestamp_ms is {actual}, expected {expected}")]
    Timestamp { actual: u64, expected: u64 },
    #[error("vote_work is {actual}, expected {expected}")]
    VoteWork { actual: Work, expected: Work },
    #[error("the block lacks its parent's prepare certificate")]
    MissingCertificate,
    #[error("the block's certificate has epoch {0}, in which its parent cannot be prepared")]
    CertificateEpoch(u64),
    #[error("uncle header {0} does not extend a recent ancestor or an earlier uncle below the block's height")]
    UncleLink(Hash),
    #[error("uncle header {0} repeats an ancestor or an earlier uncle")]
    DuplicateUncle(Hash),
    #[error("late vote {0} is on neither a recent ancestor nor an uncle")]
    LateVoteParent(Hash),
    #[error("late vote {0} is on the parent's height, whose votes the next block's quorum needs")]
    ReservedVote(Hash),
    #[error("vote {vote} does not meet work {work}")]
    InsufficientWork { vote: Hash, work: Work },
    #[error("late vote {0} is already included")]
    DuplicateVote(Hash),
    #[error("the chain includes {count} votes on blocks of height {height}, the limit is {limit}")]
    HeightVoteCount { height: u64, count: usize, limit: usize },
    #[error("the signer indexes of a chain operation are not strictly ascending indexes of the signer table")]
    OperationSigners,
    #[error("a chain operation contains an invalid signature")]
    OperationSignature,
    #[error("the clock proof lacks recent readings of at least timestamp_ms {0} from over half of the weight")]
    ClockProof(u64),
    #[error("the first block of version 4 after an upgrade lacks a clock proof")]
    MissingClockProof,
    #[error("the block has {count} upgrade histories, expected {expected}")]
    UpgradeHistoryCount { count: usize, expected: usize },
    #[error("the block's upgrade history differs from that of this node's epoch proofs")]
    UpgradeHistory,
    #[error("the parameter proposal has sequence {actual}, expected {expected}")]
    ProposalSequence { actual: u64, expected: u64 },
    #[error("an approval of the parameter proposal has expired")]
    ExpiredApproval,
    #[error("the parameter proposal has approvals of weight {weight}, expected over {required_weight}")]
    ApprovalWeight { weight: u128, required_weight: u128 },
    #[error("the block has two parameter proposals")]
    DuplicateProposal,
    #[error("recovery {0} is not the next one, has another base than the block's parent, or lacks approvals")]
    Recovery(Hash),
    #[error("next_table_hash does not match the signer table at this height")]
    NextTableHash,
    #[error("chain_state_hash does not match the chain state at this height")]
    ChainStateHash,
}

/// Returns `error` from the enclosing function unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $error:expr) => {
        if !$condition {
            return Err($error);
        }
    };
}
pub(super) use ensure;
