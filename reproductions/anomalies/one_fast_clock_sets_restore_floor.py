"""One wall clock that is an hour ahead makes a restored cluster refuse every new UUID key for an hour.

1. A cluster of release 0.2.0 ($STAMPEDE_6C2C1C5) has one server whose clock is an hour ahead, and so are its commit times.
2. Back it up, and create a replacement on the same machines, so one of its three clocks is an hour ahead too.
3. Run `restore` on that machine, correct that clock, and send a transaction under a new UUID.

With --control the command runs on another machine. It refuses the clocks, and is repeated after their correction.
"""

import os
import subprocess
import time

import cluster_support
from cluster_support import IS_CONTROL, Cluster, generate_uuid7, get_outcome, run_reproduction

CLOCK_OFFSET_S = int(os.environ.get("CLOCK_OFFSET_S", 3600))
ORDER = [{"op": "put", "table": "orders", "key": "new", "row": {}}]


def main():
    binary, cluster_support.BINARY = cluster_support.BINARY, os.environ["STAMPEDE_6C2C1C5"]
    source = Cluster()
    source.set_clock_offset(3, CLOCK_OFFSET_S)
    source.create_cluster()
    source.put_row("orders", "old", {})
    path = source.directory / "backup"
    source.check_command("backup", "--output", path)
    source.kill_servers()

    cluster_support.BINARY = binary
    target = Cluster()
    target.set_clock_offset(3, CLOCK_OFFSET_S)
    target.create_cluster()
    restore = subprocess.run(
        target.build_command("restore", "--input", path),
        env=target.build_environment(1 if IS_CONTROL else 3),
        capture_output=True,
        text=True,
    )
    print(restore.stdout, restore.stderr)
    target.set_clock_offset(3, 0)
    time.sleep(3)
    if restore.returncode != 0:
        assert "correct the wrong clocks" in restore.stderr, restore.stderr
        target.check_command("restore", "--input", path)
    replies = [target.run_transaction(ORDER, idempotency_key=generate_uuid7()) for _ in range(20)]
    print(replies[0])
    refused_count = sum(get_outcome(reply) != "committed" for reply in replies)
    return refused_count > 0, (
        f"restore exited with {restore.returncode}, and {refused_count} of {len(replies)} new UUID keys are refused"
    )


run_reproduction(main)
