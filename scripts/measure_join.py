#!/usr/bin/env python3
"""Empties one node's disk in a temporary devnet, and prints one JSON line per start of that node.

All links have a round trip of 100 ms, and clients pay meanwhile. `link_seconds` is the time of that node's link for the
state. With `--check-history`, the exit status is 1 if the clients' history has a violation.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from measure_latency import read_final_height, read_url, run_process
from measure_restart import SNAPSHOT_INTERVAL, wait_until
from measure_throughput import check_history


def measure_join(node: dict[str, Any], log_path: Path, megabits: int) -> dict[str, Any]:
    shutil.rmtree(node["data_directory"])
    start_time = time.monotonic()
    with log_path.open("w") as log, run_process(node["command"], stderr=log) as process:
        wait_until(lambda: read_url(f"{node['api_url']}/v1/status"), process)
        answer_seconds = time.monotonic() - start_time
        wait_until(lambda: read_url(f"{node['api_url']}/v1/ready?ignore_history=true"), process)
        ready_seconds = time.monotonic() - start_time
    [byte_count] = re.findall(r"fetched a snapshot.* byte_count=(\d+)", log_path.read_text())
    link_seconds = int(byte_count) * 8 / (megabits * 1e6)
    seconds = {"link_seconds": link_seconds, "answer_seconds": answer_seconds, "ready_seconds": ready_seconds}
    return {name: round(value, 1) for name, value in seconds.items()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, metavar="BINARY")
    parser.add_argument("--account-count", type=int, default=10_000_000, help="the default takes 7 GB of disk")
    parser.add_argument("--megabits", type=int, default=100)
    parser.add_argument("--rate", type=int, default=1_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--check-history", action="store_true", help="needs at most 4 million accounts")
    options = parser.parse_args()
    with TemporaryDirectory() as name:
        directory, history_path = Path(name, "devnet"), Path(name, "history.jsonl")
        command = [options.binary, "devnet", "--nodes=4", f"--data-directory={directory}"]
        command += [f"--account-count={options.account_count}", f"--parameter=snapshot_interval={SNAPSHOT_INTERVAL}"]
        with run_process(command, stdout=subprocess.DEVNULL) as devnet:
            wait_until((directory / "devnet.json").exists, devnet)
            node = json.loads((directory / "devnet.json").read_text())["nodes"][-1]
            wait_until(lambda: read_final_height(node["api_url"]) > 1.1 * SNAPSHOT_INTERVAL, devnet)
            load, fault = ([options.binary, name, f"--devnet={directory}", "--json"] for name in ("load", "fault"))
            subprocess.check_output([*fault, "delay", "50ms"])
            subprocess.check_output([*fault, "bandwidth", f"{options.megabits}Mbit", str(node["index"])])
            load += [f"--rate={options.rate}", "--duration=1h"]
            load += [f"--history={history_path}"] if options.check_history else []
            with run_process(load, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as clients:
                time.sleep(2)
                os.kill(node["pid"], signal.SIGKILL)
                for _ in range(options.runs):
                    time.sleep(1)
                    print(json.dumps(measure_join(node, Path(name, "join.log"), options.megabits)), flush=True)
                if clients.poll() is not None:
                    raise SystemExit(f"{load!r} exited with status {clients.returncode}")
        return int(options.check_history and check_history(options.binary, history_path) == "failed")


if __name__ == "__main__":
    sys.exit(main())
