"""One server's wall clock is two hours ahead during `init`, and is then corrected. The partitions that it led answer
`expired` instead of `aborted` for new UUID keys. With --control its clock is correct.
"""

import time
from collections import Counter

from cluster_support import IS_CONTROL, Cluster, generate_uuid7, run_reproduction

KEY_COUNT = 60


def query_new_keys(cluster):
    return Counter(
        cluster.query_status(idempotency_key=generate_uuid7(), key_scope="")["status"]
        for _ in range(KEY_COUNT)
    )


def main():
    cluster = Cluster()
    cluster.set_clock_offset(3, 0 if IS_CONTROL else 7200)
    cluster.create_cluster()
    time.sleep(2)
    cluster.set_clock_offset(3, 0)
    cluster.kill_servers()
    cluster.start_servers()
    cluster.wait_until_ready()
    time.sleep(65)
    statuses = query_new_keys(cluster)
    return (
        statuses["expired"] > 0,
        f"65 s after the correction, the statuses of {KEY_COUNT} new, unused UUID keys are {dict(statuses)}",
    )


run_reproduction(main)
