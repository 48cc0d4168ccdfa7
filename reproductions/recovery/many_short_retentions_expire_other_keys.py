"""After 65 keys with a retention of 1 s in one partition, another sender's key is `expired` at an age of 3 s.

That key has the default retention of 24 hours. With --control there are 64 short retentions.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction

SHORT_KEY_COUNT = 64 if IS_CONTROL else 65


def main() -> tuple[bool, str]:
    cluster = Cluster().create_cluster()
    time.sleep(5)
    operations = [{"op": "update", "table": "carts", "key": "ada", "add": {"lamp": 1}}]
    for index in range(SHORT_KEY_COUNT):
        cluster.commit_transaction(
            operations, idempotency_key=f"cart-{index}", key_scope="ada", key_retention_ms=1000
        )
    reply = cluster.query_status(idempotency_key="order-1", key_scope="ada", age_ms=3000)
    assert reply["status"] in ("aborted", "expired"), f"unexpected reply {reply}"
    return reply[
        "status"
    ] == "expired", f"the unused key with age_ms 3000 answered {reply}, expected aborted"


run_reproduction(main)
