"""`restore` must not load part of a backup before a primary of version 0.2.0 refuses its row above 1 MiB.

1. Version 0.2.0 ($STAMPEDE_6C2C1C5) stores 500 small rows and one above the limit. This version backs them up.
2. The target is in a rolling upgrade: server 1 has this version, and servers 2 and 3 have 0.2.0.
3. `restore` must succeed, or change nothing. It is tried on up to three targets, because the primary varies.

With --control the row stays below the limit.
"""

import os
import signal

import stampede
from stampede import Chosen, Transaction
from standby_support import BINARY, IS_CONTROL, Cluster, run_reproduction

OLD_BINARY = os.environ["STAMPEDE_6C2C1C5"]
ROW_COUNT, TEXT_BYTES = 500, (1 << 20) - (1000 if IS_CONTROL else 100)


def store_large_row(client):
    client.execute(Transaction().put("carts", "ada", "a", row={"count": 1, "note": "x" * 3000}))
    transaction = Transaction().update(
        "stock", "ada", first_of=["w" * 255], set={"available": 1}, conditions=[{"exists": False}]
    )
    transaction.put("documents", "ada", row={"text": bytes(TEXT_BYTES)})
    transaction.update("carts", "ada", "a", add={"count": 1})
    transaction.scan("carts", "ada", prefix="b").delete("carts", "ada", "a")
    client.execute(transaction.update("documents", "ada", set={"warehouse": Chosen(0)}))


def create_mixed_cluster():
    cluster = Cluster(binary=OLD_BINARY, server_arguments=["--shutdown-delay-ms", 0])
    cluster.create_cluster().stop_servers(1, signal_number=signal.SIGTERM)
    cluster.binary = BINARY
    cluster.start_servers(1)
    cluster.wait_until_ready()
    return cluster


def main():
    source = Cluster(binary=OLD_BINARY).create_cluster()
    source.commit_transaction(
        [{"op": "put", "table": "orders", "key": f"{key}", "row": {}} for key in range(ROW_COUNT)]
    )
    store_large_row(stampede.Client(source.get_seeds(), timeout=30))
    path = source.directory / "shop.backup"
    source.check_command("backup", "--output", path, binary=BINARY)
    source.stop_servers()
    for _ in range(3):
        target = create_mixed_cluster()
        result = target.run_command("restore", "--input", path)
        if result.returncode != 0:
            break
        target.destroy_cluster()
    else:
        return False, "3 restores succeeded"
    gets = [[{"op": "get", "table": "orders", "key": f"{key}"}] for key in range(20)]
    replies = [target.run_transaction(get, timeout_ms=300) for get in gets]
    stored_count = sum(
        reply["status"] == "committed" and reply["results"][0]["row"] is not None
        for reply in replies
    )
    return stored_count > 0, (
        f"restore exited with {result.returncode}, and {stored_count} of {len(gets)} sampled rows "
        f"are stored: {result.stderr.strip()[-220:]}"
    )


run_reproduction(main)
