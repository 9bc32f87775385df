#!/usr/bin/env python3
"""Measures netting on a temporary devnet beside ordinary payments, and prints the result as one JSON line.

Brokers queue the trades of `netting_workload.py`, and a treasury then pays in what the API tells each of them.
All figures come from the recorded history. The exit status is 1 if that has a violation. It needs the Python SDK, and
scipy for --defaulters.
"""

import argparse
import hashlib
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from functools import cache
from pathlib import Path
from typing import Any

from measure_latency import read_final_height, read_url, run_process, wait_until
from measure_spam import BROKER_COUNT, HONEST_ACCOUNT_COUNT, read_report, write_honest_transfers
from netting_workload import RATES, Trade, Workload, generate_workload

from nilvara import Client, RequestError, SecretKey, Transfer
from nilvara._batch import Payment, create_batch, encode_instruction
from nilvara.exchange import encode_trade
from nilvara.transaction import sign_batch

FIRST_BROKER = HONEST_ACCOUNT_COUNT
TREASURY, SPAMMER = FIRST_BROKER + BROKER_COUNT, FIRST_BROKER + BROKER_COUNT + 1
CODES = [f"CU{chr(ord('A') + index)}" for index in range(len(RATES))]
INTERVAL_SECONDS = 5
PHASE_SECONDS = {"usual": 25, "spam": 55, "queueing": 50, "pay_in": 30, "expiry": 20}
# The sending of each phase ends this long before the phase does.
DRAIN_SECONDS = {"spam": 5, "queueing": 10, "pay_in": 20}
BATCH_LENGTH, CHUNK_LENGTH, PROCESS_COUNT = 256, 512, 6
KEY_DERIVATION_DOMAIN, KEY_LABEL = b"\x13", b"devnet-0-account"

# The sender's and the taker's account, and the payments.
Order = tuple[int, int | None, list[Payment]]


@cache
def derive_key(account_index: int) -> SecretKey:
    data = len(KEY_LABEL).to_bytes(4, "little") + KEY_LABEL + account_index.to_bytes(8, "little")
    return SecretKey(hashlib.sha256(KEY_DERIVATION_DOMAIN + data).digest())


@cache
def connect_client(url: str) -> Client:
    return Client(url)


def write_accounts(path: Path) -> None:
    lines = ["account_index,broker_index,asset,balance"]
    lines += [f"{index},{index % BROKER_COUNT},NIL,0" for index in range(SPAMMER + 1)]
    lines += [f"{TREASURY},{TREASURY % BROKER_COUNT},{code},{10**16}" for code in CODES]
    path.write_text("\n".join(lines) + "\n")


def submit_orders(url: str, orders: Iterable[Order]) -> list[str]:
    """Returns the transaction ids once the node has accepted all of them."""
    client, height = connect_client(url), read_final_height(url)
    transactions = []
    for sender, taker, payments in orders:
        key, taker_key = derive_key(sender), derive_key(taker) if taker else None
        accounts = (key.public_key, taker_key.public_key if taker_key else None)
        batch = create_batch(*accounts, height, payments, client.genesis.operation_fee, 1)
        transactions.append(sign_batch(client.genesis, batch, key, taker_key))
    ids = [transaction.id for transaction in transactions]
    while True:
        try:
            body = b"".join(transaction.encoding for transaction in transactions)
            results = client.pool.nodes[0].fetch_json("transactions", None, body)["results"]
            if errors := [entry["error"] for entry in results if not entry.get("error", {}).get("retryable", True)]:
                raise RuntimeError(f"{url} has refused a transaction: {errors[0]}")
            transactions = [entry for entry, result in zip(transactions, results, strict=True) if "error" in result]
        except RequestError as error:
            if not error.is_retryable:
                raise
        if not transactions:
            return ids
        time.sleep(0.2)


def describe_funds(url: str, broker: int, asset: int, amount: int) -> tuple[str, str, Any]:
    currency = connect_client(url).genesis.get_currency(CODES[asset])
    return derive_key(FIRST_BROKER + broker).address, currency.code, currency.to_major_units(amount)


def encode_transfer(url: str, broker: int, asset: int, amount: int) -> bytes:
    return Transfer(*describe_funds(url, broker, asset, amount)).to_operation(connect_client(url).genesis)


def submit_trades(url: str, trades: list[tuple[int, Trade]], deadline_ms: int) -> list[str]:
    """A trade's payment id is its index."""
    orders: list[Order] = []
    for index, trade in trades:
        maker, taker = (describe_funds(url, leg.payer, leg.asset, leg.amount) for leg in trade.legs)
        action = encode_trade(connect_client(url).genesis, maker, taker, f"deal {index}", 0)
        sale = trade.legs[0]
        orders.append(
            (FIRST_BROKER + sale.payer, FIRST_BROKER + sale.payee, [Payment(index.to_bytes(16), deadline_ms, action)])
        )
    return submit_orders(url, orders)


def submit_spam(url: str, indexes: Sequence[int], deadline_ms: int) -> list[str]:
    """Queues transfers to the brokers, in their currencies, which the spammer lacks."""
    payments = []
    for index in indexes:
        transfer = encode_transfer(url, index % BROKER_COUNT, index // BROKER_COUNT % len(RATES), 1_000 + index)
        payments.append(Payment(index.to_bytes(16), deadline_ms, encode_instruction(transfer, 0)))
    return submit_orders(url, [(SPAMMER, None, chunk) for chunk in split_items(payments, BATCH_LENGTH)])


def submit_pay_ins(url: str, brokers: list[int], deadline_ms: int) -> list[str]:
    orders: list[Order] = []
    for broker in brokers:
        client, deadline = connect_client(url), datetime.fromtimestamp(deadline_ms / 1000 + 1, UTC)
        page = client.list_instructions(
            address := derive_key(FIRST_BROKER + broker).address, deadline=deadline, limit=1
        )
        transfers = [Transfer(address, code, entry.pay_in) for code, entry in page.positions.items() if entry.pay_in]
        payments = [Payment(random.randbytes(16), None, entry.to_operation(client.genesis)) for entry in transfers]
        orders += [(TREASURY, None, payments)] if payments else []
    return submit_orders(url, orders)


def submit_top_ups(url: str, end_time: float) -> None:
    """Raises each balance of the spammer twice a second, by too little for any of its instructions."""
    while time.time() < end_time:
        transfers = [encode_transfer(url, SPAMMER - FIRST_BROKER, asset, 1) for asset in range(len(RATES))]
        submit_orders(url, [(TREASURY, None, [Payment(random.randbytes(16), None, entry) for entry in transfers])])
        time.sleep(0.5)


def split_items(items: Any, length: int) -> list[Any]:
    return [items[start : start + length] for start in range(0, len(items), length)]


def offer_invalid_set(url: str) -> str:
    try:
        return str(connect_client(url).pool.nodes[0].fetch_json("settlement-sets", None, {"numbers": [0]}))
    except RequestError as error:
        return str(error).partition(url)[2]


def run_phases(options: argparse.Namespace, workload: Workload, directory: Path, urls: list[str]) -> dict[str, Any]:
    phases = {name: seconds for name, seconds in PHASE_SECONDS.items() if options.spam or name != "spam"}
    write_honest_transfers(directory / "honest.csv", options.honest_rate, sum(phases.values()))
    command = [options.binary, "load", "--devnet", directory / "devnet", "--transfers", directory / "honest.csv"]
    command += ["--history", directory / "history.jsonl", f"--report-interval={INTERVAL_SECONDS}s", "--json"]
    brokers = list(range(options.defaulters, BROKER_COUNT))
    random.Random(options.seed).shuffle(brokers)
    result: dict[str, Any] = {}
    with ProcessPoolExecutor(PROCESS_COUNT + options.spam_top_ups) as executor:
        # The workers are forked now, so that they inherit no pipe of the load.
        executor.submit(int).result()
        with run_process(command, stdout=subprocess.PIPE) as load:
            start_time = time.time()
            deadline_ms = int(1000 * (start_time + sum(phases.values()) - phases["expiry"]))
            jobs: dict[str, tuple[Callable[..., list[str]], list[Any], int]] = {
                "spam": (submit_spam, split_items(range(options.spam), 8 * BATCH_LENGTH), deadline_ms + 3_600_000),
                "queueing": (submit_trades, split_items(list(enumerate(workload.trades)), CHUNK_LENGTH), deadline_ms),
                "pay_in": (submit_pay_ins, split_items(brokers, 5), deadline_ms),
            }
            top_ups = executor.submit(submit_top_ups, urls[0], deadline_ms / 1000 if options.spam_top_ups else 0)
            for name, seconds in phases.items():
                if name in jobs:
                    (submit_chunk, chunks, time_ms), futures = jobs[name], []
                    for index, chunk in enumerate(chunks):
                        time.sleep(
                            max(0, start_time + (seconds - DRAIN_SECONDS[name]) * index / len(chunks) - time.time())
                        )
                        futures.append(executor.submit(submit_chunk, urls[index % len(urls)], chunk, time_ms))
                    result["last_submission_time"] = time.time()
                    result["pay_in_ids"] = {id for future in futures for id in future.result()}
                start_time += seconds
                time.sleep(max(0, start_time - time.time()))
                if name == "queueing":
                    result["invalid_set"] = offer_invalid_set(urls[0])
            top_ups.result()
            report = read_report(load)
    p99s = iter(entry["latency_p99_seconds"] for entry in report["timeline"])
    result["p99s"] = {
        name: [next(p99s) for _ in range(seconds // INTERVAL_SECONDS)] for name, seconds in phases.items()
    }
    result["worst_p99_ratio"] = max(map(max, result["p99s"].values())) / statistics.median(result["p99s"]["usual"])
    spammer = json.loads(read_url(f"{urls[0]}/v1/accounts/{derive_key(SPAMMER).address}"))
    return result | {"honest_pending_count": report["pending_count"], "spam_reserve": spammer["reserve"]}


def analyze_history(path: Path, workload: Workload, pay_in_ids: set[str], submission_time: float) -> dict[str, Any]:
    """A block counts as final once every node has reported it."""
    settled_values, heights, final_times = Counter[str](), dict[str, int](), dict[int, float]()
    result_counts, funding = Counter[str](), 0.0
    for record in map(json.loads, path.open()):
        if record["type"] == "final":
            final_times[record["height"]] = record["time_us"] / 1e6
        elif record["type"] == "block":
            heights |= {entry["id"]: record["height"] for entry in record["transactions"]}
        elif record["type"] == "transaction" and record["id"] in pay_in_ids:
            funding += sum(int(leg["amount"]) / RATES[CODES.index(leg["asset"])] for leg in record["transfers"])
        elif record["type"] == "transaction":
            for payment in record.get("batch", {}).get("payments", []):
                if isinstance(payment["action"], dict) and (resolution := payment["action"].get("resolve")):
                    result_counts[resolution["result"]] += 1
                    if resolution["result"] == "settled":
                        settled_values[record["id"]] += workload.trades[int(payment["id"], 16)].value
    gross_value, total_value = sum(trade.value for trade in workload.trades), settled_values.total()
    value, settlement_time = 0.0, submission_time
    for id in sorted(settled_values, key=heights.__getitem__):
        if value < 0.999 * total_value:
            value, settlement_time = value + settled_values[id], final_times[heights[id]]
    return {
        "funding_share_of_both_legs": funding / (2 * gross_value),
        "settled_share": total_value / gross_value,
        "result_counts": result_counts,
        "seconds_from_submission": settlement_time - submission_time,
        "seconds_from_final_pay_in": settlement_time - final_times[max(heights[id] for id in pay_in_ids)],
    }


def measure_netting(options: argparse.Namespace, directory: Path) -> int:
    workload, manifest_file = generate_workload(options.seed, options.trades), directory / "devnet/devnet.json"
    write_accounts(directory / "accounts.csv")
    command = [options.binary, "devnet", f"--nodes={options.nodes}", "--data-directory", directory / "devnet"]
    command += [f"--regions={options.regions}"] if options.regions else []
    with run_process([*command, "--accounts", directory / "accounts.csv"], stdout=subprocess.DEVNULL) as devnet:
        wait_until(manifest_file.exists, devnet, "devnet.json")
        urls = [node["api_url"] for node in json.loads(manifest_file.read_text())["nodes"]]
        wait_until(lambda: read_final_height(urls[0]) >= 5, devnet, "final block")
        result = run_phases(options, workload, directory, urls)
    history_file = directory / "history.jsonl"
    result |= analyze_history(history_file, workload, result.pop("pay_in_ids"), result.pop("last_submission_time"))
    if options.defaulters:
        from compare_netting import compute_upper_bound

        bound = compute_upper_bound(workload, workload.compute_pay_ins(options.defaulters))
        result["bound_share"] = bound / sum(trade.value for trade in workload.trades)
    check = subprocess.run([options.binary, "check-history", history_file, "--intact-disks"], stdout=sys.stderr)
    print(json.dumps(result))
    return check.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/nilvara")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--regions", type=int, help="spreads the nodes over this many regions, with their delays")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trades", type=int, default=200_000)
    parser.add_argument("--defaulters", type=int, default=0, help="how many of the largest brokers pay in nothing")
    parser.add_argument("--spam", type=int, default=0, help="how many instructions that never settle come first")
    parser.add_argument("--spam-top-ups", action="store_true", help="makes each search examine those instructions")
    parser.add_argument("--honest-rate", type=int, default=500, help="ordinary payments per second")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        return measure_netting(options, Path(directory))


if __name__ == "__main__":
    sys.exit(main())
