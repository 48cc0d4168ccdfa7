"""Clients that cancel a write, and then write the same row again."""

import asyncio
import contextlib
import itertools
import random
from functools import partial

import stampede

from audit.interfaces import retry_request
from audit.record import Observation, Recorder
from audit.sessions import Context

TABLE = "drafts"
TASK_COUNT = 8
CANCELLATION_DELAYS = [0.0005, 0.005, 0.05]
MAX_PAUSE = 0.1
CANCELLATION_PROMISE = "a cancelled write never overwrites its client's next write"


async def _overwrite_draft(client: stampede.AsyncClient, key: str, delay: float) -> bool:
    """Return whether the first write was cancelled after `delay`, and the second has committed."""
    draft, final = (stampede.Transaction().put(TABLE, key, row={"step": step}) for step in (1, 2))
    with contextlib.suppress(stampede.OutcomeUnknownError, stampede.RetryableError):
        try:
            await asyncio.wait_for(client.execute(draft), delay)
        except TimeoutError:
            await client.execute(final)
            return True
    return False


def run_cancelling_sessions(context: Context) -> None:
    """Overwrite new rows until the run stops, and then expect the second write in each."""
    recorder, keys = Recorder(context.directory), []

    async def run_session(client: stampede.AsyncClient, task_index: int) -> None:
        rng, numbers = random.Random(f"{context.seed}/drafts/{task_index}"), itertools.count()
        while not context.is_stopped.value:
            key = f"{task_index}.{next(numbers)}"
            if await _overwrite_draft(client, key, rng.choice(CANCELLATION_DELAYS)):
                keys.append(key)
            await asyncio.sleep(rng.uniform(0, MAX_PAUSE))

    async def run_sessions() -> None:
        async with stampede.AsyncClient(context.cluster.addresses) as client:
            await asyncio.gather(*(run_session(client, index) for index in range(TASK_COUNT)))

    asyncio.run(run_sessions())
    with stampede.Client(context.cluster.addresses) as client:
        for key in keys:
            row = retry_request(partial(client.get, TABLE, key))
            violation = None if row == {"step": 2} else f"the row {key} is {row}"
            recorder.write_event(Observation(CANCELLATION_PROMISE, violation))
