"""While the reader of `backup --output -` pauses, the command buffers 1 MiB for each of the 4,096 partitions.

The cluster holds 256 MiB of rows, and its largest partition 64 MiB. A client overwrites existing rows during the
backup. With --control no client writes.
"""

import asyncio
import subprocess
import time

import stampede
from recovery_support import (
    IS_CONTROL,
    MIB,
    Cluster,
    read_memory_mib,
    run_reproduction,
    spawn_process,
)

MAX_MEMORY_MIB = 3 * 1024
ROW_COUNT, ROW_BYTES = 12288, 16 << 10
MAX_WRITTEN_MIB, MAX_LOAD_S = 4500, 75


async def overwrite_rows(cluster):
    row, indexes = {"image": bytes(ROW_BYTES)}, iter(range(ROW_COUNT))

    async def run_writer(client):
        for index in indexes:
            transaction = stampede.Transaction()
            transaction.put("carts", f"cart-{index}", row=row)
            await client.execute(transaction, until_settled=True)

    async with stampede.AsyncClient(cluster.get_seeds()) as client:
        await asyncio.wait_for(asyncio.gather(*(run_writer(client) for _ in range(32))), 30)


def main():
    cluster = Cluster(
        partition_count=4096, server_arguments=["--durability", "memory"]
    ).create_cluster()
    for index in range(128):
        cluster.commit_transaction(
            [
                {
                    "op": "put",
                    "table": "catalog",
                    "key": "spring",
                    "sort_key": str(index),
                    "row": {"page": "p" * (MIB // 2)},
                }
            ]
        )
    asyncio.run(overwrite_rows(cluster))
    backup = spawn_process(cluster.build_command("backup", "--output", "-"), stdout=subprocess.PIPE)
    backup.stdout.read(MIB)
    time.sleep(2)
    written_mib, start_time = 0, time.monotonic()
    while (
        not IS_CONTROL
        and written_mib < MAX_WRITTEN_MIB
        and time.monotonic() - start_time < MAX_LOAD_S
    ):
        asyncio.run(overwrite_rows(cluster))
        written_mib += ROW_COUNT * ROW_BYTES // MIB
        if read_memory_mib(backup.pid) > MAX_MEMORY_MIB * 1.15:
            break
    peak_mib = read_memory_mib(backup.pid, "VmHWM")
    return (
        peak_mib > MAX_MEMORY_MIB,
        f"after {written_mib} MiB of writes the backup command holds {peak_mib} MiB, documented maximum {MAX_MEMORY_MIB} MiB",
    )


run_reproduction(main)
