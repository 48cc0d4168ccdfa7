"""Contended baskets: guarded additions to a few hot rows, beside reads of those rows.

All sessions use one *group* of rows until it is sold out. A group has a stock row per SKU and an
order counter per session, each under its own partition key. In even groups all additions to a row
are equal, so reads need not hold them back. Odd groups mix in other quantities.
"""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import stampede

from audit.interfaces import call_native, retry_request
from audit.record import UNKNOWN_CODE, Basket, Recorder
from audit.sessions import Context

TABLE = "baskets"
THREAD_COUNT = 10
STOCK_ROWS = ["stock-0", "stock-1", "stock-2"]
ORDER_ROWS = [f"orders-{index}" for index in range(THREAD_COUNT)]
INITIAL_VALUES = dict.fromkeys(STOCK_ROWS, 100) | dict.fromkeys(ORDER_ROWS, 0)
MIXED_QUANTITIES = [1, 1, 1, 3, 4, 9]
MAX_PAUSE = 0.002


class GroupSequence:
    """The group that the sessions currently use."""

    def __init__(self, client: stampede.Client) -> None:
        self._client = client
        self._lock = threading.Lock()
        self.group = -1
        self.replace_group(self.group)

    def replace_group(self, group: int) -> None:
        """Create the rows of the group after `group`, unless another session has done so."""
        with self._lock:
            if self.group == group:
                transaction = stampede.Transaction()
                for row, value in INITIAL_VALUES.items():
                    transaction.insert(TABLE, f"{group + 1}/{row}", row={"value": value})
                # An earlier request with an unknown outcome may have inserted the rows.
                with contextlib.suppress(stampede.ConditionFailedError):
                    retry_request(lambda: self._client.execute(transaction))
                self.group += 1


def draw_basket(group: int, order_row: str, rng: random.Random) -> Basket:
    """Return a read of one row or of several, or a checkout that counts itself in `order_row`."""
    choice = rng.random()
    if choice < 0.35:
        return Basket(group, {}, [rng.choice(STOCK_ROWS)])
    if choice < 0.45:
        return Basket(group, {}, [rng.choice(ORDER_ROWS)])
    if choice < 0.48:
        return Basket(group, {}, [*rng.sample(STOCK_ROWS, 2), *rng.sample(ORDER_ROWS, 2)])
    rows = rng.sample(STOCK_ROWS, rng.randint(1, len(STOCK_ROWS)))
    deltas = {row: -rng.choice(MIXED_QUANTITIES) if group % 2 else -1 for row in rows}
    read_rows = [rng.choice(STOCK_ROWS)] if rng.random() < 0.05 else []
    return Basket(group, deltas | {order_row: 1}, read_rows, has_false_check=rng.random() < 0.1)


def create_basket_transaction(basket: Basket) -> stampede.Transaction:
    """Return the reads of `basket`, followed by additions that leave no row negative."""
    transaction = stampede.Transaction()
    for row in basket.read_rows:
        transaction.get(TABLE, f"{basket.group}/{row}")
    for row, delta in basket.deltas.items():
        transaction.update(
            TABLE,
            f"{basket.group}/{row}",
            add={"value": delta},
            conditions=[{"field": "value", "gte": -delta}],
        )
    if basket.has_false_check:
        transaction.check("absent", str(basket.start_time), conditions=[{"exists": True}])
    return transaction


def send_basket(client: stampede.Client, basket: Basket, order_row: str, order_count: int) -> None:
    """Run `basket` and store its outcome. `order_count` is the value of `order_row` before it."""
    transaction = create_basket_transaction(basket)
    basket.start_time = time.time()
    response = call_native(lambda: client.execute(transaction))
    basket.code = response.code
    results = response.results[: len(basket.read_rows)]
    basket.values = [result["row"]["value"] if result["row"] else -1 for result in results]
    if response.code == UNKNOWN_CODE and basket.deltas:
        retry_request(lambda: client.get_status(transaction_id=response.transaction_id))
        # The status is final, but it may be "expired" after a forced recovery.
        row = retry_request(lambda: client.get(TABLE, f"{basket.group}/{order_row}"))
        basket.code = "cancelled" if row == {"value": order_count} else "committed"
    basket.end_time = time.time()


def run_basket_sessions(context: Context) -> None:
    """Send baskets until the run stops, and then read all rows of every group."""
    recorder = Recorder(context.directory)

    def run_session(client: stampede.Client, groups: GroupSequence, order_row: str) -> None:
        rng = random.Random(f"{context.seed}/baskets/{order_row}")
        order_counts: dict[int, int] = {}
        while not context.is_stopped.value:
            basket = draw_basket(groups.group, order_row, rng)
            send_basket(client, basket, order_row, order_counts.setdefault(basket.group, 0))
            recorder.write_event(basket)
            if basket.deltas and basket.code == "committed":
                order_counts[basket.group] += 1
            is_sold_out = basket.code == "condition_failed" and not basket.has_false_check
            if is_sold_out and rng.random() < 0.2:
                groups.replace_group(basket.group)
            time.sleep(rng.uniform(0, MAX_PAUSE))

    def read_group(client: stampede.Client, group: int) -> None:
        basket = Basket(group, {}, list(INITIAL_VALUES))
        commit = retry_request(lambda: client.execute(create_basket_transaction(basket)))
        rows = map(commit.get_row, range(len(INITIAL_VALUES)))
        basket.values = [row["value"] if row else -1 for row in rows]
        basket.code, basket.end_time = "committed", time.time()
        recorder.write_event(basket)

    with (
        stampede.Client(context.cluster.addresses) as client,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        groups = GroupSequence(client)
        list(executor.map(lambda row: run_session(client, groups, row), ORDER_ROWS))
        list(executor.map(lambda group: read_group(client, group), range(groups.group + 1)))
