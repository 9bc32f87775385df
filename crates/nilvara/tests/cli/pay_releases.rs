//! `pay` continues the files that released builds have paid, cancelled or left open. `create_pay_fixture.sh` in
//! `tests/releases` creates the archives.

use std::{fs, path::Path, time::Duration};

use nilvara_testbed::DevnetOptions;

use crate::{process::start_devnet, releases::extract_originals, run_command};

const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

async fn check_files(directory: &Path) {
    let _devnet =
        start_devnet(&DevnetOptions { account_count: 4, ..DevnetOptions::new(directory.join("devnet"), 4) }).await;
    let run = async |arguments: &str, key_index: u8| {
        run_command(directory, &format!("{arguments} --key devnet/account-keys/{key_index}.key --devnet devnet")).await
    };
    let count_payments = async |recipient_index| {
        let statement = run("statement", recipient_index).await;
        assert_eq!(statement.exit_code, 0, "{}", statement.stderr);
        statement.stdout.matches(r#""incoming","final""#).count()
    };
    let count_rows = |name| fs::read_to_string(directory.join(name)).unwrap().lines().count() - 1;
    // Look-ups start with the first final block of this build.
    while run("pay open.csv --dry-run", 0).await.stderr.contains("syncing") {
        tokio::time::sleep(POLL_INTERVAL).await;
    }

    let summary = run("pay paid.csv --json", 0).await.parse_json(0);
    assert_eq!(summary["already_paid_count"], count_rows("paid.csv"));
    let paid_file = fs::read_to_string(directory.join("paid.csv")).unwrap();
    if let Some((recipient, _)) =
        paid_file.lines().find(|line| line.ends_with(",order-2")).and_then(|line| line.split_once(','))
    {
        let transfer = format!("transfer --to {recipient} --amount 1 --asset USD --idempotency-key");
        assert_eq!(
            run(&format!("{transfer} order-1 --reference keyed --json"), 0).await.parse_json(0)["is_repeated"],
            true
        );
        // The row has the reference `="008"`.
        run(&format!("{transfer} order-2 --reference 8"), 0).await.assert_failure("belongs to a different payment");
    }
    assert_eq!(count_payments(1).await, count_rows("paid.csv"));

    assert!(run("pay open.csv --json", 0).await.parse_json(0)["already_paid_count"].as_u64() >= Some(20));
    assert_eq!(run("pay open.csv --json", 0).await.parse_json(0)["already_paid_count"], count_rows("open.csv"));

    if directory.join("cancelled.csv").exists() {
        let output = run("pay cancelled.csv", 0).await;
        assert_eq!(
            (output.exit_code, output.stderr.matches("--ignore-cancellations").count()),
            (1, 2),
            "{}",
            output.stderr
        );
        assert_eq!(count_payments(2).await, 0);
        assert_eq!(run("pay cancelled.csv --ignore-cancellations --json", 0).await.parse_json(0)["paid_count"], 2);
    }
    assert_eq!(count_payments(3).await, count_rows("open.csv"));
}

async fn check_release(release: &str) {
    let directory = extract_originals(&format!("{release}-pay")).await;
    tokio::time::timeout(TEST_TIMEOUT, check_files(directory.path())).await.unwrap();
}

#[tokio::test]
async fn files_of_release_9b2e6f3_pay_nothing_again() {
    check_release("9b2e6f3").await;
}

#[tokio::test]
async fn files_of_release_c5a38ba_pay_nothing_again() {
    check_release("c5a38ba").await;
}

#[tokio::test]
async fn files_of_release_9d47542_pay_nothing_again() {
    check_release("9d47542").await;
}
