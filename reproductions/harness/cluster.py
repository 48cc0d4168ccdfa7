"""A cluster of server processes, with its HTTP API and its commands."""

import glob
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self

from harness.processes import BINARY, create_directory, run_program, spawn_process, wait_until

_PORTS = iter(random.sample(range(25000, 26000), 1000))


def _allocate_address() -> str:
    for port in _PORTS:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        return f"127.0.0.1:{port}"
    raise RuntimeError("no port from 25000 to 25999 is free")


class Cluster:
    """Servers with the ids 1 to server_count, each a separate process with its own data directory."""

    def __init__(
        self,
        server_count: int = 3,
        partition_count: int = 8,
        *,
        name: str | None = None,
        binary: str = BINARY,
        server_arguments: Iterable[object] = (),
        worker_count: int = 1,
    ) -> None:
        self.directory, self.binary, self.name = create_directory(), binary, name
        self.server_ids, self.partition_count = list(range(1, server_count + 1)), partition_count
        self.server_arguments = ["--workers", worker_count, *server_arguments]
        self.command_arguments: list[object] = []
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.addresses: dict[int, str] = {}
        self.http_addresses: dict[int, str] = {}
        for server_id in self.server_ids:
            self.addresses[server_id], self.http_addresses[server_id] = self.allocate_addresses(
                server_id
            )

    def allocate_addresses(self, server_id: int) -> tuple[str, str]:
        """Returns the addresses of the binary protocol and of HTTP."""
        return _allocate_address(), _allocate_address()

    def get_seeds(self) -> str:
        addresses = ",".join(self.addresses.values())
        return f"{self.name}@{addresses}" if self.name else addresses

    def get_data_directory(self, server_id: int) -> Path:
        return self.directory / f"server-{server_id}"

    def create_cluster(self) -> Self:
        """Starts the servers that do not run yet, and initializes the cluster."""
        for server_id in sorted(set(self.server_ids) - set(self.list_running_servers())):
            self.start_servers(server_id)
        self.wait_until_ready(path="/healthz")
        for server_id in set(self.server_ids) - set(self.list_running_servers()):
            raise RuntimeError(
                f"server {server_id} did not start: {self.read_log(server_id)[-400:]}"
            )
        self.check_command("init", "--partitions", self.partition_count)
        self.wait_until_ready()
        return self

    def start_servers(self, *server_ids: int, arguments: Iterable[object] = ()) -> None:
        for server_id in server_ids or self.server_ids:
            command = [
                self.binary, "server", "--id", server_id, "--data-dir", self.get_data_directory(server_id),
                "--listen", self.addresses[server_id], "--http-listen", self.http_addresses[server_id],
                "--seeds", self.get_seeds(), *self.server_arguments, *arguments,
            ]  # fmt: skip
            log_path = self.directory / f"server-{server_id}.log"
            self.processes[server_id] = spawn_process(
                command, log_path, **self.get_process_options(server_id)
            )

    def get_process_options(self, server_id: int) -> dict[str, Any]:
        """Returns the options of Popen for a server."""
        if not (clock_path := self.directory / f"clock-{server_id}").exists():
            return {}
        environment = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": str(clock_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        return {"env": os.environ | environment}

    def set_clock_offset(self, server_id: int, offset_s: float) -> None:
        """Sets the wall clock of a server through libfaketime, within 1 s. The first call must precede its start."""
        path = self.directory / f"clock-{server_id}"
        path.with_suffix(".new").write_text(f"{offset_s:+}\n")
        path.with_suffix(".new").replace(path)

    def signal_servers(self, signal_number: int, *server_ids: int) -> None:
        for server_id in server_ids or list(self.processes):
            self.processes[server_id].send_signal(signal_number)

    def stop_servers(self, *server_ids: int, signal_number: int = signal.SIGKILL) -> list[int]:
        """Returns the exit codes."""
        self.signal_servers(signal_number, *server_ids)
        return [
            self.processes[server_id].wait(60) for server_id in server_ids or list(self.processes)
        ]

    def erase_disks(self, *server_ids: int) -> None:
        for server_id in server_ids or list(self.processes):
            shutil.rmtree(self.get_data_directory(server_id), ignore_errors=True)

    def destroy_cluster(self) -> None:
        self.stop_servers()
        self.erase_disks()

    def list_running_servers(self) -> list[int]:
        return [
            server_id for server_id, process in self.processes.items() if process.poll() is None
        ]

    def read_log(self, server_id: int) -> str:
        return (self.directory / f"server-{server_id}.log").read_text()

    def read_memory_mib(self, server_id: int, field: str = "VmRSS") -> int:
        status = Path(f"/proc/{self.processes[server_id].pid}/status").read_text()
        return int(re.findall(rf"{field}:\s+(\d+)", status)[0]) >> 10

    def open_http_connection(
        self, server_id: int, timeout_s: float = 30
    ) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.http_addresses[server_id], timeout=timeout_s)

    def get_http_headers(self) -> dict[str, str]:
        return {"Content-Type": "application/json"}

    def send_request(
        self,
        method: str,
        path: str,
        body: object = None,
        server_id: int | None = None,
        timeout_s: float = 30,
    ) -> tuple[int, str]:
        """Returns the HTTP status and the response body."""
        connection = self.open_http_connection(
            server_id or self.list_running_servers()[0], timeout_s
        )
        try:
            connection.request(
                method, path, None if body is None else json.dumps(body), self.get_http_headers()
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()

    def fetch_json(self, path: str, body: object = None, server_id: int | None = None) -> Any:
        """Sends a GET, or a POST with body."""
        return json.loads(
            self.send_request("GET" if body is None else "POST", path, body, server_id)[1]
        )

    def list_events(self, server_id: int) -> list[tuple[str, str]]:
        """Returns the name and the count of each event that has occurred on a server."""
        metrics = self.send_request("GET", "/metrics", server_id=server_id)[1]
        return re.findall(r'events_total.event="([^"]+)". ([1-9]\d*)', metrics)

    def check_probe(self, server_id: int, path: str = "/readyz") -> bool:
        try:
            return self.send_request("GET", path, server_id=server_id, timeout_s=2)[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def wait_for_all_servers(self, timeout_s: float) -> bool:
        """Returns whether every server, running or not, became ready within timeout_s."""
        return wait_until(lambda: all(map(self.check_probe, self.server_ids)), timeout_s)

    def wait_until_ready(self, timeout_s: float = 40, path: str = "/readyz") -> None:
        """Fails unless path answers 200 on every running server within timeout_s."""

        def is_ready() -> bool:
            return all(
                self.check_probe(server_id, path) for server_id in self.list_running_servers()
            )

        assert wait_until(is_ready, timeout_s) and self.list_running_servers(), (
            f"{path} was not 200 on every running server within {timeout_s} s"
        )

    def run_transaction(
        self, operations: list[Any], server_id: int | None = None, **options: Any
    ) -> Any:
        body = {"operations": operations, "idempotency_key": uuid.uuid4().hex, **options}
        return self.fetch_json("/v1/transactions", body, server_id)

    def commit_transaction(self, operations: list[Any], timeout_s: float = 20) -> Any:
        """Resends operations under one idempotency key until they commit, and returns the results."""
        key, deadline = uuid.uuid4().hex, time.monotonic() + timeout_s
        while (reply := self.run_transaction(operations, idempotency_key=key))[
            "status"
        ] != "committed":
            assert time.monotonic() < deadline, (
                f"the transaction did not commit within {timeout_s} s: {reply}"
            )
            time.sleep(0.1)
        return reply["results"]

    def put_row(self, table: str, key: str, row: dict[str, Any]) -> None:
        self.commit_transaction([{"op": "put", "table": table, "key": key, "row": row}])

    def read_row(self, table: str, key: str) -> Any:
        return self.commit_transaction([{"op": "get", "table": table, "key": key}])[0]["row"]

    def find_key(self, partition: int, prefix: str = "key") -> str:
        """Returns a partition key of partition that starts with prefix."""
        keys = (f"{prefix}-{index}" for index in itertools.count())
        return next(
            key
            for key in keys
            if self.fetch_json(f"/v1/locate?key={key}")["partition"] == partition
        )

    def build_command(self, *arguments: object, binary: str | None = None) -> list[str]:
        arguments += ("--cluster", self.get_seeds(), *self.command_arguments)
        return [binary or self.binary, *map(str, arguments)]

    def run_command(
        self, *arguments: object, binary: str | None = None, timeout_s: float = 90
    ) -> subprocess.CompletedProcess[str]:
        program, *words = self.build_command(*arguments, binary=binary)
        return run_program(*words, binary=program, timeout_s=timeout_s)

    def check_command(self, *arguments: object) -> str:
        """Returns the standard output of a command that must succeed."""
        result = self.run_command(*arguments)
        assert result.returncode == 0, (
            f"{arguments} exited with {result.returncode}: {result.stdout[-800:]} {result.stderr[-800:]}"
        )
        return result.stdout

    def start_follower(self, source: "Cluster") -> subprocess.Popen[bytes]:
        """Starts `stampede standby` with this cluster as the standby."""
        command = self.build_command("standby", "--source", source.get_seeds())
        return spawn_process(command, self.directory / "follower.log")

    def wait_for_cut(self, timeout_s: float = 30) -> bool:
        """Returns whether the cut of this standby passes the present time within timeout_s."""

        def fetch_cut() -> int:
            result = self.run_command("standby", "status", "--json")
            return 0 if result.returncode else int(json.loads(result.stdout)["cut"] or 0)

        now_ns = time.time_ns()
        return wait_until(lambda: fetch_cut() > now_ns, timeout_s)
