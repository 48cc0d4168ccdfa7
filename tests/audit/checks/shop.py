"""Checks the shop's answers, feed and saved states against the replay of its commits."""

import itertools
import math
from collections import Counter, defaultdict

from audit.checks.report import Report
from audit.record import RETRYABLE_CODES, UNKNOWN_CODE, Record
from audit.shop import model
from audit.shop.history import COMMITTED_CODES, ShopHistory
from audit.shop.model import Order, OrderAnswer, ShopState

ANSWER_PROMISE = "shop: every answer under a key agrees with its one outcome"
RESULT_PROMISE = "shop: results, also retained ones, are those at the commit time"
CHOICE_PROMISE = "shop: first_of takes the first row with enough stock at the commit time"
FAILURE_PROMISE = "shop: the rows of a failure are current, and fail its condition"
HOLD_PROMISE = "shop: a hold is deleted or expires, exactly once"
LIFETIME_PROMISE = "shop: a payment fails only after the hold's lifetime"
FEED_PROMISE = "shop: the feed has each change, in timestamp order"
FEED_ORDER_PROMISE = "shop: the changes of a feed's row are in real-time order"
TIME_PROMISE = "shop: a commit time lies between the request and its acknowledgement"
ABORTED_CODES = {"condition_failed", "cancelled", "status-aborted"}
OPEN_CODES = RETRYABLE_CODES | {UNKNOWN_CODE}
EXPIRED_CODES = {"key_expired", "status-expired"}
# A row may expire this many seconds early, with the rounding of the two clocks.
LIFETIME_TOLERANCE = 0.002
# A server adopts a wrong clock that is within this many seconds of those of its peers.
CLOCK_TOLERANCE = 0.01


def check_shop(record: Record, history: ShopHistory, report: Report) -> None:
    """Run all checks but those of the reads."""
    for answer in record.order_answers:
        _check_answer(history, answer, report)
    for name, row in history.rows.items():
        report.add_case(ANSWER_PROMISE, row["count"] == 1, (name, row))
        _check_choices(history, history.orders[name], report)
        start_time, end_time = history.orders[name].start_time, history.end_times[name]
        is_kept = start_time - CLOCK_TOLERANCE <= row["time"] / 1e6 <= end_time + CLOCK_TOLERANCE
        report.add_case(TIME_PROMISE, is_kept, (name, start_time, row["time"], end_time))
    releases = Counter(_list_released_holds(history, history.final_state))
    for name in history.holds.keys() | releases.keys():
        end_count = releases[name] + (name in history.expiry_times_us)
        report.add_case(HOLD_PROMISE, name in history.holds and end_count == 1, (name, end_count))
    _check_feed(record, history, report)
    for state in record.shop_states:
        _check_state(history, state, report)


def _check_answer(history: ShopHistory, answer: OrderAnswer, report: Report) -> None:
    order, row = history.orders[answer.name], history.rows.get(answer.name)
    if answer.code in OPEN_CODES:
        return
    expected_codes = COMMITTED_CODES if row else ABORTED_CODES | EXPIRED_CODES
    report.add_case(ANSWER_PROMISE, answer.code in expected_codes, (answer, order, row))
    if answer.code == "condition_failed":
        _check_failure(history, order, answer, report)
    elif row and (
        answer.code == "committed" or (answer.code == "replayed" and order.retains_results)
    ):
        lines = zip(order.lines, row["chosen"], strict=True)
        chosen = [warehouse for (_, warehouses, _), warehouse in lines if len(warehouses) > 1]
        # An interactive transaction reports no choice.
        is_kept = answer.chosen == chosen or (bool(order.read_rows) and not answer.chosen)
        is_kept &= len(answer.rows) == len(order.read_rows)
        for row_name, value in zip(order.read_rows, answer.rows, strict=False):
            stock = history.stock[row_name]
            counts = stock.find_counts_before(row["time"])
            is_kept &= value is not None and stock.has_state(value) and value["count"] in counts
        report.add_case(RESULT_PROMISE, is_kept, (answer, order, row))


def _check_failure(history: ShopHistory, order: Order, answer: OrderAnswer, report: Report) -> None:
    index = (answer.operation_index or 0) - len(order.read_rows)
    if order.released_holds:
        checkout = history.orders[order.released_holds[0][1]]
        earliest_time = checkout.start_time + checkout.hold_ms / 1000 - LIFETIME_TOLERANCE
        report.add_case(LIFETIME_PROMISE, answer.end_time > earliest_time, (answer, checkout))
        return
    item, warehouses, delta = order.lines[index]
    is_kept = len(answer.rows) == len(warehouses)
    for warehouse, row in zip(warehouses, answer.rows, strict=False):
        stock = history.stock[f"{item}/{warehouse}"]
        min_count = stock.count_acknowledged(order.start_time)
        is_kept &= row is not None and row["available"] < -delta and row["count"] >= min_count
        is_kept &= stock.has_state(row)
    report.add_case(FAILURE_PROMISE, is_kept, (answer, order))


def _check_choices(history: ShopHistory, order: Order, report: Report) -> None:
    row = history.rows[order.name]
    for (item, warehouses, delta), chosen in zip(order.lines, row["chosen"], strict=True):
        for warehouse in warehouses[: warehouses.index(chosen) + 1]:
            stock, is_chosen = history.stock[f"{item}/{warehouse}"], warehouse == chosen
            counts = stock.find_counts_before(row["time"])
            if len(counts) == 1 + is_chosen:
                value = stock.values[counts[0]]
                is_kept = (value + delta >= 0) == is_chosen
                report.add_case(CHOICE_PROMISE, is_kept, (item, warehouse, value, order, row))


def _check_feed(record: Record, history: ShopHistory, report: Report) -> None:
    changes, last_times_us = defaultdict(list), dict[int, int]()
    for change in record.changes:
        if change["table"] in model.FEED_TABLES:
            changes[change["table"], model.get_row_name(change)].append(change)
            is_ordered = last_times_us.get(change["partition"], 0) <= change["commit_time_us"]
            report.add_case(FEED_PROMISE, is_ordered, change)
            last_times_us[change["partition"]] = change["commit_time_us"]
    reported_ids = {a.name: a.transaction_id for a in record.order_answers if a.transaction_id}
    for name in history.orders:
        found, row = changes[model.ORDERS, name], history.rows.get(name)
        expected = [(row, row["time"])] if row else []
        is_kept = [(change["row"], change["commit_time_us"]) for change in found] == expected
        if name in reported_ids:
            is_kept &= [change["transaction_id"] for change in found] == [reported_ids[name]]
        report.add_case(FEED_PROMISE, is_kept, (name, row, found))
    for row_name, stock in history.stock.items():
        if model.locate_stock(row_name)["table"] != model.FEED_STOCK:
            continue
        found = changes[model.FEED_STOCK, row_name]
        report.add_case(FEED_PROMISE, len(found) == len(stock.values), (row_name, len(found)))
        for count, (change, expected_change) in enumerate(
            zip(found[1:], stock.changes, strict=False), 1
        ):
            is_kept = change["row"]["count"] == count and stock.has_state(change["row"])
            is_kept &= change["commit_time_us"] == expected_change.time_us
            report.add_case(FEED_PROMISE, is_kept, (change, expected_change))
            min_time_us = stock.find_first_fresh_time(expected_change.start_time)
            is_ordered = min_time_us <= expected_change.time_us
            report.add_case(
                FEED_ORDER_PROMISE, is_ordered, (row_name, min_time_us, expected_change)
            )


def _list_released_holds(history: ShopHistory, state: ShopState) -> list[str]:
    holds = itertools.chain(*(history.orders[name].released_holds for name in state.orders))
    return [f"{item}/{name}" for item, name in holds]


def _check_state(history: ShopHistory, state: ShopState, report: Report) -> None:
    subject = f"shop: each {state.source} state"
    names = [name for name, row in state.orders.items() if history.rows.get(name) != row]
    report.add_case(f"{subject} holds only committed orders", not names, names[:9])
    missing = {name: row["time"] for name, row in history.rows.items() if name not in state.orders}
    last_time_us = max((row["time"] for row in state.orders.values()), default=0)
    times_us = [
        last_time_us,
        state.cut_time_us or last_time_us,
        min(missing.values(), default=math.inf),
    ]
    report.add_case(f"{subject} is a prefix of the commits", times_us == sorted(times_us), times_us)
    ages = {name: state.start_time - history.end_times[name] for name in missing}
    ages = {name: age for name, age in ages.items() if age > 0}
    evidence = len(ages), max(ages.values(), default=0), state.start_time
    report.add_case(f"{subject} holds every earlier commit", not ages, evidence)

    expected = {row_name: Counter(model.INITIAL_ROW) for row_name in model.STOCK_ROWS}
    for name, row in state.orders.items():
        for (item, _, delta), warehouse in zip(
            history.orders[name].lines, row["chosen"], strict=True
        ):
            expected[f"{item}/{warehouse}"].update(available=delta, count=1)
    holds = {name for name in history.holds if name.partition("/")[2] in state.orders}
    holds -= set(_list_released_holds(history, state))
    for row_name, quantity in (history.holds[name] for name in holds - state.holds.keys()):
        expected[row_name].update(available=quantity, count=1)
    names = [name for name in expected if state.stock.get(name) != dict(expected[name])]
    names += state.holds.keys() - holds
    report.add_case(f"{subject} holds whole orders and expiries", not names, names[:9])

    for name, status in state.statuses.items():
        statuses = {"expired"} if name in history.rows else {"expired", "aborted"}
        is_kept = status in ({"committed"} if name in state.orders else statuses)
        report.add_case(
            f"{subject} answers truly about keys", is_kept, (status, history.orders[name])
        )
