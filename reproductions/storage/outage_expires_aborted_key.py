"""After an import of an export (or, with --restore, a restore), an outage changes a key's status from `aborted` to `expired`.

With --control the cluster keeps running for the same time, and then restarts at once.
"""

import json
import shutil
import sys
import time

from storage_support import IS_CONTROL, Cluster, require_condition, run_test

KEY_DELAY_S, OUTAGE_S = 4, 8


def query_key(cluster, key, send_time):
    body = {"idempotency_key": key, "age_ms": int((time.monotonic() - send_time) * 1000) + 1}
    reply = json.loads(cluster.send_request(1, "POST", "/v1/transactions/status", body)[1])
    print(body, "->", reply)
    return reply["status"]


def test_outage():
    with Cluster(3, 4) as cluster:
        cluster.start_cluster()
        cluster.commit_transaction(
            [{"op": "put", "table": "stock", "key": "lamp", "row": {"available": 5}}]
        )
        path, is_restore = str(cluster.directory / "rows.jsonl"), "--restore" in sys.argv
        cluster.run_command(
            "backup" if is_restore else "export", "--output", path
        ).check_returncode()
        cluster.stop_servers()
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_cluster()
        cluster.run_command(
            *(["restore", "--input", path] if is_restore else ["import", path])
        ).check_returncode()
        load_time = time.monotonic()
        time.sleep(KEY_DELAY_S)
        send_time = time.monotonic()
        require_condition(
            query_key(cluster, "queried-before", send_time) == "aborted",
            "the key is not aborted before the outage",
        )
        time.sleep(OUTAGE_S * IS_CONTROL)
        cluster.stop_servers()
        time.sleep(OUTAGE_S * (not IS_CONTROL))
        for index in cluster.indexes:
            cluster.start_server(index)
        require_condition(
            cluster.wait_until_ready(30), "/readyz was not 200 within 30 s of the restart"
        )
        statuses = {
            key: query_key(cluster, key, send_time)
            for key in ("queried-before", "lost-in-the-outage")
        }
        return (
            statuses["queried-before"] != "aborted",
            f"{time.monotonic() - load_time:.1f} s after the rows were loaded: {statuses}",
        )


run_test(test_outage)
