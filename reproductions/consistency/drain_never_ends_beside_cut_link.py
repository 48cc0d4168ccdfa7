"""The drain of a server that has lost its link to one peer never ends.

--control leaves the link intact. --hand-over first pauses the balancing and moves the primaries of the drained server to followers.
"""

import sys
import time

from recovery_support import IS_CONTROL, create_directory, run_reproduction
from routed_cluster import RoutedCluster

SERVER_COUNT = 6
PARTITION_COUNT = 32
DRAINED_ID, ZONE_PEER_ID = 2, 5
DRAIN_TIMEOUT_S = 45


def main():
    cluster = RoutedCluster(create_directory(), SERVER_COUNT, 0, ["--workers", "1"])
    try:
        for node in cluster.servers:
            cluster.start_server(node, "--zone", f"zone-{node % 3}")
        cluster.run_command("init", "--partitions", PARTITION_COUNT).check_returncode()
        assert cluster.wait_until_ready(), "/readyz was not 200 on every server"
        if not IS_CONTROL:
            cluster.set_loss(DRAINED_ID - 1, ZONE_PEER_ID - 1, 100)
            cluster.set_loss(ZONE_PEER_ID - 1, DRAINED_ID - 1, 100)
        time.sleep(2)
        if "--hand-over" in sys.argv:
            cluster.run_command("balance", "pause").check_returncode()
            for partition in cluster.get_partitions():
                if partition["primary"] == DRAINED_ID:
                    follower_id = next(
                        server_id for server_id in partition["replicas"] if server_id != DRAINED_ID
                    )
                    cluster.run_command(
                        "migrate", partition["id"], "--to", follower_id
                    ).check_returncode()
        result = cluster.run_command("drain", DRAINED_ID, "--timeout", DRAIN_TIMEOUT_S)
        status = cluster.run_command("status").stdout
        print(status)
        failure_count = sum(
            path.read_text().count("move failed") for path in cluster.directory.glob("server-*.log")
        )
    finally:
        cluster.close()
    output = (result.stdout + result.stderr).strip()
    return (
        result.returncode != 0,
        f"drain exited with {result.returncode} after {failure_count} failed moves: {output}",
    )


run_reproduction(main)
