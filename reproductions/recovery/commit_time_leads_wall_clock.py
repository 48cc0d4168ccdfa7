"""With one wall clock, `export --as-of T` omits a commit that was acknowledged just before T.

Strict reads of hot rows keep the cuts running. One server stalls for 6 ms before some of its socket
reads, as if it were descheduled. --control leaves the stalls out. Needs strace.
"""

import itertools
import json
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import stampede
from recovery_support import (
    BINARY,
    IS_CONTROL,
    Cluster,
    run_reproduction,
    spawn_process,
    wait_until,
)

LOAD_DURATION_S = 10
WRITER_COUNT = 4
TIMEOUT_S = 10
STALL_COMMAND = [
    *("strace", "-qf", "-o", os.devnull, "-e", "trace=recvfrom,read"),
    *("-e", "inject=recvfrom,read:delay_enter=6000:when=1+61"),
]


def write_orders(client, writer_index, deadline):
    """Yields each commit time minus the time of its response in microseconds, that time, and the key."""
    for number in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        key, transaction = f"{writer_index}-{number}", stampede.Transaction()
        transaction.put("orders", key, row={"time": stampede.COMMIT_TIME}).get("orders", key)
        for item in random.sample("abcd", 2) if writer_index % 2 else []:
            transaction.update("stock", item, add={"sold": 1})
        commit, end_time = client.execute(transaction), datetime.now(UTC)
        yield commit.get_row(1)["time"] - round(end_time.timestamp() * 1e6), end_time, key


def main():
    cluster = Cluster(partition_count=16).create_cluster()
    backup_directory = cluster.directory / "backup"
    spawn_process(
        cluster.build_command("backup", "--follow", "--output", backup_directory),
        stderr=subprocess.DEVNULL,
    )

    def export_orders(end_time):
        """Returns the keys at `end_time` once the backup has that time, or at its last cut for None."""
        results = []

        def try_export():
            command = [BINARY, "export", "--input", backup_directory, "--table", "orders"]
            command += ["--as-of", end_time.isoformat()] if end_time else []
            results.append(subprocess.run(command, capture_output=True, timeout=TIMEOUT_S))
            return results[-1].returncode == 0

        assert wait_until(try_export, TIMEOUT_S), f"the export failed: {results[-1].stderr}"
        return {json.loads(line)["key"] for line in results[-1].stdout.splitlines()}

    export_orders(None)
    if not IS_CONTROL:
        spawn_process([*STALL_COMMAND, "-p", cluster.processes[1].pid])
    deadline = time.monotonic() + LOAD_DURATION_S
    with stampede.Client(cluster.get_seeds()) as client, ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [write_orders(client, index, deadline) for index in range(WRITER_COUNT)]
        commits = itertools.chain.from_iterable(pool.map(list, writers))
        while time.monotonic() < deadline:
            client.execute(
                stampede.Transaction().get("stock", "a").get("stock", "b").get("stock", "c")
            )
        lead_us, end_time, key = max(commits)
    is_missing = key not in export_orders(end_time)
    return is_missing, f"the greatest lead of a commit time over its response is {lead_us} us"


run_reproduction(main)
