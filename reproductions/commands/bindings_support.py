"""Server processes and client programs for the reproductions of the Node, Java and Go clients.

The server comes from $STAMPEDE_BINARY and the packages from $STAMPEDE_DRIVERS. All files go to $TMPDIR.
"""

import http.client
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
_processes, _directories = [], []


def run_reproduction(main):
    """Runs main, which returns (has_bug, message). Exits with 1 for a bug, 0 for none, and 2 if the setup fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=False, capture_output=True)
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


def wait_until(predicate, timeout_s):
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def allocate_addresses(address_count):
    """Returns free addresses below the range of ephemeral ports."""
    addresses = []
    for port in range(24000 + 20 * (os.getpid() % 300), 32000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        addresses.append(f"127.0.0.1:{port}")
        if len(addresses) == address_count:
            return addresses
    raise RuntimeError(f"fewer than {address_count} ports are free")


class Cluster:
    """Servers with the ids 1 to server_count, each a separate process with its own data directory."""

    def __init__(self, server_count=3, partition_count=8, server_arguments=()):
        self.directory, self.server_arguments = create_directory(), list(server_arguments)
        self.server_ids, self.processes = list(range(1, server_count + 1)), {}
        addresses = allocate_addresses(2 * server_count)
        self.addresses = dict(zip(self.server_ids, addresses))
        self.http_addresses = dict(zip(self.server_ids, addresses[server_count:]))
        self.seeds = ",".join(self.addresses.values())
        for server_id in self.server_ids:
            self.start_server(server_id)
        self.wait_until_ready("/healthz")
        self.run_command("init", "--partitions", partition_count)
        self.wait_until_ready()

    def start_server(self, server_id):
        command = [
            os.environ["STAMPEDE_BINARY"],
            "server",
            "--id",
            server_id,
            "--seeds",
            self.seeds,
        ]
        command += [
            "--data-dir",
            self.directory / f"server-{server_id}",
            "--workers",
            1,
            "--memory-limit",
            "1GiB",
        ]
        command += [
            "--listen",
            self.addresses[server_id],
            "--http-listen",
            self.http_addresses[server_id],
        ]
        with open(self.directory / f"server-{server_id}.log", "a") as log_file:
            self.processes[server_id] = spawn_process(
                command + self.server_arguments, stdout=log_file, stderr=log_file
            )

    def signal_servers(self, signal_number, *server_ids):
        for server_id in server_ids or self.server_ids:
            self.processes[server_id].send_signal(signal_number)

    def kill_server(self, server_id):
        self.processes[server_id].kill()
        self.processes[server_id].wait()

    def send_request(self, path, server_id):
        connection = http.client.HTTPConnection(self.http_addresses[server_id], timeout=2)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return None, b""
        finally:
            connection.close()

    def wait_until_ready(self, path="/readyz"):
        is_ready = wait_until(
            lambda: all(self.send_request(path, id)[0] == 200 for id in self.server_ids), 60
        )
        assert is_ready, f"{path} was not 200 on every server within 60 s"

    def locate_key(self, key):
        return json.loads(self.send_request(f"/v1/locate?key={key}", self.server_ids[0])[1])

    def run_command(self, *arguments):
        command = [os.environ["STAMPEDE_BINARY"], *map(str, arguments), "--cluster", self.seeds]
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90
        )
        assert result.returncode == 0, (
            f"{arguments} exited with {result.returncode}: {result.stderr[-800:]}"
        )
        return result.stdout


def build_command(language, source, java_options=()):
    """Returns the command that runs source. A Java program must have the class Main."""
    directory, drivers = create_directory(), Path(os.environ["STAMPEDE_DRIVERS"]).resolve()
    if language == "node":
        (directory / "node_modules").symlink_to(drivers / "node" / "node_modules")
        (directory / "main.mjs").write_text(source)
        return ["node", directory / "main.mjs"]
    if language == "java":
        jar = drivers / "java" / "stampede-client.jar"
        (directory / "Main.java").write_text(source)
        subprocess.run(
            ["javac", "-J-XX:-UsePerfData", "-cp", jar, "Main.java"], cwd=directory, check=True
        )
        options = ["-XX:-UsePerfData", f"-Djava.io.tmpdir={directory}", *java_options]
        return ["java", *options, "-cp", f"{jar}:{directory}", "Main"]
    (directory / "main.go").write_text(source)
    module = f"module main\ngo 1.19\nrequire stampede v0.0.0\nreplace stampede => {drivers}/go/stampede-go\n"
    (directory / "go.mod").write_text(module)
    environment = {"GOPROXY": "off", "GOCACHE": f"{directory}/cache", "GOPATH": f"{directory}/path"}
    subprocess.run(
        ["go", "build", "-o", "main"], cwd=directory, env=os.environ | environment, check=True
    )
    return [directory / "main"]


class Program:
    """A client process that exchanges lines over its standard input and output."""

    def __init__(self, command, cluster, *arguments):
        self.process = spawn_process(
            [*command, *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"STAMPEDE_CLUSTER": cluster.seeds},
        )
        self.lines = queue.Queue()
        threading.Thread(target=self._collect_lines, daemon=True).start()

    def _collect_lines(self):
        for line in self.process.stdout:
            self.lines.put(line.rstrip("\n"))
        self.lines.put(None)

    def send_line(self, line=""):
        self.process.stdin.write(f"{line}\n")
        self.process.stdin.flush()

    def read_line(self, timeout_s=60):
        line = self.lines.get(timeout=timeout_s)
        assert line is not None, f"the program exited with {self.process.wait()}"
        return line

    def read_json(self, timeout_s=60):
        return json.loads(self.read_line(timeout_s))

    def read_remaining_lines(self, timeout_s=60):
        return list(iter(lambda: self.lines.get(timeout=timeout_s), None))
