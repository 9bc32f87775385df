//! The routes. Each handler is registered once, for both the router and the OpenAPI schema.

mod account;
mod instructions;
mod monitoring;
mod payments;
mod trades;

use std::sync::Arc;

use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{Method, header::CONTENT_TYPE},
    routing::get,
};
use serde::Deserialize;
use utoipa::{
    OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{context::Context, error::ErrorCode, webhooks::WebhookMessage};

type SharedContext = State<Arc<Context>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyQuery {}

#[derive(OpenApi)]
#[openapi(
    info(title = "Nilvara gateway", description = "Amounts are decimal strings of minor units."),
    components(schemas(WebhookMessage)),
    security(("token" = []))
)]
struct Schema;

pub fn build_router(context: Arc<Context>) -> Router {
    let (router, mut schema) = OpenApiRouter::with_openapi(Schema::openapi())
        .routes(routes!(payments::create_payment))
        .routes(routes!(payments::create_payments))
        .routes(routes!(payments::get_payment))
        .routes(routes!(payments::cancel_payment))
        .routes(routes!(instructions::list_instructions))
        .routes(routes!(instructions::create_decision))
        .routes(routes!(trades::create_offer))
        .routes(routes!(trades::accept_offer))
        .routes(routes!(account::get_balances))
        .routes(routes!(account::list_events))
        .routes(routes!(monitoring::check_readiness))
        .routes(routes!(monitoring::get_metrics))
        .split_for_parts();
    schema.info.license = None;
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    schema.components.get_or_insert_default().add_security_scheme("token", scheme);
    let schema_json = Bytes::from(schema.to_json().expect("the schema has a JSON form"));
    router
        .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], schema_json)))
        .fallback(async || ErrorCode::UnknownRoute.with_message("no such route; /openapi.json lists the routes"))
        .method_not_allowed_fallback(async |method: Method| {
            ErrorCode::MethodNotAllowed.with_message(format!("this route does not accept {method}"))
        })
        .with_state(context)
}
