"""The operations of a transaction."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Literal, Self, TypeAlias, TypedDict, Unpack

from stampede import _native

Key: TypeAlias = str | bytes
"""A partition key, sort key or idempotency key. A str stands for its UTF-8 encoding."""

Consistency: TypeAlias = Literal["strict", "snapshot"]
"""A read level. "strict" is one serial order with all writes, which respects real time.

"snapshot" is a prefix of timestamp order, with every acknowledged write of its rows and its client.
"""


@dataclass(frozen=True, slots=True)
class IdempotencyKey:
    """An idempotency key with options.

    Attributes:
        scope: Stores the key with the rows of this partition key, such as a shopper, which makes
            their transactions cheaper. Every resend and every status query must repeat it. In a
            query, "" states that the request had none.
        retention: How long the key is kept, in seconds.
    """

    name: Key
    _: KW_ONLY
    scope: Key | None = None
    retention: float | None = None


class Condition(TypedDict, total=False):
    """`{"exists": bool}`, `{"version": int}`, or `{"field": name}` with one comparison."""

    exists: bool
    version: int
    field: str
    eq: object
    ne: object
    lt: object
    lte: object
    gt: object
    gte: object


class ScanOptions(TypedDict, total=False):
    """The range of a scan. `start` is inclusive and `end` is exclusive."""

    prefix: Key | None
    start: Key | None
    end: Key | None
    cursor: Key | None
    limit: int | None
    reverse: bool


class WriteBuffer:
    """The operations without a result.

    `ttl` is the lifetime of the written row in seconds. `label` becomes the `label` of the error
    if the operation is the first one that fails.
    """

    def __init__(self) -> None:
        self._operations = _native.Operations()

    def check(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        conditions: Iterable[Condition],
        label: str | None = None,
    ) -> Self:
        """Require that `conditions` hold for a row."""
        self._operations.check(table, key, sort_key, conditions, label)
        return self

    def put(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        row: Mapping[str, object],
        conditions: Iterable[Condition] = (),
        ttl: float | None = None,
        label: str | None = None,
    ) -> Self:
        """Create or replace a row."""
        self._operations.put(table, key, sort_key, row, conditions, ttl, label)
        return self

    def insert(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        row: Mapping[str, object],
        ttl: float | None = None,
        label: str | None = None,
    ) -> Self:
        """Create a row, which must be absent."""
        self._operations.insert(table, key, sort_key, row, ttl, label)
        return self

    def update(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        set: Mapping[str, object] | None = None,
        add: Mapping[str, int] | None = None,
        remove: Sequence[str] = (),
        append: Mapping[str, Sequence[object]] | None = None,
        conditions: Iterable[Condition] = (),
        ttl: float | None = None,
        label: str | None = None,
    ) -> Self:
        """Change fields, and create the row if it is absent."""
        self._operations.update(
            table, key, sort_key, set, add, remove, append, conditions, ttl, label
        )
        return self

    def delete(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        conditions: Iterable[Condition] = (),
        label: str | None = None,
    ) -> Self:
        """Delete a row if it exists."""
        self._operations.delete(table, key, sort_key, conditions, label)
        return self


class Transaction(WriteBuffer):
    """A list of operations that apply in order, atomically. Every method returns the list."""

    def __init__(self, *, consistency: Consistency = "strict") -> None:
        """Create an empty list. A `consistency` other than "strict" requires that it only reads."""
        super().__init__()
        if consistency != "strict":
            self._operations.set_consistency(consistency)

    def get(self, table: str, key: Key, sort_key: Key = b"") -> Self:
        """Read a row and its version."""
        self._operations.get(table, key, sort_key)
        return self

    def scan(self, table: str, key: Key, **options: Unpack[ScanOptions]) -> Self:
        """Read one page of the rows of `table` with the partition key `key`."""
        if unknown_names := options.keys() - ScanOptions.__optional_keys__:
            raise TypeError(f"scan() got unexpected keyword arguments {sorted(unknown_names)}")
        prefix, start, end = options.get("prefix"), options.get("start"), options.get("end")
        limit, reverse = options.get("limit"), options.get("reverse", False)
        self._operations.scan(table, key, prefix, start, end, options.get("cursor"), limit, reverse)
        return self

    def __len__(self) -> int:
        return len(self._operations)

    def __repr__(self) -> str:
        return f"Transaction({self._operations!r})"
