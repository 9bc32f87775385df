//! Every signing command, with keys in a SoftHSM token.

#[path = "../../../nilvara-pkcs11/tests/support/soft_token.rs"]
mod soft_token;

use std::{fs, os::unix::fs::PermissionsExt};

use nilvara_http::test_node::{TestNode, derive_account_key, derive_address};
use soft_token::*;
use tempfile::TempDir;

use crate::{CommandOutput, process::build_command, retries::start_node};

struct Setup {
    directory: TempDir,
    node: TestNode,
}

impl Setup {
    /// The token has the keys of the accounts 0, 1 and 2.
    fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        create_token(directory.path(), &[0, 1, 2].map(derive_account_key));
        Self { directory, node: start_node() }
    }

    async fn run_offline(&self, arguments: &str, pin: Option<&str>) -> CommandOutput {
        let mut command = build_command(self.directory.path(), &format!("{arguments} --json"));
        command.env("SOFTHSM2_CONF", CONFIG_FILE_NAME).envs(pin.map(|pin| ("NILVARA_PKCS11_PIN", pin)));
        let output = CommandOutput::capture(command).await;
        assert!(!output.stdout.contains("secret") && !output.stderr.contains("secret"), "{}", output.stderr);
        output
    }

    async fn run_online(&self, arguments: &str) -> CommandOutput {
        self.node.finalize_until(self.run_offline(&format!("{arguments} --node {}", self.node.url()), None)).await
    }

    async fn assert_final(&self, arguments: &str) {
        assert_eq!(self.run_online(arguments).await.parse_json(0)["status"], "final", "{arguments}");
    }
}

fn format_transfer(key: &str) -> String {
    format!("transfer --key {key} --to {} --amount 1 --asset USD", derive_address(10))
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn every_command_signs_through_a_token() {
    let (setup, [sender, other, replacement]) = (Setup::create(), [0, 1, 2].map(format_uri));
    let (address, recipient, taker) = (derive_address(0), derive_address(10), derive_address(1));
    for options in ["--reference a", "--lane 0", &format!("--idempotency-key a --fee-payer {other}")] {
        setup.assert_final(&format!("{} {options}", format_transfer(&sender))).await;
    }
    let cancellation = setup.run_online(&format!("cancel --key {sender} --idempotency-key b")).await;
    assert_eq!(cancellation.parse_json(0)["status"], "cancelled");

    fs::write(
        setup.directory.path().join("rows.csv"),
        format!("recipient,asset,amount,reference\n{recipient},USD,1,INV-1\n"),
    )
    .unwrap();
    setup.run_online(&format!("pay rows.csv --key {sender} --ignore-other-transfers")).await.parse_json(0);

    let offer = format!("exchange offer --key {sender} --taker {taker} --pay 1 USD --receive 1 EUR --output");
    setup.run_online(&format!("{offer} 1.json")).await.parse_json(0);
    setup.assert_final(&format!("exchange accept 1.json --key {other}")).await;
    setup.run_online(&format!("{offer} 2.json")).await.parse_json(0);
    setup.run_online(&format!("exchange withdraw 2.json --key {sender}")).await.parse_json(0);

    let draft =
        format!("draft transfer --account {address} --to {recipient} --amount 1 --asset USD --output draft.json");
    setup.run_online(&draft).await.parse_json(0);
    setup.run_offline(&format!("draft sign draft.json --key {sender}"), None).await.parse_json(0);
    setup.assert_final("draft submit draft.json").await;

    let rotation = format!("key rotate --key {sender} --output {replacement}");
    setup.run_online(&rotation).await.assert_failure(&format!("account={address}"));
    setup.run_online(&format!("{rotation}&account={address}")).await.parse_json(0);
    setup.assert_final(&format_transfer(&format!("{replacement}&account={address}"))).await;
    setup.run_online(&format_transfer(&sender)).await.assert_failure("do not satisfy");
    assert_eq!(setup.run_online(&format!("balance {recipient}")).await.parse_json(0)["balances"]["USD"], "600");
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn unusable_token_sends_nothing_and_no_error_has_the_pin() {
    let (setup, uri) = (Setup::create(), format_uri(0));
    let without_pin = uri.replace("&pin-source=file:pin", "");
    let shown = setup.run_offline(&format!("key show {without_pin}"), Some(PIN)).await.parse_json(0);
    assert_eq!(shown["address"], derive_address(0).to_string());
    assert_eq!(
        setup.run_online(&format!("balance --key {without_pin}")).await.parse_json(0)["address"],
        shown["address"]
    );

    write_pin_file(setup.directory.path(), "wrong-secret");
    for (key, expected) in [
        (uri.clone(), "has rejected the PIN"),
        (without_pin.clone(), "needs a PIN"),
        (format!("{without_pin}&pin-value={PIN}"), "pin-value is refused"),
        (format!("{without_pin}&pin-source={PIN}"), "cannot read the file in pin-source"),
        (uri.replace("token=broker", "token=absent"), "no token matches"),
        (uri.replace("libsofthsm2", "absent"), "cannot load module"),
    ] {
        for (options, exit_code) in [("--reference a", 1), ("--idempotency-key a", 4)] {
            let output = setup.run_online(&format!("{} {options}", format_transfer(&key))).await;
            assert!(
                output.stderr.contains(expected) && !output.stderr.contains("may have settled"),
                "{}",
                output.stderr
            );
            assert_eq!(output.exit_code, exit_code, "{}", output.stderr);
        }
    }
    write_pin_file(setup.directory.path(), PIN);
    setup.run_online(&format_transfer(&uri.replace(";object=key0", ""))).await.assert_failure("3 Ed25519 private keys");
    fs::set_permissions(setup.directory.path().join("pin"), fs::Permissions::from_mode(0o644)).unwrap();
    setup.run_online(&format_transfer(&uri)).await.assert_failure("chmod 600");
}

#[tokio::test]
#[ignore = "needs softhsm2 and openssl"]
async fn last_pin_attempt_of_a_token_is_not_used() {
    /// SoftHSM's attribute `CKA_OS_TOKENFLAGS`. In its file, the kind and the value follow as big-endian 64-bit integers.
    const TOKEN_FLAGS_ATTRIBUTE: [u8; 8] = 0x8000_534b_u64.to_be_bytes();
    const USER_PIN_FINAL_TRY: u8 = 0x02;
    let setup = Setup::create();
    let token_directory = fs::read_dir(setup.directory.path().join("tokens")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(token_directory.join("token.object")).unwrap();
    let index = bytes.windows(8).position(|window| window == TOKEN_FLAGS_ATTRIBUTE).unwrap();
    bytes[index + 21] |= USER_PIN_FINAL_TRY;
    fs::write(token_directory.join("token.object"), bytes).unwrap();
    setup.run_offline(&format!("key show {}", format_uri(0)), None).await.assert_failure("so none was tried");
}
