#!/usr/bin/env python3
"""Measures honest payments on a temporary devnet before and during a flood, and prints the result as one JSON line.

Honest senders are as skewed as those of `nilvara load`. All accounts have the same native balance. A latency of null is
infinite. The exit status is 1 if the history of the honest clients has a violation.
"""

import argparse
import json
import random
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measure_latency import read_final_height, read_url, run_process, wait_until

BROKER_COUNT, SENDERS_PER_BROKER = 300, 10
HONEST_ACCOUNT_COUNT = BROKER_COUNT * SENDERS_PER_BROKER
INTERVAL_SECONDS = 10


@dataclass(frozen=True)
class Row:
    spam_account_count: int
    spam_rate: int
    payments_per_batch: int = 1
    bandwidth: str | None = "25Mbit"
    spam_seconds: int = 40


ROWS = {
    "one-account": Row(1, 20_000),
    "many-accounts": Row(1_000, 20_000),
    "large-batches": Row(1, 100_000, 256),
    "rising-fee": Row(100, 200_000, 256, None, 90),
}


def write_accounts(path: Path, row: Row) -> None:
    """Only the spammer holds USD, so only its accounts send under `load --rate`."""
    lines = ["account_index,broker_index,asset,balance"]
    lines += [f"{index},{index % BROKER_COUNT},NIL,0" for index in range(HONEST_ACCOUNT_COUNT)]
    indexes = range(HONEST_ACCOUNT_COUNT, HONEST_ACCOUNT_COUNT + row.spam_account_count)
    lines += [f"{index},{index % BROKER_COUNT},USD,{10**15}" for index in indexes]
    path.write_text("\n".join(lines) + "\n")


def write_honest_transfers(path: Path, rate: int, seconds: int) -> None:
    accounts = range(HONEST_ACCOUNT_COUNT)
    weights = [(1 + index % BROKER_COUNT) ** -1.2 / (1 + index // BROKER_COUNT) for index in accounts]
    lines = ["time_ms,sender_index,recipient_index,asset,amount,reference,kind"]
    for number, sender in enumerate(random.choices(accounts, weights, k=rate * seconds)):
        recipient = (sender + random.randrange(1, HONEST_ACCOUNT_COUNT)) % HONEST_ACCOUNT_COUNT
        lines.append(f"{number * 1000 // rate},{sender},{recipient},NIL,1,honest-{number},normal")
    path.write_text("\n".join(lines) + "\n")


def read_report(process: subprocess.Popen[bytes]) -> dict[str, Any]:
    output, _ = process.communicate()
    if process.returncode != 0:
        raise SystemExit(f"{process.args!r} exited with status {process.returncode}")
    return json.loads(output)


def run_loads(options: argparse.Namespace, row: Row, directory: Path, api_url: str) -> dict[str, Any]:
    seconds = options.seconds or row.spam_seconds
    write_honest_transfers(directory / "honest.csv", options.honest_rate, options.quiet_seconds + seconds)
    load = [options.binary, "load", "--devnet", directory / "devnet", "--json"]
    load.append(f"--report-interval={INTERVAL_SECONDS}s")
    honest_command = [*load, "--transfers", directory / "honest.csv", "--timeout=60s"]
    honest_command += ["--history", directory / "history.jsonl"] if options.check_history else []
    spam_command = [*load, f"--rate={options.spam_rate or row.spam_rate}", f"--duration={seconds}s", "--timeout=1s"]
    spam_command += [f"--transfers-per-transaction={row.payments_per_batch}", "--broker-skew=0", "--sender-skew=0"]
    base_fees = []
    with run_process(honest_command, stdout=subprocess.PIPE) as honest:
        time.sleep(options.quiet_seconds)
        with run_process([*spam_command, *options.spam_option], stdout=subprocess.PIPE) as spam:
            for _ in range(seconds // INTERVAL_SECONDS):
                time.sleep(INTERVAL_SECONDS)
                base_fees.append(json.loads(read_url(f"{api_url}/v1/network")).get("base_fee"))
            spam_report, report = read_report(spam), read_report(honest)
    p99s = [entry["latency_p99_seconds"] for entry in report["timeline"] if entry["submitted_count"]]
    quiet_count = options.quiet_seconds // INTERVAL_SECONDS
    return {
        "usual_p99s": p99s[:quiet_count],
        "flood_p99s": p99s[quiet_count:],
        "honest_pending_count": report["pending_count"],
        "honest_refusals": report["refusals"],
        "longest_stall_seconds": report["longest_stall_seconds"],
        "base_fees": base_fees,
        "spam_final_rates": [entry["outcome_count"] // INTERVAL_SECONDS for entry in spam_report["timeline"]],
    }


def measure_row(options: argparse.Namespace, row: Row, directory: Path) -> int:
    write_accounts(directory / "accounts.csv", row)
    devnet_directory = directory / "devnet"
    command = [options.binary, "devnet", "--data-directory", devnet_directory, f"--nodes={options.nodes}"]
    command += ["--accounts", directory / "accounts.csv", "--regions=4"]
    with run_process(command, stdout=subprocess.DEVNULL) as devnet:
        wait_until((devnet_directory / "devnet.json").exists, devnet, "devnet.json")
        api_url = json.loads((devnet_directory / "devnet.json").read_text())["nodes"][0]["api_url"]
        if row.bandwidth:
            fault = [options.binary, "fault", "--devnet", devnet_directory, "bandwidth", row.bandwidth]
            subprocess.run(fault, check=True, stdout=sys.stderr)
        wait_until(lambda: read_final_height(api_url) >= 5, devnet, "final height 5")
        result = {"row": options.row, **run_loads(options, row, directory, api_url), "history": "unchecked"}
    if options.check_history:
        command = [options.binary, "check-history", directory / "history.jsonl", "--intact-disks"]
        result["history"] = "passed" if subprocess.run(command, stdout=sys.stderr).returncode == 0 else "failed"
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 2))))
    return int(result["history"] == "failed")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, metavar="BINARY")
    parser.add_argument("row", choices=ROWS, metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--honest-rate", type=int, default=1_000)
    parser.add_argument("--spam-rate", type=int, help="payments per second")
    parser.add_argument("--spam-option", action="append", default=[], help="for the spammer's `nilvara load`")
    parser.add_argument("--quiet-seconds", type=int, default=20, help="before the flood; a multiple of 10")
    parser.add_argument("--seconds", type=int, help="the duration of the flood")
    parser.add_argument("--check-history", action="store_true", help="takes 1 KB of disk per payment, also of spam")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the logs and data")
    options = parser.parse_args()
    if options.output_directory:
        options.output_directory.mkdir()
    # Unwinds, so that `timeout` also stops the devnet and removes its files.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    with tempfile.TemporaryDirectory() as directory:
        return measure_row(options, ROWS[options.row], options.output_directory or Path(directory))


if __name__ == "__main__":
    sys.exit(main())
