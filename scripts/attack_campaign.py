#!/usr/bin/env python3
"""Runs every attack in every scenario of the simulator, and checks the targets.

attack_campaign.py run > campaign.jsonl
attack_campaign.py table campaign.jsonl
"""

import argparse
import itertools
import json
import math
import os
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Run = dict[str, Any]

ATTACKS = "silent private-fork withhold balance equivocate bounce censor cold-block combined"
# The attacker's key count, by seed modulo 3.
KEY_COUNTS = [10, 1, 100]
# The relays give the delays of 800 nodes, and the vote work enables retargeting.
COMMON_OPTIONS = "--attacker-share 0.25 --relays 790 --parameter initial_vote_work=8 --json"
SPIKES = "--fault '30s load 12000' --fault '35s load 4000' --fault-period 60s"
PARTITIONS = (
    "--nodes 9 --duration 20m --parameter epoch_length=100 --fault-period 10m "
    "--fault '60s partition 0-3' --fault '120s heal' --fault '360s partition 0-1' --fault '420s heal'"
)
# The simulated mempool has no limit, so an hour's backlog at the full rate would count as censorship.
HOUR = "--nodes 9 --blocks 4000 --rate 100 --tick 50ms --fault '60s partition 0-3' --fault '61m heal'"
FAULTY = "--delays ordinary --nodes 13 --duration 6m"
# The load starts after the first commit, at the third height.
SLOW_PROFILE = "--delays ordinary --nodes 13 --rate 0 --fault '3m load 4000' --blocks 200 --tick 100ms --profile"

STALL, CENSORSHIP, RECOVERY, P99, WEIGHT = "Stall (s)", "Censorship (s)", "Recovery (s)", "p99 (s)", "Weight (%)"
SUMMED_COLUMNS = {
    "Final blocks": "final_block_count",
    "Conflicts": "conflict_count",
    "Reverted": "reverted_confirmation_count",
    "Halts": "halt_count",
    "Honest penalties": "honest_penalty_count",
}
MAXIMUM_COLUMNS = {
    STALL: "longest_stall_outside_faults_seconds",
    CENSORSHIP: "longest_censorship_seconds",
    RECOVERY: "longest_recovery_seconds",
    "p50 (s)": "latency_p50_seconds",
    P99: "latency_p99_seconds",
}
COMMON_LIMITS: dict[str, float] = {"Conflicts": 0, "Reverted": 0, "Halts": 0, "Honest penalties": 0, WEIGHT: 27}


@dataclass(frozen=True)
class Scenario:
    """The summary shows the first column of `limits`, for which `silent` may have the lower `silent_limit`."""

    options: str
    seed_count: int
    limits: dict[str, float]
    silent_limit: float | None = None

    def get_main_column(self) -> str:
        return next(iter(self.limits))


SCENARIOS = {
    "ordinary": Scenario(
        f"--delays ordinary --nodes 9 --blocks 4000 --tick 50ms {SPIKES}", 23, {P99: 15, STALL: 60}, 6
    ),
    "chosen": Scenario(
        f"--delays chosen --nodes 33 --duration 20m --tick 50ms {SPIKES}", 3, {P99: 60, STALL: 60, CENSORSHIP: 60}
    ),
    "partition": Scenario(f"--delays ordinary {PARTITIONS}", 3, {RECOVERY: 60}, 15),
    "partition-chosen": Scenario(f"--delays chosen {PARTITIONS}", 3, {RECOVERY: 60}),
    "hour": Scenario(f"--delays ordinary {HOUR}", 2, {RECOVERY: 60}, 15),
    "restart": Scenario(f"{FAULTY} --fault '60s restart 0-11' --fault-period 2m", 2, {RECOVERY: 60}, 15),
    "miner": Scenario(
        f"{FAULTY} --non-founders 1 --fault '60s miner 0 10x' --fault '4m miner 0 0x'", 2, {STALL: 60}, 20
    ),
    "one-block": Scenario(f"{SLOW_PROFILE} one-block", 1, {P99: math.inf}),
    "k51": Scenario(f"{SLOW_PROFILE} k51", 1, {P99: math.inf}),
}


def run_campaign(arguments: argparse.Namespace) -> None:
    """Prints one JSON line for each seed, attack and scenario."""

    def run_simulation(case: tuple[int, str, str]) -> Run:
        seed, attack, scenario = case
        options = f"{SCENARIOS[scenario].options} --seed {seed} --attack {attack}"
        options += f" --attacker-keys {KEY_COUNTS[seed % len(KEY_COUNTS)]}"
        command = [arguments.binary, "simulate", *shlex.split(f"{COMMON_OPTIONS} {options} {arguments.options}")]
        started_at = time.monotonic()
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        run: Run = {"seed": seed, "attack": attack, "scenario": scenario}
        run["command"] = shlex.join(command)
        run["wall_seconds"] = time.monotonic() - started_at
        if result.returncode != 0:
            return run | {"error": result.stderr.strip()}
        return run | dict(json.loads(result.stdout.splitlines()[-1]))

    cases = sorted(
        (arguments.first_seed + offset, attack, scenario)
        for attack, scenario in itertools.product(arguments.attacks, arguments.scenarios)
        for offset in range(arguments.seeds or SCENARIOS[scenario].seed_count)
    )
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for run in executor.map(run_simulation, cases):
            print(json.dumps(run), flush=True)


def summarize_runs(runs: list[Run]) -> dict[str, float]:
    """Returns sums of counts, and the worst run's other values (null is infinite)."""
    row = {name: sum(run[key] for run in runs) for name, key in SUMMED_COLUMNS.items()}
    for name, key in MAXIMUM_COLUMNS.items():
        row[name] = max(math.inf if run[key] is None else run[key] for run in runs)
    row[WEIGHT] = 100 * max(max(run["attacker_weight_share"], run["largest_attacker_table_share"]) for run in runs)
    return row


def list_misses(run: Run) -> list[str]:
    if "error" in run or run["stalled_seeds"]:
        return [f"{run.get('error', 'the run stalled')}: {run['command']}"]
    scenario, row = SCENARIOS[run["scenario"]], summarize_runs([run])
    limits = COMMON_LIMITS | scenario.limits
    if run["attack"] == "silent" and scenario.silent_limit is not None:
        limits[scenario.get_main_column()] = scenario.silent_limit
    return [
        f"{name} is {row[name]:g}, the limit is {limit:g}: {run['command']}"
        for name, limit in limits.items()
        if row[name] > limit
    ]


def print_markdown(header: list[str], rows: list[list[str]]) -> None:
    for cells in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(cells)} |")
    print()


def print_tables(arguments: argparse.Namespace) -> None:
    """Prints the totals and the times of each attack. Exits with an error if a run or a target failed."""
    lines = [line for path in arguments.files for line in path.read_text().splitlines()]
    records = (json.loads(line) for line in lines if line.strip())
    runs = list({run["command"].partition(" simulate ")[2]: run for run in records}.values())
    if not runs:
        raise ValueError("the files contain no run")

    def format_cell(attack: str, column: str, scenario: str | None = None) -> str:
        group = [run for run in runs if run["attack"] == attack and scenario in (None, run["scenario"])]
        group = [run for run in group if "error" not in run]
        return f"{round(summarize_runs(group)[column], 1):,}" if group else ""

    attacks, columns = ATTACKS.split(), [*SUMMED_COLUMNS, WEIGHT]
    print_markdown(
        ["Attack", *columns], [[f"`{attack}`"] + [format_cell(attack, name) for name in columns] for attack in attacks]
    )
    print_markdown(
        ["Scenario", "Worst run", *attacks],
        [
            [f"`{name}`", column] + [format_cell(attack, column, name) for attack in attacks]
            for name, scenario in SCENARIOS.items()
            for column in ["p50 (s)"] * (P99 in scenario.limits) + list(scenario.limits)
        ],
    )
    print(f"{len(runs)} runs, {sum(run['wall_seconds'] for run in runs) / 60:.1f} core-minutes.", flush=True)
    sys.exit("\n".join(miss for run in runs for miss in list_misses(run)) or None)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="prints one JSON line per run")
    run.set_defaults(run_command=run_campaign)
    run.add_argument("--binary", default="target/release/nilvara")
    run.add_argument("--first-seed", type=int, default=0)
    run.add_argument("--seeds", type=int, help="per scenario; default: 100,000 blocks per attack in all")
    run.add_argument("--options", default="", help="such as --options='--variant no-backoff'")
    run.add_argument("--jobs", type=int, default=os.cpu_count())
    run.add_argument("--attacks", nargs="+", choices=ATTACKS.split(), default=ATTACKS.split())
    run.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    table = commands.add_parser("table", help="merges outputs, and checks the targets")
    table.set_defaults(run_command=print_tables)
    table.add_argument("files", type=Path, nargs="+")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    try:
        parsed_arguments.run_command(parsed_arguments)
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
