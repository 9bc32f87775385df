#!/usr/bin/env python3
"""Compares a gateway on two cores with the Rust SDK on a temporary devnet, and prints one JSON line per run.

In each run, the SDK and the gateway pay from one account each, at the same rate and time, so both see the same blocks.
Build first: cargo build --release --bin nilvara --example measure_latency. A latency of null is infinite.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

TOKEN = "measurement"


def start_process(stack: ExitStack, *command: object) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True))
    stack.callback(process.terminate)
    return process


def read_usage(pid: int) -> tuple[float, int]:
    """Returns the CPU time in seconds and the peak resident memory in MiB."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), int(peak_kib) // 1024


def pin_workers(pid: int, cores: str) -> None:
    """On a busy machine, the kernel otherwise wakes both workers on one core during a burst of outcomes."""
    tasks = [path for path in Path(f"/proc/{pid}/task").iterdir() if "tokio" in (path / "comm").read_text()]
    for task, core in zip(sorted(int(path.name) for path in tasks), cores.split(","), strict=False):
        os.sched_setaffinity(task, [int(core)])


def start_gateway(
    stack: ExitStack, arguments: argparse.Namespace, directory: Path, urls: str, *options: object
) -> tuple[subprocess.Popen[str], str]:
    command = ["taskset", "--cpu-list", arguments.cores, arguments.build_directory / "nilvara", "gateway"]
    command += ["--node", urls, "--key", directory / "devnet/account-keys/0.key", "--token-file", directory / "tokens"]
    gateway = start_process(stack, *command, "--listen", "127.0.0.1:0", "--log-level", "error", *options)
    url = "http://" + gateway.stdout.readline().split()[-1]
    if arguments.pin_workers:
        pin_workers(gateway.pid, arguments.cores)
    return gateway, url


def measure_run(arguments: argparse.Namespace, directory: Path, urls: str, mode: str) -> dict[str, Any]:
    keys, load = directory / "devnet/account-keys", arguments.build_directory / "examples/measure_latency"
    with ExitStack() as stack:
        gateway, gateway_url = start_gateway(stack, arguments, directory, urls)
        options = [
            "--rate",
            arguments.rate,
            "--seconds",
            arguments.seconds,
            "--start-ms",
            int(time.time() * 1e3) + 1500,
        ]
        loads = {
            "gateway": start_process(stack, load, mode, "--url", gateway_url, "--token", TOKEN, *options),
            "sdk": start_process(stack, load, "sdk", "--url", urls, "--key-file", keys / "1.key", *options),
        }
        results = {name: json.loads(process.communicate()[0]) for name, process in loads.items()}
        cpu_seconds, peak_mib = read_usage(gateway.pid)
    cpu_microseconds = round(cpu_seconds * 1e6 / (arguments.rate * arguments.seconds))
    return {"mode": mode, **results, "gateway_cpu_us_per_payment": cpu_microseconds, "gateway_peak_mib": peak_mib}


def measure_events(arguments: argparse.Namespace, directory: Path, urls: str) -> dict[str, Any]:
    """Returns the rates at which a new gateway lists and delivers the events of the preceding runs."""
    event_counts = []

    class Receiver(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_POST(self) -> None:
            event_counts.append(len(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["events"]))
            self.wfile.write(b"HTTP/1.1 204 No Content\r\n\r\n")

    with ExitStack() as stack:
        url, cursor, event_count, has_more = start_gateway(stack, arguments, directory, urls)[1], "1-0", 0, True
        start_time = time.monotonic()
        while has_more:
            with urlopen(
                Request(f"{url}/v1/events?cursor={cursor}", headers={"Authorization": f"Bearer {TOKEN}"})
            ) as response:
                page = json.load(response)
            cursor, event_count, has_more = page["next_cursor"], event_count + len(page["events"]), page["has_more"]
        listed_rate = event_count / (time.monotonic() - start_time)
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Receiver))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        (directory / "secret").write_text("whsec_" + "A" * 32)
        (directory / "cursor").unlink(missing_ok=True)
        options = [
            "--webhook-url",
            f"http://127.0.0.1:{server.server_port}",
            "--webhook-secret-file",
            directory / "secret",
        ]
        start_gateway(stack, arguments, directory, urls, *options, "--webhook-cursor-file", directory / "cursor")
        start_time = time.monotonic()
        while sum(event_counts) < event_count:
            time.sleep(0.01)
        delivered_rate = event_count / (time.monotonic() - start_time)
    return {
        "event_count": event_count,
        "listed_per_second": round(listed_rate),
        "delivered_per_second": round(delivered_rate),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modes", nargs="+", choices=["http1", "http2", "list", "events"], help="one run for each")
    parser.add_argument("--build-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--cores", default="0,1", help="the gateway's cores")
    parser.add_argument("--pin-workers", action="store_true", help="gives each worker thread one of those cores")
    parser.add_argument("--finality-level", default="delay_bound")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        os.environ["NILVARA_STATE_DIRECTORY"] = str(directory)
        (directory / "tokens").write_text(TOKEN)
        rows = "".join(f"{index},{index},USD,{2**58}\n{index},{index},NIL,{2**58}\n" for index in range(4))
        (directory / "accounts.csv").write_text("account_index,broker_index,asset,balance\n" + rows)
        options = ["--accounts", directory / "accounts.csv", "--target-rate", 4 * arguments.rate, "--no-proxy"]
        options += ["--set", f"consensus.finality_level={arguments.finality_level}"]
        command = [arguments.build_directory / "nilvara", "devnet", "--nodes", 4]
        devnet = start_process(stack, *command, "--data-directory", directory / "devnet", *options)
        while not (manifest := directory / "devnet/devnet.json").exists():
            assert devnet.poll() is None, "the devnet has exited"
            time.sleep(0.1)
        urls = ",".join(node["api_url"] for node in json.loads(manifest.read_text())["nodes"])
        warm_up = argparse.Namespace(**vars(arguments) | {"rate": 100, "seconds": 5})
        measure_run(warm_up, directory, urls, "list")
        for mode in arguments.modes:
            measure = measure_events if mode == "events" else partial(measure_run, mode=mode)
            print(json.dumps(measure(arguments, directory, urls)), flush=True)


if __name__ == "__main__":
    main()
