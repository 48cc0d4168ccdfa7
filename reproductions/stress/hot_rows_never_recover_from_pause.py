"""5,000 interactive checkouts a second on 50 rows must succeed again soon after a pause of the servers."""

import csv
import os
import signal
import subprocess
import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction, spawn_process

RATE, CLIENT_COUNT, DURATION_S = 5000, 32, 50
PAUSE_START_S, PAUSE_S, RECOVERY_ALLOWANCE_S = 10, 2, 18


def summarize_interval(samples, start_s, end_s):
    """Returns the commits a second, the failures a second and the median p50 in ms of an interval."""
    samples = [sample for sample in samples if start_s <= sample["time_s"] < end_s]
    latencies = sorted(sample["checkout_p50_ms"] for sample in samples)
    commit_rate, failure_rate = (
        sum(sample[name] for sample in samples) / len(samples)
        for name in ["committed_per_s", "failed_per_s"]
    )
    return round(commit_rate), round(failure_rate), round(latencies[len(latencies) // 2])


def main():
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:3])
    cluster = Cluster(3, 64, server_arguments=["--memory-limit", "1GiB"]).create_cluster()
    os.sched_setaffinity(0, cpus[3:])
    timeline_path = cluster.directory / "timeline.csv"
    generator = spawn_process(
        cluster.build_command(
            *["bench", "hot-rows", "--style", "interactive", "--checkouts-only", "--rate", RATE],
            *["--clients", CLIENT_COUNT, "--threads", len(cpus) - 3, "--shoppers", 20_000],
            *["--duration", DURATION_S, "--summary", "--timeline", timeline_path],
        ),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    # The load of the data set and the warm-up take about 1.5 s.
    time.sleep(1.5 + PAUSE_START_S)
    if not IS_CONTROL:
        cluster.signal_servers(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        cluster.signal_servers(signal.SIGCONT)
    print(generator.communicate(timeout=DURATION_S + 60)[0])
    with open(timeline_path) as file:
        samples = [
            {name: float(text or 0) for name, text in row.items()} for row in csv.DictReader(file)
        ]
    for start_s in range(0, DURATION_S, 5):
        print(
            f"from {start_s} s (commits/s, failures/s, p50 ms):",
            summarize_interval(samples, start_s, start_s + 5),
        )
    _, initial_failure_rate, initial_p50_ms = summarize_interval(samples, 4, PAUSE_START_S - 1)
    if initial_failure_rate > 0 or initial_p50_ms >= 200:
        print(f"this machine cannot sustain --rate {RATE}", flush=True)
        raise SystemExit(77)
    start_s = PAUSE_START_S + PAUSE_S + RECOVERY_ALLOWANCE_S
    commit_rate, failure_rate, p50_ms = summarize_interval(samples, start_s, DURATION_S)
    return failure_rate > RATE / 100, (
        f"p50 was {initial_p50_ms} ms at first; from second {start_s} to {DURATION_S}, {commit_rate} checkouts a "
        f"second committed and {failure_rate} failed, with a p50 of {p50_ms} ms"
    )


run_reproduction(main)
