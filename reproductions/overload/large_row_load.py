"""A closed-loop HTTP load that sets one small field of a large row in each transaction."""

import base64
import collections
import http.client
import json
import os
import random
import resource
import threading
import uuid

from storage_support import get_error_code, wait_until


def load_rows(cluster, row_count, row_bytes):
    for number in range(row_count):
        row = {
            "image": {"$base64": base64.b64encode(os.urandom(row_bytes)).decode()},
            "state": "000000",
        }
        cluster.commit_transaction(
            [{"op": "put", "table": "catalog", "key": str(number), "row": row}]
        )


def run_updates(cluster, row_count, client_count, is_finished, timeout_s):
    """Updates rows until is_finished(outcome_counts) is true, or for timeout_s. Returns outcome_counts."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    outcome_counts, start_event, stop_event = (
        collections.Counter(),
        threading.Event(),
        threading.Event(),
    )

    def run_client(connection):
        connection.connect()
        start_event.wait()
        while not stop_event.is_set():
            operation = {
                "op": "update",
                "table": "catalog",
                "key": str(random.randrange(row_count)),
                "set": {"state": f"{random.randrange(10**6):06}"},
            }
            body = json.dumps({"operations": [operation], "idempotency_key": uuid.uuid4().hex})
            try:
                connection.request(
                    "POST", "/v1/transactions", body.encode(), {"Content-Type": "application/json"}
                )
                outcome = get_error_code(json.loads(connection.getresponse().read()))
            except (OSError, http.client.HTTPException):
                outcome_counts["connection"] += 1
                return
            outcome_counts[outcome] += 1

    connections = [
        http.client.HTTPConnection(cluster.get_http_address(1 + number % 3), timeout=20)
        for number in range(client_count)
    ]
    threads = [
        threading.Thread(target=run_client, args=(connection,), daemon=True)
        for connection in connections
    ]
    for thread in threads:
        thread.start()
    start_event.set()
    wait_until(lambda: is_finished(outcome_counts), timeout_s)
    stop_event.set()
    for thread in threads:
        thread.join()
    return dict(outcome_counts)
