//! The routes. Each handler is registered once, for both the router and the OpenAPI schema.

mod accounts;
mod blocks;
mod currencies;
mod heights;
mod lanes;
mod node;
mod proofs;
mod signing_input;
mod streams;
mod transactions;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::State,
    http::{Method, StatusCode},
    routing::get,
};
use nilvara_api::{ErrorCode, Progress};
use utoipa::{OpenApi, openapi::RefOr};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{context::Context, dashboard, error::HttpError};

type SharedContext = State<Arc<Context>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Nilvara node API", description = "Amounts are decimal strings of minor units."),
    components(schemas(Progress))
)]
struct Schema;

pub fn build_router(context: Arc<Context>) -> Router {
    let (router, mut schema) = OpenApiRouter::with_openapi(Schema::openapi())
        .routes(routes!(node::get_status))
        .routes(routes!(node::check_readiness))
        .routes(routes!(node::get_network))
        .routes(routes!(node::get_consensus))
        .routes(routes!(node::get_metrics))
        .routes(routes!(transactions::submit_transactions))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(transactions::get_transactions))
        .routes(routes!(transactions::get_transaction_content))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_history))
        .routes(routes!(accounts::get_balances))
        .routes(routes!(accounts::get_recent_events))
        .routes(routes!(heights::find_height))
        .routes(routes!(lanes::get_lane_history))
        .routes(routes!(currencies::get_supply))
        .routes(routes!(currencies::get_prices))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::get_block_transactions))
        .routes(routes!(blocks::get_block_bytes))
        .routes(routes!(signing_input::get_lane_head))
        .routes(routes!(signing_input::get_height_rate))
        .routes(routes!(streams::stream_events))
        .routes(routes!(streams::stream_final_blocks))
        .routes(routes!(proofs::get_transaction_proof))
        .routes(routes!(proofs::get_epoch_proof))
        .routes(routes!(proofs::get_checkpoint))
        .split_for_parts();
    schema.info.license = None;
    describe_responses(&mut schema);
    router
        .route("/openapi.json", get(Json(Arc::new(schema))))
        .merge(dashboard::build_router())
        .fallback(async || HttpError::new(ErrorCode::NotFound, "no such route; /openapi.json lists the routes"))
        .method_not_allowed_fallback(async |method: Method| {
            HttpError::new(ErrorCode::MethodNotAllowed, format!("this route does not accept {method}"))
        })
        .with_state(context)
}

/// OpenAPI requires a description of each response.
fn describe_responses(schema: &mut utoipa::openapi::OpenApi) {
    let operations = schema.paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post));
    for (status, response) in operations.flat_map(|operation| &mut operation.responses.responses) {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            let reason = status.parse::<StatusCode>().ok().and_then(|status| status.canonical_reason());
            response.description = reason.unwrap_or("Error").into();
        }
    }
}
