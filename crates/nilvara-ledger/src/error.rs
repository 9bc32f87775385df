//! One error variant per rule.

use nilvara_state::StoreError;
use nilvara_types::{Amount, AssetId, Hash, InvalidKey};

use crate::{SetError, WindowError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the opening balances do not match the genesis opening_balances_hash")]
    BalancesHash,
    #[error("an opening balance names asset {0}, which the genesis does not define")]
    UnknownAsset(AssetId),
    #[error("the opening balances of asset {0} sum to more than {max} minor units", max = Amount::MAX)]
    SupplyOverflow(AssetId),
    #[error("the issued balances or signing policies after the opening balances are malformed")]
    MalformedExtension,
    #[error("cannot read the opening balances: {0}")]
    Unreadable(String),
    #[error("cannot write the state")]
    Store(#[from] StoreError),
}

/// Why a block cannot contain a transaction at a given position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InclusionError {
    #[error("fee is {fee}, the minimum is {minimum}")]
    FeeTooLow { fee: Amount, minimum: u128 },
    #[error("an exchange must have a fee of exactly operation_fee, and the expiry_height of its terms")]
    NoncanonicalExchange,
    #[error("asset {0} is not defined in the genesis")]
    UnknownAsset(AssetId),
    #[error(transparent)]
    InvalidKey(#[from] InvalidKey),
    #[error("sequence {sequence} is already consumed, the lane's next sequence is {next_sequence}")]
    SequenceConsumed { sequence: u64, next_sequence: u64 },
    #[error("sequence {sequence} leaves a gap, the lane's next sequence is {next_sequence}")]
    SequenceGap { sequence: u64, next_sequence: u64 },
    #[error("the paying account's native balance is below the fee of {fee}")]
    CannotPayFee { fee: Amount },
    #[error("the paying account's native balance is below its reserve with this transaction's new rows and bytes")]
    CannotCoverReserve,
    #[error("the transaction opens a lane beyond the capacity of block version 3")]
    LaneCapacity,
    #[error("checked_height {0} is not below the block's height")]
    CheckedHeightAhead(u64),
    #[error(transparent)]
    Window(#[from] WindowError),
    #[error("the signers do not satisfy the signing policy of the sender or the fee payer")]
    Unauthorized,
    #[error("the block's version does not allow the transaction's version, guard or lane")]
    TransactionVersion,
    #[error("the block exceeds its limit on new state")]
    GrowthLimit,
    #[error("the block exceeds its limit on operations or payments")]
    OperationLimit,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error("block {0} is neither the last final block nor a validated descendant of it")]
    UnknownBlock(Hash),
    #[error("block {0} is not a child of the last final block")]
    NotChildOfFinal(Hash),
    #[error(
        "the block's parent, height, version, time, rewarded miners or commitment differ from those of the built payload"
    )]
    BuiltPayloadMismatch,
    #[error("the payload has {actual} transactions, the header states {stated}")]
    TransactionCount { actual: usize, stated: u32 },
    #[error("the payload does not match the header's transactions_root")]
    TransactionsRoot,
    #[error("height is {height}, expected {expected}")]
    Height { height: u64, expected: u64 },
    #[error("version is {version}, but the parent has version {parent_version}")]
    Version { version: u8, parent_version: u8 },
    #[error("the payload has {byte_count} bytes, max_payload_bytes is {limit}")]
    TooLarge { byte_count: u64, limit: u64 },
    #[error("transaction {index}: {cause}")]
    Transaction { index: usize, cause: InclusionError },
    #[error("the resolutions are invalid: {0}")]
    Resolutions(#[from] SetError),
    #[error("the execution results do not match the header's rejections_hash")]
    RejectionsHash,
    #[error("the header's base_fee is {stated}, expected {expected}")]
    BaseFee { stated: Amount, expected: Amount },
    #[error("the header's state_root is {stated:?}, expected {expected:?}")]
    StateRoot { stated: Option<Hash>, expected: Option<Hash> },
}

impl PayloadError {
    /// Returns whether the block with the supplied transactions breaks a consensus rule. The other errors concern the
    /// order of the caller's calls, such as a check of a block whose parent has been discarded.
    pub fn is_invalid_block(&self) -> bool {
        !matches!(self, Self::UnknownBlock(_) | Self::NotChildOfFinal(_) | Self::BuiltPayloadMismatch)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot manifest does not match the header's state_root")]
    ManifestRoot,
    #[error("snapshot chunk {0} does not match the manifest")]
    ChunkMismatch(usize),
    #[error("snapshot chunk {0} is missing")]
    MissingChunk(usize),
    #[error("the snapshot's height {height} is below the final height {final_height}")]
    Outdated { height: u64, final_height: u64 },
    #[error("cannot write the state")]
    Store(#[from] StoreError),
    #[error("the snapshot matches its state_root but is malformed: {0}")]
    Malformed(&'static str),
}
