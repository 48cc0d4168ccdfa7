"""A principal that may only read sends Prepares without an Execute, and their read locks fail every checkout of the row.

With --control it sends the same reads as Executes.
"""

import random
import struct
import threading
import time

from access_support import (
    GET,
    IS_CONTROL,
    SERVER_PARTITION,
    BinaryClient,
    Cluster,
    Reader,
    encode_bytes,
    encode_execute,
    encode_operation,
    encode_varint,
    run_reproduction,
)

INTERVAL_S = 0.02
PRINCIPALS = {
    "catalog": 'tables.stock = ["read"]',
    "storefront": 'tables.stock = ["read", "add:available"]',
}


def fetch_tokens(client):
    tokens = {}
    for connection in client.connections:
        reader = Reader(connection.run_request(SERVER_PARTITION, b"\x0b")[1])
        for _ in range(reader.read_varint()):
            partition = reader.read_varint()
            tokens[partition] = reader.read_varint()
    return tokens


def send_reads(cluster, is_stopping):
    catalog, partition, read = (
        BinaryClient(cluster, "catalog"),
        cluster.locate_key("lamp"),
        encode_operation(GET, "stock", "lamp"),
    )
    home, tokens = (partition + 1) % cluster.partition_count, fetch_tokens(catalog)
    # This leaves the connection to the primary in front.
    catalog.run_request(partition, encode_execute(read))
    while not is_stopping.wait(INTERVAL_S):
        if IS_CONTROL:
            catalog.run_request(partition, encode_execute(read))
            continue
        attempt = struct.pack("<QII", random.getrandbits(63), 1, tokens[home])
        # Prepare: home, attempt, no id, priority 0 and operations.
        prepare = (
            b"\x00\x09" + encode_varint(home) + attempt + b"\x00" + bytes(8) + encode_bytes(read)
        )
        catalog.connections[0].send_request(partition, prepare)


def main():
    cluster = Cluster(PRINCIPALS).create_cluster()
    cluster.commit_transaction(
        "admin", [{"op": "put", "table": "stock", "key": "lamp", "row": {"available": 1000}}]
    )
    is_stopping = threading.Event()
    threading.Thread(target=send_reads, args=(cluster, is_stopping), daemon=True).start()
    time.sleep(2)
    checkout = {
        "op": "update",
        "table": "stock",
        "key": "lamp",
        "add": {"available": -1},
        "if": [{"field": "available", "gte": 1}],
    }
    start = time.monotonic()
    replies = [
        cluster.run_transaction("storefront", [checkout], key_scope="lamp") for _ in range(4)
    ]
    duration_s = time.monotonic() - start
    is_stopping.set()
    codes = [reply["error"]["code"] for reply in replies if reply["status"] != "committed"]
    return (
        bool(codes),
        f"{len(codes)} of 4 checkouts failed {codes}, in {duration_s:.2f} s, beside {1 / INTERVAL_S:.0f} reads a second",
    )


run_reproduction(main)
