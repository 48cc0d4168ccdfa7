"""A consumer that returns to a backlog of inserts in one partition deposes its primary several times.

The backlog has 4.4 million inserted rows of one key, and is within that partition's share of --max-bytes.
--control spreads the same rows over all partitions. The servers need up to 9 GB of memory in total.
"""

import itertools
import json
import subprocess
import threading
import time

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction, spawn_process

ROW_COUNT, TRANSACTION_COUNT, READ_DURATION_S, MIN_STALL_S = 2000, 2200, 40, 0.5


def main():
    server_arguments = ["--memory-limit", "3GiB", "--durability", "memory"]
    cluster = Cluster(partition_count=16, server_arguments=server_arguments).create_cluster()
    cluster.check_command("balance", "pause")
    client = stampede.Client(cluster.get_seeds(), timeout=30)
    cluster.check_command("feed", "create", "holds", "--table=holds", "--max-bytes=16GiB")

    def insert_rows(number):
        transaction, key = stampede.Transaction(), f"sale-{number}" if IS_CONTROL else "sale"
        for index in range(ROW_COUNT):
            transaction.put("holds", key, f"{number:05}{index:04}", row={})
        client.execute(transaction)

    for number in range(TRANSACTION_COUNT):
        insert_rows(number)
    print(cluster.check_command("feed", "list"), end="")

    def get_primary():
        return json.loads(cluster.check_command("locate", "sale", "--json"))["primary"]

    primaries, stalls, line_counts = [get_primary()], [], []
    command = cluster.build_command("feed", "read", "holds")
    consumer = spawn_process(command, stdout=subprocess.PIPE)

    def count_lines():
        while data := consumer.stdout.read1(1 << 20):
            line_counts.append(data.count(b"\n"))

    threading.Thread(target=count_lines, daemon=True).start()
    deadline = time.monotonic() + READ_DURATION_S
    while (start_time := time.monotonic()) < deadline and consumer.poll() is None:
        client.execute(stampede.Transaction().update("carts", "sale", add={"n": 1}))
        if (duration := time.monotonic() - start_time) >= MIN_STALL_S:
            stalls.append(duration)
            primaries.append(get_primary())
        time.sleep(0.005)
    change_count = sum(first != second for first, second in itertools.pairwise(primaries))
    return sum(line_counts) == 0 or change_count > 1, (
        f"feed read (exit code {consumer.poll()}) delivered {sum(line_counts)} of "
        f"{ROW_COUNT * TRANSACTION_COUNT} changes; the primary changed {change_count} times, and "
        f"{len(stalls)} commits took over {MIN_STALL_S} s, up to {max(stalls, default=0):.1f} s"
    )


run_reproduction(main)
