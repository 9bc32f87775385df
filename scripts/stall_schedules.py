#!/usr/bin/env python3
"""Simulates long stalls of four nodes, with random crashes, restarts and partitions, and lists the slow recoveries.

Exits with an error after a conflict, an outweighed confirmation or a recovery over 60 s.
"""

import argparse
import json
import os
import random
import shlex
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

STALL_FAULTS = ["drop-commits", "drop-commits", "drop-attestations", "partition 0-1", "delay 5s"]
LATER_FAULTS = [
    "partition 0 1",
    "partition 0-1",
    "restart 0",
    "restart 1",
    "restart 0-1",
    "restart 0-2",
    "drop-commits",
]
MAX_RECOVERY_SECONDS = 60
OBSERVED_SECONDS = 300


def build_command(binary: str, seed: int) -> list[str]:
    generator = random.Random(seed)
    heal_second = generator.randrange(700, 3000)
    stall_fault = generator.choice(STALL_FAULTS)
    faults = [(20, stall_fault), (heal_second, "heal")]
    # The quorum then needs every running node.
    if generator.random() < 0.6:
        faults.append((generator.randrange(21, heal_second), "crash 3"))
    # A 1:3 partition would replace a 2:2 one, and so end the stall.
    later_faults = LATER_FAULTS + (["partition 0"] if stall_fault.startswith("drop") else [])
    for _ in range(generator.randrange(1, 5)):
        faults.append((generator.randrange(21, heal_second), generator.choice(later_faults)))
    options = f"--nodes 4 --seed {seed} --tick 50ms --duration {heal_second + OBSERVED_SECONDS}s --stall-timeout 2h"
    fault_options = [f"--fault={second}s {fault}" for second, fault in sorted(faults)]
    return [binary, "simulate", "--json", *options.split(), *fault_options]


def run_simulation(command: list[str]) -> dict[str, Any]:
    return dict(json.loads(subprocess.check_output(command, text=True).splitlines()[-1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/nilvara")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    commands = [build_command(arguments.binary, arguments.first_seed + offset) for offset in range(arguments.seeds)]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        reports = list(executor.map(run_simulation, commands))
    times = [report["longest_recovery_seconds"] for report in reports]
    print(f"Recovery: median {statistics.median(times):.1f} s, longest {max(times):.1f} s.", flush=True)
    failures = [
        f"{seconds} s, {report['conflict_count']} conflicts, {report['reverted_confirmation_count']} outweighed: "
        f"{shlex.join(command)}"
        for command, report, seconds in zip(commands, reports, times, strict=True)
        if report["conflict_count"] > 0 or report["reverted_confirmation_count"] > 0 or seconds > MAX_RECOVERY_SECONDS
    ]
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    try:
        main()
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
