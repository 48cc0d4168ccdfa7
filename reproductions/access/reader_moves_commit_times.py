"""A principal that may only read moves the commit times of all callers 5 s into the future.

`export --as-of` then omits commits that were acknowledged before that instant. With --control the read has min_timestamp 0.
With --slow-clock one server's clock is 6 s behind (it needs faketime), and 20,000 further reads each add 4.9 s.
"""

import datetime
import subprocess
import sys
import time

from access_support import (
    BINARY,
    GET,
    IS_CONTROL,
    BinaryClient,
    Cluster,
    encode_execute,
    encode_operation,
    run_reproduction,
    spawn_process,
    wait_until,
)

ORDER_COUNT = 20
HAS_SLOW_CLOCK = "--slow-clock" in sys.argv


def repeat_reads(cluster, catalog):
    reads = [
        encode_operation(GET, "stock", cluster.find_key(partition))
        for partition in range(cluster.partition_count)
    ]
    min_timestamp, partition = time.time_ns(), 0
    for _ in range(20_000):
        execute = encode_execute(
            reads[partition], min_timestamp=min_timestamp + 4_900_000_000, consistency=1
        )
        if catalog.run_request(partition, execute)[0] == "committed":
            min_timestamp += 4_900_000_000
        else:
            partition = (partition + 1) % cluster.partition_count


def main():
    cluster = Cluster(
        {"catalog": 'tables.stock = ["read"]', "storefront": 'tables.orders = ["read", "insert"]'}
    )
    if HAS_SLOW_CLOCK:
        library = subprocess.check_output(
            ["faketime", "-m", "-f", "-6", "printenv", "LD_PRELOAD"], text=True
        ).strip()
        cluster.server_environments[3] = {
            "LD_PRELOAD": library,
            "FAKETIME": "-6",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    cluster.create_cluster()
    backup_directory = cluster.directory / "backup"
    spawn_process(
        [BINARY, "backup", "--follow", "--output", backup_directory],
        env=cluster.build_environment(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
    )  # fmt: skip
    is_readable = wait_until(
        lambda: cluster.run_command("export", "--input", backup_directory).returncode == 0, 60
    )
    assert is_readable, "the continuous backup did not start"
    catalog = BinaryClient(cluster, "catalog")
    for partition in range(cluster.partition_count):
        read = encode_operation(GET, "stock", cluster.find_key(partition))
        min_timestamp = 0 if IS_CONTROL else time.time_ns() + 4_950_000_000
        catalog.run_request(
            partition, encode_execute(read, min_timestamp=min_timestamp, consistency=1)
        )
    if HAS_SLOW_CLOCK and not IS_CONTROL:
        repeat_reads(cluster, catalog)

    leads = []
    for number in range(ORDER_COUNT):
        row_key = {"table": "orders", "key": f"shopper-{number}"}
        insert = {"op": "insert", **row_key, "row": {"placed_at": {"$commit_time": True}}}
        results = cluster.commit_transaction("storefront", [insert, {"op": "get", **row_key}])
        leads.append(results[1]["row"]["placed_at"] / 1e6 - time.time())
    time.sleep(1)
    instant = datetime.datetime.now(datetime.UTC).isoformat().replace("+00:00", "Z")
    time.sleep(8)
    lines = cluster.check_command(
        "export", "--input", backup_directory, "--as-of", instant
    ).splitlines()
    omitted_count = ORDER_COUNT - len(lines)
    return max(leads) > 1 or omitted_count > 0, (
        f"commit times were up to {max(leads):.2f} s ahead of the clock, and the export as of 1 s after the last "
        f"acknowledgement omitted {omitted_count} of {ORDER_COUNT} orders"
    )


run_reproduction(main)
