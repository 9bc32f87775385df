use std::fs;

use nilvara_config::{read_genesis, read_key_file, read_opening_balances};
use nilvara_storage::{Store, StoreOptions};
use nilvara_types::SecretKey;

use crate::run_command;

#[tokio::test]
async fn mining_key_gets_a_signing_state_and_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let run = async |arguments: &str| run_command(directory.path(), arguments).await;
    let generated = run("key generate node.key --data-directory data --json").await.parse_json(0);
    run("key generate node.key").await.assert_failure("exists");
    assert_eq!(run("key show node.key --json").await.parse_json(0), generated);
    run("key generate other.key --data-directory node.key").await.assert_failure("node.key");
    assert!(!directory.path().join("other.key").exists());

    let address = read_key_file(&directory.path().join("node.key")).unwrap().public_key();
    run(&format!("genesis --name test --founder {address} --json")).await.parse_json(0);
    let genesis = read_genesis(&directory.path().join("genesis.json")).unwrap();
    let (_, recovered) =
        Store::open(&directory.path().join("data"), &genesis, &address, StoreOptions::default()).unwrap();
    assert!(recovered.is_disk_trusted);
}

#[tokio::test]
async fn genesis_reads_a_spreadsheet_export_like_a_clean_file_and_names_errors() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = [0, 1].map(|index| SecretKey::derive_insecure("genesis-test", index).public_key());
    let run_genesis = async |table: &str, arguments: &str| {
        fs::write(directory.path().join("table.csv"), table).unwrap();
        let fixed = "genesis --name test --currency usd:2 --balances table.csv --timestamp 2030-01-01T00:00:00Z --json";
        run_command(directory.path(), &format!("{fixed} --founders table.csv {arguments}")).await
    };
    let clean = format!("address,asset,amount\n{first},USD,90071992547409.93\n{second},NIL,1234.5\n");
    let exported = format!(
        "\u{feff}Opening balances\r\n\r\nAsset;Address;Amount\r\nnil;{second};1.234,50\r\n;;\r\nusd;{first};90071992547409,93"
    );
    let result = run_genesis(&clean, "--output clean.json").await.parse_json(0);
    assert_eq!(
        run_genesis(&exported, "--output exported.json").await.parse_json(0)["network_id"],
        result["network_id"]
    );
    let path = directory.path().join("clean.json");
    let balances = read_opening_balances(&path, &read_genesis(&path).unwrap()).unwrap();
    assert!(balances.iter().any(|balance| (balance.account, balance.amount) == (first, (1 << 53) + 1)));

    for (table, arguments, expected) in [
        (&clean, "--output clean.json", "never overwritten"),
        (&clean, "--parameter attacker_share=0.4", "attacker_share is 0.4"),
        (&clean, "--parameter epoch_length=1 --parameter window_epochs=1 --profile k51", "signer_risk"),
        (&clean, "--currency USD:3", "listed twice"),
        (&clean.replace("1234.5", "\"1,234\""), "--profile fast", "row 3: invalid amount: \"1,234\" is ambiguous"),
        (&clean.replace("USD", "CHF"), "--profile fast", "row 2: invalid currency"),
    ] {
        run_genesis(table, arguments).await.assert_failure(expected);
    }
    assert!(!directory.path().join("genesis.json").exists());
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in ["risk --rule margin", "key generate new.key"] {
        let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
        // Unlike closing, this also takes effect while another test's child process holds a copy of `reader`.
        reader.shutdown(std::net::Shutdown::Both).unwrap();
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_nilvara"));
        command.args(arguments.split(' ')).current_dir(&directory).stdout(std::os::fd::OwnedFd::from(writer));
        let output = command.output().unwrap();
        assert_eq!((output.status.code(), str::from_utf8(&output.stderr)), (Some(141), Ok("")), "{arguments}");
    }
}
