"""If another program uses up the inodes of the file system, the log's reserve does not keep the servers committing.

With --control, the other program uses up the blocks instead.
"""

import contextlib
import itertools
import os
import random
import subprocess
import time

import stampede
from storage_support import IS_CONTROL, Cluster, fill_file_system, require_condition, run_test

ROW_COUNT, ROW_BYTES, DURATION_S = 100, 50_000, 30


def exhaust_inodes(directory):
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (directory / f"other-program-{index}").touch()
    require_condition(os.statvfs(directory).f_favail == 0, f"{directory} has free inodes")


def write_row(client, index):
    transaction = stampede.Transaction()
    transaction.put("rows", f"key-{index}", row={"bytes": os.urandom(ROW_BYTES)})
    client.execute(transaction)


def check_commits():
    with Cluster(3, 8, memory_limit="700MiB", disk_timeout_ms=5000) as cluster:
        for index in cluster.indexes:
            subprocess.run(
                [
                    "mount",
                    "-t",
                    "tmpfs",
                    "-o",
                    "size=1000m,nr_inodes=200",
                    "tmpfs",
                    cluster.get_volume(index),
                ],
                check=True,
            )
            cluster.mount_points.append(cluster.get_volume(index))
        cluster.start_cluster()
        client = stampede.Client(",".join(map(cluster.get_address, cluster.indexes)), timeout=1)
        for index in range(ROW_COUNT):
            write_row(client, index)
        time.sleep(2)
        for index in cluster.indexes:
            (fill_file_system if IS_CONTROL else exhaust_inodes)(cluster.get_volume(index))
        start_time = last_commit_time = time.monotonic()
        commit_count = 0
        while time.monotonic() - start_time < DURATION_S:
            try:
                write_row(client, random.randrange(ROW_COUNT))
                commit_count, last_commit_time = commit_count + 1, time.monotonic()
            except stampede.StampedeError:
                time.sleep(0.05)
        outage_s = time.monotonic() - last_commit_time
        exit_codes = [cluster.processes[index].poll() for index in cluster.indexes]
        errors = [line for line in cluster.read_log(1).splitlines() if line.startswith("error")]
        return outage_s > 5 or any(exit_codes), (
            f"{commit_count} updates committed, none in the last {outage_s:.1f} s of {DURATION_S} s; exit codes {exit_codes} {errors}"
        )


run_test(check_commits)
