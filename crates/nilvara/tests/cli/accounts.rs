//! Issued currencies, cancellations, signing policies and dependent payments, on one devnet.

use std::{fs, path::Path, time::Duration};

use futures::future::join_all;
use nilvara_api::Status;
use nilvara_client::{Client, WaitOptions, Wallet};
use nilvara_config::write_key_file;
use nilvara_testbed::{AccountSet, DevnetOptions};
use nilvara_types::{PublicKey, SecretKey, Transaction};
use serde_json::{Value, json};

use crate::{CommandOutput, process::start_devnet, run_command};

struct Fixture<'a> {
    directory: &'a Path,
    keys: Vec<SecretKey>,
    client: Client,
}

impl Fixture<'_> {
    async fn run_online(&self, arguments: &str) -> CommandOutput {
        self.run_offline(&format!("{arguments} --devnet devnet")).await
    }

    async fn run_offline(&self, arguments: &str) -> CommandOutput {
        run_command(self.directory, &format!("{arguments} --json")).await
    }

    async fn get_account(&self, index: usize) -> Value {
        self.run_online(&format!("balance --key {index}.key")).await.parse_json(0)
    }

    fn get_address(&self, index: usize) -> PublicKey {
        self.keys[index].address()
    }

    /// Signs `count` equal payments of account `index` to the next account.
    async fn sign_payments(&self, index: usize, currency: &str, count: usize) -> Vec<Transaction> {
        let wallet = Wallet::open(self.client.clone(), self.keys[index].clone(), 0).await.unwrap();
        let transfer = self.client.create_transfer(self.get_address(index + 1), currency, "1", "").unwrap();
        wallet.sign_transfers(&vec![transfer; count], 1).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn account_workflows_hold_on_a_devnet() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, accounts_file) = (directory.path(), directory.path().join("accounts.csv"));
    let rows: String = (0..18).map(|index| format!("{index},{index},USD,10000\n")).collect();
    fs::write(&accounts_file, format!("account_index,broker_index,asset,balance\n{rows}")).unwrap();
    let options =
        DevnetOptions { accounts_file: Some(accounts_file), ..DevnetOptions::new(directory.join("devnet"), 4) };
    let devnet = start_devnet(&options).await;
    let accounts = AccountSet::read(devnet.directory()).unwrap();
    let keys: Vec<_> = (0..18).map(|index| accounts.derive_key(index)).collect();
    for (index, key) in keys.iter().enumerate() {
        write_key_file(&directory.join(format!("{index}.key")), key).unwrap();
    }
    let client = Client::connect(devnet.manifest().nodes.iter().map(|node| &node.api_url)).await.unwrap();
    let fixture = Fixture { directory, keys, client };
    tokio::join!(
        check_issue_and_redemption(&fixture),
        check_cancellation_and_withdrawal(&fixture),
        check_rotation(&fixture),
        check_two_of_three(&fixture),
        check_chain_of_eight_in_reverse(&fixture),
    );
    devnet.stop();
}

async fn check_issue_and_redemption(fixture: &Fixture<'_>) {
    let [issuer, holder] = [0, 1].map(|index| fixture.get_address(index));
    let name = format!("USD:{issuer}");
    fs::write(
        fixture.directory.join("issue.csv"),
        format!("recipient,asset,amount,reference\n{holder},{name},$500.25,a\n"),
    )
    .unwrap();
    for count_name in ["paid_count", "already_paid_count"] {
        assert_eq!(fixture.run_online("pay issue.csv --key 0.key").await.parse_json(0)[count_name], 1);
    }
    let redemption = fixture
        .run_online(&format!("transfer --key 1.key --to {issuer} --amount 200 --asset {name}"))
        .await
        .parse_json(0);
    let balances = &fixture.get_account(1).await["balances"];
    assert_eq!([&balances["USD"], &balances[&name]], ["10000", "300250000"]);
    let account = fixture.get_account(0).await;
    assert_eq!([&account["supplies"][&name], &account["reserve"]], ["300250000", "256000"]);
    assert_eq!(fixture.client.get_prices().await.unwrap().currency_reserve, 256_000);
    let audit = fixture.run_online(&format!("currency audit {name}")).await.parse_json(0);
    assert_eq!([&audit["issued"], &audit["redeemed"], &audit["supply"]], ["500250000", "200000000", "300250000"]);
    let supply = fixture.run_online(&format!("currency show {name}")).await.parse_json(0);
    assert_eq!(supply["holders"], json!([{ "address": holder, "balance": "300250000" }]));

    let height = &redemption["position"]["height"];
    for (index, kind, change_and_balance) in
        [(0, "redemption", "0.000000,0.000000"), (1, "outgoing", "-200.000000,300.250000")]
    {
        let arguments = format!("statement --key {index}.key --from-height {height} --devnet devnet");
        let statement = run_command(fixture.directory, &arguments).await.stdout.replace('"', "");
        assert!(statement.contains(&format!("{kind},final,,{name},200.000000,{change_and_balance}")), "{statement}");
    }
}

async fn check_cancellation_and_withdrawal(fixture: &Fixture<'_>) {
    let payments = fixture.sign_payments(2, "USD", 3).await;
    fixture.client.settle_transactions(&payments[..1], WaitOptions::default(), |_| {}).await.unwrap();
    // The gap keeps the third payment pending.
    fixture.client.submit_transactions(&payments[2..], Duration::from_secs(300)).await.unwrap();
    for (index, exit_code, status) in [(0, 1, "final"), (2, 0, "rejected"), (2, 0, "rejected")] {
        let result =
            fixture.run_online(&format!("cancel {} --key 2.key", payments[index].id())).await.parse_json(exit_code);
        assert_eq!((&result["is_cancelled"], &result["outcome"]["status"]), (&json!(exit_code == 0), &json!(status)));
    }

    let terms = format!("--taker {} --pay 10 USD --receive 1 NIL", fixture.get_address(3));
    for (first, second) in
        [("accept --key 3.key", "withdraw --key 2.key"), ("withdraw --key 2.key", "accept --key 3.key")]
    {
        fixture.run_online(&format!("exchange offer --key 2.key {terms} --output offer.json")).await.parse_json(0);
        fixture.run_online(&format!("exchange {first} offer.json")).await.parse_json(0);
        fixture.run_online(&format!("exchange {second} offer.json")).await.parse_json(1);
        fs::remove_file(fixture.directory.join("offer.json")).unwrap();
    }
    assert_eq!(fixture.get_account(2).await["balances"]["USD"], "8900");
}

async fn check_rotation(fixture: &Fixture<'_>) {
    let (address, taker) = (fixture.get_address(4), fixture.get_address(5));
    let offer = format!("exchange offer --taker {taker} --pay 10 USD --receive 1 NIL");
    fixture.run_online(&format!("{offer} --key 4.key --output old-offer.json")).await.parse_json(0);
    for _ in 0..2 {
        assert_eq!(
            fixture.run_online("key rotate --key 4.key --output new.key").await.parse_json(0)["address"],
            json!(address)
        );
    }
    fixture.run_online("key rotate --key new.key --output 4.key").await.assert_failure("is not a new key");
    let transfer = format!("transfer --to {taker} --amount 1 --asset USD --transaction-file resumed.json");
    // The old key could return to the policy, so only a withdrawal or the deadline decides the offer.
    fixture.run_online("exchange accept old-offer.json --key 5.key").await.assert_failure("signing policy");
    assert_eq!(fixture.run_online("exchange show old-offer.json").await.parse_json(0)["is_authorized"], false);
    fixture.run_online("exchange withdraw old-offer.json --key new.key").await.parse_json(0);
    assert_eq!(
        fixture.run_online("exchange accept old-offer.json --key 5.key").await.parse_json(1)["status"],
        "cancelled"
    );
    fixture.run_online(&format!("{transfer} --key 4.key")).await.assert_failure("signing policy");
    fixture.run_online(&format!("{transfer} --key new.key")).await.parse_json(0);
    fixture.run_online(&format!("{offer} --key new.key --output new-offer.json")).await.parse_json(0);
    fixture.run_online("exchange accept new-offer.json --key 5.key").await.parse_json(0);
    assert_eq!(fixture.get_account(4).await["balances"]["USD"], "8900");
}

async fn check_two_of_three(fixture: &Fixture<'_>) {
    let [account, second, third] = [6, 7, 8].map(|index| fixture.get_address(index));
    let policy = format!("--account {account} --threshold 2 --signer {account},{second},{third}");
    fixture.run_online(&format!("draft set-policy {policy} --output policy.json")).await.parse_json(0);
    assert_eq!(
        fixture.run_online("draft sign policy.json --key 6.key").await.parse_json(0)["new_policy"]["threshold"],
        2
    );
    fixture.run_online("draft submit policy.json").await.parse_json(0);

    let transfer = format!("--account {account} --to {second} --amount 25 --asset USD");
    fixture.run_online(&format!("draft transfer {transfer} --output a.json")).await.parse_json(0);
    fs::copy(fixture.directory.join("a.json"), fixture.directory.join("b.json")).unwrap();
    assert_eq!(fixture.run_offline("draft show a.json").await.parse_json(0)["transfers"][0]["amount"], "2500");
    fixture.run_offline("draft sign a.json --key 0.key").await.assert_failure("is not in the signing policy");
    fixture.run_offline("draft sign a.json --key 7.key").await.parse_json(0);
    fixture.run_offline("draft sign b.json --key 8.key").await.parse_json(0);
    fixture.run_online("draft submit a.json a.json").await.assert_failure("needs 2 signatures");
    fixture.run_online("draft submit a.json policy.json").await.assert_failure("the drafts differ");
    let id = fixture.run_online("draft submit a.json b.json").await.parse_json(0)["id"].take();
    fixture.run_offline("draft sign a.json --key 6.key").await.parse_json(0);
    assert_eq!(fixture.run_online("draft submit a.json").await.parse_json(0)["id"], id);
    let id = id.as_str().unwrap();
    fixture.run_online(&format!("receipt get {id} --output receipt.json")).await.parse_json(0);

    let prepare_and_sign = async |arguments: &str, file: &str| {
        fixture.run_online(&format!("draft {arguments} --output {file}")).await.parse_json(0);
        for index in [6, 8] {
            fixture.run_online(&format!("draft sign {file} --key {index}.key")).await.parse_json(0);
        }
    };
    prepare_and_sign(&format!("cancel {id} --account {account}"), "cancel.json").await;
    assert_eq!(fixture.run_online("draft submit cancel.json").await.parse_json(1)["conflicting_id"], id);
    prepare_and_sign(&format!("offer --account {account} --taker {second} --pay 5 USD --receive 1 NIL"), "c.json")
        .await;
    fixture.run_offline("draft export-offer c.json --output joint-offer.json").await.parse_json(0);
    prepare_and_sign("withdraw joint-offer.json", "withdrawal.json").await;
    fixture.run_online("draft accept joint-offer.json --output acceptance.json").await.parse_json(0);
    fixture.run_offline("draft sign acceptance.json --key 7.key --offline").await.parse_json(0);
    fixture.run_online("draft submit acceptance.json").await.parse_json(0);
    assert_eq!(fixture.run_online("draft submit withdrawal.json").await.parse_json(1)["outcome"]["status"], "final");
    assert_eq!(fixture.get_account(6).await["balances"]["USD"], "7000");
}

/// Only the first sender has funds, and its payment arrives last.
async fn check_chain_of_eight_in_reverse(fixture: &Fixture<'_>) {
    let currency = format!("EUR:{}", fixture.get_address(9));
    let payments = join_all((9..17).rev().map(|index| fixture.sign_payments(index, &currency, 1))).await.concat();
    for outcome in fixture.client.settle_transactions(&payments, WaitOptions::default(), |_| {}).await.unwrap() {
        assert_eq!(outcome.status, Status::Final, "{outcome:?}");
    }
}
