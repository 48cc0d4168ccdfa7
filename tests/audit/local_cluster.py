"""A cluster of server processes on this machine, with control over each process and disk."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from audit.interfaces import Cluster, send_http
from audit.record import Json

RECOVERY_TIMEOUT = 90.0


def wait_until(condition: Callable[[], bool], description: str) -> None:
    """Poll `condition`, and raise `TimeoutError` if it stays false for `RECOVERY_TIMEOUT`."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {RECOVERY_TIMEOUT} s until {description}")
        time.sleep(0.1)


def wait_until_healthy(cluster: Cluster) -> None:
    """Wait until every server is ready and every partition has three caught-up copies."""

    def is_healthy() -> bool:
        if any(send_http(host, "/readyz", None, 1)[0] != 200 for host in cluster.http_addresses):
            return False
        with contextlib.suppress(ConnectionError):
            partitions = cluster.get_json("/v1/cluster")["partitions"]
            return all(partition["state"] == "healthy" for partition in partitions)
        return False

    wait_until(is_healthy, "all servers are ready and all partitions healthy")


class Server:
    """One entry of the `cluster.json` that `stampede local` writes."""

    def __init__(self, entry: Json) -> None:
        self.server_id: int = entry["id"]
        self.address_number: int = entry["id"]
        """The position of its address in `Cluster.addresses`, from 1. A replacement keeps it."""
        self.data_directory = Path(entry["data_dir"])
        self.group_id: int | None = None
        self._log_path = self.data_directory.with_suffix(".log")
        self._command: list[str] = entry["command"]
        self._pid: int | None = entry["pid"]
        self._process: subprocess.Popen[bytes] | None = None

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the process, unless it has been stopped."""
        if self._pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._pid, signal_number)

    def stop_process(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        """Signal the process, and wait until it has exited."""
        self.send_signal(signal_number)
        wait_until(self._has_exited, f"server {self.server_id} exits")
        self._pid = None

    def start_process(self, *flags: str, wrapper: Sequence[str] = ()) -> None:
        """Start the server with the additional `flags`, and whatever its data directory holds.

        The command `wrapper` must replace itself with the server.
        """
        command = [*wrapper, *self._command, *flags]
        with self._log_path.open("a") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log, group=self.group_id)
        self._pid = self._process.pid

    def has_library(self, name: str) -> bool:
        """Return whether the running process has mapped a file whose path contains `name`."""
        return name in Path(f"/proc/{self._pid}/maps").read_text()

    def find_panics(self) -> list[str]:
        """Return the lines of the log that report a panic. A later restart would hide one."""
        return [line for line in self._log_path.read_text().splitlines() if "panicked" in line]

    def replace_disk(self, source: Path | None) -> None:
        """Replace the data directory with `source`, or with an empty one."""
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if source is not None:
            source.rename(self.data_directory)

    def replace_machine(self, server_id: int) -> None:
        """Start a new server with `server_id` and an empty disk. This one must be stopped."""
        self.server_id = server_id
        self._command[self._command.index("--id") + 1] = str(server_id)
        self.replace_disk(None)
        self.start_process()

    def install_binary(self, binary: Path) -> None:
        """Use `binary` from the next start on."""
        self._command[0] = str(binary)

    def copy_disk(self) -> Path:
        """Copy the data directory, which must not be changing, and return the copy."""
        return shutil.copytree(self.data_directory, self.data_directory.with_suffix(".copy"))

    def _has_exited(self) -> bool:
        if self._pid is None:
            return True
        if self._process is not None:
            return self._process.poll() is not None
        try:
            os.kill(self._pid, 0)
        except ProcessLookupError:
            return True
        return False


@contextlib.contextmanager
def run_local_cluster(
    binary: Path, directory: Path, arguments: list[str]
) -> Iterator[tuple[Cluster, list[Server]]]:
    """Run `stampede local` with `arguments`. At the end, only the logs remain in `directory`."""
    directory.mkdir()
    cluster_file = directory / "cluster.json"
    command = [str(binary), "local", "--dir", str(directory), *arguments]
    servers: list[Server] = []
    with (
        (directory / "local.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(cluster_file.exists, f"{cluster_file} exists")
            entries = json.loads(cluster_file.read_text())["servers"]
            servers = [Server(entry) for entry in entries]
            addresses = [entry["address"] for entry in entries]
            yield Cluster(binary, addresses, [entry["http_address"] for entry in entries]), servers
        finally:
            for server in servers:
                server.stop_process()
                server.replace_disk(None)
            process.send_signal(signal.SIGINT)
