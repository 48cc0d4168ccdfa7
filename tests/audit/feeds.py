"""A consumer of a change feed that is killed again and again, and the check of what it received."""

import contextlib
import itertools
import subprocess
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.interfaces import Cluster
from audit.record import Json, Observation, Record
from audit.shop.model import FEED_TABLES
from audit.workload import INITIAL_STOCK

FEED = "audit"
TABLES = ["orders", "stock", "locks", "owners", *FEED_TABLES]
CONSUMER_LIFETIME = 3.0


@contextlib.contextmanager
def consume_feed(cluster: Cluster, directory: Path) -> Iterator[None]:
    """Create the feed and read it into `directory`. At the end, read it until it is empty."""
    feed, address = [str(cluster.binary), "feed"], f"--cluster={','.join(cluster.addresses)}"
    subprocess.check_output(
        [*feed, "create", FEED, *(f"--table={table}" for table in TABLES), address]
    )
    numbers, is_stopped = itertools.count(), threading.Event()

    def run_consumer(*flags: str, timeout: float) -> int:
        with (directory / f"{next(numbers):06}.changes").open("w") as output:
            return subprocess.call(
                [*feed, "read", FEED, address, *flags], stdout=output, timeout=timeout
            )

    def restart_consumers() -> None:
        while not is_stopped.wait(0.1):
            with contextlib.suppress(subprocess.TimeoutExpired):
                run_consumer("--follow", timeout=CONSUMER_LIFETIME)

    with ThreadPoolExecutor(1) as executor:
        consumers = executor.submit(restart_consumers)
        try:
            yield
        finally:
            is_stopped.set()
        consumers.result()
    if exit_code := run_consumer(timeout=300):
        raise RuntimeError(f"the last consumer failed with exit code {exit_code}")


def observe_feed(record: Record) -> Iterator[Observation]:
    """Compare the changes with the final rows, which other checks compare with the commits."""
    changes: defaultdict[str, list[Json]] = defaultdict(list)
    first_deliveries: dict[tuple[int, str], Json] = {}
    for change in record.changes:
        first_deliveries[change["partition"], change["position"]] = change
        changes[change["table"]].append(change)
    for change in record.repeated_changes:
        first_delivery = first_deliveries.get((change["partition"], change["position"]))
        violation = None if change == first_delivery else f"{change} was {first_delivery}"
        yield Observation("a feed repeats a change unaltered", violation)
    yield from _observe_orders(changes["orders"], record)
    yield from _observe_stock(changes["stock"], record)
    is_equal = _group_rows(changes["locks"]) == _group_rows(changes["owners"])
    violation = None if is_equal else "the tables locks and owners have different changes"
    yield Observation("a feed has the inserts and deletions of both rows of a lock", violation)


def _observe_orders(changes: list[Json], record: Record) -> Iterator[Observation]:
    order_counts: defaultdict[str, list[int]] = defaultdict(list)
    for change in changes:
        order_counts[change["sort_key"]].append(change["row"]["count"])
    wrong_orders = order_counts.keys() ^ record.get_final_state().orders.keys()
    wrong_orders |= {order for order, counts in order_counts.items() if counts != [1]}
    promise = "a feed has each committed order at one position, and no other"
    yield Observation(promise, f"orders {sorted(wrong_orders)[:20]}" if wrong_orders else None)
    transaction_ids = {int(change["sort_key"]): change["transaction_id"] for change in changes}
    for request in record.requests:
        commit = request.find_call({"committed"})
        if request.get_steps("buy") and commit and commit.transaction_id:
            feed_id = transaction_ids.get(request.request_id)
            violation = None if feed_id == commit.transaction_id else f"{feed_id} for {request}"
            yield Observation("a feed has the transaction id of each commit", violation)


def _observe_stock(changes: list[Json], record: Record) -> Iterator[Observation]:
    final_state, rows = record.get_final_state(), _group_rows(changes)
    quantities: defaultdict[int, list[int]] = defaultdict(list)
    for request in record.requests:
        if str(request.request_id) in final_state.orders:
            for number, quantity in request.get_steps("buy"):
                quantities[number].append(quantity)
    for sku in final_state.stock:
        levels = [row["available"] for row in rows[sku]]
        decrements = sorted(before - after for before, after in itertools.pairwise(levels))
        expected = sorted(quantities[int(sku)])
        is_complete = levels[:1] == [INITIAL_STOCK] and decrements == expected
        violation = None if is_complete else f"SKU {sku} had {levels}, and sold {expected}"
        yield Observation("a feed has every change of a row, in order", violation)


def _group_rows(changes: list[Json]) -> defaultdict[str, list[Json]]:
    """Return the successive rows of each key, by the number in that key."""
    rows = defaultdict(list)
    for change in changes:
        rows[change["key"].partition("-")[2]].append(change["row"])
    return rows
