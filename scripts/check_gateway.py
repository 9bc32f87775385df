#!/usr/bin/env python3
"""Runs a payment service through two gateways while processes and links fail, and reconciles it with the raw blocks.

One gateway signs through SoftHSM. Needs the Python SDK, softhsm2 and a build, and takes `--duration` plus two minutes.
"""

import argparse
import sys
from contextlib import ExitStack
from pathlib import Path

from gateway_check.checks import FALSIFIERS, find_violations
from gateway_check.service import Service
from promise_check.record import RECORD_VERSION, Recorder, read_record


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the devnet and record.jsonl")
    parser.add_argument("--binary", type=Path, default=Path(__file__).parents[1] / "target/release/nilvara")
    parser.add_argument("--duration", type=float, default=180, help="the minimum seconds of faults")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--tls", action="store_true", help="the gateways serve HTTPS")
    parser.add_argument("--check-only", action="store_true", help="checks the existing record in output_directory")
    options = parser.parse_args()
    directory = options.output_directory.resolve()
    record_file = directory / "record.jsonl"
    if not options.check_only:
        directory.mkdir(parents=True)
        with record_file.open("w") as file, ExitStack() as exit_stack:
            recorder = Recorder(file)
            recorder.write_entry("header", version=RECORD_VERSION)
            service = Service(exit_stack, options.binary.resolve(), directory, recorder, options.seed, options.tls)
            service.run(options.duration)
    violations = find_violations(read_record(record_file), should_print_counts=True)
    for name, falsify_record in FALSIFIERS.items():
        falsify_record(record := read_record(record_file))
        if len(find_violations(record)[name]) <= len(violations[name]):
            violations[name].append("the check accepts a falsified record")
    for name in FALSIFIERS:
        print(f"{name}: {len(violations[name])} violations", *violations[name][:5], sep="\n    ")
    sys.exit(any(violations.values()))


if __name__ == "__main__":
    main()
