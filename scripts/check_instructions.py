#!/usr/bin/env python3
"""Queues transfers, trades, holds funds and pays ISO 20022 files while clients and nodes fail, and checks the chain.

Needs the Python SDK and a build, and takes about `--duration` plus three minutes.
"""

import argparse
import csv
import json
import os
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from decimal import Decimal
from itertools import count
from pathlib import Path
from xml.etree import ElementTree

from check_promises import run_task
from instruction_check.brokers import Brokers
from instruction_check.checks import FALSIFIERS, Checks
from payment_check.chain import fetch_block
from payment_check.faults import NODE_COUNT, Faults
from promise_check.network import Network
from promise_check.record import RECORD_VERSION, Json, Recorder, read_record

from nilvara._address import parse_address

RECEIPTS_PER_KIND = 8


def record_account(network: Network, recorder: Recorder, account: Json) -> None:
    """Records the balances on every node, and the changes in both statement formats."""
    address, key = account["address"], account["key"]
    for node_index in range(NODE_COUNT):
        balances = network.fetch_json(node_index, f"accounts/{address}")["balances"]
        open_count = len(network.fetch_json(node_index, f"accounts/{address}/instructions")["instructions"])
        recorder.write_entry("balance", key=key, node=node_index, balances=balances, open_count=open_count)
    command = ["statement", address, "--node", network.urls[0]]
    rows = csv.DictReader(network.run_command(*command, "--raw-references").stdout.splitlines())
    entries = ElementTree.fromstring(network.run_command(*command, "--format", "camt.053").stdout).iterfind(
        ".//{*}Ntry"
    )
    signs = {"CRDT": "", "DBIT": "-"}
    for changes in (
        [(row["asset"], row["change"] or "0") for row in rows],
        [
            (entry.find("{*}Amt").get("Ccy"), signs[entry.findtext("{*}CdtDbtInd")] + entry.findtext("{*}Amt"))
            for entry in entries
        ],
    ):
        cents = [(asset, int(100 * Decimal(change))) for asset, change in changes if asset != "NIL"]
        recorder.write_entry("statement", key=key, changes=[(asset, amount) for asset, amount in cents if amount])


def record_receipt(network: Network, recorder: Recorder, payment: Json) -> None:
    """Records the legs that a receipt proves, which are none if the payment has no receipt."""
    (path := Path("receipt.json")).unlink(missing_ok=True)
    options = ["--payment-id", payment["payment_id"], "--node", network.urls[0], "--output", path]
    network.run_command("receipt", "get", payment["transaction_id"], *options)
    output = network.run_command("receipt", "verify", path, "--genesis", network.genesis_file, "--json").stdout
    legs = [
        [*(parse_address(leg[name]).hex() for name in ("sender", "recipient")), leg["asset"], int(leg["amount"])]
        for leg in json.loads(output or "{}").get("transfers", [])
    ]
    recorder.write_entry("receipt", payment=payment, legs=legs)


def record_run(options: argparse.Namespace, directory: Path, recorder: Recorder) -> None:
    binary, seed = options.binary.resolve(), options.seed
    os.chdir(directory)
    with ExitStack() as exit_stack:
        network = Network(exit_stack, binary, directory, None, seed, honest_node_count=NODE_COUNT)
        faults, brokers = Faults(network, recorder, seed), Brokers(network, recorder, binary, seed)
        intent_indexes, stop_event = count(), threading.Event()

        def run_broker() -> None:
            while not stop_event.is_set():
                run_task(recorder, brokers.run_intent, next(intent_indexes))

        executor = exit_stack.enter_context(ThreadPoolExecutor(options.broker_count))
        exit_stack.callback(stop_event.set)
        network.wait_for_new_final_block()
        futures = [executor.submit(run_broker) for _ in range(options.broker_count)]
        run_task(recorder, faults.inject_faults, options.duration)
        stop_event.set()
        wait(futures)
        for _ in range(4):
            network.wait_for_new_final_block()
        for account in read_record(directory / "record.jsonl")["account"]:
            run_task(recorder, record_account, network, recorder, account)
        receipt_counts = Counter[tuple[str, str, int]]()
        for height in range(1, network.fetch_json(0, "status")["final_height"] + 1):
            for payment in fetch_block(network.urls[0], height)[0]:
                recorder.write_entry("payment", **payment)
                receipt_counts[kind := (payment["action"], payment["status"], payment["amount"])] += 1
                if payment["legs"] and receipt_counts[kind] <= RECEIPTS_PER_KIND:
                    record_receipt(network, recorder, payment)


def print_report(record_file: Path) -> bool:
    """Returns whether every check has passed, and has detected its falsified record."""
    record, violation_count = read_record(record_file), 0
    for entry_type, *fields in [
        ("fault", "name"),
        ("scenario", "name"),
        ("receipt", "type"),
        ("call", "client", "verb", "exit_code"),
        ("payment", "action", "status"),
    ]:
        counts = Counter(" ".join(str(entry[field]) for field in fields) for entry in record[entry_type])
        print(f"{entry_type} ({counts.total()}): {dict(sorted(counts.items()))}")
    for name, falsify_record in FALSIFIERS.items():
        violations = list(getattr(Checks(record), name)())
        falsify_record(falsified_record := read_record(record_file))
        if len(list(getattr(Checks(falsified_record), name)())) <= len(violations):
            violations.append("the check accepts a falsified record")
        print(f"{name}: {len(violations)} violations", *violations[:5], sep="\n    ")
        violation_count += len(violations)
    return not violation_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the devnet and record.jsonl")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/nilvara")
    parser.add_argument("--duration", type=float, default=240, help="the minimum seconds of faults")
    parser.add_argument("--broker-count", type=int, default=20, help="the number of concurrent intents")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--check-only", action="store_true", help="checks the existing record in output_directory")
    options = parser.parse_args()
    directory = options.output_directory.resolve()
    if not options.check_only:
        directory.mkdir(parents=True)
        with (directory / "record.jsonl").open("w") as file:
            recorder = Recorder(file)
            recorder.write_entry("header", version=RECORD_VERSION)
            record_run(options, directory, recorder)
    sys.exit(0 if print_report(directory / "record.jsonl") else 1)


if __name__ == "__main__":
    main()
