#!/usr/bin/env python3
"""Prints the lasting growth of a running node's data directory, from the segments that are past compaction."""

import argparse
import json
from collections.abc import Iterable
from pathlib import Path
from urllib.request import urlopen

SECONDS_PER_DAY = 86_400
# The content of the only record of `log/compacted`.
PROGRESS_RANGE = slice(13, 21)


def fetch_field(url: str, name: str) -> int:
    with urlopen(url, timeout=30) as response:
        return int(json.load(response)[name])


def sum_allocated_bytes(paths: Iterable[Path]) -> int:
    return sum(path.stat().st_blocks * 512 for path in paths if path.suffix != ".tmp")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("api_url")
    arguments = parser.parse_args()
    directory, url = arguments.data_directory, arguments.api_url.rstrip("/")

    def fetch_duration(first_height: int, last_height: int) -> float:
        start, end = (
            fetch_field(f"{url}/v1/blocks/{height}", "timestamp_ms") for height in (first_height, last_height)
        )
        return (end - start) / 1000

    progress_file = directory / "log/compacted"
    end_number = int.from_bytes(progress_file.read_bytes()[PROGRESS_RANGE], "little") if progress_file.exists() else 0
    # The first segment contains the network's start, and the last one only gives the end height.
    segments = [path for path in sorted(directory.glob("log/*.log")) if 0 < int(path.stem.split("-")[0]) <= end_number]
    if not segments[1:]:
        parser.error(f"{end_number} segments of {directory} are past compaction, expected at least 2")
    first_height, end_height = (int(path.stem.split("-")[1]) for path in (segments[0], segments[-1]))
    seconds = fetch_duration(first_height, end_height)
    log_bytes = sum_allocated_bytes(segments[:-1] + [path.with_suffix(".heights") for path in segments[:-1]])
    other_bytes = sum_allocated_bytes([*directory.glob("index/*"), *directory.glob("epochs/*")])
    total_seconds = fetch_duration(1, fetch_field(f"{url}/v1/status", "final_height"))
    bytes_per_second, height_count = log_bytes / seconds + other_bytes / total_seconds, end_height - first_height
    print(
        f"heights {first_height} to {end_height - 1}: {height_count / seconds:.2f} per second, "
        f"{log_bytes // height_count} bytes each, {bytes_per_second * SECONDS_PER_DAY / 1e9:.2f} GB a day"
    )


if __name__ == "__main__":
    main()
