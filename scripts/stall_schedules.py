#!/usr/bin/env python3
"""Simulates random fault schedules, and prints the command of each run that is unsafe or recovers too slowly.

Every schedule ends with a heal and with all nodes running. At most a third of the weight loses its disk.
"""

import argparse
import json
import os
import random
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from attack_campaign import ATTACKS

UNSAFE_COUNTS = ["conflict_count", "reverted_confirmation_count", "halt_count", "honest_penalty_count"]
NETWORK_FAULTS = {"messages": ["drop-commits", "drop-attestations"], "links": ["loss 20% {}", "bandwidth 1Mbit {}"]}


def draw_options(seed: int, network: str) -> list[str]:
    generator = random.Random(seed)
    honest_count = generator.choice([4, 6, 7, 12])
    attack = generator.choice(ATTACKS.split()) if generator.random() < 0.5 else None
    # With a silent quarter, rule R2 needs four fifths of the honest disks.
    lost_disk_nodes = generator.sample(range(honest_count), honest_count // (6 if attack else 3))

    def draw_nodes(candidates: list[int]) -> list[int]:
        return generator.sample(candidates, generator.randint(1, len(candidates)))

    faults, time_ms = [], 5_000
    crashed_nodes: set[int] = set()
    for _ in range(generator.randint(2, 14)):
        time_ms += int(generator.expovariate(1 / generator.choice([1_000, 15_000])))
        templates = ["partition {}", "crash {}", "restart {}", "restart {}", "backup {}", "heal", "heal"]
        templates += ["delay 1s", "delay 5s", "clock {} 40s", *NETWORK_FAULTS[network]]
        template = generator.choice(templates + ["restart {} old", "restart {} empty"] * bool(lost_disk_nodes))
        nodes = draw_nodes(lost_disk_nodes if template.endswith(("old", "empty")) else list(range(honest_count)))
        if template.startswith("crash"):
            crashed_nodes.update(nodes)
        elif template.startswith("restart"):
            crashed_nodes.difference_update(nodes)
        faults.append(f"{time_ms}ms {template.format(','.join(map(str, nodes)))}")
    time_ms += generator.randint(0, 20_000)
    faults += [f"{time_ms}ms heal", *(f"{time_ms}ms restart {node}" for node in sorted(crashed_nodes))]

    options = f"--seed {seed} --nodes {honest_count + bool(attack)} --delays ordinary --rate 100 --json"
    options += f" --network {network} --duration {time_ms + 70_000}ms --stall-timeout {60 if attack else 15}s"
    options += f" --parameter epoch_length={generator.choice([8, 30, 3600])} --parameter snapshot_interval=16"
    options += f" --attacker-share 0.25 --attack {attack} --attacker-keys 3" if attack else ""
    return options.split() + [word for fault in faults for word in ("--fault", fault)]


def find_failure(binary: str, network: str, seed: int) -> str | None:
    command = [binary, "simulate", *draw_options(seed, network)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        return f"{result.stderr.strip()}: {shlex.join(command)}"
    report = json.loads(result.stdout.splitlines()[-1])
    causes = [name for name in [*UNSAFE_COUNTS, "stalled_seeds"] if report[name]]
    return f"{', '.join(causes)}: {shlex.join(command)}" if causes else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/nilvara")
    parser.add_argument("--network", choices=NETWORK_FAULTS, default="messages")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    seeds, failure_count = range(arguments.first_seed, arguments.first_seed + arguments.seeds), 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for failure in filter(None, executor.map(partial(find_failure, arguments.binary, arguments.network), seeds)):
            print(failure, flush=True)
            failure_count += 1
    print(f"{failure_count} of {len(seeds)} runs failed.")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    try:
        main()
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
