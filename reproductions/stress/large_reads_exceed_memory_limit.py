"""A server at its memory limit must stay within 512 MiB above it while many clients read scan pages."""

import collections
import os
import random
import threading
import time

import stampede
from recovery_support import IS_CONTROL, run_reproduction
from stress_support import ConfigurableCluster

LIMIT_MIB, ALLOWANCE_MIB = 1024, 512
WORKER_COUNT = 1 if IS_CONTROL else 32
CLIENT_COUNT, REQUESTS_PER_CLIENT, DURATION_S = 300, 3, 15
ROW_BYTES, ROWS_PER_KEY = 100_000, 42


def fill_cluster(cluster):
    """Writes keys of about 4 MiB, which is one scan page, until one is refused. Returns their number."""
    with stampede.Client(cluster.get_seeds()) as client:
        for key_count in range(1000):
            for first_index in range(0, ROWS_PER_KEY, 6):
                transaction = stampede.Transaction()
                for index in range(first_index, first_index + 6):
                    row = {"body": os.urandom(ROW_BYTES)}
                    transaction.put("documents", f"key-{key_count}", str(index), row=row)
                try:
                    client.execute(transaction, timeout=3)
                except stampede.StampedeError as error:
                    assert error.code == "out_of_memory", error
                    return key_count
    raise RuntimeError("the cluster never reached its memory limit")


def scan_keys(client, keys, deadline, outcomes):
    while time.monotonic() < deadline:
        try:
            client.scan("documents", random.choice(keys))
            outcomes["ok"] += 1
        except stampede.StampedeError as error:
            outcomes[error.code] += 1


def main():
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:-1])
    cluster = ConfigurableCluster(
        3,
        256,
        worker_count=WORKER_COUNT,
        server_arguments=["--memory-limit", f"{LIMIT_MIB}MiB", "--durability", "memory"],
    ).create_cluster()
    # The clients get their own CPU, so that their threads do not delay the servers.
    os.sched_setaffinity(0, cpus[-1:])
    key_count = fill_cluster(cluster)
    cluster.check_command("balance", "pause")
    partitions = cluster.get_status()["partitions"]
    keys = [f"key-{index}" for index in range(key_count)]
    keys = [key for key in keys if partitions[cluster.locate_key(key)]["primary"] == 1]
    assert keys, "server 1 is the primary of no key"
    clients = [stampede.Client(cluster.get_seeds()) for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.get("documents", "absent")
    initial_mib = [cluster.read_memory_mib(server_id, "VmHWM") for server_id in cluster.server_ids]
    outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_S
    threads = [
        threading.Thread(target=scan_keys, args=(client, keys, deadline, outcomes))
        for client in clients * REQUESTS_PER_CLIENT
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    peak_mib = [cluster.read_memory_mib(server_id, "VmHWM") for server_id in cluster.server_ids]
    print(
        f"{key_count} keys; outcomes: {dict(outcomes)}; peaks before the scans: {initial_mib} MiB"
    )
    assert outcomes["ok"] > 0, "no scan has succeeded"
    assert len(cluster.list_running_servers()) == 3, "a server has exited"
    return max(peak_mib) > LIMIT_MIB + ALLOWANCE_MIB, (
        f"with --workers {WORKER_COUNT} and a limit of {LIMIT_MIB} MiB, the peaks were {peak_mib} MiB; "
        f"{LIMIT_MIB + ALLOWANCE_MIB} MiB are allowed"
    )


run_reproduction(main)
