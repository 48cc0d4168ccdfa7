"""A write that a proxy forwards only after its key has expired overwrites a later write.

The first copy arrives last, on a new connection. With --control its key has the default retention.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main() -> tuple[bool, str]:
    cluster = Cluster().create_cluster()
    retention = {} if IS_CONTROL else {"key_retention_ms": 1000}
    for number, delay_s in ((1, 0), (2, 0), (1, 4)):
        time.sleep(delay_s)
        operation = {"op": "put", "table": "carts", "key": "ada", "row": {"lamp": number}}
        cluster.commit_transaction([operation], idempotency_key=f"cart-{number}", **retention)
    row = cluster.read_row("carts", "ada")
    return row != {"lamp": 2}, f"the cart is {row}, expected 2 lamps"


run_reproduction(main)
