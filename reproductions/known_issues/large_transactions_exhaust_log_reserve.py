"""DU8: on file systems that another program has filled once, transactions that log 14 MB cause write errors or leave a copy behind.

With --control each transaction logs 1 MB. Run it in its own mount namespace.
"""

import asyncio
import collections
import contextlib
import os
import subprocess
import time

import stampede
from harness import IS_CONTROL, MIB, Cluster, run_reproduction, wait_until

ROW_COUNT = 1 if IS_CONTROL else int(os.environ.get("ROW_COUNT", 14))
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 200))
KEY_COUNT = 56 // ROW_COUNT


async def run_load():
    cluster, counts = Cluster(3, 16), collections.Counter()
    directories = list(map(cluster.get_data_directory, cluster.server_ids))
    for directory in directories:
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=487m", "tmpfs", directory], check=True)
    client = stampede.AsyncClient(cluster.create_cluster().get_seeds(), timeout=5)
    for index in range(KEY_COUNT * ROW_COUNT):
        transaction = stampede.Transaction()
        transaction.put(
            "items",
            *map(str, divmod(index, ROW_COUNT)),
            row={"data": os.urandom(1000000), "time": time.time()},
        )
        await client.execute(transaction)
    await asyncio.sleep(2)
    for directory in directories:
        with contextlib.suppress(OSError), open(directory / "filler", "ab", buffering=0) as filler:
            while True:
                filler.write(bytes(MIB))

    async def run_writer(writer_index):
        while time.monotonic() < end_time:
            transaction = stampede.Transaction()
            for index in range(ROW_COUNT):
                transaction.update(
                    "items", str(writer_index % KEY_COUNT), str(index), set={"time": time.time()}
                )
            try:
                await client.execute(transaction)
                counts["committed"] += 1
            except stampede.StampedeError as error:
                counts[error.code] += 1
                await asyncio.sleep(0.05)

    end_time = time.monotonic() + 25
    await asyncio.gather(*map(run_writer, range(WRITER_COUNT)))
    end_time = time.monotonic()
    is_ready = wait_until(lambda: all(map(cluster.check_probe, cluster.server_ids)), 25)
    error_counts = [
        cluster.read_log(index).count("cannot write to the log") for index in cluster.server_ids
    ]
    return (
        any(error_counts) or not is_ready,
        f"write errors {error_counts}; is_ready={is_ready} after {time.monotonic() - end_time:.1f} s; {dict(counts)}",
    )


run_reproduction(lambda: asyncio.run(run_load()))
