#!/usr/bin/env python3
"""Plots the CSV file of journal/measurements/figures-of-0.1.0.md. It needs matplotlib."""

import csv
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, ScalarFormatter

DATA_PATH = Path(__file__).parent.parent / "docs/images/latency-throughput.csv"
LATENCY_BOUND_MS = 10


def draw_plot() -> None:
    """Write the plot beside the data."""
    with DATA_PATH.open(newline="") as file:
        rows = list(csv.DictReader(file))
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for system in sorted({row["system"] for row in rows}):
        points = [row for row in rows if row["system"] == system]
        rates = [float(row["committed_per_s"]) for row in points]
        latencies = [float(row["checkout_p99_ms"]) for row in points]
        axes.semilogy(rates, latencies, marker="o", label=system)
    axes.axhline(LATENCY_BOUND_MS, color="gray", linestyle="--", label="latency bound")
    axes.set(xlabel="committed transactions per second", ylabel="checkout p99, ms", xlim=0)
    axes.xaxis.set_major_formatter(EngFormatter())
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.legend()
    figure.savefig(DATA_PATH.with_suffix(".png"), dpi=110)


if __name__ == "__main__":
    draw_plot()
