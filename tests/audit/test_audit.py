"""Runs a short audit, and tests that the checks detect violations that are added to its record."""

import dataclasses
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from audit import choices
from audit.cancellations import CANCELLATION_PROMISE
from audit.checks import check_record, shop, shop_reads
from audit.checks.availability import GAP_PROMISE, PAUSE_PROMISE
from audit.checks.baskets import ORDER_PROMISE, find_order_violation
from audit.locks import DELETION_PROMISE
from audit.record import Basket, Call, Fault, Gap, Record, Request, load_record
from audit.shop.model import INITIAL_ROW, OrderAnswer, StockRead

REPOSITORY = Path(__file__).parents[2]
BINARY = os.environ.get("STAMPEDE_BINARY", str(REPOSITORY / "target" / "debug" / "stampede"))


@pytest.fixture(scope="module")
def record_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The record of a short run on a small cluster."""
    directory = tmp_path_factory.mktemp("audit") / "record"
    command = [sys.executable, "-m", "audit", "--binary", BINARY, "--output", str(directory)]
    command += ["--servers=4", "--workers=1", "--partitions=16", "--processes=1", "--sessions=8"]
    command += ["--seed=1", "--duration=3", "--skip-adya", "--faults", "migrate+kill", "backup"]
    command += ["commands", "replace"]
    subprocess.run(command, cwd=REPOSITORY / "tests", check=False, timeout=300)
    return directory


def find_call(record: Record, action: str, code: str) -> tuple[Request, Call]:
    """Return the earliest request whose only step is `action`, and whose only call got `code`."""
    requests = sorted(record.requests, key=lambda request: request.calls[0].start_time)
    return next(
        (request, request.calls[0])
        for request in requests
        if [step[0] for step in request.steps] == [action]
        and [call.code for call in request.calls] == [code]
    )


def lose_commit(record: Record) -> None:
    request, _ = find_call(record, "buy", "committed")
    del record.get_final_state().orders[str(request.request_id)]


def repeat_commit(record: Record) -> None:
    request, _ = find_call(record, "buy", "committed")
    record.get_final_state().orders[str(request.request_id)] = 2


def report_commit_as_retryable(record: Record) -> None:
    find_call(record, "append", "committed")[1].code = "unavailable"


def report_false_sell_out(record: Record) -> None:
    _, call = find_call(record, "buy", "committed")
    call.code, call.end_time = "condition_failed", 0


def flip_status(record: Record) -> None:
    next(answer for answer in record.answers if answer.status == "committed").status = "aborted"


def add_stale_read(record: Record) -> None:
    request, append = find_call(record, "append", "committed")
    time = append.end_time + 0.001
    results = [{"row": None, "rows": list[object]()}]
    read = Call("committed", results, interface="http", start_time=time, end_time=time)
    record.requests.append(Request(-1, [("read", request.steps[0][1], 0)], calls=[read]))


def postdate_backup(record: Record) -> None:
    backup = next(state for state in record.states if state.source == "backup")
    backup.start_time = record.get_final_state().start_time


def lose_basket(record: Record) -> None:
    next(basket for basket in record.baskets if basket.get_applied_deltas()).code = "conflict"


def add_long_gap(record: Record) -> None:
    record.gaps, record.faults = [Gap(1, 2.1)], [Fault("kill", 1, 2, is_single_failure=True)]


def find_choice(record: Record) -> OrderAnswer:
    commits = (answer for answer in record.order_answers if answer.code == "committed")
    return next(answer for answer in commits if answer.chosen)


def report_order_as_aborted(record: Record) -> None:
    find_choice(record).code = "status-aborted"


def alter_reported_choice(record: Record) -> None:
    find_choice(record).chosen[0] = "south"


def skip_first_warehouses(record: Record) -> None:
    for order in record.orders:
        for _, warehouses, _ in order.lines:
            warehouses.reverse()


def return_row_with_stock(record: Record) -> None:
    failures = (answer for answer in record.order_answers if answer.code == "condition_failed")
    next(answer for answer in failures if answer.rows).rows[0] = INITIAL_ROW


def postdate_commit(record: Record) -> None:
    state = next(state for state in record.shop_states if state.source == "final")
    state.orders[find_choice(record).name]["time"] += 3600 * 10**6


def drop_expiry(record: Record) -> None:
    record.changes.remove(next(change for change in record.changes if change["kind"] == "expire"))


def find_last_read(record: Record, consistency: str) -> StockRead:
    reads = [read for read in record.stock_reads if read.consistency == consistency]
    return max(reads, key=lambda read: (len(read.rows), read.start_time))


def mix_states_in_reads(record: Record) -> None:
    for consistency in ("strict", "snapshot", "stale"):
        find_last_read(record, consistency).rows["0/east"] = INITIAL_ROW


def read_uncommitted_stock(record: Record) -> None:
    find_last_read(record, "stale").rows["0/east"] = INITIAL_ROW | {"available": -1}


def omit_restored_order(record: Record) -> None:
    state = next(state for state in record.shop_states if state.source == "final")
    orders = dict(sorted(state.orders.items(), key=lambda order: order[1]["time"])[1:])
    record.shop_states.append(dataclasses.replace(state, source="restored", orders=orders))


def test_short_run_keeps_the_safety_promises(record_directory: Path) -> None:
    report = check_record(load_record(record_directory), None)
    assert report.case_counts["P1 an acknowledged commit is never lost"] > 100
    for promise in (DELETION_PROMISE, CANCELLATION_PROMISE, choices.CHOICE_PROMISE):
        assert report.case_counts[promise] > 0, promise
    # A test machine may stall for any time, so the simulator asserts the bounds on time.
    assert set(report.violations) <= {GAP_PROMISE, PAUSE_PROMISE}, report.format_text()


@pytest.mark.parametrize(
    ("add_violation", "promise"),
    [
        (lose_commit, "P1 an acknowledged commit is never lost"),
        (lose_commit, "stock is conserved and never oversold (final)"),
        (repeat_commit, "P2 a transaction applies completely and once, or not at all (final)"),
        (report_commit_as_retryable, "P4 a retryable request never commits"),
        (report_false_sell_out, '"sold out" is never false'),
        (flip_status, "P3 a status answer is true and final"),
        (add_stale_read, "P2 a list read respects real time"),
        (postdate_backup, "each backup holds every earlier commit"),
        (lose_basket, ORDER_PROMISE),
        (add_long_gap, GAP_PROMISE),
        (skip_first_warehouses, shop.CHOICE_PROMISE),
        (postdate_commit, shop.TIME_PROMISE),
        (drop_expiry, shop.HOLD_PROMISE),
        (read_uncommitted_stock, shop_reads.STATE_PROMISE.format("stale")),
    ],
)
def test_violation_is_detected(
    record_directory: Path, add_violation: Callable[[Record], None], promise: str
) -> None:
    record = load_record(record_directory)
    add_violation(record)
    assert promise in check_record(record, None).violations


def test_shop_violations_are_detected(record_directory: Path) -> None:
    record = load_record(record_directory)
    report_order_as_aborted(record)
    alter_reported_choice(record)
    return_row_with_stock(record)
    mix_states_in_reads(record)
    omit_restored_order(record)
    assert check_record(record, None).violations.keys() >= {
        shop.ANSWER_PROMISE,
        shop.RESULT_PROMISE,
        shop.FAILURE_PROMISE,
        shop_reads.ORDER_PROMISE,
        shop_reads.MONOTONICITY_PROMISE,
        shop_reads.FRESHNESS_PROMISE.format("strict"),
        shop_reads.FRESHNESS_PROMISE.format("snapshot"),
        shop_reads.PREFIX_PROMISE.format("stale"),
        "shop: each restored state is a prefix of the commits",
        "shop: each restored state holds every earlier commit",
        "shop: each restored state holds whole orders and expiries",
    }


def create_read(row: str, value: int, time: float) -> Basket:
    return Basket(0, {}, [row], code="committed", values=[value], start_time=time, end_time=time)


@pytest.mark.parametrize(
    ("reads", "is_serializable"),
    [
        ([("stock-0", 99), ("stock-1", 100), ("stock-2", 99), ("stock-0", 98)], True),
        ([("stock-0", 99), ("stock-0", 100)], False),
        ([("stock-1", 99), ("stock-0", 100)], False),
        ([("stock-0", 99), ("stock-1", 100), ("stock-2", 100)], False),
    ],
)
def test_reads_during_two_baskets(reads: list[tuple[str, int]], is_serializable: bool) -> None:
    baskets = [
        Basket(0, {"stock-0": -1, row: -1}, [], code="committed", start_time=0, end_time=10)
        for row in ("stock-1", "stock-2")
    ]
    baskets += [create_read(row, value, time) for time, (row, value) in enumerate(reads, 1)]
    assert (find_order_violation(baskets) is None) == is_serializable


@pytest.mark.parametrize(
    ("lines", "has_labels", "failure", "is_serializable"),
    [
        ([(["east", "north"], -1), (["north"], -1)], False, (1, [1]), False),
        ([(["east", "north"], -1), (["north"], -3)], False, (1, [1]), True),
        ([(["credit"], -1), (["north"], -3)], True, (1, [1]), True),
        ([(["credit"], -1), (["north"], -3)], True, (1, [2]), False),
        ([(["credit"], -1), (["north"], -3)], False, (1, [2]), True),
    ],
)
def test_failure_during_a_sale(
    lines: list[choices.Line],
    has_labels: bool,
    failure: tuple[int, list[int]],
    is_serializable: bool,
) -> None:
    sale = choices.Outcome([(["credit"], 1), (["north"], -1)], False, ["credit", "north"])
    outcomes = [sale, choices.Outcome(lines, has_labels, failure=failure)]
    values = {"east": 1, "north": 2, "credit": 0}
    assert choices.has_serial_order(values, outcomes) == is_serializable
