"""Creates the workload's rows before a run, and reads all of them after it."""

from collections.abc import Iterator
from typing import Literal

import stampede

from audit import workload
from audit.interfaces import create_transaction, encode_result
from audit.record import Json, Observation, State

TABLES = ["lists", "stock", "orders"]
BATCH_SIZE = 64
LONG_LIFETIME = 3 * 3600.0
SHORT_LIFETIME = 0.2


def create_rows(client: stampede.Client, sku_count: int) -> None:
    """Insert the stock and two expiring rows. It fails on a cluster that was audited before."""
    for first_sku in range(0, sku_count, BATCH_SIZE):
        transaction = stampede.Transaction()
        for sku in range(first_sku, min(first_sku + BATCH_SIZE, sku_count)):
            transaction.insert("stock", f"sku-{sku}", row={"available": workload.INITIAL_STOCK})
        client.execute(transaction)
    leases = stampede.Transaction().put("leases", "short", row={}, ttl=SHORT_LIFETIME)
    client.execute(leases.put("leases", "long", row={}, ttl=LONG_LIFETIME))


def observe_expiry(client: stampede.Client) -> Observation:
    """Expect that only the row with the short lifetime has expired."""
    keys = [key for key in ("short", "long") if client.get("leases", key) is not None]
    violation = None if keys == ["long"] else f"the remaining leases are {keys}"
    return Observation("rows expire on time", violation)


def read_state(
    client: stampede.Client,
    source: Literal["final", "backup"],
    start_time: float,
    list_count: int,
    sku_count: int,
) -> State:
    """Read every list, SKU and order of a cluster that has no other clients."""
    lists = {key: workload.decode_list(row) for key, row in _read_rows(client, "read", list_count)}
    stock = {
        key: workload.decode_stock(row) for key, row in _read_rows(client, "inspect", sku_count)
    }
    return State(source, start_time, lists, stock, dict(_read_orders(client)))


def decode_export(lines: list[Json], start_time: float) -> State:
    """Convert an export of `TABLES`, in which the rows of one key are sorted."""
    state = State("export", start_time, {}, {}, {})
    for line in lines:
        number, row = line["key"].partition("-")[2], line["row"]
        if line["table"] == "stock":
            state.stock[number] = row["available"]
        elif line["table"] == "orders":
            state.orders[line["sort_key"]] = row["count"]
        else:
            elements = [row["element"]] if workload.is_range(int(number)) else row["elements"]
            state.lists.setdefault(number, []).extend(elements)
    return state


def _read_rows(client: stampede.Client, action: str, row_count: int) -> Iterator[tuple[str, Json]]:
    for first_number in range(0, row_count, BATCH_SIZE):
        numbers = range(first_number, min(first_number + BATCH_SIZE, row_count))
        operations = [workload.create_operation(action, number) for number in numbers]
        results = client.execute(create_transaction(operations)).results
        yield from zip(map(str, numbers), map(encode_result, results), strict=True)


def _read_orders(client: stampede.Client) -> Iterator[tuple[str, int]]:
    for shopper in range(workload.SHOPPER_COUNT):
        cursor = None
        while True:
            page = client.scan("orders", f"shopper-{shopper}", limit=100, cursor=cursor)
            yield from ((row.sort_key.decode(), row.row["count"]) for row in page.rows)
            if (cursor := page.cursor) is None:
                break
