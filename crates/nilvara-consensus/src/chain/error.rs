//! The rules that a block can break.

use nilvara_types::{BLOCK_VERSION, CertificateError, FIRST_BLOCK_VERSION, Hash, Work};

/// Each rule depends only on the block and its ancestors, so every node reaches the same result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("block version is {0}, expected {FIRST_BLOCK_VERSION} to {BLOCK_VERSION}")]
    Version(u8),
    #[error("the block has {count} quorum votes, expected {expected}")]
    QuorumSize { count: usize, expected: usize },
    #[error("the block has {count} late votes, the limit is {limit}")]
    LateVoteCount { count: usize, limit: usize },
    #[error("the block has {count} uncle headers, the limit is {limit}")]
    UncleCount { count: usize, limit: usize },
    #[error("the block must carry at most one certificate per phase, prepare before commit")]
    CertificateOrder,
    #[error("state_root must be present exactly at snapshot heights")]
    StateRootPresence,
    #[error("the block's votes are not strictly ascending by hash")]
    VoteOrder,
    #[error("quorum vote {0} is not on the block's parent")]
    QuorumVoteParent(Hash),
    #[error("the leader is not the miner of the smallest quorum vote")]
    Leader,
    #[error("timestamp_ms is {actual}, expected the quorum's median {expected}")]
    Timestamp { actual: u64, expected: u64 },
    #[error("the leader's signature is invalid")]
    LeaderSignature,

    #[error("parent {0} is unknown")]
    UnknownParent(Hash),
    #[error("block version is {actual}, expected at least {minimum}")]
    ObsoleteVersion { actual: u8, minimum: u8 },
    #[error("height is {actual}, expected {expected}")]
    Height { actual: u64, expected: u64 },
    #[error("vote_work is {actual}, expected {expected}")]
    VoteWork { actual: Work, expected: Work },
    #[error("a stalled block has {0} transactions, expected 0")]
    StalledPayload(u32),
    #[error("uncle header {0} does not extend a recent ancestor or an earlier uncle below the block's height")]
    UncleLink(Hash),
    #[error("uncle header {0} repeats an ancestor or an earlier uncle")]
    DuplicateUncle(Hash),
    #[error("uncle header {0} has a vote_work that neither its parent nor the ancestor at its height has")]
    UncleWork(Hash),
    #[error("late vote {0} is on neither a recent ancestor nor an uncle")]
    LateVoteParent(Hash),
    #[error("vote {vote} does not meet work {work}")]
    InsufficientWork { vote: Hash, work: Work },
    #[error("late vote {0} is already included")]
    DuplicateVote(Hash),
    #[error("the certificate at height {0} does not name a recent ancestor")]
    CertificateTarget(u64),
    #[error("the certificate at height {0} is not higher than one that an ancestor carries")]
    StaleCertificate(u64),
    #[error("the certificate's epoch {0} or its boundary does not match the chain")]
    CertificateEpoch(u64),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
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
