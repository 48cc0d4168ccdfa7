"""After the import of a rewritten export, a key that committed in the source cluster is `aborted`.

The target cluster is in use before the commit. The rewrite keeps each row and drops its empty `sort_key` and its `version`.
With --control the export is imported unchanged.
"""

import json
import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main() -> tuple[bool, str]:
    source, target = Cluster().create_cluster(), Cluster().create_cluster()
    target.commit_transaction([{"op": "put", "table": "stock", "key": "lamp", "row": {}}])
    time.sleep(3)
    start_time = time.monotonic()
    source.commit_transaction(
        [{"op": "insert", "table": "orders", "key": "ada", "row": {"lamp": 2}}],
        idempotency_key="order-1",
    )
    export_path = source.directory / "export.jsonl"
    source.check_command("export", "--output", export_path)
    if not IS_CONTROL:
        records = map(json.loads, export_path.read_text().splitlines())
        lines = [
            json.dumps(
                {name: value for name, value in record.items() if name != "version" and value != ""}
            )
            for record in records
        ]
        export_path.write_text("\n".join(lines) + "\n")
    target.check_command("import", export_path)
    assert target.read_row("orders", "ada") == {"lamp": 2}, "the order was not imported"
    reply = target.query_status(
        idempotency_key="order-1", age_ms=int((time.monotonic() - start_time) * 1000) + 1
    )
    assert reply["status"] != "unknown", f"the query failed: {reply}"
    return reply[
        "status"
    ] == "aborted", f"the key of the imported order is {reply['status']}, expected expired"


run_reproduction(main)
