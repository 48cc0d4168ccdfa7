"""The three servers of one partition crash and restart at once, one without its log, while the system partition stays
up. A script runs `recover --trust-disks`. Commit times are then ahead of the wall clock, and `export --as-of` omits
commits that were acknowledged before that time. With --control the script waits 1 s before the command.
"""

import json
import subprocess
import time
from datetime import UTC, datetime

import stampede
from cluster_support import (
    IS_CONTROL,
    Cluster,
    run_program,
    run_reproduction,
    spawn_process,
    wait_until,
)

ROUND_COUNT = 5


def send_snapshot_reads(cluster, duration_s):
    """These close timestamps, so that each server logs a ceiling."""
    with stampede.Client(cluster.get_connection_string()) as client:
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            transaction = stampede.Transaction(consistency="snapshot")
            for key in "abcdefghijklmnopqrstuvwxyz":
                transaction.get("stock", key)
            client.execute(transaction)


def main():
    cluster = Cluster(server_count=6, partition_count=16).create_cluster()
    backup_directory = cluster.directory / "backup"
    spawn_process(
        cluster.build_command("backup", "--follow", "--output", backup_directory),
        stderr=subprocess.DEVNULL,
    )

    def export_keys(*arguments):
        """Returns None if the command refuses."""
        result = run_program("export", "--input", backup_directory, "--table", "orders", *arguments)
        return (
            None
            if result.returncode
            else {line["key"] for line in map(json.loads, result.stdout.splitlines())}
        )

    assert wait_until(lambda: export_keys() is not None, 30, 0.3), "the backup did not start"
    leads_ms, omitted_counts, refused_count = [], [], 0
    for round_index in range(ROUND_COUNT):
        status = cluster.get_status()
        system_ids = set(status["system_partition"]["replicas"])
        replica_ids = min(
            (entry["replicas"] for entry in status["partitions"]),
            key=lambda ids: len(system_ids & set(ids)),
        )
        assert len(system_ids & set(replica_ids)) < 2, (
            "every partition shares two servers with the system partition"
        )
        crashed_ids = sorted(replica_ids, key=lambda server_id: server_id in system_ids)
        gateway_id = next(
            server_id for server_id in cluster.server_ids if server_id not in crashed_ids
        )
        send_snapshot_reads(cluster, 1 + round_index * 0.05)
        cluster.kill_servers(*crashed_ids)
        for path in (cluster.directory / f"server-{crashed_ids[0]}").glob("wal-*"):
            path.unlink()
        cluster.start_servers(*crashed_ids)
        time.sleep(1 if IS_CONTROL else 0.05)
        assert wait_until(
            lambda: "Recovered" in cluster.run_command("recover", "--trust-disks", "--yes").stdout,
            30,
            0.01,
        )

        acknowledgement_times, end_time = {}, time.time() + 1
        while time.time() < end_time:
            key = f"order-{round_index}-{len(acknowledgement_times)}"
            cluster.put_row("orders", key, {"time": {"$commit_time": True}}, gateway_id)
            acknowledgement_times[key] = time.time()
            time.sleep(0.02)
        leads = [
            cluster.read_row("orders", key)["time"] / 1e6 - unix_time
            for key, unix_time in acknowledgement_times.items()
        ]
        leads_ms.append(round(max(leads) * 1000))
        cluster.wait_until_ready()
        assert wait_until(
            lambda: set(acknowledgement_times) <= (export_keys() or set()), 40, 0.3
        ), "the backup lacks orders"
        omitted_count = 0
        for unix_time in list(acknowledgement_times.values())[::3]:
            keys = export_keys("--as-of", datetime.fromtimestamp(unix_time, UTC).isoformat())
            expected_keys = {
                key for key, other_time in acknowledgement_times.items() if other_time <= unix_time
            }
            refused_count += keys is None
            omitted_count = max(omitted_count, 0 if keys is None else len(expected_keys - keys))
        omitted_counts.append(omitted_count)
    return max(leads_ms) > 20, (
        f"commit times lead their acknowledgements by up to {leads_ms} ms; export --as-of omits up to {omitted_counts} "
        f"acknowledged orders, and refuses {refused_count} times"
    )


run_reproduction(main)
