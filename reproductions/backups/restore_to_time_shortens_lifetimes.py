"""`restore --until` gives expiring rows less lifetime than they had left at that time.

The backup process is stopped for 18 s, which leaves no gap. With --control it keeps running.
"""

import time

import stampede
from backup_support import (
    IS_CONTROL,
    Cluster,
    ContinuousBackup,
    create_directory,
    format_time,
    get_time_us,
    parse_rows,
    run_binary,
    run_reproduction,
)

TTL_S, INTERRUPTION_S = 20, 18
# Covers the polling interval of a backup that keeps running, and the duration of the commands.
TOLERANCE_MS = 2000


def main():
    cluster, directory = Cluster().create_cluster(), create_directory() / "backup"
    backup = ContinuousBackup(cluster, directory).start_process()
    client = stampede.Client(cluster.get_seeds())
    hold = stampede.Transaction().put("stock", "lamp", row={"available": 0})
    on_expire = [stampede.ExpiryUpdate("stock", "lamp", add={"available": 1})]
    hold.put("holds", "lamp", "31", row={}, ttl=TTL_S, on_expire=on_expire)
    backup.wait_for_cut()
    sent_us = get_time_us()
    client.execute(hold)
    backup.wait_for_cut()
    if not IS_CONTROL:
        backup.stop_process()
    time.sleep(1)
    until_us = get_time_us()
    expected_ms = TTL_S * 1000 - (until_us - sent_us) // 1000
    time.sleep(INTERRUPTION_S - 1)
    if not IS_CONTROL:
        backup.start_process()
    backup.wait_for_cut()
    backup.stop_process()

    result = run_binary("export", "--input", directory, "--as-of", format_time(until_us))
    assert result.returncode == 0, result.stderr
    exported_ms = parse_rows(result.stdout).get(("holds", "lamp", "31"), {}).get("ttl_ms", 0)
    cluster.destroy_cluster()
    target = Cluster().create_cluster()
    target.check_command("restore", "--input", directory, "--until", format_time(until_us))
    time.sleep(3)
    has_hold = target.read_row("holds", "lamp", "31") is not None
    return exported_ms < expected_ms - TOLERANCE_MS or not has_hold, (
        f"the hold had {expected_ms} ms left at --until; export --as-of shows {exported_ms} ms, "
        f"and 3 s after the restore the hold {'exists' if has_hold else 'has expired'}"
    )


run_reproduction(main)
