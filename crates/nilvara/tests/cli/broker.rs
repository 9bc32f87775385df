//! All cases share one devnet, and each uses accounts of its own.

use std::{fs, path::Path, time::Duration};

use futures::StreamExt;
use nilvara_api::{Cursor, Reason, Status};
use nilvara_client::{Client, WaitOptions, Wallet};
use nilvara_config::write_key_file;
use nilvara_testbed::{AccountSet, Devnet, DevnetOptions};
use nilvara_types::{PaymentId, PublicKey, SecretKey, Transfer};
use serde_json::json;

use crate::{CommandOutput, process::start_devnet, run_command};

const ACCOUNT_COUNT: u64 = 12;
const EPOCH_LENGTH: u64 = 6;
const OPENING_BALANCE: u64 = 1 << 54;

struct Fixture<'a> {
    directory: &'a Path,
    accounts: AccountSet,
    client: Client,
}

impl Fixture<'_> {
    async fn run_command(&self, arguments: &str) -> CommandOutput {
        run_command(self.directory, &format!("{arguments} --devnet devnet --json")).await
    }

    async fn get_balance(&self, address: PublicKey, code: &str) -> u64 {
        let account = self.run_command(&format!("balance {address}")).await.parse_json(0);
        account["balances"][code].as_str().unwrap().parse().unwrap()
    }

    async fn open_wallet(&self, account_index: u64) -> Wallet {
        Wallet::open(self.client.clone(), self.accounts.derive_key(account_index), 0).await.unwrap()
    }

    fn create_transfer(&self, recipient: PublicKey) -> Transfer {
        self.client.create_transfer(recipient, "USD", "0.01", "").unwrap()
    }
}

fn create_recipient() -> PublicKey {
    SecretKey::generate().public_key()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn broker_workflows_hold_on_a_devnet() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let format_rows = |index| format!("{index},{index},USD,{OPENING_BALANCE}\n{index},{index},EUR,{OPENING_BALANCE}\n");
    let rows: String = (0..ACCOUNT_COUNT).map(format_rows).collect();
    fs::write(directory.join("accounts.csv"), format!("account_index,broker_index,asset,balance\n{rows}")).unwrap();
    let options = DevnetOptions {
        accounts_file: Some(directory.join("accounts.csv")),
        parameter_overrides: vec![format!("epoch_length={EPOCH_LENGTH}").parse().unwrap()],
        ..DevnetOptions::new(directory.join("devnet"), 4)
    };
    let mut devnet = start_devnet(&options).await;
    let accounts = AccountSet::read(devnet.directory()).unwrap();
    for index in 0..ACCOUNT_COUNT {
        write_key_file(&directory.join(format!("{index}.key")), &accounts.derive_key(index)).unwrap();
    }
    let client = Client::connect(devnet.manifest().nodes.iter().map(|node| &node.api_url)).await.unwrap();
    let fixture = Fixture { directory, accounts, client };

    tokio::join!(
        check_large_transfer_at_the_smallest_risk(&fixture),
        check_rejection_and_invalid_input(&fixture),
        check_concurrent_identical_transfers(&fixture),
        check_exchange(&fixture),
        check_queue_and_hold(&fixture),
        check_trade(&fixture),
        check_sequence_gap_and_resends(&fixture),
    );
    // The receipt of the next transfer then needs an epoch proof.
    let mut blocks = devnet.create_client(0).unwrap().stream_final_blocks(Some(EPOCH_LENGTH)).await.unwrap();
    blocks.next().await.unwrap().unwrap();
    let id = check_timeout_and_resumption(&fixture, &devnet).await;
    check_receipt(&fixture, &id).await;
    check_failover(&fixture, &mut devnet).await;
    devnet.stop();
}

async fn check_large_transfer_at_the_smallest_risk(fixture: &Fixture<'_>) {
    let recipient = create_recipient();
    let arguments = format!(
        "transfer --key 0.key --to {recipient} --amount 90071992547409.93 --asset usd --transaction-file large.json"
    );
    let outcome = fixture.run_command(&format!("{arguments} --max-risk 1e-9")).await.parse_json(0);
    assert!(outcome["status"] == "final" && outcome["risk"].as_f64().unwrap() <= 1e-9, "{outcome}");
    assert_eq!(fixture.run_command(&arguments).await.parse_json(0)["position"], outcome["position"]);
    fixture.run_command(&format!("{arguments} --reference other")).await.assert_failure("different payment");
    assert_eq!(fixture.get_balance(recipient, "USD").await, (1 << 53) + 1);
}

async fn check_rejection_and_invalid_input(fixture: &Fixture<'_>) {
    let run_transfer = async |arguments| {
        fixture.run_command(&format!("transfer --key 1.key --to {} {arguments}", create_recipient())).await
    };
    run_transfer("--amount 1.0001 --asset USD").await.assert_failure("2 decimals");
    run_transfer("--amount -1 --asset USD").await.assert_failure("invalid amount");
    run_transfer("--amount 1 --asset CHF").await.assert_failure("expected one of NIL, USD, EUR");
    let outcome = run_transfer("--amount 999999999999999 --asset USD").await.parse_json(1);
    let status = fixture.run_command(&format!("status {}", outcome["id"].as_str().unwrap())).await.parse_json(0);
    assert_eq!([&status["status"], &status["reason"]], ["rejected", "insufficient_funds"]);
}

async fn check_concurrent_identical_transfers(fixture: &Fixture<'_>) {
    let recipient = create_recipient();
    let arguments = format!("transfer --key 2.key --to {recipient} --amount 1 --asset USD");
    let (first, second) = tokio::join!(fixture.run_command(&arguments), fixture.run_command(&arguments));
    assert_ne!(first.parse_json(0)["id"], second.parse_json(0)["id"]);
    assert_eq!(fixture.get_balance(recipient, "USD").await, 200);
}

async fn check_queue_and_hold(fixture: &Fixture<'_>) {
    let [sender, recipient] = [8, 9].map(|index| fixture.accounts.derive_key(index).public_key());
    let run_command = async |arguments: &str, exit_code| fixture.run_command(arguments).await.parse_json(exit_code);
    let transfer = format!("transfer --key 8.key --to {recipient} --asset USD");
    assert_eq!(run_command(&format!("{transfer} --amount 1 --queue 1h"), 0).await["status"], "final");
    let future_transfer =
        format!("{transfer} --amount 2 --queue 1h --not-before 2200-01-01T00:00:00Z --reference r --idempotency-key q");
    run_command(&format!("{future_transfer} --no-wait"), 0).await;
    while run_command("find --key 8.key --idempotency-key q", 0).await["status"] != "queued" {}
    run_command("find --key 9.key --reference r", 3).await;
    assert_eq!(run_command("cancel --key 8.key --idempotency-key q", 0).await["status"], "cancelled");
    assert_eq!(run_command(&future_transfer, 1).await["status"], "cancelled");
    let unfunded_transfer = format!("{transfer} --amount 900000000000000 --queue 3s");
    assert_eq!(run_command(&unfunded_transfer, 1).await["status"], "expired");

    assert_eq!(
        run_command(&format!("{transfer} --amount 5 --hold 1h --idempotency-key h"), 0).await["status"],
        "queued"
    );
    let post = format!("instruction post --key 9.key --sender {sender} --idempotency-key h --amount 3");
    while run_command("instruction list --key 8.key", 0).await["positions"][0]["held"] != "500" {}
    fixture.run_command(&format!("{post} --asset EUR")).await.assert_failure("the hold's currency is USD");
    fixture.run_command("cancel --key 8.key --idempotency-key h").await.assert_failure("can void it");
    assert_eq!(run_command(&format!("{post} --asset USD"), 0).await["status"], "final");
    while fixture.get_balance(recipient, "USD").await != OPENING_BALANCE + 400 {}
}

async fn check_trade(fixture: &Fixture<'_>) {
    let [maker, taker] = [10, 11].map(|index| fixture.accounts.derive_key(index).public_key());
    let run_command = async |arguments: &str, exit_code| fixture.run_command(arguments).await.parse_json(exit_code);
    let offer = format!("exchange offer --key 10.key --taker {taker} --pay 10 USD --receive 9 EUR --queue 1h");
    run_command(&format!("{offer} --output trade.json"), 0).await;
    let refusal = fixture.run_command("exchange accept trade.json --key 11.key").await;
    assert!(refusal.exit_code == 4 && refusal.stderr.contains("needs --binding"), "{}", refusal.stderr);
    let outcome = run_command("exchange accept trade.json --key 11.key --binding", 0).await;
    assert_eq!(outcome["status"], "final");
    while run_command("exchange show trade.json", 0).await["transaction"]["id"] != outcome["id"] {}

    run_command(&format!("{offer} --not-before 2200-01-01T00:00:00Z --idempotency-key t --output forward.json"), 0)
        .await;
    assert_eq!(
        run_command("exchange accept forward.json --key 11.key --binding --no-wait", 0).await["status"],
        "queued"
    );
    let void = format!("instruction void --sender {maker} --idempotency-key t");
    assert_eq!(run_command(&format!("{void} --key 10.key"), 3).await["status"], "queued");
    let id = PaymentId::from_idempotency_key("t").unwrap();
    let decision = format!("decide --sender {maker} --payment-id {id} --posted-minor-units 0");
    let transfer = format!("transfer --to {maker} --amount 1 --asset USD --queue 1h");
    for (index, terms) in [decision, transfer].into_iter().enumerate() {
        let file = format!("draft-{index}.json");
        run_command(&format!("draft {terms} --account {taker} --retention-payer 11.key --output {file}"), 0).await;
        run_command(&format!("draft sign {file} --key 11.key"), 0).await;
        assert_eq!(run_command(&format!("draft submit {file}"), 0).await["status"], "final");
    }
    while fixture.run_command(&format!("{void} --key 11.key")).await.exit_code == 3 {}
    assert_eq!(run_command(&format!("{void} --key 11.key"), 0).await["status"], "cancelled");
    assert_eq!(fixture.get_balance(taker, "USD").await, OPENING_BALANCE + 900);
}

async fn check_exchange(fixture: &Fixture<'_>) {
    let taker = fixture.accounts.derive_key(4).public_key();
    let arguments =
        format!("exchange offer --key 3.key --taker {taker} --pay 10 USD --receive 9.20 EUR --output offer.json");
    let offer = fixture.run_command(&arguments).await.parse_json(0);
    fixture.run_command("exchange accept offer.json --key 3.key").await.assert_failure("only the taker");
    for _ in 0..2 {
        let outcome = fixture.run_command("exchange accept offer.json --key 4.key").await.parse_json(0);
        assert_eq!(outcome["id"], offer["transaction"]["id"]);
    }
    assert_eq!(fixture.run_command("exchange show offer.json").await.parse_json(0)["transaction"]["status"], "final");
    assert_eq!(fixture.get_balance(taker, "USD").await, OPENING_BALANCE + 1_000);
    assert_eq!(fixture.get_balance(taker, "EUR").await, OPENING_BALANCE - 920);
}

async fn check_sequence_gap_and_resends(fixture: &Fixture<'_>) {
    let (client, recipient, options) = (&fixture.client, create_recipient(), WaitOptions::default());
    let transfers = vec![fixture.create_transfer(recipient); 100];
    let mut burst = fixture.open_wallet(5).await.sign_transfers(&transfers, 1).await.unwrap();
    let lost = burst.remove(40);
    client.submit_transactions(&burst, options.timeout).await.unwrap();

    let resend_until_final = async {
        loop {
            let results = client.call_any_node(async |node| node.submit_transactions(&burst).await).await.unwrap();
            assert!(results.iter().all(|result| result.error.is_none() && result.status != Status::Rejected));
            if results.iter().all(|result| result.status == Status::Final) {
                break;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let restarted_wallet = fixture.open_wallet(5).await;
    let transactions = restarted_wallet.sign_transfers(&transfers[..1], 1).await.unwrap();
    let settlement = restarted_wallet.settle_transactions(&transactions, options, |_| {});
    assert_eq!(tokio::join!(settlement, resend_until_final).0.unwrap()[0].status, Status::Final);
    assert_eq!(client.settle_transactions(&[lost], options, |_| {}).await.unwrap()[0].reason, Some(Reason::Conflict));
    assert_eq!(fixture.get_balance(recipient, "USD").await, 100);
}

/// Returns the id of the transfer.
async fn check_timeout_and_resumption(fixture: &Fixture<'_>, devnet: &Devnet) -> String {
    let recipient = create_recipient();
    let arguments = format!("transfer --key 6.key --to {recipient} --amount 5 --asset USD");
    (2..4).for_each(|index| devnet.pause_node(index).unwrap());
    let output = fixture.run_command(&format!("{arguments} --timeout 1s")).await;
    (2..4).for_each(|index| devnet.resume_node(index).unwrap());
    let id = output.parse_json(3)["payment_id"].as_str().unwrap().to_owned();
    assert!(output.stderr.starts_with(&format!("Sending payment {id}")));

    let outcome = fixture.run_command(&format!("{arguments} --retry")).await.parse_json(0);
    assert_eq!([&outcome["payment_id"], &outcome["status"]], [&id, "final"]);
    assert_eq!(fixture.get_balance(recipient, "USD").await, 500);
    outcome["id"].as_str().unwrap().to_owned()
}

async fn check_receipt(fixture: &Fixture<'_>, id: &str) {
    let summary = fixture.run_command(&format!("receipt get {id} --output receipt.json")).await.parse_json(0);
    assert_eq!(summary["transfers"][0]["amount"], json!("500"));
    let checkpoint = fixture.run_command("receipt checkpoint --epoch 1 --output checkpoint.json").await.parse_json(0);
    // Only the hash that a joiner needs has its setting's name.
    let output =
        run_command(fixture.directory, "receipt checkpoint --epoch 1 --output copy.json --devnet devnet").await;
    let lines = Vec::from_iter(output.stdout.lines().filter(|line| line.to_lowercase().contains("checkpoint")));
    assert!(matches!(lines[..], [line] if line.ends_with(checkpoint["boundary_hash"].as_str().unwrap())), "{lines:?}");
    let text = fs::read_to_string(fixture.directory.join("receipt.json")).unwrap();
    fs::write(fixture.directory.join("altered.json"), text.replace("\"500\"", "\"900\"")).unwrap();
    for anchor in ["--genesis devnet/genesis.json", "--checkpoint checkpoint.json"] {
        let verify_file =
            async |file| run_command(fixture.directory, &format!("receipt verify {file} {anchor} --json")).await;
        assert_eq!(verify_file("receipt.json").await.parse_json(0), summary);
        verify_file("altered.json").await.assert_failure("summary differs");
    }
}

async fn check_failover(fixture: &Fixture<'_>, devnet: &mut Devnet) {
    // A new client starts at node 0.
    let client = Client::connect(devnet.manifest().nodes.iter().map(|node| &node.api_url)).await.unwrap();
    let wallet = Wallet::open(client.clone(), fixture.accounts.derive_key(7), 0)
        .await
        .unwrap()
        .with_state_directory(fixture.directory);
    let recipient = create_recipient();
    let mut follower = client.follow_events(&[recipient], Cursor::from_height(1));
    assert!(tokio::time::timeout(Duration::from_millis(500), follower.receive_payment()).await.is_err());

    devnet.kill_node(0).unwrap();
    let outcome = wallet.send_transfer(fixture.create_transfer(recipient), WaitOptions::default()).await.unwrap();
    let event = follower.receive_payment().await.unwrap();
    assert_eq!((event.id, Some(event.position)), (outcome.id, outcome.position));
}
