"""`Shop.pay_order` answers False and True for one payment if the order expires while its hold's partition is down.

`--control` stops no server, and delays the first webhook until the order has expired.
"""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import stampede
from recovery_support import BINARY, IS_CONTROL, Cluster, run_reproduction

sys.path.insert(0, str(Path(os.environ["STAMPEDE_CHECKOUT"]) / "python/examples"))
from shop import Line, Shop

HOLD_S = 6
SERVER_COUNT = 6


def locate_key(cluster, key):
    return json.loads(
        subprocess.check_output([BINARY, "locate", key, "--json", "--cluster", cluster.get_seeds()])
    )


def choose_keys(cluster):
    """Returns a sku, the servers to stop, and a shopper whose partition keeps its quorum without them."""
    locations = {f"key-{index}": locate_key(cluster, f"key-{index}") for index in range(60)}
    for sku, location in locations.items():
        stopped_ids = location["replicas"]
        for shopper, other in locations.items():
            if (
                len(set(other["replicas"]) & set(stopped_ids)) <= 1
                and other["primary"] not in stopped_ids
            ):
                return sku, stopped_ids, shopper
    raise RuntimeError("every two partitions share their quorum")


def main():
    arguments = ["--memory-limit", "1GiB", "--repair-delay-ms", "600000"]
    cluster = Cluster(
        server_count=SERVER_COUNT, partition_count=32, server_arguments=arguments
    ).create_cluster()
    sku, stopped_ids, shopper = choose_keys(cluster)
    client = stampede.Client(cluster.get_seeds())
    shop = Shop(client, hold_seconds=HOLD_S)
    shop.add_product(sku, price=40, stock={"east": 1})
    order_id = client.generate_key(shopper)
    shop.reserve_order(shopper, order_id, [Line(sku, 1, 40)], ["east"])
    time.sleep(0.5)
    if IS_CONTROL:
        time.sleep(HOLD_S)
    else:
        cluster.stop_servers(*stopped_ids, signal_number=signal.SIGKILL)
        time.sleep(1.5)
    first_webhook = ThreadPoolExecutor().submit(shop.pay_order, shopper, order_id, "payment-1")
    time.sleep(HOLD_S)
    second_webhook = ThreadPoolExecutor().submit(shop.pay_order, shopper, order_id, "payment-1")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.start_servers(*stopped_ids)
    answers = [first_webhook.result(60), second_webhook.result(60)]
    state = (client.get("orders", shopper, order_id) or {}).get("state")
    message = f"{answers.count(False)} of 2 webhooks return the payment, answers {answers}, order state {state!r}"
    return state == "paid" and False in answers, message


run_reproduction(main)
