#!/usr/bin/env python3
"""Runs one load against a temporary devnet whose nodes have their own cores, and prints its cost as one JSON line.

CPU time is per node and final transfer, from /proc, until the last outcome. The rate of outcomes leaves out the first
10 s. The load generator gets the remaining cores.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

WARMUP_SECONDS = 10


def read_thread_ticks(pids: list[int]) -> Counter[str]:
    """Returns the CPU time of the processes in clock ticks, by thread name."""
    ticks: Counter[str] = Counter()
    for pid in pids:
        for path in [Path(f"/proc/{pid}/stat"), *Path(f"/proc/{pid}/task").glob("*/stat")]:
            try:
                name, _, fields = path.read_text().partition("(")[2].rpartition(")")
            except (FileNotFoundError, ProcessLookupError):
                continue
            ticks[name.rstrip("-0123456789") if "task" in path.parts else "total"] += sum(
                map(int, fields.split()[11:13])
            )
    return ticks


def check_history(program: Path, path: Path) -> str:
    return "failed" if subprocess.run([program, "check-history", path], stdout=sys.stderr).returncode else "passed"


def measure_load(options: argparse.Namespace, load_options: list[str], directory: Path) -> dict[str, Any]:
    pids = [node["pid"] for node in json.loads((directory / "devnet.json").read_text())["nodes"]]
    cores = sorted(os.sched_getaffinity(0))
    for index, pid in enumerate(pids):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread_id), cores[options.cores * index :][: options.cores])
    os.sched_setaffinity(0, cores[options.cores * len(pids) :])

    command = [options.program, "load", "--devnet", directory, "--wait-for-finality", "--json", "--report-interval=1s"]
    command += [f"--rate={options.rate}", f"--duration={options.seconds}s", *load_options]
    history_path = directory / "history.jsonl"
    command += ["--history", history_path] if options.check_history else []
    start_ticks = read_thread_ticks(pids)
    report = json.loads(subprocess.check_output(command))
    ticks = read_thread_ticks(pids) - start_ticks
    outcome_count = sum(entry["outcome_count"] for entry in report["timeline"][WARMUP_SECONDS : options.seconds])
    tick_cost = 1e6 / os.sysconf("SC_CLK_TCK") / len(pids) / max(report["final_count"], 1)
    return {
        "outcomes_per_second": outcome_count // (options.seconds - WARMUP_SECONDS),
        "resident_megabytes": report["nodes"]["max_resident_bytes"] // 10**6,
        **{
            name: report[name]
            for name in ("latency_p99_seconds", "pending_count", "refusals", "max_schedule_lag_seconds")
        },
        "history": check_history(options.program, history_path) if options.check_history else "unchecked",
        "microseconds": {name: round(count * tick_cost, 2) for name, count in ticks.most_common()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `nilvara load`.")
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[1] / "target/release/nilvara")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--cores", type=int, default=2, help="per node")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of every node")
    parser.add_argument("--rate", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--check-history", action="store_true", help="takes 1 KB of disk per payment")
    options, load_options = parser.parse_known_args()
    if len(os.sched_getaffinity(0)) <= options.cores * options.nodes:
        parser.error(f"{options.nodes} nodes need more than {options.cores * options.nodes} cores")
    if options.seconds <= WARMUP_SECONDS:
        parser.error(f"--seconds is {options.seconds}, expected more than {WARMUP_SECONDS}")

    with tempfile.TemporaryDirectory() as directory:
        command = [options.program, "devnet", "--data-directory", directory, f"--nodes={options.nodes}", "--no-proxy"]
        command += ["--account-count=1000000", f"--set=ledger.verifier_thread_count={options.cores}"]
        # Earlier releases have no base fee.
        if b"--target-rate" in subprocess.check_output([options.program, "devnet", "--help"]):
            command.append("--target-rate=1000000000")
        command += [f"--set={setting}" for setting in options.set]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as devnet:
            try:
                while not Path(directory, "devnet.json").exists():
                    if devnet.poll() is not None:
                        raise SystemExit(f"the devnet exited with status {devnet.returncode}")
                    time.sleep(0.1)
                print(json.dumps(measure_load(options, load_options, Path(directory))))
            finally:
                devnet.terminate()


if __name__ == "__main__":
    main()
