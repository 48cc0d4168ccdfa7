"""A CSV import whose rows are all in an available partition succeeds while other partitions are unavailable.

With --control the import has --keep-keys. c14ded4 passes without it.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction

PARTITION_COUNT = 16


def main():
    cluster = Cluster(server_count=6, partition_count=PARTITION_COUNT).create_cluster()
    keys = [cluster.find_key(partition) for partition in range(PARTITION_COUNT)]
    cluster.stop_servers(5, 6)
    time.sleep(2)

    def is_available(key):
        read = [{"op": "get", "table": "prices", "key": key}]
        return cluster.run_transaction(read, timeout_ms=500)["status"] == "committed"

    available_keys = list(filter(is_available, keys))
    assert 0 < len(available_keys) < PARTITION_COUNT, available_keys
    key = available_keys[0]
    flags = ["--table=prices", *(["--keep-keys"] if IS_CONTROL else [])]
    path = cluster.directory / "prices.csv"
    path.write_text(f"key,price\n{key},10\n")
    start = time.monotonic()
    result = cluster.run_command("import", path, *flags, timeout_s=150)
    return (
        result.returncode != 0,
        f"exit code {result.returncode} after {time.monotonic() - start:.1f} s: {result.stderr[-250:]}",
    )


run_reproduction(main)
