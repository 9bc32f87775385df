//! Extractors whose failures are JSON errors that name the cause.

use std::{sync::Arc, time::Duration};

use axum::{
    body::HttpBody,
    extract::{FromRequest, FromRequestParts, Request},
    http::{header::AUTHORIZATION, request::Parts},
};
use futures::TryStreamExt;
use nilvara_api::MAX_WAIT;
use serde::{Deserialize, Deserializer, de::DeserializeOwned};
use tokio::time::timeout;

use crate::{
    context::Context,
    error::{ErrorCode, ErrorResponse, Result, create_malformed_error},
    server::Connection,
    tokens::Token,
};

const MAX_BODY_BYTES: usize = 1 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(15);

/// The request's bearer token.
pub struct Caller(pub Arc<Token>);

impl FromRequestParts<Arc<Context>> for Caller {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> Result<Self> {
        let credentials = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let token = credentials
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .and_then(|(_, secret)| context.tokens.find_token(secret.trim_start()))
            .ok_or_else(|| {
                ErrorCode::Unauthorized.with_message("expected a valid token in Authorization: Bearer TOKEN")
            })?;
        parts.extensions.get::<Arc<Connection>>().expect("the server adds it to each request").record_authentication();
        Ok(Self(token))
    }
}

pub struct IdempotencyKey(pub String);

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self> {
        let mut values = parts.headers.get_all("idempotency-key").iter();
        match (values.next(), values.next()) {
            // The header's IETF draft quotes the key. Removing the marks would change the id of a key that has paid with them.
            (Some(value), None) if matches!(value.as_bytes(), [b'"', .., b'"']) => Err(create_malformed_error(
                "the Idempotency-Key is in quotation marks, which would be part of the key; send it without them. If an \
                 earlier release has received it with them, first look that key up, with %22 for each mark",
            )),
            (Some(value), None) => Ok(Self(String::from_utf8_lossy(value.as_bytes()).into())),
            _ => Err(create_malformed_error("expected exactly one Idempotency-Key header")),
        }
    }
}

/// The only parameter in a route's path.
pub struct Path(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Path {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(create_malformed_error)
    }
}

pub struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self> {
        axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0)).map_err(create_malformed_error)
    }
}

/// Ignores the content type, because a browser cannot send the token across origins.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<Context>> for JsonBody<T> {
    type Rejection = ErrorResponse;

    async fn from_request(request: Request, context: &Arc<Context>) -> Result<Self> {
        let body = request.into_body();
        check_body_length(body.size_hint().lower() as usize)?;
        let create_error =
            |cause: &dyn std::fmt::Display| create_malformed_error(format!("invalid JSON body: {cause}"));
        let read_body = async {
            // A body of unknown length takes its permits as it arrives.
            let mut permit = context.body_bytes.acquire_permit(body.size_hint().lower() as usize)?;
            let (mut chunks, mut bytes) = (body.into_data_stream(), Vec::with_capacity(permit.num_permits()));
            while let Some(chunk) = chunks.try_next().await.map_err(|error| create_error(&error))? {
                let length = bytes.len() + chunk.len();
                check_body_length(length)?;
                permit.merge(context.body_bytes.acquire_permit(length.saturating_sub(permit.num_permits()))?);
                bytes.extend_from_slice(&chunk);
            }
            Result::Ok((bytes, permit))
        };
        let Ok(result) = timeout(BODY_TIMEOUT, read_body).await else {
            let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
            return Err(ErrorCode::RequestTimeout.with_message(message));
        };
        let (bytes, _permit) = result?;
        // Tracking the path of each field costs time, so only a failed request does it.
        serde_json::from_slice(&bytes).map(Self).map_err(|error| {
            match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(&bytes)) {
                Ok(_) => create_error(&error),
                Err(error) => create_error(&error),
            }
        })
    }
}

fn check_body_length(length: usize) -> Result<()> {
    if length > MAX_BODY_BYTES {
        let message = format!("the request body has {length} bytes or more, expected at most {MAX_BODY_BYTES}");
        return Err(ErrorCode::RequestTooLarge.with_message(message));
    }
    Ok(())
}

pub fn deserialize_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<Option<Duration>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    text.map(|text| nilvara_types::parse_duration(&text)).transpose().map_err(serde::de::Error::custom)
}

pub fn deserialize_wait<'de, D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Option<Duration>, D::Error> {
    match nilvara_types::deserialize_duration(deserializer)? {
        wait if wait > MAX_WAIT => Err(serde::de::Error::custom(format!("expected at most {MAX_WAIT:?}"))),
        wait => Ok(Some(wait)),
    }
}

pub fn deserialize_max_risk<'de, D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Option<f64>, D::Error> {
    nilvara_api::parse_max_risk(&String::deserialize(deserializer)?).map(Some).map_err(serde::de::Error::custom)
}
