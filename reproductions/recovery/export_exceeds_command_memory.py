"""`export` of small expiring rows needs more than three times the larger of 1 GiB and one partition.

It needs 4 CPUs and 7 GiB of memory. With --control the same rows are in 256 partitions instead of 4.
"""

import os
import subprocess

from recovery_support import BINARY, IS_CONTROL, Cluster, run_reproduction, spawn_process

MAX_MEMORY_MIB = 3 * 1024
ROW_COUNT, BATCH_ROW_COUNT = 9_000_000, 100_000
PARTITION_COUNT = 256 if IS_CONTROL else 4


def main():
    assert len(os.sched_getaffinity(0)) >= 4, "fewer than 4 CPUs are available"
    cluster = Cluster(
        partition_count=PARTITION_COUNT,
        server_arguments=["--durability", "memory", "--failure-timeout-ms", 2000],
    ).create_cluster()
    importer = spawn_process(cluster.build_command("import", "-"), stdin=subprocess.PIPE)
    for first_index in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        indexes = range(first_index, first_index + BATCH_ROW_COUNT)
        importer.stdin.write(
            b"".join(
                b'{"table":"holds","key":"%064x","row":{},"ttl_ms":3600000}\n' % index
                for index in indexes
            )
        )
    importer.stdin.close()
    assert importer.wait() == 0, "the import failed"
    partition_mib = cluster.read_memory_mib(1) // PARTITION_COUNT
    backup_path = cluster.directory / "shop.backup"
    with open(backup_path, "wb") as backup_file:
        subprocess.run(
            cluster.build_command("backup", "--output", "-"), stdout=backup_file, check=True
        )
    cluster.destroy_cluster()

    export = spawn_process([BINARY, "export", "--input", backup_path], stdout=subprocess.DEVNULL)
    _, wait_status, usage = os.wait4(export.pid, 0)
    assert wait_status == 0, f"export ended with wait status {wait_status}"
    peak_mib = usage.ru_maxrss >> 10
    return (
        peak_mib > MAX_MEMORY_MIB,
        f"export took {peak_mib} MiB for partitions of {partition_mib} MiB, documented maximum {MAX_MEMORY_MIB} MiB",
    )


run_reproduction(main)
