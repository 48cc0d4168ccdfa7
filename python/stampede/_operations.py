"""The operations of a transaction."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Literal, Self, TypeAlias, TypedDict, Unpack

from stampede import _native

Key: TypeAlias = str | bytes
"""A partition key, sort key or idempotency key. A str stands for its UTF-8 encoding."""

Consistency: TypeAlias = Literal["strict", "snapshot", "stale"]
"""A read level. "strict" is one serial order with all writes, which respects real time.

"snapshot" is a prefix of timestamp order, with every acknowledged write of its rows and its client.
"stale" is such a prefix from any copy, which may lack recent writes.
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


Placeholder: TypeAlias = _native.Placeholder
"""Stands for a value that the commit supplies, at any depth of a written value."""

COMMIT_TIME = Placeholder(None)
"""The commit timestamp, as an int in microseconds since 1970."""


class Chosen(Placeholder):
    """`Chosen(index)` is the sort key that the `first_of` of the operation at `index` chooses."""


@dataclass(frozen=True, slots=True)
class ExpiryUpdate:
    """An item of `on_expire`: additions to another row with the `key` of the expiring row."""

    table: str
    key: Key
    sort_key: Key | Placeholder = b""
    _: KW_ONLY
    add: Mapping[str, int]


class Condition(TypedDict, total=False):
    """`{"exists": bool}`, `{"version": int}`, or `{"field": name}` with one comparison.

    A comparison with an absent field is false, unless `default` gives that a value.
    """

    exists: bool
    version: int
    field: str
    eq: object
    ne: object
    lt: object
    lte: object
    gt: object
    gte: object
    default: object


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
    if the operation is the first one that fails. With `return_on_failure`, the error of a false
    condition has the `row`. `on_expire` applies atomically with the expiry of the row, and needs
    `ttl`. Deleting or replacing the row cancels it, and an `update` without it keeps it.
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
        return_on_failure: bool = False,
    ) -> Self:
        """Require that `conditions` hold for a row."""
        self._operations.check(table, key, sort_key, conditions, label, return_on_failure)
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
        on_expire: Iterable[ExpiryUpdate] | None = None,
        label: str | None = None,
        return_on_failure: bool = False,
    ) -> Self:
        """Create or replace a row."""
        self._operations.put(
            table, key, sort_key, row, conditions, ttl, on_expire, label, return_on_failure
        )
        return self

    def insert(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        row: Mapping[str, object],
        ttl: float | None = None,
        on_expire: Iterable[ExpiryUpdate] | None = None,
        label: str | None = None,
        return_on_failure: bool = False,
    ) -> Self:
        """Create a row, which must be absent."""
        self._operations.insert(table, key, sort_key, row, ttl, on_expire, label, return_on_failure)
        return self

    def update(
        self,
        table: str,
        key: Key,
        sort_key: Key = b"",
        *,
        first_of: Sequence[Key] | None = None,
        set: Mapping[str, object] | None = None,
        add: Mapping[str, int] | None = None,
        remove: Sequence[str] = (),
        append: Mapping[str, Sequence[object]] | None = None,
        conditions: Iterable[Condition] = (),
        ttl: float | None = None,
        on_expire: Iterable[ExpiryUpdate] | None = None,
        label: str | None = None,
        return_on_failure: bool = False,
    ) -> Self:
        """Change fields, and create the row if it is absent.

        `first_of` lists sort keys in place of `sort_key`. The update applies to the first row for
        which `conditions` hold, and its result is that sort key.
        """
        self._operations.update(
            table,
            key,
            sort_key,
            first_of,
            set,
            add,
            remove,
            append,
            conditions,
            ttl,
            on_expire,
            label,
            return_on_failure,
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
        return_on_failure: bool = False,
    ) -> Self:
        """Delete a row if it exists."""
        self._operations.delete(table, key, sort_key, conditions, label, return_on_failure)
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
