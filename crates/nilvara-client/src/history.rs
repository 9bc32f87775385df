//! Reads the history of an account or a lane completely, or fails.

use std::{ops::Range, time::Duration};

use nilvara_api::{Cursor, Event, HistoryQuery, LaneQuery, MAX_BATCH_LENGTH};
use nilvara_types::PublicKey;
use tokio::time::{Instant, sleep};

use crate::{Client, NodeClient, RequestError};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// Passes every event from `cursor` through `to_height` to `visit_event`, oldest first. A node whose final height
    /// is below `to_height` counts as failed.
    pub async fn scan_history<E: From<RequestError>>(
        &self,
        address: &PublicKey,
        cursor: Cursor,
        to_height: u64,
        mut visit_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut cursor = cursor.max(Cursor::from_height(1));
        while cursor.height <= to_height {
            let query =
                HistoryQuery { cursor: Some(cursor), to_height: Some(to_height), limit: Some(MAX_BATCH_LENGTH) };
            let read_page = |node: NodeClient| async move {
                let page = node.get_history(address, query).await?;
                if page.next_cursor <= cursor {
                    return Err(node.create_transport_error(format!("its final height is below {to_height}")));
                }
                Ok(page)
            };
            let page = self.call_with_retries(read_page).await?;
            page.events.into_iter().try_for_each(&mut visit_event)?;
            cursor = page.next_cursor;
        }
        Ok(())
    }

    /// Passes the event of each of the final `sequences` of `lane` to `visit_event`, newest first, and stops at the
    /// first below `from_height`. The cost does not depend on the account's other transactions.
    pub async fn scan_lane(
        &self,
        address: &PublicKey,
        lane: u16,
        mut sequences: Range<u64>,
        from_height: u64,
        mut visit_event: impl FnMut(Event),
    ) -> Result<(), RequestError> {
        while !sequences.is_empty() {
            let query = LaneQuery { from_sequence: sequences.start, before_sequence: sequences.end, from_height };
            let read_page = |node: NodeClient| async move {
                let page = node.get_lane_history(address, lane, query).await?;
                let mut remaining = query.from_sequence..query.before_sequence;
                let is_consecutive = page.events.iter().all(|event| remaining.next_back() == Some(event.sequence));
                let is_complete =
                    if page.has_more { !page.events.is_empty() } else { remaining.is_empty() || from_height > 1 };
                if !(is_consecutive && is_complete) {
                    return Err(node.create_transport_error(format!("its history of lane {lane} is incomplete")));
                }
                Ok((page.events, if page.has_more { remaining } else { 0..0 }))
            };
            let (events, remaining) = self.call_with_retries(read_page).await?;
            events.into_iter().for_each(&mut visit_event);
            sequences = remaining;
        }
        Ok(())
    }

    /// Repeats [`Self::call_any_node`] for up to the failover timeout.
    async fn call_with_retries<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        call: impl Fn(NodeClient) -> F,
    ) -> Result<T, RequestError> {
        let start_time = Instant::now();
        loop {
            match self.call_any_node(&call).await {
                Err(error) if error.is_retryable() && start_time.elapsed() < self.failover_timeout => {}
                result => return result,
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
