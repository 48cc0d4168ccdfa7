"""A principal with only the capability metrics sends headers without bodies, and the server refuses others' large requests.

With --control it declares bodies of 1 KiB instead of 32 MiB.
"""

import threading
import time

from access_support import IS_CONTROL, Cluster, run_reproduction

CONTENT_LENGTH = 1 << 10 if IS_CONTROL else 32 << 20
ROUND_COUNT = 20


def declare_bodies(cluster, is_stopping):
    connections = []
    while not is_stopping.wait(0.1):
        connection = cluster.open_http_connection()
        connection.putrequest("POST", "/v1/keys")
        connection.putheader("Authorization", "Bearer " + cluster.tokens["prometheus"])
        connection.putheader("Content-Type", "application/json")
        connection.putheader("Content-Length", str(CONTENT_LENGTH))
        connection.endheaders()
        connections.append(connection)
        if len(connections) > 40:
            connections.pop(0).close()


def main():
    cluster = Cluster({"prometheus": 'capabilities = ["metrics"]'}).create_cluster()
    is_stopping = threading.Event()
    threading.Thread(target=declare_bodies, args=(cluster, is_stopping), daemon=True).start()
    time.sleep(2)
    write = {"op": "put", "table": "carts", "key": "ada", "row": {"items": "x" * 20_000}}
    statuses = []
    for number in range(ROUND_COUNT):
        statuses += [
            cluster.send_request("admin", "/v1/cluster")[0],
            cluster.send_request("admin", "/v1/tables/scan", {"table": "carts"})[0],
            cluster.send_request(
                "admin",
                "/v1/transactions",
                {"idempotency_key": f"cart-{number}", "operations": [write]},
            )[0],
        ]
        time.sleep(0.5)
    is_stopping.set()
    refused_count = statuses.count(503)
    return (
        refused_count > len(statuses) // 4,
        f"{refused_count} of {len(statuses)} status requests, table scans and writes of 20 KB got 503",
    )


run_reproduction(main)
