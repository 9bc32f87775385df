//! Errors of single HTTP requests.

use std::error::Error;

use nilvara_api::{ApiError, ErrorCode};

/// A failed request. For a submission, no variant implies that the transaction will not settle.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("invalid node URL {url:?}: {cause}")]
    InvalidUrl { url: String, cause: String },
    /// No complete, well-formed response arrived. The node may have processed the request.
    #[error("no valid response from {url}: {cause}")]
    Transport { url: String, cause: String },
    #[error("{url} refused the request: {error}")]
    Refused { url: String, error: ApiError },
}

impl RequestError {
    /// Returns whether the same request to the same node can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::InvalidUrl { .. } => false,
            Self::Transport { .. } => true,
            Self::Refused { error, .. } => error.retryable,
        }
    }

    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused { error, .. } => Some(error.code),
            _ => None,
        }
    }
}

/// Returns the message of the innermost source of `error`, which names the cause, such as a refused connection.
pub(crate) fn describe_root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), describe_root_cause)
}
