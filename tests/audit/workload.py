"""The transactions of the audit. Each write leaves a trace that identifies its request.

| Action  | Row number | Argument | Effect                                                  |
|---------|------------|----------|---------------------------------------------------------|
| append  | list       | element  | Appends an element that is unique in the run            |
| read    | list       |          | Returns the list                                        |
| buy     | SKU        | quantity | Takes stock if enough remains, and counts the order     |
| inspect | SKU        |          | Returns the stock                                       |
| fail    | any        |          | Fails a condition, which aborts the reservations before |

A list with an even number is a field of one row. One with an odd number is a range of rows, which
is read by a scan. Concurrent appends to it write different sort keys, so only the validation of the
range orders them. Stock is never replenished, which makes "sold out" checkable.
"""

import ctypes
import random
import time

import stampede

from audit.interfaces import create_transaction, encode_result
from audit.record import Json, Request

INITIAL_STOCK = 40
SKUS_PER_SECOND = 100
LISTS_PER_SECOND = 20
ACTIVE_LIST_COUNT = 24
ACTIVE_SKU_COUNT = 3
SHOPPER_COUNT = 256
MAX_STEP_COUNT = 4


class SoldOutError(Exception):
    """The function of an interactive checkout read too little stock."""


class RequestGenerator:
    """Draws requests. The lists in use change with time, and the SKUs as they sell out."""

    def __init__(self, start_time: float, sku_count: int, first_sku: ctypes.c_int) -> None:
        self._start_time = start_time
        self._sku_count = sku_count
        self._first_sku = first_sku

    def draw_request(self, request_id: int, rng: random.Random) -> Request:
        """Return a list transaction, a checkout or a read of the stock."""
        if rng.random() < 0.6:
            return Request(request_id, self._draw_list_steps(request_id, rng))
        first_sku = min(self._first_sku.value, self._sku_count - ACTIVE_SKU_COUNT)
        skus = rng.sample(range(first_sku, first_sku + ACTIVE_SKU_COUNT), rng.randint(1, 2))
        choice = rng.random()
        if choice < 0.15:
            return Request(request_id, [("inspect", sku, 0) for sku in skus])
        if choice < 0.35:
            steps = [("buy", sku, rng.randint(1, INITIAL_STOCK)) for sku in skus]
            return Request(request_id, [*steps, ("fail", rng.randrange(SHOPPER_COUNT), 0)])
        return Request(request_id, [("buy", sku, rng.randint(1, 3)) for sku in skus])

    def draw_write(self, request_id: int, rng: random.Random) -> Request:
        """Return a request that writes, and can be sent as a one-shot transaction."""
        while True:
            request = self.draw_request(request_id, rng)
            if request.is_write() and not needs_interactive(request):
                return request

    def observe_request(self, request: Request) -> None:
        """Move on to later SKUs if `request` found one sold out."""
        if len(request.steps) == 1 and request.find_call({"condition_failed"}):
            self._first_sku.value = max(self._first_sku.value, request.steps[0][1] + 1)

    def _draw_list_steps(self, request_id: int, rng: random.Random) -> list[tuple[str, int, int]]:
        first_list = int((time.time() - self._start_time) * LISTS_PER_SECOND)
        steps = []
        for index in range(rng.randint(1, MAX_STEP_COUNT)):
            number = first_list + rng.randrange(ACTIVE_LIST_COUNT)
            is_append = rng.random() < 0.4
            element = request_id * MAX_STEP_COUNT + index
            steps.append(("append", number, element) if is_append else ("read", number, 0))
        return steps


def is_range(list_number: int) -> bool:
    """Return whether the list is stored as a range of rows."""
    return list_number % 2 == 1


def needs_interactive(request: Request) -> bool:
    """Return whether `request` cannot be expressed as a one-shot transaction."""
    return any(is_range(number) for number, _ in request.get_steps("append"))


def create_operation(action: str, number: int, argument: int = 0) -> Json:
    """Return the operation of one step, in the JSON form of the HTTP API."""
    list_row = {"table": "lists", "key": f"list-{number}"}
    stock_row = {"table": "stock", "key": f"sku-{number}"}
    match action:
        case "append":
            return {"op": "update", **list_row, "append": {"elements": [argument]}}
        case "read":
            return {"op": "scan" if is_range(number) else "get", **list_row}
        case "buy":
            guard = {"field": "available", "gte": argument}
            return {"op": "update", **stock_row, "add": {"available": -argument}, "if": [guard]}
        case "inspect":
            return {"op": "get", **stock_row}
        case "fail":
            return {"op": "check", "table": "absent", "key": str(number), "if": [{"exists": True}]}
    raise ValueError(f"unknown action {action!r}")


def create_operations(request: Request) -> list[Json]:
    """Return one operation per step, and then the order of a checkout."""
    operations = [create_operation(*step) for step in request.steps]
    if request.get_steps("buy"):
        # An insert would fail on a second execution, and so hide it.
        shopper = f"shopper-{request.request_id % SHOPPER_COUNT}"
        order = {"table": "orders", "key": shopper, "sort_key": str(request.request_id)}
        operations.append({"op": "update", **order, "add": {"count": 1}})
    return operations


def run_interactively(request: Request, transaction: stampede.InteractiveTransaction) -> list[Json]:
    """Run `request` by reading, deciding in the client, and writing without conditions."""
    results: list[Json] = []
    for index, operation in enumerate(create_operations(request)):
        action, number, argument = (
            request.steps[index] if index < len(request.steps) else ("", 0, 0)
        )
        table, key = operation["table"], operation["key"]
        result: Json = {}
        if action in ("read", "inspect"):
            result = encode_result(transaction.read(create_transaction([operation]))[0])
        elif action == "append" and is_range(number):
            row_count = len(transaction.scan(table, key).rows)
            transaction.put(table, key, f"{row_count:06}-{argument}", row={"element": argument})
        elif action == "append":
            transaction.update(table, key, append=operation["append"])
        elif action == "buy":
            available = decode_stock({"row": transaction.get(table, key)})
            if available < argument:
                raise SoldOutError
            transaction.put(table, key, row={"available": available - argument})
        elif action == "fail":
            transaction.check(table, key, conditions=operation["if"])
        else:
            transaction.update(table, key, operation["sort_key"], add=operation["add"])
        results.append(result)
    return results


def decode_stock(result: Json) -> int:
    """Return the units in the result of an "inspect" step, or -1 if the row has been lost."""
    return int(result["row"]["available"]) if result["row"] else -1


def decode_list(result: Json) -> list[int]:
    """Return the elements in the result of a "read" step."""
    if "rows" in result:
        return [row["row"]["element"] for row in result["rows"]]
    return list(result["row"]["elements"]) if result["row"] else []
