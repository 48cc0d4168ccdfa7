"""Reads the cumulative counters of this machine and of one process."""

import contextlib
import os
import time
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def read_machine_counters() -> dict[str, float]:
    """Return the time, the seconds of each CPU state, and the counts of TCP segments."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"cpu.{state}": int(count) / TICKS_PER_S
        for state, count in zip(CPU_STATES, ticks, strict=False)
    }
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    for name, value in zip(names, values, strict=True):
        if name.endswith("Segs"):
            counters[f"tcp.{name}"] = int(value)
    return counters | {"time": time.time()}


def read_process_counters(process_id: int) -> dict[str, float]:
    """Return the CPU seconds of the process and of each thread, or nothing if it has exited."""
    directory, counters = Path("/proc", str(process_id)), {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        counters["process.user"], counters["process.system"] = read_cpu_seconds(directory)
        for thread_directory in directory.glob("task/*"):
            counters[f"thread.{thread_directory.name}"] = sum(read_cpu_seconds(thread_directory))
    return counters


def read_cpu_seconds(directory: Path) -> tuple[float, float]:
    """Return the user and system time in the `stat` file of `directory`."""
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) / TICKS_PER_S, int(fields[12]) / TICKS_PER_S


def parse_metrics(text: str) -> dict[str, float]:
    """Return the samples of a server's `/metrics` page, without the buckets of histograms."""
    samples = (line.rpartition(" ") for line in text.splitlines() if not line.startswith("#"))
    return {
        name.removeprefix("stampede_"): float(value)
        for name, _, value in samples
        if "_bucket{" not in name
    }
