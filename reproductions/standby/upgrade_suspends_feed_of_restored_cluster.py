"""The upgrade suspends a feed if version 0.1.0 has restored the cluster at any earlier time.

With --control, the old cluster was never restored.
"""

import os
import signal

from standby_support import BINARY, IS_CONTROL, Cluster, run_reproduction

OLD_BINARY, ORDER_COUNT = os.environ["STAMPEDE_4D95198"], 40


def read_changes(cluster):
    """Returns the number of changes that the old program reads from the feed, and its error."""
    result = cluster.run_command("feed", "read", "fulfilment", binary=OLD_BINARY)
    return len(result.stdout.splitlines()), result.stderr.strip() if result.returncode else ""


def main():
    cluster = Cluster(binary=OLD_BINARY).create_cluster()
    cluster.check_command("feed", "create", "fulfilment", "--table", "orders")
    if not IS_CONTROL:
        backup_path = cluster.directory / "shop.backup"
        cluster.check_command("backup", "--output", backup_path)
        cluster.destroy_cluster()
        cluster = Cluster(binary=OLD_BINARY).create_cluster()
        cluster.check_command("restore", "--input", backup_path)
    for index in range(3):
        cluster.put_row("orders", f"early-{index}", {})
    assert read_changes(cluster) == (3, ""), "the feed did not work before the upgrade"
    cluster.check_command("balance", "pause")
    cluster.stop_servers(signal_number=signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_servers()
    cluster.wait_until_ready()
    for index in range(ORDER_COUNT):
        cluster.put_row("orders", f"order-{index}", {})
    change_count, error = read_changes(cluster)
    print(error)
    return (
        change_count != ORDER_COUNT or bool(error),
        f"after the upgrade, the consumer read {change_count} of {ORDER_COUNT} changes; it failed: {bool(error)}",
    )


run_reproduction(main)
