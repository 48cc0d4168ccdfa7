"""The rows, the transactions and the recorded events of the shop.

Every change of a stock row increments its `count`, so a value that was read identifies a position
in the row's history. Every order writes a row with its commit time and its chosen warehouses.
"""

from dataclasses import dataclass, field
from typing import Any, TypeAlias

Json: TypeAlias = dict[str, Any]

ITEM_COUNT = 8
WAREHOUSES = ["east", "north", "west"]
STOCK_ROWS = [f"{item}/{warehouse}" for item in range(ITEM_COUNT) for warehouse in WAREHOUSES]
ORDERS, HOLDS, FEED_STOCK, PLAIN_STOCK = "shop_orders", "shop_holds", "shop_stock", "shop_plain"
FEED_TABLES = [ORDERS, HOLDS, FEED_STOCK]
TABLES = [*FEED_TABLES, PLAIN_STOCK]
INITIAL_ROW = {"available": 10, "count": 0}


@dataclass
class Order:
    """A transaction that writes. It is recorded before it is sent.

    Attributes:
        lines: Item, warehouses in order of preference, and the addition to `available`.
        hold_ms: If positive, each line gets a hold that returns its units after this time.
        released_holds: Item and order name of each hold that it deletes, and that must exist.
        read_rows: The stock rows that it reads before its writes.
    """

    name: str
    shopper: str
    lines: list[tuple[int, list[str], int]]
    hold_ms: int = 0
    released_holds: list[tuple[int, str]] = field(default_factory=list)
    read_rows: list[str] = field(default_factory=list)
    retains_results: bool = False
    key: str = ""
    start_time: float = 0


@dataclass
class OrderAnswer:
    """The response to a request or a status query under the key of an order.

    Attributes:
        code: "committed", "replayed", an error code, or "status-" and the status.
        rows: The values of `read_rows`, or the `rows` of the error.
        chosen: The warehouse that each `first_of` reported.
    """

    name: str
    code: str
    end_time: float
    rows: list[Json | None] = field(default_factory=list)
    chosen: list[str] = field(default_factory=list)
    operation_index: int | None = None
    transaction_id: str | None = None


@dataclass
class StockRead:
    """A read of stock rows. `previous_order` had committed through the same client before it."""

    consistency: str
    rows: dict[str, Json]
    start_time: float
    end_time: float
    previous_order: str | None = None


@dataclass
class ShopState:
    """All rows of the shop, by `get_row_name`.

    Attributes:
        source: "final", or the command that produced the rows.
        start_time: Every commit that was acknowledged before this time must be present.
        cut_time_us: The time that the command was given, or has reported.
        statuses: What a cluster with these rows answered about the keys of some orders.
    """

    source: str
    start_time: float
    orders: dict[str, Json]
    holds: dict[str, Json]
    stock: dict[str, Json]
    cut_time_us: int | None = None
    statuses: dict[str, str] = field(default_factory=dict)


def get_row_name(line: Json) -> str:
    """Return the name of the row in a line of an export or a feed."""
    return str(line["sort_key"]) if line["table"] == ORDERS else f"{line['key']}/{line['sort_key']}"


def decode_state(source: str, start_time: float, lines: list[Json]) -> ShopState:
    """Convert an export of `TABLES`."""
    state = ShopState(source, start_time, {}, {}, {})
    tables = {ORDERS: state.orders, HOLDS: state.holds}
    for line in lines:
        tables.get(line["table"], state.stock)[get_row_name(line)] = line["row"]
    return state


def locate_stock(row_name: str) -> Json:
    """Return the address of a stock row. Half are in a feed, which orders their additions."""
    item, _, warehouse = row_name.partition("/")
    return {
        "table": PLAIN_STOCK if int(item) % 2 else FEED_STOCK,
        "key": item,
        "sort_key": warehouse,
    }


def create_reads(row_names: list[str]) -> list[Json]:
    """Return a `get` of each stock row."""
    return [{"op": "get", **locate_stock(row_name)} for row_name in row_names]


def create_writes(order: Order, first_index: int) -> list[Json]:
    """Return the writes of `order`, which start with its lines, at operation `first_index`."""
    updates, holds, chosen = [], [], []
    for index, (item, warehouses, delta) in enumerate(order.lines, first_index):
        address = locate_stock(f"{item}/{warehouses[0]}")
        update = {"op": "update", **address, "add": {"available": delta, "count": 1}}
        if delta < 0:
            update |= {"if": [{"field": "available", "gte": -delta}], "return_on_failure": True}
            update |= {"label": "sold_out"} if len(order.lines) % 2 else {}
        if len(warehouses) > 1:
            update["first_of"] = warehouses
            del update["sort_key"]
            address["sort_key"] = {"$chosen": index}
        updates.append(update)
        chosen.append(address["sort_key"])
        if order.hold_ms:
            refund = {"op": "update", **address, "add": {"available": -delta, "count": 1}}
            hold = {"op": "put", "table": HOLDS, "key": str(item), "sort_key": order.name}
            row = {"warehouse": address["sort_key"]}
            holds.append(hold | {"row": row, "ttl_ms": order.hold_ms, "on_expire": [refund]})
    for item, name in order.released_holds:
        hold = {"op": "delete", "table": HOLDS, "key": str(item), "sort_key": name}
        holds.append(hold | {"if": [{"exists": True}]})
    record = {"op": "update", "table": ORDERS, "key": order.shopper, "sort_key": order.name}
    fields = {"time": {"$commit_time": True}, "chosen": chosen}
    return [*updates, *holds, record | {"add": {"count": 1}, "set": fields}]
