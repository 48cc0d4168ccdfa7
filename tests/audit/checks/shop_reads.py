"""Checks the shop's reads against the promise of their level."""

import bisect
import graphlib
import itertools
from collections import defaultdict
from collections.abc import Hashable, Mapping

from audit.checks.report import Report
from audit.record import Record
from audit.shop.history import ShopHistory
from audit.shop.model import Json, StockRead

STATE_PROMISE = "shop: a {} read returns committed states"
PREFIX_PROMISE = "shop: a {} read is a prefix of the commits"
FRESHNESS_PROMISE = "shop: a {} read includes every earlier write"
MONOTONICITY_PROMISE = "shop: a strict read includes what earlier ones returned"
ORDER_PROMISE = "shop: writes and strict reads have a serial order that respects real time"


def check_shop_reads(record: Record, history: ShopHistory, report: Report) -> None:
    """Check each read by itself, and then the order of the strict ones."""
    reads = [read for read in record.stock_reads if _check_read(history, read, report)]
    strict_reads = [read for read in reads if read.consistency == "strict"]
    _check_monotonicity(strict_reads, report)
    cycle = _find_cycle(record, history, strict_reads)
    report.add_case(ORDER_PROMISE, not cycle, cycle)


def _check_read(history: ShopHistory, read: StockRead, report: Report) -> bool:
    """Return whether the rows of `read` are states of their histories."""
    level, rows = read.consistency, [(history.stock[name], row) for name, row in read.rows.items()]
    is_valid = all(
        stock.has_state(row) and row["count"] <= stock.count_started(read.end_time)
        for stock, row in rows
    )
    report.add_case(STATE_PROMISE.format(level), is_valid, read)
    if not is_valid:
        return False
    intervals = [stock.get_interval(row["count"]) for stock, row in rows]
    start_us, end_us = max(start for start, _ in intervals), min(end for _, end in intervals)
    if level == "strict":
        is_fresh = all(
            row["count"] >= stock.count_acknowledged(read.start_time) for stock, row in rows
        )
        report.add_case(FRESHNESS_PROMISE.format(level), is_fresh, read)
    else:
        report.add_case(PREFIX_PROMISE.format(level), start_us <= end_us, (start_us - end_us, read))
    if level == "snapshot":
        times_us = [stock.find_first_fresh_time(read.start_time) for stock, _ in rows]
        if read.previous_order in history.rows:
            times_us.append(history.rows[read.previous_order]["time"])
        report.add_case(
            FRESHNESS_PROMISE.format(level), max(times_us) <= end_us, (times_us, end_us, read)
        )
    return True


def _check_monotonicity(reads: list[StockRead], report: Report) -> None:
    max_counts: defaultdict[str, int] = defaultdict(int)
    events = [(read.start_time, False, index) for index, read in enumerate(reads)]
    events += [(read.end_time, True, index) for index, read in enumerate(reads)]
    for _, is_end, index in sorted(events):
        counts = {name: row["count"] for name, row in reads[index].rows.items()}
        if is_end:
            max_counts.update({name: max(max_counts[name], counts[name]) for name in counts})
        else:
            is_kept = all(counts[name] >= max_counts[name] for name in counts)
            report.add_case(MONOTONICITY_PROMISE, is_kept, reads[index])


def _find_cycle(record: Record, history: ShopHistory, reads: list[StockRead]) -> list[Hashable]:
    """Return a cycle of dependencies and real-time edges, or an empty list.

    Additions commute, so only reads order them. The node ("before", row, count) follows the changes
    in that state, and ("after", row, count) precedes all others. A read of one row is omitted,
    because it may exchange equal additions.
    """
    graph = graphlib.TopologicalSorter[Hashable]()
    periods: dict[Hashable, tuple[float, float]] = {
        name: (history.orders[name].start_time, history.end_times[name]) for name in history.rows
    }
    for row_name, stock in history.stock.items():
        for count, change in enumerate(stock.changes):
            graph.add(("before", row_name, count + 1), ("before", row_name, count), change.name)
            graph.add(("after", row_name, count + 1), ("after", row_name, count))
            graph.add(change.name, ("after", row_name, count))

    def add_reader(node: Hashable, rows: Mapping[str, Json | None]) -> None:
        for row_name, row in rows.items():
            stock = history.stock[row_name]
            if row and stock.has_state(row) and not stock.is_ambiguous(row["count"]):
                count = row["count"]
                graph.add(node, ("before", row_name, count))
                if isinstance(node, str) and node in history.rows:
                    count = stock.find_counts_before(history.rows[node]["time"])[-1]
                graph.add(("after", row_name, count), node)

    for index, read in enumerate(reads):
        if len(read.rows) > 1:
            periods["read", index] = read.start_time, read.end_time
            add_reader(("read", index), read.rows)
    for answer in record.order_answers:
        if answer.code == "committed":
            row_names = history.orders[answer.name].read_rows
            add_reader(answer.name, dict(zip(row_names, answer.rows, strict=False)))
    end_times = sorted(end_time for _, end_time in periods.values())
    for earlier, later in itertools.pairwise(range(len(end_times) + 1)):
        graph.add(later, earlier)
    for node, (start_time, end_time) in periods.items():
        graph.add(node, bisect.bisect_left(end_times, start_time))
        graph.add(bisect.bisect(end_times, end_time), node)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        nodes = [node for node in error.args[1] if node in periods]
        return [str(reads[node[1]]) if isinstance(node, tuple) else node for node in nodes[:20]]
    return []
