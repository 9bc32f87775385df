"""Compares the gateways' responses, the events, the webhooks and both statements with the raw blocks."""

import base64
import csv
import hmac
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from decimal import Decimal
from xml.etree import ElementTree

from payment_check.chain import derive_payment_id
from promise_check.record import Json, Record

from nilvara._address import parse_address

# A cut-off node reports a `withheld_reason` within 8.75 s.
# The payment id, and the change of the broker's USD balance in cents.
Movement = tuple[str, int]


def check_calls(record: Record, outcomes: dict[str, list[Json]]) -> Iterator[tuple[str, Json]]:
    answer_times: dict[str, float] = {}
    for call in record["call"]:
        history, response, status = outcomes[derive_payment_id(call["key"])], call["response"], call["status"]
        amounts = [str(outcome["amount"]) for outcome in history if outcome["action"] == "transfer"]
        if call["token"] != "all":
            if status not in (0, 403) or (history and call["verb"] != "get"):
                yield "token_limits", call
        elif status == 200 and response["status"] not in ("pending", "unknown"):
            answer_times.setdefault(call["key"], call["time"])
            claim = (response["status"], response["position"]["height"], response["transaction_id"])
            is_paid, is_reported_paid = any(outcome["status"] == "final" for outcome in history), claim[0] == "final"
            claims = [(outcome["status"], outcome["height"], outcome["transaction_id"]) for outcome in history]
            has_other_amount = is_paid and call["verb"] == "pay" and amounts != [call["body"]["amount"]]
            if claim not in claims or is_paid != is_reported_paid or has_other_amount:
                yield "outcomes", call
        elif status == 404:
            if call["start_time"] > answer_times.get(call["key"], call["time"]):
                yield "not_found", call
        elif response.get("error", {}).get("code") == "key_reuse":
            if call["verb"] != "pay" or not set(amounts) - {call["body"]["amount"]}:
                yield "key_reuse", call
        elif status not in (0, 200, 202, 409, 429, 503):
            yield "outcomes", call


def check_webhooks(record: Record, reports: Json) -> Iterator[tuple[str, object]]:
    """Applies the manual's rule for duplicates to each gateway's messages, and to both together."""
    secret = base64.b64decode(reports["secret"].removeprefix("whsec_"))
    streams: dict[str, list[Json]] = {"/0": [], "/1": [], "both": []}
    for message in record["webhook"]:
        digest = hmac.digest(secret, f"{message['id']}.{message['timestamp']}.{message['body']}".encode(), "sha256")
        if f"v1,{base64.b64encode(digest).decode()}" not in message["signature"].split():
            yield "webhook_signatures", message["id"]
        for stream in (streams[message["path"]], streams["both"]):
            events = json.loads(message["body"])["data"]["events"]
            stream.extend(event for event in events if not stream or event["id"] > stream[-1]["id"])
    heights = range(reports["opening"]["height"] + 1, reports["closing"]["height"] + 1)
    expected_events = [event | {"risk": None} for event in reports["events"]]
    for name, stream in streams.items():
        if [event | {"risk": None} for event in stream if event["height"] in heights] != expected_events:
            yield "webhook_events", f"the stream {name} differs from /v1/events"


def list_reported_movements(reports: Json) -> dict[str, list[Movement]]:
    signs = {"incoming": 1, "outgoing": -1, "CRDT": 1, "DBIT": -1}
    events = [event for event in reports["events"] if (event["asset"], event["status"]) == ("USD", "final")]
    rows = [row for row in csv.DictReader(reports["csv"].splitlines()) if row["asset"] == "USD" and row["payment_id"]]
    entries = [
        [entry.findtext(f".//{{*}}{name}") for name in ("ClrSysRef", "Amt", "CdtDbtInd")]
        for entry in ElementTree.fromstring(reports["camt"]).iterfind(".//{*}Ntry")
        if entry.find("{*}Amt").get("Ccy") == "USD"
    ]
    return {
        "events": [(event["payment_id"], signs[event["type"]] * int(event["amount"])) for event in events],
        "csv": [(row["payment_id"], change) for row in rows if (change := int(100 * Decimal(row["change"])))],
        "camt": [(payment_id, signs[side] * int(100 * Decimal(amount))) for payment_id, amount, side in entries],
    }


def find_violations(record: Record, should_print_counts: bool = False) -> dict[str, list[object]]:
    [reports] = record["reports"]
    broker = parse_address(reports["opening"]["address"]).hex()
    outcomes: dict[str, list[Json]] = defaultdict(list)
    movements: list[Movement] = []
    for payment in record["payment"]:
        if payment["sender"] == broker and payment["status"] != "skipped":
            outcomes[payment["payment_id"]].append(payment)
        if payment["status"] == "final" and payment["action"] == "transfer":
            movements.append((payment["payment_id"], payment["amount"] * (-1 if payment["sender"] == broker else 1)))
    findings: list[tuple[str, object]] = [*check_calls(record, outcomes), *check_webhooks(record, reports)]
    for first_outcome, *later_outcomes in filter(None, outcomes.values()):
        # A gateway never pays a key that has an outcome. It can only cancel one that has failed.
        allowed_statuses = ["cancelled"] if first_outcome["status"] in ("rejected", "expired") else []
        if [outcome["status"] for outcome in later_outcomes] not in ([], allowed_statuses):
            findings.append(("one_outcome_per_key", [first_outcome, *later_outcomes]))
    for name, reported_movements in list_reported_movements(reports).items():
        if reported_movements != movements:
            findings.append((name, f"{len(reported_movements)} movements differ from the blocks' {len(movements)}"))
    fees = sum(int(event["amount"]) for event in reports["events"] if event["type"] == "fee")
    for asset, change in {"USD": sum(amount for _, amount in movements), "NIL": -fees}.items():
        opening, closing = (int(reports[name]["balances"].get(asset, 0)) for name in ("opening", "closing"))
        if opening + change != closing:
            findings.append(("balances", f"{asset}: {opening} + {change} is not {closing}"))
    if should_print_counts:
        print("outcomes:", dict(Counter(history[0]["status"] for history in outcomes.values() if history)))
        print("HTTP statuses:", dict(Counter(call["status"] for call in record["call"])))
        print({name: len(record[name]) for name in ("kill", "fault", "webhook")}, f"{len(movements)} movements")
    return {name: [detail for check, detail in findings if check == name] for name in FALSIFIERS}


def find_final_call(record: Record) -> Json:
    return next(call for call in record["call"] if call["body"] and call["response"].get("status") == "final")


def replace_in_report(record: Record, name: str, old_text: str, new_text: str) -> None:
    record["reports"][0][name] = record["reports"][0][name].replace(old_text, new_text)


def append_call(record: Record, **fields: object) -> None:
    record["call"].append(find_final_call(record) | fields)


# For each check, a change of the record that it must detect.
FALSIFIERS: dict[str, Callable[[Record], object]] = {
    "one_outcome_per_key": lambda record: record["payment"].extend(record["payment"][:500]),
    "outcomes": lambda record: find_final_call(record)["response"].update(status="rejected"),
    "not_found": lambda record: append_call(record, status=404, start_time=record["call"][-1]["time"]),
    "key_reuse": lambda record: append_call(record, status=409, response={"error": {"code": "key_reuse"}}),
    "token_limits": lambda record: append_call(record, token="shop"),
    "webhook_signatures": lambda record: record["webhook"][0].update(timestamp="0"),
    "webhook_events": lambda record: record["webhook"].insert(0, record["webhook"][-1]),
    "events": lambda record: record["reports"][0]["events"].reverse(),
    "csv": lambda record: replace_in_report(record, "csv", ",-1.", ",-2."),
    "camt": lambda record: replace_in_report(record, "camt", "DBIT", "CRDT"),
    "balances": lambda record: record["reports"][0]["closing"]["balances"].update(NIL="1"),
}
