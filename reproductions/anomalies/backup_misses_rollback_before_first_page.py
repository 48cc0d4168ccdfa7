"""A continuous backup loses its link and is paused right after an image, and all servers return to disk snapshots. It
continues that image with the log of the other history. With --control the servers restart from their current disks.

It needs its own network namespace.
"""

from cluster_support import Cluster, run_reproduction, wait_until
from rollback_support import (
    BACKUP_GROUP_ID,
    check_rollback,
    create_snapshots,
    export_keys,
    insert_orders,
    start_backup,
    start_relays,
)


def main():
    cluster = Cluster(partition_count=1).create_cluster()
    insert_orders(cluster, "first", 5)
    start_relays(cluster)
    # The lease of an earlier backup keeps the log. Without one, the backup needs a new image anyway.
    earlier_backup = start_backup(cluster, "earlier")
    assert wait_until(lambda: export_keys("--input", cluster.directory / "earlier"), 30, 0.2)
    earlier_backup.kill()
    create_snapshots(cluster)
    insert_orders(cluster, "undone", 20)
    backup = start_backup(cluster, "backup", group=BACKUP_GROUP_ID)
    return check_rollback(cluster, backup)


run_reproduction(main)
