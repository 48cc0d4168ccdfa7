"""A status query that is delayed over 60 s past its key's expiry answers `aborted` for a committed key.

The query states its true age and then waits in a server that is paused for 71 s. With --control the pause is 5 s.
"""

import json
import signal
import threading
import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction

KEY_OPTIONS = {"idempotency_key": "cart-1", "key_retention_ms": 2000}
PAUSE_S = 5 if IS_CONTROL else 71


def main() -> tuple[bool, str]:
    cluster = Cluster().create_cluster()
    start_time = time.monotonic()
    cluster.commit_transaction(
        [{"op": "update", "table": "carts", "key": "ada", "add": {"lamp": 1}}], **KEY_OPTIONS
    )
    cluster.signal_servers(signal.SIGSTOP, 1)
    threading.Timer(PAUSE_S, cluster.signal_servers, (signal.SIGCONT, 1)).start()
    time.sleep(0.05)
    query = {**KEY_OPTIONS, "age_ms": int((time.monotonic() - start_time) * 1000) + 1}
    reply = json.loads(
        cluster.send_request("POST", "/v1/transactions/status", query, 1, PAUSE_S + 15)[1]
    )
    assert reply["status"] != "unknown", f"the query failed: {reply}"
    return reply["status"] == "aborted", f"the query {query} for the committed key answered {reply}"


run_reproduction(main)
