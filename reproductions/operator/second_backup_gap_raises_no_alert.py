"""StampedeBackupGap of docs/alert-rules.yml must fire for a gap that follows a restart of `backup --follow`.

The backup is stopped twice for 66 s under writes. Prometheus starts after the first gap, which is the same as a
first gap that is older than the rule's range of 15 minutes. --control leaves the first gap out.
"""

import subprocess
import time
import urllib.request

from operator_support import (
    BINARY,
    IS_CONTROL,
    CheckedLoad,
    Cluster,
    require_condition,
    run_test,
    wait_until,
)
from prometheus_support import list_firing_alerts, start_prometheus

METRICS_ADDRESS, INTERRUPTION_S = "127.0.0.1:22490", 66


def read_backup_metrics():
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        lines = (
            opener.open(f"http://{METRICS_ADDRESS}/metrics", timeout=2).read().decode().splitlines()
        )
    except OSError:
        return {}
    return {
        name: float(value)
        for name, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    }


def main():
    with Cluster() as cluster:
        cluster.start_cluster()
        CheckedLoad(cluster, thread_count=1, interval_s=0.01)
        output = cluster.directory / "backup"

        def start_backup():
            command = cluster.build_command(
                "backup", "--follow", "--output", output, "--metrics-address", METRICS_ADDRESS
            )
            process = cluster.start_helper(command, "backup.log")
            time.sleep(5)
            require_condition(
                read_backup_metrics().get("stampede_backup_age_seconds", 99) < 10,
                "the backup is not current",
            )
            return process

        def interrupt_backup(process):
            """Returns the new process, and a time in the middle of the interruption."""
            process.terminate()
            process.wait(30)
            middle = time.strftime(
                "%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + INTERRUPTION_S / 2)
            )
            time.sleep(INTERRUPTION_S)
            return start_backup(), middle

        backup = start_backup()
        if not IS_CONTROL:
            backup, _ = interrupt_backup(backup)
        start_prometheus(cluster, [METRICS_ADDRESS])
        old_count = read_backup_metrics()["stampede_backup_recopied_partitions_total"]
        backup, middle = interrupt_backup(backup)
        new_count = read_backup_metrics()["stampede_backup_recopied_partitions_total"]
        check = subprocess.run(
            [BINARY, "restore", "--input", output, "--until", middle, "--verify-only"],
            capture_output=True,
            text=True,
        )
        require_condition(check.returncode != 0, f"the interruption left no gap: {check.stdout}")
        print(check.stderr.strip())
        seen_alerts = set()

        def has_gap_alert():
            seen_alerts.update(name for name, _ in list_firing_alerts())
            return "StampedeBackupGap" in seen_alerts

        has_fired = wait_until(has_gap_alert, 50, 1)
        return not has_fired, (
            f"{middle} cannot be restored; the counter was {old_count:.0f} before the restart and {new_count:.0f} after it; "
            f"alerts since the restart: {sorted(seen_alerts)}; still firing: {list_firing_alerts()}"
        )


run_test(main)
