//! Extractors whose failures are JSON errors that name the cause.

use std::{fmt::Display, str::FromStr, sync::Arc, time::Duration};

use axum::{
    body::{BodyDataStream, HttpBody},
    extract::{FromRequest, FromRequestParts, Request},
    http::{header, request::Parts},
};
use futures::TryStreamExt;
use nilvara_api::{BINARY_CONTENT_TYPE, ErrorCode, MAX_BATCH_LENGTH, MAX_BODY_BYTES};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{
    context::{Context, MAX_UNCOUNTED_BYTES},
    error::{HttpError, Result},
    limits::{ActivityGuard, Permit},
};

const BODY_TIMEOUT: Duration = Duration::from_secs(15);
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);

/// The parameter at `INDEX` in a route's path.
pub struct Path<T, const INDEX: usize = 0>(pub T);

impl<S: Send + Sync, T: FromStr<Err: Display>, const INDEX: usize> FromRequestParts<S> for Path<T, INDEX> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let parameters = axum::extract::RawPathParams::from_request_parts(parts, state).await;
        let parameters = parameters.map_err(HttpError::from_malformed)?;
        let (name, text) = parameters.iter().nth(INDEX).expect("the route has this path parameter");
        text.parse().map(Self).map_err(|error| HttpError::from_malformed(format!("path parameter {name}: {error}")))
    }
}

pub struct Query<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self> {
        axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0)).map_err(HttpError::from_malformed)
    }
}

/// The `Last-Event-ID` header, which a browser sends when it reconnects a stream.
pub struct LastEventId<T>(pub Option<T>);

impl<S: Send + Sync, T: FromStr<Err: Display>> FromRequestParts<S> for LastEventId<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self> {
        let id = parts.headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()).parse());
        id.transpose().map(Self).map_err(|error| HttpError::from_malformed(format!("Last-Event-ID: {error}")))
    }
}

/// A request body. It counts against the limit on buffered bytes until it is dropped.
pub struct RequestBody {
    pub bytes: Vec<u8>,
    pub is_binary: bool,
    _permit: Option<Permit>,
}

impl RequestBody {
    #[cfg(test)]
    pub fn from_bytes(bytes: Vec<u8>, is_binary: bool) -> Self {
        Self { bytes, is_binary, _permit: None }
    }

    pub fn parse_json<T: DeserializeOwned>(&self) -> Result<T> {
        let create_error = |cause: &dyn Display| HttpError::from_malformed(format!("invalid JSON body: {cause}"));
        if self.bytes.trim_ascii_start().starts_with(b"[") {
            return Err(create_error(&"found an array, expected an object; /openapi.json lists its fields"));
        }
        let mut deserializer = serde_json::Deserializer::from_slice(&self.bytes);
        let value = serde_path_to_error::deserialize(&mut deserializer).map_err(|error| create_error(&error))?;
        deserializer.end().map_err(|error| create_error(&error))?;
        Ok(value)
    }
}

impl FromRequest<Arc<Context>> for RequestBody {
    type Rejection = HttpError;

    async fn from_request(request: Request, context: &Arc<Context>) -> Result<Self> {
        let (parts, body) = request.into_parts();
        let mut chunks = body.into_data_stream();
        let Ok(result) = timeout(BODY_TIMEOUT, read_body(&parts, &mut chunks, context)).await else {
            let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
            return Err(HttpError::new(ErrorCode::RequestTimeout, message));
        };
        // Many clients read the response only after writing the whole body, and would otherwise see a reset.
        if result.is_err() && !parts.headers.contains_key(header::EXPECT) {
            let _ = timeout(DRAIN_TIMEOUT, chunks.try_for_each(|_| async { Ok(()) })).await;
        }
        result
    }
}

async fn read_body(parts: &Parts, chunks: &mut BodyDataStream, context: &Context) -> Result<RequestBody> {
    check_body_length(HttpBody::size_hint(chunks).lower())?;
    // A browser sends neither content type across origins without a CORS preflight, which this server never grants.
    let content_type = parts.headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = content_type.and_then(|text| text.split(';').next()).unwrap_or_default().trim();
    let is_binary = media_type.eq_ignore_ascii_case(BINARY_CONTENT_TYPE);
    if !is_binary && !media_type.eq_ignore_ascii_case("application/json") {
        let message = format!("Content-Type is {media_type:?}, expected application/json or {BINARY_CONTENT_TYPE}");
        return Err(HttpError::new(ErrorCode::UnsupportedMediaType, message));
    }
    let (mut bytes, mut permit) = (Vec::new(), None::<Permit>);
    let _peer_wait = ActivityGuard::begin_peer_wait();
    while let Some(chunk) = chunks.try_next().await.map_err(HttpError::from_malformed)? {
        let length = bytes.len() + chunk.len();
        check_body_length(length as u64)?;
        match &permit {
            Some(permit) => permit.add_amount(chunk.len())?,
            None if length > MAX_UNCOUNTED_BYTES => permit = Some(context.body_bytes.acquire_permit(length)?),
            None => {}
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(RequestBody { bytes, is_binary, _permit: permit })
}

fn check_body_length(byte_count: u64) -> Result<()> {
    if byte_count > MAX_BODY_BYTES as u64 {
        let message = format!("the request body is too large: the limit is {MAX_BODY_BYTES} bytes");
        return Err(HttpError::new(ErrorCode::RequestTooLarge, message));
    }
    Ok(())
}

pub fn check_batch_length(length: usize, unit: &str) -> Result<()> {
    match length {
        0 => Err(HttpError::from_malformed(format!("the request has no {unit}"))),
        1..=MAX_BATCH_LENGTH => Ok(()),
        _ => Err(HttpError::new(
            ErrorCode::RequestTooLarge,
            format!("the request has more than the limit of {MAX_BATCH_LENGTH} {unit}"),
        )),
    }
}
