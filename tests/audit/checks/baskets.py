"""Checks each group of baskets for strict serializability (P2), by an exhaustive search.

Equal additions leave no trace of their order, so there is no dependency graph to test for cycles.
The search is Wing and Gong's. Additions commute, so the set of serialized baskets determines the
values, and no set is visited twice.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.baskets import INITIAL_VALUES
from audit.checks.report import Report
from audit.record import Basket, Record

ORDER_PROMISE = "P2 the baskets and reads of a group of hot rows have a strict serial order"


def check_baskets(record: Record, report: Report) -> None:
    """Expect a serial order that explains every commit, value and failed guard of each group."""
    groups: defaultdict[int, list[Basket]] = defaultdict(list)
    for basket in sorted(record.baskets, key=lambda basket: basket.start_time):
        if basket.has_false_check:
            is_aborted = basket.code != "committed"
            report.add_case("a false condition aborts the transaction", is_aborted, basket)
        elif basket.code in ("committed", "condition_failed"):
            groups[basket.group].append(basket)
    for baskets in groups.values():
        violation = find_order_violation(baskets)
        report.add_case(ORDER_PROMISE, violation is None, violation)
    report.notes.append(f"baskets: {dict(Counter(basket.code for basket in record.baskets))}")


def find_order_violation(baskets: list[Basket]) -> str | None:
    """Describe the longest valid prefix, unless `baskets`, sorted by start, have a serial order."""
    stack = [(0, INITIAL_VALUES)]
    longest_mask, longest_values = stack[0]
    visited_masks = {0}
    while stack:
        mask, values = stack.pop()
        if mask.bit_count() == len(baskets):
            return None
        if mask.bit_count() > longest_mask.bit_count():
            longest_mask, longest_values = mask, values
        for index in _select_successors(baskets, mask, values):
            if (next_mask := mask | 1 << index) not in visited_masks:
                visited_masks.add(next_mask)
                deltas = baskets[index].get_applied_deltas()
                stack.append(
                    (next_mask, values | {row: values[row] + deltas[row] for row in deltas})
                )
    candidates = [baskets[index] for index in _iterate_candidates(baskets, longest_mask)]
    return f"after {longest_values}, none of {candidates} is valid"


def _iterate_candidates(baskets: list[Basket], mask: int) -> Iterator[int]:
    """Yield the index of each basket outside `mask` that no other such basket precedes."""
    first_index, end_time = (~mask & (mask + 1)).bit_length() - 1, math.inf
    for index in range(first_index, len(baskets)):
        if baskets[index].start_time > end_time:
            return
        if not mask >> index & 1:
            end_time = min(end_time, baskets[index].end_time)
            yield index


def _select_successors(baskets: list[Basket], mask: int, values: dict[str, int]) -> list[int]:
    """Return the indexes to try after `mask`, the most likely one last."""
    candidates = _iterate_candidates(baskets, mask)
    indexes = [index for index in candidates if _is_valid(baskets[index], values)]
    # A basket that changes nothing cannot invalidate another, so it needs no alternative.
    read_indexes = [index for index in indexes if not baskets[index].get_applied_deltas()]
    return read_indexes[:1] or sorted(indexes, key=lambda index: -baskets[index].end_time)


def _is_valid(basket: Basket, values: dict[str, int]) -> bool:
    is_in_stock = all(values[row] + delta >= 0 for row, delta in basket.deltas.items())
    reads = zip(basket.read_rows, basket.values, strict=False)
    has_true_reads = all(values[row] == value for row, value in reads)
    return has_true_reads and is_in_stock == (basket.code == "committed")
