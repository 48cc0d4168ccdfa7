"""Derives the history of each stock row from the stored orders and the feed's expiries."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from audit.record import Record
from audit.shop import model
from audit.shop.model import Json

COMMITTED_CODES = {"committed", "replayed", "status-committed"}


@dataclass(frozen=True, order=True)
class Change:
    """An addition to a stock row, by an order or an expiry, which ran between the two times."""

    time_us: int
    name: str
    delta: int
    start_time: float
    end_time: float


class RowHistory:
    """The changes of one row in timestamp order. State `count` has the first `count` of them."""

    def __init__(self, changes: list[Change]) -> None:
        self.changes = sorted(changes)
        self.times_us = [change.time_us for change in self.changes]
        deltas = (change.delta for change in self.changes)
        self.values = list(itertools.accumulate(deltas, initial=model.INITIAL_ROW["available"]))
        self._start_times = sorted(change.start_time for change in changes)
        ends = sorted((change.end_time, count) for count, change in enumerate(self.changes, 1))
        self._end_times = [end_time for end_time, _ in ends]
        self._max_counts = list(itertools.accumulate((count for _, count in ends), max, initial=0))

    def get_interval(self, count: int) -> tuple[float, float]:
        """Return the commit times of the last change in state `count`, and of the next change."""
        next_time_us = self.times_us[count] if count < len(self.times_us) else math.inf
        return self.times_us[count - 1] if count else 0, next_time_us

    def is_ambiguous(self, count: int) -> bool:
        """Return whether state `count` divides a microsecond, in which the order is unknown."""
        return len(set(self.get_interval(count))) == 1

    def has_state(self, row: Json | None) -> bool:
        """Return whether `row` is one of the states."""
        if row is None or not 0 <= row["count"] < len(self.values):
            return False
        return self.is_ambiguous(row["count"]) or self.values[row["count"]] == row["available"]

    def find_counts_before(self, time_us: int) -> range:
        """Return the states that a transaction with the commit time `time_us` can have found."""
        return range(
            bisect.bisect_left(self.times_us, time_us), bisect.bisect(self.times_us, time_us) + 1
        )

    def count_acknowledged(self, time: float) -> int:
        """Return the number of changes that were acknowledged before `time`."""
        return bisect.bisect_left(self._end_times, time)

    def count_started(self, time: float) -> int:
        """Return the number of changes that were sent before `time`."""
        return bisect.bisect(self._start_times, time)

    def find_first_fresh_time(self, time: float) -> float:
        """Return the highest commit time of the changes that were acknowledged before `time`."""
        return self.get_interval(self._max_counts[self.count_acknowledged(time)])[0]


class ShopHistory:
    """What has committed, according to the final rows.

    Attributes:
        rows: The stored row of each order that has committed.
        end_times: When each order was first reported as committed.
        holds: The stock row and the units of each hold, by its name.
        expiry_times_us: The commit time of each hold's expiry, in the feed.
    """

    def __init__(self, record: Record) -> None:
        self.orders = {order.name: order for order in record.orders}
        self.final_state = next(state for state in record.shop_states if state.source == "final")
        self.rows = self.final_state.orders
        self.end_times: defaultdict[str, float] = defaultdict(lambda: math.inf)
        for answer in record.order_answers:
            if answer.code in COMMITTED_CODES:
                self.end_times[answer.name] = min(self.end_times[answer.name], answer.end_time)
        self.expiry_times_us = {
            model.get_row_name(change): change["commit_time_us"]
            for change in record.changes
            if change["table"] == model.HOLDS and change["kind"] == "expire"
        }
        self.holds: dict[str, tuple[str, int]] = {}
        changes: dict[str, list[Change]] = {row_name: [] for row_name in model.STOCK_ROWS}
        for name, row in self.rows.items():
            order, end_time = self.orders[name], self.end_times[name]
            for (item, _, delta), warehouse in zip(order.lines, row["chosen"], strict=True):
                row_name, hold_name = f"{item}/{warehouse}", f"{item}/{name}"
                changes[row_name].append(
                    Change(row["time"], name, delta, order.start_time, end_time)
                )
                if order.hold_ms:
                    self.holds[hold_name] = row_name, -delta
                if time_us := self.expiry_times_us.get(hold_name):
                    expiry = Change(time_us, hold_name, -delta, order.start_time, math.inf)
                    changes[row_name].append(expiry)
        self.stock = {row_name: RowHistory(changes[row_name]) for row_name in changes}
