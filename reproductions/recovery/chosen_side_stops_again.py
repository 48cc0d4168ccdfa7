"""After the manual's steps for keeping the earlier of two conflicting recoveries, the other side's servers can rejoin.

With --control the default side is kept, with all servers running.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction

PARTITION_COUNT = 8


def main():
    cluster = Cluster(server_count=4, partition_count=PARTITION_COUNT).create_cluster()
    keys = [cluster.find_key(partition) for partition in range(PARTITION_COUNT)]

    def create_put(key, name):
        return [{"op": "put", "table": "orders", "key": key, "row": {"recovery": name}}]

    def count_unavailable_partitions():
        replies = [
            cluster.run_transaction(
                [{"op": "get", "table": "orders", "key": key}], server_id=1, timeout_ms=700
            )
            for key in keys
        ]
        return sum(reply["status"] != "committed" for reply in replies)

    for name, server_ids in (("earlier", (1, 2)), ("later", (3, 4))):
        time.sleep(1.5)
        cluster.stop_servers(*cluster.list_running_servers())
        cluster.start_servers(*server_ids)
        time.sleep(2)
        cluster.check_command("recover", "--accept-data-loss", "--yes")
        for key in keys:
            cluster.commit_transaction(create_put(key, name), key_scope=key)
    cluster.start_servers(1, 2)
    time.sleep(5)
    print(cluster.run_command("recover").stdout)
    if not IS_CONTROL:
        cluster.stop_servers(3, 4)
        time.sleep(1)
    print(cluster.check_command("recover", "--accept-data-loss", "--yes"))
    print([cluster.read_row("orders", key, server_id=1)["recovery"] for key in keys])
    if IS_CONTROL:
        time.sleep(3)
    else:
        cluster.start_servers(3, 4)
    time.sleep(8)
    count = count_unavailable_partitions()
    print(cluster.run_command("recover").stdout)
    return (
        count > 0,
        f"{count} of {PARTITION_COUNT} partitions are unavailable after the operator resolved the conflict",
    )


run_reproduction(main)
