#!/usr/bin/env python3
"""Prints this machine's CPU, network and disk counters, and those of its nodes' threads, as one JSON line per second.

`time_breakdown.py` reads the output. A thread group's counters are its seconds on a core and in the run queue.
"""

import argparse
import json
import os
import re
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def find_nodes(devnet_directory: Path) -> dict[str, Path]:
    """Returns the /proc directories of the devnet's processes by node index."""
    pattern = re.compile(re.escape(f"{devnet_directory}/nodes/") + r"(\d+)/node\.toml")
    nodes = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if match := pattern.search((process / "cmdline").read_text(errors="replace")):
                nodes[match[1]] = process
    return nodes


def read_threads(process: Path) -> dict[str, list[float]]:
    groups: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
    with suppress(OSError):
        for thread in (process / "task").iterdir():
            with suppress(OSError):
                counters = (thread / "schedstat").read_text().split()
                group = groups[(thread / "comm").read_text().rstrip("\n-:0123456789")]
                group[:] = [
                    round(total + int(counter) / 1e9, 3) for total, counter in zip(group, counters, strict=False)
                ]
    return groups


def read_machine() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks, strict=False)}
    udp = dict(
        zip(
            *(line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:"),
            strict=False,
        )
    )
    disks = [
        path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()
    ]
    return counters | {
        "udp_sent": int(udp["OutDatagrams"]),
        "udp_dropped": int(udp["RcvbufErrors"]) + int(udp["SndbufErrors"]),
        "disk_written_mb": sum(int(fields[6]) for fields in disks) * 512 // 10**6,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("devnet_directory", type=Path)
    parser.add_argument("--seconds", type=int, default=600, help="the number of samples")
    options = parser.parse_args()
    for _ in range(options.seconds):
        time.sleep(1 - time.time() % 1)
        nodes = find_nodes(options.devnet_directory.resolve())
        sample = {"time": round(time.time(), 3), "machine": read_machine()}
        print(json.dumps(sample | {"nodes": {index: read_threads(path) for index, path in nodes.items()}}), flush=True)


if __name__ == "__main__":
    main()
