"""A critical alert of docs/alert-rules.yml on the servers must fire when all servers are down.

--control stops two of the three servers instead.
"""

import time

from operator_support import IS_CONTROL, Cluster, run_test, wait_until
from prometheus_support import list_firing_alerts, start_prometheus

TIMEOUT_S = 150


def main():
    with Cluster() as cluster:
        cluster.start_cluster()
        start_prometheus(cluster)
        cluster.stop_servers([1, 2] if IS_CONTROL else [1, 2, 3])
        stopped_at = time.monotonic()

        # StampedeBackupOld always fires here, because no backup runs.
        def list_server_alerts():
            return [alert for alert in list_firing_alerts() if "Backup" not in alert[0]]

        has_fired = wait_until(
            lambda: any(severity == "critical" for _, severity in list_server_alerts()),
            TIMEOUT_S,
            1,
        )
        return (
            not has_fired,
            f"{time.monotonic() - stopped_at:.0f} s after the servers stopped, these alerts fired: {list_server_alerts()}",
        )


run_test(main)
