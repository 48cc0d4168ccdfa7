"""A standby that fills its memory while one partition of the source is unavailable never follows again.

The source holds under 2 MB of rows, which are overwritten. With --control, no partition is unavailable.
"""

import os
import signal
import time

import stampede
from standby_support import CLUSTER_NAME, IS_CONTROL, Cluster, read_output, run_reproduction

SERVER_ARGUMENTS = ["--memory-limit", "256MiB", "--repair-delay-ms", 600000]
WRITE_COUNT, ROW_BYTES, CATCH_UP_TIMEOUT_S = 4000, 100000, 50


def list_available_keys(client):
    keys = []
    for index in range(16):
        try:
            client.execute(
                stampede.Transaction().put("carts", f"shopper-{index}", row={}), timeout=0.5
            )
            keys.append(f"shopper-{index}")
        except stampede.StampedeError:
            pass
    return keys


def main():
    source = Cluster(5, 16, CLUSTER_NAME, server_arguments=SERVER_ARGUMENTS).create_cluster()
    standby = Cluster(3, 16, CLUSTER_NAME, server_arguments=SERVER_ARGUMENTS).create_cluster()
    follower = standby.start_follower(source)
    assert standby.wait_for_cut(), "the standby did not become current"
    if not IS_CONTROL:
        source.signal_servers(signal.SIGSTOP, 4, 5)
        time.sleep(1)
    client = stampede.Client(source.get_seeds(), timeout=20)
    keys = list_available_keys(client)
    for index in range(WRITE_COUNT):
        client.execute(
            stampede.Transaction().put(
                "carts", keys[index % len(keys)], row={"items": os.urandom(ROW_BYTES)}
            )
        )
        time.sleep(0.007)
    print("refusals at the memory limit:", read_output(follower).count("out_of_memory"))
    source.signal_servers(signal.SIGCONT)
    source.wait_until_ready()
    is_current = standby.wait_for_cut(CATCH_UP_TIMEOUT_S / 2)
    if not is_current:
        follower.kill()
        follower = standby.start_follower(source)
        is_current = standby.wait_for_cut(CATCH_UP_TIMEOUT_S / 2)
    print("\n".join(read_output(follower).splitlines()[-2:]))
    status = standby.get_standby_status()
    return not is_current, (
        f"the source is healthy and idle with {len(keys) * ROW_BYTES / 1e6:.1f} MB of rows; the standby is "
        f"{status['state']} with a lag of {status['lag_seconds']:.1f} s"
    )


run_reproduction(main)
