"""`balance pin` must keep a partition on its present primary."""

import signal
import time

from recovery_support import IS_CONTROL, run_reproduction, wait_until
from stress_support import ConfigurableCluster

PARTITION = 0


def get_primary(cluster):
    return cluster.get_status()["partitions"][PARTITION]["primary"]


def main():
    cluster = ConfigurableCluster(
        3, 8, server_arguments=["--memory-limit", "1GiB", "--shutdown-delay-ms", "0"]
    ).create_cluster()
    cluster.check_command("balance", "pause")
    if not IS_CONTROL:
        cluster.check_command("migrate", PARTITION, "--to", get_primary(cluster) % 3 + 1)
    former_primary = get_primary(cluster)
    cluster.stop_servers(former_primary, signal_number=signal.SIGTERM)
    cluster.start_servers(former_primary)
    cluster.wait_until_ready()
    time.sleep(7)
    pinned_primary = get_primary(cluster)
    assert pinned_primary not in [None, former_primary], "the restart did not move the primary"
    print(cluster.check_command("balance", "pin", PARTITION))
    has_moved = wait_until(lambda: get_primary(cluster) not in [None, pinned_primary], 10)
    return (
        has_moved,
        f"the primary was server {pinned_primary} at the pin, and is server {get_primary(cluster)}",
    )


run_reproduction(main)
