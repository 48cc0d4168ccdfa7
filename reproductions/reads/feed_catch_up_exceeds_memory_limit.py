"""A consumer that reads a backlog within --max-bytes takes each server over 512 MiB above its --memory-limit.

The backlog holds one change of each of 7 million small rows. --control does not read the feed.
The servers need about 5.5 GB of memory in total.
"""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction, spawn_process

LIMIT_MIB, ALLOWANCE_MIB, FILL_FRACTION = 1024, 512, 0.93
SORT_KEYS = [f"{index:04}" for index in range(2000)]
BATCH_KEY_COUNT, MAX_KEY_COUNT, READ_TIMEOUT_S = 40, 5000, 40


def write_rows(client, key_index):
    transaction = stampede.Transaction()
    for sort_key in SORT_KEYS:
        transaction.put("t", f"k{key_index}", sort_key, row={})
    client.execute(transaction)


def main():
    server_arguments = ["--memory-limit", f"{LIMIT_MIB}MiB", "--durability", "memory"]
    cluster = Cluster(partition_count=48, server_arguments=server_arguments).create_cluster()
    cluster.check_command("feed", "create", "audit", "--table", "t")

    def read_peak_mib():
        return max(cluster.read_memory_mib(server_id, "VmHWM") for server_id in cluster.server_ids)

    key_count = 0
    with stampede.Client(cluster.get_seeds(), timeout=30) as client, ThreadPoolExecutor(4) as pool:
        while read_peak_mib() < FILL_FRACTION * LIMIT_MIB and key_count < MAX_KEY_COUNT:
            key_indexes = range(key_count, key_count + BATCH_KEY_COUNT)
            list(pool.map(lambda key_index: write_rows(client, key_index), key_indexes))
            key_count += BATCH_KEY_COUNT
    loaded_mib = read_peak_mib()
    print(cluster.check_command("feed", "list"), end="")
    if IS_CONTROL:
        time.sleep(10)
    else:
        command = cluster.build_command("feed", "read", "audit")
        consumer = spawn_process(command, stdout=subprocess.DEVNULL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            assert consumer.wait(READ_TIMEOUT_S) == 0, "feed read failed"
    peak_mib = read_peak_mib()
    return peak_mib > LIMIT_MIB + ALLOWANCE_MIB, (
        f"with {key_count * len(SORT_KEYS)} queued changes, the peak memory of a server rose from "
        f"{loaded_mib} to {peak_mib} MiB; the promised bound is {LIMIT_MIB + ALLOWANCE_MIB} MiB"
    )


run_reproduction(main)
