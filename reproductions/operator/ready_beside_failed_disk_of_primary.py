"""/readyz must not answer 200 while a primary's disk fails or stalls, because one more stop loses the quorum.

The load writes one hot row, whose primary is server 1. --control leaves the disk fault out.
--stall stalls the writes instead of failing them with EIO.
"""

import json
import signal
import sys
import threading
import time
from collections import Counter

import stampede
from operator_support import DISK_FAILING, DISK_STALLED, IS_CONTROL, Cluster, run_test

OBSERVATION_S = 8


def main():
    with Cluster(shutdown_delay_ms=0, shutdown_timeout_ms=3000) as cluster:
        cluster.mount_faulty_volume(1)
        cluster.start_cluster()
        keys = (f"sku-{index}" for index in range(200))
        key = next(
            key
            for key in keys
            if json.loads(cluster.check_command("locate", key, "--json"))["primary"] == 1
        )
        client, responses = stampede.Client(cluster.get_connection_string(), timeout=2.0), []

        def write_hot_row():
            for sequence in range(20000):
                transaction = stampede.Transaction()
                transaction.put("stock", key, row={"sequence": sequence})
                try:
                    client.execute(transaction)
                    responses.append((time.monotonic(), True))
                except stampede.StampedeError:
                    responses.append((time.monotonic(), False))
                time.sleep(0.005)

        threading.Thread(target=write_hot_row, daemon=True).start()
        time.sleep(2)
        if not IS_CONTROL:
            cluster.set_disk_mode(1, DISK_STALLED if "--stall" in sys.argv else DISK_FAILING)
        time.sleep(OBSERVATION_S)
        ready_indexes = [index for index in cluster.indexes if cluster.is_ready(index)]
        status = cluster.get_status()
        states = dict(Counter(partition["state"] for partition in status["partitions"]))
        summary = f"/readyz was 200 on servers {ready_indexes}, status showed {states} and {len(status['problems'])} problems"
        if not ready_indexes:
            return False, summary
        cluster.stop_servers([3], signal.SIGTERM)
        stopped_at = time.monotonic()
        time.sleep(6)
        results = [has_committed for end, has_committed in responses if end > stopped_at + 1]
        unavailable_count = sum(
            partition["state"] == "unavailable" for partition in cluster.get_status()["partitions"]
        )
        return not any(results), (
            f"{summary}; after a graceful stop of server 3, {sum(results)} of {len(results)} writes committed "
            f"in 5 s, and {unavailable_count} of {cluster.partition_count} partitions were unavailable"
        )


run_test(main)
