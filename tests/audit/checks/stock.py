"""Checks the counters: conservation, no oversell, true "sold out" answers and fresh reads."""

import math
from collections import defaultdict
from typing import NamedTuple

from audit.checks.report import Report
from audit.record import COMMITTED_CODES, Record, State
from audit.workload import INITIAL_STOCK, decode_stock


class Sale(NamedTuple):
    """An applied decrement, which serialized between `start_time` and `end_time`."""

    quantity: int
    start_time: float
    end_time: float


def _collect_sales(record: Record, applied_ids: set[int]) -> defaultdict[int, list[Sale]]:
    sales = defaultdict(list)
    for request in record.requests:
        if request.request_id in applied_ids:
            commit = request.find_call(COMMITTED_CODES)
            end_time = commit.end_time if commit else math.inf
            for sku, quantity in request.get_steps("buy"):
                sales[sku].append(Sale(quantity, request.calls[0].start_time, end_time))
    return sales


def check_conservation(record: Record, state: State, applied_ids: set[int], report: Report) -> None:
    """Expect that each SKU's stock is what its orders left, and not negative."""
    sales = _collect_sales(record, applied_ids)
    for sku, available in state.stock.items():
        expected = INITIAL_STOCK - sum(sale.quantity for sale in sales[int(sku)])
        evidence = f"SKU {sku} has {available} units, and its orders leave {expected}"
        promise = f"stock is conserved and never oversold ({state.source})"
        report.add_case(promise, available == expected >= 0, evidence)


def check_answers(record: Record, applied_ids: set[int], report: Report) -> None:
    """Expect that each read and each failed guard fits the sales around it in real time."""
    sales = _collect_sales(record, applied_ids)

    def get_lower_bound(sku: int, time: float) -> int:
        return INITIAL_STOCK - sum(sale.quantity for sale in sales[sku] if sale.start_time <= time)

    def get_upper_bound(sku: int, time: float) -> int:
        return INITIAL_STOCK - sum(sale.quantity for sale in sales[sku] if sale.end_time < time)

    for request in record.requests:
        if request.get_steps("fail"):
            is_applied = request.request_id in applied_ids
            report.add_case("a false condition aborts the transaction", not is_applied, request)
        elif failure := request.find_call({"condition_failed"}):
            is_sold_out = any(
                get_lower_bound(sku, failure.end_time) < quantity
                for sku, quantity in request.get_steps("buy")
            )
            report.add_case('"sold out" is never false', is_sold_out, request)
        elif request.get_steps("inspect") and (read := request.find_call({"committed"})):
            for (sku, _), result in zip(request.get_steps("inspect"), read.results, strict=True):
                lower_bound = get_lower_bound(sku, read.end_time)
                upper_bound = get_upper_bound(sku, read.start_time)
                is_kept = lower_bound <= decode_stock(result) <= upper_bound
                evidence = (lower_bound, upper_bound, request)
                report.add_case("P2 a counter read respects real time", is_kept, evidence)
