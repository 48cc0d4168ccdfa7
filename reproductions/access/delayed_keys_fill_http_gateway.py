"""Writes whose UUID is ahead of the clock keep their slots after the caller disconnects, until the gateway refuses everyone.

With --control the UUIDs have the current time.
"""

import contextlib
import json
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from access_support import IS_CONTROL, Cluster, run_reproduction

REQUEST_COUNT, PROBE_COUNT = 2400, 20
LEAD_MS = 0 if IS_CONTROL else 59_000


def send_and_disconnect(cluster, number):
    digits = f"{time.time_ns() // 10**6 + LEAD_MS:012x}"
    request = {
        "idempotency_key": f"{digits[:8]}-{digits[8:]}-7000-8000-{secrets.token_hex(6)}",
        "timeout_ms": 120_000,
        "operations": [{"op": "insert", "table": "events", "key": str(number), "row": {}}],
    }
    headers = {
        "Content-Type": "application/json",
        "Authorization": "Bearer " + cluster.tokens["logger"],
    }
    connection = cluster.open_http_connection()
    with contextlib.suppress(OSError):
        connection.request("POST", "/v1/transactions", json.dumps(request), headers)
    connection.close()


def main():
    principals = {
        "logger": 'tables.events = ["insert"]',
        "storefront": 'tables.orders = ["insert"]',
    }
    cluster = Cluster(principals, server_arguments=["--memory-limit", "256MiB"]).create_cluster()
    start = time.monotonic()
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(lambda number: send_and_disconnect(cluster, number), range(REQUEST_COUNT))
        )
    assert time.monotonic() - start < 50, f"{REQUEST_COUNT} requests took over 50 s"
    time.sleep(5)
    orders = [
        {"op": "insert", "table": "orders", "key": "ada", "sort_key": str(number), "row": {}}
        for number in range(PROBE_COUNT)
    ]
    errors = [
        reply["error"]
        for order in orders
        if (reply := cluster.run_transaction("storefront", [order]))["status"] != "committed"
    ]
    cause = errors[0]["message"] if errors else ""
    return (
        bool(errors),
        f"{len(errors)} of {PROBE_COUNT} orders failed 5 s after the other principal's last connection had closed {cause}",
    )


run_reproduction(main)
