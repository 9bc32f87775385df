"""One check per promise of the clients. `nilvara check-history` checks those of the nodes, in the same run.

Each reads only the record, and yields (holds, evidence) for every case that it examines.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from .network import HONEST_NODES
from .record import Json, Record

Cases = Iterator[tuple[bool, object]]

FOLLOWER_EVENT_COUNTS = (3, 1_000_000)
# The sorted results of the transactions of one group, by kind.
EXPECTED_RESULTS = {
    "transfer": ["final"],
    "same_slot": ["conflict", "final"],
    "same_balance": ["final", "insufficient_funds"],
    "exchange": ["final"],
    "unfunded_maker": ["insufficient_funds"],
    "unfunded_taker": ["taker_insufficient_funds"],
    "expired_offer": ["expired"],
}


def check_client_outcomes(record: Record) -> Cases:
    """Every outcome that the SDK or the CLI reports equals the final ledger's."""
    ledger, groups = _index_ledger(record), _group_entries(record["signed"], "group")
    signed = _group_entries(record["signed"], "id")
    for answer in (answer for answer in record["answer"] if answer["position"]):
        if entry := ledger.get(answer["id"]):
            expected = [[entry["status"], entry["reason"], entry["position"]]]
        else:
            rival_ids = ledger.keys() & {rival["id"] for rival in groups[signed[answer["id"]][0]["group"]]}
            expected = [["rejected", "conflict", ledger[rival_id]["position"]] for rival_id in rival_ids]
        yield [[answer["status"], answer["reason"], answer["position"]]] == expected, answer


def check_rival_payments(record: Record) -> Cases:
    yield from _check_groups(record, "same_slot", "same_balance")


def check_client_balances(record: Record) -> Cases:
    for address, entries in _group_entries(record["balance"], "address").items():
        expected = _sum_changes(_list_changes(record, address))
        for entry in entries:
            actual = {asset: Decimal(amount) for asset, amount in entry["balances"].items() if Decimal(amount)}
            yield actual == expected, (entry, expected)


def check_max_risk(record: Record) -> Cases:
    for wait in record["risk_wait"]:
        yield wait["risk"] <= wait["max_risk"] and (wait["max_risk"] == 1 or wait["vote_risk"] is not None), wait


def check_idempotent_resend(record: Record) -> Cases:
    yield from _check_groups(record, "transfer")
    counts = Counter(leg[4] for entry in record["ledger"] for leg in entry["legs"])
    for entry in _group_entries(record["signed"], "kind")["transfer"]:
        yield counts[entry["group"]] == 1, entry


def check_exit_codes(record: Record) -> Cases:
    """Exit code 1 of `transfer` means not paid, so it is wrong for a saved transaction, all of which settle here."""
    for command in record["command"]:
        yield command["exit_code"] in ((0, 3) if command["is_signed"] else (0, 1, 3)), command


def check_event_streams(record: Record) -> Cases:
    recipient, followers = record["header"][0]["recipient"], _group_entries(record["payment"], "follower")
    expected = [
        [entry["id"], entry["position"], legs]
        for entry in record["ledger"]
        if entry["status"] == "final" and (legs := [leg for leg in entry["legs"] if leg[1] == recipient])
    ]
    for follower in FOLLOWER_EVENT_COUNTS:
        yield len(followers[follower]) == len(expected), (follower, len(followers[follower]), len(expected))
        for payment, expected_payment in zip(followers[follower], expected, strict=False):
            yield [payment["id"], payment["position"], payment["legs"]] == expected_payment, payment


def check_atomic_exchange(record: Record) -> Cases:
    """`check_client_balances` compares the balances with these outcomes, and `check_bad_input` covers replays."""
    yield from _check_groups(record, "exchange", "unfunded_maker", "unfunded_taker", "expired_offer")


def check_receipts(record: Record) -> Cases:
    ledger = _index_ledger(record)
    for result in record["verification"]:
        entry = ledger[result["id"]]
        expected = [entry["id"], entry["position"][0], entry["position"][2], entry["legs"]]
        yield (result["exit_code"], result["sdk_summary"]) == (0, expected), result


def check_altered_receipts(record: Record) -> Cases:
    for result in record["alteration"]:
        yield (result["exit_code"], result["sdk_summary"]) == (1, None), result


def check_pay_once(record: Record) -> Cases:
    payment_ids = _index_payments(record)
    for run in record["pay"]:
        yield [row["reference"] for row in run["results"]] == run["references"], "the results file lacks rows"
        for row in run["results"]:
            ids = payment_ids[row["reference"]]
            yield row["status"] in ("paid", "already_paid") and ids == [row["transaction_id"]], (row, ids)


def check_reported_payments(record: Record) -> Cases:
    """Only the reported transaction has paid each reference, and two transactions have raced for one key."""
    payment_ids = _index_payments(record)
    attempts = {(attempt["key"], attempt["id"]) for attempt in record["attempt"]}
    yield len(attempts) > len({key for key, _ in attempts}), "no key has two transactions"
    yield bool(record["reported_payment"]), "no call has reported a payment"
    for payment in record["reported_payment"]:
        yield payment_ids[payment["reference"]] == [payment["id"]], (payment, payment_ids[payment["reference"]])


def check_statements(record: Record) -> Cases:
    for statement in record["statement"]:
        rows, closing_rows = statement["rows"], _group_entries(statement["rows"], "kind")["closing_balance"]
        height = int(closing_rows[0]["height"])
        expected = [change for change in _list_changes(record, statement["address"]) if change[0] <= height]
        changes = [
            (int(row["height"]), row["transaction_id"], row["asset"], Decimal(row["change"]))
            for row in rows
            if Decimal(row["change"])
        ]
        balances = {row["asset"]: Decimal(row["balance"]) for row in closing_rows if Decimal(row["balance"])}
        yield sorted(changes) == sorted(expected) and balances == _sum_changes(expected), (statement["address"], height)


def check_issued_currencies(record: Record) -> Cases:
    balances = _group_entries(record["balance"], "address")
    for issue in record["issue"]:
        for entry in balances[issue["holder"]]:
            yield Decimal(entry["balances"].get(issue["asset"], 0)) == Decimal(issue["expected_balance"]), issue


def check_cancellations(record: Record) -> Cases:
    payment_ids = _index_payments(record)
    for cancellation in record["cancellation"]:
        yield len(payment_ids[cancellation["reference"]]) == (not cancellation["is_cancelled"]), cancellation


def check_bad_input(record: Record) -> Cases:
    for probe in record["bad_input"]:
        yield probe["actual"] == probe["expected"] and bool(probe["message"]), probe


def check_safe_defaults(record: Record) -> Cases:
    yield from _compare_probes(record["default"])


def check_repeated_transfers(record: Record) -> Cases:
    """Of identical `transfer` commands, as many exit with 0 as payments settle. With a key or `--retry`, all do."""
    final_entries = _group_entries(record["ledger"], "status")["final"]
    counts = Counter(leg[4] for entry in final_entries for leg in entry["legs"])
    for commands in record["transfer_commands"]:
        payment_count = counts[commands["reference"]]
        exit_codes = sorted(commands["exit_codes"])
        success_count = len(exit_codes) if commands["is_one_payment"] else payment_count
        expected_exit_codes = [0] * success_count + [1] * (len(exit_codes) - success_count)
        is_correct = payment_count in commands["payment_counts"] and exit_codes == expected_exit_codes
        yield is_correct, (commands, payment_count)


def check_unknown_outcomes(record: Record) -> Cases:
    yield from _compare_probes(record["unknown_outcome"])


def check_restore(record: Record) -> Cases:
    yield from _compare_probes(record["restore"])


def check_missing_history(record: Record) -> Cases:
    yield from _compare_probes(record["missing_history"])


def check_old_history(record: Record) -> Cases:
    yield from _compare_probes(record["old_history"])


def check_capacity(record: Record) -> Cases:
    yield from _compare_probes(record["capacity"])


def check_client_limit(record: Record) -> Cases:
    yield from _compare_probes(record["client_limit"])


def check_upgrade(record: Record) -> Cases:
    """Every node keeps the last block that any node reported final before the upgrade."""
    yield from _compare_probes(record["upgrade"])


def check_liveness(record: Record) -> Cases:
    """The network recovers from each fault within the timeout, and no client operation ends with an exception."""
    for recovery in record["recovery"]:
        yield recovery["is_recovered"], recovery
    for task in record["task"]:
        yield task["error"] is None, task


def check_load_history(record: Record) -> Cases:
    for result in record["check_history"]:
        yield (result["load_exit_code"], result["exit_code"]) == (0, 0), result


def _compare_probes(probes: list[Json]) -> Cases:
    for probe in probes:
        yield probe["actual"] == probe["expected"], probe


def _check_groups(record: Record, *kinds: str) -> Cases:
    """Each group has its expected results at every node, and the ledger holds the legs that were signed."""
    ledger, signed = _index_ledger(record), _group_entries(record["signed"], "kind")
    results = {(lookup["node"], lookup["id"]): lookup["result"] for lookup in record["lookup"]}
    for kind in kinds:
        yield bool(signed[kind]), f"no transaction of kind {kind}"
        for name, group in _group_entries(signed[kind], "group").items():
            for node_index in HONEST_NODES:
                actual = sorted(results.get((node_index, entry["id"]), "no answer") for entry in group)
                yield actual == EXPECTED_RESULTS[kind], (name, node_index, actual)
            yield all(ledger[entry["id"]]["legs"] == entry["legs"] for entry in group if entry["id"] in ledger), group


def _index_ledger(record: Record) -> dict[str, Json]:
    return {entry["id"]: entry for entry in record["ledger"]}


def _index_payments(record: Record) -> dict[str, list[str]]:
    """Returns the transaction id of each settled transfer, by reference."""
    payment_ids = defaultdict(list)
    for entry in _group_entries(record["ledger"], "status")["final"]:
        for leg in entry["legs"]:
            payment_ids[leg[4]].append(entry["id"])
    return payment_ids


def _group_entries(entries: list[Json], field: str) -> dict[object, list[Json]]:
    groups = defaultdict(list)
    for entry in entries:
        groups[entry[field]].append(entry)
    return groups


def _list_changes(record: Record, address: object) -> list[tuple[int, str, str, Decimal]]:
    """Returns the height, transaction id, asset and amount of each change in the balances of `address`."""
    changes = []
    for entry in record["ledger"]:
        amounts = [("NIL", -Decimal(entry["fee"]))] if entry["fee_payer"] == address else []
        for sender, recipient, asset, amount, _ in entry["legs"] if entry["status"] == "final" else []:
            if asset.endswith(f":{address}"):
                continue
            amounts += [
                (asset, sign * Decimal(amount)) for party, sign in [(sender, -1), (recipient, 1)] if party == address
            ]
        changes += [(entry["position"][0], entry["id"], asset, amount) for asset, amount in amounts]
    return changes


def _sum_changes(changes: list[tuple[int, str, str, Decimal]]) -> dict[str, Decimal]:
    totals = defaultdict[str, Decimal](Decimal)
    for _, _, asset, amount in changes:
        totals[asset] += amount
    return {asset: total for asset, total in totals.items() if total}
