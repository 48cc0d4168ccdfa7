"""An import that is denied has already deleted the existing holds that it was to replace, so their units never return.

The principal has the capability import and write on the imported table. With --control it also has add on table stock.
"""

from access_support import IS_CONTROL, Cluster, run_reproduction

HOLD_COUNT = 10


def main():
    permissions = 'capabilities = ["import"]\ntables.holds = ["read", "write"]' + (
        '\ntables.stock = ["add"]' if IS_CONTROL else ""
    )
    cluster = Cluster({"importer": permissions}).create_cluster()
    on_expire = [{"op": "update", "table": "stock", "key": "lamp", "add": {"available": 1}}]
    holds = [
        {
            "op": "put",
            "table": "holds",
            "key": "lamp",
            "sort_key": str(number),
            "row": {},
            "ttl_ms": 600_000,
            "on_expire": on_expire,
        }
        for number in range(HOLD_COUNT)
    ]
    cluster.commit_transaction(
        "admin", [{"op": "put", "table": "stock", "key": "lamp", "row": {"available": 0}}, *holds]
    )
    export_path = cluster.directory / "holds.jsonl"
    export_path.write_text(
        cluster.check_command("export", "--table", "holds", principal="importer")
    )
    result = cluster.run_command("import", export_path, principal="importer")
    print(f"import exited with {result.returncode}: {result.stderr.strip()}")
    hold_count = len(cluster.check_command("export", "--table", "holds").splitlines())
    unit_count = hold_count + cluster.read_row("stock", "lamp")["available"]
    return (
        unit_count != HOLD_COUNT,
        f"after the import, {hold_count} of {HOLD_COUNT} holds exist, and holds and stock total {unit_count} units",
    )


run_reproduction(main)
