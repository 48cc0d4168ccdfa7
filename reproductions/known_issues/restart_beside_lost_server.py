"""Commits resume when one of three servers is down and another restarts gracefully with its disk.

With --control no server is down.
"""

import signal

from harness import IS_CONTROL, Cluster, run_reproduction, wait_until

TIMEOUT_S = 15


def main():
    cluster = Cluster(server_count=3).create_cluster()

    def try_commit():
        put = [{"op": "put", "table": "stock", "key": "boots", "row": {"available": 1}}]
        return cluster.run_transaction(put, server_id=1, timeout_ms=500)["status"] == "committed"

    if not IS_CONTROL:
        cluster.stop_servers(3)
    assert wait_until(try_commit, TIMEOUT_S), "no write committed before the restart"
    assert cluster.stop_servers(2, signal_number=signal.SIGTERM) == [0], "the graceful stop failed"
    cluster.start_servers(2)
    has_committed = wait_until(try_commit, TIMEOUT_S)
    return not has_committed, f"{has_committed=} within {TIMEOUT_S} s after the restart"


run_reproduction(main)
