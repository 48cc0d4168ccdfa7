"""Server processes in a private network and mount namespace, with link faults, disk faults and a checked load.

The binary comes from $STAMPEDE_BINARY, and all files go to $TMPDIR.
"""

import ctypes
import http.client
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

BINARY = os.environ["STAMPEDE_BINARY"]
CHECKOUT = Path(os.environ["STAMPEDE_CHECKOUT"])
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNS, CLONE_NEWNET, PR_SET_PDEATHSIG = 0x20000, 0x40000000, 1
FIRST_GROUP_ID = 61000
DISK_NORMAL, DISK_STALLED, DISK_FAILING = 0, 1, 2
LIBC = ctypes.CDLL(None, use_errno=True)


def require_condition(condition, message):
    if not condition:
        raise RuntimeError(message)


def run_test(test_function):
    """Runs test_function, which returns (has_fault, message), and exits with 1, 0, or 2 if the setup fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        require_condition(LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0, "unshare failed")
        subprocess.run(["mount", "--make-rprivate", os.sep], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_fault, message = test_function()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}", flush=True)
        os._exit(2)
    print(("FAULT: " if has_fault else "ok: ") + message, flush=True)
    os._exit(1 if has_fault else 0)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def set_parent_death_signal():
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Cluster:
    """Servers are addressed by their index, from 1. With has_fixed_ids the index is also the server id."""

    def __init__(
        self, server_count=3, partition_count=12, has_fixed_ids=True, binary=BINARY, **settings
    ):
        self.directory = Path(tempfile.mkdtemp())
        self.indexes = list(range(1, server_count + 1))
        self.partition_count, self.has_fixed_ids, self.binary = (
            partition_count,
            has_fixed_ids,
            binary,
        )
        self.settings = {"workers": 1, "memory_limit": "1GiB", **settings}
        self.processes, self.helper_processes, self.mount_points, self.disk_controls = (
            {},
            [],
            [],
            {},
        )
        self.environment, self.tls_context, self.token = dict(os.environ), None, None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for index in self.disk_controls:
            self.set_disk_mode(index, DISK_NORMAL)
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", mount_point])
        for process in self.helper_processes:
            process.kill()
            process.wait()
        if "LOG_DIRECTORY" in os.environ:
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_address(self, index):
        return f"127.0.0.1:{22000 + index}"

    def get_http_address(self, index):
        return f"127.0.0.1:{22500 + index}"

    def get_connection_string(self):
        return ",".join(map(self.get_address, self.indexes))

    def get_volume(self, index):
        path = self.directory / f"volume-{index}"
        os.path.lexists(path) or path.mkdir()
        return path

    def start_server(self, index, **overrides):
        """Each server gets its own group id, by which cut_link identifies its sockets."""
        settings = {
            "data_dir": self.get_volume(index) / "data",
            "listen": self.get_address(index),
            "http_listen": self.get_http_address(index),
            "id": index if self.has_fixed_ids else None,
            "seeds": self.get_connection_string(),
            **self.settings,
            **overrides,
        }
        flags = [
            f"--{name.replace('_', '-')}={value}"
            for name, value in settings.items()
            if value is not None
        ]
        with open(self.directory / f"server-{index}.log", "a") as log_file:
            self.processes[index] = subprocess.Popen(
                [self.binary, "server", *flags],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                group=None if index in self.disk_controls else FIRST_GROUP_ID + index,
                preexec_fn=set_parent_death_signal,
            )

    def start_cluster(self, get_overrides=lambda index: {}):
        for index in self.indexes:
            self.start_server(index, **get_overrides(index))
        self.check_command("init", "--partitions", self.partition_count)
        require_condition(self.wait_until_ready(30), "/readyz was not 200 within 30 s of init")

    def start_helper(self, command, log_name, **options):
        with open(self.directory / log_name, "a") as log_file:
            process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=self.environment,
                preexec_fn=set_parent_death_signal,
                **options,
            )
        self.helper_processes.append(process)
        return process

    def is_running(self, index):
        return index in self.processes and self.processes[index].poll() is None

    def stop_servers(self, indexes, signal_number=signal.SIGKILL, timeout_s=60):
        """Returns the exit codes."""
        for index in indexes:
            self.processes[index].send_signal(signal_number)
        return [self.processes[index].wait(timeout_s) for index in indexes]

    def read_log(self, index):
        return (self.directory / f"server-{index}.log").read_text()

    def send_request(self, index, method, path, body=None, timeout_s=15):
        """Returns the HTTP status and the body. The status is 0 after a connection error."""
        address, headers = self.get_http_address(index), {"Content-Type": "application/json"}
        if self.tls_context:
            connection = http.client.HTTPSConnection(
                address, timeout=timeout_s, context=self.tls_context
            )
            headers["Authorization"] = f"Bearer {self.token}"
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout_s)
        try:
            connection.request(method, path, body and json.dumps(body).encode(), headers)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def is_ready(self, index, path="/readyz"):
        return self.send_request(index, "GET", path, timeout_s=3)[0] == 200

    def wait_until_ready(self, timeout_s, indexes=None):
        return wait_until(lambda: all(map(self.is_ready, indexes or self.indexes)), timeout_s)

    def get_metrics(self, index):
        status, text = self.send_request(index, "GET", "/metrics", timeout_s=3)
        lines = [
            line.rsplit(" ", 1)
            for line in text.splitlines()
            if status == 200 and not line.startswith("#")
        ]
        return {name: float(value) for name, value in lines}

    def get_status(self):
        return json.loads(self.check_command("status", "--json"))

    def build_command(self, *arguments):
        return [self.binary, *map(str, arguments), "--cluster", self.get_connection_string()]

    def run_command(self, *arguments, timeout_s=120):
        return subprocess.run(
            self.build_command(*arguments),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env=self.environment,
        )

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        require_condition(
            result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}"
        )
        return result.stdout

    def cut_link(self, first, second):
        """Drops every packet of the connections between two servers, in both directions."""
        rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + source} tcp dport {22000 + target} drop\n"
            for source, target in ((first, second), (second, first))
        )
        script = f"table inet faults {{ chain output {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def restore_links(self):
        subprocess.run(["nft", "flush", "ruleset"], check=True)

    def mount_faulty_volume(self, index):
        """Puts the volume of a server on reproductions/storage/faulty_file_system.c."""
        program = self.directory / "faulty_file_system"
        if not program.exists():
            flags = subprocess.check_output(
                ["pkg-config", "--cflags", "--libs", "fuse3"], text=True
            ).split()
            source = CHECKOUT / "reproductions/storage/faulty_file_system.c"
            subprocess.run(["cc", "-O2", source, "-o", program, *flags], check=True)
        backing_directory, control_path = (
            self.directory / f"backing-{index}",
            self.directory / f"control-{index}",
        )
        backing_directory.mkdir()
        control_path.write_bytes(bytes(8))
        with open(control_path, "r+b") as control_file:
            self.disk_controls[index] = mmap.mmap(control_file.fileno(), 8)
        self.start_helper(
            [program, backing_directory, control_path, self.get_volume(index)], "fuse.log"
        )
        require_condition(
            wait_until(lambda: os.path.ismount(self.get_volume(index)), 5), "FUSE was not mounted"
        )
        self.mount_points.append(self.get_volume(index))

    def set_disk_mode(self, index, mode):
        self.disk_controls[index][0:4] = struct.pack("i", mode)


class CheckedLoad:
    """Each transaction inserts a row and adds 1 to a counter. check_rows compares both with the responses."""

    def __init__(self, cluster, thread_count=4, interval_s=0.005, timeout_s=5.0, **client_options):
        import stampede

        self.stampede, self.interval_s = stampede, interval_s
        self.client = stampede.Client(
            cluster.get_connection_string(), timeout=timeout_s, **client_options
        )
        self.records, self.is_stopping = [], False
        counters = stampede.Transaction()
        for index in range(64):
            counters.put("counters", f"counter-{index}", row={"count": 0})
        self.client.execute(counters)
        self.threads = [
            threading.Thread(target=self.run_loop, args=(index,), daemon=True)
            for index in range(thread_count)
        ]
        for thread in self.threads:
            thread.start()

    def run_loop(self, thread_index):
        for sequence in range(1_000_000):
            if self.is_stopping:
                return
            key, counter, started_at = f"{thread_index}-{sequence}", sequence % 64, time.monotonic()
            transaction = self.stampede.Transaction()
            transaction.insert("orders", key, row={"counter": counter})
            transaction.update("counters", f"counter-{counter}", add={"count": 1})
            try:
                self.client.execute(transaction)
                code = "committed"
            except self.stampede.StampedeError as error:
                code = str(error.code)
            self.records.append((started_at, time.monotonic(), key, counter, code))
            time.sleep(self.interval_s)

    def count_codes(self, since=0.0, until=float("inf")):
        """Counts the responses of the requests that started at or after since and ended before until."""
        return Counter(
            code for start, end, _, _, code in list(self.records) if start >= since and end < until
        )

    def stop_threads(self):
        self.is_stopping = True
        for thread in self.threads:
            thread.join()

    def check_rows(self):
        """Returns the violations: a lost commit, an applied abort, or a counter that differs from its rows."""
        self.stop_threads()
        violations, counts = [], Counter()
        for _, _, key, counter, code in self.records:
            is_stored = self.client.get("orders", key) is not None
            counts[counter] += is_stored
            if code != "outcome_unknown" and is_stored != (code == "committed"):
                violations.append(f"order {key}: {code}, is_stored={is_stored}")
        for index in range(64):
            if (count := self.client.get("counters", f"counter-{index}")["count"]) != counts[index]:
                violations.append(f"counter {index} is {count}, expected {counts[index]}")
        return violations
