"""One server's wall clock is a year ahead for 2 s. The continuous backup then never deletes a chain, and copies a base
only half as often. With --control no clock changes.
"""

import re
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    run_program,
    run_reproduction,
    spawn_process,
    wait_until,
)

OBSERVATION_S = 60


def main():
    cluster = Cluster()
    cluster.set_clock_offset(3, 0)
    cluster.create_cluster()
    backup_directory, log_path = cluster.directory / "backup", cluster.directory / "backup.log"
    arguments = ["--output", backup_directory, "--base-interval", "3s", "--retention", "5s"]
    with open(log_path, "w") as log_file:
        spawn_process(cluster.build_command("backup", "--follow", *arguments), stderr=log_file)
    assert wait_until(
        lambda: run_program("export", "--input", backup_directory).returncode == 0, 30, 0.3
    )
    if not IS_CONTROL:
        cluster.set_clock_offset(3, 365 * 86400)
    time.sleep(2)
    cluster.set_clock_offset(3, 0)
    for index in range(OBSERVATION_S):
        cluster.put_row("orders", f"order-{index}", {"quantity": 1})
        time.sleep(1)
    log = log_path.read_text()
    copied_count, deleted_count = (
        len(re.findall("is complete", log)),
        len(re.findall("deleted ", log)),
    )
    return copied_count - deleted_count > 5, (
        f"in {OBSERVATION_S} s with a base interval of 3 s and a retention of 5 s, the backup copied {copied_count} bases "
        f"and deleted {deleted_count}"
    )


run_reproduction(main)
