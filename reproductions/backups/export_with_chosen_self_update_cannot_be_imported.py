"""One row whose on_expire names itself through $chosen makes the whole export unusable for `import`.

With --control the $chosen of the same transaction resolves to another row.
"""

import stampede
from backup_support import IS_CONTROL, Cluster, create_directory, parse_rows, run_reproduction
from stampede import Chosen, ExpiryUpdate, Transaction


def main():
    cluster, path = Cluster().create_cluster(), create_directory() / "rows.jsonl"
    client = stampede.Client(cluster.get_seeds())
    for index in range(100):
        client.execute(Transaction().put("orders", f"shopper-{index}", row={"state": "paid"}))
    client.execute(Transaction().put("stock", "lamp", "east", row={"available": 5}))
    transaction = Transaction().update(
        "stock",
        "lamp",
        first_of=["east"],
        add={"available": -2},
        conditions=[{"field": "available", "gte": 2}],
    )
    transaction.update(
        "stock",
        "lamp",
        "reserve" if IS_CONTROL else "east",
        add={"held": 2},
        ttl=600,
        on_expire=[ExpiryUpdate("stock", "lamp", Chosen(0), add={"available": 2})],
    )
    try:
        client.execute(transaction)
    except stampede.InvalidRequestError as error:
        return False, f"the server refuses the transaction: {error}"
    cluster.check_command("export", "--output", path)
    exported_count = len(parse_rows(path.read_text()))
    target = Cluster().create_cluster()
    result = target.run_command("import", path, "--keep-keys")
    imported_count = len(parse_rows(target.check_command("export")))
    print(result.stderr.strip())
    return imported_count != exported_count, (
        f"import exited with {result.returncode}, and wrote {imported_count} of {exported_count} exported rows"
    )


run_reproduction(main)
