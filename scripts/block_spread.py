#!/usr/bin/env python3
"""Prints how long blocks and a sample of the votes take to be validated by 99% of the nodes.

The input is one log per honest node, run with NILVARA_LOG_LEVEL=debug and synchronized clocks. A time starts at the
first validation, which for an honest vote is that of its miner. A node that never validates an item counts as
infinitely late.
"""

import argparse
import math
import re
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

LINE_PATTERN = re.compile(
    r"^(\S+) .*validated (?:vote hash=(\w+)|block height=\d+ hash=(\w+) transaction_count=(\d+) delay_seconds=(\S+))",
    re.MULTILINE,
)
COLD_TRANSACTION_COUNT = 60_000


@dataclass
class Item:
    """A block or a vote."""

    kind: str
    validation_times: dict[int, float] = field(default_factory=dict)
    newest_vote_time: float | None = None


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def read_items(paths: list[Path]) -> dict[str, Item]:
    """Returns the items by hash, with the time of their first validation in each log."""
    items: dict[str, Item] = {}
    for log_index, path in enumerate(paths):
        for timestamp, vote, block, transaction_count, delay in LINE_PATTERN.findall(path.read_text()):
            time = datetime.fromisoformat(timestamp).timestamp()
            if vote and vote not in items:
                items[vote] = Item("sampled votes")
            elif block and block not in items:
                kind = {0: "empty", COLD_TRANSACTION_COUNT: "cold"}.get(int(transaction_count), "ordinary")
                items[block] = Item(f"{kind} blocks", newest_vote_time=time - float(delay))
            items[vote or block].validation_times.setdefault(log_index, time)
    return items


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, required=True, help="the number of honest nodes")
    parser.add_argument("--since", type=float, default=0, help="skips items first validated before this Unix time")
    parser.add_argument(
        "--until", type=float, default=math.inf, help="skips items first validated after this Unix time"
    )
    parser.add_argument("logs", type=Path, nargs="+")
    arguments = parser.parse_args()

    spreads: dict[str, list[float]] = defaultdict(list)
    for item in read_items(arguments.logs).values():
        times = list(item.validation_times.values())
        if not arguments.since <= min(times) <= arguments.until:
            continue
        # A block's leader logs no validation.
        expected_count = arguments.nodes - (item.newest_vote_time is not None)
        end_time = get_quantile(times + [math.inf] * (expected_count - len(times)), 0.99)
        spreads[item.kind].append(end_time - min(times))
        if item.newest_vote_time is not None:
            spreads[f"{item.kind}, from their newest vote"].append(end_time - item.newest_vote_time)
    if not spreads:
        parser.error("the logs have no validation in that period; run the nodes with NILVARA_LOG_LEVEL=debug")
    for kind, values in sorted(spreads.items()):
        print(
            f"{len(values)} {kind}: minimum {min(values):.2f} s, p50 {get_quantile(values, 0.5):.2f} s, "
            f"p99 {get_quantile(values, 0.99):.2f} s, maximum {max(values):.2f} s; "
            f"{sum(value > 1 for value in values)} over 1 s, {sum(value > 2 for value in values)} over 2 s"
        )


if __name__ == "__main__":
    main()
