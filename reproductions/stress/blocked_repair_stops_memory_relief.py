"""Added servers must take copies from the full servers of their zones, also while another zone lacks a server."""

import os
import time

import stampede
from recovery_support import IS_CONTROL, run_reproduction, wait_until
from stress_support import ConfigurableCluster

ZONES = {1: "a", 2: "b", 3: "c", 4: "a", 5: "b", 6: "c"}
LOST_SERVER_ID, ADDED_SERVER_IDS, RELIEF_TIMEOUT_S = 1, [5, 6], 45


def try_insert(client, key, row_bytes):
    """Returns False if the insert fails with out_of_memory."""
    transaction = stampede.Transaction()
    transaction.put("orders", key, row={"body": os.urandom(row_bytes)})
    try:
        client.execute(transaction, timeout=1)
    except stampede.StampedeError as error:
        return error.code != "out_of_memory"
    return True


def list_full_servers(cluster):
    return [
        server["id"] for server in cluster.get_status()["servers"] if server["is_out_of_memory"]
    ]


def main():
    cluster = ConfigurableCluster(
        4,
        64,
        server_arguments=[
            "--memory-limit",
            "1GiB",
            "--disk-limit",
            "300MiB",
            "--repair-delay-ms",
            "2000",
        ],
        arguments_by_server={server_id: ["--zone", zone] for server_id, zone in ZONES.items()},
    ).create_cluster()
    with stampede.Client(cluster.get_seeds()) as client:
        is_full = any(not try_insert(client, f"order-{index}", 20_000) for index in range(20_000))
        assert is_full and wait_until(lambda: list_full_servers(cluster), 10), (
            "no server reached its limit"
        )
        if not IS_CONTROL:
            cluster.stop_servers(LOST_SERVER_ID)
        time.sleep(8)
        cluster.start_servers(*ADDED_SERVER_IDS)
        wait_until(lambda: not list_full_servers(cluster), RELIEF_TIMEOUT_S)
        time.sleep(2)
        refused_count = sum(not try_insert(client, f"new-{index}", 100) for index in range(10))
    print(cluster.run_command("status").stdout)
    servers = cluster.get_status()["servers"]
    copy_counts = [
        server["replica_count"] for server in servers if server["id"] in ADDED_SERVER_IDS
    ]
    assert len(copy_counts) == len(ADDED_SERVER_IDS), "the added servers did not join"
    return refused_count > 0, (
        f"the added servers hold {copy_counts} copies, the full servers are {list_full_servers(cluster)}, "
        f"and {refused_count} of 10 inserts failed with out_of_memory"
    )


run_reproduction(main)
