"""One of five servers can send only 1 Mbit/s. A client's writes to partitions without a copy there pause. --control: no limit."""

import os
import time

import stampede

os.environ.setdefault("MTU", "1500")
from link_support import Load, limit_outbound_rate, list_members
from routed_cluster import run_reproduction


def run_test(cluster, is_control):
    partitions = cluster.get_partitions()
    slow_node = list_members(partitions[0])[0]
    keys = [cluster.find_key(partition["id"]) for partition in partitions]
    other_keys = [
        key for key, partition in zip(keys, partitions) if slow_node not in list_members(partition)
    ]
    if os.environ.get("PAUSES_BALANCER", "1") == "1":
        cluster.run_command("balance", "pause").check_returncode()
    with stampede.Client(cluster.addresses) as client:
        for key in keys * 4 * int(os.environ.get("PARTITION_MB", 2)):
            transaction = stampede.Transaction()
            for _ in range(250):
                transaction.put("initial", key, os.urandom(8), row={"value": os.urandom(1000)})
            client.execute(transaction, until_settled=True)
    loads = [Load(cluster, keys, int(os.environ.get("ROW_BYTES", 3000))), Load(cluster, other_keys)]
    time.sleep(3)
    start = time.monotonic()
    if delay_ms := int(os.environ.get("DELAY_MS", 0)):
        for step in range(1, 21):
            for node in range(cluster.node_count):
                cluster.set_delay(slow_node, node, delay_ms * step / 20)
            time.sleep(0.1)
    elif not is_control:
        limit_outbound_rate(cluster, slow_node, 1000, int(os.environ.get("QUEUE_MS", 1500)))
    time.sleep(40)
    end = time.monotonic()
    shared_gap_s, separate_gap_s = (
        max(max(load.list_gaps(key, start, end)) for key in other_keys) for load in loads
    )
    failure_count = sum(loads[0].failure_counts[key] for key in other_keys)
    return (
        shared_gap_s > 1 > separate_gap_s,
        f"{len(other_keys)} partitions without a copy on the slow server: {shared_gap_s=:.1f} {failure_count=}; for a client that uses only them, {separate_gap_s=:.1f}",
    )


run_reproduction(run_test, 5, 10)
