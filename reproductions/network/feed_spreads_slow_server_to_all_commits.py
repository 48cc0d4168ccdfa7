"""With a feed, one slow server delays the commits of partitions that have no copy on it.

1. Start five servers, and create a feed of the table `orders`.
2. Add DELAY_MS to the links of one server.
3. Clients commit transactions over a partition on that server and one elsewhere.
4. Another writes a table without a feed, only in the partition elsewhere, and measures its latency.

With --control there is no feed.
"""

import os
import random
import statistics
import threading
import time

import stampede
from harness import IS_CONTROL, run_reproduction
from harness.network import RoutedCluster

DELAY_MS, DURATION_S, CHECKOUT_CLIENT_COUNT = int(os.environ.get("DELAY_MS", 40)), 8, 32


def main():
    cluster = RoutedCluster(5, 10).create_cluster()
    cluster.check_command("balance", "pause")
    partitions = cluster.list_partitions()
    slow_node = partitions[0]["primary"]
    healthy = next(item for item in partitions[1:] if slow_node not in item["replicas"])
    slow_key, healthy_key = cluster.find_key(partitions[0]["id"]), cluster.find_key(healthy["id"])
    if not IS_CONTROL:
        cluster.check_command("feed", "create", "orders", "--table", "orders")
    for step in range(1, 11):
        for node in cluster.server_ids:
            cluster.set_delay(slow_node, node, DELAY_MS * step / 10)
            cluster.set_delay(node, slow_node, DELAY_MS * step / 10)
        time.sleep(0.1)
    deadline, latencies = time.monotonic() + DURATION_S, []

    def run_checkouts():
        with stampede.Client(cluster.get_seeds()) as client:
            while time.monotonic() < deadline:
                checkout = stampede.Transaction().put("orders", slow_key, os.urandom(8), row={})
                checkout.update("stock", healthy_key, add={"available": -1})
                client.execute(checkout, until_settled=True)
                time.sleep(random.random() / 2)

    threads = [threading.Thread(target=run_checkouts) for _ in range(CHECKOUT_CLIENT_COUNT)]
    for thread in threads:
        thread.start()
        time.sleep(0.03)
    with stampede.Client(cluster.get_seeds()) as client:
        while (start_time := time.monotonic()) < deadline:
            client.execute(stampede.Transaction().put("carts", healthy_key, row={}))
            latencies.append((time.monotonic() - start_time) * 1000)
    for thread in threads:
        thread.join()
    mean_ms = statistics.mean(latencies)
    primary_node = cluster.list_partitions()[0]["primary"]
    return mean_ms > DELAY_MS / 2, (
        f"{len(latencies)} commits beside the slow server, {mean_ms=:.1f}, max_ms={max(latencies):.0f}; "
        f"{slow_node=}, {primary_node=}"
    )


run_reproduction(main)
