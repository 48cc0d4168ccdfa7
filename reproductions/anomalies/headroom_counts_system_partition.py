"""The headroom of `status` says that 9 of 8 partitions stop if a zone is lost. With --control no zone has two copies."""

import time

from cluster_support import IS_CONTROL, Cluster, run_reproduction


def main():
    cluster = Cluster()
    for server_id, zone in zip(cluster.server_ids, "abc" if IS_CONTROL else "aab"):
        cluster.listen_arguments[server_id] = [
            "--listen",
            cluster.addresses[server_id],
            "--zone",
            zone,
        ]
    cluster.create_cluster()
    time.sleep(3)
    stopped_count = max(
        entry["unavailable_partition_count"] for entry in cluster.get_status()["headroom"]
    )
    return (
        stopped_count > cluster.partition_count,
        f"{stopped_count} of {cluster.partition_count} partitions would stop",
    )


run_reproduction(main)
