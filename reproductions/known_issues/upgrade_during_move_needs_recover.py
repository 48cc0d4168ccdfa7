"""A graceful upgrade from c14ded4 while copies move leaves partitions without a primary.

$STAMPEDE_C14DED4 is the earlier release. --control waits for the moves first.
"""

import json
import os
import random
import signal
import time

from recovery_support import BINARY, IS_CONTROL, Cluster, run_reproduction, wait_until


def main():
    for attempt_index in range(8):
        cluster = Cluster(3, 1024, os.environ["STAMPEDE_C14DED4"], worker_count=2).create_cluster()
        cluster.allocate_addresses(4)
        cluster.server_ids.append(4)
        cluster.start_servers(4)

        def has_moves():
            return json.loads(cluster.send_request("GET", "/v1/cluster")[1])["migrations"]

        assert wait_until(has_moves, 10)
        if IS_CONTROL:
            cluster.check_command("balance", "pause")
            assert wait_until(lambda: not has_moves(), 20)
        time.sleep(0.02 + random.random() * 0.1)
        assert cluster.stop_servers(signal_number=signal.SIGTERM) == [0] * 4
        cluster.binary = BINARY
        cluster.start_servers()
        if not wait_until(lambda: cluster.run_command("recover").stdout.startswith("All"), 15):
            return (
                True,
                f"attempt {attempt_index + 1}, 15 s after the start: "
                + cluster.check_command("recover")[:420],
            )
        cluster.destroy_cluster()
    return False, "every partition resumed in 8 attempts"


run_reproduction(main)
