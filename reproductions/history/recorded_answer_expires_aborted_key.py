"""Storing the first `aborted` answer raises the version of the cancellation, so the next query answers `expired`.

With --control the second import is omitted.
"""

import json
import time

from routed_cluster import run_reproduction


def run_test(cluster, is_control):
    def import_row(key, is_export):
        path = cluster.directory / f"{key}.jsonl"
        line = {"table": "stock", "key": key, "row": {"n": 1}} | (
            {"sort_key": ""} if is_export else {}
        )
        path.write_text(json.dumps(line) + "\n")
        cluster.run_command("import", path).check_returncode()

    def query_key(has_age):
        body = {"idempotency_key": "order-1"} | (
            {"age_ms": int((time.monotonic() - send_time) * 1000) + 1} if has_age else {}
        )
        reply = json.loads(cluster.send_http(0, "/v1/transactions/status", body, 10)[1])
        print(body, "->", reply)
        return reply["status"]

    import_row("lamp", is_export=True)
    time.sleep(2)
    send_time = time.monotonic()
    query_key(has_age=False)
    time.sleep(1)
    if not is_control:
        import_row("desk", is_export=False)
    statuses = [query_key(has_age=True) for _ in range(3)]
    return statuses[0] == "aborted" and "expired" in statuses, str(statuses)


run_reproduction(run_test, 3, 4)
