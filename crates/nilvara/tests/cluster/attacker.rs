//! Runs `nilvara attacker` as a process.

use std::{fs, process::Command, time::Duration};

use nilvara_config::{read_genesis, write_genesis};
use nilvara_testbed::{DevnetOptions, LoadOptions, Manifest, run_load};
use nilvara_types::{Genesis, NATIVE_ASSET, OpeningBalance, SecretKey};

use crate::process::{BINARY, start_devnet};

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
