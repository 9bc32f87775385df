//! Readiness and metrics.

use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};

use super::SharedContext;
use crate::{
    error::{ErrorCode, ErrorResponse, Result},
    extract::Caller,
    tokens::Scope,
};

/// Whether the gateway reaches a node whose finality advances, none has halted, and its keys can sign. Needs no token.
#[utoipa::path(
    get,
    path = "/ready",
    security(()),
    responses((status = OK, description = "Ready"), (status = "default", description = "Not ready", body = ErrorResponse))
)]
pub async fn check_readiness(State(context): SharedContext) -> Result<()> {
    if context.metrics.ready_nodes.get() == 0 {
        return Err(ErrorCode::Unavailable.with_message("the gateway reaches no node whose finality advances"));
    }
    context.client().check_known_halts(u64::MAX)?;
    if context.has_failed_key() {
        return Err(ErrorCode::Unavailable.with_message("the gateway's key or fee payer cannot sign"));
    }
    Ok(())
}

/// Prometheus metrics. Scope: `metrics`.
#[utoipa::path(
    get,
    path = "/metrics",
    responses(
        (status = OK, description = "OpenMetrics text", body = String),
        (status = "default", description = "Error", body = ErrorResponse),
    )
)]
pub async fn get_metrics(State(context): SharedContext, Caller(token): Caller) -> Result<impl IntoResponse> {
    token.check_scope(&[Scope::Metrics])?;
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], context.metrics.encode_text()))
}
