"""A second restore of one backup, by a command whose clock is an hour behind, continues below the versions of the first.

A row's version then decreases, and a version that a client holds can be assigned again. With --control both clocks are right.
"""

import subprocess

from recovery_support import IS_CONTROL, Cluster, run_reproduction

PUT = {"op": "put", "table": "stock", "key": "lamp", "row": {"available": 5}}
GET = {"op": "get", "table": "stock", "key": "lamp"}


def main() -> tuple[bool, str]:
    cluster = Cluster().create_cluster()
    cluster.commit_transaction([PUT])
    backup_path = cluster.directory / "shop.backup"
    cluster.check_command("backup", "--output", backup_path)
    versions = []
    for clock_offset in ("+0", "+0" if IS_CONTROL else "-1h"):
        cluster.destroy_cluster()
        cluster = Cluster().create_cluster()
        command = [
            "faketime",
            "-m",
            "--exclude-monotonic",
            "-f",
            clock_offset,
            *cluster.build_command("restore", "--input", backup_path),
        ]
        subprocess.run(command, check=True, timeout=30)
        cluster.commit_transaction([PUT])
        versions.append(cluster.commit_transaction([GET])[0]["version"])
    return versions[1] <= versions[
        0
    ], f"the row's versions after the first and the second restore are {versions}"


run_reproduction(main)
