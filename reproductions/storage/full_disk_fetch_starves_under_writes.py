"""DU8: a restarted server on a full file system must rejoin while updates continue.

The cluster has 48 MB in $PARTITION_COUNT partitions, and $RATE_MB megabytes a second of updates. With --control the volume is not filled.
"""

import contextlib
import os
import random
import threading
import time

import stampede
from harness import IS_CONTROL, MIB, run_reproduction
from harness.volumes import VolumeCluster

KEY_COUNT, ROW_BYTES, WRITER_COUNT, RATE_MB, TIMEOUT_S = (
    500,
    96000,
    4,
    float(os.environ.get("RATE_MB", 250)),
    15,
)


def test_rejoin():
    cluster = VolumeCluster(3, int(os.environ.get("PARTITION_COUNT", 1)))
    for index in cluster.server_ids:
        cluster.mount_tmpfs(index, 600)
    cluster.create_cluster()
    client, pool, commits = (
        stampede.Client(cluster.get_seeds()),
        os.urandom(8 * MIB),
        [],
    )

    def put_row(index):
        offset = random.randrange(7 * MIB)
        client.execute(
            stampede.Transaction().put(
                "items", str(index), row={"data": pool[offset : offset + ROW_BYTES]}
            )
        )
        commits.append(index)

    def run_writer():
        next_time = time.monotonic()
        while True:
            with contextlib.suppress(stampede.StampedeError):
                put_row(random.randrange(KEY_COUNT))
            next_time = max(
                next_time + WRITER_COUNT * ROW_BYTES / RATE_MB / 1e6, time.monotonic() - 0.01
            )
            time.sleep(max(0, next_time - time.monotonic()))

    for index in range(KEY_COUNT):
        put_row(index)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.fill_volume(2)
    for _ in range(WRITER_COUNT):
        threading.Thread(target=run_writer, daemon=True).start()
    rejoin_times_s, end_time = [], time.monotonic() + 35
    while time.monotonic() < end_time:
        cluster.stop_servers(2)
        time.sleep(2)
        cluster.start_servers(2)
        start_time, start_count = time.monotonic(), len(commits)
        if not cluster.wait_for_all_servers(TIMEOUT_S):
            rate_mb = (len(commits) - start_count) * ROW_BYTES / TIMEOUT_S / 1e6
            print(cluster.list_events(2))
            return (
                True,
                f"server 2 has not rejoined in {TIMEOUT_S} s at {rate_mb:.0f} MB/s; earlier {rejoin_times_s=}",
            )
        rejoin_times_s.append(round(time.monotonic() - start_time, 1))
    return False, f"{rejoin_times_s=}"


run_reproduction(test_rejoin)
