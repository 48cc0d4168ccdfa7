"""`export --as-of T` includes every commit that was acknowledged before the wall-clock time T.

All servers share one clock, and are killed and restarted before the writes. With --control they keep running.
"""

import json
import subprocess
import time
from datetime import UTC, datetime

from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    run_reproduction,
    spawn_process,
    wait_until,
)

ROUND_COUNT = 3
WRITES_PER_ROUND = 20
TIMEOUT_S = 10


def main():
    cluster = Cluster(server_count=4, partition_count=16).create_cluster()
    backup_directory = cluster.directory / "backup"
    spawn_process(
        cluster.build_command("backup", "--follow", "--output", backup_directory),
        stderr=subprocess.DEVNULL,
    )
    acknowledged_keys = set()

    def export_keys(*arguments, check):
        command = [BINARY, "export", "--input", backup_directory, "--table", "orders", *arguments]
        deadline = time.monotonic() + TIMEOUT_S
        result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S)
        # The last stored cut can lie between the last commit and the requested time.
        while b"the backup lacks the time" in result.stderr and time.monotonic() < deadline:
            result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S)
        if check:
            result.check_returncode()
        lines = map(json.loads, result.stdout.splitlines())
        return {line["key"] for line in lines if "key" in line}

    def write_orders():
        """Returns a time after the last acknowledgement, once the backup has all orders."""
        for _ in range(WRITES_PER_ROUND):
            key = f"order-{len(acknowledged_keys)}"
            cluster.commit_transaction(
                [
                    {"op": "put", "table": "orders", "key": key, "row": {"quantity": 1}},
                    {"op": "update", "table": "stock", "key": "boots", "add": {"sold": 1}},
                ]
            )
            acknowledged_keys.add(key)
        end_time = datetime.now(UTC).isoformat()
        time.sleep(1)
        assert wait_until(lambda: export_keys(check=False) == acknowledged_keys, TIMEOUT_S), (
            f"the backup did not have all orders within {TIMEOUT_S} s"
        )
        return end_time

    write_orders()
    missing_counts = []
    for _ in range(ROUND_COUNT):
        if not IS_CONTROL:
            cluster.stop_servers()
            cluster.start_servers()
            cluster.wait_until_ready(path="/healthz")
        exported_keys = export_keys("--as-of", write_orders(), check=True)
        missing_counts.append(len(acknowledged_keys - exported_keys))
    return any(missing_counts), f"acknowledged orders that each export lacks: {missing_counts}"


run_reproduction(main)
