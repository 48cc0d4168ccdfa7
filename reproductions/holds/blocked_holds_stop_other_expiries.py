"""Blocked holds of one SKU keep the holds of every other SKU in their partition from expiring.

Two servers stop, so the home of one transaction loses its quorum. That transaction has locked the stock
of the first SKU in a partition that stays available. With --control the first SKU has 100 holds, not 300.
"""

import contextlib
import json
import signal
import threading
import time

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction
from stampede import ExpiryUpdate, Transaction

BLOCKED_HOLD_COUNT = 100 if IS_CONTROL else 300
BLOCKED_TTL_S = 3
OBSERVATION_S = 10
MAX_SETUP_ATTEMPT_COUNT = 10
TAKE_ONE = {"add": {"available": -1}, "conditions": [{"field": "available", "gte": 1}]}


def add_hold(transaction, sku, order_id, ttl):
    reversal = ExpiryUpdate("stock", sku, add={"available": 1})
    transaction.update("stock", sku, **TAKE_ONE)
    return transaction.insert("holds", sku, order_id, row={}, ttl=ttl, on_expire=[reversal])


def select_partitions(cluster):
    """Returns a home, a stock partition, and two servers that only the home needs for its quorum."""
    partitions = json.loads(cluster.send_request("GET", "/v1/cluster")[1])["partitions"]
    partitions = [item for item in partitions if item["id"] in range(cluster.partition_count)]
    for home in partitions:
        for stock in partitions:
            servers = set(home["replicas"]) - set(stock["replicas"])
            if len(servers) >= 2 and home["primary"] in servers:
                return home["id"], stock["id"], [home["primary"], min(servers - {home["primary"]})]
    raise RuntimeError(f"no two partitions have suitable servers: {partitions}")


def lock_stock(cluster, shopper, sku, servers):
    """Stops servers while transactions write the stock of sku. Returns whether an intent has stayed."""
    is_stopped = threading.Event()

    def write_rows():
        with stampede.Client(cluster.get_seeds(), timeout=0.3) as client:
            for _ in range(10_000):
                # The hottest row selects the home.
                audit = Transaction().update("audits", shopper, add={"count": 1})
                audit.update("audits", shopper, set={"sku": sku})
                with contextlib.suppress(stampede.StampedeError):
                    client.execute(audit.update("stock", sku, set={"is_audited": True}))
                if is_stopped.is_set():
                    return

    threads = [threading.Thread(target=write_rows) for _ in range(4)]
    for thread in threads:
        thread.start()
    time.sleep(0.3)
    cluster.signal_servers(signal.SIGSTOP, *servers)
    is_stopped.set()
    for thread in threads:
        thread.join()
    live_addresses = [cluster.addresses[id] for id in cluster.server_ids if id not in servers]
    with stampede.Client(live_addresses, timeout=1) as client:
        try:
            client.get("stock", sku)
        except stampede.RetryableError:
            return True
    return False


def main():
    server_arguments = ["--memory-limit", "1GiB", "--repair-delay-ms", 600_000]
    cluster = Cluster(5, 16, server_arguments=server_arguments).create_cluster()
    cluster.check_command("balance", "pause")
    for attempt in range(MAX_SETUP_ATTEMPT_COUNT):
        home, stock_partition, servers = select_partitions(cluster)
        shopper = cluster.find_key(home, "shopper")
        lamp, boots = (
            cluster.find_key(stock_partition, f"{name}{attempt}") for name in ("lamp", "boots")
        )
        with stampede.Client(cluster.get_seeds()) as client:
            setup = Transaction().put("stock", boots, row={"available": 1})
            setup.put("stock", lamp, row={"available": BLOCKED_HOLD_COUNT})
            for order_number in range(BLOCKED_HOLD_COUNT):
                add_hold(setup, lamp, str(order_number), BLOCKED_TTL_S)
            client.execute(setup)
        if lock_stock(cluster, shopper, lamp, servers):
            break
        cluster.signal_servers(signal.SIGCONT, *servers)
        time.sleep(BLOCKED_TTL_S)
        cluster.wait_until_ready()
    else:
        raise RuntimeError(f"no intent stayed in {MAX_SETUP_ATTEMPT_COUNT} attempts")
    time.sleep(BLOCKED_TTL_S)

    client = stampede.Client(
        [cluster.addresses[id] for id in cluster.server_ids if id not in servers]
    )
    client.execute(add_hold(Transaction(), boots, "1", ttl=0.2))
    expiry_time, sold_out_count = time.monotonic() + 0.2, 0
    time.sleep(0.2)
    while time.monotonic() < expiry_time + OBSERVATION_S:
        try:
            client.execute(Transaction().update("stock", boots, **TAKE_ONE))
            break
        except stampede.ConditionFailedError:
            sold_out_count += 1
            time.sleep(0.1)
    delay_s = time.monotonic() - expiry_time
    has_bug = delay_s >= OBSERVATION_S
    return has_bug, (
        f"beside {BLOCKED_HOLD_COUNT} blocked holds of another SKU, the held unit "
        f"{'had not returned' if has_bug else 'returned'} {delay_s:.1f} s after its expiry time, "
        f"and {sold_out_count} checkouts were told sold out"
    )


run_reproduction(main)
