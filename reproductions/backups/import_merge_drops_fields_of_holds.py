"""`import --merge` removes the other fields of a row whose line has on_expire.

With --control the line has no on_expire.
"""

import json

import stampede
from backup_support import IS_CONTROL, Cluster, create_directory, run_reproduction


def main():
    cluster, path = Cluster().create_cluster(), create_directory() / "holds.jsonl"
    client = stampede.Client(cluster.get_seeds())
    on_expire = [stampede.ExpiryUpdate("stock", "lamp", add={"available": 2})]
    stored_row = {"shopper": "ada", "units": 2}
    client.execute(
        stampede.Transaction().put(
            "holds", "lamp", "31", row=stored_row, ttl=600, on_expire=on_expire
        )
    )
    line = {
        "table": "holds",
        "key": "lamp",
        "sort_key": "31",
        "row": {"note": "extended"},
        "ttl_ms": 900_000,
    }
    if not IS_CONTROL:
        line["on_expire"] = [
            {"op": "update", "table": "stock", "key": "lamp", "add": {"available": 2}}
        ]
    path.write_text(json.dumps(line) + "\n")
    result = cluster.run_command("import", path, "--merge", "--keep-keys")
    row = client.get("holds", "lamp", "31") or {}
    lost_count = sum(row.get(name) != value for name, value in stored_row.items())
    return lost_count > 0, (
        f"import --merge exited with {result.returncode}, and removed {lost_count} of 2 other fields: {row}"
    )


run_reproduction(main)
