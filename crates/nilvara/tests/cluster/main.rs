//! Networks of node processes under load.

mod attacker;
mod compaction;
mod devnet;
mod membership;
mod netting;
mod overload;
#[path = "../support/process.rs"]
mod process;
mod recovery;
mod repair;
mod retirement;
mod single_signer;
#[path = "../support/store.rs"]
mod store;

use std::time::{Duration, Instant};

async fn wait_until(condition: &str, timeout: Duration, is_met: impl AsyncFn() -> bool) {
    let started_at = Instant::now();
    while !is_met().await {
        assert!(started_at.elapsed() < timeout, "timeout after {timeout:?}: {condition}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
