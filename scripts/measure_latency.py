#!/usr/bin/env python3
"""Runs one latency scenario on a temporary devnet, checks its history, and prints the result as one JSON line.

BINARY runs the devnet, its nodes, the load and the checker, so any release from 9d47542 on can be measured. A latency
of null is infinite. The exit status is 1 if the history has a violation.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REGION_COUNT = 4
# Raises the round trip within a region from 2 to 30 ms, and those between regions to 58 to 278 ms.
REGIONAL_EXTRA_DELAY = "14ms"
# `load` puts a burst of 5 s in the middle of each minute.
BURST_START_SECONDS = 27.5
STARTUP_TIMEOUT_SECONDS = 300
ATTACKS = ["silent", "private-fork", "withhold", "balance", "equivocate", "bounce", "censor", "cold-block", "combined"]


@dataclass(frozen=True)
class Row:
    node_count: int = 32
    rate: int = 10_000
    burst_factor: int | None = 3
    # The one-way delay of every link. `None` selects four regions.
    delay: str | None = None
    attack: str | None = None
    kills_region: bool = False
    # Outlasts the heights that the change of the delay affects.
    settle_seconds: int = 5


ROWS = {
    "regions": Row(),
    "region-killed": Row(kills_region=True),
    **{attack: Row(attack=attack) for attack in ATTACKS},
    "slow-links": Row(12, 4_000, None, "1.8s", settle_seconds=60),
    "slow-links-withhold": Row(12, 4_000, None, "1.8s", "withhold", settle_seconds=60),
}


@contextmanager
def run_process(command: list[Any], **arguments: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, **arguments) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until(is_done: Callable[[], bool], process: subprocess.Popen[bytes], description: str) -> None:
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while not is_done():
        if process.poll() is not None or time.monotonic() > deadline:
            raise SystemExit(f"no {description}; the exit status of {process.args!r} is {process.returncode}")
        time.sleep(0.05)


def read_url(url: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
        return response.read().decode()


def has_received_transactions(api_url: str) -> bool:
    lines = read_url(f"{api_url}/metrics").splitlines()
    return any(line.startswith("nilvara_transactions_distinct_total") and float(line.split()[1]) > 0 for line in lines)


def read_final_height(api_url: str) -> int:
    return int(json.loads(read_url(f"{api_url}/v1/status"))["final_height"])


def build_devnet_command(options: argparse.Namespace, row: Row, directory: Path) -> list[Any]:
    command = [options.binary, "devnet", "--data-directory", directory, f"--nodes={options.nodes or row.node_count}"]
    command += [f"--account-count={options.account_count}", *(f"--set={setting}" for setting in options.set)]
    command += [f"--parameter={parameter}" for parameter in options.parameter]
    if options.finality_level:
        command.append(f"--set=consensus.finality_level={options.finality_level}")
    if row.delay is None:
        command.append(f"--regions={REGION_COUNT}")
    if row.attack:
        command += ["--attacker-share=0.25", f"--attack={row.attack}"]
    return command


def build_load_command(options: argparse.Namespace, row: Row, directory: Path) -> list[Any]:
    rate = options.rate or row.rate
    command = [options.binary, "load", "--devnet", directory, "--json", f"--rate={rate}"]
    command += [f"--duration={options.seconds}s", f"--report-interval={options.interval_seconds}s"]
    command += ["--conflict-share=0.002", "--retry-share=0.002", "--overdraft-share=0.001"]
    if row.burst_factor:
        command.append(f"--burst-rate={rate * row.burst_factor}")
    if not options.no_history:
        command += ["--history", directory / "history.jsonl"]
    return command


def run_load(options: argparse.Namespace, load_options: list[str], row: Row, directory: Path) -> dict[str, Any]:
    with run_process(build_devnet_command(options, row, directory), stdout=subprocess.DEVNULL) as devnet:
        wait_until((directory / "devnet.json").exists, devnet, "devnet.json")
        nodes = json.loads((directory / "devnet.json").read_text())["nodes"]
        api_url = nodes[0]["api_url"]
        wait_until(lambda: read_final_height(api_url) > 0, devnet, "final block")
        faults = {"delay": options.delay or row.delay or REGIONAL_EXTRA_DELAY}
        faults |= {name: value for name in ("loss", "bandwidth") if (value := getattr(options, name))}
        for fault in faults.items():
            subprocess.run([options.binary, "fault", "--devnet", directory, *fault], check=True, stdout=sys.stderr)
        time.sleep(row.settle_seconds if options.settle_seconds is None else options.settle_seconds)

        with run_process([*build_load_command(options, row, directory), *load_options], stdout=subprocess.PIPE) as load:
            if row.kills_region:
                wait_until(lambda: has_received_transactions(api_url), load, "transaction")
                time.sleep(BURST_START_SECONDS + 1)
                for node in nodes:
                    if node["index"] * REGION_COUNT // len(nodes) == options.region:
                        os.kill(node["pid"], signal.SIGKILL)
            output, _ = load.communicate()
        if load.returncode != 0:
            raise SystemExit(f"the load exited with status {load.returncode}")
        (directory / "report.json").write_bytes(output)
        return json.loads(output)


def summarize_report(report: dict[str, Any]) -> dict[str, Any]:
    interval_p99s = [entry["latency_p99_seconds"] for entry in report["timeline"] if entry["submitted_count"]]
    nodes = report["nodes"]
    return {
        "p50": report["latency_p50_seconds"],
        "p99": report["latency_p99_seconds"],
        "worst_interval_p99": None if None in interval_p99s else max(interval_p99s),
        "cores": nodes["mean_cpu_cores"],
        "max_cores": nodes["max_cpu_cores"],
        "mbit_per_second": nodes["mean_sent_mbit_per_second"],
        "max_mbit_per_second": nodes["max_sent_mbit_per_second"],
        "transaction_copies": nodes["transaction_copies"],
        "interval_p99s": interval_p99s,
        **{name: report[name] for name in ("pending_count", "longest_stall_seconds", "max_schedule_lag_seconds")},
        **{name: report[name] for name in ("refusals", "withheld_reasons", "selected_sender") if report[name]},
    }


def measure_row(options: argparse.Namespace, load_options: list[str], directory: Path) -> int:
    result = {"row": options.row, **summarize_report(run_load(options, load_options, ROWS[options.row], directory))}
    result["history"] = "unchecked"
    if not options.no_history:
        command = [options.binary, "check-history", directory / "history.jsonl", "--intact-disks"]
        result["history"] = "passed" if subprocess.run(command, stdout=sys.stderr).returncode == 0 else "failed"
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 3))))
    return int(result["history"] == "failed")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to `nilvara load`.", allow_abbrev=False
    )
    parser.add_argument("binary", type=Path, metavar="BINARY")
    parser.add_argument("row", choices=ROWS, metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--finality-level", help="sets consensus.finality_level")
    parser.add_argument("--nodes", type=int, help="default: 32, or 12 on slow links")
    parser.add_argument("--rate", type=int, help="default: 10000 with threefold bursts, or 4000 on slow links")
    parser.add_argument("--seconds", type=int, default=120, help="the duration of the load")
    parser.add_argument("--interval-seconds", type=int, default=60, help="the interval of worst_interval_p99")
    parser.add_argument("--account-count", type=int, default=1_000_000)
    parser.add_argument("--delay", help="replaces the row's delay, which with regions is added to every link")
    parser.add_argument("--loss", help="such as 0.5%%")
    parser.add_argument("--bandwidth", help="per node, such as 25Mbit")
    parser.add_argument("--region", type=int, choices=range(REGION_COUNT), default=0, help="the region to kill")
    parser.add_argument("--settle-seconds", type=int, help="between the faults and the load; 0 is a sudden delay")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of every node")
    parser.add_argument("--parameter", action="append", default=[], metavar="NAME=VALUE", help="a genesis parameter")
    parser.add_argument("--no-history", action="store_true", help="saves 1 KB of disk per transfer, and the check")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the logs, data and report")
    options, load_options = parser.parse_known_args()
    if ROWS[options.row].kills_region and options.seconds <= BURST_START_SECONDS + 5:
        parser.error(f"--seconds is {options.seconds}, but the first burst ends at {BURST_START_SECONDS + 5} s")
    if options.output_directory and options.output_directory.exists():
        parser.error(f"--output-directory {options.output_directory} exists")

    # Unwinds, so that `timeout` also stops the devnet and removes its files.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    with tempfile.TemporaryDirectory() as directory:
        return measure_row(options, load_options, options.output_directory or Path(directory))


if __name__ == "__main__":
    sys.exit(main())
