//! Errors as HTTP responses.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use nilvara_api::{ApiError, ErrorCode, ErrorResponse};
use nilvara_storage::StorageError;

pub type Result<T> = std::result::Result<T, HttpError>;

#[derive(Clone, Debug)]
pub struct HttpError(pub ApiError);

impl HttpError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError::new(code, message))
    }

    /// For something that a later block may bring. Another node may have it already.
    pub fn from_not_reached(message: impl ToString) -> Self {
        Self(ApiError { retryable: true, ..ApiError::new(ErrorCode::NotFound, message) })
    }

    /// Shortens `cause`, which may quote a large part of the request.
    pub fn from_malformed(cause: impl ToString) -> Self {
        Self::new(ErrorCode::MalformedRequest, format!("{:.400}", cause.to_string()))
    }

    /// Logs `cause` and keeps it out of the response, because it may name the node's files.
    pub fn from_internal(cause: impl std::fmt::Display) -> Self {
        tracing::error!(%cause, "an API request failed");
        Self::new(ErrorCode::Internal, "the node cannot read its data; its log has the cause")
    }
}

impl From<StorageError> for HttpError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Archive(cause) => Self::new(ErrorCode::ArchiveUnavailable, cause),
            StorageError::Archived => Self::new(ErrorCode::ArchiveUnavailable, error),
            _ => Self::from_internal(error),
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        build_error_response(&self.0, ErrorResponse { error: self.0.clone() })
    }
}

pub fn build_error_response(error: &ApiError, body: impl serde::Serialize) -> Response {
    let status = StatusCode::from_u16(error.code.to_http_status()).expect("every error code has a valid HTTP status");
    let mut response = (status, Json(body)).into_response();
    if error.retryable {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    response
}
