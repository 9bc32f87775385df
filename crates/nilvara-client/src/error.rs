//! Errors.

use std::{io, path::PathBuf};

use nilvara_api::{ApiError, ErrorCode, Reason, TransactionStatus};
use nilvara_types::{InvalidKey, NetworkId, ParseError, TransactionFormatError, TransactionId};

use crate::{
    CancellationError, DraftError, FIRST_BULK_LANE, MAX_GAP_LENGTH, OfferError, ReceiptError, SettlementError,
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Settlement(#[from] SettlementError),
    #[error(transparent)]
    Payment(#[from] crate::PaymentError),
    #[error(transparent)]
    Parse(#[from] ParseError),
    #[error(transparent)]
    Format(#[from] TransactionFormatError),
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    #[error(transparent)]
    Offer(#[from] OfferError),
    #[error(transparent)]
    Draft(#[from] DraftError),
    #[error(transparent)]
    Cancellation(#[from] CancellationError),
    #[error(transparent)]
    InvalidAddress(#[from] InvalidKey),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "cannot use the payment journal in {}: {cause}; set NILVARA_STATE_DIRECTORY, or pass an idempotency key",
        directory.display()
    )]
    Journal { directory: PathBuf, cause: io::Error },
    #[error("the idempotency key belongs to a different payment, transaction {0}")]
    KeyReuse(TransactionId),
    #[error(
        "nothing was sent, because transaction {0} may have cancelled this idempotency key's payment during the call; \
         a repetition is a new attempt"
    )]
    ConcurrentCancellation(TransactionId),
    #[error(
        "a row of `nilvara pay` has paid this recipient, asset and reference in transaction {0}; use a new reference \
         for an additional payment"
    )]
    ReferenceReuse(TransactionId),
    /// The lane of the refused transaction can never open, or the transaction has expired outside a block.
    #[error("the payment was not made, and can be sent again, because transaction {id} can never move funds: {cause}")]
    PermanentRefusal { id: TransactionId, cause: String },
    /// The call can be a retry or a further payment, and has paid nothing. Holds the earlier payment's outcome.
    #[error(
        "no new payment was made: an identical one, whose call ended without an outcome, is final as transaction {}",
        .0.id
    )]
    AlreadyPaid(Box<TransactionStatus>),
    #[error(
        "this network has replaced another, on which the payment may have been made; look it up there. To pay it on \
         this network, set from_height to 1 if it has an idempotency key, and otherwise delete its stored transaction"
    )]
    ReplacedNetwork,
    /// A repetition would not find a payment that settles below `from_height`.
    #[error("nothing was sent, because from_height is {from_height}, expected at most {next_height}")]
    FutureFromHeight { from_height: u64, next_height: u64 },
    #[error(
        "no node stores the block that decided transaction {id}. Retry with a node that does, or look the payment up in \
         your statements and then delete {} so that an identical call is a new payment",
        path.display()
    )]
    PrunedOutcome { id: TransactionId, path: PathBuf },
    #[error(
        "the timeout has passed while another transaction was pending in lane {0}, or no node had its current state"
    )]
    LaneTimeout(u16),
    #[error("the timeout has passed while the call waited for a node or for its lane")]
    PreparationTimeout,
    #[error(
        "no new payment was made: this retry can repeat either the call that has signed transaction {0}, or another \
         identical call. Once all of them have ended, compare the account's history with the intended payments, and \
         send a missing one as a new payment. A killed SDK process counts as such a call until you delete its file \
         `returned-*` below the state directory"
    )]
    AmbiguousRetry(TransactionId),
    #[error("a running call with this recipient, asset and reference is about to sign; wait for its result")]
    RunningPayment,
    /// An earlier attempt may have settled, or may still settle. Repeat the call.
    #[error("the outcome of the payment is unknown: {0}")]
    UnresolvedPayment(Box<Error>),
    /// This call signed nothing, but cannot rule out an earlier acceptance of the offer. Accept it again later.
    #[error("the outcome of transaction {id} is unknown: {cause}")]
    UnresolvedAcceptance { id: TransactionId, cause: Box<Error> },
    #[error("lane is {0}, expected less than {FIRST_BULK_LANE}; higher lanes are for bulk payments and exchanges")]
    ReservedLane(u16),
    #[error(
        "lane {lane} lacks {length} sequence numbers, over the limit of {MAX_GAP_LENGTH} to fill; use another lane"
    )]
    GapTooLong { lane: u16, length: u64 },
}

/// A failed request. For a submission, no variant implies that the transaction will not settle.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("urls is empty, expected at least one node URL")]
    NoUrls,
    /// Omits the URL, because the credentials in a malformed one cannot be located.
    #[error("invalid node URL: expected http[s]://[user:password@]host[:port], with a percent-encoded password")]
    InvalidUrl,
    #[error("cannot set up TLS: {0}")]
    TlsSetup(String),
    #[error("{url} serves network {actual}, expected {expected}")]
    WrongNetwork { url: String, actual: NetworkId, expected: NetworkId },
    /// No complete, well-formed response arrived. The node may have processed the request.
    #[error("no valid response from {url}: {cause}")]
    Transport { url: String, cause: String },
    /// A proxy has answered with a status of 400 to 499 that a repetition does not change.
    #[error("{url} returned HTTP status {status}; check the URL's user and password, and the proxy's configuration")]
    HttpStatus { url: String, status: reqwest::StatusCode },
    /// A proxy has answered with status 429 or 503. The node may have processed the request.
    #[error("{url} returned HTTP status {status}")]
    ProxyBusy { url: String, status: reqwest::StatusCode },
    #[error("{url} refused the request: {error}")]
    Refused { url: String, error: ApiError },
    #[error(
        "{url} cannot tell whether the payment was made ({reason}); use a node with the account's whole history, or set \
         from_height to a height before the payment's first attempt"
    )]
    IncompleteIndex { url: String, reason: Reason },
    #[error("finality is withheld on every reachable node ({0}), so the current height is unknown; retry later")]
    WithheldFinality(Reason),
    #[error("from_height is {from_height}, expected at most {next_height}")]
    FutureFromHeight { from_height: u64, next_height: u64 },
    #[error(
        "the transfer may have settled on the network that this one has replaced; --from-height 1 \
         (`Client::ignore_predecessor`) ignores that"
    )]
    ReplacedNetwork,
}

impl RequestError {
    /// Returns whether the same request to the same node can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::NoUrls
            | Self::InvalidUrl
            | Self::TlsSetup(_)
            | Self::WrongNetwork { .. }
            | Self::HttpStatus { .. }
            | Self::FutureFromHeight { .. }
            | Self::ReplacedNetwork => false,
            Self::Transport { .. }
            | Self::ProxyBusy { .. }
            | Self::IncompleteIndex { .. }
            | Self::WithheldFinality(_) => true,
            Self::Refused { error, .. } => error.retryable,
        }
    }

    /// Returns whether a node or its proxy has asked the client to repeat the request later.
    pub(crate) fn is_busy(&self) -> bool {
        matches!(self, Self::ProxyBusy { .. }) || self.get_code() == Some(ErrorCode::Overloaded)
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused { error, .. } => Some(error.code),
            _ => None,
        }
    }
}

/// Returns the message of the innermost source of `error`, which names the cause, such as a refused connection.
pub(crate) fn describe_root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}
