"""Server processes in a private network and mount namespace.

The binary comes from $STAMPEDE_BINARY, and the files go to $TMPDIR.
"""

import contextlib
import ctypes
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

BINARY = str(Path(os.environ.get("STAMPEDE_BINARY", "target/release/stampede")).resolve())
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    """A precondition of the test does not hold."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def enter_namespaces():
    require_condition(
        LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0,
        f"unshare failed with errno {ctypes.get_errno()}",
    )
    subprocess.run(["mount", "--make-rprivate", os.sep], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def set_parent_death_signal():
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def run_test(test_function):
    """Runs test_function, which returns (has_fault, message), and exits with 1, 0, or 2 if the setup fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        enter_namespaces()
        has_fault, message = test_function()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(("FAULT: " if has_fault else "ok: ") + message)
    sys.exit(1 if has_fault else 0)


def wait_until(predicate, timeout_s, interval_s=0.05):
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


class Cluster:
    """Servers are addressed by their index, from 1. With has_fixed_ids the index is also the server id."""

    def __init__(
        self, server_count=3, partition_count=16, has_fixed_ids=True, has_seeds=True, **settings
    ):
        self.directory = Path(tempfile.mkdtemp())
        self.indexes = list(range(1, server_count + 1))
        self.partition_count, self.has_fixed_ids, self.has_seeds = (
            partition_count,
            has_fixed_ids,
            has_seeds,
        )
        self.settings = {"workers": 1, **settings}
        self.processes, self.helper_processes, self.mount_points, self.port_offsets = {}, [], [], {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
        for process in self.helper_processes:
            process.send_signal(signal.SIGCONT)
        for process in self.processes.values():
            process.wait()
        for mount_point in reversed(self.mount_points):
            wait_until(
                lambda: (
                    subprocess.run(["umount", mount_point], capture_output=True).returncode == 0
                ),
                5,
                0.2,
            )
        for process in self.helper_processes:
            process.kill()
            process.wait()
        if "LOG_DIRECTORY" in os.environ:
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_address(self, index):
        return f"127.0.0.1:{22000 + self.port_offsets.get(index, index)}"

    def get_http_address(self, index):
        return f"127.0.0.1:{22500 + self.port_offsets.get(index, index)}"

    def get_volume(self, index):
        path = self.directory / f"volume-{index}"
        os.path.lexists(path) or path.mkdir()
        return path

    def get_data_directory(self, index):
        return self.directory / f"volume-{index}" / "data"

    def mount_ext4(self, index, size_mib):
        image = self.directory / f"volume-{index}.img"
        with open(image, "wb") as image_file:
            image_file.truncate(size_mib * MIB)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image], check=True)
        subprocess.run(["mount", "-o", "loop", image, self.get_volume(index)], check=True)
        self.mount_points.append(self.get_volume(index))

    def mount_tmpfs(self, index, size_mib):
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", self.get_volume(index)],
            check=True,
        )
        self.mount_points.append(self.get_volume(index))

    def start_server(self, index, prefix=(), **overrides):
        settings = {
            "data_dir": self.get_data_directory(index),
            "listen": self.get_address(index),
            "http_listen": self.get_http_address(index),
            "id": index if self.has_fixed_ids else None,
            "seeds": ",".join(map(self.get_address, self.indexes[:3])) if self.has_seeds else None,
            **self.settings,
            **overrides,
        }
        command = [*prefix, BINARY, "server"]
        for name, value in settings.items():
            if value is not None:
                command += ["--" + name.replace("_", "-"), str(value)]
        with open(self.directory / f"server-{index}.log", "a") as log_file:
            self.processes[index] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, preexec_fn=set_parent_death_signal
            )

    def start_cluster(self):
        for index in self.indexes:
            self.start_server(index)
        result = self.run_command("init", "--partitions", str(self.partition_count))
        require_condition(result.returncode == 0, f"init failed: {result.stderr}")
        require_condition(self.wait_until_ready(30), "/readyz was not 200 within 30 s of init")

    def is_running(self, index):
        return index in self.processes and self.processes[index].poll() is None

    def stop_servers(self, indexes=None, signal_number=signal.SIGKILL, timeout_s=60):
        """Returns the exit codes."""
        processes = [self.processes[index] for index in indexes or self.indexes]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait(timeout_s) for process in processes]

    def read_log(self, index):
        return (self.directory / f"server-{index}.log").read_text()

    def send_request(self, index, method, path, body=None, timeout_s=15):
        """Returns the HTTP status and the body. The status is 0 after a connection error."""
        connection = http.client.HTTPConnection(self.get_http_address(index), timeout=timeout_s)
        try:
            connection.request(
                method,
                path,
                body and json.dumps(body).encode(),
                {"Content-Type": "application/json"},
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def wait_until_ready(self, timeout_s, indexes=None):
        def is_ready():
            return all(
                self.send_request(index, "GET", "/readyz", timeout_s=2)[0] == 200
                for index in indexes or self.indexes
            )

        return wait_until(is_ready, timeout_s, 0.1)

    def run_transaction(self, operations, index=1, **options):
        options.setdefault("idempotency_key", uuid.uuid4().hex)
        status, body = self.send_request(
            index, "POST", "/v1/transactions", {"operations": operations, **options}
        )
        return (
            json.loads(body)
            if status and body.startswith("{")
            else {"status": "unknown", "error": {"code": "connection", "message": body}}
        )

    def commit_transaction(self, operations, index=1, timeout_s=20):
        """Resends operations under one key until they commit, and returns the results."""
        key, deadline = uuid.uuid4().hex, time.monotonic() + timeout_s
        while (reply := self.run_transaction(operations, index, idempotency_key=key))[
            "status"
        ] != "committed":
            require_condition(
                time.monotonic() < deadline,
                f"the transaction did not commit in {timeout_s} s: {reply}",
            )
            time.sleep(0.05)
        return reply.get("results")

    def read_metric(self, index, pattern):
        """Returns the sum of the samples whose name and labels match pattern."""
        text = self.send_request(index, "GET", "/metrics", timeout_s=2)[1]
        return sum(float(value) for value in re.findall(rf"^stampede_{pattern} (\S+)$", text, re.M))

    def measure_log_bytes(self, index):
        total_bytes = 0
        for path in self.get_data_directory(index).glob("wal-*"):
            with contextlib.suppress(FileNotFoundError):
                total_bytes += path.stat().st_size
        return total_bytes

    def run_command(self, *arguments, timeout_s=120):
        addresses = ",".join(map(self.get_address, self.indexes))
        return subprocess.run(
            [BINARY, *arguments, "--cluster", addresses],
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )


def get_error_code(reply):
    return reply.get("error", {}).get("code", reply["status"])


def fill_file_system(directory):
    """Allocates all free space of the file system at directory, which must be a mount point."""
    require_condition(os.path.ismount(directory), f"{directory} is not a mount point")
    with open(directory / "other-program", "ab", buffering=0) as file:
        for size in (MIB, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
