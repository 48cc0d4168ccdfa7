"""In Python 3.11, a cancelled task that awaits its write through asyncio.wait_for overwrites the next acknowledged write.

No fault is injected. The control omits wait_for.
"""

import asyncio
import random
import time

import stampede
from bindings_support import IS_CONTROL, Cluster, run_reproduction

WORKER_COUNT, DURATION_S = 16, 8


async def run_rounds(client, worker, deadline):
    keys = []
    while time.monotonic() < deadline:
        key = f"{worker}-{len(keys)}"
        draft = (
            stampede.Transaction()
            .put("history", f"draft-{key}", row={})
            .put("carts", key, row={"state": "draft"})
        )
        call = client.execute(draft)
        task = asyncio.create_task(call if IS_CONTROL else asyncio.wait_for(call, 5))
        await asyncio.sleep(random.random() / 500)
        if not task.cancel():
            continue
        await client.execute(stampede.Transaction().put("carts", key, row={"state": "final"}))
        keys.append(key)
    return keys


async def run_load(cluster):
    client, deadline = stampede.AsyncClient(cluster.seeds), time.monotonic() + DURATION_S
    await client.get("carts", "absent")
    rounds = await asyncio.gather(
        *(run_rounds(client, worker, deadline) for worker in range(WORKER_COUNT))
    )
    return [key for keys in rounds for key in keys]


def main():
    cluster = Cluster()
    keys = asyncio.run(run_load(cluster))
    time.sleep(1)
    states = {
        row.key.decode(): row.row["state"]
        for row in stampede.Client(cluster.seeds).scan_table("carts")
    }
    overwritten_count = sum(states[key] != "final" for key in keys)
    return (
        overwritten_count > 0,
        f"{overwritten_count} of {len(keys)} acknowledged writes were overwritten by a cancelled one",
    )


run_reproduction(main)
