//! Applies the [`LastFinalBlock`] at a cost that does not grow with the number of concurrent calls.

use std::{collections::HashMap, sync::Arc, time::Duration};

use nilvara_api::ErrorCode;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Error, LastFinalBlock, NodeClient, RequestError};

/// A node needs longer than this to restart from an old disk and answer again.
const CHECK_VALIDITY: Duration = Duration::from_secs(1);
/// A client that has reported no outcome for this long may exit after the next one.
const IDLE_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct RollbackCheck {
    last_block: LastFinalBlock,
    /// When each node, by URL, last had the block.
    check_times: Mutex<HashMap<String, Instant>>,
    /// The highest height passed to `remember_block`, and when.
    last_update: Mutex<Option<(u64, Instant)>>,
}

impl RollbackCheck {
    pub fn new(last_block: LastFinalBlock) -> Self {
        Self { last_block, ..Self::default() }
    }

    /// Fails if `node` lacks the last final block.
    pub async fn check_node(&self, node: &NodeClient) -> Result<(), RequestError> {
        if self.check_times.lock().get(node.url()).is_none_or(|time| time.elapsed() > CHECK_VALIDITY) {
            self.last_block.check_node(node).await?;
            self.check_times.lock().insert(node.url().to_owned(), Instant::now());
        }
        Ok(())
    }

    /// Call this before reporting outcomes up to `height` from `node`. A busy client stores the block in the background, because
    /// that takes two requests. Fails only if the node lacks an earlier final block.
    pub async fn remember_block(self: &Arc<Self>, node: NodeClient, height: u64) -> Result<(), RequestError> {
        let previous_update = {
            let mut last_update = self.last_update.lock();
            if last_update.is_some_and(|(last_height, _)| last_height >= height) {
                return Ok(());
            }
            last_update.replace((height, Instant::now()))
        };
        // Other nodes were checked against an earlier block.
        self.check_times.lock().retain(|url, _| url == node.url());
        let check = self.clone();
        let update = tokio::spawn(async move { check.last_block.advance(&node, height).await });
        if previous_update.is_none_or(|(_, time)| time.elapsed() > IDLE_DURATION)
            && let Ok(Err(Error::Request(error))) = update.await
            && matches!(error.get_code(), Some(ErrorCode::Halted | ErrorCode::Syncing))
        {
            self.check_times.lock().clear();
            return Err(error);
        }
        Ok(())
    }
}
