//! Finds the final height at a given time, for statements by date.

use axum::{Json, extract::State};
use nilvara_api::{ErrorResponse, HeightQuery, HeightView};

use super::SharedContext;
use crate::{
    chain_clock::Boundary,
    clock_cache::find_boundary,
    context::{Context, Pool},
    error::Result,
    extract::Query,
};

/// The last final block before a time.
#[utoipa::path(get, path = "/v1/heights", params(HeightQuery), responses(
    (status = OK, body = HeightView),
    (status = "default", body = ErrorResponse),
))]
pub async fn find_height(State(context): SharedContext, Query(query): Query<HeightQuery>) -> Result<Json<HeightView>> {
    let final_height = context.get_final_height();
    let search_heights = move |context: &Context| search_heights(context, final_height, query.before_timestamp_ms);
    let Boundary { height, closing_height } = context.run_blocking(Pool::Scans, search_heights).await?;
    closing_height.map_or_else(|| context.check_current(), |height| context.check_not_withdrawn(height))?;
    let is_closed = closing_height.is_some();
    Ok(Json(HeightView { height, is_closed, freshness: context.read_freshness(final_height).await? }))
}

fn search_heights(context: &Context, final_height: u64, timestamp_ms: u64) -> Result<Boundary> {
    for range in context.backend.store().list_held_ranges() {
        let heights = *range.start()..=final_height.min(*range.end());
        match find_boundary(context, heights, timestamp_ms)? {
            Some(boundary) if boundary.closing_height.is_some() || *range.end() >= final_height => return Ok(boundary),
            _ => {}
        }
    }
    Err(context.create_history_error(&format!("the blocks before timestamp {timestamp_ms}")))
}
