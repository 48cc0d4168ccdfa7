"""With memory durability, a graceful stop of all servers while one catches up leaves the partition without a primary.

With --control, the memory limit has room for the image beside the outdated copy.
"""

import os
import re
import signal
import time

import stampede
from storage_support import IS_CONTROL, Cluster, require_condition, run_test, wait_until

ROW_COUNT, ROW_BYTES = 800, 400_000
# The stop must fall within the fetch, so each attempt has another delay.
STOP_DELAYS_S = [0.1, 0.3, 0.2]


def write_rows(client, generation):
    for index in range(ROW_COUNT):
        transaction = stampede.Transaction()
        transaction.put(
            "rows",
            f"key-{index}",
            row={"generation": generation, "bytes": os.urandom(1000) * (ROW_BYTES // 1000)},
        )
        client.execute(transaction, idempotency_key=client.generate_key(), until_settled=True)


def is_copying(cluster):
    """Returns whether server 3 has rejected the log of the primary, and so copies an image."""
    metrics = (cluster.send_request(index, "GET", "/metrics", timeout_s=2)[1] for index in (1, 2))
    return any(
        re.search(r"follower.needs.*image\S* [1-9]", text, re.IGNORECASE) for text in metrics
    )


def run_attempt(stop_delay_s):
    with Cluster(3, 1, durability="memory", memory_limit="900MiB", shutdown_delay_ms=0) as cluster:
        cluster.start_cluster()
        with stampede.Client(",".join(map(cluster.get_address, cluster.indexes))) as client:
            write_rows(client, 1)
            cluster.stop_servers([3], signal.SIGTERM)
            write_rows(client, 2)
        cluster.start_server(3, **({"memory_limit": "2GiB"} if IS_CONTROL else {}))
        require_condition(
            wait_until(lambda: is_copying(cluster), 30, 0.01), "server 3 copied no image in 30 s"
        )
        time.sleep(stop_delay_s)
        exit_codes = cluster.stop_servers(signal_number=signal.SIGTERM)
        require_condition(exit_codes == [0, 0, 0], f"the exit codes are {exit_codes}")
        for index in cluster.indexes:
            cluster.start_server(index)
        is_ready = cluster.wait_until_ready(30)
        plan = " ".join(cluster.run_command("recover").stdout.split())[:330]
        return (
            not is_ready,
            f"all 3 servers exited with 0 and started again; ready within 30 s: {is_ready}; recover: {plan}",
        )


def check_restart():
    for index, stop_delay_s in enumerate(STOP_DELAYS_S):
        has_fault, message = run_attempt(stop_delay_s)
        if has_fault:
            break
    return has_fault, f"attempt {index + 1} of {len(STOP_DELAYS_S)}: {message}"


run_test(check_restart)
