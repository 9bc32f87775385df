//! Errors.

use std::{io, path::PathBuf};

use nilvara_api::{ApiError, ErrorCode, PaymentState, Reason};
use nilvara_types::{
    InvalidKey, NetworkId, ParseError, PaymentId, RETIRED_LANES, TransactionFormatError, TransactionId,
};

use crate::{
    CancellationError, DecisionError, DraftError, MAX_GAP_LENGTH, OfferError, PaymentError, PaymentFailure,
    ReceiptError, SettlementError, SettlementFailure, SignerError,
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Settlement(#[from] SettlementError),
    #[error(transparent)]
    Payment(#[from] PaymentError),
    #[error("cannot sign, so this call has sent nothing: {0}")]
    Signer(SignerError),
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
    Decision(#[from] DecisionError),
    #[error(transparent)]
    Cancellation(#[from] CancellationError),
    #[error(transparent)]
    InvalidAddress(#[from] InvalidKey),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "cannot use the state directory {}: {cause}; set NILVARA_STATE_DIRECTORY, or pass an idempotency key",
        directory.display()
    )]
    StateDirectory { directory: PathBuf, cause: io::Error },
    /// The call can be a retry or a further payment, and has paid nothing.
    #[error(
        "no new payment was made, because an identical call has ended without the outcome of {identity}. Resume that with \
         --retry (`retry_transfer`). If no node can tell its outcome, look it up in your statements and then delete {}",
        path.display()
    )]
    AbandonedPayment { identity: String, path: PathBuf },
    #[error(
        "no new payment was made, because an identical call has ended without an outcome on another network, which this one may \
         have replaced. Look it up in that network's statements and then delete {}",
        path.display()
    )]
    AbandonedOnOtherNetwork { path: PathBuf },
    #[error(
        "no new payment was made, and no identical call awaits a retry on this machine: the earlier call is still running, \
         has reported its outcome, or has sent nothing. Once it has ended, look the payment up with `nilvara find`, and send \
         a missing one without --retry"
    )]
    NothingToRetry,
    #[error(
        "transaction {0} was not made and never settles, because an earlier release has signed it with a guard or in a retired \
         lane; send the payment again, with a new file"
    )]
    RetiredTransaction(TransactionId),
    #[error("nothing was signed, because payment {0} is {1}; another payment needs another idempotency key")]
    ClosedPayment(PaymentId, PaymentState),
    #[error("the timeout has passed; repeat the call")]
    Timeout,
    #[error("lane is {0}, expected less than {limit}; higher lanes are reserved", limit = RETIRED_LANES.start)]
    ReservedLane(u16),
    #[error(
        "lane {lane} lacks {length} sequence numbers, over the limit of {MAX_GAP_LENGTH} to fill; use another lane"
    )]
    GapTooLong { lane: u16, length: u64 },
}

impl From<SignerError> for Error {
    fn from(error: SignerError) -> Self {
        Self::Signer(error)
    }
}

impl Error {
    /// Returns whether the call has sent nothing because its key could not sign.
    pub fn is_signer_failure(&self) -> bool {
        matches!(self, Self::Signer(_) | Self::Payment(PaymentError { cause: PaymentFailure::Signer(_), .. }))
    }

    /// For an error after a transfer was signed: returns whether it may have settled, or may still settle. A refusal says nothing
    /// about earlier calls, so it is definite only without `is_repetition`.
    pub fn is_unresolved(&self, is_repetition: bool) -> bool {
        match self {
            _ if self.is_signer_failure() => is_repetition,
            Self::Settlement(SettlementError { cause: SettlementFailure::Refused(error), .. })
            | Self::Payment(PaymentError {
                cause: PaymentFailure::Unresolved(SettlementFailure::Refused(error)),
                ..
            }) => is_repetition || error.retryable,
            Self::Payment(error) => error.is_unresolved(),
            Self::RetiredTransaction(_) | Self::Decision(_) => false,
            _ => true,
        }
    }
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
    /// A client returns the reason `history_unavailable` only if each of its nodes has given it.
    #[error("{url} cannot tell whether the payment was made ({reason}); {}", advise_on_index(*.reason))]
    IncompleteIndex { url: String, reason: Reason },
    #[error(
        "the node cannot tell whether id {0} has named a later instruction; use a current release with the later blocks"
    )]
    UncheckedReuse(PaymentId),
    #[error("the final height of {url} is below {height}")]
    Behind { url: String, height: u64 },
    #[error("from_height is {from_height}, but the final height of {url} is {final_height}; retry later")]
    BehindFromHeight { url: String, from_height: u64, final_height: u64 },
    #[error("finality is withheld ({0}), so the nodes may lack a later outcome; retry later")]
    WithheldFinality(Reason),
    #[error("no new block has become final, so the nodes may lack a later outcome")]
    Unconfirmed,
    #[error("from_height is {from_height}, expected at most {next_height}")]
    FutureFromHeight { from_height: u64, next_height: u64 },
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
            | Self::UncheckedReuse(_)
            | Self::FutureFromHeight { .. } => false,
            Self::Transport { .. }
            | Self::ProxyBusy { .. }
            | Self::Behind { .. }
            | Self::BehindFromHeight { .. }
            | Self::WithheldFinality(_)
            | Self::Unconfirmed => true,
            Self::IncompleteIndex { reason, .. } => *reason == Reason::Syncing,
            Self::Refused { error, .. } => error.retryable,
        }
    }

    /// Returns whether a node or its proxy has asked the client to repeat the request later.
    pub(crate) fn is_busy(&self) -> bool {
        matches!(self, Self::ProxyBusy { .. }) || self.get_code() == Some(ErrorCode::Overloaded)
    }

    /// Returns the URL of the node, if the error is that it lacks history.
    pub(crate) fn find_url_without_history(&self) -> Option<&str> {
        match self {
            Self::IncompleteIndex { url, reason: Reason::HistoryUnavailable } => Some(url),
            Self::Refused { url, error } if error.code == ErrorCode::HistoryUnavailable => Some(url),
            _ => None,
        }
    }

    /// Replaces a node's own error, whose advice to set `from_height` is wrong while another node may have the history.
    pub(crate) fn from_partial_history(url: &str, other_error: Option<&Self>) -> Self {
        let cause = other_error.map(|error| format!(": {error}")).unwrap_or_default();
        let message = format!("the node lacks some of the history; another node may store that history{cause}");
        let retryable = other_error.is_none_or(Self::is_retryable);
        Self::Refused {
            url: url.to_owned(),
            error: ApiError { retryable, ..ApiError::new(ErrorCode::HistoryUnavailable, message) },
        }
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused { error, .. } => Some(error.code),
            _ => None,
        }
    }
}

fn advise_on_index(reason: Reason) -> &'static str {
    match reason {
        Reason::HistoryUnavailable => {
            "no listed node has the account's whole history. Add one that has, or set from_height, which lets a key from below that \
             height pay again"
        }
        _ => "retry later",
    }
}

/// Returns the message of the innermost source of `error`, which names the cause, such as a refused connection.
pub(crate) fn describe_root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}
