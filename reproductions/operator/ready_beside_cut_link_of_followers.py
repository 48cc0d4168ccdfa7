"""/readyz must not answer 200 while two followers cannot reach each other, because their primary must not stop then.

--control leaves the link between servers 1 and 2 intact.
"""

import signal
import time
from collections import Counter

from operator_support import IS_CONTROL, CheckedLoad, Cluster, run_test

SYSTEM_PARTITION = 65535


def main():
    with Cluster(shutdown_delay_ms=0, shutdown_timeout_ms=3000) as cluster:
        cluster.start_cluster()
        load = CheckedLoad(cluster, timeout_s=2.0)
        for partition in [*range(cluster.partition_count), SYSTEM_PARTITION]:
            cluster.check_command("migrate", partition, "--to", 3)
        if not IS_CONTROL:
            cluster.cut_link(1, 2)
        time.sleep(12)
        ready_indexes = [index for index in cluster.indexes if cluster.is_ready(index)]
        status = cluster.get_status()
        states = dict(Counter(partition["state"] for partition in status["partitions"]))
        summary = f"/readyz was 200 on servers {ready_indexes}, status showed {states} and {len(status['problems'])} problems"
        if not ready_indexes:
            return False, summary
        cluster.stop_servers([3], signal.SIGTERM)
        stopped_at = time.monotonic()
        time.sleep(6)
        codes = load.count_codes(stopped_at + 1)
        unavailable_count = sum(
            partition["state"] == "unavailable" for partition in cluster.get_status()["partitions"]
        )
        return codes["committed"] == 0, (
            f"{summary}; after a graceful stop of server 3, the responses were {dict(codes)}, "
            f"and {unavailable_count} of {cluster.partition_count} partitions were unavailable"
        )


run_test(main)
