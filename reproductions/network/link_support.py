"""An open-loop load, and rate limits for routed_cluster.py. Needs the Python client in PYTHONPATH."""

import asyncio
import itertools
import os
import struct
import threading
import time

import stampede


def list_members(partition):
    """Returns the nodes of partition, the primary first."""
    return [
        server - 1
        for server in sorted(
            partition["replicas"], key=lambda server: server != partition["primary"]
        )
    ]


def limit_outbound_rate(cluster, node, rate_kbit, queue_ms):
    struct.pack_into("I", cluster.link_table, 799 * 4, queue_ms * 1000)
    struct.pack_into("I", cluster.link_table, (816 + node) * 4, rate_kbit)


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
            async with stampede.AsyncClient(cluster.addresses) as client:
                tasks = []
                while True:
                    tasks += [asyncio.create_task(write_row(client, key)) for key in keys]
                    await asyncio.sleep(interval_s)

        threading.Thread(target=lambda: asyncio.run(write_rows()), daemon=True).start()

    def list_gaps(self, key, start, end):
        times = [start, *(moment for moment in self.commit_times[key] if start < moment < end), end]
        return [later - earlier for earlier, later in itertools.pairwise(times)]
