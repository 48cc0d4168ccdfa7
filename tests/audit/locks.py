"""Clients that delete and insert the same rows, and check failed transactions as well as commits.

A lock is two rows with one unique token, in different partitions. Every transaction writes both or
neither. So no serial order lets a transaction that read one of them fail a condition on the other.
"""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import stampede

from audit.record import Observation, Recorder
from audit.sessions import Context

LOCK_COUNT = 2
THREAD_COUNT = 6
MAX_PAUSE = 0.004
FAILURE_PROMISE = "P2 the failure of an interactive transaction is true at one instant"
DELETION_PROMISE = "P2 a deleted row never returns"


class InconsistentLockError(Exception):
    """The function of an interactive transaction read different tokens from the rows of a lock."""


def toggle_lock(
    transaction: stampede.InteractiveTransaction, number: int, rng: random.Random
) -> int | None:
    """Insert the rows of a lock if they are absent, or delete them and return their token."""
    owner, lock = ("owners", f"owner-{number}"), ("locks", f"lock-{number}")
    if number % 2 == 0:
        row = transaction.get(*owner)
    else:
        row = next((scanned.row for scanned in transaction.scan(*owner).rows), None)
    if rng.random() < 0.2 and (lock_row := transaction.get(*lock)) != row:
        raise InconsistentLockError(f"lock {number} is {lock_row}, and its owner {row}")
    if row is None:
        new_row = {"token": rng.getrandbits(63)}
        transaction.insert(*lock, row=new_row)
        transaction.put(*owner, row=new_row)
        return None
    transaction.delete(*lock, conditions=[{"field": "token", "eq": row["token"]}])
    transaction.delete(*owner)
    return int(row["token"])


def release_lock(client: stampede.Client, number: int) -> None:
    """Delete the rows of a lock in one request, which can fit between two of another client."""
    transaction = stampede.Transaction().delete("owners", f"owner-{number}")
    client.execute(transaction.delete("locks", f"lock-{number}"))


def run_lock_sessions(context: Context) -> None:
    """Toggle and release locks until the run stops."""
    recorder = Recorder(context.directory)
    deletions: dict[int, object] = {}

    def run_transaction(client: stampede.Client, rng: random.Random) -> None:
        number = rng.randrange(LOCK_COUNT)
        try:
            token = client.transact(lambda transaction: toggle_lock(transaction, number, rng))
        except (stampede.ConditionFailedError, InconsistentLockError) as error:
            recorder.write_event(Observation(FAILURE_PROMISE, repr(error)))
            return
        recorder.write_event(Observation(FAILURE_PROMISE, None))
        if token is not None:
            deletion = object()
            is_first = deletions.setdefault(token, deletion) is deletion
            violation = None if is_first else f"token {token} of lock {number} was deleted twice"
            recorder.write_event(Observation(DELETION_PROMISE, violation))
        elif rng.random() < 0.5:
            release_lock(client, number)

    def run_session(client: stampede.Client, thread_index: int) -> None:
        rng = random.Random(f"{context.seed}/locks/{thread_index}")
        while not context.is_stopped.value:
            with contextlib.suppress(stampede.OutcomeUnknownError, stampede.RetryableError):
                run_transaction(client, rng)
            time.sleep(rng.uniform(0, MAX_PAUSE))

    with (
        stampede.Client(context.cluster.addresses) as client,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        list(executor.map(run_session, [client] * THREAD_COUNT, range(THREAD_COUNT)))
