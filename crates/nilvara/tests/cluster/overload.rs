//! A load far above capacity is refused with a retryable error, and all of it settles after retries.

use std::time::Duration;

use nilvara_testbed::{DevnetOptions, LoadOptions, run_load};

use crate::process::start_devnet;

#[tokio::test(flavor = "multi_thread")]
async fn overload_is_refused_as_retryable_and_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    // The mempool and a block hold about 300 transfers each.
    let options = DevnetOptions {
        parameter_overrides: vec!["max_payload_bytes=60000".parse().unwrap()],
        config_overrides: vec!["ledger.max_mempool_bytes=260000".parse().unwrap()],
        ..DevnetOptions::new(directory.path(), 4)
    };
    let _devnet = start_devnet(&options).await;
    let load = LoadOptions::new(directory.path(), 2_500.0, Duration::from_secs(1));
    let report = run_load(&load, std::future::pending()).await.unwrap();
    assert_eq!(report.refusals.keys().collect::<Vec<_>>(), ["overloaded"]);
    assert_eq!((report.submitted_count, report.final_count, report.conflicting_block_count), (2_500, 2_500, 0));
}
