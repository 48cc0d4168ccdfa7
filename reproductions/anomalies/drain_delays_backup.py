"""During a drain, a continuous backup stores no cut, and falls over 4 s behind.

1. Start a continuous backup of four servers with correct clocks and 4,096 partitions.
2. Drain one server, and sample `stampede_backup_age_seconds`. Then run an export.

With --control there is no drain.
"""

import threading
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    allocate_address,
    parse_metric,
    run_reproduction,
    send_http_request,
    spawn_process,
)

PARTITION_COUNT, DURATION_S, MAX_AGE_S = 4096, 15, 2.5


def drain_server(cluster):
    cluster.check_command("drain", 4)


def main():
    cluster, address = (
        Cluster(4, partition_count=PARTITION_COUNT).create_cluster(),
        allocate_address(),
    )
    arguments = "--follow", "--output", cluster.directory / "backup", "--metrics-address", address
    spawn_process(cluster.build_command("backup", *arguments))
    time.sleep(8)
    if not IS_CONTROL:
        threading.Thread(target=drain_server, args=(cluster,), daemon=True).start()
    ages, deadline = [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        metrics = send_http_request(address, "GET", "/metrics")[1]
        ages += parse_metric(metrics, "stampede_backup_age_seconds")
        time.sleep(0.1)
    start_time = time.monotonic()
    cluster.check_command("export")
    return max(ages) > MAX_AGE_S, (
        f"the backup was up to {max(ages):.1f} s behind, and over 2 s in {sum(age > 2 for age in ages)} of "
        f"{len(ages)} samples; an export took {time.monotonic() - start_time:.1f} s"
    )


run_reproduction(main)
