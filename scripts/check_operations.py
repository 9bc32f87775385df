#!/usr/bin/env python3
"""Runs one of an operator's procedures on four nodes, under load and faults, and checks the answers and the history.

Needs the Python SDK and a build, and takes about ten minutes. `archive` also needs SeaweedFS: see tests/seaweed.py.
"""

import argparse
import os
import sys
from contextlib import ExitStack
from pathlib import Path

from operation_check.handover import HandoverScenario
from operation_check.operator import Operator
from operation_check.snapshot import DEVNET_OPTIONS, SnapshotScenario

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["archive", "snapshot", "handover"])
    parser.add_argument("output_directory", type=Path, help="a new directory for the devnet and the history")
    parser.add_argument("--binary", type=Path, default=ROOT_DIRECTORY / "target/release/nilvara")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    binary, directory, seed = options.binary.resolve(), options.output_directory.resolve(), options.seed
    directory.mkdir(parents=True)
    os.chdir(directory)
    # These variables would override the endpoint and the credentials of the test's S3 server.
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    with ExitStack() as exit_stack:
        devnet_options = DEVNET_OPTIONS if options.scenario == "snapshot" else ()
        operator = Operator(exit_stack, binary, directory, seed, *devnet_options)
        if options.scenario == "archive":
            sys.path += [str(ROOT_DIRECTORY / name) for name in ("tests", "sdk/python/tests")]
            from operation_check.archive import ArchiveScenario

            ArchiveScenario(exit_stack, operator, seed).run()
        else:
            {"snapshot": SnapshotScenario, "handover": HandoverScenario}[options.scenario](operator, seed).run()
        operator.check_history()
    sys.exit(f"failures: {operator.failures}" if operator.failures else 0)


if __name__ == "__main__":
    main()
