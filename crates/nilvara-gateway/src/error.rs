//! Errors as HTTP responses.

use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use nilvara_client::RequestError;
use serde::Serialize;
use utoipa::ToSchema;

pub type Result<T> = std::result::Result<T, ErrorResponse>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    MalformedRequest,
    InvalidCursor,
    Unauthorized,
    Forbidden,
    NotFound,
    UnknownRoute,
    MethodNotAllowed,
    RequestTimeout,
    KeyReuse,
    KeyInUse,
    KeyClosed,
    PaidRow,
    NotCancellable,
    HistoryUnavailable,
    RequestTooLarge,
    Overloaded,
    Unavailable,
}

impl ErrorCode {
    fn to_http_status(self) -> StatusCode {
        match self {
            Self::MalformedRequest | Self::InvalidCursor => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound | Self::UnknownRoute => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::KeyReuse | Self::KeyInUse | Self::KeyClosed | Self::PaidRow | Self::NotCancellable => {
                StatusCode::CONFLICT
            }
            Self::HistoryUnavailable => StatusCode::GONE,
            Self::RequestTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    /// Shortens `message`, which may quote a large part of the request.
    pub fn with_message(self, message: impl ToString) -> ErrorResponse {
        let retryable = matches!(self, Self::RequestTimeout | Self::KeyInUse | Self::Overloaded | Self::Unavailable);
        ErrorResponse { error: ErrorDetail { code: self, message: format!("{:.400}", message.to_string()), retryable } }
    }
}

/// The body of every response with a status of 400 or above. It is no outcome: an earlier request with the key may settle.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorDetail,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ErrorDetail {
    pub code: ErrorCode,
    pub message: String,
    /// Whether to repeat the request unchanged.
    pub retryable: bool,
}

pub fn create_malformed_error(cause: impl ToString) -> ErrorResponse {
    ErrorCode::MalformedRequest.with_message(cause)
}

impl From<RequestError> for ErrorResponse {
    fn from(error: RequestError) -> Self {
        let code = match error.get_code().filter(|_| !error.is_retryable()) {
            Some(nilvara_api::ErrorCode::InvalidCursor) => ErrorCode::InvalidCursor,
            Some(nilvara_api::ErrorCode::HistoryUnavailable) => ErrorCode::HistoryUnavailable,
            Some(nilvara_api::ErrorCode::MalformedRequest) => ErrorCode::MalformedRequest,
            _ => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let mut response = (self.error.code.to_http_status(), Json(&self)).into_response();
        if self.error.retryable {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if self.error.code == ErrorCode::Unauthorized {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
