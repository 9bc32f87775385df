//! The routes. Each handler is registered once, for both the router and the OpenAPI schema.

mod accounts;
mod blocks;
pub(crate) mod currencies;
mod finality_proofs;
mod height_rate;
mod heights;
pub(crate) mod instructions;
mod node;
mod payments;
mod proofs;
mod streams;
mod transactions;

use std::{collections::HashSet, sync::Arc};

use axum::{
    Json, Router,
    extract::{MatchedPath, Request, State},
    http::{Method, StatusCode},
    middleware::map_request_with_state,
    routing::get,
};
use nilvara_api::{ErrorCode, Progress};
use utoipa::{
    OpenApi,
    openapi::{RefOr, path::ParameterIn},
};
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
        .routes(routes!(payments::get_payments))
        .routes(routes!(payments::get_payment))
        .routes(routes!(payments::find_payment_by_key))
        .routes(routes!(payments::get_references))
        .routes(routes!(instructions::get_instructions))
        .routes(routes!(instructions::offer_settlement_set))
        .routes(routes!(heights::find_height))
        .routes(routes!(currencies::get_supply))
        .routes(routes!(currencies::get_prices))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::get_block_transactions))
        .routes(routes!(blocks::get_block_bytes))
        .routes(routes!(height_rate::get_height_rate))
        .routes(routes!(streams::stream_events))
        .routes(routes!(streams::stream_final_blocks))
        .routes(routes!(proofs::get_transaction_proof))
        .routes(routes!(proofs::get_epoch_proof))
        .routes(routes!(proofs::get_state_proof))
        .routes(routes!(proofs::get_checkpoint))
        .routes(routes!(finality_proofs::get_finality_proof))
        .routes(routes!(finality_proofs::submit_finality_proof))
        .split_for_parts();
    schema.info.license = None;
    describe_responses(&mut schema);
    router
        .route_layer(map_request_with_state(Arc::new(list_paths_without_query(&schema)), check_empty_query))
        .route_layer(map_request_with_state(context.clone(), finality_proofs::check_confirmed_history))
        .route("/openapi.json", get(Json(Arc::new(schema))))
        .merge(dashboard::build_router())
        .fallback(async || HttpError::new(ErrorCode::NotFound, "no such route; /openapi.json lists the routes"))
        .method_not_allowed_fallback(async |method: Method| {
            HttpError::new(ErrorCode::MethodNotAllowed, format!("this route does not accept {method}"))
        })
        .with_state(context)
}

/// Omits `/metrics`, to which scrapers add parameters.
fn list_paths_without_query(schema: &utoipa::openapi::OpenApi) -> HashSet<String> {
    let paths = schema.paths.paths.iter().filter(|(path, item)| {
        let mut parameters =
            item.get.iter().chain(&item.post).flat_map(|operation| operation.parameters.iter().flatten());
        path.starts_with("/v1/")
            && !parameters.any(
                |parameter| matches!(parameter, RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query),
            )
    });
    paths.map(|(path, _)| path.clone()).collect()
}

/// The other routes refuse an unknown parameter when they parse their query.
async fn check_empty_query(
    State(paths): State<Arc<HashSet<String>>>,
    path: MatchedPath,
    request: Request,
) -> Result<Request, HttpError> {
    match request.uri().query().filter(|query| !query.is_empty() && paths.contains(path.as_str())) {
        Some(query) => {
            Err(HttpError::from_malformed(format!("this route has no query parameters, but the query is {query}")))
        }
        None => Ok(request),
    }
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
