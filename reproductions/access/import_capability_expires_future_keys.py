"""A principal with only the capability import makes the cluster refuse every new UUID key for 24 hours.

With --control it raises the floor to the current time, as `stampede import` does.
"""

import secrets
import time

from access_support import IS_CONTROL, BinaryClient, Cluster, encode_varint, run_reproduction

REQUEST_COUNT = 10


def create_uuid():
    digits = f"{time.time_ns() // 10**6:012x}"
    return f"{digits[:8]}-{digits[8:]}-7000-8000-{secrets.token_hex(6)}"


def main():
    cluster = Cluster(
        {"importer": 'capabilities = ["import"]', "storefront": 'tables.orders = ["insert"]'}
    ).create_cluster()
    importer = BinaryClient(cluster, "importer")
    floor_ms = time.time_ns() // 10**6 + (0 if IS_CONTROL else 86_400_000)
    for partition in range(cluster.partition_count):
        # RaiseKeyFloor
        importer.run_request(partition, b"\x00\x12" + encode_varint(floor_ms))
    # An import may expire the UUIDs of the next 61 s.
    time.sleep(65)
    order = {"op": "insert", "table": "orders", "key": "ada", "row": {}}
    replies = [
        cluster.run_transaction(
            "storefront", [{**order, "sort_key": str(number)}], idempotency_key=create_uuid()
        )
        for number in range(REQUEST_COUNT)
    ]
    expired_count = sum(reply["status"] == "expired" for reply in replies)
    return (
        expired_count > 0,
        f"{expired_count} of {REQUEST_COUNT} writes under new UUIDs got key_expired 65 s after the request",
    )


run_reproduction(main)
