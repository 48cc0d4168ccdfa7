"""One of five servers loses its links to the three servers of a partition, and keeps that to the fifth.

HTTP writes through it must resume within 1 s, or else /servingz must remove it from the load balancer.
With --control, it keeps its link to one backup of the partition.
"""

import time
import uuid
from collections import Counter

import stampede
from routed_cluster import run_reproduction

CUT_DURATION_S, MAX_GAP_S = 20, 1.0


def run_test(cluster, is_control):
    key, partition = cluster.find_key(0), cluster.get_partitions()[0]
    gateway = next(node for node in cluster.servers if node + 1 not in partition["replicas"])
    server_ids = sorted(
        partition["replicas"], key=lambda server_id: server_id != partition["primary"]
    )[: 2 if is_control else 3]

    def send_write():
        body = {
            "idempotency_key": str(uuid.uuid4()),
            "timeout_ms": 2000,
            "operations": [{"op": "update", "table": "counters", "key": key, "add": {"count": 1}}],
        }
        return cluster.send_http(gateway, "/v1/transactions", body, timeout=5)

    if (response := send_write())[0] != 200:
        raise RuntimeError(f"the write before the cut returned {response}")
    for server_id in server_ids:
        cluster.set_loss(gateway, server_id - 1, 100)
        cluster.set_loss(server_id - 1, gateway, 100)
    start_time = last_success_time = time.monotonic()
    counts, longest_gap = Counter(), 0
    with stampede.Client(cluster.addresses) as client:
        while time.monotonic() < start_time + CUT_DURATION_S:
            response = send_write()
            probe_code = cluster.send_http(gateway, "/servingz")[0]
            longest_gap = (
                max(longest_gap, time.monotonic() - last_success_time)
                if probe_code == 200
                else longest_gap
            )
            if response[0] == 200 or probe_code != 200:
                last_success_time = time.monotonic()
            client.execute(stampede.Transaction().update("counters", key, add={"count": 1}))
            counts.update([f"HTTP write {response[0]}", f"/servingz {probe_code}", "native commit"])
            time.sleep(0.05)
    print(
        f"server {gateway + 1} is cut off from servers {server_ids}: {dict(counts)}\nlast response: {response[1][:220]}"
    )
    return (
        longest_gap > MAX_GAP_S,
        f"no HTTP write committed for {longest_gap:.2f} s while /servingz was 200",
    )


run_reproduction(run_test, server_count=5, partition_count=16)
