//! Reads an account's complete history up to a given height.

use std::time::Duration;

use nilvara_api::{Cursor, Event, HistoryQuery, MAX_BATCH_LENGTH};
use nilvara_types::PublicKey;
use tokio::time::{Instant, sleep};

use crate::{Client, NodeClient, RequestError};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// Passes every event from `cursor` through `to_height` to `visit_event`, and returns the cursor after them. Never
    /// returns a part: a node whose final height is below `to_height` counts as failed.
    pub async fn scan_history<E: From<RequestError>>(
        &self,
        address: &PublicKey,
        cursor: Cursor,
        to_height: u64,
        mut visit_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<Cursor, E> {
        let (mut cursor, mut progress_time) = (cursor.max(Cursor::from_height(1)), Instant::now());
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
            match self.call_any_node(read_page).await {
                Ok(page) => {
                    page.events.into_iter().try_for_each(&mut visit_event)?;
                    (cursor, progress_time) = (page.next_cursor, Instant::now());
                }
                Err(error) if error.is_retryable() && progress_time.elapsed() < self.failover_timeout => {
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(cursor)
    }
}
