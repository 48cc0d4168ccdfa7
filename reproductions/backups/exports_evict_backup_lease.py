"""Eight exports during a short interruption of the continuous backup leave a gap in its restorable times.

With --control seven exports run.
"""

import subprocess
import threading
import time

import stampede
from backup_support import (
    IS_CONTROL,
    Cluster,
    ContinuousBackup,
    create_directory,
    format_time,
    get_time_us,
    run_binary,
    run_reproduction,
    spawn_process,
)

EXPORT_COUNT, PARTITION_COUNT = 7 if IS_CONTROL else 8, 64


def main():
    cluster, directory = (
        Cluster(partition_count=PARTITION_COUNT).create_cluster(),
        create_directory() / "backup",
    )
    backup = ContinuousBackup(cluster, directory).start_process()
    client, stop_event = stampede.Client(cluster.get_seeds()), threading.Event()

    def write_orders():
        for number in range(100_000):
            if stop_event.wait(0.001):
                return
            client.execute(stampede.Transaction().insert("orders", f"shopper-{number}", row={}))

    threading.Thread(target=write_orders, daemon=True).start()
    backup.wait_for_cut()
    backup.stop_process()
    stop_us = get_time_us()
    time.sleep(3)
    commands = [
        cluster.build_command("export", "--table", f"table-{index}")
        for index in range(EXPORT_COUNT)
    ]
    exports = [spawn_process(command, stdout=subprocess.DEVNULL) for command in commands]
    assert all(export.wait(40) == 0 for export in exports), "an export failed"
    time.sleep(2)
    start_us = get_time_us()
    backup.start_process().wait_for_cut()
    stop_event.set()
    result = run_binary("export", "--input", directory, "--as-of", format_time(stop_us + 2_000_000))
    print(result.stderr.strip())
    return result.returncode != 0, (
        f"after an interruption of {(start_us - stop_us) / 1e6:.0f} s with {EXPORT_COUNT} exports, export --as-of a time "
        f"in it exited with {result.returncode}; {backup.read_metric('recopied_partitions_total'):.0f} partitions were recopied"
    )


run_reproduction(main)
