//! What clients see of a recovery. The fault suite covers the nodes.

use std::{path::Path, time::Duration};

use nilvara_config::NodeConfig;
use nilvara_testbed::{AccountSet, DevnetOptions};
use nilvara_types::Hash;
use serde_json::Value;

use crate::{
    process::{build_command, start_devnet},
    wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(90);

/// Returns the JSON result, or the error message.
async fn run_command(directory: &Path, arguments: &str) -> Result<Value, String> {
    let output = build_command(directory, arguments).arg("--json").output().await.unwrap();
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_below_its_checkpoint_abandons_a_recovery_durably() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(&DevnetOptions::new(directory.path(), 1)).await;
    let (hash, config_file) = (Hash([7; 32]), devnet.manifest().nodes[0].config_file.clone());
    let mut config = NodeConfig::read(&config_file).unwrap();
    config.consensus.checkpoint = Some(Hash([1; 32]));
    config.write(&config_file).unwrap();
    for command in [format!("begin --abandon {hash}"), "status".into()] {
        devnet.kill_node(0).unwrap();
        devnet.restart_node(0).await.unwrap();
        run_command(directory.path(), &format!("recovery {command} --config nodes/0/node.toml")).await.unwrap();
        let status = run_command(directory.path(), "recovery status --config nodes/0/node.toml").await.unwrap();
        assert_eq!(status["abandoned_recovery_hashes"], serde_json::json!([hash]));
    }
    run_command(directory.path(), "recovery abort --config nodes/0/node.toml").await.unwrap();
    let status = run_command(directory.path(), "recovery status --config nodes/0/node.toml").await.unwrap();
    assert_eq!(status["abandoned_recovery_hashes"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pending_payment_settles_and_its_receipt_needs_the_confirmation() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = DevnetOptions::new(directory.path(), 4);
    options.parameter_overrides = vec!["epoch_length=20".parse().unwrap()];
    let mut devnet = start_devnet(&options).await;
    let run = async |arguments: String| run_command(directory.path(), &arguments).await;
    let (client, recipient) =
        (devnet.create_client(0).unwrap(), AccountSet::read(directory.path()).unwrap().accounts[1].address);
    let node = format!("--node {}", client.url());
    let transfer = format!("transfer --key account-keys/0.key --to {recipient} --amount 1 --asset USD {node}");
    let first = run(format!("{transfer} --idempotency-key first")).await.unwrap();
    assert_eq!(first["assumptions"].as_object().unwrap().get("is_after_confirmed_recovery"), None);

    [2, 3].into_iter().for_each(|index| devnet.kill_node(index).unwrap());
    let configs = [0, 1].map(|index| format!("--config nodes/{index}/node.toml"));
    let error = run("recovery begin --config nodes/2/node.toml".into()).await.unwrap_err();
    assert!(error.contains("no node with this key_file answers"), "{error}");
    let has_field = async |name: &str, text: &str| {
        let output = build_command(directory.path(), &format!("status {node}")).output().await.unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        stdout.lines().any(|line| line.strip_prefix(name).is_some_and(|value| value.trim().starts_with(text)))
    };
    wait_until("the status of a ready signer", TIMEOUT, async || has_field("Signing:", "ready").await).await;
    assert!(has_field("Vote bound:", "reduced").await);
    for config in &configs {
        run(format!("recovery begin {config}")).await.unwrap();
    }
    wait_until("the status of a stopped signer", TIMEOUT, async || has_field("Signing:", "no").await).await;
    let pending = run(format!("{transfer} --idempotency-key second --no-wait")).await.unwrap();
    let get_hash = async |config| run(format!("recovery status {config}")).await.unwrap()["proposal_hash"].clone();
    let has_proposal = async || get_hash(&configs[0]).await.is_string() && get_hash(&configs[1]).await.is_string();
    wait_until("a proposal", TIMEOUT, has_proposal).await;
    let hash = get_hash(&configs[0]).await.as_str().unwrap().to_owned();
    let base_height = run(format!("recovery status {}", configs[0])).await.unwrap()["base_height"].as_u64().unwrap();
    for config in &configs {
        run(format!("recovery approve {hash} {config} --confirm-lost-signers")).await.unwrap();
    }
    let find = format!("find --key account-keys/0.key --idempotency-key second {node}");
    let is_final = async || run(find.clone()).await.is_ok_and(|result| result["status"] == "final");
    wait_until("the pending payment is final", TIMEOUT, is_final).await;
    assert_eq!(run(format!("{transfer} --idempotency-key first")).await.unwrap()["position"], first["position"]);

    let end_height = (client.get_status().await.unwrap().final_height + 1).next_multiple_of(20);
    wait_until("the next epoch", TIMEOUT, async || client.get_status().await.unwrap().final_height > end_height).await;
    let status = run(format!("recovery status {}", configs[0])).await.unwrap();
    assert_eq!(status["confirmed_recovery_hashes"], serde_json::json!([hash]));
    let later = run(format!("{transfer} --idempotency-key third")).await.unwrap();
    assert!(
        later["assumptions"]["is_after_confirmed_recovery"] == true && later["risk"].as_f64().unwrap() <= 1e-9,
        "{later}"
    );
    for (name, outcome) in [("pending", &pending), ("later", &later)] {
        let get = format!("receipt get {} --output {name}.json {node}", outcome["id"].as_str().unwrap());
        let verify = format!("receipt verify {name}.json --genesis genesis.json");
        for command in [get, verify] {
            assert!(run(command.clone()).await.unwrap_err().contains(&hash));
            let summary = run(format!("{command} --confirm-recovery {hash}")).await.unwrap();
            assert!(summary["signer_risk"].as_f64().unwrap() <= 1e-9, "{summary}");
        }
    }
    let get_epoch = |outcome: &Value| (outcome["position"]["height"].as_u64().unwrap() - 1) / 20;
    let create_checkpoint = async |name: &str, epoch: u64| {
        run(format!("receipt checkpoint --epoch {epoch} --output {name} --confirm-recovery {hash} {node}"))
            .await
            .unwrap();
        serde_json::from_slice::<Value>(&std::fs::read(directory.path().join(name)).unwrap()).unwrap()
    };
    let recovery_checkpoint = create_checkpoint("recovery.checkpoint", base_height / 20).await;
    assert_eq!(
        recovery_checkpoint["recovery_bases"],
        serde_json::json!([{ "hash": hash, "base_height": base_height }])
    );
    create_checkpoint("later.checkpoint", get_epoch(&later)).await;
    run("receipt verify later.json --checkpoint later.checkpoint".into()).await.unwrap();

    // A starting node's first answer already has the assumptions of its chain, also below its checkpoint.
    let (id, config_file) =
        (later["id"].as_str().unwrap().parse().unwrap(), directory.path().join("nodes/0/node.toml"));
    for checkpoint in [None, Some(Hash([1; 32]))] {
        devnet.kill_node(0).unwrap();
        let mut config = NodeConfig::read(&config_file).unwrap();
        config.consensus.checkpoint = checkpoint;
        config.write(&config_file).unwrap();
        let look_up_payment = async {
            loop {
                match client.get_transaction(&id, Default::default()).await {
                    Ok(status) if status.position.is_some() => break serde_json::to_value(status).unwrap(),
                    _ => tokio::task::yield_now().await,
                }
            }
        };
        let (restarted, outcome) = tokio::join!(devnet.restart_node(0), tokio::time::timeout(TIMEOUT, look_up_payment));
        restarted.unwrap();
        assert_eq!(outcome.unwrap()["assumptions"]["is_after_confirmed_recovery"], true);
    }
}
