"""A key from 1 s after an import changes from `aborted` to `expired` and back on a connection that was idle for 4 s.

With --control the key is sent 6 s after the import.
"""

import http.client
import json
import time

from routed_cluster import HTTP_PORT, get_host, run_reproduction


def run_test(cluster, is_control):
    path = cluster.directory / "rows.jsonl"
    path.write_text('{"table":"stock","key":"a","sort_key":"","row":{"n":1}}\n')
    cluster.run_command("import", path).check_returncode()
    time.sleep(6 if is_control else 1)
    send_time, statuses = time.monotonic(), []
    connection = http.client.HTTPConnection(get_host(0), HTTP_PORT)
    for idle_s in [0] + [4] * 15 + [0]:
        time.sleep(idle_s)
        body = {
            "idempotency_key": "order-1",
            "age_ms": int((time.monotonic() - send_time) * 1000) + 1,
        }
        connection.request(
            "POST",
            "/v1/transactions/status",
            json.dumps(body),
            {"Content-Type": "application/json"},
        )
        reply = json.load(connection.getresponse())
        statuses.append((reply["status"], body["age_ms"], reply.get("retention_ms")))
    return statuses[0][0] == "aborted" and any(
        status[0] == "expired" for status in statuses
    ), f"(status, age_ms, retention_ms): {statuses[-4:]}"


run_reproduction(run_test, 3, 4)
