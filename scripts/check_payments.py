#!/usr/bin/env python3
"""Pays through the CLI and the Python SDK while clients and nodes fail at random, and checks the raw chain.

Each intended payment must be made once, and each reported outcome and exit code must match the chain. Needs the
Python SDK and a build, and takes about `--duration` plus two minutes.
"""

import argparse
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from itertools import count
from pathlib import Path

from check_promises import run_task
from payment_check.brokers import Brokers
from payment_check.checks import print_report
from payment_check.faults import NODE_COUNT, Faults
from payment_check.observers import ChainReader, follow_payments
from promise_check.network import Network
from promise_check.record import RECORD_VERSION, Recorder, read_record


def record_run(options: argparse.Namespace, recorder: Recorder) -> None:
    binary, directory, seed = options.binary.resolve(), options.output_directory.resolve(), options.seed
    with ExitStack() as exit_stack:
        network = Network(exit_stack, binary, directory, None, seed, honest_node_count=NODE_COUNT)
        faults, brokers = Faults(network, recorder, seed), Brokers(network, recorder, binary, seed)
        chain_reader, intent_indexes = ChainReader(brokers), count()
        broker_stop_event, follower_stop_event = threading.Event(), threading.Event()

        def run_broker() -> None:
            while not broker_stop_event.is_set():
                run_task(recorder, brokers.run_intent, next(intent_indexes))

        executor = exit_stack.enter_context(ThreadPoolExecutor(options.broker_count + 1))
        exit_stack.callback(broker_stop_event.set)
        exit_stack.callback(follower_stop_event.set)
        network.wait_for_new_final_block()
        follower = executor.submit(run_task, recorder, follow_payments, brokers, follower_stop_event)
        futures = [executor.submit(run_broker) for _ in range(options.broker_count)]
        if options.inject_double_payment:
            brokers.inject_double_payment("INJECTED")
        run_task(recorder, faults.inject_faults, options.duration)
        broker_stop_event.set()
        wait(futures)
        run_task(recorder, chain_reader.read_new_blocks)
        chain_reader.replay_transactions()
        for _ in range(2):
            network.wait_for_new_final_block()
        run_task(recorder, chain_reader.read_new_blocks)
        follower_stop_event.set()
        run_task(recorder, chain_reader.record_final_state)
        wait([follower])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the devnet and record.jsonl")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/nilvara")
    parser.add_argument("--duration", type=float, default=240, help="the minimum seconds of faults")
    parser.add_argument("--broker-count", type=int, default=16, help="the number of concurrent intents")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--inject-double-payment", action="store_true", help="shows that the checks then fail")
    parser.add_argument("--check-only", action="store_true", help="checks the existing record in output_directory")
    options = parser.parse_args()
    record_file = options.output_directory / "record.jsonl"
    if not options.check_only:
        if options.output_directory.exists():
            parser.error(f"output_directory {options.output_directory} exists, expected a new directory")
        options.output_directory.mkdir(parents=True)
        with record_file.open("w") as file:
            recorder = Recorder(file)
            recorder.write_entry("header", version=RECORD_VERSION)
            record_run(options, recorder)
    sys.exit(0 if print_report(read_record(record_file)) else 1)


if __name__ == "__main__":
    main()
