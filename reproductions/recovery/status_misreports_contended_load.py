"""Under contended interactive checkouts, `status` and the dashboard show the scheduler's partition as the hottest, and hide the clients' delays.

The hottest partition must hold a hot row, and the failures and the highest median latency must be at least half of those that the clients see.
With --control the checkouts are one-shot.
"""

import json
import subprocess
import time
from collections import Counter

from recovery_support import IS_CONTROL, Cluster, run_reproduction, spawn_process

HOT_ROW_COUNT = 5
MIN_FAILURE_COUNT = 1000
MIN_LATENCY_MS = 1000


def main() -> tuple[bool, str]:
    cluster = Cluster(partition_count=1024).create_cluster()
    hot_partitions = {cluster.locate_key(f"sku-{index}") for index in range(HOT_ROW_COUNT)}
    command = cluster.build_command(
        "bench",
        "hot-rows",
        "--style",
        "one-shot" if IS_CONTROL else "interactive",
        "--hot-row-count",
        HOT_ROW_COUNT,
        "--shoppers",
        20000,
        "--rate",
        4000,
        "--duration",
        20,
        "--json",
    )
    benchmark = spawn_process(command, stdout=subprocess.PIPE, text=True)
    request_counts: Counter[int] = Counter()
    reported_failure_count, max_p50_ms, sample_time = 0.0, 0.0, time.monotonic()
    while benchmark.poll() is None:
        time.sleep(0.25)
        status = json.loads(cluster.send_request("GET", "/v1/cluster")[1])
        interval_s, sample_time = time.monotonic() - sample_time, time.monotonic()
        reported_failure_count += interval_s * sum(
            failure["per_s"] for failure in status["transactions"]["failures"]
        )
        max_p50_ms = max(
            [max_p50_ms, *(latency["p50_ms"] for latency in status["transactions"]["latencies"])]
        )
        request_counts.update(
            {
                partition["id"]: int(partition["requests_per_s"] * interval_s)
                for partition in status["partitions"]
            }
        )
    report = json.loads(benchmark.communicate()[0])
    failure_count = sum(report["errors"].values())
    is_hottest_wrong = request_counts.most_common(1)[0][0] not in hot_partitions
    are_failures_missing = (
        failure_count >= MIN_FAILURE_COUNT and reported_failure_count < failure_count / 2
    )
    checkout_p50_ms = report["latency_ms"]["checkout"]["p50"]
    is_latency_missing = checkout_p50_ms >= MIN_LATENCY_MS and max_p50_ms < checkout_p50_ms / 2
    return is_hottest_wrong or is_latency_missing or are_failures_missing, (
        f"requests by partition: {request_counts.most_common(3)}, hot rows in {sorted(hot_partitions)}; "
        f"status reported {reported_failure_count:.0f} of {failure_count} failures; "
        f"its highest median was {max_p50_ms:.0f} ms, that of checkouts {checkout_p50_ms:.0f} ms"
    )


run_reproduction(main)
