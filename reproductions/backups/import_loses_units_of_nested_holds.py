"""Importing an export loses the units of holds whose stock row has an on_expire of its own.

The stock row is a sale's allocation, which returns to the warehouse after an hour. With --control it has a
lifetime, but no on_expire.
"""

import time

import stampede
from backup_support import (
    IS_CONTROL,
    Cluster,
    create_directory,
    parse_rows,
    run_reproduction,
    wait_until,
)
from stampede import ExpiryUpdate, Transaction

HOLD_COUNT, BATCH_SIZE = 100_000, 2000


def main():
    cluster, path = Cluster().create_cluster(), create_directory() / "rows.jsonl"
    client = stampede.Client(cluster.get_seeds(), timeout=30)
    on_expire = (
        None if IS_CONTROL else [ExpiryUpdate("stock", "lamp", "warehouse", add={"sales_ended": 1})]
    )
    client.execute(
        Transaction().put(
            "stock", "lamp", "sale", row={"available": HOLD_COUNT}, ttl=3600, on_expire=on_expire
        )
    )
    on_expire, start = (
        [ExpiryUpdate("stock", "lamp", "sale", add={"available": 1})],
        time.monotonic(),
    )
    for first_index in range(0, HOLD_COUNT, BATCH_SIZE):
        transaction = Transaction().update("stock", "lamp", "sale", add={"available": -BATCH_SIZE})
        for index in range(first_index, first_index + BATCH_SIZE):
            ttl = max(0.001, 6 + 8 * index / HOLD_COUNT - (time.monotonic() - start))
            transaction.insert(
                "holds",
                "lamp",
                f"{index:06}",
                row={"cart": "x" * 1000},
                ttl=ttl,
                on_expire=on_expire,
            )
        client.execute(transaction)
    time.sleep(max(0, start + 6.5 - time.monotonic()))
    cluster.check_command("export", "--output", path)
    cluster.destroy_cluster()
    rows = parse_rows(path.read_text())
    hold_count = sum(table == "holds" for table, _, _ in rows)
    assert (
        hold_count > 0
        and rows["stock", "lamp", "sale"]["row"]["available"] + hold_count == HOLD_COUNT
    )

    target = Cluster().create_cluster()
    target.check_command("import", path, "--keep-keys")
    client = stampede.Client(target.get_seeds(), timeout=30)
    assert wait_until(lambda: not target.check_command("export", "--table", "holds"), 60), (
        "holds remain"
    )
    available = client.get("stock", "lamp", "sale")["available"]
    return (
        available != HOLD_COUNT,
        f"after the {hold_count} imported holds expired, {available} of {HOLD_COUNT} units are available",
    )


run_reproduction(main)
