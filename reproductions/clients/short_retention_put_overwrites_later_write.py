"""Following docs/modelling.md over HTTP ("a key with a short retention") still loses an acknowledged write.

The client's packets are dropped for 15 s. It resends the put under its key until it has a definite answer, and then puts a second cart.
The first connection stays open, as under a caller's deadline or in a reverse proxy, unless --close is given.
With --control the keys have the default retention.
"""

import http.client
import json
import sys
import time

from client_support import (
    CLIENT_MATCH,
    IS_CONTROL,
    Cluster,
    mark_client_connections,
    run_main,
    set_packet_rules,
    wait_until,
)

OUTAGE_S, RETENTION_MS = 15, 5000
FIRST_CART, SECOND_CART = {"lamp": 1}, {"lamp": 1, "boots": 2}


def create_put(cart, key):
    retention = {} if IS_CONTROL else {"key_retention_ms": RETENTION_MS}
    return {
        "idempotency_key": key,
        **retention,
        "operations": [{"op": "put", "table": "carts", "key": "ada", "row": cart}],
    }


def main():
    with Cluster() as cluster:
        mark_client_connections()

        def send_transaction(body):
            status, response = cluster.send_request("POST", "/v1/transactions", body)
            assert status == 200, response
            return response

        def get_cart():
            return send_transaction(
                {"operations": [{"op": "get", "table": "carts", "key": "ada"}]}
            )["results"][0]["row"]

        send_transaction(create_put({}, "initial"))
        connection = http.client.HTTPConnection(cluster.servers[1]["http_address"], timeout=2)
        connection.connect()
        set_packet_rules(f"{CLIENT_MATCH} ct direction original drop")
        start = time.monotonic()
        try:
            connection.request(
                "POST",
                "/v1/transactions",
                json.dumps(create_put(FIRST_CART, "first")).encode(),
                {"Content-Type": "application/json"},
            )
            connection.getresponse()
            raise AssertionError("the put was answered during the outage")
        except TimeoutError:
            if "--close" in sys.argv:
                connection.close()
        time.sleep(max(0, start + OUTAGE_S - time.monotonic()))
        set_packet_rules()
        send_transaction(create_put(FIRST_CART, "first"))
        send_transaction(create_put(SECOND_CART, "second"))
        acknowledged_s = time.monotonic() - start
        is_overwritten = wait_until(lambda: get_cart() != SECOND_CART, 22)
        return (
            is_overwritten,
            f"cart {SECOND_CART} was acknowledged at {acknowledged_s:.1f} s; at {time.monotonic() - start:.1f} s it is {get_cart()}",
        )


run_main(main)
