"""One row with the map key `$serde_json::private::RawValue` makes the whole export impossible to import.

With --control the field has another name.
"""

from common import IS_CONTROL, check_command, create_cluster, run_reproduction

FIELD_NAME = "$other" if IS_CONTROL else "$serde_json::private::RawValue"


def reproduce():
    with create_cluster() as cluster:
        cluster.commit_transaction(
            [
                {
                    "op": "put",
                    "table": "orders",
                    "key": "ann",
                    "row": {"items": {"boots": 1, FIELD_NAME: 1}},
                }
            ]
        )
        path = cluster.directory / "rows.jsonl"
        check_command(cluster, "export", "--output", path)
        result = cluster.run_command("import", str(path))
        return (
            result.returncode != 0,
            f"the import of the export exited with {result.returncode}: {result.stderr.strip()}",
        )


run_reproduction(reproduce)
