"""AV5: if one server's disk is full and stalls, the other two copies must commit.

Another program keeps the volume of server 1 full. Single writes of its device fail until that server
compacts its log. The device then stalls. The load is small updates. With --control it stalls before any compaction.
With --slow the device does not stall, but its syncs take 50 ms.
"""

import collections
import itertools
import os
import subprocess
import sys
import threading
import time

import stampede
from faulty_device import FAIL_WRITES, NORMAL, STALL_WRITES, FaultyDevices
from storage_support import (
    IS_CONTROL,
    Cluster,
    fill_file_system,
    require_condition,
    run_test,
    wait_until,
)

GROUP_COUNT, ROW_COUNT, WRITER_COUNT, PROBE_COUNT, MAX_PAUSE_S = 4, 14, 2, 24, 1


def test_compaction():
    with Cluster(3, 12) as cluster:
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=520m", "tmpfs", cluster.directory], check=True
        )
        cluster.mount_points.append(cluster.directory)
        devices = FaultyDevices(cluster, [1])
        for index in (2, 3):
            cluster.mount_tmpfs(index, 900)
        for index in cluster.indexes:
            (cluster.directory / f"server-{index}.log").symlink_to(
                cluster.get_volume(2) / f"server-{index}.log"
            )
        cluster.start_cluster()
        client, counts = (
            stampede.Client(list(map(cluster.get_address, cluster.indexes))),
            collections.Counter(),
        )
        stop_writers, stop_probes = threading.Event(), threading.Event()

        def execute_transaction(transaction):
            try:
                client.execute(transaction, timeout=1)
                counts["committed"] += 1
                return True
            except stampede.StampedeError as error:
                counts[error.code] += 1

        def put_row(*key, byte_count=8):
            return execute_transaction(
                stampede.Transaction().put(
                    "items", *key, row={"data": os.urandom(byte_count), "time": time.time()}
                )
            )

        def run_probe(index):
            while not stop_probes.wait(0.05):
                if put_row(f"probe-{index}"):
                    commit_times[index].append(time.monotonic())
            commit_times[index].append(time.monotonic())

        def run_writer():
            while not stop_writers.wait(0.002):
                put_row("probe-0")

        for index in range(PROBE_COUNT):
            require_condition(
                wait_until(lambda: put_row(f"probe-{index}"), 10), f"the load failed: {counts}"
            )
        for index in range(GROUP_COUNT * ROW_COUNT):
            require_condition(
                wait_until(
                    lambda: put_row(*map(str, divmod(index, ROW_COUNT)), byte_count=1_000_000), 10
                ),
                f"the load failed: {counts}",
            )
        time.sleep(float(os.environ.get("IDLE_S", 2)))
        scratch = cluster.directory / "backing-1" / "data" / "scratch"

        def fill_until_compaction():
            if scratch.stat().st_size == 0:
                return True
            fill_file_system(cluster.directory)
            log = cluster.read_log(1)
            is_writable = log.count("cannot write to the log") == log.count("writable again")
            devices.set_mode([1], FAIL_WRITES if is_writable else NORMAL)

        fill_file_system(cluster.directory)
        threads = [threading.Thread(target=run_writer, daemon=True) for _ in range(WRITER_COUNT)]
        [thread.start() for thread in threads]
        try:
            if IS_CONTROL:
                time.sleep(0.2)
            else:
                require_condition(
                    wait_until(fill_until_compaction, 15, 0.001), "no compaction in 15 s"
                )
            devices.set_sync_delay([1], 50) if "--slow" in sys.argv else devices.set_mode(
                [1], STALL_WRITES
            )
            stop_writers.set()
            commit_times = [[time.monotonic()] for _ in range(PROBE_COUNT)]
            probes = [
                threading.Thread(target=run_probe, args=(index,), daemon=True)
                for index in range(PROBE_COUNT)
            ]
            [thread.start() for thread in probes]
            time.sleep(float(os.environ.get("STALL_S", 5)))
            stop_probes.set()
            [thread.join() for thread in threads + probes]
        finally:
            stop_writers.set()
            devices.set_mode([1], NORMAL)
            print(cluster.read_log(1)[-700:])
        pauses_s = sorted(
            round(max(end - start for start, end in itertools.pairwise(times)), 1)
            for times in commit_times
        )
        return pauses_s[
            -1
        ] > MAX_PAUSE_S, f"longest pause of each probe: {pauses_s} s; {dict(counts)}"


def run_attempts():
    for _ in range(3):
        if (result := test_compaction())[0]:
            break
    return result


run_test(run_attempts)
