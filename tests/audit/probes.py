"""Load that is not part of the history: probes that time the commit gaps, and overload."""

import asyncio
import contextlib
import random
import time

import stampede

from audit.interfaces import Cluster
from audit.record import Gap, Recorder
from audit.sessions import Context

FIXED_PROBE_COUNT = 48
PROBE_COUNT = 64
RANDOM_ROW_COUNT = 20_000
RANDOM_ROWS_PER_PROBE = 6
PROBE_INTERVAL = 0.025
MIN_RECORDED_GAP = 0.1
OVERLOAD_TASK_COUNT = 4000
OVERLOAD_OPERATION_COUNT = 32


def _draw_probe_transaction(probe_index: int) -> stampede.Transaction:
    """Return a write of one to three fixed rows, or of random rows, which reach all partitions."""
    if probe_index < FIXED_PROBE_COUNT:
        keys = [f"{probe_index}/{row_index}" for row_index in range(1 + probe_index % 3)]
    else:
        keys = list(map(str, random.sample(range(RANDOM_ROW_COUNT), RANDOM_ROWS_PER_PROBE)))
    transaction = stampede.Transaction()
    for key in keys:
        transaction.update("probes", key, add={"count": 1})
    return transaction


def run_probes(context: Context) -> None:
    """Repeat each probe's write until it commits, and record the gaps between the commits."""
    recorder = Recorder(context.directory)

    async def run_probe(client: stampede.AsyncClient, probe_index: int) -> None:
        transaction = _draw_probe_transaction(probe_index)
        commit_time = time.time()
        while not context.is_stopped.value:
            with contextlib.suppress(stampede.RetryableError, stampede.OutcomeUnknownError):
                await client.execute(transaction)
                transaction = _draw_probe_transaction(probe_index)
                previous_time, commit_time = commit_time, time.time()
                if commit_time - previous_time > MIN_RECORDED_GAP:
                    recorder.write_event(Gap(previous_time, commit_time))
            await asyncio.sleep(PROBE_INTERVAL)
        recorder.write_event(Gap(commit_time, time.time()))

    async def run_all_probes() -> None:
        async with stampede.AsyncClient(context.cluster.addresses) as client:
            await asyncio.gather(*(run_probe(client, index) for index in range(PROBE_COUNT)))

    asyncio.run(run_all_probes())


def send_overload(cluster: Cluster, duration: float) -> None:
    """Keep thousands of transactions over many partitions in flight for `duration` seconds."""
    deadline = time.monotonic() + duration

    async def send_transactions(client: stampede.AsyncClient) -> None:
        transaction = stampede.Transaction()
        for _ in range(OVERLOAD_OPERATION_COUNT):
            transaction.update("overload", str(random.randrange(1_000_000)), add={"count": 1})
        while time.monotonic() < deadline:
            with contextlib.suppress(stampede.RetryableError, stampede.OutcomeUnknownError):
                await client.execute(transaction, timeout=1)

    async def run_tasks() -> None:
        async with stampede.AsyncClient(cluster.addresses) as client:
            await asyncio.gather(*(send_transactions(client) for _ in range(OVERLOAD_TASK_COUNT)))

    asyncio.run(run_tasks())
