"""Runs servers behind relays that can lose messages, and the driver of each language."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

DRIVER_DIRECTORY = Path(os.environ["STAMPEDE_DRIVERS"])
"""Where scripts/install-drivers has put the server and the drivers."""

BINARY = DRIVER_DIRECTORY / "stampede"
DRIVER_COMMANDS: dict[str, list[str | Path]] = {
    "rust": [DRIVER_DIRECTORY / "rust/driver"],
    "python": [sys.executable, DRIVER_DIRECTORY / "python/driver.py"],
    "node": ["node", DRIVER_DIRECTORY / "node/driver.mjs"],
    "java": [
        "java",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        f"{DRIVER_DIRECTORY}/java:{DRIVER_DIRECTORY}/java/*",
        "Driver",
    ],
    "go": [DRIVER_DIRECTORY / "go/driver"],
}
CALLER_OFFSET, CLIENT_CALLERS = 7, (b"\x00", b"\x02")
"""The kind of caller in a `Hello` tells drivers from servers and from the suite's own proxy."""

DRIVER_TIMEOUT_S = 180
RELAY_HOST, SERVER_HOST = "127.0.7.1", "127.0.7.2"


class Relay:
    """Listens at the advertised address of one server, and forwards to its real one."""

    def __init__(self) -> None:
        self.listener = socket.create_server((RELAY_HOST, 0))
        self.port: int = self.listener.getsockname()[1]
        self.loses_responses = False
        self.loses_requests = False
        self.trigger: bytes | None = None
        self.lost_bytes = b""
        self._damaged_connections: set[socket.socket] = set()
        self._lock = threading.Lock()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def restore_responses(self) -> None:
        """Forward everything again, and close the connections that have lost something."""
        with self._lock:
            self.loses_responses = self.loses_requests = False
            self.trigger, self.lost_bytes = None, b""
            while self._damaged_connections:
                with contextlib.suppress(OSError):
                    self._damaged_connections.pop().shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError), self.listener:
            while True:
                caller, _ = self.listener.accept()
                threading.Thread(target=self._serve_caller, args=[caller], daemon=True).start()

    def _serve_caller(self, caller: socket.socket) -> None:
        address = (SERVER_HOST, self.port)
        with contextlib.suppress(OSError), caller, socket.create_connection(address) as server:
            hello = caller.recv(4096, socket.MSG_PEEK)
            is_driver = hello[CALLER_OFFSET : CALLER_OFFSET + 1] in CLIENT_CALLERS
            upload = threading.Thread(
                target=self._copy_bytes, args=[caller, server, is_driver, True]
            )
            upload.start()
            self._copy_bytes(server, caller, is_driver, False)
            upload.join()

    def _copy_bytes(
        self, source: socket.socket, target: socket.socket, is_lossy: bool, is_upload: bool
    ) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                with self._lock:
                    if is_lossy and is_upload and self.trigger and self.trigger in data:
                        self.loses_responses = True
                    if is_lossy and (self.loses_requests if is_upload else self.loses_responses):
                        self.lost_bytes += data
                        self._damaged_connections.add(target)
                        continue
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class Cluster:
    """Three servers, each behind a relay, and a proxy whose connections lose nothing."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.relays = [Relay() for _ in range(3)]
        self.addresses = ",".join(f"{RELAY_HOST}:{relay.port}" for relay in self.relays)
        self._servers = [self._start_server(relay.port) for relay in self.relays]
        self.proxy_socket = directory / "proxy.sock"
        command: list[str | Path] = [BINARY, "proxy", "--socket", self.proxy_socket]
        self._proxy = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def run_command(self, *arguments: str) -> str:
        """Return the output of the command line."""
        return subprocess.check_output([BINARY, *arguments, "--cluster", self.addresses], text=True)

    def restart_server(self, index: int, signal_number: int) -> None:
        """End a server with `signal_number`, and start it again."""
        self._servers[index].send_signal(signal_number)
        self._servers[index].wait()
        self._servers[index] = self._start_server(self.relays[index].port)

    @contextlib.contextmanager
    def lose_responses(self, after_request: bytes | None = None) -> Iterator[None]:
        """Deliver the requests of drivers, but not the responses.

        With `after_request`, a relay begins with the first request that contains these bytes.
        """
        for relay in self.relays:
            relay.loses_responses, relay.trigger = after_request is None, after_request
        try:
            yield
        finally:
            for relay in self.relays:
                relay.restore_responses()

    @contextlib.contextmanager
    def lose_requests(self) -> Iterator[None]:
        """Deliver nothing that drivers send."""
        for relay in self.relays:
            relay.loses_requests = True
        with self.lose_responses():
            yield

    def has_lost_bytes(self, content: bytes) -> bool:
        """Return whether a relay has discarded `content` since it last forwarded everything."""
        return any(content in relay.lost_bytes for relay in self.relays)

    def close(self) -> None:
        """End the proxy, the servers and the relays."""
        self._proxy.kill()
        self._proxy.wait()
        for server, relay in zip(self._servers, self.relays, strict=True):
            server.kill()
            server.wait()
            relay.listener.shutdown(socket.SHUT_RDWR)

    def _start_server(self, port: int) -> subprocess.Popen[bytes]:
        addresses = [f"--listen={SERVER_HOST}:{port}", f"--http-listen={SERVER_HOST}:0"]
        addresses += [f"--advertise-host={RELAY_HOST}", f"--seeds={self.addresses}"]
        data_directory = self._directory / str(port)
        return subprocess.Popen(
            [BINARY, "server", "--workers=1", "--data-dir", data_directory, *addresses]
        )


@contextlib.contextmanager
def run_local_cluster(directory: Path, *arguments: str) -> Iterator[str]:
    """Yield the addresses of a `stampede local`, which has no relays."""
    command: list[str | Path] = [BINARY, "local", "--dir", directory, *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not (directory / "cluster.json").exists():
                assert process.poll() is None, "stampede local exited"
                time.sleep(0.02)
            servers = json.loads((directory / "cluster.json").read_text())["servers"]
            yield ",".join(server["address"] for server in servers)
        finally:
            process.terminate()


class Driver:
    """One running scenario."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin
        assert process.stdout
        self.process, self._input, self._output = process, process.stdin, process.stdout

    def expect_line(self, expected: str) -> None:
        """Wait for the next line, which must be `expected`."""
        line = self._output.readline()
        assert line == f"{expected}\n", f"the driver printed {line!r}: expected {expected!r}"

    def send_line(self, line: object = "") -> None:
        """Let the scenario continue."""
        print(line, file=self._input, flush=True)

    def read_remaining_lines(self) -> list[str]:
        """Wait for the end of the scenario, which must succeed."""
        self._input.close()
        lines = self._output.read().splitlines()
        assert self.process.wait() == 0, f"the driver failed after {lines[-10:]}"
        return lines


@contextlib.contextmanager
def run_driver(
    language: str, arguments: list[str], variables: Mapping[str, str]
) -> Iterator[Driver]:
    """Start the driver of `language` with the additional environment `variables`."""
    with subprocess.Popen(
        [*DRIVER_COMMANDS[language], *arguments],
        env={**os.environ, **variables},
        cwd=DRIVER_DIRECTORY,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        timer = threading.Timer(DRIVER_TIMEOUT_S, process.kill)
        timer.start()
        try:
            yield Driver(process)
        finally:
            timer.cancel()
            process.kill()
