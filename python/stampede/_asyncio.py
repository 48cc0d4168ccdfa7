"""The asyncio interface."""

import asyncio
import contextlib
import contextvars
import inspect
import itertools
import weakref
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import Any, Literal, Self, TypeVar, Unpack, cast, overload

from stampede import _native
from stampede._base import BaseClient, BaseInteractiveTransaction
from stampede._errors import RetryableError
from stampede._operations import (
    Condition,
    Consistency,
    IdempotencyKey,
    Key,
    ScanOptions,
    Transaction,
)
from stampede._results import (
    Commit,
    FeedPage,
    GetResult,
    Results,
    Row,
    ScanResult,
    Status,
    TableRow,
)

T = TypeVar("T")

# A cancellation takes one iteration of the loop to pass a `TaskGroup`, or a `wait_for` of Python
# 3.11. Concurrent writes of one row stay ordered through this many nested ones.
_MAX_CANCELLATION_DEPTH = 8


class _Dispatcher:
    """Resolves the futures of one event loop when their requests finish."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CompletionQueue()
        self.running_writes = _native.RunningWrites()
        self.futures: dict[int, asyncio.Future[Any]] = {}
        self.request_ids = itertools.count()
        self._iteration_count = 0
        # The `_iteration_count` at which each retained write expires, and its id.
        self._retained_writes: deque[tuple[int, int]] = deque()
        loop.add_reader(self.queue.fileno(), self._resolve_futures)

    def retain_write(self, request: "_native.Request[T]") -> None:
        """Count `request` as running until every earlier cancellation has reached its task.

        In a busy loop it can end before that, and a cancelled task can then still start a write.
        """
        if not self._retained_writes:
            asyncio.get_running_loop().call_soon(self._expire_writes)
        write_id = next(self.request_ids)
        self.running_writes.add_request(request, write_id)
        # `_expire_writes` may still run in this iteration, and first in the last one.
        expiry = self._iteration_count + _MAX_CANCELLATION_DEPTH + 2
        self._retained_writes.append((expiry, write_id))

    def _expire_writes(self) -> None:
        self._iteration_count += 1
        while self._retained_writes and self._retained_writes[0][0] <= self._iteration_count:
            self.running_writes.remove_request(self._retained_writes.popleft()[1])
        if self._retained_writes:
            asyncio.get_running_loop().call_soon(self._expire_writes)

    def _resolve_futures(self) -> None:
        for request_id, result in self.queue.drain():
            future = self.futures.pop(request_id, None)
            if future is None or future.done():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)


_dispatchers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = (
    weakref.WeakKeyDictionary()
)


class _RequestFuture(asyncio.Future[T]):
    """Cancels its request within `Task.cancel`, because the task may wake after a later write."""

    request: "_native.Request[T]"

    def cancel(self, msg: object = None) -> bool:
        if not self.done():
            self.request.abort_task()
        return super().cancel(msg)


async def _wait_for_cancellations(request: "_native.Request[T]") -> None:
    """Let the cancellation of an outer task reach `request`, or the conflicting write."""
    try:
        for _ in range(_MAX_CANCELLATION_DEPTH):
            await asyncio.sleep(0)
    except asyncio.CancelledError:
        request.abort_task()
        raise


async def _run_request(request: "_native.Request[T]", *, can_write: bool = False) -> T:
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop) or _dispatchers.setdefault(loop, _Dispatcher(loop))
    request_id = next(dispatcher.request_ids)
    has_conflict = dispatcher.running_writes.add_request(request, request_id)
    try:
        if can_write:
            dispatcher.retain_write(request)
        if has_conflict:
            await _wait_for_cancellations(request)
        future: _RequestFuture[T] = _RequestFuture(loop=loop)
        future.request = request
        dispatcher.futures[request_id] = future
        dispatcher.queue.start(request, request_id)
        return await future
    finally:
        dispatcher.futures.pop(request_id, None)
        dispatcher.running_writes.remove_request(request_id)


@contextlib.contextmanager
def _propagate_cancellation() -> Iterator[None]:
    """Raise `CancelledError` if the current task is cancelled in the block, however that ends."""
    task = cast("asyncio.Task[object]", asyncio.current_task())
    cancellation_count = task.cancelling()
    try:
        yield
    except Exception as error:
        if task.cancelling() > cancellation_count:
            raise asyncio.CancelledError from error
        raise
    if task.cancelling() > cancellation_count:
        raise asyncio.CancelledError


async def _run_in_task(function: Callable[[], Awaitable[T]]) -> T:
    """Run `function` in a new task, and pass its context variables and exception to the caller."""
    exit_errors: list[BaseException] = []

    async def run_function() -> T:
        try:
            return await function()
        except (SystemExit, KeyboardInterrupt) as error:
            # A task that raises one of these stops the event loop.
            exit_errors.append(error)
            raise asyncio.CancelledError from None

    context = contextvars.copy_context()
    task = asyncio.create_task(run_function(), context=context)
    try:
        return await task
    finally:
        if task.done():
            for variable, value in context.items():
                variable.set(value)
        # A traceback must not retain the result, which can hold the locks of an attempt.
        del task
        if exit_errors:
            raise exit_errors.pop()


async def _run_logic(
    logic: Callable[["AsyncInteractiveTransaction"], Awaitable[T]],
    attempt: "AsyncInteractiveTransaction",
) -> "tuple[T, _native.Request[Commit | _native.Handle]]":
    """Return the value of `logic`, and the commit of `attempt`, which is not sent yet.

    `logic` is cancelled if it is still waiting after the `function_timeout` of `attempt`.
    """
    timeout = asyncio.timeout(attempt._handle.function_timeout)

    async def run_attempt() -> "tuple[T, _native.Request[Commit | _native.Handle]]":
        attempt._reject_deferred_body(awaitable := logic(attempt))
        attempt._reject_deferred_body(value := await awaitable)
        if inspect.iscoroutine(value):
            attempt.keep_key_open()
            raise TypeError("logic returned a coroutine, whose body has not run: await it")
        # Other tasks and timers run before the caller wakes, and must not write or time out.
        if not timeout.expired():
            timeout.reschedule(None)
        return value, attempt._handle.commit()

    try:
        with _propagate_cancellation():
            async with timeout:
                # Before Python 3.13, a `TaskGroup` whose child fails leaves `cancelling()` of its
                # task raised. So the function needs a task of its own.
                return await _run_in_task(run_attempt)
    except TimeoutError as error:
        if not timeout.expired():
            raise
        raise RetryableError("timeout", "the call ended while its function ran") from error


class AsyncPreparedTransaction:
    """Like `PreparedTransaction`."""

    def __init__(self, prepared: _native.Prepared) -> None:
        self._prepared = prepared
        self.transaction_id = prepared.transaction_id

    async def execute(self, *, timeout: float | None = None) -> Commit:
        """Run the transaction, once. An abort is final, because a retry would need another id."""
        return await _run_request(self._prepared.execute(timeout), can_write=True)


class AsyncInteractiveTransaction(BaseInteractiveTransaction):
    """The argument of the coroutine function that `AsyncClient.transact` runs."""

    async def read(self, reads: Transaction) -> Results:
        """Run any number of `get` and `scan` operations in one request."""
        return await _run_request(self._handle.read(reads._operations))

    async def get(self, table: str, key: Key, sort_key: Key = b"") -> Row | None:
        """Read a row, or None if it is absent."""
        results = await self.read(Transaction().get(table, key, sort_key))
        return cast(GetResult, results[0]).row

    async def scan(self, table: str, key: Key, **options: Unpack[ScanOptions]) -> ScanResult:
        """Read one page of the rows of `table` with the partition key `key`."""
        results = await self.read(Transaction().scan(table, key, **options))
        return cast(ScanResult, results[0])


class AsyncClient(BaseClient):
    """An asyncio client with the methods of `Client`.

    Cancelling a task ends the resends of its transaction. That may still commit, but not after a
    later write of its rows by this client.
    """

    _needs_thread = True

    async def __aenter__(self) -> Self:
        try:
            await self.connect()
        except BaseException:
            self.close()
            raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    async def connect(self) -> None:
        """Wait until the client has reached the cluster. Other methods do so when they need to."""
        await _run_request(self._client.connect())

    async def execute(
        self,
        transaction: Transaction,
        *,
        idempotency_key: Key | IdempotencyKey | None = None,
        timeout: float | None = None,
        until_settled: bool = False,
        retain_results: bool = False,
    ) -> Commit:
        """Run a one-shot transaction: see `Client.execute`."""
        options = _native.Options(idempotency_key, timeout, until_settled)
        return await _run_request(
            self._client.execute(transaction._operations, options, retain_results), can_write=True
        )

    async def get(
        self, table: str, key: Key, sort_key: Key = b"", *, consistency: Consistency = "strict"
    ) -> Row | None:
        """Read a row, or None if it is absent."""
        read = Transaction(consistency=consistency).get(table, key, sort_key)
        return (await self.execute(read)).get_row(0)

    async def scan(
        self,
        table: str,
        key: Key,
        *,
        consistency: Consistency = "strict",
        **options: Unpack[ScanOptions],
    ) -> ScanResult:
        """Read one page of the rows of `table` with the partition key `key`."""
        read = Transaction(consistency=consistency).scan(table, key, **options)
        return (await self.execute(read)).get_page(0)

    async def scan_table(
        self,
        table: str,
        *,
        conditions: Iterable[Condition] = (),
        concurrency: int = 8,
        max_rows_per_s: int | None = None,
    ) -> AsyncIterator[TableRow]:
        """Iterate over the rows of `table` for which all `conditions` hold, in no particular order.

        Each row that exists throughout the scan is returned once. The scan takes no locks and is no
        snapshot. It keeps up to `concurrency` requests in flight.
        """
        check = Transaction().check(table, b"", conditions=conditions)
        scan = self._client.scan_table(check._operations, concurrency, max_rows_per_s)
        while rows := await _run_request(scan.read_rows()):
            for row in rows:
                yield row

    async def read_feed(
        self, name: str, cursor: bytes | None = None, *, segment: int = 0, segment_count: int = 1
    ) -> FeedPage:
        """Acknowledge the page that returned `cursor`, if any, and read the next of feed `name`.

        `segment_count` processes can share the feed, each with its own `segment`.
        """
        return await _run_request(self._client.read_feed(name, cursor, segment, segment_count))

    async def resume_feed(self, name: str, *, segment: int = 0, segment_count: int = 1) -> None:
        """Make a suspended feed readable again: see `Client.resume_feed`."""
        await _run_request(self._client.resume_feed(name, segment, segment_count))

    async def prepare(self, transaction: Transaction) -> AsyncPreparedTransaction:
        """Give `transaction` its id without sending it, so that another process can settle it."""
        prepared = await _run_request(self._client.prepare(transaction._operations))
        return AsyncPreparedTransaction(prepared)

    @overload
    async def generate_key(self, scope: str = "") -> str: ...

    @overload
    async def generate_key(self, scope: bytes) -> Key: ...

    async def generate_key(self, scope: Key = "") -> Key:
        """Return a new idempotency key: see `Client.generate_key`."""
        return await _run_request(self._client.generate_key(scope, None))

    async def get_status(
        self,
        *,
        transaction_id: str | None = None,
        idempotency_key: Key | IdempotencyKey | None = None,
        age: float | None = None,
        timeout: float | None = None,
    ) -> Status:
        """Return the definite outcome of a transaction: see `Client.get_status`."""
        request = self._client.get_status(transaction_id, idempotency_key, age, timeout)
        return await _run_request(request)

    @overload
    async def transact(
        self,
        logic: Callable[[AsyncInteractiveTransaction], Awaitable[T]],
        *,
        timeout: float | None = None,
        until_settled: Literal[False] = False,
    ) -> T: ...

    @overload
    async def transact(
        self,
        logic: Callable[[AsyncInteractiveTransaction], Awaitable[T]],
        *,
        idempotency_key: Key | IdempotencyKey | None = None,
        timeout: float | None = None,
        until_settled: bool = False,
    ) -> T | None: ...

    async def transact(
        self,
        logic: Callable[[AsyncInteractiveTransaction], Awaitable[T]],
        *,
        idempotency_key: Key | IdempotencyKey | None = None,
        timeout: float | None = None,
        until_settled: bool = False,
    ) -> T | None:
        """Run `logic` as an interactive transaction: see `Client.transact`.

        `logic` runs in a task of its own, which is cancelled if it still waits after the timeout.
        A cancelled call does not commit, even if `logic` suppresses the `CancelledError`.
        """
        start = self._client.begin(_native.Options(idempotency_key, timeout, until_settled))
        handle = start if isinstance(start, _native.Handle) else await _run_request(start)
        while True:
            attempt, value = AsyncInteractiveTransaction(handle), None
            try:
                value, commit = await _run_logic(logic, attempt)
            except Exception as error:
                if (step := await _run_request(attempt._abort_attempt(error))) is None:
                    raise
            else:
                step = await _run_request(commit, can_write=True)
            finally:
                handle.close()
            if isinstance(step, Commit):
                return None if step.is_replay else value
            handle = step
