//! A small history of instructions passes, and each rule for them fails on a mutation of it.

use nilvara_history::{CheckOptions, Report, check_history};
use serde_json::{Value, json};

const LAST_HEIGHT: u64 = 9;
const DEADLINE_MS: u64 = 6_000;

/// A payer, a payee, an asset and an amount.
type Leg = (&'static str, &'static str, &'static str, u64);

const FORWARD_LEG: Leg = ("a", "b", "EUR", 500);
const BACKWARD_LEG: Leg = ("b", "a", "EUR", 500);
const TRADE_LEGS: [Leg; 2] = [("a", "b", "USD", 10), ("b", "a", "GBP", 20)];
const HOLD_LEG: Leg = ("a", "b", "USD", 80);

/// A batch with one payment, in the block at `height`, whose time is `height` seconds.
#[derive(Clone)]
struct Entry {
    name: &'static str,
    height: u64,
    sender: &'static str,
    id: u8,
    action: Value,
    legs: Vec<Leg>,
    reason: Option<&'static str>,
    acceptance_deadline_ms: Option<u64>,
}

struct Fixture {
    entries: Vec<Entry>,
    /// A height, and what a node reports for id 1 of account `a`.
    answers: Vec<(u64, &'static str)>,
}

fn format_id(id: u8) -> String {
    format!("{id:032x}")
}

fn create_entry(name: &'static str, height: u64, sender: &'static str, id: u8, action: Value, legs: &[Leg]) -> Entry {
    Entry { name, height, sender, id, action, legs: legs.to_vec(), reason: None, acceptance_deadline_ms: None }
}

fn create_terms(kind: &str) -> Value {
    json!({"kind": kind, "not_before_ms": if kind == "trade" { 3_000 } else { 0 }})
}

fn create_resolution(number: u64, kind: &str, result: &str) -> Value {
    json!({"resolve": {"number": number, "terms": create_terms(kind), "result": result}})
}

fn create_decision(id: u8, posted_amount: u64) -> Value {
    json!({"decide": {"sender": "a", "id": format_id(id), "posted_amount": posted_amount.to_string()}})
}

impl Fixture {
    /// Two unfunded transfers offset each other, a trade waits for its earliest time, a hold is posted, and a transfer expires.
    fn new() -> Self {
        let create_queue = |kind| json!({"queue": create_terms(kind)});
        let entries = vec![
            create_entry("queue-forward", 1, "a", 1, create_queue("transfer"), &[FORWARD_LEG]),
            create_entry("queue-backward", 1, "b", 1, create_queue("transfer"), &[BACKWARD_LEG]),
            Entry {
                acceptance_deadline_ms: Some(1_000),
                ..create_entry("queue-trade", 1, "a", 2, create_queue("trade"), &TRADE_LEGS)
            },
            create_entry("queue-hold", 1, "a", 3, create_queue("hold"), &[HOLD_LEG]),
            create_entry("queue-unfunded", 1, "a", 4, create_queue("transfer"), &[FORWARD_LEG]),
            Entry {
                reason: Some("insufficient_funds"),
                ..create_entry("overdraft", 2, "a", 5, "transfer".into(), &[("a", "b", "USD", 21)])
            },
            create_entry("consent", 2, "a", 6, create_decision(2, 0), &[]),
            create_entry("forward", 2, "a", 1, create_resolution(0, "transfer", "settled"), &[FORWARD_LEG]),
            create_entry("backward", 2, "b", 1, create_resolution(1, "transfer", "settled"), &[BACKWARD_LEG]),
            create_entry("trade", 3, "a", 2, create_resolution(2, "trade", "settled"), &TRADE_LEGS),
            create_entry("post", 4, "b", 7, create_decision(3, 30), &[]),
            create_entry("hold", 8, "a", 3, create_resolution(3, "hold", "settled"), &[("a", "b", "USD", 30)]),
            Entry {
                reason: Some("expired"),
                ..create_entry("expiry", 7, "a", 4, create_resolution(4, "transfer", "expired"), &[])
            },
        ];
        Self { entries, answers: vec![(0, "not_found"), (1, "queued")] }
    }

    fn get_entry(&mut self, name: &str) -> &mut Entry {
        self.entries.iter_mut().find(|entry| entry.name == name).unwrap()
    }

    fn run_checks(&self) -> Report {
        let mut records = vec![
            json!({"type": "header", "version": 3, "genesis_hash": "h0", "native_asset": "NIL", "risk_bound": 1e-9,
                "delay_bound_ms": 2000, "account_capacity": 100, "nodes": [{"index": 0, "honest": true, "weight_share": 1.0}]}),
            json!({"type": "opening_balance", "address": "a", "balances": {"USD": "100"}}),
            json!({"type": "opening_balance", "address": "b", "balances": {"GBP": "20"}}),
        ];
        records.extend(self.entries.iter().map(describe_transaction));
        records.extend((1..=LAST_HEIGHT).map(|height| {
            let entries = self.entries.iter().filter(|entry| entry.height == height);
            let entries = entries.map(|entry| json!({"id": entry.name, "status": "final", "payment_reasons": [entry.reason]}));
            json!({"type": "block", "time_us": 2, "node": 0, "height": height, "hash": format!("h{height}"), "version": 4,
                "parent_hash": format!("h{}", height - 1), "timestamp_ms": 1_000 * height, "transactions": Vec::from_iter(entries)})
        }));
        records.extend(self.answers.iter().map(|&(checked_height, status)| {
            let position = (status == "queued").then(|| json!({"height": 1, "index": 0, "block_hash": "h1"}));
            json!({"type": "payment_lookup", "time_us": 4, "request_time_us": 3, "node": 0, "account": "a", "checked_height": checked_height,
                "results": [{"id": format_id(1), "status": status, "transaction_id": "queue-forward", "position": position, "risk": 1e-9}]})
        }));
        records.push(json!({"type": "balance", "time_us": 4, "request_time_us": 3, "node": 0, "address": "a", "height": LAST_HEIGHT,
            "balances": {"USD": "60", "GBP": "20"}, "reserve": "0", "signing_policy": {"threshold": 1, "keys": ["a"]}}));
        records.push(json!({"type": "end", "report": {"submitted_count": 0, "final_count": 0}}));
        let text: String = records.iter().map(|record| format!("{record}\n")).collect();
        check_history(text.as_bytes(), &CheckOptions::default()).unwrap()
    }
}

fn describe_transaction(entry: &Entry) -> Value {
    let describe_leg = |&(sender, recipient, asset, amount): &Leg| json!({"sender": sender, "recipient": recipient, "asset": asset, "amount": amount.to_string()});
    let mut action = entry.action.clone();
    if let Some(resolution) = action.get_mut("resolve") {
        resolution["leg_count"] = entry.legs.len().into();
    }
    let payment = json!({"id": format_id(entry.id), "deadline_ms": DEADLINE_MS, "acceptance_deadline_ms": entry.acceptance_deadline_ms, "action": action});
    json!({"type": "transaction", "time_us": 1, "id": entry.name, "kind": "normal", "sender": entry.sender, "fee": "0",
        "transfers": Vec::from_iter(entry.legs.iter().map(describe_leg)),
        "batch": {"checked_height": entry.height - 1, "payments": [payment]}})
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
fn valid_instructions_pass_with_evidence() {
    let report = Fixture::new().run_checks();
    assert_eq!((report.violation_count, report.warning_count), (0, 0), "{report}");
    for kind in ["netted_legs", "settled_queued_transfers", "settled_trades", "posted_holds", "expired_instructions"] {
        assert!(report.count_evidence(kind) > 0, "{kind}: {report}");
    }
}

#[test]
fn set_with_a_negative_balance_fails() {
    assert_violation("settlement_sets", "debits 500 EUR from a, which has 0", |fixture| {
        fixture.get_entry("backward").height = 3
    });
    assert_violation("settlement_sets", "debits 21 USD from a, which has 20", |fixture| {
        ["queue-trade", "trade"].into_iter().for_each(|name| fixture.get_entry(name).legs[0].3 = 21);
    });
}

#[test]
fn lone_or_altered_leg_fails() {
    assert_violation("settlement_sets", "moves 1 legs", |fixture| fixture.get_entry("trade").legs.truncate(1));
    assert_violation("settlement_sets", "which differ", |fixture| fixture.get_entry("trade").legs[1].3 = 19);
    assert_violation("settlement_sets", "which differ", |fixture| fixture.get_entry("hold").legs = vec![HOLD_LEG]);
    assert_violation("settlement_sets", "which differ", |fixture| fixture.get_entry("expiry").legs = vec![FORWARD_LEG]);
    assert_violation("settlement_sets", "another number", |fixture| {
        fixture.get_entry("trade").action["resolve"]["number"] = 9.into()
    });
}

#[test]
fn acceptance_after_its_deadline_fails() {
    assert_violation("balance_replay", "gives Expired", |fixture| {
        fixture.get_entry("queue-trade").acceptance_deadline_ms = Some(999)
    });
}

#[test]
fn second_settlement_fails() {
    for (check_name, expected) in [("settlement_sets", "is not open"), ("paid_once", "after it was final")] {
        for height in [3, 5] {
            assert_violation(check_name, expected, |fixture| {
                let entry = Entry { name: "repetition", height, ..fixture.get_entry("trade").clone() };
                fixture.entries.push(entry);
            });
        }
    }
}

#[test]
fn resolution_at_the_wrong_time_fails() {
    assert_violation("settlement_sets", "expected Some(Expired)", |fixture| fixture.get_entry("trade").height = 7);
    assert_violation("settlement_sets", "expected None", |fixture| fixture.get_entry("trade").height = 2);
    assert_violation("settlement_sets", "as Expired with Expired, expected Some(Settled)", |fixture| {
        fixture.get_entry("expiry").height = 6
    });
    assert_violation("settlement_sets", "expected None", |fixture| fixture.get_entry("hold").height = 3);
    assert_violation("balance_replay", "EarlyResolution", |fixture| fixture.get_entry("trade").height = 4);
}

#[test]
fn settlement_after_a_cancellation_or_new_keys_fails() {
    let policy = json!({"set_policy": {"threshold": 1, "keys": ["b"]}});
    for (expected, entry) in [
        ("expected Some(Cancelled)", create_entry("cancel", 2, "a", 1, "cancel".into(), &[])),
        ("expected Some(Cancelled)", create_entry("void", 2, "b", 8, create_decision(2, 0), &[])),
        ("expected Some(KeysChanged)", create_entry("policy", 3, "b", 8, policy, &[])),
    ] {
        assert_violation("settlement_sets", expected, |fixture| fixture.entries.insert(5, entry));
    }
    assert_violation("settlement_sets", "as Cancelled with Settled, expected Some(Settled)", |fixture| {
        let entry = fixture.get_entry("trade");
        (entry.action["resolve"]["result"], entry.legs) = ("cancelled".into(), Vec::new());
    });
}

#[test]
fn payment_that_ignores_an_instruction_fails() {
    assert_violation("balance_replay", "gives InsufficientFunds", |fixture| {
        fixture.get_entry("overdraft").reason = None
    });
    assert_violation("balance_replay", "gives InsufficientFunds", |fixture| {
        fixture.get_entry("queue-hold").legs[0].3 = 101
    });
    assert_violation("balance_replay", "DuplicatePayments", |fixture| fixture.get_entry("overdraft").id = 1);
    assert_violation("balance_replay", "DuplicatePayments", |fixture| {
        fixture.entries.insert(5, create_entry("cancel", 2, "a", 2, "cancel".into(), &[]));
    });
}

#[test]
fn decision_that_is_not_permitted_fails() {
    for (decider, posted_amount, height) in [("a", 30, 4), ("a", 0, 4), ("b", 81, 4), ("c", 30, 4), ("b", 30, 1)] {
        assert_violation("balance_replay", "gives InstructionUnavailable", |fixture| {
            *fixture.get_entry("post") =
                create_entry("post", height, decider, 7, create_decision(3, posted_amount), &[]);
        });
    }
}

#[test]
fn lookup_that_differs_from_the_instruction_fails() {
    for answer in [(1, "pending"), (1, "not_found"), (2, "queued")] {
        assert_violation("payment_answers", "but the final blocks", |fixture| fixture.answers.push(answer));
    }
}
