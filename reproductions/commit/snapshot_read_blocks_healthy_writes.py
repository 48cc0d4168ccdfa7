"""A snapshot read that includes an unavailable partition blocks the writes of a healthy row for a second.

Two of five servers are paused, so one partition has no quorum. A page view reads a stock row, a cart and a row of that
partition at the level `snapshot`. Another client keeps adding to the stock row. With --control, there are no views.
"""

import asyncio
import contextlib
import itertools
import json
import signal
import time

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction

DURATION_S, VIEW_INTERVAL_S, MAX_LATENCY_S = 6, 0.02, 0.5


def select_partitions(cluster):
    """Returns the ids of two servers, a partition with both, and two partitions with neither as primary and at most one."""
    partitions = json.loads(cluster.send_request("GET", "/v1/cluster")[1])["partitions"]
    partitions = [item for item in partitions if item["id"] in range(cluster.partition_count)]
    for pair in map(set, itertools.combinations(cluster.server_ids, 2)):
        unavailable = [item["id"] for item in partitions if pair <= set(item["replicas"])]
        healthy = [
            item["id"]
            for item in partitions
            if not pair <= set(item["replicas"]) and item["primary"] not in pair
        ]
        if unavailable and len(healthy) >= 2:
            return pair, unavailable[0], *healthy[:2]
    raise RuntimeError(f"no two servers suit the placement {partitions}")


async def run_load(cluster, paused_ids, review_key, stock_key, cart_key):
    """Returns the latencies of the writes."""
    view = stampede.Transaction(consistency="snapshot")
    # Among rows that are equally cold, the longest operation selects the home.
    view.get("stock", stock_key).get("reviews", review_key).get("carts", cart_key, "x" * 40)
    checkout = stampede.Transaction().update("stock", stock_key, add={"sold": 1})
    latencies = []

    async def read_view(client):
        with contextlib.suppress(stampede.RetryableError):
            await client.execute(view)

    async def send_views(client, tasks):
        while time.monotonic() < deadline and not IS_CONTROL:
            tasks.create_task(read_view(client))
            await asyncio.sleep(VIEW_INTERVAL_S)

    seeds = cluster.get_seeds()
    async with stampede.AsyncClient(seeds) as viewer, stampede.AsyncClient(seeds) as buyer:
        await buyer.execute(checkout)
        await viewer.execute(view)
        cluster.signal_servers(signal.SIGSTOP, *paused_ids)
        await asyncio.sleep(2)
        await buyer.execute(checkout)
        deadline = time.monotonic() + DURATION_S
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(send_views(viewer, tasks))
            while (start_time := time.monotonic()) < deadline:
                await buyer.execute(checkout)
                latencies.append(time.monotonic() - start_time)
    return latencies


def main():
    cluster = Cluster(server_count=5, partition_count=20).create_cluster()
    cluster.check_command("balance", "pause")
    time.sleep(1)
    paused_ids, *partitions = select_partitions(cluster)
    latencies = asyncio.run(run_load(cluster, paused_ids, *map(cluster.find_key, partitions)))
    return max(latencies) > MAX_LATENCY_S, (
        f"the slowest of {len(latencies)} writes to a healthy partition took {max(latencies) * 1000:.0f} ms"
    )


run_reproduction(main)
