//! Restarts a retired node once the blocks from its peers change what its start has decided.

use std::{fmt, time::Duration};

use nilvara_storage::Store;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The error of [`run_node`](crate::run_node) after which the process must be started again.
#[derive(Debug)]
pub struct RestartRequest(&'static str);

impl fmt::Display for RestartRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the node restarts, because {}", self.0)
    }
}

impl std::error::Error for RestartRequest {}

/// Returns `None` at once if no block can require a restart.
pub fn wait_for_restart(store: &Store) -> impl Future<Output = Option<RestartRequest>> + use<> {
    let (reader, inferred) = (store.create_reader(), store.get_inferred_retirement().cloned());
    let mut stored_height = reader.get_stored_height();
    let missing_height = store.get_retirement_height().filter(|height| *height > stored_height);
    async move {
        if inferred.is_none() && missing_height.is_none() {
            return None;
        }
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let previous_height = std::mem::replace(&mut stored_height, reader.get_stored_height());
            if stored_height == previous_height {
                continue;
            }
            if missing_height.is_some_and(|height| height <= stored_height) {
                return Some(RestartRequest("it has fetched the blocks that it had reported final before its restore"));
            }
            if inferred.as_ref().is_some_and(|inferred| reader.refutes_retirement(inferred)) {
                return Some(RestartRequest("a committed block shows that the key has not retired"));
            }
        }
    }
}
