"""The blocking interface."""

from collections.abc import Callable, Iterable, Iterator
from typing import Literal, Self, TypeVar, Unpack, cast, overload

from stampede import _native
from stampede._base import BaseClient, BaseInteractiveTransaction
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


class PreparedTransaction:
    """A one-shot transaction that has its id and has not been sent.

    Attributes:
        transaction_id: The id, with which any client can query the outcome.
    """

    def __init__(self, prepared: _native.Prepared) -> None:
        self._prepared = prepared
        self.transaction_id = prepared.transaction_id

    def execute(self, *, timeout: float | None = None) -> Commit:
        """Run the transaction, once. An abort is final, because a retry would need another id."""
        return self._prepared.execute(timeout).wait()


class InteractiveTransaction(BaseInteractiveTransaction):
    """The argument of the function that `Client.transact` runs."""

    def read(self, reads: Transaction) -> Results:
        """Run any number of `get` and `scan` operations in one request."""
        return self._handle.read(reads._operations).wait()

    def get(self, table: str, key: Key, sort_key: Key = b"") -> Row | None:
        """Read a row, or None if it is absent."""
        return cast(GetResult, self.read(Transaction().get(table, key, sort_key))[0]).row

    def scan(self, table: str, key: Key, **options: Unpack[ScanOptions]) -> ScanResult:
        """Read one page of the rows of `table` with the partition key `key`."""
        return cast(ScanResult, self.read(Transaction().scan(table, key, **options))[0])


class Client(BaseClient):
    """A blocking client. Threads can share it, and their requests are pipelined."""

    def __enter__(self) -> Self:
        try:
            self.connect()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def connect(self) -> None:
        """Wait until the client has reached the cluster. Other methods do so when they need to."""
        self._client.connect().wait()

    def execute(
        self,
        transaction: Transaction,
        *,
        idempotency_key: Key | IdempotencyKey | None = None,
        timeout: float | None = None,
        until_settled: bool = False,
        retain_results: bool = False,
    ) -> Commit:
        """Run a one-shot transaction. It is retried until its timeout and applies at most once.

        With `until_settled`, it is also resent after overloads, outages and lost answers, under
        `idempotency_key` or a new key, for up to `timeout` or else half of the key's retention.
        `retain_results` stores the results with the key, so that a replay returns them too.
        """
        options = _native.Options(idempotency_key, timeout, until_settled)
        return self._client.execute(transaction._operations, options, retain_results).wait()

    def get(
        self, table: str, key: Key, sort_key: Key = b"", *, consistency: Consistency = "strict"
    ) -> Row | None:
        """Read a row, or None if it is absent."""
        read = Transaction(consistency=consistency).get(table, key, sort_key)
        return self.execute(read).get_row(0)

    def scan(
        self,
        table: str,
        key: Key,
        *,
        consistency: Consistency = "strict",
        **options: Unpack[ScanOptions],
    ) -> ScanResult:
        """Read one page of the rows of `table` with the partition key `key`."""
        read = Transaction(consistency=consistency).scan(table, key, **options)
        return self.execute(read).get_page(0)

    def scan_table(
        self,
        table: str,
        *,
        conditions: Iterable[Condition] = (),
        concurrency: int = 8,
        max_rows_per_s: int | None = None,
    ) -> Iterator[TableRow]:
        """Iterate over the rows of `table` for which all `conditions` hold, in no particular order.

        Each row that exists throughout the scan is returned once. The scan takes no locks and is no
        snapshot. It keeps up to `concurrency` requests in flight.
        """
        check = Transaction().check(table, b"", conditions=conditions)
        scan = self._client.scan_table(check._operations, concurrency, max_rows_per_s)
        while rows := scan.read_rows().wait():
            yield from rows

    def read_feed(
        self, name: str, cursor: bytes | None = None, *, segment: int = 0, segment_count: int = 1
    ) -> FeedPage:
        """Acknowledge the page that returned `cursor`, if any, and read the next of feed `name`.

        `segment_count` processes can share the feed, each with its own `segment`.
        """
        return self._client.read_feed(name, cursor, segment, segment_count).wait()

    def resume_feed(self, name: str, *, segment: int = 0, segment_count: int = 1) -> None:
        """Make feed `name` readable again after a restore or a lossy recovery.

        Until then `read_feed` raises `FeedSuspendedError`, because the consumer may hold changes
        that the cluster has lost. Correct its data from `scan_table` first.
        """
        self._client.resume_feed(name, segment, segment_count).wait()

    def prepare(self, transaction: Transaction) -> PreparedTransaction:
        """Give `transaction` its id without sending it, so that another process can settle it."""
        return PreparedTransaction(self._client.prepare(transaction._operations).wait())

    @overload
    def generate_key(self, scope: str = "") -> str: ...

    @overload
    def generate_key(self, scope: bytes) -> Key: ...

    def generate_key(self, scope: Key = "") -> Key:
        """Return a new idempotency key, which holds the cluster, the cluster's time and `scope`.

        The key is stored with the rows whose partition key is `scope`, such as the shopper, so it
        adds no partition to their transactions. A connected client sends no request.
        """
        return self._client.generate_key(scope, None).wait()

    def get_status(
        self,
        *,
        transaction_id: str | None = None,
        idempotency_key: Key | IdempotencyKey | None = None,
        age: float | None = None,
        timeout: float | None = None,
    ) -> Status:
        """Return the definite outcome of a transaction. One that has none yet is cancelled.

        A key from `generate_key` needs no other argument. An undated key without a commit is
        "expired" unless `age`, the seconds since its first request, shows that one would be known.
        """
        return self._client.get_status(transaction_id, idempotency_key, age, timeout).wait()

    @overload
    def transact(
        self,
        logic: Callable[[InteractiveTransaction], T],
        *,
        timeout: float | None = None,
        until_settled: Literal[False] = False,
    ) -> T: ...

    @overload
    def transact(
        self,
        logic: Callable[[InteractiveTransaction], T],
        *,
        idempotency_key: Key | IdempotencyKey | None = None,
        timeout: float | None = None,
        until_settled: bool = False,
    ) -> T | None: ...

    def transact(
        self,
        logic: Callable[[InteractiveTransaction], T],
        *,
        idempotency_key: Key | IdempotencyKey | None = None,
        timeout: float | None = None,
        until_settled: bool = False,
    ) -> T | None:
        """Run `logic` as an interactive transaction, and return its value.

        `logic` runs again whenever a row that it read has changed, so it should have no other side
        effects. Its exception propagates only if its reads were consistent. The value is None if
        an earlier request committed under the idempotency key. For `until_settled`, see `execute`.
        """
        start = self._client.begin(_native.Options(idempotency_key, timeout, until_settled))
        handle = start if isinstance(start, _native.Handle) else start.wait()
        while True:
            attempt, value = InteractiveTransaction(handle), None
            try:
                value = logic(attempt)
                attempt._reject_deferred_body(value)
            except Exception as error:
                if (step := attempt._abort_attempt(error).wait()) is None:
                    raise
            else:
                _reject_awaitable(value)
                step = handle.commit().wait()
            finally:
                handle.close()
            if isinstance(step, Commit):
                return None if step.is_replay else value
            handle = step


def _reject_awaitable(value: object) -> None:
    """Raise if `logic` was a coroutine function, whose body has not run."""
    if hasattr(value, "__await__"):
        raise TypeError("logic returned an awaitable: use AsyncClient.transact")
