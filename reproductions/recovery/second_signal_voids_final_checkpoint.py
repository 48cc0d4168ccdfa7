"""With memory durability, a graceful stop of all servers saves their rows, also after a second signal.

See docs/storage.md and docs/operations.md: the second signal only skips the waits. Each trial starts a burst of reads
that overloads one worker, so that the servers move partitions to their other worker. At about that time, every server
gets SIGTERM and SIGINT. All must exit with 0, and serve their rows after a start. The servers share one CPU,
which lengthens their turns. A run can still miss the race.
--control sends only SIGTERM.
"""

import asyncio
import contextlib
import os
import random
import signal
import time
from pathlib import Path

import stampede
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until

PARTITION_COUNT, TASK_COUNT, DURATION_S = 32, 200, 42
MIN_DELAY_S, MAX_DELAY_S = 0.05, 0.11


def create_read(key):
    transaction = stampede.Transaction()
    for index in range(400):
        transaction.check("carts", key, str(index), conditions=[{"exists": False}] * 8)
    return transaction


def pin_servers(cluster):
    cpus = {min(os.sched_getaffinity(0))}
    for process in cluster.processes.values():
        for thread in Path(os.sep, "proc", str(process.pid), "task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)


async def stop_during_burst(cluster, reads):
    async with stampede.AsyncClient(cluster.get_seeds(), timeout=2) as client:

        async def send_reads():
            for _ in range(10_000):
                with contextlib.suppress(stampede.StampedeError):
                    await client.execute(random.choice(reads))

        tasks = [asyncio.ensure_future(send_reads()) for _ in range(TASK_COUNT)]
        await asyncio.sleep(random.uniform(MIN_DELAY_S, MAX_DELAY_S))
        for server_id in cluster.server_ids:
            cluster.signal_servers(signal.SIGTERM, server_id)
            if not IS_CONTROL:
                cluster.signal_servers(signal.SIGINT, server_id)
        for task in tasks:
            task.cancel()


def main():
    arguments = ["--durability", "memory"]
    cluster = Cluster(3, PARTITION_COUNT, worker_count=2, server_arguments=arguments)
    cluster.create_cluster()
    cluster.commit_transaction([{"op": "put", "table": "orders", "key": "ada", "row": {}}])
    partitions = range(PARTITION_COUNT // 2 + 1, PARTITION_COUNT)
    reads = [create_read(cluster.find_key(partition)) for partition in partitions]
    deadline, trial_count = time.monotonic() + DURATION_S, 0
    while time.monotonic() < deadline:
        trial_count += 1
        pin_servers(cluster)
        asyncio.run(stop_during_burst(cluster, reads))
        exit_codes = [process.wait(30) for process in cluster.processes.values()]
        errors = [
            cluster.read_log(server_id).splitlines()[-1]
            for server_id, exit_code in zip(cluster.server_ids, exit_codes, strict=True)
            if exit_code
        ]
        cluster.start_servers()
        if errors:
            is_ready = wait_until(lambda: cluster.check_probe(1), 8)
            plan = cluster.run_command("recover").stdout.splitlines()[:4]
            return True, (
                f"stop {trial_count}: exit codes {exit_codes}, {errors}; "
                f"ready 8 s after the start: {is_ready}; recover: {plan}"
            )
        cluster.wait_until_ready()
    return False, f"all servers saved their rows in {trial_count} stops"


run_reproduction(main)
