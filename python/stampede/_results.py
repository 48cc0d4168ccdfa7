"""What requests return. The native module constructs these classes."""

from dataclasses import dataclass
from typing import Any, Literal, TypeAlias

from stampede._errors import StampedeError

Row: TypeAlias = dict[str, Any]
"""The fields of a row. A value is None, a bool, int, float, str, bytes, list or dict."""


@dataclass(frozen=True, slots=True)
class GetResult:
    """The result of a `get`. An absent row is None and has version 0."""

    row: Row | None
    version: int


@dataclass(frozen=True, slots=True)
class ChosenResult:
    """The result of an `update` with `first_of`."""

    sort_key: bytes


@dataclass(frozen=True, slots=True)
class ScannedRow:
    """One row of a scan."""

    sort_key: bytes
    row: Row
    version: int


@dataclass(frozen=True, slots=True)
class ScanResult:
    """One page of a scan. `cursor` continues it, and is None if no rows remain."""

    rows: list[ScannedRow]
    cursor: bytes | None


@dataclass(frozen=True, slots=True)
class TableRow:
    """One row of a table scan. `ttl` is its remaining lifetime in seconds, if it expires."""

    key: bytes
    sort_key: bytes
    row: Row
    version: int
    ttl: float | None


@dataclass(frozen=True, slots=True)
class Change:
    """One committed change of a row.

    Attributes:
        row: The row after a write.
        version: The new version of the row, or 0 if it is gone.
        transaction_id: None for an expiry, or if the transaction began before the feed existed.
        position: Increases within `partition`, so a change without a higher one is a repeat.
        commit_time_us: Microseconds since 1970. None for a commit of a release before 0.2.0.
    """

    kind: Literal["write", "delete", "expire"]
    table: str
    key: bytes
    sort_key: bytes
    row: Row | None
    version: int
    transaction_id: str | None
    partition: int
    position: int
    commit_time_us: int | None = None


@dataclass(frozen=True, slots=True)
class FeedPage:
    """The next changes of a feed.

    Attributes:
        changes: Empty if the consumer has caught up.
        lost_count: The number of earlier changes that were dropped as the consumer fell behind.
        cursor: Passing it to the next `read_feed` acknowledges this page.
        resolved_time_us: Every change of the segment up to this `commit_time_us` has been returned,
            or counted as lost. None until the consumer has heard from every partition.
    """

    changes: list[Change]
    lost_count: int
    cursor: bytes
    resolved_time_us: int | None = None


Results: TypeAlias = tuple[GetResult | ScanResult | ChosenResult | None, ...]


@dataclass(frozen=True, slots=True)
class Commit:
    """A committed transaction.

    Attributes:
        results: One result per operation: None for all but `get`, `scan` and `first_of`. Empty
            for a replay, unless `retain_results` has stored any.
        is_replay: Whether an earlier request committed under the idempotency key.
        attempt_count: The number of attempts.
        transaction_id: The id that committed. None for a read-only transaction or a replay.
    """

    results: Results
    is_replay: bool
    attempt_count: int
    transaction_id: str | None

    def get_row(self, operation_index: int) -> Row | None:
        """Return the row that the `get` at `operation_index` found."""
        result = self.results[operation_index]
        if not isinstance(result, GetResult):
            raise TypeError(f"operation {operation_index} is not a get")
        return result.row

    def get_page(self, operation_index: int) -> ScanResult:
        """Return the page of the `scan` at `operation_index`."""
        result = self.results[operation_index]
        if not isinstance(result, ScanResult):
            raise TypeError(f"operation {operation_index} is not a scan")
        return result

    def get_sort_key(self, operation_index: int) -> bytes:
        """Return the sort key that the `first_of` at `operation_index` chose."""
        result = self.results[operation_index]
        if not isinstance(result, ChosenResult):
            raise TypeError(f"operation {operation_index} has no first_of")
        return result.sort_key


@dataclass(frozen=True, slots=True)
class Status:
    """The definite outcome of a transaction.

    Attributes:
        status: "expired" means that the outcome is no longer retained.
        error: Why the transaction was aborted.
        covered_period: An aborted key was not committed by a request within this many seconds.
    """

    status: Literal["committed", "aborted", "expired"]
    error: StampedeError | None = None
    covered_period: float | None = None
