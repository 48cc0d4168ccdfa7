"""Large reads of one HTTP caller make small writes of other callers at the same server time out.

With --control the same reads run, but the small writes go to the HTTP port of another server.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_reproduction
from harness.credentials import SecureCluster

READ_COUNT, WRITE_COUNT = 800, 24


def main():
    principals = {"catalog": 'tables.images = ["read"]', "storefront": 'tables.orders = ["insert"]'}
    cluster = SecureCluster(
        principals, partition_count=4, server_arguments=["--memory-limit", "1GiB"]
    )
    cluster.create_cluster()
    catalog, storefront = map(cluster.select_principal, principals)
    cluster.put_row("images", "lamp", {"data": "x" * 1_000_000})
    shoppers = [
        cluster.find_key(partition, "shopper") for partition in range(cluster.partition_count)
    ]
    connections = [cluster.open_http_connection(1) for _ in range(READ_COUNT)]
    for connection in connections:
        connection.connect()
    request = json.dumps(
        {"operations": 8 * [{"op": "get", "table": "images", "key": "lamp"}], "timeout_ms": 60_000}
    )
    for connection in connections:
        connection.request("POST", "/v1/transactions", request, catalog.get_http_headers())

    def insert_order(number):
        time.sleep(0.05 * number)
        shopper, start = shoppers[number % len(shoppers)], time.monotonic()
        order = {
            "op": "insert",
            "table": "orders",
            "key": shopper,
            "sort_key": str(number),
            "row": {},
        }
        reply = storefront.run_transaction([order], 2 if IS_CONTROL else 1, key_scope=shopper)
        return time.monotonic() - start, reply.get("error", {}).get("code")

    with ThreadPoolExecutor(WRITE_COUNT) as executor:
        results = list(executor.map(insert_order, range(WRITE_COUNT)))
    codes, max_duration_s = (
        [code for _, code in results if code],
        max(duration_s for duration_s, _ in results),
    )
    return (
        bool(codes) or max_duration_s > 3,
        f"{len(codes)} of {WRITE_COUNT} small writes failed {set(codes) or ''}, and the slowest took {max_duration_s:.2f} s",
    )


run_reproduction(main)
