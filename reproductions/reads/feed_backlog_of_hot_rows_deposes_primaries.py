"""A consumer that returns to a backlog of additions to hot rows gets nothing, and keeps deposing the primary.

The backlog has 6 million additions to 50 stock rows of one partition, and is within that partition's share of
--max-bytes. --control queues as many changes, but with `set` in place of `add`.
"""

import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction, spawn_process

ROW_COUNT, TRANSACTION_COUNT, READ_DURATION_S, MIN_STALL_S = 50, 120_000, 40, 0.5


def main():
    server_arguments = ["--memory-limit", "3GiB", "--durability", "memory"]
    cluster = Cluster(partition_count=16, server_arguments=server_arguments).create_cluster()
    cluster.check_command("balance", "pause")
    client = stampede.Client(cluster.get_seeds(), timeout=30)
    sale = stampede.Transaction()
    for sort_key in map(str, range(ROW_COUNT)):
        sale.update("stock", "sale", sort_key, **{"set" if IS_CONTROL else "add": {"sold": 1}})
    client.execute(sale)
    cluster.check_command("feed", "create", "stock", "--table=stock", "--max-bytes=16GiB")

    def run_sales(count):
        for _ in range(count):
            client.execute(sale)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_sales, [TRANSACTION_COUNT // 8] * 8))
    print(cluster.check_command("feed", "list"), end="")

    def get_primary():
        return json.loads(cluster.check_command("locate", "sale", "--json"))["primary"]

    primaries, stalls, line_counts = [get_primary()], [], []
    command = cluster.build_command("feed", "read", "stock")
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
