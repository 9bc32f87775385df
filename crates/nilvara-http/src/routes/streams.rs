//! Server-sent streams.
//!
//! A stream is a cursor into the stored history, without a queue. It reads its next page only when the connection has
//! taken the previous one, so a slow reader costs one page of memory and misses nothing.

use std::{convert::Infallible, fmt::Display, io::Write, sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use nilvara_api::{
    BLOCK_MESSAGE, CURSOR_MESSAGE, Cursor, ErrorCode, ErrorResponse, Event, EventsQuery, FAILURE_MESSAGE, FinalBlock,
    FinalBlocksQuery, MAX_FILTER_ACCOUNTS, OUTCOME_MESSAGE, Progress,
};
use nilvara_storage::{BlockSummary, StoreReader};
use serde::Serialize;
use tokio::time::timeout;

use super::SharedContext;
use crate::{
    context::{Context, Pool},
    cursor::validate_cursor,
    error::{HttpError, Result},
    extract::{LastEventId, Query},
    history::{AccountFilter, read_page},
};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEP_ALIVE_COMMENT: &[u8] = b":\n\n";
const PAGE_LENGTH: usize = 256;

/// Server-sent outcomes in the order of the final history.
///
/// An `outcome` message carries an Event. A `cursor` message carries a Progress; one opens the stream. The id of either
/// is a cursor that resumes on any node. A `failure` message carries an ErrorResponse and ends the stream.
#[utoipa::path(get, path = "/v1/events", params(EventsQuery), responses(
    (status = OK, content_type = "text/event-stream", body = Event),
    (status = "default", body = ErrorResponse),
))]
pub async fn stream_events(
    State(context): SharedContext,
    Query(query): Query<EventsQuery>,
    LastEventId(last_cursor): LastEventId<Cursor>,
) -> Result<Response> {
    if query.account.len() > MAX_FILTER_ACCOUNTS {
        let message = format!("account lists {} addresses, the limit is {MAX_FILTER_ACCOUNTS}", query.account.len());
        return Err(HttpError::from_malformed(message));
    }
    open_stream(context, Source::Events(AccountFilter::new(query.account)), last_cursor.or(query.cursor)).await
}

/// Server-sent final blocks, without their transactions.
///
/// A `block` message carries a FinalBlock, and its id is the height.
#[utoipa::path(get, path = "/v1/final-blocks", params(FinalBlocksQuery), responses(
    (status = OK, content_type = "text/event-stream", body = FinalBlock),
    (status = "default", body = ErrorResponse),
))]
pub async fn stream_final_blocks(
    State(context): SharedContext,
    Query(query): Query<FinalBlocksQuery>,
    LastEventId(last_height): LastEventId<u64>,
) -> Result<Response> {
    let from_height = last_height.map(|height| height.saturating_add(1)).or(query.from_height);
    let cursor = from_height.map(|height| Cursor::from_height(height).with_network(&context.network_id));
    open_stream(context, Source::FinalBlocks, cursor).await
}

#[derive(Clone)]
enum Source {
    Events(AccountFilter),
    FinalBlocks,
}

async fn open_stream(context: Arc<Context>, source: Source, cursor: Option<Cursor>) -> Result<Response> {
    // A stream has no field for the node's lag, so a node that may be behind would deliver old outcomes as new ones.
    if cursor.is_none() {
        context.check_advancing()?;
    }
    let cursor = validate_cursor(&context, cursor).await?;
    check_not_retired(&context, cursor)?;
    context.check_not_withdrawn(cursor.height)?;
    let accounts = match &source {
        Source::Events(filter) => filter.accounts.clone(),
        Source::FinalBlocks => Arc::default(),
    };
    context.run_blocking(Pool::PointReads, move |context| context.find_account_range(&accounts, cursor.height)).await?;
    let permit = context.streams.acquire_permit(1)?;
    let mut opening = Vec::new();
    match source {
        Source::Events(_) => write_progress(&mut opening, cursor),
        Source::FinalBlocks => opening.extend(KEEP_ALIVE_COMMENT),
    }
    let shutdown = context.shutdown.clone().cancelled_owned();
    let chunks = stream::unfold(Some(cursor), move |cursor| {
        let (context, source, _permit) = (context.clone(), source.clone(), &permit);
        async move {
            Some(match read_chunk(&context, &source, cursor?).await {
                Ok((chunk, cursor)) => (chunk, Some(cursor)),
                Err(HttpError(error)) => {
                    let mut chunk = Vec::new();
                    write_message(&mut chunk, FAILURE_MESSAGE, None, &ErrorResponse { error });
                    (chunk, None)
                }
            })
        }
    });
    let chunks = stream::iter([opening]).chain(chunks).take_until(shutdown).map(Ok::<_, Infallible>);
    // A proxy must pass on each event at once.
    Ok(([("content-type", "text/event-stream"), ("x-accel-buffering", "no")], Body::from_stream(chunks))
        .into_response())
}

/// Fails if `cursor` follows the last block of a retired node, unless its network has resumed.
fn check_not_retired(context: &Context, cursor: Cursor) -> Result<()> {
    let final_height = context.finality.borrow().height;
    if context.backend.has_retired_key() && cursor.height > final_height && context.get_withheld_reason().is_some() {
        let message = format!(
            "this node has retired, and has no block above height {final_height}; follow the successor network"
        );
        return Err(HttpError::new(ErrorCode::HistoryUnavailable, message));
    }
    Ok(())
}

/// Returns the next messages from `cursor`, or a keep-alive comment, and the cursor after them.
async fn read_chunk(context: &Arc<Context>, source: &Source, cursor: Cursor) -> Result<(Vec<u8>, Cursor)> {
    context.check_not_withdrawn(cursor.height)?;
    check_not_retired(context, cursor)?;
    let mut finality = context.finality.clone();
    let final_height =
        match timeout(KEEP_ALIVE_INTERVAL, finality.wait_for(|state| state.height >= cursor.height)).await {
            Ok(state) => state.map_err(HttpError::from_internal)?.height,
            Err(_) => return Ok((KEEP_ALIVE_COMMENT.to_vec(), cursor)),
        };
    // The stream delivers the blocks below a conflict, and then fails.
    let final_height = final_height.min(context.get_conflict_height().unwrap_or(u64::MAX) - 1);
    context.check_not_withdrawn(cursor.height)?;
    match source {
        Source::Events(filter) => {
            let page = read_page(context, filter, cursor, final_height, Some(PAGE_LENGTH)).await?;
            let mut chunk = Vec::new();
            for event in &page.events {
                write_message(&mut chunk, OUTCOME_MESSAGE, Some(&event.cursor), event);
            }
            if page.events.last().is_none_or(|event| event.cursor != page.next_cursor) {
                write_progress(&mut chunk, page.next_cursor);
            }
            Ok((chunk, page.next_cursor))
        }
        Source::FinalBlocks => {
            let encode_page = move |context: &Context| {
                let last_height = final_height.min(*context.find_held_range(cursor.height)?.end());
                let heights = cursor.height..(last_height + 1).min(cursor.height + PAGE_LENGTH as u64);
                Ok((encode_final_blocks(context, heights.clone())?, Cursor::from_height(heights.end)))
            };
            context.run_blocking(Pool::PointReads, encode_page).await
        }
    }
}

fn encode_final_blocks(context: &Context, heights: std::ops::Range<u64>) -> Result<Vec<u8>> {
    let mut chunk = Vec::new();
    for height in heights {
        let BlockSummary { hash, transaction_count, risk, .. } =
            context.read_final(height, StoreReader::read_summary)?;
        let block = FinalBlock { height, hash, transaction_count, risk: context.compute_risk(height, risk) };
        write_message(&mut chunk, BLOCK_MESSAGE, Some(&height), &block);
    }
    Ok(chunk)
}

fn write_progress(chunk: &mut Vec<u8>, cursor: Cursor) {
    write_message(chunk, CURSOR_MESSAGE, Some(&cursor), &Progress { cursor });
}

/// JSON escapes line breaks, so `data` always fits one line, whatever a payment reference contains.
fn write_message(chunk: &mut Vec<u8>, name: &str, id: Option<&dyn Display>, data: &impl Serialize) {
    let mut write_fields = || {
        if let Some(id) = id {
            writeln!(chunk, "id: {id}")?;
        }
        write!(chunk, "event: {name}\ndata: ")?;
        serde_json::to_writer(&mut *chunk, data)?;
        chunk.write_all(b"\n\n")
    };
    write_fields().expect("encoding into memory cannot fail");
}
