//! Runs `nilvara attacker` as a process.

use std::{fs, path::Path, process::Command, time::Duration};

use nilvara_api::Reason;
use nilvara_config::{NodeConfig, read_genesis, write_genesis};
use nilvara_testbed::{Devnet, DevnetOptions, Fault, LoadOptions, Manifest, NodeSet, run_load};
use nilvara_types::{Genesis, NATIVE_ASSET, OpeningBalance, SecretKey};

use crate::{
    process::{BINARY, start_devnet},
    wait_until,
};

const TIMEOUT: Duration = Duration::from_secs(300);
const EPOCH_LENGTH: u64 = 6;
/// The attacker leads one block in four, and one load lasts for about ten blocks.
const MAX_LOAD_COUNT: usize = 12;

#[tokio::test(flavor = "multi_thread")]
async fn attacker_double_spends_without_effect_in_a_devnet_and_refuses_another_network() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = DevnetOptions::new(directory.path(), 4);
    (options.attacker_share, options.attack) = (Some(0.25), Some("private-fork".parse().unwrap()));
    options.attacker_key_count = 20;
    let devnet = start_devnet(&options).await;
    let attacker = Manifest::read(directory.path()).unwrap().nodes.pop().unwrap();
    let has_released = || fs::read_to_string(&attacker.log_file).unwrap().contains("released_double_spends");
    let load_options = LoadOptions::new(directory.path(), 20.0, Duration::from_secs(5));
    for load_index in 0.. {
        assert!(load_index < MAX_LOAD_COUNT, "the attacker has released no double spend");
        let is_last_load = has_released();
        assert_eq!(run_load(&load_options, std::future::pending()).await.unwrap().final_count, 100);
        if is_last_load {
            break;
        }
    }
    drop(devnet);

    let genesis_file = directory.path().join("genesis.json");
    let Genesis { parameters, founders, .. } = read_genesis(&genesis_file).unwrap();
    let balances = [OpeningBalance { account: SecretKey::generate().public_key(), asset: NATIVE_ASSET, amount: 1 }];
    write_genesis(&genesis_file, &Genesis::new("devnet-1", 0, parameters, &[], founders, &balances), &balances)
        .unwrap();
    let output = Command::new(BINARY).args(&attacker.command[1..]).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("an attacker runs only in a devnet"), "{error}");
}

/// Over a third of the weight is outside the protocol's assumptions, and gives each honest node a quorum.
async fn partition_with_equivocator(directory: &Path, hash_rate_factor: f64) -> (Devnet, tokio::process::Child) {
    let mut options = DevnetOptions::new(directory, 3);
    // The attacker is silent until the partition, because its twin blocks could halt connected nodes.
    (options.attacker_share, options.attack) = (Some(0.38), Some("silent".parse().unwrap()));
    options.attacker_key_count = 2;
    options.parameter_overrides = vec![format!("epoch_length={EPOCH_LENGTH}").parse().unwrap()];
    let mut devnet = start_devnet(&options).await;
    devnet.kill_node(2).unwrap();
    devnet.apply_fault(&Fault::Partition { sides: vec![NodeSet(vec![0]), NodeSet(vec![1])], one_way: false }).unwrap();
    let path = devnet.manifest().nodes[2].config_file.clone();
    let mut config = NodeConfig::read(&path).unwrap();
    config.hash_rate *= hash_rate_factor;
    config.write(&path).unwrap();
    let arguments = devnet.manifest().nodes[2].command[1..].iter();
    let arguments = arguments.map(|argument| if argument == "silent" { "equivocate" } else { argument });
    let attacker = tokio::process::Command::new(BINARY).args(arguments).kill_on_drop(true).spawn().unwrap();
    (devnet, attacker)
}

async fn heal_and_wait_for_halts(devnet: &mut Devnet) {
    devnet.apply_fault(&Fault::Heal).unwrap();
    for client in [0, 1].map(|index| devnet.create_client(index).unwrap()) {
        let is_halted = async || client.get_status().await.unwrap().withheld_reason == Some(Reason::Halted);
        wait_until("the node halts", TIMEOUT, is_halted).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn equivocating_38_percent_serves_both_sides_across_epochs_and_both_halt_at_the_heal() {
    let directory = tempfile::tempdir().unwrap();
    // Each honest node also waits for votes, so the attacker needs more hash rate than its weight.
    let (mut devnet, _attacker) = partition_with_equivocator(directory.path(), 3.0).await;
    let clients = [0, 1].map(|index| devnet.create_client(index).unwrap());
    for client in &clients {
        wait_until("a block of the second epoch is final", TIMEOUT, async || {
            let status = client.get_status().await.unwrap();
            assert_ne!(status.withheld_reason, Some(Reason::Halted), "the attacker has revealed the fork");
            status.final_height > EPOCH_LENGTH
        })
        .await;
    }
    let [first, second] = clients.each_ref().map(|client| client.get_block_bytes(EPOCH_LENGTH));
    assert!(first.await.unwrap() != second.await.unwrap());
    heal_and_wait_for_halts(&mut devnet).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_with_38_percent_of_the_hash_rate_is_committed_and_halts_both_sides_at_the_heal() {
    let directory = tempfile::tempdir().unwrap();
    let (mut devnet, _attacker) = partition_with_equivocator(directory.path(), 1.0).await;
    for client in [0, 1].map(|index| devnet.create_client(index).unwrap()) {
        wait_until("a block of the second epoch is committed", TIMEOUT, async || {
            let status = client.get_status().await.unwrap();
            assert_ne!(status.withheld_reason, Some(Reason::Halted), "the attacker has revealed the fork");
            client.get_consensus().await.unwrap().committed_height > EPOCH_LENGTH
        })
        .await;
    }
    heal_and_wait_for_halts(&mut devnet).await;
}
