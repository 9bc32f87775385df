#!/usr/bin/env python3
"""Plots latency and CPU use against the node count. Needs matplotlib."""

import argparse
import csv
from pathlib import Path

import matplotlib.pyplot as plt

STYLES = {"real": {"color": "#0072b2", "marker": "o"}, "simulated": {"color": "#e69f00", "marker": "s"}}
NODE_TICKS = [16, 64, 200, 800, 2000, 10000]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_file", type=Path)
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    rows = list(csv.DictReader(arguments.input_file.read_text().splitlines()))

    plt.rcParams["svg.fonttype"] = "none"
    figure, (latency_axes, cpu_axes) = plt.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    series = [(latency_axes, "p99_seconds", "-"), (latency_axes, "p50_seconds", ":"), (cpu_axes, "mean_cores", "-")]
    for source, style in STYLES.items():
        for axes, column, line_style in series:
            points = [
                (int(row["nodes"]), float(row[column])) for row in rows if row["source"] == source and row[column]
            ]
            if points:
                label = f"{source}, {column.split('_')[0]}"
                axes.plot(*zip(*points, strict=True), linestyle=line_style, markersize=4, label=label, **style)
    for axes, label, target in [(latency_axes, "Submit to final (s)", 5), (cpu_axes, "Cores per node", 0.15)]:
        axes.axhline(target, color="gray", linestyle="--", label="target")
        axes.set(xscale="log", xlabel="Nodes", ylabel=label, ylim=(0, 1.4 * target))
        axes.set_xticks(NODE_TICKS, map(str, NODE_TICKS))
        axes.legend(loc="lower right", ncols=2, fontsize="small")
    figure.savefig(arguments.output_file)


if __name__ == "__main__":
    main()
