//! The page at `/`.

use axum::{Router, response::Html, routing::get};

pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Router::new().route("/", get(Html(include_str!("../dashboard/index.html"))))
}
