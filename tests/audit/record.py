"""The record of a run: what clients sent and received, and which faults were injected.

Times are Unix times of the one machine that runs the clients, whose clock must not be stepped.
"""

import json
import os
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeAlias

from audit.shop.model import Order, OrderAnswer, ShopState, StockRead

Json: TypeAlias = dict[str, Any]

COMMITTED_CODES = {"committed", "replayed"}
RETRYABLE_CODES = {"conflict", "unavailable", "overloaded", "out_of_memory", "timeout"}
FINAL_ABORT_CODES = {"condition_failed", "cancelled"}
UNKNOWN_CODE = "outcome_unknown"
FORCED_RECOVERY = "trust-disks"
"""The name of the fault that runs `recover --trust-disks`."""
UPGRADE = "upgrade"
"""The name of the fault before which the servers are those of an earlier release."""


@dataclass
class Response:
    """A response in the form that all interfaces share.

    Attributes:
        code: "committed", "replayed", or an error code.
        results: One result per step of the request, in the JSON form of the HTTP API.
        transaction_id: The id that the client reported, if any.
    """

    code: str
    results: list[Json] = field(default_factory=list)
    transaction_id: str | None = None


@dataclass(kw_only=True)
class Call(Response):
    """One invocation of a client, and its response."""

    interface: str
    start_time: float
    end_time: float


@dataclass
class Request:
    """One logical transaction. Only a request with an idempotency key has several calls.

    Attributes:
        steps: Triples of action, row number and argument, as `audit.workload` defines them.
        start_time: A time before the first call.
        altered_code: The response to other operations under the same idempotency key.
    """

    request_id: int
    steps: list[tuple[str, int, int]]
    idempotency_key: str | None = None
    transaction_id: str | None = None
    calls: list[Call] = field(default_factory=list)
    altered_code: str | None = None
    start_time: float = field(default_factory=time.time)

    def find_call(self, codes: set[str]) -> Call | None:
        """Return the first call whose response has one of `codes`."""
        return next((call for call in self.calls if call.code in codes), None)

    def get_steps(self, action: str) -> list[tuple[int, int]]:
        """Return the row number and the argument of each step with `action`."""
        return [(number, argument) for name, number, argument in self.steps if name == action]

    def is_write(self) -> bool:
        """Return whether a commit of the request changes a row."""
        return bool(self.get_steps("append") or self.get_steps("buy"))


@dataclass
class Basket:
    """A transaction on one group of hot rows, as `audit.baskets` defines them, and its outcome.

    Attributes:
        deltas: The amount to add to each row, on the condition that none becomes negative.
        values: Those of `read_rows` before the additions. Empty if no response had them.
    """

    group: int
    deltas: dict[str, int]
    read_rows: list[str]
    has_false_check: bool = False
    code: str = UNKNOWN_CODE
    values: list[int] = field(default_factory=list)
    start_time: float = field(default_factory=time.time)
    end_time: float = 0

    def get_applied_deltas(self) -> dict[str, int]:
        """Return `deltas` if the transaction committed, and else none."""
        return self.deltas if self.code == "committed" else {}


@dataclass
class Coverage:
    """How often the servers reported each rare event."""

    event_counts: dict[str, int]


@dataclass
class StatusAnswer:
    """The answer to a status query, from another process than the request's."""

    request_id: int
    status: str
    end_time: float


@dataclass
class Gap:
    """A period in which one probe's writes were not acknowledged."""

    start_time: float
    end_time: float


@dataclass
class Fault:
    """An injected fault, until the cluster had recovered from it.

    Attributes:
        is_single_failure: Whether commits must resume within one second.
    """

    name: str
    start_time: float
    end_time: float
    is_single_failure: bool


@dataclass
class Observation:
    """A promise that was tested during the run. `violation` is None if it held."""

    promise: str
    violation: str | None


@dataclass
class State:
    """All rows of the workload, with numbers as decimal strings.

    Attributes:
        source: Whether the rows are the cluster's after the run, a backup's or an export's.
        start_time: When the read, or the backup, began.
        orders: How many times each checkout was applied, by request id.
    """

    source: Literal["final", "backup", "export"]
    start_time: float
    lists: dict[str, list[int]]
    stock: dict[str, int]
    orders: dict[str, int]


ShopEvent: TypeAlias = Order | OrderAnswer | StockRead | ShopState
Event: TypeAlias = (
    Request | Basket | Coverage | StatusAnswer | Gap | Fault | Observation | State | ShopEvent
)


class Recorder:
    """Appends events to a file in `directory`, by default this process's. Threads may share it."""

    def __init__(self, directory: Path, name: str | None = None) -> None:
        self._path = directory / f"events-{name or os.getpid()}.jsonl"
        self._file = self._path.open("a", buffering=1)
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        """Append `event` as one line of JSON."""
        line = json.dumps({"type": type(event).__name__, **vars(event)}, default=vars)
        with self._lock:
            self._file.write(line + "\n")


@dataclass
class Record:
    """All events of a run. `changes` has the first delivery of each change of the feed."""

    requests: list[Request] = field(default_factory=list)
    baskets: list[Basket] = field(default_factory=list)
    coverages: list[Coverage] = field(default_factory=list)
    answers: list[StatusAnswer] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    observations: list[Observation] = field(default_factory=list)
    states: list[State] = field(default_factory=list)
    orders: list[Order] = field(default_factory=list)
    order_answers: list[OrderAnswer] = field(default_factory=list)
    stock_reads: list[StockRead] = field(default_factory=list)
    shop_states: list[ShopState] = field(default_factory=list)
    changes: list[Json] = field(default_factory=list)
    repeated_changes: list[Json] = field(default_factory=list)

    def get_final_state(self) -> State:
        """Return the rows after the run."""
        return next(state for state in self.states if state.source == "final")


def load_record(directory: Path) -> Record:
    """Read every `*.jsonl` file in `directory`. The last event of a request replaces the others."""
    record = Record()
    destinations: dict[str, tuple[type, list[Any]]] = {
        "Request": (Request, record.requests),
        "Basket": (Basket, record.baskets),
        "Coverage": (Coverage, record.coverages),
        "StatusAnswer": (StatusAnswer, record.answers),
        "Gap": (Gap, record.gaps),
        "Fault": (Fault, record.faults),
        "Observation": (Observation, record.observations),
        "State": (State, record.states),
        "Order": (Order, record.orders),
        "OrderAnswer": (OrderAnswer, record.order_answers),
        "StockRead": (StockRead, record.stock_reads),
        "ShopState": (ShopState, record.shop_states),
    }
    for path in sorted(directory.glob("*.jsonl")):
        with path.open() as lines:
            for fields in map(json.loads, lines):
                event_class, events = destinations[fields.pop("type")]
                if event_class is Request:
                    fields["calls"] = [Call(**call) for call in fields["calls"]]
                events.append(event_class(**fields))
    record.requests = list({request.request_id: request for request in record.requests}.values())
    _load_changes(directory, record)
    return record


def _load_changes(directory: Path, record: Record) -> None:
    last_positions: dict[int, str] = {}
    for path in sorted(directory.glob("*.changes")):
        # A killed consumer may have left a part of a line.
        for change in map(json.loads, path.read_text().split("\n")[:-1]):
            if change["position"] > last_positions.get(change["partition"], ""):
                last_positions[change["partition"]] = change["position"]
                record.changes.append(change)
            else:
                record.repeated_changes.append(change)
