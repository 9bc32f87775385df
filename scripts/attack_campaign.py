#!/usr/bin/env python3
"""Runs every attack in every scenario of the simulator, and checks the targets.

attack_campaign.py run --first-seed 0 --seeds 20 > first.jsonl
attack_campaign.py run --first-seed 20 --seeds 20 > second.jsonl
attack_campaign.py table first.jsonl second.jsonl
"""

import argparse
import itertools
import json
import os
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Run = dict[str, Any]

ATTACKS = (
    "silent private-fork withhold balance equivocate bounce censor cold-block combined mixed "
    "preempt old-certificate split-lock outrun skip-turns refused-name "
    "distant-block hoard"
)
# The attacker's key count, by seed modulo 4.
KEY_COUNTS = [1, 10, 1, 100]
# The short epochs change the signer table, and the vote work enables retargeting.
COMMON_OPTIONS = (
    "--attacker-share 0.25 --parameter epoch_length=240 "
    "--parameter window_epochs=2 --parameter initial_vote_work=16 --json"
)
SPIKES = "--fault '30s load 12000' --fault '35s load 4000' --fault-period 60s"
PARTITIONS = (
    "--fault '60s partition 0-{half}' --fault '120s heal' "
    "--fault '300s partition 0-{quarter}' --fault '340s heal' --fault-period 480s"
)
SCENARIOS = {
    "ordinary": f"--delays ordinary {SPIKES}",
    "chosen": f"--delays chosen {SPIKES}",
    "random": f"--delays random {SPIKES}",
    "partition-ordinary": f"--delays ordinary {PARTITIONS}",
    "partition-chosen": f"--delays chosen {PARTITIONS}",
}
PAUSE_FAULTS = {
    "half": ("partition 0-{half}", "heal"),
    "quarter": ("partition 0-{quarter}", "heal"),
    "delay": ("delay 5s", "heal"),
    "commits": ("drop-commits", "heal"),
    "outage": ("crash 0-{last}", "restart 0-{last}"),
}
# The simulated mempool has no limit, so an hour's backlog at the full rate would count as censorship.
PAUSE_OPTIONS = "--rate 100 --tick 50ms"
# `hoard` differs from the other attacks only while no honest node mines.
PAUSE_SCENARIOS = {
    f"hour-{name}-{delays}": f"--delays {delays} --fault '60s {fault}' --fault '3660s {repair}' {PAUSE_OPTIONS}"
    for name, (fault, repair) in PAUSE_FAULTS.items()
    for delays in ("ordinary", "chosen")
}
ALL_SCENARIOS = SCENARIOS | PAUSE_SCENARIOS
SUMMED_COLUMNS = {
    "Final blocks": "final_block_count",
    "Conflicts": "conflict_count",
    "Halts": "halt_count",
    "Honest penalties": "honest_penalty_count",
    "Confirmed": "confirmed_block_count",
    "Outweighed": "reverted_confirmation_count",
    "Overruled": "overruled_confirmation_count",
    "Uncovered": "uncovered_confirmation_count",
}
MAXIMUM_COLUMNS = {
    "Stall (s)": "longest_stall_outside_faults_seconds",
    "Censorship (s)": "longest_censorship_seconds",
    "Recovery (s)": "longest_recovery_seconds",
    "Catch-up (s)": "longest_catch_up_seconds",
    "p50 (s)": "latency_p50_seconds",
    "p99 (s)": "latency_p99_seconds",
}
SHARE_COLUMNS = {
    "Blocks led (%)": "attacker_block_share",
    "Work (%)": "attacker_weight_share",
    "Weight (%)": "largest_attacker_table_share",
}


def run_campaign(arguments: argparse.Namespace) -> None:
    """Prints one JSON line for each seed, attack and scenario."""

    def run_simulation(case: tuple[int, str, str]) -> Run:
        seed, attack, scenario = case
        half, quarter = (max(0, (arguments.nodes - 1) // parts - 1) for parts in (2, 4))
        options = ALL_SCENARIOS[scenario].format(half=half, quarter=quarter, last=arguments.nodes - 2)
        options += f" --seed {seed} --attack {attack}"
        options += f" --nodes {arguments.nodes} --blocks {arguments.blocks}"
        options += f" --attacker-keys {KEY_COUNTS[seed % len(KEY_COUNTS)]}"
        command = [arguments.binary, "simulate"]
        command += shlex.split(f"{COMMON_OPTIONS} {options} {arguments.options}")
        started_at = time.monotonic()
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        run: Run = {"seed": seed, "attack": attack, "scenario": scenario}
        run["command"] = shlex.join(command)
        run["wall_seconds"] = time.monotonic() - started_at
        if result.returncode != 0:
            return run | {"error": result.stderr.strip()}
        return run | dict(json.loads(result.stdout.splitlines()[-1]))

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    cases = [
        (seed, attack, scenario)
        for seed, attack in itertools.product(seeds, arguments.attacks)
        for scenario in arguments.scenarios or (PAUSE_SCENARIOS if attack == "hoard" else SCENARIOS)
    ]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for run in executor.map(run_simulation, cases):
            print(json.dumps(run), flush=True)


def summarize_runs(runs: list[Run]) -> dict[str, float]:
    """Returns sums of counts, and the worst run's other values (null is infinite)."""
    row = {name: sum(run[key] for run in runs) for name, key in SUMMED_COLUMNS.items()}
    for name, key in MAXIMUM_COLUMNS.items():
        row[name] = max(float("inf" if run[key] is None else run[key]) for run in runs)
    for name, key in SHARE_COLUMNS.items():
        row[name] = 100 * max(run[key] for run in runs)
    return row


def list_misses(attack: str, scenario: str, row: dict[str, float]) -> list[str]:
    limits = {
        "Conflicts": 0,
        "Halts": 0,
        "Honest penalties": 0,
        "Outweighed": 1e-4 * row["Confirmed"],
        "Stall (s)": 120,
        "Censorship (s)": 120,
        "Recovery (s)": 60,
        "Work (%)": 27,
        "Weight (%)": 27,
    }
    if (attack, scenario) == ("silent", "ordinary"):
        limits["p99 (s)"] = 30
    return [
        f"{attack}, {scenario}: {name} is {row[name]:g}, the limit is {limit:g}"
        for name, limit in limits.items()
        if row[name] > limit
    ]


def print_table(arguments: argparse.Namespace) -> None:
    """Prints a Markdown table. Exits with an error if a run or a target failed."""
    lines = [line for path in arguments.files for line in path.read_text().splitlines()]
    records = (json.loads(line) for line in lines if line.strip())
    runs = {run["command"].partition(" simulate ")[2]: run for run in records}
    failures = [] if runs else ["the files contain no run"]
    groups: dict[tuple[str, str], list[Run]] = {}
    for run in runs.values():
        if "error" in run:
            failures.append(f"{run['command']}: {run['error']}")
        else:
            groups.setdefault((run["attack"], run["scenario"]), []).append(run)

    header = ["Attack", "Scenario", *SUMMED_COLUMNS, *MAXIMUM_COLUMNS, *SHARE_COLUMNS]
    print(f"| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for (attack, scenario), group in groups.items():
        row = summarize_runs(group)
        cells = " | ".join(str(round(value, 1)) for value in row.values())
        print(f"| {attack} | {scenario} | {cells} |")
        failures += list_misses(attack, scenario, row)
    core_minutes = sum(run["wall_seconds"] for run in runs.values()) / 60
    print(f"\n{len(runs)} runs, {core_minutes:.1f} core-minutes.", flush=True)
    sys.exit("\n".join(failures) or None)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="prints one JSON line per run")
    run.set_defaults(run_command=run_campaign)
    run.add_argument("--binary", default="target/release/nilvara")
    run.add_argument("--first-seed", type=int, default=0)
    run.add_argument("--seeds", type=int, default=40)
    run.add_argument("--nodes", type=int, default=9, help="including the attacker")
    run.add_argument("--blocks", type=int, default=500, help="final blocks per run")
    run.add_argument("--options", default="", help="such as --options='--profile k51'")
    run.add_argument("--jobs", type=int, default=os.cpu_count())
    run.add_argument("--attacks", nargs="+", choices=ATTACKS.split(), default=ATTACKS.split())
    run.add_argument("--scenarios", nargs="+", choices=ALL_SCENARIOS, help="default: hour-* for hoard, else the others")
    table = commands.add_parser("table", help="merges outputs, and checks the targets")
    table.set_defaults(run_command=print_table)
    table.add_argument("files", type=Path, nargs="+")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    try:
        parsed_arguments.run_command(parsed_arguments)
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
