"""A frozen client delays the writers of two rows of one partition for more than 200 ms.

A client with 16 tasks is paused five times for 1.5 s. --control leaves the pauses out.
Run with a Python that has the `stampede` module, on four idle cores.
"""

import asyncio
import contextlib
import os
import signal
import statistics
import sys
import time

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction, spawn_process


async def run_transfers(addresses, keys, task_count, latencies_ms):
    async def increment_rows(transaction):
        results = await transaction.read(
            stampede.Transaction().get("stock", keys[0]).get("stock", keys[1])
        )
        for key, result in zip(keys, results):
            transaction.put("stock", key, row={"count": (result.row or {"count": 0})["count"] + 1})

    async def run_task(client):
        while True:
            started_at = time.monotonic()
            with contextlib.suppress(stampede.RetryableError):
                await client.transact(increment_rows)
            latencies_ms.append(round((time.monotonic() - started_at) * 1000))

    async with stampede.AsyncClient(addresses) as client:
        await asyncio.gather(*(run_task(client) for _ in range(task_count)))


async def measure_delays(addresses, keys, process):
    latencies_ms, delays_ms = [], []
    task = asyncio.create_task(run_transfers(addresses, keys, 2, latencies_ms))
    for _ in range(5):
        await asyncio.sleep(0.7)
        latencies_ms.clear()
        if not IS_CONTROL:
            process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(1.5)
        delays_ms.append(max(latencies_ms, default=1500))
        process.send_signal(signal.SIGCONT)
    assert not task.done() and process.poll() is None, "a client has ended"
    return statistics.median(
        delays_ms
    ) > 240, f"longest transaction of the other client per round: {delays_ms} ms"


def main():
    cluster = Cluster(server_arguments=["--durability", "memory"]).create_cluster()
    keys = [
        cluster.find_key(0, "boots"),
        cluster.find_key(int(os.environ.get("SECOND_PARTITION", 0)), "socks"),
    ]
    process = spawn_process([sys.executable, __file__, "--client", cluster.get_seeds(), *keys])
    return asyncio.run(measure_delays(list(cluster.addresses.values()), keys, process))


if "--client" in sys.argv:
    asyncio.run(run_transfers(sys.argv[2].split(","), sys.argv[3:], 16, []))
run_reproduction(main)
