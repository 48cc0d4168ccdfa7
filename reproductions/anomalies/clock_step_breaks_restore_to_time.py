"""One server's wall clock is a year ahead for 2 s. After its correction and a restart of all servers, `restore --until`
omits acknowledged commits and exits with 0. With --control no clock changes.
"""

import json
import subprocess
import time
from datetime import UTC, datetime

from harness import (
    IS_CONTROL,
    Cluster,
    run_program,
    run_reproduction,
    spawn_process,
    wait_until,
)

CLOCK_STEP_S = 365 * 86400
ORDER_COUNT = 20
SERVER_ARGUMENTS = ["--memory-limit", "1GiB"]


def measure_commit_time_lead(cluster):
    """Returns the seconds by which the commit time of a new row is ahead of the wall clock."""
    cluster.put_row("probes", "probe", {"time": {"$commit_time": True}})
    return cluster.read_row("probes", "probe")["time"] / 1e6 - time.time()


def main():
    source = Cluster(server_arguments=SERVER_ARGUMENTS)
    source.set_clock_offset(3, 0)
    source.create_cluster()
    backup_directory = source.directory / "backup"
    spawn_process(
        source.build_command("backup", "--follow", "--output", backup_directory),
        stderr=subprocess.DEVNULL,
    )

    def count_stored_orders():
        return run_program("export", "--input", backup_directory).stdout.count('"orders"')

    source.put_row("orders", "first", {"quantity": 1})
    assert wait_until(lambda: count_stored_orders() == 1, 30, 0.3), "the backup did not start"
    if not IS_CONTROL:
        source.set_clock_offset(3, CLOCK_STEP_S)
    time.sleep(2)
    source.set_clock_offset(3, 0)
    time.sleep(2)
    for index in range(ORDER_COUNT):
        source.put_row("orders", f"order-{index}", {"quantity": 1})
    time.sleep(1)
    restore_time = datetime.now(UTC).isoformat()
    time.sleep(3)
    assert wait_until(lambda: count_stored_orders() == ORDER_COUNT + 1, 30, 0.3), (
        "the backup lacks orders"
    )
    problem_count = len(json.loads(source.check_command("status", "--json"))["problems"])
    warning_count = sum("clock" in source.read_log(server_id) for server_id in source.server_ids)
    source.stop_servers()
    source.start_servers()
    source.wait_until_ready()
    lead_s = measure_commit_time_lead(source)
    source.stop_servers()

    target = Cluster(server_arguments=SERVER_ARGUMENTS).create_cluster()
    restore = target.run_command("restore", "--input", backup_directory, "--until", restore_time)
    print(restore.stdout, restore.stderr)
    restored_count = target.check_command("export").count('"orders"')
    return restore.returncode == 0 and restored_count < ORDER_COUNT + 1, (
        f"restore --until exited with {restore.returncode} and has {restored_count} of {ORDER_COUNT + 1} acknowledged "
        f"orders; commit times lead by {lead_s / 86400:.1f} days after a restart of all servers; status lists "
        f"{problem_count} problems, and {warning_count} logs mention a clock"
    )


run_reproduction(main)
