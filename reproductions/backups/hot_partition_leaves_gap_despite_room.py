"""A short interruption of the continuous backup leaves a gap, although the log had a sixth of its documented room.

The servers have --memory-limit 8GiB, of which the log may take 1 GiB. One partition takes 160 MiB of writes while
the backup process is stopped. With --control the same writes are spread over eight partitions.
"""

import stampede
from backup_support import (
    IS_CONTROL,
    MIB,
    Cluster,
    ContinuousBackup,
    create_directory,
    format_time,
    get_time_us,
    run_binary,
    run_reproduction,
)

WRITE_BYTES, ROW_BYTES, PARTITION_COUNT = 160 * MIB, 50_000, 8


def main():
    cluster = Cluster(
        partition_count=PARTITION_COUNT, server_arguments=["--memory-limit", "8GiB"]
    ).create_cluster()
    directory = create_directory() / "backup"
    backup = ContinuousBackup(cluster, directory).start_process()
    client = stampede.Client(cluster.get_seeds(), timeout=30)
    keys = [
        cluster.find_key(partition) for partition in range(PARTITION_COUNT if IS_CONTROL else 1)
    ]
    backup.wait_for_cut()
    backup.stop_process()
    stop_us = get_time_us()
    for number in range(WRITE_BYTES // ROW_BYTES):
        row = {"number": number, "padding": "x" * ROW_BYTES}
        client.execute(stampede.Transaction().put("carts", keys[number % len(keys)], row=row))
    start_us = get_time_us()
    assert start_us - stop_us < 55e6, "the writes took longer than the permitted interruption"
    resident_mib = max(cluster.read_memory_mib(server_id) for server_id in cluster.server_ids)
    backup.start_process().wait_for_cut()
    recopied_count = backup.read_metric("recopied_partitions_total")
    result = run_binary(
        "export", "--input", directory, "--as-of", format_time((stop_us + start_us) // 2)
    )
    print(result.stderr.strip())
    return result.returncode != 0, (
        f"after an interruption of {(start_us - stop_us) / 1e6:.0f} s, export --as-of its middle exited with "
        f"{result.returncode}; {recopied_count:.0f} partitions were recopied; servers used {resident_mib} of 8192 MiB"
    )


run_reproduction(main)
