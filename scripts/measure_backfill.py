#!/usr/bin/env python3
"""Fills a temporary devnet with history, empties one node's disk, and prints one JSON line per backfill of that node.

All links have a round trip of 100 ms. Clients pay through all nodes meanwhile. `link_share` counts all peer traffic.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from urllib.request import urlopen

from measure_throughput import check_history, read_thread_ticks

PAYMENT_RATE = 100
PAYMENT_SECONDS = 20


def read_text(url: str) -> str:
    with suppress(OSError), urlopen(url, timeout=10) as response:
        return str(response.read().decode())
    return ""


def read_sample(url: str) -> tuple[float, int, float]:
    """Returns the time, the first stored height and the received bytes."""
    [byte_count] = re.findall(r"^nilvara_received_bytes\S* (\S+)$", read_text(f"{url}/metrics"), re.MULTILINE)
    return time.monotonic(), json.loads(read_text(f"{url}/v1/status"))["first_stored_height"], float(byte_count)


def measure_backfill(url: str, pid: int, load_command: list[str], megabits: int, max_seconds: int) -> dict[str, Any]:
    while json.loads(read_text(f"{url}/v1/status") or "{}").get("first_stored_height", 1) == 1:
        if read_text(f"{url}/v1/ready"):
            raise SystemExit("the node has replayed the history instead of a backfill; raise --seconds")
        time.sleep(0.05)
    start_time, start_height, start_bytes = end_time, end_height, end_bytes = read_sample(url)
    with subprocess.Popen(load_command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
        while end_height > 1 and end_time < start_time + max_seconds:
            time.sleep(0.1)
            end_time, end_height, end_bytes = read_sample(url)
        report = json.loads(load.communicate()[0].splitlines()[-1])
    seconds, ticks = max(end_time - start_time, 1e-3), read_thread_ticks([pid])
    return {
        "megabits": megabits,
        "seconds": round(seconds, 1),
        "heights_per_second": round((start_height - end_height) / seconds),
        "remaining_heights": end_height - 1,
        "megabytes": round((end_bytes - start_bytes) / 1e6),
        "cpu_seconds": {name: ticks[name] / os.sysconf("SC_CLK_TCK") for name in ("sync", "backfill")},
        "link_share": round((end_bytes - start_bytes) * 8 / seconds / (megabits * 1e6), 2),
        **{name: report[name] for name in ("latency_p50_seconds", "latency_p99_seconds", "pending_count")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=5_000, help="of the transfers that fill the history")
    parser.add_argument("--seconds", type=int, default=200)
    parser.add_argument("--megabits", type=int, nargs="+", default=[25, 100] * 3)
    parser.add_argument("--max-seconds", type=int, default=60, help="of one backfill")
    options, devnet_options = parser.parse_known_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory())) / "devnet"
        command = [options.binary, "devnet", "--nodes=4", f"--data-directory={directory}", *devnet_options]
        devnet = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        stack.callback(devnet.terminate)
        while not (directory / "devnet.json").exists() and devnet.poll() is None:
            time.sleep(0.1)
        node = json.loads((directory / "devnet.json").read_text())["nodes"][-1]
        load, fault = ([options.binary, name, f"--devnet={directory}", "--json"] for name in ("load", "fault"))
        subprocess.check_output([*load, f"--rate={options.rate}", f"--duration={options.seconds}s"])
        subprocess.check_output([*fault, "delay", "50ms"])
        load += [f"--rate={PAYMENT_RATE}", f"--duration={PAYMENT_SECONDS}s"]
        report = json.loads(subprocess.check_output(load).splitlines()[-1])
        print(json.dumps({name: report[name] for name in ("latency_p50_seconds", "latency_p99_seconds")}), flush=True)
        history_path = directory / "history.jsonl"
        os.kill(node["pid"], signal.SIGKILL)
        for megabits in options.megabits:
            time.sleep(1)
            shutil.rmtree(node["data_directory"])
            subprocess.check_output([*fault, "bandwidth", f"{megabits}Mbit", str(node["index"])])
            with (
                (directory / "restarts.log").open("a") as log,
                subprocess.Popen(node["command"], stderr=log) as process,
            ):
                try:
                    command = [*load, f"--history={history_path}"]
                    result = measure_backfill(node["api_url"], process.pid, command, megabits, options.max_seconds)
                finally:
                    process.kill()
            print(json.dumps({**result, "history": check_history(options.binary, history_path)}), flush=True)
            history_path.unlink()


if __name__ == "__main__":
    main()
