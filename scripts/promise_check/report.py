"""Runs each check on the record, and on a copy with an injected violation, which the check must detect."""

from collections.abc import Callable

from . import checks
from .record import Json, Record

Mutation = Callable[[list[Json]], list[Json]]
# A check, the entry type that its mutation changes, and that mutation.
Check = tuple[Callable[[Record], checks.Cases], str, Mutation]


def set_fields(condition: Callable[[Json], object] = bool, /, **fields: object) -> Mutation:
    """Returns a mutation that changes the last entry that meets `condition`."""

    def mutate_entries(entries: list[Json]) -> list[Json]:
        target = next(filter(condition, reversed(entries)), None)
        return [entry | fields if entry is target else entry for entry in entries]

    return mutate_entries


def repeat_payment(reference_prefix: str) -> Mutation:
    def mutate_entries(entries: list[Json]) -> list[Json]:
        matches = [entry for entry in entries if any(leg[4].startswith(reference_prefix) for leg in entry["legs"])]
        return entries + [entry | {"id": "repeated"} for entry in matches[:1]]

    return mutate_entries


def merge_identical_payments(entries: list[Json]) -> list[Json]:
    """Leaves one payment for the two commands that have both reported success."""
    matches = [entry for entry in entries if any(leg[4] == "concurrent" for leg in entry["legs"])]
    return [entry for entry in entries if entry not in matches[1:]]


def settle_conflicts(entries: list[Json]) -> list[Json]:
    """Changes every conflict of node 0, because a single one may be a cancelled payment instead of a double spend."""
    return [
        entry | {"result": "final"} if (entry["node"], entry["result"]) == (0, "conflict") else entry
        for entry in entries
    ]


def drop_second_legs(entries: list[Json]) -> list[Json]:
    return [entry | {"legs": entry["legs"][:1]} for entry in entries]


COMMON_CHECKS: list[Check] = [
    (checks.check_client_outcomes, "answer", set_fields(lambda answer: answer["position"], position=[1, 9, ""])),
    (checks.check_client_balances, "ledger", repeat_payment("sdk-")),
    (checks.check_receipts, "verification", set_fields(exit_code=1)),
    (checks.check_liveness, "recovery", set_fields(is_recovered=False)),
    (checks.check_load_history, "check_history", set_fields(exit_code=1)),
]
FAULT_CHECKS: list[Check] = [
    (checks.check_rival_payments, "lookup", settle_conflicts),
    (checks.check_max_risk, "risk_wait", set_fields(lambda wait: wait["max_risk"] == 1e-9, risk=2e-9)),
    (checks.check_idempotent_resend, "ledger", repeat_payment("cli-")),
    (checks.check_exit_codes, "command", set_fields(lambda command: command["is_signed"], exit_code=1)),
    (checks.check_event_streams, "payment", lambda entries: entries[1:]),
    (checks.check_atomic_exchange, "ledger", drop_second_legs),
    (checks.check_altered_receipts, "alteration", set_fields(exit_code=0)),
    (checks.check_pay_once, "ledger", repeat_payment("INV-")),
    (checks.check_statements, "ledger", repeat_payment("sdk-")),
    (checks.check_issued_currencies, "issue", set_fields(expected_balance="8")),
    (checks.check_cancellations, "cancellation", set_fields(lambda entry: entry["is_cancelled"], is_cancelled=False)),
    (checks.check_bad_input, "bad_input", set_fields(actual=500)),
    (checks.check_safe_defaults, "default", set_fields(actual="other")),
]
MAINTENANCE_CHECKS: list[Check] = [
    (checks.check_repeated_transfers, "ledger", repeat_payment("interrupted")),
    (checks.check_repeated_transfers, "ledger", merge_identical_payments),
    (checks.check_pay_once, "ledger", repeat_payment("pending")),
    (checks.check_unknown_outcomes, "unknown_outcome", set_fields(actual=1)),
    (checks.check_restore, "restore", set_fields(actual=False)),
    (checks.check_missing_history, "missing_history", set_fields(actual="a later event")),
    (checks.check_client_limit, "client_limit", set_fields(actual=429)),
]
DEGRADATION_CHECKS: list[Check] = [
    *FAULT_CHECKS,
    (checks.check_reported_payments, "ledger", repeat_payment("key-")),
    (checks.check_reported_payments, "attempt", lambda entries: entries[:1]),
    (checks.check_reported_payments, "reported_payment", set_fields(reference="lost")),
    (checks.check_old_history, "old_history", set_fields(lambda probe: "statement" in probe["name"], actual="other")),
    (checks.check_capacity, "capacity", set_fields(lambda probe: probe["name"] == "new accounts", actual=[0, 0])),
]
SCHEDULE_CHECKS = {"faults": FAULT_CHECKS, "maintenance": MAINTENANCE_CHECKS, "degradation": DEGRADATION_CHECKS}
UPGRADE_CHECK: Check = (checks.check_upgrade, "upgrade", set_fields(actual="other"))


def select_checks(header: Json) -> list[Check]:
    selected = SCHEDULE_CHECKS[header["schedule"]] + COMMON_CHECKS
    return [UPGRADE_CHECK, *selected] if header["has_upgrade"] else selected


def print_report(record: Record) -> bool:
    """Returns whether every check examined a case, found no violation, and detected its injected violation."""
    is_passed = True
    for check, entry_type, mutation in select_checks(record["header"][0]):
        cases = list(check(record))
        violations = [evidence for holds, evidence in cases if not holds]
        if violations:
            verdict = f"FAILED with {len(violations)} violations"
        elif not cases:
            verdict = "FAILED: no evidence"
        elif all(holds for holds, _ in check(record | {entry_type: mutation(record[entry_type])})):
            verdict = "FAILED: misses an injected violation"
        else:
            verdict = "passed"
        is_passed &= verdict == "passed"
        print(f"{check.__name__.removeprefix('check_'):20} {len(cases):7} cases  {verdict}")
        for evidence in violations[:5]:
            print(f"    {evidence!s:.1000}")
    print("recovery seconds:", *(f"{recovery['duration']:.0f}" for recovery in record["recovery"]))
    for result in record["check_history"]:
        print(result["output"])
    return is_passed
