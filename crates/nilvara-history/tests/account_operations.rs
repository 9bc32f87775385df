//! A history with every operation of block version 3 passes, and each of their checks fails on a mutation of it.

use nilvara_history::{CheckOptions, Report, check_history};
use serde_json::{Value, json};

/// Records in file order. A test selects one by its `id`.
struct Fixture(Vec<Value>);

fn merge_fields(record: &mut Value, fields: Value) {
    record.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
}

fn create_transfer(sender: &str, recipient: &str, asset: &str, amount: u64) -> Value {
    json!({"sender": sender, "recipient": recipient, "asset": asset, "amount": amount.to_string()})
}

fn create_payment(sender: &str, recipient: &str, asset: &str, amount: u64) -> Value {
    json!({"transfers": [create_transfer(sender, recipient, asset, amount)]})
}

impl Fixture {
    /// `bank` issues gold, and `user` moves to two of three keys. Each transaction has its own block.
    fn new() -> Self {
        let policy = json!({"threshold": 2, "keys": ["k1", "k2", "k3"]});
        let legs = [create_transfer("user", "bank", "GOLD:bank", 5), create_transfer("bank", "user", "NIL", 1)];
        let create_exchange =
            |offer, signers: &[&str]| json!({"offer": offer, "transfers": legs, "maker_signers": signers});
        let create_withdrawal =
            |offer, sequence| json!({"withdrawal": {"offer": offer, "taker": "bank", "lane": 0, "sequence": sequence}});
        let mut redemption = create_payment("user", "bank", "GOLD:bank", 30);
        redemption["guard"] = json!({"read_height": 0, "owner": 0, "locks": [3]});
        let transactions = [
            ("issue", "bank", 0, None, create_payment("bank", "user", "GOLD:bank", 100)),
            (
                "overflow",
                "bank",
                1,
                Some("supply_overflow"),
                create_payment("bank", "user", "GOLD:bank", u64::MAX - 99),
            ),
            ("rotation", "user", 0, None, json!({"policy": policy, "signers": [], "byte_count": 401})),
            ("redemption", "user", 1, None, redemption.clone()),
            ("repetition", "user", 2, Some("guard_conflict"), redemption),
            ("exchange", "bank", 2, None, create_exchange("first", &["k1", "k2"])),
            ("late withdrawal", "user", 3, Some("offer_consumed"), create_withdrawal("first", 2)),
            ("withdrawal", "user", 4, None, create_withdrawal("second", 3)),
            ("withdrawn", "bank", 3, Some("offer_withdrawn"), create_exchange("second", &["k1", "k2"])),
            ("old offer", "bank", 4, Some("offer_unauthorized"), create_exchange("third", &[])),
            ("cancellation", "bank", 5, None, json!({"is_cancellation": true})),
            ("sweep", "bank", 6, Some("insufficient_reserve"), create_payment("bank", "user", "NIL", 74_386)),
            ("last account", "user", 5, None, create_payment("user", "eighth", "NIL", 1)),
            ("full", "user", 6, Some("state_full"), create_payment("user", "ninth", "NIL", 1)),
        ];
        let mut records = vec![
            json!({"type": "header", "id": "header", "version": 2, "genesis_hash": "h0", "native_asset": "NIL",
                "risk_bound": 1e-4, "delay_bound_ms": 2000, "nodes": [{"index": 0, "honest": true, "weight_share": 1}],
                "operation_fee": 1, "vote_reward": 7, "account_capacity": 8}),
            json!({"type": "opening_balance", "address": "bank", "balances": {"NIL": "100000"}}),
            json!({"type": "opening_balance", "address": "user", "balances": {"NIL": "500000"}}),
        ];
        let create_transaction = |id, sender, sequence, fields| {
            let signers = if sender == "user" { json!(["k1", "k3"]) } else { json!([]) };
            let mut record = json!({"type": "transaction", "time_us": 1, "id": id, "kind": "normal", "sender": sender,
                "lane": 0, "sequence": sequence, "expiry_height": 99, "fee": "2", "operation_count": 1,
                "transfers": [], "signers": signers});
            merge_fields(&mut record, fields);
            record
        };
        records.push(create_transaction("cancelled", "bank", 5, create_payment("bank", "user", "NIL", 1)));
        for ((id, sender, sequence, reason, fields), height) in transactions.into_iter().zip(1..) {
            let entry =
                json!({"id": id, "status": if reason.is_some() { "rejected" } else { "final" }, "reason": reason});
            records.push(create_transaction(id, sender, sequence, fields));
            records.push(json!({"type": "block", "id": format!("block of {id}"), "time_us": 2, "node": 0,
                "height": height, "hash": format!("h{height}"), "parent_hash": format!("h{}", height - 1),
                "version": 3, "rewards": [["miner", 2]], "transactions": [entry]}));
        }
        // The reserve of `user` is 1 for bytes, 100 for its ninth cell, and 400 × (3 + 2^4 + 2^10) for five accounts.
        for mut answer in [
            json!({"type": "balance", "id": "bank", "address": "bank", "balances": {"NIL": "99985"}, "reserve": "25600",
                "supplies": {"GOLD:bank": "65"}, "signing_policy": {"threshold": 1, "keys": ["bank"]}}),
            json!({"type": "balance", "id": "user", "address": "user", "balances": {"NIL": "499986", "GOLD:bank": "65"},
                "reserve": "417301", "signing_policy": policy}),
            json!({"type": "balance", "id": "miner", "address": "miner", "balances": {"NIL": "196"}, "reserve": "0",
                "signing_policy": {"threshold": 1, "keys": ["miner"]}}),
            json!({"type": "supply", "id": "supply", "asset": "GOLD:bank", "supply": "65", "holder_count": 1,
                "holders": {"user": "65"}}),
        ] {
            merge_fields(&mut answer, json!({"node": 0, "request_time_us": 3, "time_us": 4, "height": 14}));
            records.push(answer);
        }
        records.push(json!({"type": "end", "report": {"submitted_count": 0, "final_count": 0}}));
        Self(records)
    }

    fn run_checks(&self) -> Report {
        let text: String = self.0.iter().map(|record| record.to_string() + "\n").collect();
        check_history(text.as_bytes(), &CheckOptions::default()).unwrap()
    }

    /// Asserts that the first violation of the check `name` contains `expected`.
    #[track_caller]
    fn assert_violation(&self, name: &str, expected: &str) {
        let report = self.run_checks();
        let check = report.checks.iter().find(|check| check.name == name).unwrap();
        assert!(
            check.violations.first().is_some_and(|text| text.contains(expected)),
            "expected {expected:?}:\n{report}"
        );
    }
}

fn mutate_record(id: &str, fields: Value) -> Fixture {
    let mut fixture = Fixture::new();
    merge_fields(fixture.0.iter_mut().find(|record| record["id"] == id).unwrap(), fields);
    fixture
}

#[test]
fn valid_history_passes_with_evidence_for_every_account_check() {
    let report = Fixture::new().run_checks();
    assert_eq!((report.violation_count, report.warning_count), (0, 0), "{report}");
    for kind in [
        "multiple_signatures",
        "replaced_policies",
        "positive_reserves",
        "positive_supplies",
        "issuer_supplies",
        "decided_cancellations",
        "decided_withdrawals",
    ] {
        assert!(report.count_evidence(kind) > 0, "{kind}: {report}");
    }
}

#[test]
fn settlement_instead_of_each_rejection_fails() {
    for (id, expected) in [
        ("overflow", "SupplyOverflow"),
        ("repetition", "GuardConflict"),
        ("late withdrawal", "OfferConsumed"),
        ("withdrawn", "OfferWithdrawn"),
        ("old offer", "OfferUnauthorized"),
        ("sweep", "InsufficientReserve"),
        ("full", "StateFull"),
    ] {
        mutate_record(&format!("block of {id}"), json!({"transactions": [{"id": id, "status": "final"}]}))
            .assert_violation("balance_replay", &format!("{id} is Settled, but the replay gives {expected}"));
    }
}

#[test]
fn rejection_without_its_cause_fails() {
    for (id, fields) in [
        ("overflow", create_payment("bank", "user", "GOLD:bank", u64::MAX - 100)),
        ("repetition", json!({"guard": {"read_height": 4, "owner": 0, "locks": [3]}})),
        ("late withdrawal", json!({"withdrawal": {"offer": "first", "taker": "bank", "lane": 0, "sequence": 3}})),
        ("withdrawn", json!({"offer": "other"})),
        ("old offer", json!({"maker_signers": ["k2", "k3"]})),
        ("sweep", create_payment("bank", "user", "NIL", 74_385)),
        ("header", json!({"account_capacity": 90})),
    ] {
        mutate_record(id, fields).assert_violation("balance_replay", "but the replay gives Settled");
    }
}

#[test]
fn transaction_that_does_not_pay_for_its_signatures_or_bytes_fails() {
    mutate_record("redemption", json!({"fee": "1"})).assert_violation("balance_replay", "FeeBelowMinimum");
    mutate_record("sweep", json!({"byte_count": 96 * 80_000})).assert_violation("balance_replay", "UncoveredReserve");
}

#[test]
fn guard_that_follows_another_transaction_fails() {
    mutate_record("redemption", json!({"guard": {"read_height": 0, "owner": 0, "locks": [], "predecessor": 5}}))
        .assert_violation("balance_replay", "the replay gives GuardConflict");
}

#[test]
fn replaced_repeated_foreign_or_too_few_signers_fail() {
    for signers in [json!([]), json!(["k1"]), json!(["k1", "k1"]), json!(["k1", "k2", "user"])] {
        mutate_record("redemption", json!({"signers": signers}))
            .assert_violation("authorization", "signers of redemption");
    }
    mutate_record("user", json!({"signing_policy": {"threshold": 1, "keys": ["k1", "k2", "k3"]}}))
        .assert_violation("authorization", "user is reported with (1,");
}

#[test]
fn wrong_reserve_or_reward_fails() {
    mutate_record("bank", json!({"reserve": "0"})).assert_violation("reserve_replay", "expected 25600");
    mutate_record("rotation", json!({"byte_count": 400})).assert_violation("reserve_replay", "expected 417300");
    mutate_record("block of issue", json!({"version": 2})).assert_violation("reserve_replay", "expected 0");
    mutate_record("miner", json!({"balances": {"NIL": "197"}})).assert_violation("balance_replay", "196");
}

#[test]
fn wrong_supply_or_holder_fails() {
    for (id, fields) in [
        ("bank", json!({"supplies": {"GOLD:bank": "100"}})),
        ("supply", json!({"supply": "70"})),
        ("supply", json!({"holders": {"user": "64"}, "holder_count": 2})),
        ("supply", json!({"holders": {}, "holder_count": 0})),
    ] {
        mutate_record(id, fields).assert_violation("currency_supply", "65");
    }
}

#[test]
fn wrong_holder_count_does_not_hide_a_missing_holder() {
    mutate_record("supply", json!({"holders": {}, "holder_count": 2}))
        .assert_violation("currency_supply", "holder_count");
}

#[test]
fn the_signers_of_a_foreign_record_replace_those_that_were_sent() {
    let mut fixture = Fixture::new();
    let index = fixture.0.iter().position(|record| record["id"] == "redemption").unwrap();
    fixture.0.insert(index, fixture.0[index].clone());
    merge_fields(&mut fixture.0[index + 1], json!({"kind": "foreign", "signers": ["k2", "k3"]}));
    assert_eq!(fixture.run_checks().violation_count, 0);
    fixture.0[index + 1]["signers"] = json!(["k2"]);
    fixture.assert_violation("authorization", "redemption");
}

#[test]
fn settled_target_of_a_settled_cancellation_fails() {
    for (id, height) in [("cancelled", 11), ("withdrawn", 9)] {
        let mut fixture = Fixture::new();
        let answer = json!({"type": "status", "node": 0, "request_time_us": 3, "time_us": 4, "id": id, "status": "final",
            "risk": 0, "position": {"height": height, "index": 0, "block_hash": format!("h{height}")}});
        fixture.0.insert(fixture.0.len() - 1, answer);
        fixture.assert_violation("cancellation_holds", &format!("both {id} and its cancellation"));
    }
}
