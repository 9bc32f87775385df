//! Finds the final height at a given time, for statements by date.

use axum::{Json, extract::State};
use nilvara_api::{ErrorResponse, HeightQuery, HeightView};

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    error::Result,
    extract::Query,
};

/// No rule makes timestamps ascend, and one outlier would mislead a bisection by any distance. So the search compares
/// the median over this many blocks on each side, which is the block's own timestamp wherever they do ascend.
const MEDIAN_RADIUS: u64 = 2;

/// The last final block before a time.
#[utoipa::path(get, path = "/v1/heights", params(HeightQuery), responses(
    (status = OK, body = HeightView),
    (status = "default", body = ErrorResponse),
))]
pub async fn find_height(State(context): SharedContext, Query(query): Query<HeightQuery>) -> Result<Json<HeightView>> {
    let final_height = context.get_final_height();
    let search_heights = move |context: &Context| search_heights(context, final_height, query.before_timestamp_ms);
    let height = context.run_blocking(Pool::Scans, search_heights).await?;
    let is_closed = height < final_height;
    if is_closed { context.check_not_withdrawn(height + 1) } else { context.check_current() }?;
    Ok(Json(HeightView { height, is_closed, freshness: context.read_freshness(final_height).await? }))
}

fn search_heights(context: &Context, final_height: u64, timestamp_ms: u64) -> Result<u64> {
    let first_height = context.backend.store().get_first_contiguous_height();
    let mut heights = first_height..final_height + 1;
    while !heights.is_empty() {
        let height = heights.start.midpoint(heights.end);
        let radius = MEDIAN_RADIUS.min(height - first_height).min(final_height - height);
        let timestamps = (height - radius..=height + radius).map(|height| context.read_timestamp_ms(height));
        let mut timestamps = timestamps.collect::<Result<Vec<_>>>()?;
        if *timestamps.select_nth_unstable(radius as usize).1 < timestamp_ms {
            heights.start = height + 1;
        } else {
            heights.end = height;
        }
    }
    if heights.start == first_height && first_height > 1 {
        return Err(context.create_history_error(&format!("the blocks before timestamp {timestamp_ms}")));
    }
    Ok(heights.start - 1)
}
