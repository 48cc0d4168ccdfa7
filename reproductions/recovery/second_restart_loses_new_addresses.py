"""After a power cut the servers resume at new addresses, also if they restart again before they have met.

With --control they start only once at the new addresses.
"""

import json
import time

from recovery_support import IS_CONTROL, Cluster, allocate_address, run_reproduction, wait_until


def main():
    cluster = Cluster(server_count=5, partition_count=16).create_cluster()
    cluster.commit_transaction(
        [{"op": "put", "table": "orders", "key": "1", "row": {"paid": True}}]
    )
    time.sleep(2)
    planner_ids = json.loads(cluster.check_command("status", "--json"))["system_partition"][
        "replicas"
    ]
    seed_ids = [server_id for server_id in cluster.server_ids if server_id not in planner_ids]
    cluster.stop_servers()
    cluster.addresses = {server_id: allocate_address() for server_id in cluster.server_ids}
    cluster.get_seeds = lambda: ",".join(cluster.addresses[server_id] for server_id in seed_ids)
    cluster.start_servers(*seed_ids)
    time.sleep(3)
    if not IS_CONTROL:
        for server_id in planner_ids:
            cluster.start_servers(server_id)
            time.sleep(0.3)
            cluster.stop_servers(server_id)
    time.sleep(4)
    cluster.start_servers(*planner_ids)
    if wait_until(lambda: all(map(cluster.check_probe, cluster.server_ids)), 25):
        return False, "the cluster resumed"
    assert cluster.list_running_servers() == cluster.server_ids
    del cluster.get_seeds
    print(cluster.check_command("recover", "--trust-disks", "--yes"))
    is_ready = wait_until(lambda: all(map(cluster.check_probe, cluster.server_ids)), 10)
    return (
        True,
        f"all servers run with their disks, but the cluster did not resume in 25 s; ready after recover --trust-disks: {is_ready}",
    )


run_reproduction(main)
