"""An import from standard input writes each stock row that has a hold a second time, at its end. That undoes the checkouts in between.

With --control the input has no hold.
"""

import json

from backup_support import (
    IS_CONTROL,
    Cluster,
    create_directory,
    get_error_code,
    run_reproduction,
    spawn_process,
    wait_until,
)

FILLER_COUNT = 60000
CHECKOUT = [
    {
        "op": "update",
        "table": "stock",
        "key": "boots",
        "add": {"available": -1},
        "if": [{"field": "available", "gte": 1}],
    }
]


def main():
    cluster, path = Cluster().create_cluster(), create_directory() / "rows.jsonl"
    update = {"op": "update", "table": "stock", "key": "boots", "add": {"available": 1}}
    hold = {
        "table": "holds",
        "key": "boots",
        "sort_key": "cart-1",
        "row": {},
        "ttl_ms": 600000,
        "on_expire": [update],
    }
    lines = [
        {"table": "stock", "key": "boots", "row": {"available": 1}},
        *([] if IS_CONTROL else [hold]),
        *(
            {"table": "customers", "key": f"customer-{index}", "row": {"name": "x" * 200}}
            for index in range(FILLER_COUNT)
        ),
    ]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    process = spawn_process(cluster.build_command("import", "-", "--keep-keys"), stdin=path.open())
    assert wait_until(lambda: cluster.read_row("stock", "boots") is not None, 90), (
        "the stock row was not imported"
    )
    outcomes = [get_error_code(cluster.run_transaction(CHECKOUT))]
    assert process.wait(90) == 0, "the import failed"
    outcomes.append(get_error_code(cluster.run_transaction(CHECKOUT)))
    return outcomes == ["committed"] * 2, f"two checkouts of the last unit ended as {outcomes}"


run_reproduction(main)
