"""The time server of the cluster and of the continuous backup is 30 days ahead, and the backup restarts.
It deletes chains that are seconds old, although its retention is 7 days. With --control the backup does not restart.
"""

import time
from datetime import UTC, datetime

from cluster_support import (
    IS_CONTROL,
    Cluster,
    run_program,
    run_reproduction,
    spawn_process,
    wait_until,
)


def main():
    cluster = Cluster(partition_count=2)

    def set_clock_offsets(offset_s):
        for server_id in cluster.server_ids:
            cluster.set_clock_offset(server_id, offset_s)

    set_clock_offsets(0)
    cluster.create_cluster()
    output, log_path = cluster.directory / "backup", cluster.directory / "backup.log"

    def start_backup():
        command = cluster.build_command(
            "backup", "--follow", "--output", output, "--base-interval", "3s"
        )
        with open(log_path, "a") as log_file:
            return spawn_process(command, stderr=log_file, env=cluster.build_environment(3))

    def is_restorable(as_of, *arguments):
        command = ["export", "--input", output, "--as-of", as_of, *arguments]
        return run_program(*command).returncode == 0

    def wait_for_chains(chain_count):
        has_chains = wait_until(
            lambda: log_path.read_text().count("is complete") >= chain_count, 30
        )
        assert has_chains, log_path.read_text()

    backup = start_backup()
    wait_for_chains(1)
    cluster.put_row("orders", "first", {})
    as_of = datetime.now(UTC).isoformat()
    assert wait_until(lambda: is_restorable(as_of), 30, 0.3), log_path.read_text()
    # The last chain that began before the step is kept, so it must not be the only one with as_of.
    wait_for_chains(log_path.read_text().count("is complete") + 2)
    set_clock_offsets(30 * 86400)
    future = datetime.fromtimestamp(time.time() + 29 * 86400, UTC).isoformat()
    assert wait_until(lambda: is_restorable(future, "--commit-time"), 30, 0.3), log_path.read_text()
    wait_for_chains(log_path.read_text().count("is complete") + 1)
    assert is_restorable(as_of), "the chain was deleted before the restart"
    if not IS_CONTROL:
        backup.terminate()
        backup.wait(30)
        start_backup()
    is_deleted = wait_until(lambda: "deleted " in log_path.read_text(), 10)
    set_clock_offsets(0)
    is_lost = not is_restorable(as_of)
    return (
        is_lost,
        f"a time from the last minute is lost: {is_lost}; the backup deleted a chain: {is_deleted}",
    )


run_reproduction(main)
