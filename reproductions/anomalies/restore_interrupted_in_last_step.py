"""A restore is interrupted just after its last partition has opened. The repetition fails, and neither command prints the
note on `retire-source`. With --control the interruption comes while the partitions are still closed.
"""

import signal
import subprocess
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    get_outcome,
    run_reproduction,
    spawn_process,
    wait_until,
)

READ = [{"op": "get", "table": "stock", "key": "lamp"}]


def main():
    source = Cluster(partition_count=1).create_cluster()
    source.put_row("stock", "lamp", {"available": 5})
    backup_path = source.directory / "shop.backup"
    source.check_command("backup", "--output", backup_path)
    source.destroy_servers()
    target = Cluster(partition_count=1).create_cluster()
    command = target.build_command("restore", "--input", backup_path)
    restore = spawn_process(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def has_restored_row():
        reply = target.run_transaction(READ, timeout_ms=50)
        return get_outcome(reply) == "committed" and reply["results"][0]["row"] is not None

    if IS_CONTROL:
        time.sleep(2)
    else:
        assert wait_until(has_restored_row, 30, 0.005), "the restore did not load the row"
    restore.send_signal(signal.SIGINT)
    output = restore.communicate(timeout=30)[0]
    assert restore.returncode != 0, "the restore ended before the signal"
    repetition = target.run_command("restore", "--input", backup_path)
    print(repetition.stdout, repetition.stderr)
    note_count = (output + repetition.stderr).count("retire-source")
    return repetition.returncode != 0, (
        f"the repeated restore exited with {repetition.returncode}, and the two commands printed {note_count} notes on "
        f"retire-source"
    )


run_reproduction(main)
