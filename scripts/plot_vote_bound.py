#!/usr/bin/env python3
"""Plots the output of the simulator's `vote_bound` example, and prints its table. Needs matplotlib and scipy."""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from scipy.stats import binomtest

COLORS = {"fast": "#0072b2", "one-block": "#009e73", "k51": "#e69f00", "ak": "#cc3311"}
LABELS = {"ak": "A_k, k = 51"} | {name: f"vote margin, {name}" for name in ("fast", "one-block", "k51")}
X_LABELS = {
    "bound": "Stated bound (25% attacker, 2 s delay)",
    "share": "Actual attacker share (%)",
    "delay": "Actual delay (s)",
}
# With fewer counted failures, a point shows the importance-sampling estimate.
MIN_FAILURE_COUNT = 20
DEFAULT_RISK_BOUND = 1e-4


@dataclass(frozen=True)
class Estimate:
    """A failure rate with its 95% confidence interval."""

    rate: float
    low: float
    high: float


def estimate_by_count(result: dict[str, Any]) -> Estimate:
    test = binomtest(result["failure_count"], result["trial_count"])
    interval = test.proportion_ci(method="exact")
    return Estimate(test.statistic, interval.low, interval.high)


def estimate_by_weight(result: dict[str, Any]) -> Estimate:
    rate, error = result["weighted_rate"], 1.96 * result["weighted_standard_error"]
    return Estimate(rate, max(0.0, rate - error), rate + error)


def plot_series(axes: Axes, series: str, profile: str, rows: list[dict[str, Any]]) -> None:
    color, positions, rates = COLORS[profile], [], []
    for row in rows:
        position = {"bound": row["bound"], "share": 100 * row["attacker_share"], "delay": row["delay_seconds"]}[series]
        is_counted = row["result"]["failure_count"] >= MIN_FAILURE_COUNT
        estimate = (estimate_by_count if is_counted else estimate_by_weight)(row["result"])
        rate = estimate.rate or estimate_by_count(row["result"]).high
        if estimate.rate == 0:
            axes.plot(position, rate, "v", color=color)
        else:
            errors = [[rate - estimate.low], [estimate.high - rate]]
            face_color = color if is_counted else "white"
            axes.errorbar(position, rate, errors, fmt="o", color=color, mfc=face_color, markersize=5, capsize=2)
            positions.append(position)
            rates.append(rate)
        if (series, profile) == ("bound", "ak"):
            label = f"T = {row['block_interval_seconds']:.0f} s"
            axes.annotate(label, (position, rate), (7, -3), textcoords="offset points", color=color)
    axes.plot(positions, rates, color=color, label=LABELS[profile], zorder=1)


def write_plot(rows: list[dict[str, Any]], path: Path) -> None:
    plt.rcParams.update({"font.size": 9, "svg.fonttype": "none", "svg.hashsalt": "nilvara"})
    figure, all_axes = plt.subplots(1, 3, figsize=(11, 4.4), sharey=True, layout="constrained")
    for axes, (series, x_label) in zip(all_axes, X_LABELS.items(), strict=True):
        for profile in COLORS:
            selected = [row for row in rows if (row["series"], row["profile"]) == (series, profile)]
            plot_series(axes, series, profile, selected)
        if series == "bound":
            axes.plot([5e-5, 1], [5e-5, 1], "k--", linewidth=1, label="stated bound")
            axes.set(xscale="log", xlim=(4e-5, 15), ylabel="Measured failure rate per block")
        else:
            axes.axhline(DEFAULT_RISK_BOUND, color="black", linestyle="--", linewidth=1)
        title = "Within the assumptions" if series == "bound" else "Beyond them (1e-4; A_k at 15 s)"
        axes.set(xlabel=x_label, yscale="log", ylim=(1e-11, 4), title=title)
        axes.grid(alpha=0.25)
    note = "Filled: counted. Open: importance sampling. Triangle: upper limit, no failure seen. Bars: 95% interval."
    figure.legend(*all_axes[0].get_legend_handles_labels(), loc="outside lower center", ncols=5, title=note)
    figure.savefig(path, metadata={"Date": None})


def print_table(rows: list[dict[str, Any]]) -> None:
    for row in rows:
        if row["series"] == "bound" and row["profile"] != "ak":
            result = row["result"]
            counted, weighted = estimate_by_count(result), estimate_by_weight(result)
            cells = [
                f"`{row['profile']}`",
                f"{row['bound']:.0e}",
                f"{row['diversion']}, {row['diversion_seconds']:g} s",
                f"{result['failure_count']} of {result['trial_count']:,}",
                f"{counted.high:.1e}",
                f"{weighted.rate:.1e} ({weighted.low:.1e} to {weighted.high:.1e})",
            ]
            print(f"| {' | '.join(cells)} |".replace("e-0", "e-"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_file", type=Path, help="one JSON object per line")
    parser.add_argument("output_file", type=Path, help="an SVG or PNG file")
    arguments = parser.parse_args()
    rows = [json.loads(line) for line in arguments.input_file.read_text().splitlines()]
    write_plot(rows, arguments.output_file)
    print_table(rows)


if __name__ == "__main__":
    main()
