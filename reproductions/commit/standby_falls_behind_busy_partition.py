"""Beside one busy but healthy partition, the cut of a standby stands still, and its memory fills.

The source takes 6,000 writes of 12 KB a second, which replace 128 rows of one partition. --control spreads the same
writes over all partitions.
"""

import asyncio
import json
import multiprocessing
import time

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction, spawn_process, wait_until

WRITER_COUNT, ROW_BYTES, WRITES_PER_S, DURATION_S, MAX_LAG_S = 128, 12_000, 6000, 30, 15


def run_load(seeds, commit_count):
    async def write_row(client, index, start_time):
        key = f"key-{index}" if IS_CONTROL else "hot"
        transaction = stampede.Transaction().put(
            "rows", key, str(index), row={"value": bytes(ROW_BYTES)}
        )
        for number in range(index, 2 * DURATION_S * WRITES_PER_S, WRITER_COUNT):
            await asyncio.sleep(max(0, start_time + number / WRITES_PER_S - time.monotonic()))
            try:
                await client.execute(transaction)
                commit_count.value += 1
            except stampede.StampedeError:
                pass

    async def write_rows():
        client, start_time = stampede.AsyncClient(seeds), time.monotonic()
        await asyncio.gather(
            *(write_row(client, index, start_time) for index in range(WRITER_COUNT))
        )

    asyncio.run(write_rows())


def main():
    source = Cluster(partition_count=24).create_cluster()
    standby = Cluster(
        partition_count=24, server_arguments=["--durability", "memory"]
    ).create_cluster()
    log_path = standby.directory / "follower.log"
    spawn_process(
        standby.build_command("standby", "--source", source.get_seeds()), stderr=log_path.open("w")
    )

    def get_status():
        return json.loads(standby.run_command("standby", "status", "--json").stdout or "{}")

    assert wait_until(lambda: "following" in str(get_status()), 20), (
        get_status(),
        log_path.read_text(),
    )
    commit_count = multiprocessing.Value("q", 0, lock=False)
    load = multiprocessing.Process(target=run_load, args=(source.get_seeds(), commit_count))
    load.start()
    try:
        start_time, max_lag_s = time.monotonic(), 0
        while time.monotonic() < start_time + DURATION_S:
            time.sleep(2)
            max_lag_s = max(max_lag_s, get_status()["lag_seconds"])
        rate = commit_count.value / (time.monotonic() - start_time)
    finally:
        load.kill()
    wait_until(lambda: get_status()["lag_seconds"] < 2, 20)
    final_lag_s, refusal_count = (
        get_status()["lag_seconds"],
        log_path.read_text().count("memory limit"),
    )
    return max_lag_s > MAX_LAG_S, (
        f"beside {rate:.0f} commits a second, the standby was up to {max_lag_s:.1f} s behind, and its memory limit "
        f"stopped the follower {refusal_count} times; after the load, it was {final_lag_s:.1f} s behind"
    )


run_reproduction(main)
