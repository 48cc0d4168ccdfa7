#!/usr/bin/env python3
"""Runs `bench production-sale` without and with a continuous backup, and prints its cost and age.

The arguments that this script does not know go to the benchmark:

bench/measure_continuous_backup.py /dev/shm --workers 2 --clients 8 --rate 200000
"""

import argparse
import subprocess
import tempfile

from sale_benchmark import (
    EXECUTABLE,
    create_metrics_reader,
    format_percentiles,
    format_report,
    read_cpu_time_s,
    split_cpus,
    start_benchmark,
    start_process,
)

BACKUP_CPU_COUNT = 4
WARM_UP_S = 4


def measure_backup(output_directory: str, duration_s: float, arguments: list[str]) -> None:
    """Run the benchmark twice, and verify the backup of the second run."""
    benchmark_cpus, backup_cpus = split_cpus(BACKUP_CPU_COUNT)
    with start_benchmark(benchmark_cpus, WARM_UP_S, duration_s, arguments) as benchmark:
        baseline = benchmark.wait_for_report()
    with start_benchmark(benchmark_cpus, WARM_UP_S, duration_s, arguments) as benchmark:
        command = [EXECUTABLE, "backup", "--follow", "--output", output_directory]
        command += ["--metrics-address", "127.0.0.1:0"]
        command += benchmark.wait_for_cluster().build_arguments()
        with start_process(backup_cpus, *command, stderr=subprocess.PIPE) as backup:
            fetch_metric = create_metrics_reader(backup.stderr.readline().split()[-1])
            benchmark.wait_for_measurement()
            start_cpu_time_s = read_cpu_time_s(backup.pid)
            ages_s = benchmark.collect_samples(lambda: fetch_metric("stampede_backup_age_seconds"))
            core_count = (read_cpu_time_s(backup.pid) - start_cpu_time_s) / duration_s
            recopied_count = fetch_metric("stampede_backup_recopied_partitions_total")
            report = benchmark.wait_for_report()
    command = [EXECUTABLE, "restore", "--verify-only", "--input", output_directory]
    row_count = subprocess.check_output(command, text=True).split()[1]
    print(
        f"age {format_percentiles(ages_s)}; with the backup {format_report(report)}; "
        f"without it {format_report(baseline)}; the command used {core_count:.2f} cores, "
        f"copied {recopied_count:.0f} partitions again and stored {row_count} rows"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("output_directory", help="where to create the temporary backup")
    parser.add_argument("--duration", type=float, default=10, help="the measured seconds")
    options, benchmark_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=options.output_directory) as directory:
        measure_backup(directory, options.duration, benchmark_arguments)
