"""After `balance spread` of six keys on three servers with two workers, each worker must be the primary of one.

The keys are the first of sku-N whose partitions are in the lower half. --control takes three from each half.
The load is strict reads, which cost the followers almost nothing.
"""

import json
import time

import stampede
from operator_support import IS_CONTROL, Cluster, run_test

WORKER_COUNT, PARTITION_COUNT = 2, 64


def main():
    with Cluster(3, PARTITION_COUNT, workers=WORKER_COUNT) as cluster:
        cluster.start_cluster()
        halves = [{}, {}]
        for key in (f"sku-{index}" for index in range(40)):
            partition = json.loads(cluster.check_command("locate", key, "--json"))["partition"]
            halves[2 * partition // PARTITION_COUNT].setdefault(partition, key)
        lower_keys, upper_keys = (list(half.values()) for half in halves)
        keys = lower_keys[:3] + upper_keys[:3] if IS_CONTROL else lower_keys[:6]
        print(cluster.check_command("balance", "spread", *keys), end="")
        client = stampede.Client(cluster.get_connection_string())

        def measure_busy_seconds(action):
            def read_counters():
                metrics = [cluster.get_metrics(index) for index in cluster.indexes]
                return [
                    values[f'stampede_busy_seconds_total{{worker="{worker}"}}']
                    for values in metrics
                    for worker in range(WORKER_COUNT)
                ]

            before = read_counters()
            action()
            time.sleep(0.3)
            return [end - start for start, end in zip(before, read_counters())]

        def read_keys():
            deadline = time.monotonic() + 8
            while time.monotonic() < deadline:
                for key in keys:
                    client.scan("stock", key, limit=1000)

        for key in keys:
            transaction = stampede.Transaction()
            for index in range(1000):
                transaction.put("stock", key, str(index), row={"available": index})
            client.execute(transaction)
        idle_seconds = measure_busy_seconds(lambda: time.sleep(8))
        added_seconds = [
            busy - idle for busy, idle in zip(measure_busy_seconds(read_keys), idle_seconds)
        ]
        shares = [round(100 * seconds / sum(added_seconds)) for seconds in added_seconds]
        idle_count = sum(share < 5 for share in shares)
        return (
            idle_count > 0,
            f"keys {keys}: the six workers took {shares} percent of an equal load, so {idle_count} are idle",
        )


run_test(main)
