"""Compares the calls, reports, balances and statements of a record with its raw chain."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from payment_check.chain import derive_payment_id
from promise_check.record import Json, Record

ASSETS = ("NIL", "USD", "EUR")


class Checks:
    """Each check yields its violations."""

    def __init__(self, record: Record) -> None:
        self._record, self._intents = record, {intent["name"]: intent for intent in record["intent"]}
        self._outcomes: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self._settlements: dict[str, list[Json]] = defaultdict(list)
        self._changes: dict[str, Counter[tuple[str, int]]] = defaultdict(Counter)
        for payment in record["payment"]:
            if payment["status"] != "skipped":
                self._outcomes[payment["sender"], payment["payment_id"]].append(payment)
            if payment["status"] == "final" and payment["legs"]:
                self._settlements[payment["reference"]].append(payment)
                for debited_key, credited_key, asset_index, amount in payment["legs"]:
                    if asset_index:
                        self._changes[debited_key][ASSETS[asset_index], -amount] += 1
                        self._changes[credited_key][ASSETS[asset_index], amount] += 1

    def _get_outcomes(self, name: str) -> list[Json]:
        return self._outcomes.get((self._intents[name]["sender"], derive_payment_id(name)), [])

    def _has_status(self, name: str, status: str) -> bool:
        return any(outcome["status"] == status for outcome in self._get_outcomes(name))

    def check_tasks_end(self) -> Iterator[object]:
        yield from (task for task in self._record["task"] if task["error"])

    def check_intents_are_paid_once(self) -> Iterator[object]:
        for name, intent in self._intents.items():
            if (count := len(self._settlements.get(name, []))) > 1 or (not count and intent["is_certain"]):
                yield f"{name} has {count} settlements"

    def check_outcome_order(self) -> Iterator[object]:
        """A resolution follows each queueing and nothing else, and no funds move after a permanent outcome."""
        for outcomes in self._outcomes.values():
            is_open = is_closed = False
            for outcome in outcomes:
                status, is_resolution = outcome["status"], outcome["action"] == "resolve"
                can_pay = status in ("final", "queued")
                if (is_resolution and not is_open) or (can_pay and (is_closed or is_open != is_resolution)):
                    yield outcomes
                is_open = status == "queued" or (is_open and not is_resolution)
                is_closed |= status in ("final", "cancelled")
            if is_open:
                yield outcomes

    def check_reported_outcomes(self) -> Iterator[object]:
        outcomes = {
            (payment["transaction_id"], payment["height"], payment["status"])
            for payments in self._outcomes.values()
            for payment in payments
        }
        for call in self._record["call"]:
            outcome = call["outcome"]
            if outcome and (outcome["transaction_id"], outcome["height"], outcome["status"]) not in outcomes:
                yield call

    def check_exit_codes(self) -> Iterator[object]:
        for call in self._record["call"]:
            name, verb, exit_code = call["name"], call["verb"], call["exit_code"]
            amounts = [payment["amount"] for payment in self._settlements.get(name, [])]
            if exit_code not in (None, 0, 1, 3) or "Traceback" in call["error_output"]:
                yield call
            elif exit_code in (0, 1) and verb not in ("offer", "pay"):
                if verb in ("cancel", "withdraw", "void"):
                    is_success = not amounts
                elif "--hold" in call["options"]:
                    # A killed call may have queued a hold that has expired by the reported height.
                    height = call["outcome"]["height"] if exit_code and call["outcome"] else 0
                    outcomes = [outcome for outcome in self._get_outcomes(name) if outcome["height"] > height]
                    is_success = bool(amounts) or any(outcome["status"] == "queued" for outcome in outcomes)
                else:
                    is_success = 100 * call["amount"] in amounts
                if is_success != (exit_code == 0):
                    yield call

    def check_file_reports(self) -> Iterator[object]:
        for report in self._record["report"]:
            for name, status in report["statuses"].items():
                is_settled = name in self._settlements
                is_true = {"final": is_settled, "failed": not is_settled, "queued": self._has_status(name, "queued")}
                if not is_true.get(status, True) or (report["exit_code"] == 0 and status not in ("final", "queued")):
                    yield f"{name} is reported as {status}, with exit code {report['exit_code']}"

    def check_balances(self) -> Iterator[object]:
        """Every node must have both legs of each settlement, and no other change."""
        for view in self._record["balance"]:
            expected = dict.fromkeys(ASSETS[1:], 0)
            for asset, change in self._changes[view["key"]].elements():
                expected[asset] += change
            actual = {asset: int(view["balances"].get(asset, 0)) for asset in expected}
            if actual != expected or min(expected.values()) < 0 or view["open_count"]:
                yield view | {"expected": expected}

    def check_receipts(self) -> Iterator[object]:
        for receipt in self._record["receipt"]:
            legs = receipt["payment"]["legs"] if receipt["payment"]["status"] == "final" else []
            if receipt["legs"] != [[*keys, ASSETS[asset_index], amount] for *keys, asset_index, amount in legs]:
                yield receipt

    def check_statements(self) -> Iterator[object]:
        for statement in self._record["statement"]:
            if Counter(map(tuple, statement["changes"])) != self._changes[statement["key"]]:
                yield statement


def find_entry(record: Record, entry_type: str, **fields: object) -> Json:
    return next(entry for entry in record[entry_type] if fields.items() <= entry.items())


def remove_taker_leg(record: Record) -> None:
    next(payment for payment in record["payment"] if payment["status"] == "final" and payment["legs"][1:])["legs"].pop()


def repeat_resolution(record: Record) -> None:
    record["payment"].append(find_entry(record, "payment", action="resolve", status="final"))


def fail_paid_row(record: Record) -> None:
    statuses = next(report["statuses"] for report in record["report"] if "final" in report["statuses"].values())
    statuses.update(dict.fromkeys(statuses, "failed"))


# For each check, a change of the record that it must detect.
FALSIFIERS: dict[str, Callable[[Record], object]] = {
    "check_tasks_end": lambda record: record["task"].append({"error": "injected"}),
    "check_intents_are_paid_once": repeat_resolution,
    "check_outcome_order": repeat_resolution,
    "check_reported_outcomes": lambda record: find_entry(record, "call", exit_code=0, verb="transfer")[
        "outcome"
    ].update(height=0),
    "check_exit_codes": lambda record: find_entry(record, "call", exit_code=0, verb="post").update(exit_code=1),
    "check_file_reports": fail_paid_row,
    "check_balances": remove_taker_leg,
    "check_receipts": lambda record: record["receipt"][0]["legs"].clear(),
    "check_statements": remove_taker_leg,
}
