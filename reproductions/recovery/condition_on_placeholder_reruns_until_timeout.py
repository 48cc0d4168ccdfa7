"""An invalid interactive transaction reruns until its timeout and fails with `conflict`, without any other client.

1. A write stores `$commit_time` in a field of the row "east".
2. A second write adds to another row.
3. A labelled `first_of` over "east" and "north" has two conditions. For "east" the first is false, and the second tests the
   field from step 1. Both are true for "north".

`execute` fails with `invalid_request`, and `transact` must report the same. With --control, step 2 is left out.
"""

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction

CONDITIONS = [{"field": "available", "gte": 1}, {"field": "checked_at", "gt": 0}]


def add_writes(transaction):
    transaction.update("stock", "lamp", "east", set={"checked_at": stampede.COMMIT_TIME})
    if not IS_CONTROL:
        transaction.update("stock", "lamp", "totals", add={"sold": 1})
    transaction.update(
        "stock",
        "lamp",
        first_of=["east", "north"],
        add={"available": -1},
        conditions=CONDITIONS,
        label="sold_out",
    )


def get_outcome(call):
    try:
        call()
    except stampede.StampedeError as error:
        return error.code, str(error)
    return "committed", "committed"


def main():
    cluster = Cluster(server_arguments=["--disk-limit", "400MiB"]).create_cluster()
    client = stampede.Client(cluster.get_seeds())
    setup = stampede.Transaction().put("stock", "lamp", "east", row={"available": 0})
    client.execute(setup.put("stock", "lamp", "north", row={"available": 5, "checked_at": 1}))
    transaction = stampede.Transaction()
    add_writes(transaction)
    expected_code, _ = get_outcome(lambda: client.execute(transaction))
    code, message = get_outcome(lambda: client.transact(add_writes))
    return code != expected_code, f"execute got {expected_code}, and transact got {message}"


run_reproduction(main)
