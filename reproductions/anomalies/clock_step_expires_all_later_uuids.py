"""One machine, with a server and an application, has a wall clock that is a year ahead for 3 s. One key retention
later, the partitions that committed its UUID keys refuse every new UUID key. With --control no clock changes.

--key-retention-ms shortens the wait from 24 hours and 45 minutes to 11 s.
"""

import time
from collections import Counter

from cluster_support import IS_CONTROL, Cluster, generate_uuid7, get_outcome, run_reproduction

CLOCK_STEP_S = 0 if IS_CONTROL else 365 * 86400
RETENTION_S = 10
REQUEST_COUNT = 60


def send_orders(cluster, offset_s=0):
    """Counts the outcomes of REQUEST_COUNT writes under new UUIDs of a clock that is offset_s ahead."""
    write = [{"op": "update", "table": "stock", "key": "lamp", "add": {"sold": 1}}]
    keys = (generate_uuid7(offset_s) for _ in range(REQUEST_COUNT))
    return Counter(
        get_outcome(cluster.settle_transaction(write, idempotency_key=key)) for key in keys
    )


def main():
    cluster = Cluster(server_arguments=["--key-retention-ms", RETENTION_S * 1000])
    cluster.set_clock_offset(3, 0)
    cluster.create_cluster()
    time.sleep(2)
    cluster.set_clock_offset(3, CLOCK_STEP_S)
    time.sleep(2)
    print("during the step:", dict(send_orders(cluster, CLOCK_STEP_S)))
    cluster.set_clock_offset(3, 0)
    time.sleep(2)
    print("just after the correction:", dict(send_orders(cluster)))
    time.sleep(RETENTION_S + 5)
    late_outcomes = send_orders(cluster)
    print("one retention later:", dict(late_outcomes))
    cluster.kill_servers()
    cluster.start_servers()
    cluster.wait_until_ready()
    time.sleep(2 * RETENTION_S)
    final_outcomes = send_orders(cluster)
    return late_outcomes["committed"] < REQUEST_COUNT, (
        f"with correct clocks, {late_outcomes['key_expired']} of {REQUEST_COUNT} new UUID keys are refused as expired, "
        f"and {final_outcomes['key_expired']} after a restart of all servers and two more retentions"
    )


run_reproduction(main)
