//! A small valid history passes, and each check fails on a mutation of it.

use nilvara_history::{CheckOptions, Report, Verdict, check_history};
use serde_json::{Value, json};

/// Records in file order, each with a label by which a test changes it.
struct Fixture(Vec<(&'static str, Value)>);

fn merge_fields(mut record: Value, fields: Value) -> Value {
    record.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    record
}

fn create_record(kind: &str, time_us: u64, node: usize, fields: Value) -> Value {
    merge_fields(json!({"type": kind, "time_us": time_us, "request_time_us": time_us - 1, "node": node}), fields)
}

fn create_transfer(sender: &str, recipient: &str, amount: u64) -> Value {
    json!({"sender": sender, "recipient": recipient, "asset": "USD", "amount": amount.to_string()})
}

fn create_transaction(time_us: u64, id: &str, sequence: u64, amount: u64) -> Value {
    json!({"type": "transaction", "time_us": time_us, "id": id, "kind": "normal", "sender": "a", "lane": 7,
        "sequence": sequence, "expiry_height": u64::MAX, "fee": "1", "transfers": [create_transfer("a", "b", amount)]})
}

fn create_outcome(id: &str, reason: Option<&str>, height: u64, index: u32) -> Value {
    json!({"id": id, "status": if reason.is_some() { "rejected" } else { "final" }, "reason": reason, "risk": 1e-5,
        "position": {"height": height, "index": index, "block_hash": format!("h{height}")}})
}

fn create_block(time_us: u64, height: u64, entries: &[(&str, Option<&str>)]) -> Value {
    let transactions: Vec<_> = entries.iter().map(|&(id, reason)| create_outcome(id, reason, height, 0)).collect();
    json!({"type": "block", "time_us": time_us, "node": 0, "height": height, "hash": format!("h{height}"),
        "parent_hash": format!("h{}", height - 1), "transactions": transactions})
}

impl Fixture {
    /// A payment, its double spend and an overdraft; a restart of node 1; then a payment during a partition.
    fn new() -> Self {
        let nodes = [0, 1].map(|index| json!({"index": index, "honest": true, "weight_share": 0.5}));
        let header = json!({"type": "header", "version": 1, "genesis_hash": "h0", "native_asset": "NIL",
            "risk_bound": 1e-4, "delay_bound_ms": 2000, "nodes": nodes});
        let create_pending = |id| json!({"results": [{"id": id, "status": "pending", "reason": "awaiting_block"}]});
        let create_fault = |time_us, sides: Value| {
            create_record("fault", time_us, 0, json!({"sides": sides, "one_way": false, "delay_ms": 0}))
        };
        let payment = create_outcome("payment", None, 1, 0);
        let first_block = json!({"height": 1, "hash": "h1", "risk": 1e-4, "status": "final"});
        let balance = json!({"address": "a", "height": 3, "balances": {"NIL": "7", "USD": "30", "EUR": "0"}});
        Self(vec![
            ("header", header),
            ("opening", json!({"type": "opening_balance", "address": "a", "balances": {"NIL": "10", "USD": "100"}})),
            ("payment", create_transaction(10, "payment", 0, 60)),
            ("rival", create_transaction(10, "rival", 0, 70)),
            ("overdraft", create_transaction(10, "overdraft", 1, 41)),
            ("submit", create_record("submit", 20, 0, create_pending("payment"))),
            ("final", create_record("final", 30, 1, first_block.clone())),
            ("block 1", create_block(30, 1, &[("payment", None), ("overdraft", Some("insufficient_funds"))])),
            ("sender", create_record("status", 40, 0, payment.clone())),
            ("recipient", create_record("status", 40, 1, payment.clone())),
            ("loser", create_record("status", 40, 1, create_outcome("rival", Some("conflict"), 1, 0))),
            ("resend", create_record("submit", 50, 1, json!({"results": [payment]}))),
            ("outage", create_record("unreachable", 60, 1, json!({}))),
            ("reread", create_record("reread", 70, 1, first_block)),
            ("restarted", create_record("node_status", 70, 1, json!({"final_height": 1, "final_hash": "h1"}))),
            ("withheld", create_transaction(110, "withheld", 2, 10)),
            ("withheld submit", create_record("submit", 120, 0, create_pending("withheld"))),
            ("block 2", create_block(130, 2, &[])),
            ("block 3", create_block(210, 3, &[("withheld", None)])),
            ("balance", create_record("balance", 220, 0, balance)),
            ("partition", create_fault(100, json!([[0], [1]]))),
            ("heal", create_fault(200, json!([]))),
            ("end", json!({"type": "end", "report": {"submitted_count": 4, "final_count": 2}})),
        ])
    }

    fn set_fields(mut self, label: &str, fields: Value) -> Self {
        let record = &mut self.0.iter_mut().find(|entry| entry.0 == label).unwrap().1;
        *record = merge_fields(record.take(), fields);
        self
    }

    fn remove_record(mut self, label: &str) -> Self {
        self.0.retain(|entry| entry.0 != label);
        self
    }

    fn to_text(&self) -> String {
        self.0.iter().map(|(_, record)| record.to_string() + "\n").collect()
    }

    fn run_checks(&self, replaced_disks: Option<Vec<usize>>) -> Report {
        check_history(self.to_text().as_bytes(), &CheckOptions { replaced_disks, has_power_losses: false }).unwrap()
    }

    #[track_caller]
    fn assert_failures(&self, expected: &[&str]) {
        let report = self.run_checks(Some(Vec::new()));
        let failed_checks = report.checks.iter().filter(|check| check.violation_count > 0);
        assert_eq!(failed_checks.map(|check| check.name).collect::<Vec<_>>(), expected, "{report}");
        assert_eq!(report.verdict, if expected.is_empty() { Verdict::Passed } else { Verdict::Failed });
    }
}

fn mutate_record(label: &str, fields: Value) -> Fixture {
    Fixture::new().set_fields(label, fields)
}

#[test]
fn valid_history_passes_with_evidence_for_every_check() {
    let report = Fixture::new().run_checks(None);
    assert_eq!((report.verdict, report.warning_count), (Verdict::Passed, 0), "{report}");
    for check in report.checks.iter().filter(|check| check.name != "halt_is_reported") {
        assert!(check.has_evidence() && check.evidence.values().all(|&count| count > 0), "{report}");
    }
}

#[test]
fn history_without_transfers_is_inconclusive() {
    let mut fixture = mutate_record("end", json!({"report": {"submitted_count": 0, "final_count": 0}}));
    fixture.0.retain(|entry| ["header", "final", "partition", "end"].contains(&entry.0));
    assert_eq!(fixture.run_checks(None).verdict, Verdict::Inconclusive);
}

#[test]
fn every_truncation_is_an_error() {
    let text = Fixture::new().to_text();
    for length in 0..text.len() - 1 {
        let error = check_history(&text.as_bytes()[..length], &CheckOptions::default()).unwrap_err();
        assert!(error.to_string().contains("truncated"), "length {length}: {error:#}");
    }
}

#[test]
fn malformed_history_is_an_error_that_names_the_cause() {
    for (text, expected) in [
        (mutate_record("header", json!({"version": 4})).to_text(), "format version is 4"),
        (mutate_record("payment", json!({"fee": "-1"})).to_text(), "line 3: amount \"-1\""),
        (mutate_record("sender", json!({"position": null})).to_text(), "no `position`"),
        (Fixture::new().remove_record("header").to_text(), "`header` must be line 1"),
        (Fixture::new().remove_record("payment").to_text(), "no earlier `transaction` record"),
        (Fixture::new().to_text().repeat(2), "follows the `end` record"),
    ] {
        let error = check_history(text.as_bytes(), &CheckOptions::default()).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn missing_records_fail() {
    Fixture::new().remove_record("block 2").assert_failures(&["complete_record"]);
    Fixture::new().remove_record("block 3").assert_failures(&["complete_record"]);
    Fixture::new().remove_record("rival").remove_record("loser").assert_failures(&["complete_record"]);
}

#[test]
fn pruned_history_warns_that_balances_are_unchecked() {
    let fixture = mutate_record("end", json!({"report": {"submitted_count": 4, "final_count": 1}}));
    let report = fixture.remove_record("block 1").run_checks(None);
    assert_eq!(report.verdict, Verdict::Passed, "{report}");
    assert!(report.to_string().contains("balances cannot be replayed"));
}

#[test]
fn conflicting_final_blocks_fail() {
    for (label, field) in [
        ("final", "hash"),
        ("reread", "hash"),
        ("restarted", "final_hash"),
        ("block 3", "parent_hash"),
        ("header", "genesis_hash"),
    ] {
        mutate_record(label, json!({field: "other"})).assert_failures(&["one_final_prefix"]);
    }
}

#[test]
fn changed_position_or_result_fails() {
    mutate_record("loser", create_outcome("rival", Some("conflict"), 1, 1)).assert_failures(&["never_reordered"]);
    for outcome in [create_outcome("payment", None, 1, 1), create_outcome("payment", Some("expired"), 1, 0)] {
        mutate_record("recipient", outcome).assert_failures(&["never_reordered", "nodes_agree"]);
    }
}

#[test]
fn undecided_answer_after_final_fails_unless_the_requests_overlap() {
    for (status, reason) in [("pending", "awaiting_votes"), ("unknown", "not_seen")] {
        let fixture = mutate_record("recipient", json!({"status": status, "reason": reason}));
        fixture.assert_failures(&["never_reversed"]);
        fixture.set_fields("recipient", json!({"request_time_us": 29})).assert_failures(&[]);
    }
}

#[test]
fn double_spend_or_sequence_gap_fails() {
    mutate_record("withheld", json!({"sequence": 0})).assert_failures(&[
        "complete_record",
        "no_double_spend",
        "never_reversed",
    ]);
    mutate_record("withheld", json!({"sequence": 3})).assert_failures(&["no_double_spend"]);
    mutate_record("loser", create_outcome("rival", None, 1, 0))
        .assert_failures(&["never_reordered", "no_double_spend"]);
}

#[test]
fn wrong_execution_fails() {
    for (label, fields) in [
        ("block 1", create_block(30, 1, &[("payment", None), ("overdraft", None)])),
        ("overdraft", create_transaction(10, "overdraft", 1, 40)),
        ("overdraft", json!({"fee": "0"})),
        ("withheld", json!({"fee": "9"})),
        ("withheld", json!({"expiry_height": 2})),
        ("balance", json!({"balances": {"NIL": "7", "USD": "31"}})),
        ("balance", json!({"balances": {"NIL": "7"}})),
    ] {
        mutate_record(label, fields).assert_failures(&["balance_replay"]);
    }
    mutate_record("withheld", json!({"expiry_height": 3})).assert_failures(&[]);
}

#[test]
fn replay_rejects_a_whole_batch_and_an_exchange_that_funds_itself() {
    for second_transfer in [create_transfer("a", "b", 21), create_transfer("b", "a", 61)] {
        let transfers = [create_transfer("a", "b", 20), second_transfer];
        mutate_record("overdraft", json!({"transfers": transfers})).assert_failures(&[]);
    }
}

#[test]
fn only_the_issuer_sends_an_issued_asset_without_a_balance() {
    for (asset, expected) in [("GOLD:a", &[][..]), ("GOLD:b", &["balance_replay"])] {
        let transfers =
            [create_transfer("a", "b", 10), merge_fields(create_transfer("a", "b", 5), json!({"asset": asset}))];
        mutate_record("withheld", json!({"transfers": transfers})).assert_failures(expected);
    }
}

#[test]
fn wrong_rejection_reason_fails_also_for_a_foreign_transaction() {
    let fixture = mutate_record(
        "block 1",
        create_block(30, 1, &[("payment", None), ("overdraft", Some("insufficient_reserve"))]),
    );
    fixture.assert_failures(&["balance_replay"]);
    let fixture = fixture.set_fields("end", json!({"report": {"submitted_count": 3, "final_count": 2}}));
    fixture.set_fields("overdraft", json!({"kind": "foreign"})).assert_failures(&["balance_replay"]);
}

#[test]
fn lost_final_block_fails_unless_the_disk_was_replaced() {
    let empty_status = json!({"final_height": 0, "final_hash": "h0"});
    for fixture in [
        mutate_record("reread", json!({"status": "missing", "hash": null})),
        mutate_record("restarted", merge_fields(empty_status.clone(), json!({"withheld_reason": "syncing"}))),
    ] {
        fixture.assert_failures(&["survives_restart"]);
        let (replaced, unknown) = (fixture.run_checks(Some(vec![1])), fixture.run_checks(None));
        assert_eq!((replaced.verdict, replaced.warning_count), (Verdict::Passed, 0));
        assert_eq!((unknown.verdict, unknown.warning_count), (Verdict::Passed, 1));
    }
    assert_eq!(mutate_record("restarted", empty_status).run_checks(Some(vec![1])).verdict, Verdict::Failed);
}

#[test]
fn power_loss_excuses_a_withheld_outcome_but_no_lost_block() {
    let options = CheckOptions { replaced_disks: Some(Vec::new()), has_power_losses: true };
    let check_fixture = |fixture: Fixture| check_history(fixture.to_text().as_bytes(), &options).unwrap().verdict;
    let withhold_outcome = |reason| {
        let answer = json!({"id": "payment", "status": "unknown", "reason": reason});
        let mut fixture = Fixture::new();
        let index = fixture.0.iter().position(|entry| entry.0 == "restarted").unwrap();
        fixture.0.insert(index, ("answer", create_record("status", 70, 1, answer)));
        fixture
    };
    withhold_outcome("syncing").assert_failures(&["survives_restart"]);
    assert_eq!(check_fixture(withhold_outcome("syncing")), Verdict::Passed);
    assert_eq!(check_fixture(withhold_outcome("not_seen")), Verdict::Failed);
    let empty_status = json!({"final_height": 0, "final_hash": "h0", "withheld_reason": "syncing"});
    assert_eq!(check_fixture(mutate_record("restarted", empty_status)), Verdict::Failed);
}

#[test]
fn power_loss_excuses_a_withheld_outcome_for_60_seconds_after_the_node_can_catch_up() {
    const SECOND_US: u64 = 1_000_000;
    let create_event = |kind, seconds, node, fields| create_record(kind, seconds * SECOND_US, node, fields);
    let create_outage = |seconds, node| create_event("unreachable", seconds, node, json!({}));
    let create_fault =
        |seconds, sides| create_event("fault", seconds, 0, json!({"sides": sides, "one_way": false, "delay_ms": 0}));
    let create_status =
        |seconds, node| create_event("node_status", seconds, node, json!({"final_height": 3, "final_hash": "h3"}));
    let new_block = merge_fields(create_block(100 * SECOND_US, 4, &[]), json!({"node": 2}));
    for (events, start_seconds) in [
        (vec![], 0),
        (vec![create_outage(10, 1), create_status(100, 1)], 100),
        (vec![create_outage(10, 0), create_status(100, 0)], 100),
        (vec![create_outage(10, 0), new_block], 100),
        (vec![create_fault(10, json!([[0], [1]])), create_fault(100, json!([]))], 100),
    ] {
        for (seconds, expected) in [(59, 0), (61, 1)] {
            let answer = json!({"id": "payment", "status": "unknown", "reason": "syncing"});
            let mut fixture = Fixture::new();
            let records = events.iter().cloned().chain([create_event("status", start_seconds + seconds, 1, answer)]);
            let end_index = fixture.0.len() - 1;
            fixture.0.splice(end_index..end_index, records.map(|record| ("event", record)));
            let options = CheckOptions { replaced_disks: Some(Vec::new()), has_power_losses: true };
            let report = check_history(fixture.to_text().as_bytes(), &options).unwrap();
            let check = report.checks.iter().find(|check| check.name == "survives_restart").unwrap();
            assert_eq!(check.violation_count, expected, "{seconds} s after {events:?}");
        }
    }
}

#[test]
fn finality_during_a_partition_or_an_excess_delay_fails() {
    let mutate_fault = |fields| mutate_record("heal", json!({"time_us": 300})).set_fields("partition", fields);
    mutate_fault(json!({})).assert_failures(&["finality_withheld"]);
    mutate_fault(json!({"one_way": true})).assert_failures(&["finality_withheld"]);
    mutate_fault(json!({"sides": [], "delay_ms": 5000})).assert_failures(&["finality_withheld"]);
    mutate_fault(json!({"sides": [], "delay_ms": 2000})).assert_failures(&[]);
    let has_recovery = json!({"has_recovery": true});
    mutate_fault(json!({})).set_fields("block 1", has_recovery.clone()).assert_failures(&[]);
    mutate_fault(json!({})).set_fields("block 3", has_recovery.clone()).assert_failures(&[]);
    let mut late_recovery = mutate_fault(json!({}));
    late_recovery.0.insert(1, ("block 4", merge_fields(create_block(230, 4, &[]), has_recovery)));
    late_recovery.assert_failures(&["finality_withheld"]);
    for (shares, expected) in [([0.7, 0.3], &[][..]), ([0.3, 0.7], &["finality_withheld"])] {
        let nodes = [0, 1].map(|index| json!({"index": index, "honest": true, "weight_share": shares[index]}));
        mutate_fault(json!({})).set_fields("header", json!({"nodes": nodes})).assert_failures(expected);
    }
}

#[test]
fn pending_answer_without_a_reason_fails() {
    let results = json!({"results": [{"id": "payment", "status": "pending"}]});
    mutate_record("submit", results).assert_failures(&["pending_has_reason"]);
}

#[test]
fn missing_or_excess_risk_fails() {
    for label in ["final", "sender", "reread"] {
        for risk in [json!(1.1e-4), json!(-1.0), json!(null)] {
            mutate_record(label, json!({"risk": risk})).assert_failures(&["risk_within_bound"]);
        }
    }
}

#[test]
fn vote_risk_may_be_null_but_not_above_the_risk() {
    for label in ["final", "sender", "reread"] {
        mutate_record(label, json!({"vote_risk": null})).assert_failures(&[]);
        mutate_record(label, json!({"risk": 1e-6, "vote_risk": 1e-6})).assert_failures(&[]);
        mutate_record(label, json!({"risk": 1e-6, "vote_risk": 1e-5})).assert_failures(&["risk_within_bound"]);
    }
}

#[test]
fn risk_of_one_needs_a_key_with_a_third_of_the_weight() {
    mutate_record("sender", json!({"risk": 1, "largest_key_share": 0.34})).assert_failures(&[]);
    mutate_record("sender", json!({"risk": 1, "largest_key_share": 0.33})).assert_failures(&["risk_within_bound"]);
}

#[test]
fn halt_fails_and_must_withdraw_the_heights_from_the_conflict_on() {
    let halt_node = |conflict_height: u64| {
        let fields = json!({"node": 0, "withheld_reason": "halted", "conflict_height": conflict_height});
        mutate_record("restarted", fields)
    };
    halt_node(4).assert_failures(&["no_halt"]);
    halt_node(3).assert_failures(&["no_halt", "halt_is_reported"]);
    let fixture = halt_node(1).remove_record("balance");
    fixture.assert_failures(&["no_halt"]);
    let fixture = fixture.set_fields("sender", json!({"request_time_us": 80, "time_us": 81}));
    fixture.assert_failures(&["no_halt", "halt_is_reported"]);
    fixture.set_fields("sender", json!({"status": "pending", "reason": "halted"})).assert_failures(&["no_halt"]);
}

#[test]
fn resend_that_reports_failure_or_executes_again_fails() {
    let refusal = json!({"id": "payment", "status": "unknown", "reason": "not_seen", "refusal": "bad_sequence"});
    mutate_record("resend", json!({"results": [refusal]})).assert_failures(&["idempotent_resend"]);
    let overload = merge_fields(refusal, json!({"refusal": "overloaded"}));
    mutate_record("resend", json!({"results": [overload]})).assert_failures(&[]);
    mutate_record("resend", json!({"results": [create_outcome("payment", Some("conflict"), 1, 0)]}))
        .assert_failures(&["never_reordered", "nodes_agree", "idempotent_resend"]);
    mutate_record("block 2", create_block(130, 2, &[("payment", None)])).assert_failures(&[
        "no_double_spend",
        "balance_replay",
        "idempotent_resend",
    ]);
}
