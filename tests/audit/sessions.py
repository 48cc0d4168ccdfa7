"""Client processes that send the workload, and the process that races them with status queries."""

import contextlib
import ctypes
import http.client
import itertools
import json
import queue
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.queues import Queue
from pathlib import Path
from typing import TypeAlias

import stampede

from audit import workload
from audit.interfaces import (
    Cluster,
    call_native,
    create_transaction,
    decode_response,
    exchange_http,
)
from audit.record import (
    RETRYABLE_CODES,
    UNKNOWN_CODE,
    Call,
    Json,
    Recorder,
    Request,
    Response,
    StatusAnswer,
)

DEFAULT_TIMEOUT = 5.0
MAX_CALL_COUNT = 4
REQUEST_IDS_PER_SESSION = 10_000_000
STATUS_THREAD_COUNT = 16
KEYED_INTERFACES = ["python", "http", "command"]
KEYED_INTERFACE_WEIGHTS = [50, 50, 1]

QueryQueue: TypeAlias = "Queue[Request]"


@dataclass(frozen=True)
class Context:
    """What every client process of a run shares."""

    cluster: Cluster
    directory: Path
    seed: int
    start_time: float
    sku_count: int
    session_count: int
    # `multiprocessing.Event` would take a lock in each poll, which stalls the probes.
    is_stopped: ctypes.c_bool
    first_sku: ctypes.c_int
    queries: QueryQueue

    def create_generator(self) -> workload.RequestGenerator:
        """Return a generator that uses the same lists and SKUs as those of other processes."""
        return workload.RequestGenerator(self.start_time, self.sku_count, self.first_sku)


class Session:
    """One thread's sequence of requests."""

    def __init__(self, context: Context, client: stampede.Client, session_index: int) -> None:
        self._context = context
        self._client = client
        self._rng = random.Random(f"{context.seed}/{session_index}")
        self._request_ids = itertools.count(session_index * REQUEST_IDS_PER_SESSION)
        self._connections = list(map(http.client.HTTPConnection, context.cluster.http_addresses))

    def run_requests(self, generator: workload.RequestGenerator, recorder: Recorder) -> None:
        """Send and record requests until the run stops."""
        while not self._context.is_stopped.value:
            request = generator.draw_request(next(self._request_ids), self._rng)
            self._send_request(request)
            generator.observe_request(request)
            recorder.write_event(request)
            if request.is_write() and request.calls[-1].code == UNKNOWN_CODE:
                self._request_status(request)

    def _send_request(self, request: Request) -> None:
        is_interactive = workload.needs_interactive(request) or self._rng.random() < 0.1
        if request.is_write() and self._rng.random() < 0.5:
            self._send_with_key(request, is_interactive)
        elif is_interactive:
            self._record_call(request, "interactive")
        else:
            self._record_call(
                request, self._rng.choice(["python", "prepared" if request.is_write() else "http"])
            )

    def _send_with_key(self, request: Request, is_interactive: bool) -> None:
        request.idempotency_key = f"request-{request.request_id}"
        if self._rng.random() < 0.75:
            with contextlib.suppress(stampede.RetryableError):
                scope = self._rng.choice(["", request.idempotency_key])
                request.idempotency_key = self._client.generate_key(scope)
        if self._rng.random() < 0.1:
            self._request_status(request)
        for _ in range(MAX_CALL_COUNT):
            [interface] = self._rng.choices(KEYED_INTERFACES, KEYED_INTERFACE_WEIGHTS)
            code = self._record_call(request, "interactive" if is_interactive else interface)
            is_settled = code != UNKNOWN_CODE and code not in RETRYABLE_CODES
            if self._rng.random() > (0.1 if is_settled else 0.6):
                break
        if request.find_call({"committed"}) and self._rng.random() < 0.02:
            altered = [workload.create_operation("buy", 0, 0)]
            request.altered_code = self._call_http(request, altered, DEFAULT_TIMEOUT).code

    def _record_call(self, request: Request, interface: str) -> str:
        # Short timeouts expire at every stage of a commit, also while no fault is in effect.
        timeout = self._rng.choice([DEFAULT_TIMEOUT, 0.5, 0.1, self._rng.uniform(0.001, 0.02)])
        start_time = time.time()
        response = self._call_interface(request, interface, timeout)
        call = Call(
            **vars(response), interface=interface, start_time=start_time, end_time=time.time()
        )
        request.calls.append(call)
        request.transaction_id = request.transaction_id or response.transaction_id
        return response.code

    def _call_interface(self, request: Request, interface: str, timeout: float) -> Response:
        if interface == "interactive":
            return self._call_interactive(request, timeout)
        operations = workload.create_operations(request)
        if interface == "http":
            return self._call_http(request, operations, timeout)
        if interface == "command":
            body = json.dumps(create_body(request, operations, timeout))
            output = self._context.cluster.run_command("transact", body).stdout
            return decode_response(json.loads(output or "{}"))
        transaction = create_transaction(operations)
        if interface == "prepared":
            return call_native(lambda: self._execute_prepared(request, transaction, timeout))
        key = request.idempotency_key
        return call_native(
            lambda: self._client.execute(transaction, idempotency_key=key, timeout=timeout)
        )

    def _call_http(self, request: Request, operations: list[Json], timeout: float) -> Response:
        connection = self._rng.choice(self._connections)
        if self._rng.random() < 0.2:
            connection.close()
        body = create_body(request, operations, timeout)
        return decode_response(exchange_http(connection, "/v1/transactions", body, timeout)[1])

    def _call_interactive(self, request: Request, timeout: float) -> Response:
        try:
            results = self._client.transact(
                lambda transaction: workload.run_interactively(request, transaction),
                idempotency_key=request.idempotency_key,
                timeout=timeout,
            )
        except (workload.SoldOutError, stampede.FunctionFailedError):
            return Response("condition_failed")
        except stampede.StampedeError as error:
            return Response(error.code, transaction_id=error.transaction_id)
        return Response("replayed") if results is None else Response("committed", results)

    def _execute_prepared(
        self, request: Request, transaction: stampede.Transaction, timeout: float
    ) -> stampede.Commit:
        prepared = self._client.prepare(transaction)
        request.transaction_id = prepared.transaction_id
        if self._rng.random() < 0.2:
            self._request_status(request)
            time.sleep(self._rng.uniform(0, 0.002))
        return prepared.execute(timeout=timeout)

    def _request_status(self, request: Request) -> None:
        query = Request(request.request_id, [], request.idempotency_key, request.transaction_id)
        query.start_time = request.start_time
        with contextlib.suppress(queue.Full):
            self._context.queries.put_nowait(query)


def create_body(request: Request, operations: list[Json], timeout: float) -> Json:
    """Return the body of `POST /v1/transactions`."""
    body = {"operations": operations, "timeout_ms": round(timeout * 1000)}
    return body | ({"idempotency_key": request.idempotency_key} if request.idempotency_key else {})


def run_sessions(context: Context, process_index: int) -> None:
    """Run `context.session_count` sessions that share one client."""
    context.queries.cancel_join_thread()
    recorder = Recorder(context.directory)
    generator = context.create_generator()
    first_index = process_index * context.session_count
    with (
        stampede.Client(context.cluster.addresses) as client,
        ThreadPoolExecutor(context.session_count) as executor,
    ):
        indexes = range(first_index, first_index + context.session_count)
        sessions = [Session(context, client, index) for index in indexes]
        list(executor.map(lambda session: session.run_requests(generator, recorder), sessions))


def query_status(client: stampede.Client, request: Request) -> StatusAnswer:
    """Ask for the outcome of `request`, by its idempotency key if it has one."""
    status: str
    try:
        if request.idempotency_key:
            age = time.time() - request.start_time
            key = stampede.IdempotencyKey(request.idempotency_key, scope="")
            status = client.get_status(idempotency_key=key, age=age).status
        else:
            status = client.get_status(transaction_id=request.transaction_id).status
    except (stampede.OutcomeUnknownError, stampede.RetryableError):
        status = UNKNOWN_CODE
    return StatusAnswer(request.request_id, status, time.time())


def run_status_queries(context: Context) -> None:
    """Query the status of the requests in `context.queries`, some of which are still in flight."""
    recorder = Recorder(context.directory)

    def answer_queries(client: stampede.Client) -> None:
        while not context.is_stopped.value:
            with contextlib.suppress(queue.Empty):
                request = context.queries.get(timeout=0.1)
                if request.idempotency_key or request.transaction_id:
                    recorder.write_event(query_status(client, request))

    with (
        stampede.Client(context.cluster.addresses) as client,
        ThreadPoolExecutor(STATUS_THREAD_COUNT) as executor,
    ):
        list(executor.map(answer_queries, [client] * STATUS_THREAD_COUNT))
