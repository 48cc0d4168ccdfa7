"""Rows of one partition key that expire together take seconds to delete, and a scan of that key waits until all are gone.

With --control only the first 4,000 rows expire.
"""

import time

import stampede
from cluster import IS_CONTROL, Cluster, run_reproduction

BATCH_COUNT, BATCH_LENGTH = 250, 4000
EXPIRY_DELAY_S = 20
MAX_LATENCY_S = 0.5


def reproduce():
    with Cluster() as cluster:
        client, expiry_time = (
            stampede.Client(cluster.addresses, timeout=30),
            time.monotonic() + EXPIRY_DELAY_S,
        )
        for batch_index in range(BATCH_COUNT):
            batch, ttl = (
                stampede.Transaction(),
                None if IS_CONTROL and batch_index else expiry_time - time.monotonic(),
            )
            for index in range(BATCH_LENGTH):
                batch.put("holds", "lamp", f"{batch_index:03}-{index:04}", row={}, ttl=ttl)
            client.execute(batch)
        time.sleep(expiry_time + 0.2 - time.monotonic())
        start_time = time.monotonic()
        client.scan("holds", "lamp", limit=1)
        latency_s = time.monotonic() - start_time
        return (
            latency_s > MAX_LATENCY_S,
            f"a scan with limit=1, sent 0.2 s after the expiry, took {latency_s:.2f} s",
        )


run_reproduction(reproduce)
