//! Reads an account's history in order and in bounded memory, with several requests at once.
//!
//! A page names the start of the next one. So the heights are cut into slices of about one page, which are read concurrently.

use std::{collections::VecDeque, ops::RangeInclusive};

use nilvara_api::{Cursor, Event, MAX_BATCH_LENGTH};
use nilvara_client::{Client, RequestError};
use nilvara_types::PublicKey;
use tokio::{sync::mpsc, task::JoinSet};

/// A node reads this many pages of one client at once.
const CONCURRENT_SLICE_COUNT: usize = 3;
/// Per slice.
const MAX_BUFFERED_PAGE_COUNT: usize = 2;
const MAX_SLICE_GROWTH_FACTOR: u64 = 8;

type PageResult = Result<Vec<Event>, RequestError>;

async fn read_slice(client: Client, address: PublicKey, heights: RangeInclusive<u64>, pages: mpsc::Sender<PageResult>) {
    let mut cursor = Cursor::from_height(*heights.start()).with_network(client.network_id());
    while cursor.height <= *heights.end() {
        let result = client.read_history_page(&address, cursor, *heights.end()).await;
        let next_cursor = result.as_ref().ok().map(|page| page.next_cursor);
        match (pages.send(result.map(|page| page.events)).await, next_cursor) {
            (Ok(()), Some(next_cursor)) => cursor = next_cursor,
            _ => return,
        }
    }
}

/// Passes all events at `heights` to `visit_page`, oldest first, or fails.
pub async fn scan_history(
    client: &Client,
    address: PublicKey,
    heights: RangeInclusive<u64>,
    mut visit_page: impl AsyncFnMut(&[Event]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut next_height, last_height) = heights.into_inner();
    let (mut tasks, mut slices, mut slice_length) = (JoinSet::new(), VecDeque::new(), 16_u64);
    loop {
        while slices.len() < CONCURRENT_SLICE_COUNT && next_height <= last_height {
            let heights = next_height..=last_height.min(next_height.saturating_add(slice_length - 1));
            let (sender, receiver) = mpsc::channel(MAX_BUFFERED_PAGE_COUNT);
            slices.push_back((heights.end() - next_height + 1, receiver));
            next_height = heights.end() + 1;
            tasks.spawn(read_slice(client.clone(), address, heights, sender));
        }
        let Some((height_count, mut pages)) = slices.pop_front() else { break };
        let (mut row_count, mut page_count) = (0, 0);
        while let Some(events) = pages.recv().await.transpose()? {
            visit_page(&events).await?;
            row_count += events.iter().map(|event| event.transfers.len().max(1) as u64).sum::<u64>();
            page_count += 1;
        }
        // A page also ends after some blocks or heights, however few events it has.
        let max_length =
            height_count.saturating_mul(if page_count > 1 { 2 } else { MAX_SLICE_GROWTH_FACTOR }) / page_count.max(1);
        slice_length = (height_count.saturating_mul(MAX_BATCH_LENGTH as u64) / row_count.max(1)).min(max_length).max(1);
        std::iter::from_fn(|| tasks.try_join_next()).collect::<Result<(), _>>()?;
    }
    // A task that has panicked also closes its channel.
    while tasks.join_next().await.transpose()?.is_some() {}
    Ok(())
}
