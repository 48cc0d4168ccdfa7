#!/usr/bin/env python3
"""Runs `bench production-sale` beside a continuous backup, and reports the backup's age and cost.

The arguments after the output directory go to the benchmark. For the cost, compare its result with
that of the same benchmark alone:

scripts/measure_continuous_backup.py /dev/shm --workers 2 --clients 8 --rate 200000
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

EXECUTABLE = Path(__file__).parent.parent / "target/release/stampede"
SAMPLE_INTERVAL = 0.1
# The backup runs on the last CPUs, and the benchmark's servers on the first.
BACKUP_CPU_COUNT = 4


def find_cluster_arguments(benchmark_id: int) -> list[str]:
    """Return the arguments that reach the benchmark's cluster, or none if it is not ready."""
    for path in Path(f"/proc/{benchmark_id}/task").glob("*/children"):
        for child_id in path.read_text().split():
            command = Path(f"/proc/{child_id}/cmdline").read_text()
            flags = dict(re.findall(r"--([\w-]+)[\0=]([^\0]+)", command))
            if "credentials" in flags:
                arguments = ["--cluster", flags["seeds"]]
                arguments += ["--ca-file", f"{flags['credentials']}/ca.pem"]
                arguments += ["--token-file", f"{flags['credentials']}/admin.token"]
                read = [EXECUTABLE, "scan", "none", "none", *arguments]
                is_ready = subprocess.run(read, capture_output=True, check=False).returncode == 0
                return arguments if is_ready else []
    return []


def fetch_metrics(url: str) -> dict[str, float]:
    """Return the backup's metrics, without their prefix."""
    with build_opener(ProxyHandler({})).open(url) as response:
        samples = re.findall(r"(?m)^stampede_backup_(\w+) (\S+)", response.read().decode())
    return {name: float(value) for name, value in samples}


def measure_backup(output_directory: str, benchmark_arguments: list[str]) -> None:
    """Run the benchmark and the backup, and then verify the backup."""
    command = [EXECUTABLE, "bench", "production-sale", "--summary", *benchmark_arguments]
    benchmark = subprocess.Popen(command)
    while not (cluster_arguments := find_cluster_arguments(benchmark.pid)):
        if benchmark.poll() is not None:
            sys.exit("the benchmark has ended before its cluster was ready")
        time.sleep(SAMPLE_INTERVAL)
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-BACKUP_CPU_COUNT:]))
    command = ["taskset", "-c", cpus, EXECUTABLE, "backup", "--follow", *cluster_arguments]
    command += ["--output", output_directory, "--metrics-address", "127.0.0.1:0"]
    backup = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    url, samples = backup.stderr.readline().split()[-1], []
    try:
        while benchmark.poll() is None:
            samples.append(fetch_metrics(url))
            time.sleep(SAMPLE_INTERVAL)
    finally:
        backup.terminate()
    _, _, usage = os.wait4(backup.pid, 0)

    # Before the first cut and after the last, the age measures no backup of a running cluster.
    last, name = samples[-1], "newest_cut_timestamp_seconds"
    ages = [sample["age_seconds"] for sample in samples if 0 < sample[name] < last[name]]
    print(
        f"age p50 {statistics.median(ages):.2f} s, max {max(ages):.2f} s in {len(ages)} samples; "
        f"{last['written_bytes_total'] / 1e6:.0f} MB; "
        f"{last['recopied_partitions_total']:.0f} copied again; "
        f"{usage.ru_utime + usage.ru_stime:.1f} CPU s; {usage.ru_maxrss >> 10} MiB",
        flush=True,
    )
    start_time = time.monotonic()
    command = [EXECUTABLE, "restore", "--verify-only", "--input", output_directory]
    row_count = subprocess.check_output(command, text=True).split()[1]
    print(f"verified {row_count} rows in {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", help="where to create the temporary backup")
    options, remaining_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=options.output_directory) as directory:
        measure_backup(directory, remaining_arguments)
