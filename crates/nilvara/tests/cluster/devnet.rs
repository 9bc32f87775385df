//! Drives `devnet`, `load` and `fault` as a script would.

use std::{fs, path::Path, process::Command, time::Duration};

use nilvara_client::NodeClient;
use nilvara_testbed::{AccountSet, Manifest};
use serde_json::{Value, json};
use tokio::process::Child;

use crate::{process::build_command, wait_until};

const ACCOUNTS: &str = "account_index,broker_index,asset,balance
0,0,USD,1000
1,1,USD,500
2,2,EUR,300
";
const TRANSFERS: &str = "time_ms,sender_index,recipient_index,asset,amount,reference,kind
0,0,1,USD,100,a,normal
100,1,2,USD,40,b.0,conflict_pair
100,1,2,USD,40,b.1,conflict_pair
200,2,0,EUR,301,c,overdraft
300,2,0,EUR,7,d,normal
400,0,1,USD,100,a,retry_same
";
const TIMEOUT: Duration = Duration::from_secs(120);

async fn run_json_command(directory: &Path, arguments: &str) -> Value {
    let output = build_command(directory, arguments).arg("--json").output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

async fn spawn_devnet(directory: &Path) -> (Child, Vec<u32>) {
    let previous = Manifest::read(directory).ok();
    let arguments = "devnet --nodes 4 --data-directory . --accounts accounts.csv";
    let process = build_command(directory, arguments).spawn().unwrap();
    let has_started = async || Manifest::read(directory).is_ok_and(|manifest| Some(manifest) != previous);
    wait_until("a new manifest", TIMEOUT, has_started).await;
    (process, Manifest::read(directory).unwrap().nodes.iter().map(|node| node.pid.unwrap()).collect())
}

fn send_signal(signal: &str, pid: u32) -> bool {
    Command::new("sh").args(["-c", &format!("kill -{signal} {pid}")]).output().unwrap().status.success()
}

fn get_counts(report: &Value) -> [u64; 4] {
    ["submitted_count", "final_count", "rejected_count", "pending_count"].map(|name| report[name].as_u64().unwrap())
}

/// Returns the number of final transactions in each final block, from height 1.
async fn count_final_transactions(client: &NodeClient) -> Vec<usize> {
    let mut counts = Vec::new();
    for height in 1..=client.get_status().await.unwrap().final_height {
        let block = client.get_executed_block(height).await.unwrap();
        let indexes = (0..).take(block.payload.len());
        counts.push(indexes.filter(|&index| block.rejections.find_reason(index).is_none()).count());
    }
    counts
}

#[tokio::test]
async fn workload_settles_only_while_connected_and_survives_a_restart() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    fs::write(directory.join("accounts.csv"), ACCOUNTS).unwrap();
    fs::write(directory.join("transfers.csv"), TRANSFERS).unwrap();
    let (mut devnet, pids) = spawn_devnet(directory).await;

    let report = run_json_command(directory, "load --devnet . --transfers transfers.csv").await;
    assert_eq!(get_counts(&report), [5, 3, 2, 0]);
    assert_eq!(report["rejection_reasons"], json!({"conflict": 1, "insufficient_funds": 1}));
    assert!(report["latency_p99_seconds"].is_f64() && report["max_risk"].as_f64().unwrap() <= 1e-4, "{report}");

    assert!(send_signal("STOP", pids[0]) && send_signal("TERM", devnet.id().unwrap()));
    assert!(devnet.wait().await.unwrap().success());
    assert!(pids.iter().all(|&pid| !send_signal("0", pid)), "a node outlived the devnet");

    let (_devnet, _) = spawn_devnet(directory).await;
    run_json_command(directory, "fault --devnet . partition 0-1 2-3").await;
    let report = run_json_command(directory, "load --devnet . --transfers transfers.csv --timeout 20s").await;
    assert_eq!((get_counts(&report), &report["latency_p50_seconds"]), ([5, 0, 0, 5], &Value::Null));

    run_json_command(directory, "fault --devnet . heal").await;
    let report = run_json_command(directory, "load --devnet . --transfers transfers.csv --history history.jsonl").await;
    assert_eq!(get_counts(&report), [5, 3, 2, 0]);

    let history = fs::read_to_string(directory.join("history.jsonl")).unwrap();
    let records: Vec<Value> = history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let blocks = records.iter().filter(|record| record["type"] == "block");
    let outcomes = blocks.map(|block| block["transactions"].as_array().unwrap().iter());
    let recorded_counts =
        Vec::from_iter(outcomes.map(|block| block.filter(|entry| entry["status"] == "final").count()));
    // All three runs settle, without a resend of the second. Each has its own lanes, so the third can overtake the second.
    for node in Manifest::read(directory).unwrap().nodes {
        let client = NodeClient::new(&node.api_url).unwrap();
        wait_until("the transfers from the partition are final", TIMEOUT, async || {
            let counts = count_final_transactions(&client).await;
            counts.len() >= recorded_counts.len() && counts.iter().sum::<usize>() >= 9
        })
        .await;
        let counts = count_final_transactions(&client).await;
        assert_eq!((counts.iter().sum::<usize>(), &counts[..recorded_counts.len()]), (9, &recorded_counts[..]));
    }
    let address = AccountSet::read(directory).unwrap().accounts[0].address.to_string();
    assert!(records.iter().any(|record| record["type"] == "balance" && record["address"] == address));
    assert_eq!(get_counts(&records.last().unwrap()["report"]), [5, 3, 2, 0]);
}
