"""A client makes an imported hold permanent with a `put` (HO3). Its key has more holds than one transaction takes, and one is already stored.
The running import then gives that row a lifetime, and it is deleted.

With --control the client waits until the import has ended.
"""

import json
import time

from backup_support import (
    IS_CONTROL,
    Cluster,
    create_directory,
    run_reproduction,
    spawn_process,
    wait_until,
)

FILLER_COUNT = 30000
TTL_MS = 4000


def main():
    cluster, path = Cluster().create_cluster(), create_directory() / "rows.jsonl"
    update = {"op": "update", "table": "stock", "key": "boots", "add": {"available": 1}}
    lines = [
        {"table": "stock", "key": "boots", "row": {"available": 9}},
        {
            "table": "holds",
            "key": "boots",
            "sort_key": "cart-1",
            "row": {"state": "held"},
            "ttl_ms": TTL_MS,
            "on_expire": [update],
        },
        *(
            {
                "table": "holds",
                "key": "boots",
                "sort_key": f"other-{index}",
                "row": {},
                "ttl_ms": 600_000,
                "on_expire": [update],
            }
            for index in range(FILLER_COUNT)
        ),
    ]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    cluster.commit_transaction([{"op": "put", **lines[-1]}])
    process = spawn_process(cluster.build_command("import", path, "--keep-keys"))
    if IS_CONTROL:
        process.wait(90)
    assert wait_until(lambda: cluster.read_row("holds", "boots", "cart-1") is not None, 90), (
        "the hold was not imported"
    )
    payment = {
        "op": "put",
        "table": "holds",
        "key": "boots",
        "sort_key": "cart-1",
        "row": {"state": "paid"},
        "if": [{"exists": True}],
    }
    cluster.commit_transaction([payment])
    assert process.wait(90) == 0, "the import failed"
    row_after_import = cluster.read_row("holds", "boots", "cart-1")
    time.sleep(TTL_MS / 1000 + 1)
    row, stock = cluster.read_row("holds", "boots", "cart-1"), cluster.read_row("stock", "boots")
    return (
        row != {"state": "paid"},
        f"the paid row was {row_after_import} after the import, and is {row} 5 s later; the stock row is {stock}",
    )


run_reproduction(main)
