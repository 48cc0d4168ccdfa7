"""A partition forgets the version clock that a lossy recovery took from another, so its versions can fall later.

1. Among four servers, server 3 is killed. `standby unfence --force` starts the version clocks.
2. Servers 1 and 2 are lost. `recover --accept-data-loss` continues from server 3, at the clock of other partitions.
3. Server 3 is killed again. The others restart, and `recover --trust-disks` runs.
4. Servers 1 and 2 are lost again, and `recover --accept-data-loss` continues from server 3.

Expected: all versions rise, because every surviving copy follows the unfence. Got: those of some partitions fall.
With --restore, steps 3 and 4 restore an 8 s old backup elsewhere, destroy that successor, and run `unfence --force`.
With --control, server 3 is killed after the unfence of step 1.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_reproduction

ARGUMENTS = ["--memory-limit", "1GiB", "--disk-limit", "200MiB", "--repair-delay-ms", 600_000]
ROWS = [{"table": "orders", "key": f"key-{index}"} for index in range(40)]


def write_rows(cluster):
    """Returns the versions of the rows."""
    writes = [{"op": "put", "row": {}, **row} for row in ROWS]
    results = cluster.commit_transaction(writes + [{"op": "get", **row} for row in ROWS])
    return [result["version"] for result in results[len(ROWS) :]]


def recover_cluster(cluster, flag, server_ids, lost_ids=()):
    cluster.stop_servers(*cluster.list_running_servers())
    if lost_ids:
        cluster.erase_disks(*lost_ids)
    cluster.start_servers(*server_ids)
    cluster.wait_until_ready(path="/healthz")
    time.sleep(1)
    cluster.check_command("recover", flag, "--yes")


def recover_twice(cluster):
    """Returns the versions that the second recovery loses."""
    time.sleep(1.1)
    recover_cluster(cluster, "--trust-disks", [1, 2, 4])
    versions = write_rows(cluster)
    recover_cluster(cluster, "--accept-data-loss", [1, 2, 3, 4], lost_ids=[1, 2])
    return versions


def reopen_after_restore(cluster):
    """Returns the versions of the destroyed successor."""
    backup_path = cluster.directory / "backup"
    cluster.check_command("backup", "--output", backup_path)
    time.sleep(8)
    successor = Cluster(partition_count=6, server_arguments=ARGUMENTS).create_cluster()
    successor.check_command("restore", "--input", backup_path)
    versions = write_rows(successor)
    successor.destroy_cluster()
    cluster.check_command("standby", "unfence", "--force")
    return versions


def main():
    cluster = Cluster(4, partition_count=6, server_arguments=ARGUMENTS).create_cluster()
    write_rows(cluster)
    time.sleep(1.1)
    if not IS_CONTROL:
        cluster.stop_servers(3)
    cluster.check_command("standby", "unfence", "--force")
    time.sleep(1.1)
    recover_cluster(cluster, "--accept-data-loss", [1, 2, 3, 4], lost_ids=[1, 2])
    cluster.wait_until_ready()
    write_rows(cluster)
    run_steps = reopen_after_restore if "--restore" in sys.argv else recover_twice
    old_versions = run_steps(cluster)
    pairs = list(zip(old_versions, write_rows(cluster), strict=True))
    fallen = [(old, new) for old, new in pairs if new <= old]
    return bool(fallen), f"{len(fallen)} of {len(pairs)} versions fell, such as {fallen[:1]}"


run_reproduction(main)
