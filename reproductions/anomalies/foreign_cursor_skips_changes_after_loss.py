"""A feed has once dropped over a million changes. Its backup is restored into two clusters at the same time. A cursor of
one of them then acknowledges unread changes of the other. With --control the feed has dropped nothing.
"""

import subprocess
import time

import stampede
from cluster_support import IS_CONTROL, Cluster, run_reproduction, spawn_process

ORDER_COUNT = 10


def read_to_end(client, cursor=None):
    """Returns the keys of the changes, the lost_count, and the cursor of the last page that had changes."""
    keys, lost_count, last_cursor = [], 0, None
    while True:
        page = client.read_feed("fulfilment", cursor)
        cursor, lost_count = page.cursor, lost_count + page.lost_count
        if not page.changes and not page.lost_count:
            return keys, lost_count, last_cursor
        keys += [change.key for change in page.changes[:ORDER_COUNT]]
        last_cursor = cursor


def overflow_feed(cluster):
    """Writes changes until the feed has dropped over a million, and returns that count once the backlog is empty."""
    with stampede.Client(cluster.get_connection_string(), timeout=30) as client:
        transaction = stampede.Transaction()
        for index in range(4000):
            transaction.put("orders", "bulk", f"{index:04}", row={"note": "x" * 100})
        for _ in range(5 if IS_CONTROL else 500):
            client.execute(transaction)
        return read_to_end(client)[1]


def get_new_version(cluster):
    cluster.put_row("probes", "probe", {})
    return cluster.commit_transaction([{"op": "get", "table": "probes", "key": "probe"}])[
        "results"
    ][0]["version"]


def move_consumer_between_restores(backup_path):
    """Returns the number of the second cluster's changes that the consumer receives, and its lost_count."""
    clusters = [Cluster(partition_count=1).create_cluster() for _ in range(2)]
    commands = [cluster.build_command("restore", "--input", backup_path) for cluster in clusters]
    restores = [
        spawn_process(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for command in commands
    ]
    assert [restore.wait(60) for restore in restores] == [0, 0], "a restore failed"
    first, second = sorted(clusters, key=get_new_version)
    print("the log indexes differ by", get_new_version(second) - get_new_version(first))
    for index in range(ORDER_COUNT):
        second.put_row("orders", f"second-{index}", {"quantity": 1})
    first.put_row("orders", "first", {"quantity": 1})
    first_client, second_client = (
        stampede.Client(cluster.get_connection_string()) for cluster in (first, second)
    )
    for client in (first_client, second_client):
        client.resume_feed("fulfilment")
    cursor = read_to_end(first_client)[2]
    time.sleep(0.5)
    keys, reported_count, _ = read_to_end(second_client, cursor)
    for cluster in clusters:
        cluster.destroy_servers()
    return sum("second" in str(key) for key in keys), reported_count


def main():
    source = Cluster(
        partition_count=1, server_arguments=["--failure-timeout-ms", 2000]
    ).create_cluster()
    source.check_command(
        "feed", "create", "fulfilment", "--table", "orders", "--max-bytes", 1 << 20
    )
    lost_count = overflow_feed(source)
    assert IS_CONTROL or lost_count > 1_000_000, f"the feed dropped only {lost_count} changes"
    backup_path = source.directory / "shop.backup"
    source.check_command("backup", "--output", backup_path)
    source.destroy_servers()
    # Two restores that start together occasionally get different eras.
    for _ in range(3):
        received_count, reported_count = move_consumer_between_restores(backup_path)
        if has_bug := received_count < ORDER_COUNT and reported_count == 0:
            break
    return has_bug, (
        f"after {lost_count} earlier drops, the consumer received {received_count} of the second cluster's {ORDER_COUNT} "
        f"changes, with a lost_count of {reported_count}"
    )


run_reproduction(main)
