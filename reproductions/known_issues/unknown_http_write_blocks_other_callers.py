"""One HTTP write with an unavailable home blocks other callers' writes of unlocked, healthy rows.

With --control that write is not sent.
"""

import json
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction


def fetch_location(cluster, key):
    return json.loads(cluster.check_command("locate", key, "--json"))


def main():
    cluster = Cluster(server_count=5, partition_count=32).create_cluster()
    location = fetch_location(cluster, "catalog")
    paused_ids = {
        location["primary"],
        next(server_id for server_id in location["replicas"] if server_id != location["primary"]),
    }
    skus = (f"lamp-{index}" for index in range(1000))
    sku = next(
        sku for sku in skus if not paused_ids <= set(fetch_location(cluster, sku)["replicas"])
    )
    gateway_id, other_id = set(cluster.server_ids) - set(location["replicas"])

    def send_transaction(key, operations, server_id):
        return cluster.send_request(
            "POST",
            "/v1/transactions",
            {"idempotency_key": key, "key_scope": sku, "operations": operations},
            server_id,
        )

    # The largest write selects the home, and the transaction is too large for a direct attempt.
    price_change = [
        {"op": "put", "table": "catalog", "key": "catalog", "row": {"text": "x" * 10000}},
        {"op": "update", "table": "stock", "key": sku, "set": {"price": 40}},
    ]
    assert send_transaction("first-price", price_change, gateway_id)[0] == 200, (
        "the first price change failed"
    )
    for server_id in paused_ids:
        cluster.signal_servers(signal.SIGSTOP, server_id)
    if not IS_CONTROL:
        response = send_transaction("second-price", price_change, gateway_id)
        assert response[0] == 504, f"the second price change got {response}"
    time.sleep(2)
    checkout = [{"op": "update", "table": "stock", "key": sku, "add": {"sold": 1}}]
    responses = []
    for index in range(3):
        response = send_transaction(f"other-{index}", checkout, other_id)
        assert response[0] == 200, f"row {sku} is locked or unavailable: {response}"
        responses.append(send_transaction(f"checkout-{index}", checkout, gateway_id))
    failure_count = sum(status != 200 for status, _ in responses)
    return (
        failure_count > 0,
        f"{failure_count} of 3 checkouts failed at server {gateway_id}, and none at server {other_id}: {responses[-1]}",
    )


run_reproduction(main)
