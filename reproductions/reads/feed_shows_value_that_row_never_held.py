"""With one wall clock ahead, a feed inverts two additions to one row if a strict read has revealed the first.

A checkout inserts an order and adds 2 to a balance on another server. Once a strict read has returned the order,
another client adds 100 to that balance. The balance is therefore 2 and then 102, but the feed delivers 100 and 102.
Servers 1 and 2 are 20 ms apart, and the wall clock of server 1 is 100 ms ahead.
--control leaves the clock skew out. Needs faketime, gcc and /dev/net/tun.
"""

import collections
import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from routed_cluster import enter_namespace, run_reproduction

CHECKOUT_COUNT, LINK_DELAY_MS, CLOCK_OFFSET, TIMEOUT_S = 20, 20, "+0.1", 10


def restart_with_offset(cluster, node, offset):
    cluster.stop_server(node)
    os.environ.update(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0],
        FAKETIME=offset,
        FAKETIME_DONT_FAKE_MONOTONIC="1",
    )
    cluster.start_server(node)
    del os.environ["LD_PRELOAD"]
    assert cluster.wait_until_ready(), f"node={node} is not ready after its restart"


def run_test(cluster, is_control):
    restart_with_offset(cluster, 0, "+0" if is_control else CLOCK_OFFSET)
    for partition in (0, 1):
        cluster.run_command("migrate", partition, "--to", partition + 1, "--pin").check_returncode()
    order_key, balance_key = cluster.find_key(0), cluster.find_key(1)
    enter_namespace(cluster.namespaces[cluster.clients[0]])
    shop, viewer, bank = (stampede.Client(cluster.addresses) for _ in range(3))
    sort_keys = [str(number) for number in range(CHECKOUT_COUNT)]
    for sort_key in sort_keys:
        bank.execute(stampede.Transaction().put("balances", balance_key, sort_key, row={"n": 0}))
    cluster.run_command("feed", "create", "ledger", "--table=balances").check_returncode()
    cluster.set_delay(0, 1, LINK_DELAY_MS)
    cluster.set_delay(1, 0, LINK_DELAY_MS)
    with ThreadPoolExecutor(1) as pool:
        for sort_key in sort_keys:
            time.sleep(0.3)
            checkout = stampede.Transaction().insert("orders", order_key, sort_key, row={})
            checkout.update("orders", order_key, "count", add={"n": 1})
            checkout.update("balances", balance_key, sort_key, add={"n": 2})
            pending, deadline = pool.submit(shop.execute, checkout), time.monotonic() + TIMEOUT_S
            while viewer.get("orders", order_key, sort_key, consistency="strict") is None:
                assert time.monotonic() < deadline, f"order {sort_key} did not commit"
            deposit = stampede.Transaction().update(
                "balances", balance_key, sort_key, add={"n": 100}
            )
            bank.execute(deposit)
            pending.result()
    histories, page = collections.defaultdict(list), bank.read_feed("ledger")
    while page.changes:
        for change in page.changes:
            histories[change.sort_key].append(change.row["n"])
        page = bank.read_feed("ledger", page.cursor)
    history_counts = collections.Counter(map(tuple, histories.values()))
    wrong_count = CHECKOUT_COUNT - history_counts[2, 102]
    return wrong_count > 0, (
        f"{wrong_count} of {CHECKOUT_COUNT} balances have a history other than (2, 102) in the "
        f"feed: {dict(history_counts)}"
    )


run_reproduction(run_test, 3, 3, flags=("--workers", "1", "--memory-limit", "1GiB"))
