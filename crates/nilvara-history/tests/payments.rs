//! A small history of batches passes, and each rule for payment ids fails on a mutation of it.

use nilvara_history::{CheckOptions, Report, check_history};
use serde_json::{Value, json};

const LAST_HEIGHT: u64 = 300;
const OFFER_HEIGHT: u64 = 290;

struct Fixture {
    /// Each transaction with its height and the reason of each payment.
    batches: Vec<(u64, Value, Value)>,
    answers: Vec<(u64, Value)>,
    base_fee: u64,
}

fn create_batch(id: &str, checked_height: u64, payments: &[(u8, Value)]) -> Value {
    let transfers = payments.iter().filter(|payment| payment.1 == "transfer");
    let transfers =
        Vec::from_iter(transfers.map(|_| json!({"sender": "a", "recipient": "b", "asset": "USD", "amount": "40"})));
    let payments =
        Vec::from_iter(payments.iter().map(|(id, action)| json!({"id": format!("{id:032x}"), "action": action})));
    json!({"type": "transaction", "time_us": 1, "id": id, "kind": "normal", "sender": "a", "fee": "0", "transfers": transfers,
        "batch": {"checked_height": checked_height, "payments": payments}})
}

fn create_answer(id: u8, status: &str, outcome: Option<(&str, u64)>) -> Value {
    let position = outcome.map(|(_, height)| json!({"height": height, "index": 0, "block_hash": format!("h{height}")}));
    json!({"id": format!("{id:032x}"), "status": status, "transaction_id": outcome.map(|outcome| outcome.0),
        "position": position, "risk": 1e-9})
}

impl Fixture {
    /// Id 1 settles and is then skipped, 2 is cancelled, 3 is closed and retried, and 4 is retained for a late attempt.
    fn new() -> Self {
        let [transfer, cancel, close] = ["transfer", "cancel", "close"].map(Value::from);
        let retain = json!({"retain": {"account": "a", "id": format!("{:032x}", 4), "duration_seconds": 1_000}});
        let mut offer = create_batch("offer", 4, &[(4, transfer.clone())]);
        offer["batch"]["is_long_lived"] = true.into();
        Self {
            batches: vec![
                (1, create_batch("first", 0, &[(1, transfer.clone())]), json!([null])),
                (2, create_batch("overlap", 0, &[(1, transfer.clone()), (2, cancel)]), json!(["duplicate", null])),
                (3, create_batch("close", 2, &[(3, close)]), json!(["expired"])),
                (4, create_batch("retry", 3, &[(3, transfer)]), json!([null])),
                (5, create_batch("retain", 4, &[(9, retain)]), json!([null])),
                (OFFER_HEIGHT, offer, json!(["insufficient_funds"])),
            ],
            base_fee: 0,
            answers: vec![
                (0, create_answer(1, "not_found", None)),
                (2, create_answer(1, "final", Some(("first", 1)))),
                (3, create_answer(3, "expired", Some(("close", 3)))),
                (3, create_answer(3, "pending", None)),
                (9, create_answer(2, "cancelled", Some(("overlap", 2)))),
                (9, create_answer(3, "unknown", None)),
            ],
        }
    }

    fn run_checks(&self) -> Report {
        let mut records = vec![
            json!({"type": "header", "version": 3, "genesis_hash": "h0", "native_asset": "NIL", "risk_bound": 1e-9,
                "delay_bound_ms": 2000, "account_capacity": 100, "nodes": [{"index": 0, "honest": true, "weight_share": 1.0}]}),
            json!({"type": "opening_balance", "address": "a", "balances": {"NIL": "10", "USD": "100"}}),
        ];
        records.extend(self.batches.iter().map(|entry| entry.1.clone()));
        records.extend((1..=LAST_HEIGHT).map(|height| {
            let entries = self.batches.iter().filter(|entry| entry.0 == height);
            let entries = entries.map(|entry| json!({"id": entry.1["id"], "status": "final", "payment_reasons": entry.2}));
            json!({"type": "block", "time_us": 2, "node": 0, "height": height, "hash": format!("h{height}"), "version": 4,
                "parent_hash": format!("h{}", height - 1), "timestamp_ms": 1_000 * height, "base_fee": self.base_fee, "transactions": Vec::from_iter(entries)})
        }));
        records.extend(self.answers.iter().map(|(checked_height, answer)| {
            json!({"type": "payment_lookup", "time_us": 4, "request_time_us": 3, "node": 0, "account": "a",
                "checked_height": checked_height, "results": [answer]})
        }));
        records.push(json!({"type": "end", "report": {"submitted_count": 0, "final_count": 0}}));
        let text: String = records.iter().map(|record| format!("{record}\n")).collect();
        check_history(text.as_bytes(), &CheckOptions::default()).unwrap()
    }
}

#[track_caller]
fn assert_violation(check_name: &str, expected: &str, mutate: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    mutate(&mut fixture);
    let report = fixture.run_checks();
    let check = report.checks.iter().find(|check| check.name == check_name).unwrap();
    assert!(check.violations.iter().any(|message| message.contains(expected)), "expected {expected:?}:\n{report}");
}

#[test]
fn valid_batches_pass_with_evidence() {
    let report = Fixture::new().run_checks();
    assert_eq!((report.violation_count, report.warning_count), (0, 0), "{report}");
    for kind in ["skipped_payments", "cancelled_payments", "expired_payments", "decided_lookups", "undecided_lookups"] {
        assert!(report.count_evidence(kind) > 0, "{kind}: {report}");
    }
}

#[test]
fn outcome_after_a_settlement_or_a_cancellation_fails() {
    for (id, expected) in [(1, "after it was final"), (2, "after it was cancelled")] {
        let late_attempt = (7, create_batch("late", 6, &[(id, "transfer".into())]), json!([null]));
        assert_violation("paid_once", expected, |fixture| fixture.batches.push(late_attempt));
    }
}

#[test]
fn batch_that_the_rules_exclude_fails() {
    let assert_invalid = |expected, index: usize, field: &str, value: Value| {
        assert_violation("balance_replay", expected, |fixture| fixture.batches[index].1["batch"][field] = value);
    };
    assert_invalid("DuplicatePayments", 3, "checked_height", 2.into());
    assert_invalid("DuplicatePayments", 1, "is_atomic", true.into());
    assert_invalid("OutsideWindow", 0, "checked_height", 1.into());
    assert_invalid("OutsideWindow", 5, "is_long_lived", false.into());
    assert_violation("balance_replay", "OutsideWindow", |fixture| fixture.batches[4].0 = 261);
    assert_violation("balance_replay", "OutsideWindow", |fixture| {
        fixture.batches[4].1["batch"]["payments"][0]["action"]["retain"]["duration_seconds"] = 100.into();
    });
}

#[test]
fn wrong_payment_result_fails() {
    assert_violation("balance_replay", "gives Duplicate, Settled", |fixture| {
        fixture.batches[1].2 = json!([null, null])
    });
    assert_violation("balance_replay", "gives Expired", |fixture| {
        fixture.batches[3].1["batch"]["payments"][0]["deadline_ms"] = 3_999.into();
    });
    assert_violation("authorization", "do not satisfy", |fixture| {
        let batch = &mut fixture.batches[0].1["batch"];
        (batch["fee_payer"], batch["fee_payer_signers"]) = ("b".into(), json!(["a"]));
    });
}

/// Gives the secondary id 7 to the payment at height 1, and to a rival at height 7.
fn add_rival(fixture: &mut Fixture, checked_height: u64, reason: Value) {
    fixture.batches.push((7, create_batch("rival", checked_height, &[(5, "transfer".into())]), json!([reason])));
    for index in [0, 6] {
        fixture.batches[index].1["batch"]["payments"][0]["secondary_id"] = format!("{:032x}", 7).into();
    }
}

#[test]
fn secondary_id_rejects_exactly_the_payments_that_have_not_checked_its_settlement() {
    for (checked_height, reason) in [(0, "conflict"), (1, "insufficient_funds")] {
        let mut fixture = Fixture::new();
        add_rival(&mut fixture, checked_height, reason.into());
        assert_eq!(fixture.run_checks().violation_count, 0);
    }
    assert_violation("balance_replay", "gives Conflict", |fixture| add_rival(fixture, 0, Value::Null));
    assert_violation("balance_replay", "gives InsufficientFunds", |fixture| add_rival(fixture, 1, "conflict".into()));
    assert_violation("balance_replay", "OutsideWindow", |fixture| {
        fixture.batches[5].1["batch"]["payments"][0]["secondary_id"] = format!("{:032x}", 7).into();
    });
}

#[test]
fn lookup_that_differs_from_the_blocks_fails() {
    for (checked_height, answer) in [
        (1, create_answer(1, "not_found", None)),
        (2, create_answer(2, "pending", None)),
        (2, create_answer(1, "final", Some(("overlap", 2)))),
        (4, create_answer(3, "expired", Some(("close", 3)))),
        (3, create_answer(3, "final", Some(("retry", 4)))),
    ] {
        assert_violation("payment_answers", "but the final blocks", |fixture| {
            fixture.answers.push((checked_height, answer))
        });
    }
}

#[test]
fn base_fee_that_the_use_does_not_give_fails() {
    assert_violation("balance_replay", "base_fee is reported with 1, expected 0", |fixture| fixture.base_fee = 1);
}
