//! The history checker against the ledger, on every kind of operation and payment.

use nilvara_testbed::DevnetOptions;

use crate::{process::start_devnet, run_command};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_with_account_workers_replays() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let devnet =
        start_devnet(&DevnetOptions { account_count: 20, ..DevnetOptions::new(directory.join("devnet"), 2) }).await;
    // Each worker completes one round, however short the duration is.
    let arguments =
        "load --devnet devnet --rate 20 --duration 1s --timeout 5m --account-workers 2 --history history --json";
    assert_eq!(run_command(directory, arguments).await.parse_json(0)["pending_account_operation_count"], 0);
    devnet.stop();
    let report = run_command(directory, "check-history history --json").await.parse_json(0);
    assert_eq!(report["verdict"], "passed");
    let checks = report["checks"].as_array().unwrap();
    for kind in [
        "multiple_signatures",
        "replaced_policies",
        "positive_reserves",
        "positive_supplies",
        "decided_withdrawals",
        "expired_payments",
        "decided_lookups",
        "undecided_lookups",
        "netted_legs",
        "settled_trades",
        "posted_holds",
        "voided_instructions",
        "instructions_of_replaced_keys",
    ] {
        assert!(checks.iter().any(|check| check["evidence"][kind].as_u64() > Some(0)), "no {kind} in {report}");
    }
    let history = std::fs::read_to_string(directory.join("history")).unwrap();
    for reason in ["supply_overflow", "insufficient_reserve", "offer_unauthorized"] {
        assert!(history.contains(reason), "no transaction is rejected with {reason}");
    }
}
