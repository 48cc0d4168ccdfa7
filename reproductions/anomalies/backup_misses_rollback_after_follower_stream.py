"""A continuous backup reads entries from a follower, because its rebuilt primary lacks them. It loses its link and is
paused, and all servers return to disk snapshots. It then continues with the log of the other history. With --control the
servers restart from their current disks.

It needs its own network namespace.
"""

import signal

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
    backup = start_backup(cluster, "backup", group=BACKUP_GROUP_ID)
    assert wait_until(lambda: export_keys("--input", cluster.directory / "backup"), 30, 0.2)
    backup.send_signal(signal.SIGSTOP)
    create_snapshots(cluster)
    insert_orders(cluster, "undone", 20)
    cluster.destroy_servers(3)
    cluster.start_servers(3)
    cluster.wait_until_ready()
    assert wait_until(
        lambda: cluster.run_command("migrate", 0, "--to", 3, "--pin").returncode == 0, 30
    )
    backup.send_signal(signal.SIGCONT)
    return check_rollback(cluster, backup)


run_reproduction(main)
