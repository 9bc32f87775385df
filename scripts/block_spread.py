#!/usr/bin/env python3
"""Prints how long blocks take from their first validation to their validation on 99% of the nodes.

The input is the logs of all honest nodes, run with NILVARA_LOG_LEVEL=debug and synchronized clocks.
"""

import argparse
import math
import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path

LINE_PATTERN = re.compile(r"^(\S+) .* validated block height=\d+ hash=(\w+) transaction_count=(\d+)", re.MULTILINE)
COLD_TRANSACTION_COUNT = 60_000


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("logs", type=Path, nargs="+")
    arguments = parser.parse_args()

    validation_times: dict[tuple[str, int], list[float]] = defaultdict(list)
    for path in arguments.logs:
        for time, block, transaction_count in LINE_PATTERN.findall(path.read_text()):
            validation_times[block, int(transaction_count)].append(datetime.fromisoformat(time).timestamp())

    spreads: dict[str, list[float]] = defaultdict(list)
    for (_, transaction_count), times in validation_times.items():
        # The leader logs no validation. Any other node without one counts as infinitely late.
        missing_times = [math.inf] * (arguments.nodes - 1 - len(times))
        kind = {0: "empty", COLD_TRANSACTION_COUNT: "cold"}.get(transaction_count, "ordinary")
        spreads[kind].append(get_quantile(times + missing_times, 0.99) - min(times))
    for kind, values in sorted(spreads.items()):
        print(
            f"{len(values)} {kind} blocks: minimum {min(values):.2f} s, p50 {get_quantile(values, 0.5):.2f} s, "
            f"p99 {get_quantile(values, 0.99):.2f} s, maximum {max(values):.2f} s; "
            f"{sum(value > 1 for value in values)} over 1 s, {sum(value > 2 for value in values)} over 2 s"
        )


if __name__ == "__main__":
    main()
