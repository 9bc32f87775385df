"""Compares a record's intents, calls and observations with its raw chain. Each check yields its violations."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from promise_check.record import Json, Record

from .chain import derive_payment_id

# The kinds of intent that nothing can cancel, expire or reject.
CERTAIN_KINDS = ("keyed", "keyless", "row", "amounts")


class Checks:
    def __init__(self, record: Record) -> None:
        self._record, self._kinds = record, {intent["name"]: intent["kind"] for intent in record["intent"]}
        self._outcomes: dict[str, list[Json]] = defaultdict(list)
        self._settlements: dict[str, list[Json]] = defaultdict(list)
        for payment in record["payment"]:
            if payment["status"] != "skipped":
                self._outcomes[payment["payment_id"]].append(payment)
            if payment["status"] == "final" and payment["amount"]:
                self._settlements[payment["reference"]].append(payment)
        self._credits = Counter(
            (name, payment["amount"]) for name, payments in self._settlements.items() for payment in payments
        )

    def check_tasks_end(self) -> Iterator[object]:
        yield from (task for task in self._record["task"] if task["error"])

    def check_intents_are_paid_once(self) -> Iterator[object]:
        for name in sorted({*self._kinds, *self._settlements}):
            kind, count = self._kinds.get(name), len(self._settlements.get(name, []))
            if count > bool(kind) or (not count and kind in CERTAIN_KINDS):
                yield f"{name} ({kind}) has {count} settlements"

    def check_ids_settle_once_and_never_after_cancellation(self) -> Iterator[object]:
        for payment_id, outcomes in self._outcomes.items():
            statuses = [outcome["status"] for outcome in outcomes]
            if {"final", "cancelled"} & set(statuses[:-1]):
                yield f"{payment_id} has the outcomes {statuses}"

    def check_reported_outcomes(self) -> Iterator[object]:
        for call in self._record["call"]:
            if outcome := call["outcome"]:
                payments = self._outcomes.get(derive_payment_id(call["name"]), [])
                payments = [*payments, *self._settlements.get(call["name"], [])]
                if not any(outcome.items() <= payment.items() for payment in payments) and call["verb"] != "accept":
                    yield call
        for row in self._record["result_row"]:
            if row["transaction_id"] not in (entry["transaction_id"] for entry in self._settlements[row["reference"]]):
                yield row

    def check_exit_codes(self) -> Iterator[object]:
        for call in self._record["call"]:
            name, verb, exit_code = call["name"], call["verb"], call["exit_code"]
            amounts = [payment["amount"] for payment in self._settlements.get(name, [])]
            if exit_code not in (None, 0, 1, 3, 4) or "Traceback" in call["error_output"]:
                yield call
            elif exit_code == 1 and self._kinds.get(name) == "keyless" and not call["is_retry"]:
                # The broker then pays again, so a false exit code shows as a second settlement.
                continue
            elif exit_code in (0, 1) and verb in ("transfer", "accept"):
                if (100 * call["amount"] in amounts) != (exit_code == 0):
                    yield call
            elif exit_code in (0, 1) and verb in ("cancel", "withdraw") and bool(amounts) != bool(exit_code):
                yield call

    def check_lookups(self) -> Iterator[object]:
        for lookup in self._record["lookup"]:
            outcome = self._outcomes[lookup["payment_id"]][-1]
            is_equal = all(lookup[name] == outcome[name] for name in ("status", "transaction_id"))
            if not is_equal and (lookup["status"] != "unknown" or lookup["node"] == 0):
                yield lookup

    def check_follower(self) -> Iterator[object]:
        yield from self._compare_credits(Counter((row["reference"], row["amount"]) for row in self._record["credit"]))

    def check_statement_and_balances(self) -> Iterator[object]:
        rows = self._record["statement_row"]
        changes = Counter((row["reference"], int(Decimal(row["change"]) * 100)) for row in rows)
        yield from self._compare_credits(Counter({key: count for key, count in changes.items() if key[1]}))
        opening_balance = int(Decimal(rows[0]["balance"]) * 100) if rows else 0
        expected = opening_balance + sum(amount for _, amount in self._credits.elements())
        yield from (balance for balance in self._record["balance"] if balance["amount"] != expected)

    def _compare_credits(self, actual: Counter[tuple[str, int]]) -> Iterator[object]:
        yield from (f"missing credit {credit}" for credit in self._credits - actual)
        yield from (f"unexpected credit {credit}" for credit in actual - self._credits)


def print_report(record: Record) -> bool:
    """Returns whether every check has passed."""
    for entry_type, field in [("fault", "name"), ("intent", "kind"), ("call", "exit_code"), ("payment", "status")]:
        print(f"{entry_type} by {field}: {dict(Counter(entry[field] for entry in record[entry_type]))}")
    print(f"lookup by node and status: {dict(Counter((row['node'], row['status']) for row in record['lookup']))}")
    print(f"replayed transactions: {sum(replay['transaction_count'] for replay in record['replay'])}")
    checks, violation_count = Checks(record), 0
    for name in (name for name in vars(Checks) if name.startswith("check_")):
        violations = list(getattr(checks, name)())
        violation_count += len(violations)
        print(f"{'FAIL' if violations else 'pass'} {name}: {len(violations)} violations")
        for violation in violations[:5]:
            print(f"    {violation}")
    return not violation_count
