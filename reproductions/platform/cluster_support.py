"""Server processes in a private network and mount namespace.

The binary comes from $STAMPEDE_BINARY, and the files go to $TMPDIR.
"""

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
        self.processes, self.helper_processes, self.port_offsets = {}, [], {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        processes = [*self.helper_processes, *self.processes.values()]
        for process in processes:
            process.kill()
        for process in processes:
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

    def get_data_directory(self, index):
        return self.directory / f"volume-{index}" / "data"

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

    def run_command(self, *arguments, timeout_s=120):
        addresses = ",".join(map(self.get_address, self.indexes))
        return subprocess.run(
            [BINARY, *arguments, "--cluster", addresses],
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )

    def list_threads(self, name_prefix):
        """Returns the procfs directories of the server threads whose names start with name_prefix."""
        return [
            path
            for process in self.processes.values()
            for path in Path(os.sep, "proc", str(process.pid), "task").iterdir()
            if (path / "comm").read_text().startswith(name_prefix)
        ]

    def set_normal_prefault_priority(self):
        for thread in self.list_threads("prefault"):
            os.sched_setscheduler(int(thread.name), os.SCHED_OTHER, os.sched_param(0))

    def start_cpu_load(self, duration_s):
        """Starts one CPU-bound process of normal priority on each CPU of this process's affinity mask."""
        source = f"import time\ndeadline = time.monotonic() + {duration_s}\nwhile time.monotonic() < deadline: pass"
        for cpu in os.sched_getaffinity(0):
            process = subprocess.Popen(
                [sys.executable, "-c", source], preexec_fn=set_parent_death_signal
            )
            self.helper_processes.append(process)
            os.sched_setaffinity(process.pid, {cpu})
