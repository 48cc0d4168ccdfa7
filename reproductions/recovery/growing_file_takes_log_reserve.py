"""DU8: another program fills the file system and keeps appending. The log gives up its reserve, and the cluster stops.

With --control that program stops once the file system is full. Run it in its own mount namespace.
"""

import asyncio
import collections
import os
import random
import subprocess
import threading
import time

import stampede
from recovery_support import IS_CONTROL, MIB, Cluster, run_reproduction, wait_until

ROW_COUNT, CRASH_COUNT = int(os.environ.get("ROW_COUNT", 1)), int(os.environ.get("CRASH_COUNT", 40))
KEY_COUNT = 42 // ROW_COUNT


def fill_volumes(cluster):
    for server_id in cluster.server_ids:
        try:
            with open(
                cluster.get_data_directory(server_id) / "filler", "ab", buffering=0
            ) as filler:
                while True:
                    filler.write(bytes(MIB))
        except OSError:
            pass


def list_log_sizes_mib(cluster):
    output = [
        subprocess.run(
            f"du -cm {cluster.get_data_directory(index)}/wal-*",
            shell=True,
            capture_output=True,
            text=True,
        ).stdout
        for index in cluster.server_ids
    ]
    return [int(text.split()[-2]) for text in output]


async def run_load():
    cluster, counts = (
        Cluster(3, 16, server_arguments=["--disk-timeout-ms", 10000]),
        collections.Counter(),
    )
    for directory in map(cluster.get_data_directory, cluster.server_ids):
        directory.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=450m", "tmpfs", directory], check=True)
    client = stampede.AsyncClient(cluster.create_cluster().get_seeds(), timeout=2)

    async def put_rows(key_index):
        transaction = stampede.Transaction()
        for index in range(ROW_COUNT):
            transaction.put("items", str(key_index), str(index), row={"data": os.urandom(1000000)})
        await client.execute(transaction)

    async def run_writer(key_index):
        while time.time() < end_time:
            try:
                await put_rows(key_index)
                counts["committed"] += 1
            except stampede.StampedeError as error:
                counts[error.code] += 1
                await asyncio.sleep(0.05)

    def append_continuously():
        while time.time() < end_time + 20 and not IS_CONTROL:
            time.sleep(0.1)
            fill_volumes(cluster)

    def monitor_servers():
        for _ in range(CRASH_COUNT):
            cluster.stop_servers()
            cluster.start_servers()
            time.sleep(random.uniform(0.1, 0.5))
        while time.time() < end_time:
            print(
                "log MiB",
                list_log_sizes_mib(cluster),
                "running",
                cluster.list_running_servers(),
                dict(counts),
            )
            time.sleep(5)

    for key_index in range(KEY_COUNT):
        await put_rows(key_index)
    await asyncio.sleep(2)
    fill_volumes(cluster)
    end_time = time.time() + 35
    threading.Thread(target=append_continuously, daemon=True).start()
    await asyncio.gather(asyncio.to_thread(monitor_servers), *map(run_writer, range(KEY_COUNT)))
    running = cluster.list_running_servers()
    print(
        "write errors",
        [cluster.read_log(index).count("cannot write to the log") for index in cluster.server_ids],
        [cluster.read_log(index)[-200:] for index in cluster.server_ids if index not in running],
    )
    cluster.stop_servers()
    cluster.start_servers()
    is_ready = wait_until(lambda: all(map(cluster.check_probe, cluster.server_ids)), 12)
    return not is_ready or len(
        running
    ) < 3, f"running={running}; after a restart is_ready={is_ready}"


run_reproduction(lambda: asyncio.run(run_load()))
