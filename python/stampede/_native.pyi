from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Generic, TypeAlias, TypeVar

from stampede._operations import Condition, ExpiryUpdate, IdempotencyKey, Key
from stampede._results import Commit, FeedPage, Results, Status, TableRow

_T = TypeVar("_T")
_Conditions: TypeAlias = Iterable[Condition]
_Fields: TypeAlias = Mapping[str, object]

def generate_key() -> str: ...
def get_process_identity() -> tuple[int, int]: ...

class Placeholder:
    def __init__(self, operation_index: int | None) -> None: ...

class Operations:
    def __len__(self) -> int: ...
    def set_consistency(self, consistency: str) -> None: ...
    def get(self, table: str, key: Key, sort_key: Key) -> None: ...
    def scan(
        self,
        table: str,
        key: Key,
        prefix: Key | None,
        start: Key | None,
        end: Key | None,
        cursor: Key | None,
        limit: int | None,
        reverse: bool,
    ) -> None: ...
    def check(
        self,
        table: str,
        key: Key,
        sort_key: Key,
        conditions: _Conditions,
        label: str | None,
        return_on_failure: bool,
    ) -> None: ...
    def put(
        self,
        table: str,
        key: Key,
        sort_key: Key,
        row: _Fields,
        conditions: _Conditions,
        ttl: float | None,
        on_expire: Iterable[ExpiryUpdate] | None,
        label: str | None,
        return_on_failure: bool,
    ) -> None: ...
    def insert(
        self,
        table: str,
        key: Key,
        sort_key: Key,
        row: _Fields,
        ttl: float | None,
        on_expire: Iterable[ExpiryUpdate] | None,
        label: str | None,
        return_on_failure: bool,
    ) -> None: ...
    def update(
        self,
        table: str,
        key: Key,
        sort_key: Key,
        first_of: Sequence[Key] | None,
        set: _Fields | None,
        add: _Fields | None,
        remove: Sequence[str],
        append: _Fields | None,
        conditions: _Conditions,
        ttl: float | None,
        on_expire: Iterable[ExpiryUpdate] | None,
        label: str | None,
        return_on_failure: bool,
    ) -> None: ...
    def delete(
        self,
        table: str,
        key: Key,
        sort_key: Key,
        conditions: _Conditions,
        label: str | None,
        return_on_failure: bool,
    ) -> None: ...

class Options:
    def __init__(
        self, key: Key | IdempotencyKey | None, timeout: float | None, until_settled: bool
    ) -> None: ...

class Request(Generic[_T]):
    def abort_task(self) -> None: ...
    def wait(self) -> _T: ...

class CompletionQueue:
    def fileno(self) -> int: ...
    def start(self, request: Request[Any], request_id: int) -> None: ...
    def drain(self) -> list[tuple[int, object]]: ...

class RunningWrites:
    def add_request(self, request: Request[Any], request_id: int) -> bool: ...
    def remove_request(self, request_id: int) -> None: ...

class Prepared:
    @property
    def transaction_id(self) -> str: ...
    def execute(self, timeout: float | None) -> Request[Commit]: ...

class Handle:
    @property
    def writes(self) -> Operations: ...
    @property
    def attempt_count(self) -> int: ...
    @property
    def function_timeout(self) -> float: ...
    def read(self, reads: Operations) -> Request[Results]: ...
    def reject_write(self, message: str) -> None: ...
    def commit(self) -> Request[Commit | Handle]: ...
    def abort(
        self, is_transient: bool, code: str | None, message: str
    ) -> Request[Commit | Handle | None]: ...
    def close(self) -> None: ...

class TableScan:
    def read_rows(self) -> Request[list[TableRow]]: ...

class ClusterBinding:
    def bind_client(self, client: Client) -> Client: ...

class Client:
    def __init__(
        self,
        addresses: list[str],
        token: str,
        token_file: Path | None,
        ca_file: Path | None,
        timeout: float | None,
        key_retention: float | None,
        has_thread: bool,
    ) -> None: ...
    def close(self) -> None: ...
    def connect(self) -> Request[None]: ...
    def execute(
        self, operations: Operations, options: Options, retain_results: bool
    ) -> Request[Commit]: ...
    def prepare(self, operations: Operations) -> Request[Prepared]: ...
    def generate_key(self, scope: Key, timeout: float | None) -> Request[Key]: ...
    def get_status(
        self,
        transaction_id: str | None,
        key: Key | IdempotencyKey | None,
        age: float | None,
        timeout: float | None,
    ) -> Request[Status]: ...
    def scan_table(
        self, check: Operations, concurrency: int, max_rows_per_s: int | None
    ) -> TableScan: ...
    def read_feed(
        self, name: str, cursor: bytes | None, segment: int, segment_count: int
    ) -> Request[FeedPage]: ...
    def resume_feed(self, name: str, segment: int, segment_count: int) -> Request[None]: ...
    def begin(self, options: Options) -> Handle | Request[Handle]: ...
