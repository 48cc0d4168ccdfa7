"""One machine, with a server and the continuous backup, has a wall clock that is 30 days ahead for 3 s. The backup
deletes chains that are seconds old, although its retention is 7 days. With --control no clock changes.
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

RESTORE_POINT_COUNT = 6


def main():
    cluster = Cluster()
    cluster.set_clock_offset(3, 0)
    cluster.create_cluster()
    backup_directory = cluster.directory / "backup"
    command = cluster.build_command(
        "backup", "--follow", "--output", backup_directory, "--base-interval", "3s"
    )
    with open(cluster.directory / "backup.log", "w") as log_file:
        spawn_process(command, stderr=log_file, env=cluster.build_environment(3))
    assert wait_until(
        lambda: run_program("export", "--input", backup_directory).returncode == 0, 30, 0.3
    ), (cluster.directory / "backup.log").read_text()
    times = []
    for index in range(RESTORE_POINT_COUNT):
        cluster.put_row("orders", f"order-{index}", {"quantity": 1})
        time.sleep(1)
        times.append(datetime.now(UTC).isoformat())
        time.sleep(2)
    time.sleep(3)

    def count_restorable_times():
        return sum(
            run_program("export", "--input", backup_directory, "--as-of", time).returncode == 0
            for time in times
        )

    initial_count = count_restorable_times()
    assert initial_count >= RESTORE_POINT_COUNT - 1, (
        f"only {initial_count} times could be restored before the step"
    )
    if not IS_CONTROL:
        cluster.set_clock_offset(3, 30 * 86400)
    time.sleep(3)
    cluster.set_clock_offset(3, 0)
    time.sleep(4)
    final_count = count_restorable_times()
    deletion_count = (cluster.directory / "backup.log").read_text().count("deleted ")
    return final_count < initial_count, (
        f"of {initial_count} restorable times from the last minute, {final_count} remain; the backup deleted "
        f"{deletion_count} chains"
    )


run_reproduction(main)
