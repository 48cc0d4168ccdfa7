"""A Python worker is paused for longer than a short key retention, and its payments commit twice.

The cluster and the network have no fault. A second client resends the paused worker's open payments within
the first half of the retention. --control pauses for less than the retention. $RETENTION_S changes the retention.
"""

import asyncio
import contextlib
import itertools
import mmap
import os
import signal
import sys
import time

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction, spawn_process

RETENTION_S = float(os.environ.get("RETENTION_S", 2))
PAUSE_S = RETENTION_S - 0.5 if IS_CONTROL else RETENTION_S + 0.5
ROUND_COUNT = 16
TASK_COUNT = 200


def create_payment(number):
    return stampede.Transaction().update("payments", f"payment-{number}", add={"count": 1})


def map_open_numbers(path):
    """Returns a shared array with the number of each task's current payment."""
    with open(path, "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0)).cast("q")


async def send_payment(client, number):
    with contextlib.suppress(stampede.OutcomeUnknownError, stampede.RetryableError):
        await client.execute(create_payment(number), idempotency_key=f"key-{number}")


async def run_worker(seeds, path):
    client = stampede.AsyncClient(seeds, key_retention=RETENTION_S)
    open_numbers, numbers = map_open_numbers(path), itertools.count(1)

    async def send_payments(index):
        for number in numbers:
            open_numbers[index] = number
            await send_payment(client, number)

    await asyncio.gather(*map(send_payments, range(TASK_COUNT)))


async def run_rounds():
    cluster = Cluster().create_cluster()
    path = cluster.directory / "open_numbers"
    path.write_bytes(bytes(8 * TASK_COUNT))
    open_numbers = map_open_numbers(path)
    worker = spawn_process([sys.executable, __file__, "--worker", cluster.get_seeds(), path])
    client = stampede.AsyncClient(cluster.get_seeds(), key_retention=RETENTION_S)
    numbers = [0]
    for index in range(ROUND_COUNT):
        resumed_at = time.monotonic()
        await asyncio.sleep(0.5)
        worker.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.05)
        # Only payments that began after resumed_at are resent.
        numbers = [number for number in open_numbers if number > max(numbers, default=0)]
        await asyncio.gather(*(send_payment(client, number) for number in numbers))
        max_age_s = time.monotonic() - resumed_at
        assert numbers and max_age_s < RETENTION_S / 2, f"{len(numbers)} resends took {max_age_s} s"
        await asyncio.sleep(PAUSE_S)
        worker.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.2)
        rows = await asyncio.gather(
            *(client.get("payments", f"payment-{number}") for number in numbers)
        )
        if duplicate_count := sum(row["count"] > 1 for row in rows):
            return (
                True,
                f"pause {index + 1}: {duplicate_count} of {len(numbers)} resent payments committed twice",
            )
    return False, f"no payment committed twice in {ROUND_COUNT} pauses"


if "--worker" in sys.argv:
    asyncio.run(run_worker(*sys.argv[2:]))
run_reproduction(lambda: asyncio.run(run_rounds()))
