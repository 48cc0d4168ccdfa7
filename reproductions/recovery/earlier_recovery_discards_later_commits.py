"""Commits after the later of two `recover --accept-data-loss` survive the return of one server of the earlier one.

Each side is recovered once, and the earlier one has no quorum. With --control the returning server has an empty disk.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction

PARTITION_COUNT = 16


def main():
    cluster = Cluster(server_count=4, partition_count=PARTITION_COUNT).create_cluster()
    keys = [cluster.find_key(partition) for partition in range(PARTITION_COUNT)]
    for name, server_ids in (("earlier", (1, 2)), ("later", (3, 4))):
        time.sleep(1.5)
        cluster.stop_servers(*cluster.list_running_servers())
        cluster.start_servers(*server_ids)
        time.sleep(2)
        cluster.check_command("recover", "--accept-data-loss", "--yes")
        for key in keys:
            cluster.commit_transaction(
                [{"op": "put", "table": "orders", "key": key, "row": {"recovery": name}}],
                key_scope=key,
            )
    if IS_CONTROL:
        cluster.erase_disks(1)
    cluster.start_servers(1)
    time.sleep(6)
    print(cluster.check_command("recover", "--accept-data-loss", "--yes"))
    lost_count = sum(
        cluster.read_row("orders", key, server_id=3)["recovery"] != "later" for key in keys
    )
    return (
        lost_count > 0,
        f"{lost_count} of {PARTITION_COUNT} partitions lost the commit that followed the later recovery",
    )


run_reproduction(main)
