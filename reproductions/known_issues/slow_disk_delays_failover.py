"""P4: server 3 is killed while the syncs of server 1 take $SYNC_DELAY_MS, and is restarted 0.3 s later.

An election and a commit then fit into one second, but some partitions take longer.
With --control the syncs take 30 ms. $RESTART_DELAY_S changes the delay of the restart.
"""

import asyncio
import collections
import contextlib
import os
import random
import time

import stampede
from harness import IS_CONTROL, run_reproduction, wait_until
from harness.volumes import VolumeCluster

PARTITION_COUNT, PROBE_COUNT, KILL_COUNT = 12, 40, 8
SYNC_DELAY_MS = 30 if IS_CONTROL else int(os.environ.get("SYNC_DELAY_MS", 150))


async def run_load():
    cluster = VolumeCluster(3, PARTITION_COUNT)
    cluster.mount_faulty_file_system(1)
    for index in (2, 3):
        cluster.mount_tmpfs(index, 900)
    cluster.create_cluster()
    client, commit_times = (
        stampede.AsyncClient(cluster.get_seeds()),
        [[] for _ in range(PROBE_COUNT)],
    )

    async def run_writer(index):
        while True:
            with contextlib.suppress(stampede.StampedeError):
                await client.execute(
                    stampede.Transaction().update("items", str(index), add={"count": 1})
                )
                commit_times[index].append(time.monotonic())
            await asyncio.sleep(random.uniform(0, 0.03))

    tasks = [asyncio.create_task(run_writer(index)) for index in range(PROBE_COUNT)]
    max_pauses_s = []
    for _ in range(KILL_COUNT):
        assert await asyncio.to_thread(cluster.wait_for_all_servers, 20), "not ready in 20 s"
        await asyncio.gather(
            *(
                asyncio.to_thread(cluster.run_command, "migrate", str(partition), "--to", "3")
                for partition in range(PARTITION_COUNT)
            )
        )
        cluster.set_sync_delay(1, SYNC_DELAY_MS)
        await asyncio.sleep(random.uniform(0.4, 0.6))
        cluster.stop_servers(3)
        commit_times[:] = [[time.monotonic()] for _ in range(PROBE_COUNT)]
        await asyncio.sleep(float(os.environ.get("RESTART_DELAY_S", 0.3)))
        cluster.start_servers(3)
        await asyncio.to_thread(
            wait_until, lambda: all(len(times) > 1 for times in commit_times), 12
        )
        pauses_s = sorted(
            round([*times, time.monotonic()][1] - times[0], 1) for times in commit_times
        )
        max_pauses_s.append(pauses_s[-1])
        print("key count by seconds until the first commit:", dict(collections.Counter(pauses_s)))
        cluster.set_sync_delay(1, 0)
    for index in (1, 2):
        print(
            index,
            cluster.list_events(index),
        )
    [task.cancel() for task in tasks]
    return max(max_pauses_s) > 1.1, f"longest pause after each kill: {max_pauses_s} s"


run_reproduction(lambda: asyncio.run(run_load()))
