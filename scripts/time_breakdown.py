#!/usr/bin/env python3
"""Prints where the time from submission to final goes, as Markdown tables.

DIRECTORY contains, at any depth and optionally compressed with xz: `nodes/INDEX/node.log` of each node and the load's
standard error as `load.log`, both with NILVARA_LOG_PHASES=true, and each machine's `threads.jsonl` from
`sample_threads.py`. The machines' clocks must agree. Durations are in milliseconds.
"""

import argparse
import bisect
import json
import lzma
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

from sample_threads import CPU_STATES

EVENT_PATTERN = re.compile(r"^(\S+) +TRACE phase: (\w+)(.*)", re.MULTILINE)
START_PATTERN = re.compile(r"^(\S+) .* node started ", re.MULTILINE)
# Such an event also applies to every lower height.
CUMULATIVE_EVENTS = ["committed", "decided", "stored", "final"]
# What a node does with a block, in order: the event that ends the phase, its name, and an event that it cannot follow.
BLOCK_PHASES = [
    ("received", "Block spread: header", None),
    ("assembled", "Block spread: payload", None),
    ("verified", "Signatures that gossip has not verified", None),
    ("executed", "Execution, with its queue", None),
    ("prepare_signed", "Wait to sign the prepare", "prepared"),
    ("prepare_synced", "fsync of the prepare", "prepared"),
    ("prepared", "Prepare quorum", None),
    ("commit_synced", "fsync of the commit", "committed"),
    ("committed", "Commit quorum", None),
    ("vote_bound_met", "Votes", "decided"),
    ("decided", "Age wait", None),
    ("stored", "fsync of the final block", None),
    ("final", "Applying it to the state", None),
]
REQUEST_PHASES = ["Client to node", "Admission", "Transaction spread to the leader", "Wait for a proposal", "Build"]
REQUEST_PHASES += [name for _, name, _ in BLOCK_PHASES] + ["Answer"]


def read_files(directory: Path, pattern: str) -> Iterator[tuple[Path, str]]:
    for path in sorted(directory.rglob(f"{pattern}*")):
        yield path, (lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()).decode()


def parse_time(timestamp: str) -> float:
    return datetime.fromisoformat(timestamp).timestamp()


def parse_events(text: str) -> Iterator[tuple[float, str, dict[str, int]]]:
    for timestamp, event, fields in EVENT_PATTERN.findall(text[: text.rfind("\n")]):
        values = {name: int(value) for name, _, value in (field.partition("=") for field in fields.split())}
        yield parse_time(timestamp), event, values


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def print_table(header: list[str], rows: Iterable[list[Any]]) -> None:
    """Prints a float, which is a duration in seconds, in milliseconds."""
    print(f"\n| {' | '.join(header)} |\n|{'---|' * len(header)}")
    for row in rows:
        print(f"| {' | '.join(f'{cell * 1000:,.0f}' if isinstance(cell, float) else str(cell) for cell in row)} |")


class Run:
    """The events of one run. Times are in seconds since the start of the load."""

    def __init__(self, directory: Path) -> None:
        load_events = [event for _, text in read_files(directory, "load.log") for event in parse_events(text)]
        if not load_events:
            raise SystemExit(f"{directory} has no load.log with phases; run the load with NILVARA_LOG_PHASES=true")
        self.start_time = next(time for time, event, _ in load_events if event == "load_started")
        self.answers = [values for _, event, values in load_events if event == "answered"]
        # The first time at each node, by event and by its transaction, block or height.
        self.times: dict[tuple[str, int], dict[int, float]] = defaultdict(dict)
        self.rising_heights: dict[tuple[str, int], list[tuple[int, float]]] = defaultdict(list)
        self.proposals: dict[int, dict[str, Any]] = {}
        self.including_blocks: dict[int, list[int]] = defaultdict(list)
        self.restart_times: dict[int, float] = {}
        for path, text in read_files(directory, "nodes/*/node.log"):
            for timestamp in START_PATTERN.findall(text)[1:2]:
                self.restart_times[int(path.parent.name)] = parse_time(timestamp) - self.start_time
            for time, event, values in parse_events(text):
                self.add_event(int(path.parent.name), time - self.start_time, event, values)
        self.final_blocks = self.find_final_blocks()
        self.samples = [
            [json.loads(line) for line in text.split("\n")[:-1]] for _, text in read_files(directory, "threads.jsonl")
        ]

    def add_event(self, node: int, time: float, event: str, values: dict[str, int]) -> None:
        self.times[event, next(iter(values.values()))].setdefault(node, time)
        if event == "proposed":
            self.proposals[values["block"]] = values | {"leader": node, "time": time}
        elif event == "included":
            self.including_blocks[values["transaction"]].append(values["block"])
        elif event in CUMULATIVE_EVENTS:
            heights = self.rising_heights[event, node]
            if not heights or heights[-1][0] < values["height"]:
                heights.append((values["height"], time))

    def find_final_blocks(self) -> list[int]:
        """Takes the block that most nodes have prepared at each height, unless its leader logged no proposal."""
        ordered = sorted(self.proposals, key=lambda block: len(self.times["prepared", block]))
        by_height = {self.proposals[block]["height"]: block for block in ordered if self.times["prepared", block]}
        return [by_height[height] for height in sorted(by_height)]

    def find_time(self, event: str, block: int, node: int) -> float | None:
        if event not in CUMULATIVE_EVENTS:
            return self.times[event, block].get(node)
        heights = self.rising_heights[event, node]
        index = bisect.bisect_left(heights, (self.proposals[block]["height"], -math.inf))
        return heights[index][1] if index < len(heights) else None

    def list_delays(self, event: str, block: int) -> dict[int, float]:
        """Returns the time since the proposal for each node that has prepared the block, and not synced it."""
        times = {node: self.find_time(event, block, node) for node in self.times["prepared", block]}
        return self.compute_delays(times, self.proposals[block]["time"])

    def compute_delays(self, times: Mapping[int, float | None], start: float) -> dict[int, float]:
        """Omits what a node does after a restart, which would count its outage as a delay."""
        return {
            node: time - start for node, time in times.items() if time and time < self.restart_times.get(node, math.inf)
        }

    def split_request(self, answer: dict[str, int]) -> list[float] | None:
        """Returns the duration of each of REQUEST_PHASES. A phase that ends before its predecessor takes 0."""
        transaction, node = answer["transaction"], answer["node"]
        block = next((block for block in self.including_blocks[transaction] if block in self.final_blocks), None)
        if block is None:
            return None
        proposal, admissions = self.proposals[block], self.times["admitted", transaction]
        ends = [min(self.times["submitted", transaction].values(), default=None), min(admissions.values())]
        ends += [admissions.get(proposal["leader"])]
        ends += [self.times["build_requested", proposal["height"]].get(proposal["leader"]), proposal["time"]]
        for event, _, limit in BLOCK_PHASES:
            end, limit_time = self.find_time(event, block, node), limit and self.find_time(limit, block, node)
            ends.append(min(end, limit_time) if end and limit_time else end)
        time, answer_time, durations = answer["send_us"] / 1e6, answer["answer_us"] / 1e6, []
        for end in [*ends, answer_time]:
            durations.append(max(0.0, min(end or time, answer_time) - time))
            time += durations[-1]
        return durations

    def compute_rates(self, start: float, end: float) -> dict[int, dict[str, float]]:
        """Returns the growth per second of each node's counters and of its machine's. CPU states are shares."""
        rates = {}
        for samples in self.samples:
            samples = [sample for sample in samples if start <= sample["time"] - self.start_time <= end]
            if len(samples) < 2:
                continue
            first, last = samples[0], samples[-1]
            seconds = last["time"] - first["time"]
            machine = {name: (value - first["machine"][name]) / seconds for name, value in last["machine"].items()}
            core_count = sum(machine[state] for state in CPU_STATES)
            machine |= {state: machine[state] / core_count for state in CPU_STATES}
            for node in (node for node in first["nodes"] if all(node in sample["nodes"] for sample in samples)):
                rates[int(node)] = rate = defaultdict(float, machine)
                for group, counters in last["nodes"][node].items():
                    for kind, new, old in zip(
                        ["running", "runnable"], counters, first["nodes"][node].get(group, [0, 0]), strict=False
                    ):
                        rate[f"{group} {kind}"] = max(0, new - old) / seconds
                        rate[f"all threads {kind}"] += rate[f"{group} {kind}"]
        return rates


def print_requests(run: Run, start: float, end: float) -> None:
    answers = [answer for answer in run.answers if start <= answer["send_us"] / 1e6 < end]
    requests = sorted(filter(None, map(run.split_request, answers)), key=sum)
    print(f"\n{len(requests)} of {len(answers)} sampled final transfers, each on the path to its sender's node:")
    columns = [*zip(*requests, strict=False), [sum(request) for request in requests]] if requests else []
    slow_count = math.ceil(len(requests) / 100)
    rows = (
        [name, get_quantile(values, 0.5), fmean(values), fmean(values[-slow_count:])]
        for name, values in zip([*REQUEST_PHASES, "Submission to final"], columns, strict=False)
    )
    print_table(["Phase", "Median", "Mean", "Mean of the slowest 1%"], rows)


def summarize_spreads(name: str, spreads: Iterable[Iterable[float]]) -> list[Any]:
    quantiles = [[get_quantile(spread, share) for share in (0.5, 0.9, 1)] for spread in spreads if spread]
    return [name, *(get_quantile((row[index] for row in quantiles), share) for share in (0.5, 1) for index in range(3))]


def print_nodes(run: Run, blocks: list[int], start: float, end: float) -> None:
    admissions = (times for (event, _), times in run.times.items() if event == "admitted" and times)
    spreads = [
        run.compute_delays(times, first).values()
        for times in admissions
        if start <= (first := min(times.values())) < end
    ]
    rows = [summarize_spreads("Transaction spread, since the first admission", spreads)]
    for event, name, _ in BLOCK_PHASES:
        rows.append(summarize_spreads(name, (run.list_delays(event, block).values() for block in blocks)))
    print(f"\n{len(blocks)} blocks. When the nodes had finished each phase, since the proposal:")
    print_table(["Phase", "Median item: 50%", "90%", "Last", "Worst item: 50%", "90%", "Last"], rows)


def print_resources(run: Run, blocks: list[int], start: float, end: float) -> None:
    delays = defaultdict(list)
    for block in blocks:
        for node, delay in run.list_delays("prepared", block).items():
            delays[node].append(delay)
    rates = run.compute_rates(start, end)
    nodes = sorted(rates.keys() & delays.keys(), key=lambda node: fmean(delays[node]))
    if len(nodes) < 2:
        return
    late_count = math.ceil(len(nodes) / 10)
    groups = [nodes[:-late_count], nodes[-late_count:], nodes[-math.ceil(late_count / 10) :]]
    rows: list[list[Any]] = []
    for event in ["received", "assembled", "executed", "prepared"]:
        by_block = [run.list_delays(event, block) for block in blocks]
        means = (fmean([row[node] for row in by_block for node in group if node in row] or [0]) for group in groups)
        rows.append([f"Mean time until {event}", *means])
    for name in sorted({name for rate in rates.values() for name in rate}):
        values = [fmean(rates[node][name] for node in group) for group in groups]
        if max(values) >= 0.005:
            rows.append([name, *(f"{value:,.{0 if value > 100 else 3}f}" for value in values)])
    print("\nCores per node, and shares or rates per second of its machine. Nodes are ordered by their prepare quorum:")
    print_table(["Measure", "First 90%", "Last 10%", "Last 1%"], rows)
    print(f"\nThe last 10%: {sorted(groups[1])}")


def print_blocks(run: Run, blocks: list[int]) -> None:
    proposal_counts = Counter(proposal["height"] for proposal in run.proposals.values())
    events = ["received", "assembled", "verified", "executed", "prepare_synced", "prepared", "committed", "final"]
    rows = []
    for block in blocks:
        height, leader, time, count = (run.proposals[block][name] for name in ("height", "leader", "time", "count"))
        starts = [
            run.times[event, height].get(leader, math.nan) - time for event in ("round_started", "build_requested")
        ]
        delays = [get_quantile(run.list_delays(event, block).values(), 2 / 3) for event in events]
        rows.append([f"{time:.2f}", height, leader, proposal_counts[height], count, *starts, *delays])
    print("\nEach block, since its proposal: at its leader, and then at two thirds of the nodes:")
    print_table(["Second", "Height", "Leader", "Proposals", "Transactions", "round", "build", *events], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("windows", nargs="+", metavar="START-END", help="seconds since the start of the load")
    parser.add_argument("--blocks", action="store_true", help="also lists every block")
    options = parser.parse_args()
    run = Run(options.directory)
    for window in options.windows:
        start, end = map(float, window.split("-"))
        blocks = [block for block in run.final_blocks if start <= run.proposals[block]["time"] < end]
        print(f"\n## Seconds {start:g} to {end:g}")
        print_requests(run, start, end)
        print_nodes(run, blocks, start, end)
        print_resources(run, blocks, start, end)
        if options.blocks:
            print_blocks(run, blocks)


if __name__ == "__main__":
    main()
