#!/usr/bin/env python3
"""Runs brokers through the Python SDK and the CLI while nodes fail under load, and checks what the clients promise.

Needs Linux with `ss`, the Python SDK, a release build and a free port 7420, and takes about eight minutes.
"""

import argparse
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path

from promise_check.brokers import Brokers
from promise_check.checks import FOLLOWER_EVENT_COUNTS
from promise_check.degradation import (
    DEVNET_OPTIONS,
    DISK_OPTION,
    degrade_network,
    probe_capacity,
    probe_old_history,
    wait_for_compaction,
)
from promise_check.maintenance import REPLACED_NODE, probe_missing_history, run_maintenance, upgrade_nodes
from promise_check.network import Network, inject_faults
from promise_check.observers import follow_payments, read_final_ledger
from promise_check.probes import probe_defaults, send_bad_input, verify_receipts
from promise_check.record import RECORD_VERSION, Recorder, read_record
from promise_check.repetitions import Repetitions
from promise_check.report import SCHEDULE_CHECKS, print_report

# Each round starts every broker operation once, whether or not the earlier ones have ended.
ROUND_INTERVAL = 6.0
MAX_THREAD_COUNT = 256


def run_task(recorder: Recorder, function: Callable[..., None], *arguments: object) -> None:
    """Records an exception instead of raising it, so that the run continues and the liveness check fails."""
    error = None
    try:
        function(*arguments)
    except Exception:
        error = traceback.format_exc()[-800:]
    recorder.write_entry("task", name=function.__name__, error=error)


def run_clients(
    brokers: Brokers, run_faults: Callable[[Network, Recorder], None], *further_operations: Callable[[int], None]
) -> None:
    network, recorder, stop_event = brokers.network, brokers.recorder, threading.Event()
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor, ExitStack() as exit_stack:
        exit_stack.callback(stop_event.set)
        for event_count in FOLLOWER_EVENT_COUNTS:
            executor.submit(run_task, recorder, follow_payments, brokers, event_count, stop_event)
        faults, round_index = executor.submit(run_task, recorder, run_faults, network, recorder), 0
        futures = []
        while not faults.done():
            for operation in [*brokers.list_operations(), *further_operations]:
                futures.append(executor.submit(run_task, recorder, operation, round_index))
            round_index += 1
            time.sleep(ROUND_INTERVAL)
        wait(futures)
        network.wait_for_new_final_block()


@contextmanager
def run_load(network: Network, recorder: Recorder, options: argparse.Namespace, *disk_options: str) -> Iterator[None]:
    """Runs the background load during the context, and then passes its history and `disk_options` to the checker."""
    history_file = network.directory / f"history-{len(list(network.directory.glob('history-*')))}.jsonl"
    command = ["load", "--devnet", network.devnet_directory, "--rate", options.rate, "--duration", "1h"]
    command += ["--senders-per-broker", "1"]
    command += ["--conflict-share", 0.005, "--retry-share", 0.005, "--overdraft-share", 0.005]
    command += ["--account-workers", 8] if options.schedule == "degradation" else []
    load = network.start_command("load.log", *command, "--seed", options.seed, "--history", history_file)
    yield
    load.send_signal(signal.SIGINT)
    load.wait()
    process = network.run_command("check-history", history_file, *disk_options)
    exit_codes = {"load_exit_code": load.returncode, "exit_code": process.returncode}
    recorder.write_entry("check_history", output=process.stdout + process.stderr, **exit_codes)


def record_run(options: argparse.Namespace, record_file: Path) -> None:
    directory, first_binary = record_file.parent, (options.upgrade_from or options.binary).resolve()
    directory.mkdir(parents=True)
    with record_file.open("w") as file:
        recorder = Recorder(file)
        with ExitStack() as exit_stack:
            devnet_options = DEVNET_OPTIONS if options.schedule == "degradation" else []
            network = Network(exit_stack, first_binary, directory, options.attack, options.seed, *devnet_options)
            if options.upgrade_from:
                with run_load(network, recorder, options, "--intact-disks"):
                    time.sleep(25)
                upgrade_nodes(network, recorder, options.binary.resolve())
            brokers = Brokers(network, recorder, options.seed)
            header = {"recipient": brokers.recipient, "risk_bound": network.genesis.parameters["risk_bound"]}
            header |= {"schedule": options.schedule, "has_upgrade": bool(options.upgrade_from)}
            recorder.write_entry("header", version=RECORD_VERSION, **header)
            if options.schedule == "maintenance":
                with run_load(network, recorder, options, f"--replaced-disks={REPLACED_NODE}"):
                    run_task(recorder, run_maintenance, brokers)
                final_tasks = [read_final_ledger, probe_missing_history]
            elif options.schedule == "degradation":
                # A segment with the load's transactions would not be compacted.
                brokers.send_sdk_transfers(1_002)
                wait_for_compaction(network)
                with run_load(network, recorder, options, DISK_OPTION):
                    run_clients(brokers, degrade_network, *Repetitions(brokers).list_operations())
                final_tasks = [send_bad_input, probe_defaults, probe_capacity, probe_old_history, read_final_ledger]
            else:
                with run_load(network, recorder, options, "--intact-disks"):
                    run_clients(brokers, inject_faults)
                final_tasks = [send_bad_input, probe_defaults, read_final_ledger]
            for function in final_tasks:
                run_task(recorder, function, brokers)
        # No node runs any more, so the verification is offline.
        run_task(recorder, verify_receipts, network, recorder, read_record(record_file))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the devnet and record.jsonl")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/nilvara")
    parser.add_argument("--schedule", choices=SCHEDULE_CHECKS, default="faults")
    parser.add_argument("--upgrade-from", type=Path, metavar="BINARY", help="starts the network on this older release")
    parser.add_argument("--rate", type=int, default=1000, help="transfers per second of the background load")
    parser.add_argument("--attack", help="adds an attacker with a 25%% share and this strategy, such as equivocate")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--check-only", action="store_true", help="checks the existing record in output_directory")
    options = parser.parse_args()
    if options.attack and (options.upgrade_from or options.schedule != "faults"):
        parser.error("--attack needs --schedule faults, and excludes --upgrade-from")
    if options.upgrade_from and options.schedule == "degradation":
        parser.error("--upgrade-from excludes --schedule degradation")
    record_file = options.output_directory.resolve() / "record.jsonl"
    if not options.check_only:
        if options.output_directory.exists():
            parser.error(f"output_directory {options.output_directory} exists, expected a new directory")
        record_run(options, record_file)
    sys.exit(0 if print_report(read_record(record_file)) else 1)


if __name__ == "__main__":
    main()
