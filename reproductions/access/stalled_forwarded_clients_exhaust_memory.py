"""Stalled clients that use one server as a proxy for another (Caller 2) are never closed, and their buffers block all writes.

The principal has only the capability metrics. With --control the same clients connect without a proxy.
It needs its own network namespace, and a limit of 18,000 open files.
"""

import os
import resource
import socket
import struct
import time
from pathlib import Path

from access_support import (
    IS_CONTROL,
    SERVER_PARTITION,
    BinaryConnection,
    Cluster,
    encode_varint,
    run_reproduction,
)

CONNECTION_COUNT, MEMORY_LIMIT_MIB, PROBE_COUNT = 4000, 256, 5
# The responses on each connection fill the buffers of the proxy, and leave none at its target.
RESPONSE_BYTES = 190_000
GET_ROUTING = struct.pack("<IH", 2, SERVER_PARTITION) + b"\x01\x02"


def main():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # Small socket buffers in this network namespace bound the kernel's memory.
    is_isolated = (
        all(name == "lo" for _, name in socket.if_nameindex())
        or not Path(os.sep, "proc", "net", "route").read_text().splitlines()[1:]
    )
    assert is_isolated, "this script needs its own network namespace"
    for name in ("tcp_rmem", "tcp_wmem"):
        Path(os.sep, "proc", "sys", "net", "ipv4", name).write_text("4096 16384 32768")
    principals = {
        "prometheus": 'capabilities = ["metrics"]',
        "storefront": 'tables.orders = ["insert"]',
    }
    cluster = Cluster(
        principals, server_arguments=["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"]
    ).create_cluster()
    caller = {} if IS_CONTROL else {"caller_prefix": b"\x02", "caller_suffix": encode_varint(2)}
    connections = [
        BinaryConnection(cluster, "prometheus", 1, **caller) for _ in range(CONNECTION_COUNT)
    ]
    request_count = RESPONSE_BYTES // (
        8 + len(connections[0].run_request(SERVER_PARTITION, b"\x02")[1])
    )
    for connection in connections:
        connection.socket.sendall(request_count * GET_ROUTING)
        time.sleep(0.005)
    time.sleep(20)

    orders = [
        {"op": "insert", "table": "orders", "key": f"shopper-{number}", "row": {}}
        for number in range(PROBE_COUNT)
    ]
    replies = [
        cluster.run_transaction("storefront", [order], server_id=3, timeout_ms=2000)
        for order in orders
    ]
    codes = [reply["error"]["code"] for reply in replies if reply["status"] != "committed"]
    memory_mib = [cluster.read_memory_mib(server_id) for server_id in cluster.server_ids]
    return bool(codes), (
        f"20 s after the clients had stalled, {len(codes)} of {PROBE_COUNT} orders failed {set(codes) or ''}, "
        f"and the empty servers held {memory_mib} MiB under a limit of {MEMORY_LIMIT_MIB}"
    )


run_reproduction(main)
