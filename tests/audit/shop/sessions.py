"""The clients of the shop: checkouts, payments, cancellations, restocks and reads."""

import contextlib
import http.client
import itertools
import random
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import stampede

from audit.interfaces import add_operations, exchange_http, retry_request, send_http
from audit.record import RETRYABLE_CODES, UNKNOWN_CODE, Recorder
from audit.sessions import Context
from audit.shop import model
from audit.shop.model import Json, Order, OrderAnswer, StockRead

THREAD_COUNT = 12
CLIENT_COUNT = 3
SHOPPER_COUNT = 50
MAX_HOLD_MS = 400
MAX_PAUSE = 0.004
MAX_PROXY_DELAY = 1.5
TIMEOUTS = [0.002, 0.02, 0.3, 2, 2, 2, 2, 2]
OPEN_CODES = RETRYABLE_CODES | {UNKNOWN_CODE}


def create_stock(client: stampede.Client) -> None:
    """Insert every stock row."""
    transaction = stampede.Transaction()
    for row_name in model.STOCK_ROWS:
        transaction.insert(**model.locate_stock(row_name), row=model.INITIAL_ROW)
    client.execute(transaction, until_settled=True)


def query_key(client: stampede.Client, order: Order) -> str:
    """Return the status of the key of `order`."""
    key = stampede.IdempotencyKey(order.key, scope="") if ":" not in order.key else order.key
    return retry_request(lambda: client.get_status(idempotency_key=key)).status


def create_body(order: Order, timeout: float) -> Json:
    """Return the HTTP request for `order`."""
    reads = model.create_reads(order.read_rows)
    return {
        "idempotency_key": order.key,
        "retain_results": order.retains_results,
        "timeout_ms": int(timeout * 1000),
        "operations": reads + model.create_writes(order, len(reads)),
    }


class ShopSession:
    """One thread's sequence of orders and reads."""

    def __init__(self, context: Context, name: str, client: stampede.Client) -> None:
        self._context, self._client, self._name = context, client, name
        self._recorder = Recorder(context.directory, f"shop-{name}")
        self._rng = random.Random(f"{context.seed}/shop/{name}")
        addresses = context.cluster.http_addresses
        self._connections = [http.client.HTTPConnection(address) for address in addresses]
        self._numbers = itertools.count()
        self._open_holds: deque[tuple[Order, list[str]]] = deque(maxlen=8)
        self._earlier_orders: list[Order] = []
        self._previous_order: str | None = None

    def run_requests(self) -> None:
        """Send requests until the run stops."""
        while not self._context.is_stopped.value:
            choice = self._rng.random()
            if choice < 0.5:
                self._read_stock()
            elif choice < 0.54 and self._earlier_orders:
                self._send_order(self._rng.choice(self._earlier_orders), is_interactive=False)
            else:
                self._place_order(self._draw_order())
            time.sleep(self._rng.uniform(0, MAX_PAUSE))
        for connection in self._connections:
            connection.close()

    def _draw_order(self) -> Order:
        rng = self._rng
        name = f"{self._name}-{next(self._numbers)}"
        order = Order(name, f"shopper-{rng.randrange(SHOPPER_COUNT)}", [])
        items, choice = rng.sample(range(model.ITEM_COUNT), rng.choice([1, 1, 2, 4])), rng.random()
        if choice < 0.2 and self._open_holds:
            checkout, chosen = self._open_holds.pop()
            for (item, _, delta), warehouse in zip(checkout.lines, chosen, strict=True):
                order.released_holds.append((item, checkout.name))
                order.lines += [(item, [warehouse], -delta)] if choice < 0.08 else []
        elif choice > 0.8:
            order.lines = [
                (item, [rng.choice(model.WAREHOUSES)], rng.randint(1, 4)) for item in items
            ]
        else:
            for item in items:
                warehouses = rng.sample(model.WAREHOUSES, rng.randint(1, len(model.WAREHOUSES)))
                order.lines.append((item, warehouses, -rng.choice([1, 1, 1, 2, 5])))
            order.hold_ms = rng.choice([0, rng.randint(1, 30), rng.randint(1, MAX_HOLD_MS)])
        order.read_rows = rng.sample(model.STOCK_ROWS, rng.choice([0] * 14 + [1, 3]))
        return order

    def _place_order(self, order: Order) -> None:
        """Send `order`, and then resend or query it until its outcome is known."""
        rng, is_interactive = self._rng, bool(order.read_rows) and self._rng.random() < 0.4
        order.retains_results = not is_interactive and rng.random() < 0.4
        order.key = stampede.generate_key()
        if rng.random() < 0.7:
            order.key = retry_request(lambda: self._client.generate_key(order.shopper))
        order.start_time = time.time()
        self._recorder.write_event(order)
        if not is_interactive and rng.random() < 0.03:
            # A proxy holds the request, and delivers it after the client has given up.
            address = rng.choice(self._context.cluster.http_addresses)
            arguments = address, "/v1/transactions", create_body(order, 2), 2
            threading.Timer(rng.random() ** 4 * MAX_PROXY_DELAY, send_http, arguments).start()
            answer = OrderAnswer(order.name, UNKNOWN_CODE, 0)
        else:
            answer = self._send_order(order, is_interactive)
        while answer.code in OPEN_CODES and rng.random() < 0.7:
            answer = self._send_order(order, is_interactive)
        if answer.code in OPEN_CODES or rng.random() < 0.05:
            code = f"status-{query_key(self._client, order)}"
            self._recorder.write_event(OrderAnswer(order.name, code, time.time()))
        if not is_interactive:
            self._earlier_orders.append(order)
        if order.hold_ms and answer.code == "committed" and not is_interactive:
            choices = iter(answer.chosen)
            chosen = [next(choices) if len(line[1]) > 1 else line[1][0] for line in order.lines]
            self._open_holds.append((order, chosen))

    def _send_order(self, order: Order, is_interactive: bool) -> OrderAnswer:
        answer, timeout = OrderAnswer(order.name, UNKNOWN_CODE, 0), self._rng.choice(TIMEOUTS)
        if not is_interactive and self._rng.random() < 0.3:
            self._send_over_http(create_body(order, timeout), answer)
        else:
            try:
                send = self._send_interactively if is_interactive else self._send_natively
                send(order, timeout, answer)
            except stampede.StampedeError as error:
                answer.code, answer.operation_index = error.code, error.operation_index
                answer.rows = list(error.rows)
                # The index counts only the writes of an interactive transaction.
                if is_interactive and answer.operation_index is not None:
                    answer.operation_index += len(order.read_rows)
            if answer.code == "committed":
                self._previous_order = order.name
        answer.end_time = time.time()
        self._recorder.write_event(answer)
        return answer

    def _send_over_http(self, request: Json, answer: OrderAnswer) -> None:
        connection, timeout = self._rng.choice(self._connections), request["timeout_ms"] / 1000
        _, body = exchange_http(connection, "/v1/transactions", request, timeout)
        if error := body.get("error"):
            answer.code, answer.operation_index = error["code"], error.get("operation_index")
            answer.rows = error.get("rows") or ([error["row"]] if "row" in error else [])
        elif body:
            answer.code = "replayed" if body.get("replayed") else "committed"
            answer.rows = [result["row"] for result in body["results"] if "row" in result]
            answer.chosen = [item["sort_key"] for item in body["results"] if "sort_key" in item]

    def _send_natively(self, order: Order, timeout: float, answer: OrderAnswer) -> None:
        operations = create_body(order, timeout)["operations"]
        commit = self._client.execute(
            add_operations(stampede.Transaction(), operations),
            idempotency_key=order.key,
            timeout=timeout,
            retain_results=order.retains_results,
        )
        answer.code = "replayed" if commit.is_replay else "committed"
        answer.transaction_id = commit.transaction_id
        for result in commit.results:
            if isinstance(result, stampede.GetResult):
                answer.rows.append(result.row)
            elif isinstance(result, stampede.ChosenResult):
                answer.chosen.append(result.sort_key.decode())

    def _send_interactively(self, order: Order, timeout: float, answer: OrderAnswer) -> None:
        def run_logic(transaction: stampede.InteractiveTransaction) -> list[Json | None]:
            rows = [transaction.get(**model.locate_stock(name)) for name in order.read_rows]
            add_operations(transaction, model.create_writes(order, 0))
            return rows

        rows = self._client.transact(run_logic, idempotency_key=order.key, timeout=timeout)
        answer.code, answer.rows = ("committed", rows) if rows else ("replayed", [])

    def _read_stock(self) -> None:
        rng = self._rng
        first_index = rng.randrange(model.ITEM_COUNT) * len(model.WAREHOUSES)
        item_rows = model.STOCK_ROWS[first_index : first_index + len(model.WAREHOUSES)]
        row_names = rng.choice([item_rows, rng.sample(model.STOCK_ROWS, rng.choice([1, 2, 4, 24]))])
        consistency: stampede.Consistency = rng.choice(["strict", "snapshot", "stale"])
        read, reads = StockRead(consistency, {}, time.time(), 0), model.create_reads(row_names)
        rows = []
        if rng.random() < 0.3:
            request = {"consistency": consistency, "operations": reads, "timeout_ms": 300}
            _, body = exchange_http(rng.choice(self._connections), "/v1/transactions", request, 0)
            rows = [result["row"] for result in body.get("results", [])]
        else:
            read.previous_order = self._previous_order
            transaction = add_operations(stampede.Transaction(consistency=consistency), reads)
            with contextlib.suppress(stampede.RetryableError):
                commit = self._client.execute(transaction, timeout=1)
                rows = [commit.get_row(index) for index in range(len(reads))]
        if rows:
            read.rows, read.end_time = dict(zip(row_names, rows, strict=True)), time.time()
            self._recorder.write_event(read)


def run_shop_sessions(context: Context, name: str = "0") -> None:
    """Run the sessions of one process, whose `name` is unique in the run."""
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(THREAD_COUNT) as executor:
        clients = [
            stack.enter_context(stampede.Client(context.cluster.addresses))
            for _ in range(CLIENT_COUNT)
        ]
        sessions = [
            ShopSession(context, f"{name}.{index}", clients[index % CLIENT_COUNT])
            for index in range(THREAD_COUNT)
        ]
        list(executor.map(ShopSession.run_requests, sessions))
