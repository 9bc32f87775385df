//! Errors of requests and of single submitted transactions.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    MalformedRequest,
    /// The id differs in a few digits from that of a known transaction, so no transaction has it.
    MistypedId,
    /// The cursor is from another network, or names a position that this network has not reached.
    InvalidCursor,
    InvalidSignature,
    /// The transaction breaks a rule of the network, such as the minimum fee. No node accepts it.
    InvalidTransaction,
    /// The sender's native balance does not cover the fee, or the reserve for the transaction's bytes or new lane.
    UnfundedFee,
    /// The signatures are valid, but their keys do not satisfy the sender's signing policy.
    UnauthorizedSigner,
    /// The node holds too many pending transactions with this sequence number. Any of them may still become final.
    SequenceInUse,
    /// No later block can contain the batch: its `checked_height` is too old, or its ids have outcomes above that height.
    /// Look the ids up again.
    OutdatedBatch,
    /// The signers have changed `operation_fee`, and the transaction's fee does not match it. Sign again.
    OutdatedFee,
    /// The settlement set names an instruction that cannot settle, or overdraws an account.
    InvalidSettlementSet,
    ForbiddenHost,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    /// The node has pruned these blocks, or joined from a later snapshot.
    HistoryUnavailable,
    /// The answer needs the node's archive, which is missing, slow or damaged.
    ArchiveUnavailable,
    RequestTooLarge,
    UnsupportedMediaType,
    Overloaded,
    Syncing,
    /// The node has seen conflicting certificates, and the response would depend on a block that they may affect.
    Halted,
    /// Finality is withheld. Only the readiness check returns this.
    NotReady,
    Internal,
}

impl ErrorCode {
    pub fn to_http_status(self) -> u16 {
        match self {
            Self::MalformedRequest
            | Self::MistypedId
            | Self::InvalidCursor
            | Self::InvalidSignature
            | Self::InvalidTransaction
            | Self::OutdatedBatch
            | Self::OutdatedFee
            | Self::InvalidSettlementSet
            | Self::UnauthorizedSigner => 400,
            Self::UnfundedFee => 402,
            Self::ForbiddenHost => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::SequenceInUse => 409,
            Self::HistoryUnavailable => 410,
            Self::RequestTooLarge => 413,
            Self::UnsupportedMediaType => 415,
            Self::Overloaded => 429,
            Self::Internal => 500,
            Self::Syncing | Self::Halted | Self::NotReady | Self::ArchiveUnavailable => 503,
        }
    }

    /// Returns whether the same request can succeed later.
    pub fn is_retryable(self) -> bool {
        self.depends_on_state() || matches!(self.to_http_status(), 408 | 409 | 429 | 500..)
    }

    /// Returns whether the cause is the sender's account on this node. The transaction can still settle, but usually only
    /// after an action of the sender.
    pub fn depends_on_state(self) -> bool {
        matches!(self, Self::UnfundedFee | Self::UnauthorizedSigner)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// Whether the same request can succeed later.
    pub retryable: bool,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), retryable: code.is_retryable() }
    }
}

/// The body of every response with a status of 400 or above.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ApiError,
}
