#!/usr/bin/env python3
"""Runs eight nodes under load and random faults for a long time, checks the history, and reports resource usage.

Needs the Python SDK, a build, and about 4 KB of disk per transfer.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from promise_check.network import HONEST_NODES, RECOVERY_TIMEOUT, Network, wait_until
from promise_check.record import RECORD_VERSION, Record, Recorder, read_record

# Node 0 is never restarted, so that a leak accumulates there. Only the last two nodes lose their disks.
RESTARTED_NODES = range(1, 8)
REPLACED_NODES = (6, 7)
SAMPLE_INTERVAL_SECONDS = 20
# Small enough that segments are compacted, archived and deleted during the run.
NODE_SETTINGS = ["storage.segment_bytes=8388608", "storage.recent_bytes=67108864"]


class Faults:
    def __init__(self, network: Network, recorder: Recorder, seed: int) -> None:
        self._network, self._recorder, self._random = network, recorder, random.Random(seed)

    def inject_faults(self, end_time: float) -> None:
        """Injects every kind of fault once in a random order, and repeats that until `end_time`."""
        faults = [self.kill_quarter, self.kill_all_but_one, self.pause_quarter, self.pause_half, self.split_network]
        faults += [self.isolate_quarter, self.split_one_way, self.delay_links, self.lose_packets]
        faults += [self.restore_old_disk, self.erase_disk]
        while True:
            for fault in self._random.sample(faults, len(faults)):
                time.sleep(self._random.uniform(10, 50))
                if time.monotonic() > end_time:
                    return
                start_time = time.monotonic()
                fault()
                heal_time = time.monotonic()
                is_recovered = self._network.wait_for_new_final_block()
                fields = {"start_time": start_time, "recovery_seconds": time.monotonic() - heal_time}
                is_recovered &= wait_until(self._are_all_signing, RECOVERY_TIMEOUT)
                self._recorder.write_entry("fault", name=fault.__name__, is_recovered=is_recovered, **fields)

    def kill_quarter(self) -> None:
        self._kill_nodes(self._random.sample(RESTARTED_NODES, 2))

    def kill_all_but_one(self) -> None:
        self._kill_nodes(list(RESTARTED_NODES))

    def pause_quarter(self) -> None:
        self._pause_nodes(self._random.sample(HONEST_NODES, 2))

    def pause_half(self) -> None:
        self._pause_nodes(self._random.sample(HONEST_NODES, 4))

    def split_network(self) -> None:
        self._hold_link_fault("partition", self._draw_side(4))

    def isolate_quarter(self) -> None:
        self._hold_link_fault("partition", self._draw_side(2))

    def split_one_way(self) -> None:
        self._hold_link_fault("partition", "--one-way", "0-3", "4-7")

    def delay_links(self) -> None:
        self._hold_link_fault("delay", "5s")

    def lose_packets(self) -> None:
        self._hold_link_fault("loss", "10%")

    def restore_old_disk(self) -> None:
        """Backs a node up, lets it sign, and then restarts it from the backup."""
        network, node_index = self._network, self._random.choice(REPLACED_NODES)
        data_directory, backup_directory = network.nodes[node_index]["data_directory"], network.directory / "backup"
        network.stop_node(node_index, signal.SIGKILL)
        subprocess.run(["cp", "-a", data_directory, backup_directory], check=True)
        network.restart_nodes([node_index])
        self._hold_fault()
        network.stop_node(node_index, signal.SIGKILL)
        shutil.rmtree(data_directory)
        backup_directory.rename(data_directory)
        network.restart_nodes([node_index])

    def erase_disk(self) -> None:
        self._network.stop_node(node_index := self._random.choice(REPLACED_NODES), signal.SIGKILL)
        shutil.rmtree(self._network.nodes[node_index]["data_directory"])
        self._network.restart_nodes([node_index])

    def _are_all_signing(self) -> bool:
        return all((self._network.fetch_json(index, "status") or {}).get("is_signing") for index in HONEST_NODES)

    def _draw_side(self, node_count: int) -> str:
        return ",".join(map(str, self._random.sample(HONEST_NODES, node_count)))

    def _kill_nodes(self, node_indexes: list[int]) -> None:
        for node_index in node_indexes:
            self._network.stop_node(node_index, signal.SIGKILL)
        self._hold_fault()
        self._network.restart_nodes(node_indexes)

    def _pause_nodes(self, node_indexes: list[int]) -> None:
        self._network.signal_nodes(node_indexes, signal.SIGSTOP)
        self._hold_fault()
        self._network.signal_nodes(node_indexes, signal.SIGCONT)

    def _hold_link_fault(self, *arguments: str) -> None:
        self._network.set_link_fault(*arguments)
        self._hold_fault()
        self._network.set_link_fault("heal")

    def _hold_fault(self) -> None:
        time.sleep(self._random.uniform(10, 35))


def sample_resources(network: Network, recorder: Recorder, stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        for node in network.nodes:
            # A killed node has no sample.
            with suppress(OSError, KeyError, IndexError):
                process_directory = Path(f"/proc/{node['pid']}")
                status = dict(line.split(":", 1) for line in (process_directory / "status").read_text().splitlines())
                disk_usage = subprocess.run(["du", "-sm", node["data_directory"]], capture_output=True).stdout
                recorder.write_entry(
                    "sample",
                    node=node["index"],
                    memory_mib=int(status["VmRSS"].split()[0]) // 1024,
                    disk_mib=int(disk_usage.split()[0]),
                    open_file_count=len(list((process_directory / "fd").iterdir())),
                    thread_count=int(status["Threads"]),
                    load_average=round(os.getloadavg()[0]),
                )


def record_run(options: argparse.Namespace, directory: Path, recorder: Recorder) -> None:
    with ExitStack() as exit_stack:
        settings = [f"--set={setting}" for setting in NODE_SETTINGS]
        binary, seed = options.binary.resolve(), options.seed
        network = Network(exit_stack, binary, directory, None, seed, *settings, has_short_epochs=False)
        network.wait_for_new_final_block()
        executor, stop_event = exit_stack.enter_context(ThreadPoolExecutor(1)), threading.Event()
        exit_stack.callback(stop_event.set)
        executor.submit(sample_resources, network, recorder, stop_event)
        arguments = f"--rate {options.rate} --duration {options.duration}s --seed {seed} --report-interval 60s --json"
        arguments += " --conflict-share 0.002 --retry-share 0.002 --overdraft-share 0.002 --account-workers 2"
        paths = ["--devnet", network.devnet_directory, "--history", directory / "history.jsonl"]
        load_process = network.start_command("load.log", "load", *paths, *arguments.split())
        recorder.write_entry("load_start")
        Faults(network, recorder, seed).inject_faults(time.monotonic() + options.duration - 60)
        recorder.write_entry("load_end", exit_code=load_process.wait())


def print_report(record: Record, directory: Path) -> bool:
    """Returns whether the network has recovered from every fault, and no transfer is pending."""
    faults, report = record["fault"], json.loads((directory / "load.log").read_text().splitlines()[-1])
    print(f"faults: {dict(Counter(fault['name'] for fault in faults))}")
    print(f"longest recovery: {max(faults, key=lambda fault: fault['recovery_seconds'], default=None)}")
    print({name: value for name, value in report.items() if name.endswith(("_count", "_seconds", "_reasons"))})
    print(f"p99 per minute: {[interval['latency_p99_seconds'] for interval in report['timeline']]}")
    for name in ("memory_mib", "disk_mib", "open_file_count", "thread_count", "load_average"):
        values = [sample[name] for sample in record["sample"] if sample["node"] == 0]
        maximum = max(sample[name] for sample in record["sample"])
        print(f"{name}: node 0 every 5 minutes {values[::15]}, last {values[-1]}; maximum of all nodes {maximum}")
    failed_faults = [fault for fault in faults if not fault["is_recovered"]]
    print(f"faults without a recovery: {failed_faults}", flush=True)
    return not (failed_faults or report["pending_count"] or record["load_end"][0]["exit_code"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the devnet and the records")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/nilvara")
    parser.add_argument("--duration", type=int, default=3600, help="the seconds of load")
    parser.add_argument("--rate", type=int, default=500, help="transfers per second")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--check-only", action="store_true", help="checks the existing records in output_directory")
    options = parser.parse_args()
    directory = options.output_directory.resolve()
    if not options.check_only:
        directory.mkdir(parents=True)
        with (directory / "record.jsonl").open("w") as file:
            recorder = Recorder(file)
            recorder.write_entry("header", version=RECORD_VERSION)
            record_run(options, directory, recorder)
    has_passed = print_report(read_record(directory / "record.jsonl"), directory)
    command = [options.binary, "check-history", directory / "history.jsonl", "--replaced-disks"]
    exit_code = subprocess.run([*command, ",".join(map(str, REPLACED_NODES))]).returncode
    sys.exit(exit_code or not has_passed)


if __name__ == "__main__":
    main()
