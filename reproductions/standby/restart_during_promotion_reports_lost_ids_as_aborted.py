"""If the standby's servers restart during `promote`, ids that the source committed after the cut are `aborted`.

With --control, no server restarts.
"""

import collections
import os
import re
import time
from pathlib import Path

import stampede
from standby_support import (
    CLUSTER_NAME,
    IS_CONTROL,
    Cluster,
    read_output,
    run_reproduction,
    spawn_process,
)

PARTITION_COUNT, ORDER_COUNT, MAX_TRIAL_COUNT = 256, 200, 14
MIN_PAUSE_S = 0.06


def read_generation(cluster):
    """Returns the client generation, which is the first part of a transaction id."""
    with stampede.Client(cluster.get_seeds()) as client:
        return int(
            client.prepare(
                stampede.Transaction().put("orders", "ada", row={})
            ).transaction_id.split("-")[0]
        )


def read_written_bytes(cluster):
    texts = (
        Path(os.sep, "proc", str(process.pid), "io").read_text()
        for process in cluster.processes.values()
    )
    return sum(int(re.search(r"^write_bytes: (\d+)", text, re.MULTILINE)[1]) for text in texts)


def wait_for_opening(cluster, promotion):
    """Returns at the first disk write after a pause, in which the command has waited for the new generation."""
    written_bytes, last_write_time = read_written_bytes(cluster), None
    while promotion.poll() is None:
        if (current_bytes := read_written_bytes(cluster)) != written_bytes:
            if last_write_time and time.monotonic() - last_write_time > MIN_PAUSE_S:
                return
            written_bytes, last_write_time = current_bytes, time.monotonic()


def run_trial():
    # Each cluster starts at a random generation, and the case needs the lower one in the standby.
    standby, source = sorted(
        (Cluster(4, PARTITION_COUNT, CLUSTER_NAME).create_cluster() for _ in range(2)),
        key=read_generation,
    )
    follower = standby.start_follower(source)
    assert standby.wait_for_cut(), "the standby did not become current"
    follower.kill()
    follower.wait()
    with stampede.Client(source.get_seeds()) as client:
        orders = (
            stampede.Transaction().insert("orders", f"shopper-{index}", row={})
            for index in range(ORDER_COUNT)
        )
        transaction_ids = [client.execute(order).transaction_id for order in orders]
    source.destroy_cluster()
    promotion = spawn_process(standby.build_command("standby", "promote", "--source-stopped"))
    if not IS_CONTROL:
        # All servers crash as the partitions begin to open, and restart at once.
        wait_for_opening(standby, promotion)
        standby.stop_servers()
        standby.start_servers()
    promotion.wait(60)
    standby.wait_until_ready()
    if promotion.returncode != 0:
        print("the first promote failed:", read_output(promotion))
        standby.check_command("standby", "promote", "--source-stopped")
    with stampede.Client(standby.get_seeds()) as client:
        statuses = collections.Counter(
            client.get_status(transaction_id=id).status for id in transaction_ids
        )
    standby.destroy_cluster()
    print("promote exited with", promotion.returncode, dict(statuses))
    return statuses


def main():
    for trial_count in range(1, (4 if IS_CONTROL else MAX_TRIAL_COUNT) + 1):
        statuses = run_trial()
        if statuses["aborted"]:
            break
    return statuses["aborted"] > 0, (
        f"trial {trial_count}: of {ORDER_COUNT} ids that the source confirmed, {statuses['aborted']} are aborted "
        f"and {statuses['expired']} are expired"
    )


run_reproduction(main)
