"""One of five servers can send only 1 Mbit/s. A client's writes to partitions without a copy there pause. --control: no limit."""

import asyncio
import itertools
import os
import threading
import time

import stampede
from harness import IS_CONTROL, run_reproduction
from harness.network import RoutedCluster


class Load:
    """One client, which puts a row of row_bytes under each of keys every interval_s."""

    def __init__(self, cluster, keys, row_bytes=10, interval_s=0.1):
        self.commit_times, self.failure_counts = {key: [] for key in keys}, dict.fromkeys(keys, 0)

        async def write_row(client, key):
            transaction = stampede.Transaction()
            transaction.put("rows", key, os.urandom(8), row={"value": os.urandom(row_bytes)})
            try:
                await client.execute(transaction)
                self.commit_times[key].append(time.monotonic())
            except stampede.StampedeError:
                self.failure_counts[key] += 1

        async def write_rows():
            async with stampede.AsyncClient(cluster.get_seeds()) as client:
                tasks = []
                while True:
                    tasks += [asyncio.create_task(write_row(client, key)) for key in keys]
                    await asyncio.sleep(interval_s)

        threading.Thread(target=lambda: asyncio.run(write_rows()), daemon=True).start()

    def list_gaps(self, key, start, end):
        times = [start, *(moment for moment in self.commit_times[key] if start < moment < end), end]
        return [later - earlier for earlier, later in itertools.pairwise(times)]


def main():
    cluster = RoutedCluster(5, 10, int(os.environ.get("MTU", 1500))).create_cluster()
    partitions = cluster.list_partitions()
    slow_node = partitions[0]["primary"]
    keys = [cluster.find_key(partition["id"]) for partition in partitions]
    other_keys = [
        key for key, partition in zip(keys, partitions) if slow_node not in partition["replicas"]
    ]
    if os.environ.get("PAUSES_BALANCER", "1") == "1":
        cluster.check_command("balance", "pause")
    with stampede.Client(cluster.get_seeds()) as client:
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
            for node in cluster.nodes:
                cluster.set_delay(slow_node, node, delay_ms * step / 20)
            time.sleep(0.1)
    elif not IS_CONTROL:
        cluster.limit_outbound_rate(slow_node, 1000, int(os.environ.get("QUEUE_MS", 1500)))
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


run_reproduction(main)
