"""A returning server that cannot fit its copies exceeds its memory limit by one image for each worker.

With --control, it returns with one worker instead of four.
"""

import json
import re
import time
from pathlib import Path

import stampede
from storage_support import IS_CONTROL, Cluster, require_condition, run_test

PARTITION_COUNT, ROWS_PER_PARTITION, ROW_BYTES = 4, 600, 500_000
LIMIT_MIB, MARGIN_MIB, OBSERVATION_S = 400, 512, 20


def find_keys(cluster):
    """Returns one partition key of each partition."""
    keys = {}
    for index in range(200):
        keys.setdefault(
            json.loads(cluster.send_request(1, "GET", f"/v1/locate?key=key-{index}")[1])[
                "partition"
            ],
            f"key-{index}",
        )
    return keys.values()


def read_memory_mib(process, field):
    return (
        int(re.search(field + r":\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
        >> 10
    )


def check_catch_up():
    # Memory durability only saves the test's disk space.
    with Cluster(3, PARTITION_COUNT, durability="memory", memory_limit="2GiB") as cluster:
        cluster.start_cluster()
        cluster.stop_servers([3])
        with stampede.Client(",".join(map(cluster.get_address, cluster.indexes))) as client:
            for key in find_keys(cluster):
                for index in range(ROWS_PER_PARTITION):
                    transaction = stampede.Transaction()
                    transaction.put("rows", key, str(index), row={"bytes": b"x" * ROW_BYTES})
                    client.execute(
                        transaction, idempotency_key=client.generate_key(key), until_settled=True
                    )
        worker_count = 1 if IS_CONTROL else 4
        cluster.start_server(3, workers=worker_count, memory_limit=f"{LIMIT_MIB}MiB")
        time.sleep(OBSERVATION_S)
        require_condition(cluster.is_running(3), "server 3 has exited")
        peak_mib, resident_mib = (
            read_memory_mib(cluster.processes[3], field) for field in ("VmHWM", "VmRSS")
        )
        return peak_mib > LIMIT_MIB + MARGIN_MIB, (
            f"with --workers {worker_count} --memory-limit {LIMIT_MIB}MiB, server 3 peaked at {peak_mib} MiB "
            f"and holds {resident_mib} MiB; the bound is {LIMIT_MIB + MARGIN_MIB} MiB"
        )


run_test(check_catch_up)
