#!/usr/bin/env python3
"""Kills a loaded node just before a snapshot height, and prints how long its restart takes as one JSON line.

The node is alone in its network and has two cores. Senders are uniform, and the node's files are evicted from the page
cache every second. DIRECTORY is created by the first run, and later runs reuse it.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from measure_latency import read_final_height, read_url, run_process

CORE_COUNT = 2
SNAPSHOT_INTERVAL = 128
KILL_HEIGHT = 120


def evict_files(directory: Path) -> None:
    for path in (Path(parent, name) for parent, _, names in os.walk(directory) for name in names):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            continue


def wait_until(is_done: Callable[[], Any], process: subprocess.Popen[bytes]) -> None:
    while process.poll() is None:
        try:
            if is_done():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise SystemExit(f"{process.args!r} exited with status {process.returncode}")


def create_devnet(options: argparse.Namespace) -> None:
    command = [options.binary, "devnet", "--data-directory", options.directory, "--nodes=1", "--no-proxy"]
    command += [f"--account-count={options.account_count}", f"--parameter=snapshot_interval={SNAPSHOT_INTERVAL}"]
    manifest_path = options.directory / "devnet.json"
    with run_process([*command, *(f"--set={entry}" for entry in options.set)], stdout=subprocess.DEVNULL) as devnet:
        wait_until(manifest_path.exists, devnet)
        manifest = manifest_path.read_text()
        # A start without a snapshot would load the genesis again.
        wait_until(
            lambda: read_final_height(json.loads(manifest)["nodes"][0]["api_url"]) > 1.2 * SNAPSHOT_INTERVAL, devnet
        )
    manifest_path.write_text(manifest)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")


def measure_restart(options: argparse.Namespace) -> dict[str, Any]:
    node = json.loads((options.directory / "devnet.json").read_text())["nodes"][0]
    url, data_directory = node["api_url"], Path(node["data_directory"])
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-CORE_COUNT:]))
    command = ["taskset", "--cpu-list", cores, options.binary, *node["command"][1:]]
    load_command = [options.binary, "load", "--devnet", options.directory, f"--rate={options.rate}", "--duration=1h"]
    load_command += ["--broker-skew=0", "--sender-skew=0", f"--seed={time.time_ns() % 2**32}"]
    quiet: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}

    with run_process(command, **quiet) as process:
        wait_until(lambda: read_url(f"{url}/v1/ready"), process)
        with run_process(load_command, **quiet) as load:
            wait_until(lambda: json.loads(read_url(f"{url}/v1/consensus"))["pending_transaction_count"], load)
            snapshot_height = (read_final_height(url) // SNAPSHOT_INTERVAL + 1) * SNAPSHOT_INTERVAL
            samples = []
            for height in (snapshot_height, snapshot_height + KILL_HEIGHT):
                while read_final_height(url) < height:
                    evict_files(data_directory / "state")
                    time.sleep(1)
                samples.append((time.monotonic() * options.rate, read_cpu_seconds(process.pid)))
            status = Path(f"/proc/{process.pid}/status").read_text()
            process.kill()
            load.kill()
    os.sync()
    evict_files(data_directory)
    start_time = time.monotonic()
    with run_process(command, **quiet) as process:
        wait_until(lambda: read_url(f"{url}/v1/status"), process)
        answer_seconds = time.monotonic() - start_time
        wait_until(lambda: read_url(f"{url}/v1/ready"), process)
        ready_seconds = time.monotonic() - start_time
        # The next run starts just before a snapshot height, and has little to replay.
        wait_until(lambda: read_final_height(url) > snapshot_height + 1.85 * SNAPSHOT_INTERVAL, process)
    payment_count, cpu_seconds = (last - first for first, last in zip(*samples, strict=True))
    return {
        "offered_since_snapshot": int(payment_count),
        "microseconds_per_payment": round(1e6 * cpu_seconds / payment_count, 1),
        "peak_resident_megabytes": int(status.partition("VmHWM:")[2].split()[0]) * 1024 // 10**6,
        "answer_seconds": round(answer_seconds, 1),
        "ready_seconds": round(ready_seconds, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, metavar="BINARY")
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--account-count", type=int, default=100_000_000, help="the default takes 16 GB of disk")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a setting of a new node")
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--create-only", action="store_true")
    options = parser.parse_args()
    if not options.directory.exists():
        create_devnet(options)
    if not options.create_only:
        print(json.dumps(measure_restart(options)))


if __name__ == "__main__":
    main()
