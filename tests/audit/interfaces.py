"""The public interfaces, behind one form of operations and responses."""

import contextlib
import http.client
import json
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import stampede

from audit.record import UNKNOWN_CODE, Json, Response

HTTP_TIMEOUT_MARGIN = 1.0
RETRY_TIMEOUT = 300.0
RETRY_DELAY = 0.05
JSON_LINES_COMMANDS = {"export", "feed", "scan-table"}

Result = TypeVar("Result")
Buffer = TypeVar("Buffer", stampede.Transaction, stampede.InteractiveTransaction)


@dataclass(frozen=True)
class Cluster:
    """The addresses of a running cluster, and the binary that serves as its command line."""

    binary: Path
    addresses: list[str]
    http_addresses: list[str]

    def run_command(
        self, *arguments: str, timeout: float = 300
    ) -> subprocess.CompletedProcess[str]:
        """Run `stampede` with JSON output against the cluster, or kill it at `timeout`."""
        command = [str(self.binary), *arguments, "--cluster", ",".join(self.addresses)]
        command += [] if arguments[0] in JSON_LINES_COMMANDS else ["--json"]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)

    def get_json(self, path: str) -> Json:
        """Return the body of `GET path` from the first server that answers with 200."""
        for address in self.http_addresses:
            status, body = send_http(address, path, None, timeout=2)
            if status == 200:
                return body
        raise ConnectionError(f"no server of {self.http_addresses} answered GET {path}")

    def get_server_ids(self) -> list[int]:
        """Return the ids in the cluster's server list."""
        servers = retry_request(lambda: self.get_json("/v1/cluster"))["servers"]
        return [server["id"] for server in servers]


def retry_request(send_request: Callable[[], Result]) -> Result:
    """Call `send_request` again after each transient error, for up to `RETRY_TIMEOUT`."""
    deadline = time.monotonic() + RETRY_TIMEOUT
    while True:
        try:
            return send_request()
        except (stampede.RetryableError, stampede.OutcomeUnknownError, ConnectionError):
            if time.monotonic() > deadline:
                raise
        time.sleep(RETRY_DELAY)


def send_http(address: str, path: str, body: Json | None, timeout: float) -> tuple[int, Json]:
    """Call `exchange_http` on a new connection to `address`."""
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        return exchange_http(connection, path, body, timeout)


def exchange_http(
    connection: http.client.HTTPConnection, path: str, body: Json | None, timeout: float
) -> tuple[int, Json]:
    """POST `body`, or GET if it is None. The status is 0 if no response arrived."""
    connection.timeout = timeout + HTTP_TIMEOUT_MARGIN
    if connection.sock is not None:
        connection.sock.settimeout(connection.timeout)
    try:
        if body is None:
            connection.request("GET", path)
        else:
            connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        content = response.read()
        return response.status, json.loads(content) if content.startswith(b"{") else {}
    except (OSError, http.client.HTTPException):
        connection.close()
        return 0, {}


def decode_response(body: Json) -> Response:
    """Convert a response of the HTTP API or the command line. An empty one was lost."""
    if not body:
        return Response(UNKNOWN_CODE)
    if body["status"] != "committed":
        return Response(body["error"]["code"])
    return Response("replayed") if body.get("replayed") else Response("committed", body["results"])


def create_transaction(operations: list[Json]) -> stampede.Transaction:
    """Convert operations from the JSON form to the Python client's."""
    return add_operations(stampede.Transaction(), operations)


def add_operations(transaction: Buffer, operations: list[Json]) -> Buffer:
    """Append operations in the JSON form to `transaction`, and return it."""
    for operation in operations:
        arguments = {name: _convert_value(value) for name, value in operation.items()}
        if "if" in arguments:
            arguments["conditions"] = arguments.pop("if")
        if "ttl_ms" in arguments:
            arguments["ttl"] = arguments.pop("ttl_ms") / 1000
        getattr(transaction, arguments.pop("op"))(**arguments)
    return transaction


def _convert_value(value: object) -> Any:
    """Replace the placeholders in `value`, and the updates of an `on_expire`."""
    match value:
        case {"$chosen": int(index)}:
            return stampede.Chosen(index)
        case {"$commit_time": True}:
            return stampede.COMMIT_TIME
        case {"op": "update", **arguments}:
            return stampede.ExpiryUpdate(**_convert_value(arguments))
        case dict():
            return {name: _convert_value(item) for name, item in value.items()}
        case list():
            return [_convert_value(item) for item in value]
        case _:
            return value


def encode_result(result: object) -> Json:
    """Convert a result of the Python client to the JSON form."""
    if isinstance(result, stampede.ScanResult):
        return {
            "rows": [{"sort_key": row.sort_key.decode(), "row": row.row} for row in result.rows]
        }
    return {"row": result.row} if isinstance(result, stampede.GetResult) else {}


def call_native(execute: Callable[[], stampede.Commit]) -> Response:
    """Convert what `execute` returns or raises."""
    try:
        commit = execute()
    except stampede.StampedeError as error:
        return Response(error.code, transaction_id=error.transaction_id)
    results = [encode_result(result) for result in commit.results]
    return Response("replayed" if commit.is_replay else "committed", results, commit.transaction_id)
