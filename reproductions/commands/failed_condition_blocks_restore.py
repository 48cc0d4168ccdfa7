"""One checkout that fails on the empty replacement makes `restore` refuse it for "acknowledged writes".

With --control the request is a read.
"""

from backup_support import IS_CONTROL, Cluster, create_directory, get_error_code, run_reproduction

CHECKOUT = {
    "op": "update",
    "table": "stock",
    "key": "boots",
    "add": {"available": -1},
    "if": [{"field": "available", "gte": 1}],
}


def main():
    source, path = Cluster().create_cluster(), create_directory() / "shop.backup"
    source.commit_transaction(
        [{"op": "put", "table": "stock", "key": "boots", "row": {"available": 5}}]
    )
    source.check_command("backup", "--output", path)
    source.destroy_cluster()
    target = Cluster(addresses_of=source).create_cluster()
    outcome = get_error_code(
        target.run_transaction(
            [{"op": "get", "table": "stock", "key": "boots"} if IS_CONTROL else CHECKOUT]
        )
    )
    result = target.run_command("restore", "--input", path)
    return (
        result.returncode != 0,
        f"the request ended as {outcome}, and restore exited with {result.returncode}: {result.stderr.splitlines()[-1]}",
    )


run_reproduction(main)
