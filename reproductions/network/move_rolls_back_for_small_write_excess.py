"""A move rolls back, without rejecting a write, if the writes exceed the target's bandwidth only slightly.

1. One of four servers is no primary, and receives at most 4 Mbit/s, with a queue of 100 ms and no other delay.
2. A partition on the other three takes 600 KB of writes a second to one row.
3. `stampede migrate` moves it to that server. It must reject the excess and finish.

With --control the partition takes 300 KB a second.
"""

import asyncio
import os
import struct
import time
from collections import Counter

import stampede
from routed_cluster import run_reproduction

BANDWIDTH_KBIT_S, QUEUE_US, ROW_BYTES = 4000, 100_000, 10_000
QUEUE_OFFSET, BANDWIDTH_OFFSET = 4 * 799, 4 * 800


async def migrate_under_load(cluster, key, target_id, writes_per_s):
    """Returns the result of the command, and the count of each outcome of the writes."""
    outcomes = Counter()

    async def write_row(client):
        put = stampede.Transaction().put("orders", key, row={"body": os.urandom(ROW_BYTES)})
        try:
            await client.execute(put)
            outcomes["committed"] += 1
        except stampede.StampedeError as error:
            outcomes[str(error.code)] += 1

    arguments = ("migrate", 0, "--to", target_id, "--timeout", 25)
    async with stampede.AsyncClient(",".join(cluster.addresses)) as client:
        await write_row(client)
        start_time, writes = time.monotonic(), []
        migration = asyncio.create_task(asyncio.to_thread(cluster.run_command, *arguments))
        while not migration.done():
            while len(writes) < (time.monotonic() - start_time) * writes_per_s:
                writes.append(asyncio.create_task(write_row(client)))
            await asyncio.sleep(0.002)
        await asyncio.gather(*writes)
    return migration.result(), outcomes


def run_test(cluster, is_control):
    cluster.run_command("balance", "pause").check_returncode()
    partitions, key = cluster.get_partitions(), cluster.find_key(0)
    (target_id,) = set(cluster.server_ids) - set(partitions[0]["replicas"])
    for partition in partitions:
        if partition["primary"] == target_id:
            other_id = min(set(partition["replicas"]) - {target_id})
            cluster.run_command("migrate", partition["id"], "--to", other_id).check_returncode()
    struct.pack_into("I", cluster.link_table, QUEUE_OFFSET, QUEUE_US)
    offset = BANDWIDTH_OFFSET + 4 * (target_id - 1)
    struct.pack_into("I", cluster.link_table, offset, BANDWIDTH_KBIT_S)
    writes_per_s = 30 if is_control else 60
    result, outcomes = asyncio.run(migrate_under_load(cluster, key, target_id, writes_per_s))
    return result.returncode != 0, (
        f"the writes ended with {dict(outcomes)}, and migrate exited with "
        f"{result.returncode}: {(result.stderr or result.stdout).strip()}"
    )


os.environ["MTU"] = "1500"
run_reproduction(run_test, 4, 2)
