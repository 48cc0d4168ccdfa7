"""A copy of a second group with an equal epoch and a longer log is logged as discarded, but is never replaced.

1. After a snapshot of all three disks, the cluster restarts through `recover --trust-disks`, which skips log indexes.
2. All three servers start from the snapshot instead. Neither group commits a transaction.
3. A follower restarts with its disk of step 1.

Expected: the follower replaces its copies, as its log says, or stops the partitions so that `recover` can choose.
Got: it stays "catching up" with no end, no server is ready, and `recover` finds nothing to do.
With --control, the follower restarts with its disk of step 2.
"""

import json
import shutil
import subprocess
import time

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until

ARGUMENTS = ["--memory-limit", "1GiB", "--disk-limit", "200MiB", "--repair-delay-ms", 600_000]


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def copy_disks(cluster, source_prefix, destination_prefix, server_ids=(1, 2, 3)):
    for server_id in server_ids:
        copy_directory(
            cluster.directory / f"{source_prefix}-{server_id}",
            cluster.directory / f"{destination_prefix}-{server_id}",
        )


def main():
    cluster = Cluster(partition_count=1, server_arguments=ARGUMENTS).create_cluster()
    cluster.put_row("orders", "base", {})
    time.sleep(1.1)
    cluster.stop_servers()
    copy_disks(cluster, "server", "old")
    cluster.start_servers(1, 2)
    cluster.wait_until_ready(path="/healthz")
    time.sleep(0.5)
    cluster.check_command("recover", "--trust-disks", "--yes")
    cluster.start_servers(3)
    cluster.wait_until_ready()
    time.sleep(1)
    cluster.stop_servers()
    copy_disks(cluster, "server", "rival")
    copy_disks(cluster, "old", "server")
    cluster.start_servers()
    cluster.wait_until_ready()
    # A failover would raise the epoch above that of the rival copies.
    status = json.loads(cluster.check_command("status", "--json"))
    primaries = {status["partitions"][0]["primary"], status["system_partition"]["primary"]}
    follower_id = max(set(cluster.server_ids) - primaries)
    cluster.stop_servers(follower_id)
    if not IS_CONTROL:
        copy_disks(cluster, "rival", "server", [follower_id])
    cluster.start_servers(follower_id)
    is_ready = wait_until(lambda: cluster.check_probe(follower_id), 20)
    log_text = cluster.read_log(follower_id)
    stop_count = log_text.count("stopping the partition")
    return not is_ready and stop_count < 2, (
        f"server {follower_id} became ready within 20 s: {is_ready}; it stopped {stop_count} of 2 "
        f"partitions, and logged {log_text.count('discarding the copy')} discarded copies"
    )


run_reproduction(main)
