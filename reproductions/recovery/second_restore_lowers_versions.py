"""Versions after a restore are above those of an earlier restore of the same backup. All clocks are correct.

The first restored cluster runs `recover --trust-disks` once. With --control it does not.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def write_and_read_version(cluster):
    row_key = {"table": "stock", "key": "lamp"}
    cluster.commit_transaction([{"op": "update", **row_key, "add": {"available": 1}}])
    return cluster.commit_transaction([{"op": "get", **row_key}])[0]["version"]


def main():
    source = Cluster().create_cluster()
    write_and_read_version(source)
    path = source.directory / "shop.backup"
    source.check_command("backup", "--output", path)
    source.destroy_cluster()
    versions = []
    for has_recovery in (not IS_CONTROL, False):
        target = Cluster().create_cluster()
        target.check_command("restore", "--input", path)
        if has_recovery:
            target.stop_servers()
            target.start_servers(1, 2)
            time.sleep(2)
            target.check_command("recover", "--trust-disks", "--yes")
        versions.append(write_and_read_version(target))
        target.destroy_cluster()
    return versions[1] <= versions[
        0
    ], f"versions {versions}, difference {versions[1] - versions[0]}"


run_reproduction(main)
