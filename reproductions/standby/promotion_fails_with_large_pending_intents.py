"""A standby can never be promoted if the transactions in flight at its cut have read over 96 MiB in one partition.

Each transaction checks 25 rows of 1 MB, which is within the limits, and writes two partitions. Memory durability
only keeps the disks small. With --control, the load ends before the source is lost.
"""

import asyncio
import json
import threading
import time

import stampede
from standby_support import CLUSTER_NAME, IS_CONTROL, Cluster, read_output, run_reproduction

SERVER_ARGUMENTS = ["--memory-limit", "2GiB", "--durability", "memory"]
GROUP_COUNT, ROWS_PER_GROUP, WRITER_COUNT, PROMOTION_ATTEMPT_COUNT = 8, 25, 48, 4
MAX_TRIAL_COUNT = 4


async def run_writers(source, home_key, stop_event):
    client = stampede.AsyncClient(source.get_seeds())

    async def run_writer(writer_index):
        transaction = stampede.Transaction().put("jobs", home_key, str(writer_index), row={})
        # The partition with the most operations is the home, so that of the large rows logs an intent.
        for index in range(ROWS_PER_GROUP + 5):
            transaction.check("jobs", home_key, f"absent-{index}", conditions=[{"exists": False}])
        transaction.put("holds", "large", str(writer_index), row={}, ttl=600)
        for index in range(ROWS_PER_GROUP):
            transaction.check(
                "catalog",
                "large",
                f"{writer_index % GROUP_COUNT}-{index}",
                conditions=[{"exists": True}],
            )
        while not stop_event.is_set():
            try:
                await client.execute(transaction)
            except stampede.StampedeError:
                await asyncio.sleep(0.1)

    await asyncio.gather(*map(run_writer, range(WRITER_COUNT)))


def run_trial():
    source, standby = (
        Cluster(3, 4, CLUSTER_NAME, server_arguments=SERVER_ARGUMENTS).create_cluster()
        for _ in range(2)
    )
    follower = standby.start_follower(source)

    def locate_key(key):
        return json.loads(source.send_request("GET", f"/v1/locate?key={key}")[1])["partition"]

    home_key = next(
        key for index in range(100) if locate_key(key := f"job-{index}") != locate_key("large")
    )
    with stampede.Client(source.get_seeds(), timeout=30) as client:
        for group in range(GROUP_COUNT):
            for index in range(ROWS_PER_GROUP):
                client.execute(
                    stampede.Transaction().put(
                        "catalog", "large", f"{group}-{index}", row={"image": b"x" * 1000000}
                    )
                )
    assert standby.wait_for_cut(60), "the standby did not become current"
    stop_event = threading.Event()
    threading.Thread(
        target=lambda: asyncio.run(run_writers(source, home_key, stop_event)), daemon=True
    ).start()
    time.sleep(1)
    assert standby.wait_for_cut(60), "the cut did not advance under the load"
    if IS_CONTROL:
        stop_event.set()
        time.sleep(1)
        assert standby.wait_for_cut(60), "the standby did not become current after the load"
    source.stop_servers()
    stop_event.set()
    for attempt_count in range(1, PROMOTION_ATTEMPT_COUNT + 1):
        result = standby.run_command("standby", "promote")
        print("promote:", result.returncode, result.stderr.strip()[:200])
        if result.returncode == 0:
            break
    lines = [
        line
        for process in standby.processes.values()
        for line in read_output(process).splitlines()
        if "exceeds the limit" in line
    ]
    print(*lines[:1])
    follower.kill()
    source.destroy_cluster()
    standby.destroy_cluster()
    return result.returncode != 0, (
        f"promote exited with {result.returncode} after {attempt_count} attempts; the servers logged {len(lines)} oversized frames"
    )


def main():
    """The intents that are pending at the cut depend on timing, so a trial that passes is repeated."""
    for trial_count in range(1, MAX_TRIAL_COUNT + 1):
        has_bug, message = run_trial()
        if has_bug:
            break
    return has_bug, f"trial {trial_count}: {message}"


run_reproduction(main)
