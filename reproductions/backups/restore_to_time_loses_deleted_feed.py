"""`restore --until` applies a `feed delete` that ran after that time, so the feed and its backlog are lost.

The backup keeps running, and nothing fails. With --control the feed is deleted 3 s after the time, and not 50 ms.
With --interrupt the backup process is stopped for 12 s, and the feed is deleted 10 s after the time.
"""

import json
import sys
import time

import stampede
from backup_support import (
    IS_CONTROL,
    Cluster,
    ContinuousBackup,
    create_directory,
    format_time,
    get_time_us,
    run_reproduction,
)

ORDER_COUNT, IS_INTERRUPTED = 200, "--interrupt" in sys.argv


def main():
    cluster, directory = Cluster().create_cluster(), create_directory() / "backup"
    backup = ContinuousBackup(cluster, directory).start_process()
    client = stampede.Client(cluster.get_seeds())
    feed_names, times_us = [f"fulfilment-{index}" for index in range(3)], []
    for name in feed_names:
        cluster.check_command("feed", "create", name, "--table", "orders")
    for index in range(ORDER_COUNT):
        client.execute(stampede.Transaction().insert("orders", f"shopper-{index}", row={}))
    for name in feed_names[:1] if IS_INTERRUPTED else feed_names:
        backup.wait_for_cut()
        if IS_INTERRUPTED:
            backup.stop_process()
        time.sleep(0.3 * len(times_us) + 0.1)
        times_us.append(get_time_us())
        time.sleep(3 if IS_CONTROL else 10 if IS_INTERRUPTED else 0.05)
        cluster.check_command("feed", "delete", name)
        if IS_INTERRUPTED:
            backup.start_process()
    backup.wait_for_cut()
    backup.stop_process()
    cluster.destroy_cluster()

    delivered_counts = []
    for name, until_us in zip(feed_names, times_us):
        target = Cluster().create_cluster()
        target.check_command("restore", "--input", directory, "--until", format_time(until_us))
        target.run_command("feed", "resume", name)
        result = target.run_command("feed", "read", name)
        print(f"feed read {name} exited with {result.returncode}: {result.stderr.strip()}")
        delivered_counts.append(
            len({json.loads(line)["key"] for line in result.stdout.splitlines()})
        )
        target.destroy_cluster()
    return min(delivered_counts) < ORDER_COUNT, (
        f"after a restore to a time before their deletion, the feeds deliver {delivered_counts} "
        f"of {ORDER_COUNT} unacknowledged changes"
    )


run_reproduction(main)
