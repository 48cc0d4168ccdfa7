"""`restore` must refuse a backup that exceeds a server's disk limit. That server is the planner, and is paused.

With --control it keeps running.
"""

import re
import signal

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main():
    source = Cluster().create_cluster()
    for index in range(20):
        row = {"data": "x" * 500_000}
        source.commit_transaction([{"op": "put", "table": "items", "key": str(index), "row": row}])
    path = source.directory / "shop.backup"
    source.check_command("backup", "--output", path)
    source.destroy_cluster()
    target = Cluster(server_arguments=["--durability", "memory"])
    target.start_servers(2, 3)
    target.server_arguments += ["--disk-limit", "72MiB"]
    target.start_servers(1)
    target.check_command("init", "--partitions", target.partition_count)
    assert re.search(r"planner: on server 1\b", target.check_command("status"))
    if not IS_CONTROL:
        target.signal_servers(signal.SIGSTOP, 1)
    result = target.run_command("restore", "--input", path)
    assert result.returncode == 0 or "disk limit" in result.stderr, result.stderr
    return result.returncode == 0, (result.stdout + result.stderr).strip()


run_reproduction(main)
