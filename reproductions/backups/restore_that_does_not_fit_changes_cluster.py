"""A restore whose data exceeds the servers' memory limit passes its check, and leaves the cluster half restored.

The backup has 380 MiB, and each server has --memory-limit 300MiB. With --control the limit is 1GiB.
"""

import stampede
from backup_support import IS_CONTROL, Cluster, create_directory, run_reproduction

PARTITION_COUNT, KEY_COUNT, ROWS_PER_KEY, ROW_BYTES = 256, 4000, 10, 10_000


def main():
    arguments, path = (
        ["--memory-limit", "2GiB", "--durability", "memory"],
        create_directory() / "shop.backup",
    )
    cluster = Cluster(partition_count=PARTITION_COUNT, server_arguments=arguments).create_cluster()
    client = stampede.Client(cluster.get_seeds(), timeout=30)
    for index in range(KEY_COUNT):
        transaction = stampede.Transaction()
        for sort_key in range(ROWS_PER_KEY):
            transaction.put(
                "products", f"sku-{index}", str(sort_key), row={"text": "x" * ROW_BYTES}
            )
        client.execute(transaction)
    cluster.check_command("backup", "--output", path)
    cluster.destroy_cluster()

    arguments = ["--memory-limit", "1GiB" if IS_CONTROL else "300MiB"]
    target = Cluster(partition_count=PARTITION_COUNT, server_arguments=arguments).create_cluster()
    result = target.run_command("restore", "--input", path)
    print(result.stdout, result.stderr[-300:])
    if result.returncode == 0:
        return False, f"restore exited with 0, and loaded {KEY_COUNT * ROWS_PER_KEY} rows"
    present_count = refused_count = 0
    for index in range(100):
        operation = {"op": "get", "table": "products", "key": f"sku-{index}", "sort_key": "0"}
        reply = target.run_transaction([operation], timeout_ms=300)
        refused_count += reply["status"] != "committed"
        present_count += reply["status"] == "committed" and reply["results"][0]["row"] is not None
    return present_count > 0, (
        f"restore exited with {result.returncode}; of 100 sampled rows, {present_count} were written "
        f"and {refused_count} are in partitions that refuse reads"
    )


run_reproduction(main)
