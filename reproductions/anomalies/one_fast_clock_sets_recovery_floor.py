"""One wall clock that is an hour ahead makes a recovered cluster refuse every new UUID key.

A cluster of release 0.2.0 ($STAMPEDE_6C2C1C5) has one server whose clock is an hour ahead, and so are its commit
times. It is upgraded, and UUID keys commit. The other two servers lose their disks, and `recover` continues from
the first. It runs on that server's machine, and the floor of UUIDs is an hour ahead.
With --control the command runs on another machine. It refuses the clocks, and is repeated after their correction.
"""

import os
import subprocess
import time

import cluster_support
from cluster_support import IS_CONTROL, Cluster, generate_uuid7, get_outcome, run_reproduction

KEY_COUNT = 20
ORDER = [{"op": "put", "table": "orders", "key": "new", "row": {}}]


def count_refusals(cluster):
    replies = (
        cluster.run_transaction(ORDER, idempotency_key=generate_uuid7()) for _ in range(KEY_COUNT)
    )
    return sum(get_outcome(reply) != "committed" for reply in replies)


def main():
    binary, cluster_support.BINARY = cluster_support.BINARY, os.environ["STAMPEDE_6C2C1C5"]
    cluster = Cluster()
    cluster.set_clock_offset(1, 3600)
    cluster.create_cluster()
    for index in range(20):
        cluster.put_row("orders", str(index), {})
    cluster_support.BINARY = binary
    for server_id in (1, 2, 3):
        cluster.kill_servers(server_id)
        cluster.start_servers(server_id)
        cluster.wait_until_ready()
    time.sleep(3)
    assert count_refusals(cluster) == 0

    cluster.destroy_servers(2, 3)
    cluster.start_servers(2, 3)
    time.sleep(3)
    arguments = ("recover", "--accept-data-loss", "--yes")
    recovery = subprocess.run(
        cluster.build_command(*arguments),
        env=cluster.build_environment(2 if IS_CONTROL else 1),
        capture_output=True,
        text=True,
    )
    cluster.set_clock_offset(1, 0)
    time.sleep(3)
    if recovery.returncode != 0:
        assert "correct the wrong clocks" in recovery.stderr, recovery.stderr
        cluster.check_command(*arguments)
    cluster.wait_until_ready()
    refused_count = count_refusals(cluster)
    return refused_count > 0, (
        f"recover exited with {recovery.returncode}, and {refused_count} of {KEY_COUNT} new UUID keys are refused"
    )


run_reproduction(main)
