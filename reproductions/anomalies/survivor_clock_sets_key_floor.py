"""After `recover --accept-data-loss`, the surviving server's clock alone dates the loss, although the second server and
the command have correct clocks. It boots 90 s behind, and is corrected after the recovery. UUID keys that committed
before the loss are then `aborted`, or commit again.

With --ahead it boots an hour ahead, and new UUID keys are refused after the correction. With --control it is correct.
"""

import sys
import time
from collections import Counter

from cluster_support import IS_CONTROL, Cluster, generate_uuid7, get_outcome, run_reproduction

CLOCK_OFFSET_S = 0 if IS_CONTROL else 3600 if "--ahead" in sys.argv else -90
KEY_COUNT = 20
PAYMENT = [{"op": "update", "table": "accounts", "key": "ada", "add": {"payment_count": 1}}]


def main():
    cluster = Cluster().create_cluster()
    time.sleep(3)
    cluster.kill_servers(3)
    keys = [generate_uuid7() for _ in range(2 * KEY_COUNT)]
    for key in keys:
        cluster.commit_transaction(PAYMENT, idempotency_key=key)
    cluster.destroy_servers(1, 2)
    cluster.set_clock_offset(3, CLOCK_OFFSET_S)
    cluster.server_ids = [3, 4]
    cluster.allocate_addresses(4)
    cluster.start_servers()
    cluster.wait_until_ready(path="/healthz")
    time.sleep(3)
    print(cluster.check_command("recover", "--accept-data-loss", "--yes")[-400:])
    cluster.set_clock_offset(3, 0)
    time.sleep(3)

    statuses = Counter(
        cluster.query_status(idempotency_key=key, key_scope="")["status"]
        for key in keys[:KEY_COUNT]
    )
    resends = Counter(
        get_outcome(cluster.settle_transaction(PAYMENT, idempotency_key=key))
        for key in keys[KEY_COUNT:]
    )
    new_outcomes = Counter(
        get_outcome(cluster.settle_transaction(PAYMENT, idempotency_key=generate_uuid7()))
        for _ in range(KEY_COUNT)
    )
    return bool(statuses["aborted"] or resends["committed"] or new_outcomes["key_expired"]), (
        f"of {KEY_COUNT} committed UUID keys each, queries say {dict(statuses)} and resends {dict(resends)}; "
        f"{KEY_COUNT} new UUID keys are {dict(new_outcomes)}"
    )


run_reproduction(main)
