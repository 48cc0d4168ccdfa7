#!/usr/bin/env python3
"""Plot the throughput and checkout latency of `stampede bench --timeline` files side by side.

It needs matplotlib. Each --run is a file, a title, and the times of its events in seconds:

    bench/plot_timeline.py plot.png --run steady.csv steady --run kill.csv "kill, restart" 7 12
"""

import argparse
import csv
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, ScalarFormatter

THROUGHPUT_SERIES = {
    "committed_per_s": ("committed", "tab:blue"),
    "failed_per_s": ("failed", "tab:red"),
}
LATENCY_SERIES = {
    "checkout_p99_ms": ("p99", "tab:orange"),
    "checkout_p50_ms": ("median", "tab:green"),
}


def read_timeline(path: Path) -> list[dict[str, float]]:
    """Return one row for each interval of the run."""
    with path.open(newline="") as file:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]


def draw_series(
    axes: Axes,
    rows: list[dict[str, float]],
    series: dict[str, tuple[str, str]],
    event_times_s: list[float],
) -> None:
    """Draw the columns in `series`, and a vertical line for each event."""
    times_s = [row["time_s"] for row in rows]
    for column, (label, color) in series.items():
        axes.plot(times_s, [row[column] for row in rows], label=label, color=color, linewidth=0.8)
    for time_s in event_times_s:
        axes.axvline(time_s, color="gray", linestyle=":")
    axes.grid(axis="y", alpha=0.3)
    axes.margins(x=0)


def draw_runs(runs: list[list[str]]) -> Figure:
    """Return a figure with one column for each run: the throughput above the latency."""
    figure = Figure(figsize=(12, 5), layout="constrained")
    grid = figure.subplots(2, len(runs), sharex="col", sharey="row", squeeze=False)
    for (path, title, *events), (throughput_axes, latency_axes) in zip(runs, grid.T, strict=True):
        rows, event_times_s = read_timeline(Path(path)), [float(time_s) for time_s in events]
        draw_series(throughput_axes, rows, THROUGHPUT_SERIES, event_times_s)
        draw_series(latency_axes, rows, LATENCY_SERIES, event_times_s)
        throughput_axes.set_title(title, size=10)
        latency_axes.set_xlabel("time (s)")
    throughput_axes, latency_axes = grid[:, 0]
    throughput_axes.set_ylabel("transactions/s")
    throughput_axes.yaxis.set_major_formatter(EngFormatter())
    latency_axes.set_yscale("log", nonpositive="mask")
    latency_axes.set(ylabel="checkout latency (ms)", ylim=(5, 4000))
    latency_axes.yaxis.set_major_formatter(ScalarFormatter())
    for axes in grid[:, -1]:
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)
    return figure


def main() -> None:
    """Save the plot that the command line describes."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output", type=Path, help="the image; its extension selects the format")
    parser.add_argument("--run", nargs="+", action="append", required=True, metavar="ARGUMENT")
    arguments = parser.parse_args()
    if any(len(run) < 2 for run in arguments.run):
        parser.error("--run needs a file and a title")
    draw_runs(arguments.run).savefig(arguments.output, dpi=100)


if __name__ == "__main__":
    main()
