"""A server stops receiving packets from the clients, and 220 ms later from one of its two peers.

It keeps its quorum, and the other peer could be the clients' proxy. Commits must resume within 1 s.
With --control, only the packets from the clients are dropped.
"""

import asyncio
import random
import time

import stampede
from routed_cluster import enter_namespace, run_reproduction

CLIENT_COUNT, MAX_GAP_S, LINK_FAILURE_INTERVAL_S = 8, 1.0, 0.22


async def measure_gaps(cluster, key, sources):
    """Return each client's longest commit gap while server 1 receives nothing from `sources`."""
    end_time = time.monotonic() + 5

    async def measure_gap(index):
        async with stampede.AsyncClient(cluster.addresses) as client:
            last_commit_time, longest_gap = time.monotonic(), 0
            while time.monotonic() < end_time:
                await client.execute(
                    stampede.Transaction().update("counters", key, str(index), add={"count": 1}),
                    timeout=10,
                )
                longest_gap, last_commit_time = (
                    max(longest_gap, time.monotonic() - last_commit_time),
                    time.monotonic(),
                )
                await asyncio.sleep(random.uniform(0.005, 0.03))
            return round(longest_gap, 2)

    gaps = asyncio.gather(*map(measure_gap, range(CLIENT_COUNT)))
    await asyncio.sleep(1)
    for source in sources:
        cluster.set_loss(source, 0, 100)
        await asyncio.sleep(LINK_FAILURE_INTERVAL_S)
    try:
        return await gaps
    finally:
        cluster.clear_loss()


def run_test(cluster, is_control):
    key, gaps = cluster.find_key(0), []
    enter_namespace(cluster.namespaces[cluster.clients[0]])
    for peer in (1, 2, 1, 2):
        cluster.wait_until_ready()
        cluster.run_command("migrate", 0, "--to", 1, "--pin").check_returncode()
        round_gaps = asyncio.run(
            measure_gaps(cluster, key, [cluster.clients[0]] + [peer] * (not is_control))
        )
        print(
            f"server 1 receives nothing from the clients{'' if is_control else f' and server {peer + 1}'}: longest gaps {round_gaps} s"
        )
        gaps += round_gaps
        time.sleep(2)
    late_count = sum(gap > MAX_GAP_S for gap in gaps)
    return (
        late_count > 0,
        f"{late_count} of {len(gaps)} clients had a commit gap above {MAX_GAP_S} s (longest {max(gaps)} s)",
    )


run_reproduction(run_test, server_count=3, partition_count=4)
