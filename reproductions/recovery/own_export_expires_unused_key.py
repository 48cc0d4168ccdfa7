"""The import of a cluster's own, outdated and piped export makes an earlier, unused key `expired`, although no key was lost.

With --control the export is not imported.
"""

import time

from recovery_support import IS_CONTROL, Cluster, run_reproduction


def main() -> tuple[bool, str]:
    cluster = Cluster().create_cluster()
    cluster.commit_transaction(
        [{"op": "put", "table": "stock", "key": "lamp", "row": {"available": 5}}]
    )
    time.sleep(3)
    start_time = time.monotonic()
    time.sleep(1)
    export_path = cluster.directory / "export.jsonl"
    export_path.write_text(cluster.check_command("export"))
    cluster.commit_transaction([{"op": "delete", "table": "stock", "key": "lamp"}])
    if not IS_CONTROL:
        cluster.check_command("import", export_path)
    reply = cluster.query_status(
        idempotency_key="order-1", age_ms=int((time.monotonic() - start_time) * 1000) + 1
    )
    assert reply["status"] in ("aborted", "expired"), f"unexpected reply {reply}"
    return reply[
        "status"
    ] == "expired", f"the key whose request never arrived is {reply['status']}, expected aborted"


run_reproduction(main)
