//! What a signer of a draft, and a taker of an offer, can rely on.

use std::fs;

use nilvara_api::Encoded;
use nilvara_http::test_node::{TestNode, derive_address};
use nilvara_types::{Batch, PAYMENT_WINDOW_HEIGHTS, POLICY_LANE, PaymentId, TransactionBody};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    CommandOutput,
    retries::{create_key_directory, format_transfer_arguments, run_with_blocks, start_node},
};

struct Fixture(TempDir, TestNode);

impl Fixture {
    fn create() -> Self {
        Self(create_key_directory(), start_node())
    }

    async fn run_command(&self, arguments: &str) -> CommandOutput {
        run_with_blocks(&self.0, &self.1, arguments).await
    }

    /// Prepares `draft.json` for account 0.
    async fn prepare_draft(&self, arguments: &str) -> CommandOutput {
        self.run_command(&format!("draft {arguments} --account {} --output draft.json", derive_address(0))).await
    }

    async fn prepare_transfer(&self, options: &str) {
        self.prepare_draft(&format!("transfer --to {} --amount 1 --asset USD{options}", derive_address(10)))
            .await
            .parse_json(0);
    }

    async fn sign_draft(&self) -> CommandOutput {
        self.run_command("draft sign draft.json --key 0.key").await
    }

    fn edit_field<T: Serialize + DeserializeOwned>(&self, name: &str, edit_value: impl FnOnce(&mut T)) {
        let path = self.0.path().join("draft.json");
        let mut draft: Value = fs::read_to_string(&path).unwrap().parse().unwrap();
        let mut value = serde_json::from_str(&draft[name].to_string()).unwrap();
        edit_value(&mut value);
        draft[name] = json!(value);
        fs::write(path, draft.to_string()).unwrap();
    }
}

#[tokio::test]
async fn sign_refuses_a_draft_with_a_paid_id() {
    let fixture = Fixture::create();
    fixture.run_command(&format!("{} --idempotency-key paid", format_transfer_arguments())).await.parse_json(0);
    fixture.prepare_transfer(" --idempotency-key unused").await;
    let paid_id = PaymentId::from_idempotency_key("paid").unwrap();
    fixture.edit_field("body", |batch: &mut Encoded<Batch>| batch.0.payments[0].id = paid_id);
    fixture.sign_draft().await.assert_failure("is final");
    fixture.edit_field("body", |batch: &mut Encoded<Batch>| batch.0.payments[0].action = nilvara_types::Action::Cancel);
    fixture.sign_draft().await.assert_failure("is final");
}

#[tokio::test]
async fn sign_refuses_a_draft_that_would_end_another_one() {
    let keyed = Fixture::create();
    keyed.prepare_transfer(" --idempotency-key a").await;
    keyed.edit_field("body", |batch: &mut Encoded<Batch>| batch.0.payments[0].secondary_id = Some(PaymentId([1; 16])));
    keyed.sign_draft().await.assert_failure("secondary id");

    let plain = Fixture::create();
    plain.prepare_transfer("").await;
    plain.edit_field("body", |body: &mut Encoded<TransactionBody>| body.0.lane = POLICY_LANE);
    plain.sign_draft().await.assert_failure("last lane");
}

#[tokio::test]
async fn check_refuses_a_policy_that_is_not_the_accounts() {
    let fixture = Fixture::create();
    fixture.prepare_transfer("").await;
    fixture.edit_field("policy", |policy: &mut Value| policy["keys"] = json!([derive_address(1)]));
    fixture.run_command("draft check draft.json").await.assert_failure("not the account's current one");
}

#[tokio::test]
async fn an_old_cancellation_takes_effect_with_a_retention_and_otherwise_leaves_its_payment_open() {
    for (options, expected_exit_code, expected_status) in
        [("", 3, "queued"), (" --retention-payer 1.key", 0, "cancelled")]
    {
        let fixture = Fixture::create();
        let schedule = "--queue 1h --not-before 2200-01-01T00:00:00Z --no-wait --idempotency-key a";
        fixture.run_command(&format!("{} {schedule}", format_transfer_arguments())).await.parse_json(0);
        fixture.1.finalize_mempool();
        let preparation = fixture.prepare_draft(&format!("cancel --idempotency-key a{options}")).await;
        assert_eq!(preparation.stderr.contains("256 heights"), options.is_empty(), "{}", preparation.stderr);
        fixture.sign_draft().await.parse_json(0);
        (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(fixture.1.finalize_mempool()));
        let output = fixture.run_command("draft submit draft.json").await;
        assert!(output.exit_code == expected_exit_code && !output.stderr.contains("not made"), "{}", output.stderr);
        let status = fixture.run_command("find --key 0.key --idempotency-key a").await.stdout;
        assert!(status.contains(&format!("\"status\":\"{expected_status}\"")), "{status}");
    }
}

#[tokio::test]
async fn accept_without_its_key_or_file_does_not_deny_an_earlier_settlement() {
    let fixture = Fixture::create();
    let terms = format!("--taker {} --pay 1 USD --receive 1 EUR", derive_address(1));
    fixture.run_command(&format!("exchange offer --key 0.key {terms} --output offer.json")).await.parse_json(0);
    fixture.run_command("exchange accept offer.json --key 1.key").await.parse_json(0);
    for arguments in ["offer.json --key absent.key", "absent.json --key 1.key", "offer.json --key 1.key --binding"] {
        assert_eq!(fixture.run_command(&format!("exchange accept {arguments}")).await.exit_code, 4, "{arguments}");
    }
}

#[tokio::test]
async fn a_plain_draft_expires_by_time_however_few_blocks_follow() {
    let fixture = Fixture::create();
    fixture.prepare_transfer(" --expires-in 1h").await;
    fixture.sign_draft().await.parse_json(0);
    fixture.1.advance_ledger_time(std::time::Duration::from_secs(3_601));
    assert_eq!(fixture.run_command("draft submit draft.json").await.parse_json(1)["reason"], "expired");
}

#[tokio::test]
async fn of_a_keyed_and_a_plain_policy_change_only_the_first_settles() {
    for files in [["keyed.json", "plain.json"], ["plain.json", "keyed.json"]] {
        let (fixture, address) = (Fixture::create(), derive_address(0));
        for (index, (file, options)) in (5..).zip([("plain.json", ""), ("keyed.json", " --idempotency-key a")]) {
            let policy = format!("--account {address} --threshold 1 --signer {address},{}", derive_address(index));
            fixture.run_command(&format!("draft set-policy {policy} --output {file}{options}")).await.parse_json(0);
            fixture.run_command(&format!("draft sign {file} --key 0.key")).await.parse_json(0);
        }
        fixture.run_command(&format!("draft submit {}", files[0])).await.parse_json(0);
        assert_eq!(
            fixture.run_command(&format!("draft submit {}", files[1])).await.parse_json(1)["reason"],
            "keys_changed"
        );
    }
}

#[tokio::test]
async fn sign_refuses_a_policy_change_that_could_follow_another() {
    let edits: [fn(&mut TransactionBody); 3] =
        [|body| body.sequence += 1, |body| body.nonce = Some(1 << 40), |body| body.expiry_height = 1 << 40];
    for edit_body in edits {
        let fixture = Fixture::create();
        fixture.prepare_draft(&format!("set-policy --threshold 1 --signer {}", derive_address(5))).await.parse_json(0);
        fixture.run_command("draft check draft.json").await.parse_json(0);
        fixture.edit_field("body", |body: &mut Encoded<TransactionBody>| edit_body(&mut body.0));
        assert_eq!(fixture.sign_draft().await.exit_code, 1);
    }
}

#[tokio::test]
async fn one_consent_to_voiding_a_trade_is_no_success() {
    let fixture = Fixture::create();
    let terms = format!(
        "--taker {} --pay 1 USD --receive 1 EUR --queue 1h --not-before 2200-01-01T00:00:00Z",
        derive_address(0)
    );
    let offer =
        fixture.run_command(&format!("exchange offer --key 1.key {terms} --output offer.json")).await.parse_json(0);
    fixture.run_command("exchange accept offer.json --key 0.key --binding --no-wait").await.parse_json(0);
    let target =
        format!("--sender {} --payment-id {}", derive_address(1), offer["offer"]["payment_id"].as_str().unwrap());
    fixture.prepare_draft(&format!("decide {target} --posted-minor-units 0")).await.parse_json(0);
    fixture.sign_draft().await.parse_json(0);
    assert_eq!(fixture.run_command("draft submit draft.json").await.exit_code, 3);
    fixture.run_command(&format!("instruction void --key 1.key {target}")).await.parse_json(0);
    fixture.run_command("draft submit draft.json").await.parse_json(0);
}

#[tokio::test]
async fn an_offer_without_a_retention_shows_its_last_height_and_then_its_expiry() {
    for (options, is_retained) in [("", false), (" --retention-payer 1.key", true)] {
        let fixture = Fixture::create();
        let terms = format!("--taker {} --pay 1 USD --receive 1 EUR --expires-in 8h", derive_address(1));
        fixture.prepare_draft(&format!("offer {terms}{options}")).await.parse_json(0);
        fixture.sign_draft().await.parse_json(0);
        crate::run_command(fixture.0.path(), "draft export-offer draft.json --output offer.json --json")
            .await
            .parse_json(0);
        let command = format!("exchange show offer.json --node {}", fixture.1.url());
        let shown = fixture.1.finalize_until(crate::run_command(fixture.0.path(), &command)).await.stdout;
        assert_eq!(shown.contains("no later than"), !is_retained, "{shown}");
        (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(fixture.1.finalize_mempool()));
        assert_eq!(fixture.run_command("exchange show offer.json").await.parse_json(0)["is_expired"], !is_retained);
    }
}

#[tokio::test]
async fn an_offer_has_no_status_while_its_node_finalizes_no_new_block() {
    let fixture = Fixture::create();
    let terms = format!("--taker {} --pay 1 USD --receive 1 EUR", derive_address(1));
    fixture.run_command(&format!("exchange offer --key 0.key {terms} --output offer.json")).await.parse_json(0);
    assert_eq!(crate::retries::run_on_node(&fixture.0, &fixture.1, "exchange show offer.json").await.exit_code, 3);
}

#[tokio::test]
async fn check_refuses_a_deadline_that_the_block_version_ignores() {
    let fixture = Fixture(create_key_directory(), TestNode::start());
    fixture.1.set_block_version(4);
    fixture.1.finalize_mempool();
    fixture.prepare_transfer("").await;
    fixture.run_command("draft check draft.json").await.parse_json(0);
    fixture.edit_field("body", |body: &mut Encoded<TransactionBody>| {
        body.0.expiry_height |= nilvara_types::EXPIRY_TIME_FLAG
    });
    fixture.run_command("draft check draft.json").await.assert_failure("the ledger ignores");
}
