"""An export with a row above 1 MiB, which 0.2.0 has stored, cannot be imported.

$STAMPEDE_6C2C1C5 is version 0.2.0. With --control the row stays below the limit.
"""

import os

import cluster_support
import stampede
from cluster_support import BINARY, IS_CONTROL, Cluster, run_reproduction
from stampede import Chosen, Transaction

TEXT_BYTES = (1 << 20) - (1000 if IS_CONTROL else 100)


def main():
    cluster_support.BINARY = os.environ["STAMPEDE_6C2C1C5"]
    source = Cluster(partition_count=2).create_cluster()
    cluster_support.BINARY = BINARY
    client = stampede.Client(source.get_connection_string(), timeout=30)
    client.execute(Transaction().put("carts", "ada", "a", row={"count": 1, "note": "x" * 3000}))
    transaction = Transaction().update(
        "stock", "ada", first_of=["w" * 255], set={"available": 1}, conditions=[{"exists": False}]
    )
    transaction.put("documents", "ada", row={"text": bytes(TEXT_BYTES)})
    transaction.update("carts", "ada", "a", add={"count": 1})
    transaction.scan("carts", "ada", prefix="b").delete("carts", "ada", "a")
    client.execute(transaction.update("documents", "ada", set={"warehouse": Chosen(0)}))
    path = source.directory / "rows.jsonl"
    source.check_command("export", "--output", path)
    target = Cluster(partition_count=2).create_cluster()
    result = target.run_command("import", path)
    assert result.returncode == 0 or "line " in result.stderr, result.stderr
    return (
        result.returncode != 0,
        f"import exited with {result.returncode}: {result.stderr.strip()[-200:]}",
    )


run_reproduction(main)
