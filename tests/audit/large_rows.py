"""Transfers by shared additions to rows around the sizes at which the servers change their method.

Above 4 KiB an addition is logged as the whole row, and above 128 KiB it takes a lock. The field
`total` of the rows sums to 0 in every consistent state.
"""

import asyncio
import contextlib
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import stampede

from audit.faults import Injector
from audit.interfaces import Cluster
from audit.record import Observation

TABLE = FEED = "accounts"
PADDING_BYTES = {"at-4-kib": (4 << 10) - 24, "at-128-kib": (128 << 10) - 25}
"""These rows are exactly at their threshold while `level` is 0, and else one byte above it."""
SCANNED_KEYS = ["scanned-0", "scanned-1", "scanned-2"]
SCANNED_PADDING_BYTES = 5000
INITIAL_TOTAL = 10**7
CLIENT_COUNT = 6
SCANNING_SESSIONS_PER_CLIENT = 6
MAX_PAUSE = 0.02
ROUND_INTERVAL = 0.02
LOAD_DURATION = 3.0
FEED_PROMISE = "large rows: a feed pairs each addition with its own result"


def create_accounts(client: stampede.Client) -> None:
    """Insert the large rows, small rows before each, and one that offsets their totals."""
    paddings = PADDING_BYTES | dict.fromkeys(SCANNED_KEYS, SCANNED_PADDING_BYTES)
    transaction = stampede.Transaction()
    for key, byte_count in paddings.items():
        row = {"level": 0, "total": INITIAL_TOTAL, "p": bytes(byte_count)}
        for index in range(3):
            transaction.insert(TABLE, key, f"address-{index}", row={"total": 0})
        transaction.insert(TABLE, key, "summary", row=row)
    transaction.insert(TABLE, "offset", row={"total": -INITIAL_TOTAL * len(paddings)})
    client.execute(transaction, until_settled=True)


def observe_totals(cluster: Cluster, source: str) -> Observation:
    """Export the accounts of `cluster`, whose rows come from `source`."""
    total = sum(_export_totals(cluster).values())
    promise = f"large rows: each {source} state holds whole transfers"
    return Observation(promise, f"the totals sum to {total}" if total else None)


def _export_totals(cluster: Cluster) -> dict[tuple[str, str], int]:
    result = cluster.run_command("export", f"--table={TABLE}")
    result.check_returncode()
    lines = map(json.loads, result.stdout.splitlines())
    return {(line["key"], line["sort_key"]): line["row"]["total"] for line in lines}


def _draw_transfer(keys: list[str], client_index: int, rng: random.Random) -> stampede.Transaction:
    transfer = stampede.Transaction()
    for key in keys:
        amount = rng.randint(1, 100)
        # The wallet is the hottest row of its client, so each client has another home.
        transfer.update(TABLE, f"wallet-{client_index}", add={"total": -amount})
        transfer.update(TABLE, key, "summary", add={"total": amount, "level": 1000})
        if key in SCANNED_KEYS:
            # The page ends before the large row, so the addition stays shared.
            transfer.scan(TABLE, key, limit=1)
    return transfer


@contextlib.contextmanager
def run_transfers(injector: Injector) -> Iterator[None]:
    """Send transfers to the scanned rows, and rounds that take the others across their sizes."""
    rng, is_stopped = random.Random(injector.rng.random()), threading.Event()

    async def execute(client: stampede.AsyncClient, transaction: stampede.Transaction) -> None:
        with contextlib.suppress(stampede.OutcomeUnknownError, stampede.RetryableError):
            await client.execute(transaction)

    async def run_scanning_session(client: stampede.AsyncClient, client_index: int) -> None:
        while not is_stopped.is_set():
            keys = rng.sample(SCANNED_KEYS, 2)
            await execute(client, _draw_transfer(keys, client_index, rng))
            # This commits in one partition, while the additions of other transfers are pending.
            local = stampede.Transaction().update(TABLE, keys[0], "summary", add={"total": 1})
            await execute(client, local.update(TABLE, keys[0], "taxes", add={"total": -1}))
            await asyncio.sleep(rng.uniform(0, MAX_PAUSE))

    async def run_rounds(clients: list[stampede.AsyncClient]) -> None:
        reset = stampede.Transaction()
        for key in PADDING_BYTES:
            reset.update(TABLE, key, "summary", set={"level": 0})
        while not is_stopped.is_set():
            await execute(clients[0], reset)
            transfers = (_draw_transfer([*PADDING_BYTES], i, rng) for i in range(CLIENT_COUNT))
            await asyncio.gather(*map(execute, clients, transfers))
            await asyncio.sleep(ROUND_INTERVAL)

    async def run_sessions() -> None:
        async with contextlib.AsyncExitStack() as stack:
            clients = [
                await stack.enter_async_context(stampede.AsyncClient(injector.cluster.addresses))
                for _ in range(CLIENT_COUNT)
            ]
            indexes = [*range(CLIENT_COUNT)] * SCANNING_SESSIONS_PER_CLIENT
            sessions = (run_scanning_session(clients[index], index) for index in indexes)
            await asyncio.gather(run_rounds(clients), *sessions)

    with ThreadPoolExecutor(1) as executor:
        sessions = executor.submit(asyncio.run, run_sessions())
        try:
            yield
        finally:
            is_stopped.set()
        sessions.result()


def copy_large_rows(injector: Injector) -> None:
    """Take a backup and exports during transfers, and then check their changes in a feed."""
    cluster = injector.cluster
    creation = "feed", "create", FEED, f"--table={TABLE}", "--max-bytes=64GiB"
    cluster.run_command(*creation).check_returncode()
    totals = _export_totals(cluster)
    with run_transfers(injector):
        injector.take_backup()
        deadline = time.monotonic() + LOAD_DURATION
        while time.monotonic() < deadline:
            injector.recorder.write_event(observe_totals(cluster, "exported"))
    sums = Counter[str]()
    result = cluster.run_command("feed", "read", FEED)
    result.check_returncode()
    for change in map(json.loads, result.stdout.splitlines()):
        row_name, total = (change["key"], change["sort_key"]), change["row"]["total"]
        sums[change["transaction_id"]] += total - totals.get(row_name, 0)
        totals[row_name] = total
    for transaction_id, total in sums.items():
        violation = f"the changes of {transaction_id} sum to {total}" if total else None
        injector.recorder.write_event(Observation(FEED_PROMISE, violation))
    cluster.run_command("feed", "delete", FEED).check_returncode()
