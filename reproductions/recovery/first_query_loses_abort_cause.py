"""The first status query of an id that failed a condition gives `cancelled` if its client has written since.

With --control the client does not write again.
"""

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main() -> tuple[bool, str]:
    cluster = Cluster().create_cluster()
    client = stampede.Client(cluster.get_seeds())
    try:
        client.execute(
            stampede.Transaction().update(
                "stock",
                "lamp",
                add={"available": -1},
                conditions=[{"field": "available", "gte": 1}],
            )
        )
        raise AssertionError("the condition held on an absent row")
    except stampede.ConditionFailedError as error:
        transaction_id = error.transaction_id
    if not IS_CONTROL:
        client.execute(stampede.Transaction().put("prices", "lamp", row={"cents": 4900}))
    reply = cluster.query_status(transaction_id=transaction_id)
    assert reply["status"] == "aborted", f"unexpected reply {reply}"
    error_code = reply["error"]["code"]
    return (
        error_code != "condition_failed",
        f"the status has the error code {error_code}, expected condition_failed",
    )


run_reproduction(main)
