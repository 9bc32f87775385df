//! Keys that an earlier release has retired in favour of a successor network. Their nodes serve the history and never sign.

use std::sync::Arc;

use nilvara_consensus::EngineSetup;
use nilvara_storage::{Recovered, Store};
use nilvara_types::SecretKey;

/// Returns whether the key has retired, and `recovered` has a final block, and every one that its node has reported.
pub fn has_retired_log(store: &Store, recovered: &Recovered) -> bool {
    store.get_retirement_height().is_some_and(|height| height.max(1) <= recovered.final_block.0)
}

/// Lists the keys of `setup` as retired, and replaces them with a random key. A key without weight sends no heartbeat, so peers
/// count the retired keys as absent.
pub fn apply_retirement(mut setup: EngineSetup) -> EngineSetup {
    tracing::warn!("the key has retired from this network; the node serves its history and signs no block");
    let keyring = std::mem::replace(&mut setup.keyring, Arc::new(SecretKey::generate()));
    let keyrings = setup.previous_keyring.take().into_iter().chain([keyring]);
    setup.options.retired_keys = keyrings.map(|keyring| keyring.public_key()).collect();
    setup
}
