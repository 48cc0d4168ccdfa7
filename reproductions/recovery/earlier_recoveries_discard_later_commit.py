"""Servers from two earlier runs of `recover --accept-data-loss` return, and a commit after the latest run is lost.

Servers 1 to 3 hold all copies. The copy of 1 is recovered onto 4 and 5, and that of 4 onto 6 and 7. Those stop, and the copy of 2
is recovered onto 8 and 9, where an order commits. Then 4, 6 and 7 return. With --control they stay down.
"""

import json
import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction, wait_until

GET = {"op": "get", "table": "orders", "key": "ada"}


def recover_servers(cluster: Cluster, server_ids: list[int]) -> None:
    """Stops all servers, and recovers the cluster on server_ids."""

    def has_three_copies() -> bool:
        status = json.loads(cluster.send_request("GET", "/v1/cluster")[1])
        partitions = [*status["partitions"], status["system_partition"]]
        return all(
            partition["state"] == "healthy" and sorted(partition["replicas"]) == server_ids
            for partition in partitions
        )

    cluster.stop_servers()
    cluster.server_ids = server_ids
    cluster.start_servers()
    cluster.wait_until_ready(path="/healthz")
    time.sleep(2)
    cluster.check_command("recover", "--accept-data-loss", "--yes")
    assert wait_until(has_three_copies, 20), f"the copies were not on {server_ids} within 20 s"


def main() -> tuple[bool, str]:
    cluster = Cluster(partition_count=1).create_cluster()
    cluster.check_command("balance", "pause")
    cluster.start_servers(*range(4, 10))
    cluster.wait_until_ready()
    time.sleep(1)
    for server_ids in ([1, 4, 5], [4, 6, 7], [2, 8, 9]):
        recover_servers(cluster, server_ids)
    cluster.commit_transaction(
        [{"op": "insert", "table": "orders", "key": "ada", "row": {"lamp": 2}}]
    )
    if not IS_CONTROL:
        cluster.server_ids += [4, 6, 7]
        cluster.start_servers(4, 6, 7)
    time.sleep(8)
    replies = {
        server_id: cluster.run_transaction([GET], server_id, timeout_ms=2000)
        for server_id in cluster.list_running_servers()
    }
    rows = {
        server_id: reply["results"][0]["row"]
        for server_id, reply in replies.items()
        if reply["status"] == "committed"
    }
    assert rows, f"no server answered the read: {replies}"
    return None in rows.values(), f"the acknowledged order, by server id: {rows}"


run_reproduction(main)
