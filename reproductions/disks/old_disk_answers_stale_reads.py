"""A server that starts from an outdated data directory answers stale reads from it before it has caught up.

With --control, the server keeps its current directory.
"""

import shutil
import signal
import time

import stampede
from storage_support import IS_CONTROL, Cluster, require_condition, run_test

KEY_COUNT = 20


def write_rows(cluster, generation):
    for index in range(KEY_COUNT):
        cluster.commit_transaction(
            [
                {
                    "op": "put",
                    "table": "prices",
                    "key": f"key-{index}",
                    "row": {"generation": generation},
                }
            ]
        )


def read_generations(cluster):
    """Returns the generations in the stale reads that server 3 answers."""
    generations = []
    with stampede.Client(cluster.get_address(3), timeout=1) as client:
        for index in range(KEY_COUNT):
            try:
                row = client.get("prices", f"key-{index}", consistency="stale")
                generations.append(row and row["generation"])
            except stampede.StampedeError:
                pass
    return generations


def check_stale_reads():
    with Cluster(3, 4, memory_limit="512MiB", shutdown_delay_ms=0) as cluster:
        cluster.start_cluster()
        write_rows(cluster, 1)
        time.sleep(2)
        cluster.stop_servers([3], signal.SIGTERM)
        snapshot = cluster.directory / "snapshot"
        shutil.copytree(cluster.get_data_directory(3), snapshot)
        cluster.start_server(3)
        require_condition(cluster.wait_until_ready(30), "server 3 did not rejoin in 30 s")
        # Generation 3 carries the commit index of generation 2 to every disk.
        for generation in (2, 3):
            write_rows(cluster, generation)
            time.sleep(1)
        cluster.stop_servers()
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_data_directory(3))
            snapshot.rename(cluster.get_data_directory(3))
        cluster.start_server(3)
        time.sleep(2)
        require_condition(cluster.is_running(3), "server 3 did not start")
        generations = read_generations(cluster)
        outdated_count = sum(generation in (None, 1) for generation in generations)
        return outdated_count > 0, (
            f"before it reached any peer, server 3 answered {len(generations)} of {KEY_COUNT} stale reads, "
            f"{outdated_count} of them with the state of the outdated directory: {generations}"
        )


run_test(check_stale_reads)
