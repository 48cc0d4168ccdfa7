"""Server processes for the reproductions. The program is $STAMPEDE_BINARY, and all files go to $TMPDIR."""

import glob
import http.client
import itertools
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

BINARY = os.environ["STAMPEDE_BINARY"]
IS_CONTROL = "--control" in sys.argv
_processes, _directories, _ports = [], [], itertools.count(25000)


def run_reproduction(main):
    """Runs main, which returns (has_bug, message). Exits with 1 for a bug, 0 for none, and 2 if the setup fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, message = main()
        exit_code, verdict = (1, "FAULT: " + message) if has_bug else (0, "ok: " + message)
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error!r}"
    finally:
        for process in _processes:
            process.kill()
            process.wait()
        for directory in _directories:
            shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)


def create_directory():
    _directories.append(Path(tempfile.mkdtemp()))
    return _directories[-1]


def spawn_process(command, **options):
    options.setdefault("stdin", subprocess.DEVNULL)
    _processes.append(subprocess.Popen([str(argument) for argument in command], **options))
    return _processes[-1]


def run_program(*arguments, timeout_s=90, input_text=""):
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(
        command, input=input_text, capture_output=True, text=True, timeout=timeout_s
    )


def wait_until(predicate, timeout_s, interval_s=0.05):
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def allocate_address():
    return f"127.0.0.1:{next(_ports)}"


def generate_uuid7(offset_s=0):
    """Returns a version 7 UUID of a clock that is offset_s ahead."""
    random_bits = uuid.uuid4().int & ((1 << 76) - 1)
    return str(uuid.UUID(int=int((time.time() + offset_s) * 1000) << 80 | 7 << 76 | random_bits))


def get_outcome(reply):
    return reply.get("error", {}).get("code", reply.get("status"))


def parse_metric(text, name):
    """Returns the values of all series of the metric name."""
    return [float(value) for value in re.findall(rf"^{name}(?:{{[^}}]*}})? (\S+)$", text, re.M)]


def send_http_request(address, method, path, body=None, timeout_s=30):
    """Returns the HTTP status and the response body."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        content = None if body is None else json.dumps(body)
        connection.request(method, path, content, {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


class Cluster:
    """Servers with the ids 1 to server_count, each a separate process with its own data directory."""

    def __init__(
        self, server_count=3, partition_count=8, name=None, server_arguments=(), addresses_of=None
    ):
        self.directory, self.partition_count, self.name = create_directory(), partition_count, name
        self.server_arguments, self.server_ids = (
            list(server_arguments),
            list(range(1, server_count + 1)),
        )
        self.addresses = dict(addresses_of.addresses) if addresses_of else {}
        self.http_addresses = dict(addresses_of.http_addresses) if addresses_of else {}
        self.listen_arguments, self.processes, self.has_fake_monotonic_clock = {}, {}, False
        for server_id in self.server_ids:
            self.allocate_addresses(server_id)

    def allocate_addresses(self, server_id):
        if server_id not in self.addresses:
            self.addresses[server_id], self.http_addresses[server_id] = (
                allocate_address(),
                allocate_address(),
            )

    def get_connection_string(self):
        addresses = ",".join(self.addresses[server_id] for server_id in self.server_ids)
        return f"{self.name}@{addresses}" if self.name else addresses

    def set_clock_offset(self, server_id, offset_s):
        """Sets the wall clock of a server through libfaketime, within 1 s. The first call must precede its start."""
        path = self.directory / f"clock-{server_id}"
        path.with_suffix(".new").write_text(f"{offset_s:+}\n")
        path.with_suffix(".new").replace(path)

    def build_environment(self, server_id):
        environment = {
            name: value for name, value in os.environ.items() if not name.startswith("STAMPEDE_")
        }
        if (clock_path := self.directory / f"clock-{server_id}").exists():
            environment.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                FAKETIME_TIMESTAMP_FILE=str(clock_path),
                FAKETIME_CACHE_DURATION="1",
                FAKETIME_DONT_FAKE_MONOTONIC="0" if self.has_fake_monotonic_clock else "1",
                NO_FAKE_STAT="1",
            )
        return environment

    def create_cluster(self, *init_arguments):
        self.start_servers()
        self.wait_until_ready(path="/healthz")
        self.check_command("init", "--partitions", self.partition_count, *init_arguments)
        self.wait_until_ready()
        return self

    def start_servers(self, *server_ids):
        for server_id in server_ids or self.server_ids:
            self.allocate_addresses(server_id)
            command = [
                BINARY, "server", "--id", server_id, "--data-dir", self.directory / f"server-{server_id}",
                *self.listen_arguments.get(server_id, ["--listen", self.addresses[server_id]]),
                "--http-listen", self.http_addresses[server_id], "--seeds", self.get_connection_string(),
                "--workers", 1, "--memory-limit", "1GiB", *self.server_arguments,
            ]  # fmt: skip
            with open(self.directory / f"server-{server_id}.log", "a") as log_file:
                self.processes[server_id] = spawn_process(
                    command, stdout=log_file, stderr=log_file, env=self.build_environment(server_id)
                )

    def signal_servers(self, signal_number, *server_ids):
        for server_id in server_ids or list(self.processes):
            self.processes[server_id].send_signal(signal_number)

    def kill_servers(self, *server_ids):
        self.signal_servers(signal.SIGKILL, *server_ids)
        for server_id in server_ids or list(self.processes):
            self.processes[server_id].wait(60)

    def destroy_servers(self, *server_ids):
        self.kill_servers(*server_ids)
        for server_id in server_ids or list(self.processes):
            shutil.rmtree(self.directory / f"server-{server_id}", ignore_errors=True)

    def list_running_servers(self):
        return [
            server_id for server_id, process in self.processes.items() if process.poll() is None
        ]

    def read_log(self, server_id):
        return (self.directory / f"server-{server_id}.log").read_text()

    def send_request(self, method, path, body=None, server_id=None, timeout_s=30):
        address = self.http_addresses[server_id or self.list_running_servers()[0]]
        return send_http_request(address, method, path, body, timeout_s)

    def check_probe(self, server_id, path="/readyz"):
        try:
            return self.send_request("GET", path, server_id=server_id, timeout_s=2)[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def wait_until_ready(self, timeout_s=40, path="/readyz"):
        is_ready = wait_until(
            lambda: all(
                self.check_probe(server_id, path) for server_id in self.list_running_servers()
            ),
            timeout_s,
        )
        assert is_ready and self.list_running_servers(), (
            f"{path} was not 200 on every server within {timeout_s} s"
        )

    def run_transaction(self, operations, server_id=None, **options):
        options.setdefault("idempotency_key", uuid.uuid4().hex)
        body = {"operations": operations, **options}
        return json.loads(self.send_request("POST", "/v1/transactions", body, server_id)[1])

    def settle_transaction(self, operations, server_id=None, timeout_s=20, **options):
        """Resends operations under one idempotency key until the reply is final or timeout_s has passed."""
        options.setdefault("idempotency_key", uuid.uuid4().hex)
        deadline = time.monotonic() + timeout_s
        while True:
            reply = self.run_transaction(operations, server_id, **options)
            transient_codes = (
                "conflict",
                "unavailable",
                "overloaded",
                "timeout",
                "outcome_unknown",
            )
            if get_outcome(reply) not in transient_codes or time.monotonic() > deadline:
                return reply
            time.sleep(0.1)

    def commit_transaction(self, operations, server_id=None, **options):
        reply = self.settle_transaction(operations, server_id, **options)
        assert reply["status"] == "committed", f"the transaction did not commit: {reply}"
        return reply

    def put_row(self, table, key, row, server_id=None, **options):
        return self.commit_transaction(
            [{"op": "put", "table": table, "key": key, "row": row}], server_id, **options
        )

    def read_row(self, table, key, server_id=None):
        return self.commit_transaction([{"op": "get", "table": table, "key": key}], server_id)[
            "results"
        ][0]["row"]

    def query_status(self, server_id=None, **query):
        return json.loads(self.send_request("POST", "/v1/transactions/status", query, server_id)[1])

    def locate_key(self, key):
        return json.loads(self.send_request("GET", f"/v1/locate?key={key}")[1])["partition"]

    def get_status(self):
        return json.loads(self.check_command("status", "--json"))

    def build_command(self, *arguments):
        return [BINARY, *map(str, arguments), "--cluster", self.get_connection_string()]

    def run_command(self, *arguments, **options):
        return run_program(*arguments, "--cluster", self.get_connection_string(), **options)

    def check_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        assert result.returncode == 0, (
            f"{arguments} exited with {result.returncode}: {result.stdout[-800:]} {result.stderr[-800:]}"
        )
        return result.stdout


def start_standby(source, standby):
    """Starts the following process, and returns it once the standby has a cut."""
    with open(standby.directory / "follower.log", "a") as log_file:
        command = standby.build_command("standby", "--source", source.get_connection_string())
        follower = spawn_process(command, stdout=log_file, stderr=log_file)
    is_following = wait_until(
        lambda: "following" in standby.run_command("standby", "status").stdout, 40, 0.2
    )
    assert is_following, "the standby was not following within 40 s"
    return follower
