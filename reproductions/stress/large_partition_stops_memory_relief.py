"""Servers that reach their limit through one large partition must give copies to the servers that have room."""

import os
import time

import stampede
from recovery_support import IS_CONTROL, run_reproduction, wait_until
from stress_support import ConfigurableCluster

SERVER_COUNT, PARTITION_COUNT, RELIEF_TIMEOUT_S = 6, 256, 60
# The limit allows about 64 MB of data. The small rows put about 30 MB on each server.
DISK_LIMIT, SMALL_ROW_COUNT, SMALL_ROW_BYTES = "300MiB", 28_000, 2000
ADDED_ROW_COUNT, ADDED_ROW_BYTES = 2000, 20_000


def try_put(client, rows, row_bytes):
    """Returns whether the (key, sort_key) pairs in rows were written, or False after out_of_memory."""
    transaction = stampede.Transaction()
    for key, sort_key in rows:
        transaction.put("orders", key, sort_key, row={"body": os.urandom(row_bytes)})
    try:
        client.execute(transaction, timeout=2)
    except stampede.StampedeError as error:
        assert error.code == "out_of_memory", error
        return False
    return True


def list_full_servers(cluster):
    return [
        server["id"] for server in cluster.get_status()["servers"] if server["is_out_of_memory"]
    ]


def choose_growing_keys(cluster):
    """Returns one key. The control has 16 keys in different partitions on the same three servers."""
    partitions = cluster.get_status()["partitions"]
    replicas = set(partitions[0]["replicas"])
    partition_ids = [
        partition["id"] for partition in partitions if set(partition["replicas"]) == replicas
    ]
    return [
        cluster.find_key(partition_id, "seller")
        for partition_id in partition_ids[: 16 if IS_CONTROL else 1]
    ]


def main():
    cluster = ConfigurableCluster(
        SERVER_COUNT,
        PARTITION_COUNT,
        server_arguments=["--memory-limit", "1GiB", "--disk-limit", DISK_LIMIT],
    ).create_cluster()
    with stampede.Client(cluster.get_seeds()) as client:
        for first_index in range(0, SMALL_ROW_COUNT, 100):
            rows = [(f"shopper-{index}", "") for index in range(first_index, first_index + 100)]
            assert try_put(client, rows, SMALL_ROW_BYTES), "the small rows do not fit"
        keys, added_count = choose_growing_keys(cluster), 0
        deadline = time.monotonic() + RELIEF_TIMEOUT_S
        while added_count < ADDED_ROW_COUNT and time.monotonic() < deadline:
            added_count += try_put(
                client, [(keys[added_count % len(keys)], str(added_count))], ADDED_ROW_BYTES
            )
        wait_until(lambda: not list_full_servers(cluster), deadline + 5 - time.monotonic())
        refused_count = sum(not try_put(client, [(f"new-{index}", "")], 100) for index in range(10))
    print(cluster.run_command("status").stdout)
    status = cluster.get_status()
    data_mib = {server["id"]: server["byte_count"] >> 20 for server in status["servers"]}
    full_ids = list_full_servers(cluster)
    return bool(full_ids), (
        f"{added_count} of {ADDED_ROW_COUNT} rows fitted; the full servers are {full_ids}, the data in MiB is "
        f"{data_mib}, {len(status['migrations'])} copies move, and {refused_count} of 10 small inserts failed"
    )


run_reproduction(main)
