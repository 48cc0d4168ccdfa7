"""Two additions apply in the reverse of their commit order, and a lossy recovery loses the earlier one. The feed has then
shown another row under the stored row's version, and a write on the condition of that version passes.

With --control the additions apply in their commit order.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import stampede
from cluster_support import IS_CONTROL, Cluster, get_outcome, run_reproduction


def find_key(cluster, partition):
    return next(
        key
        for key in (f"key-{index}" for index in range(1000))
        if cluster.locate_key(key) == partition["id"]
    )


def main():
    arguments = ["--failure-timeout-ms", 4000, "--repair-delay-ms", 600_000]
    cluster = Cluster(
        server_count=6, partition_count=16, server_arguments=arguments
    ).create_cluster()
    cluster.check_command("balance", "pause")
    cluster.check_command("feed", "create", "balances", "--table", "accounts")
    status = cluster.get_status()
    system_ids = set(status["system_partition"]["replicas"])
    home = next(entry for entry in status["partitions"] if set(entry["replicas"]) == system_ids)
    participant = next(
        entry for entry in status["partitions"] if not set(entry["replicas"]) & system_ids
    )
    home_key, account_key = find_key(cluster, home), find_key(cluster, participant)
    home_follower_ids = [
        server_id for server_id in home["replicas"] if server_id != home["primary"]
    ]
    survivor_id = next(
        server_id for server_id in participant["replicas"] if server_id != participant["primary"]
    )

    first_client, second_client = (
        stampede.Client(cluster.get_connection_string(), timeout=20) for _ in range(2)
    )
    first, second = stampede.Transaction(), stampede.Transaction()
    # The largest write selects the home.
    first.put("orders", home_key, row={"note": "x" * 1000})
    first.update("accounts", account_key, add={"balance": 100})
    second.update("accounts", account_key, add={"balance": 1})
    cluster.put_row("accounts", account_key, {"balance": 0})
    for client in (first_client, second_client):
        client.get("stock", home_key), client.get("accounts", account_key)
    with ThreadPoolExecutor() as pool:
        if IS_CONTROL:
            second_client.execute(second)
        # The home decides the first transaction, but cannot replicate that decision yet.
        cluster.signal_servers(signal.SIGSTOP, *home_follower_ids)
        first_call = pool.submit(first_client.execute, first)
        time.sleep(0.4)
        if not IS_CONTROL:
            second_client.execute(second)
        time.sleep(0.2)
        cluster.kill_servers(survivor_id)
        cluster.signal_servers(signal.SIGCONT, *home_follower_ids)
        first_call.result()

    feed_rows, cursor = {}, None
    while (page := second_client.read_feed("balances", cursor)).changes:
        feed_rows.update((change.version, change.row) for change in page.changes)
        cursor = page.cursor
    print("the feed's rows by version:", feed_rows)
    time.sleep(3)
    cluster.destroy_servers(*(set(participant["replicas"]) - {survivor_id}))
    cluster.start_servers(*participant["replicas"])
    time.sleep(6)
    cluster.check_command("recover", "--accept-data-loss", "--yes")
    time.sleep(3)

    stored = cluster.commit_transaction([{"op": "get", "table": "accounts", "key": account_key}])[
        "results"
    ][0]
    feed_row = feed_rows.get(stored["version"])
    write = {
        "op": "put",
        "table": "accounts",
        "key": account_key,
        "row": {},
        "if": [{"version": stored["version"]}],
    }
    outcome = get_outcome(cluster.settle_transaction([write]))
    return feed_row not in (None, stored["row"]) and outcome == "committed", (
        f"version {stored['version']} is {feed_row} in the feed and {stored['row']} in the table; a write on the "
        f"condition of that version is {outcome}"
    )


run_reproduction(main)
