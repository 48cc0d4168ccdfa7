"""A local cluster, packet rules and the exit protocol for the client reproductions.

The binary comes from $STAMPEDE_BINARY, the checkout from $STAMPEDE_CHECKOUT, and files go to $TMPDIR.
A script exits with 1 while its bug exists, with 0 without it, and with 2 if its setup fails.
"""

import http.client
import itertools
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = str(Path(os.environ.get("STAMPEDE_BINARY", "target/release/stampede")).resolve())
CHECKOUT = Path(os.environ.get("STAMPEDE_CHECKOUT", ".")).resolve()
IS_CONTROL = "--control" in sys.argv
NAMESPACE_VARIABLE = "STAMPEDE_REPRODUCTION_NAMESPACE"
CLIENT_GROUP_ID = 4242
CLIENT_MATCH = "ct mark 1"


def run_main(main, unshare_flags=("--net",)):
    """Runs main in new namespaces. main returns (has_fault, message)."""
    if unshare_flags and NAMESPACE_VARIABLE not in os.environ:
        user_flags = [] if os.geteuid() == 0 else ["--map-root-user"]
        prefix = ["unshare", *user_flags, *unshare_flags]
        if subprocess.run([*prefix, "true"]).returncode != 0:
            print(f"setup failed: {' '.join(prefix)} is not permitted")
            sys.exit(2)
        os.execvpe(
            "unshare", [*prefix, sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"}
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if unshare_flags:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_fault, message = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error!r}")
        sys.exit(2)
    print(("FAULT: " if has_fault else "ok: ") + message)
    sys.exit(1 if has_fault else 0)


def wait_until(predicate, timeout_s):
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def set_packet_rules(*rules):
    """Replaces the nftables input rules of this script's network namespace. See mark_client_connections."""
    assert NAMESPACE_VARIABLE in os.environ, (
        "packet rules require the script's own network namespace"
    )
    body = "\n".join(rules)
    script = (
        "table inet faults\ndelete table inet faults\n"
        f"table inet faults {{\nchain input {{\ntype filter hook input priority 0;\n{body}\n}}\n"
        f"chain output {{\ntype filter hook output priority 0;\nmeta skgid {CLIENT_GROUP_ID} ct mark set 1\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, group=os.getgid())


def mark_client_connections():
    """Makes CLIENT_MATCH match the later connections of this process and of its clients. Requires root."""
    set_packet_rules()
    os.setegid(CLIENT_GROUP_ID)


class Cluster:
    """The server processes of `stampede local`."""

    def __init__(
        self,
        server_count=3,
        partition_count=16,
        local_arguments=(),
        server_arguments=(),
        descriptor_limit=None,
    ):
        self.directory = Path(tempfile.mkdtemp())
        self.command = [
            BINARY,
            "local",
            "--dir",
            str(self.directory),
            "--servers",
            str(server_count),
            "--workers",
            "1",
            "--partitions",
            str(partition_count),
            *local_arguments,
            "--",
            *server_arguments,
        ]
        self.partition_count, self.descriptor_limit = partition_count, descriptor_limit
        self.processes, self.servers = [], {}

    def __enter__(self):
        try:
            self.spawn_process(self.command)
            manifest = self.directory / "cluster.json"
            assert wait_until(manifest.exists, 40), "cluster.json was not written in 40 s"
            time.sleep(0.3)
            self.servers = {
                server["id"]: server for server in json.loads(manifest.read_text())["servers"]
            }
            self.addresses = ",".join(server["address"] for server in self.servers.values())
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for server_id in filter(self.is_running, self.servers):
            self.send_signal(server_id, signal.SIGKILL)
        for process in self.processes:
            process.kill()
            process.wait()
        wait_until(lambda: not any(map(self.is_running, self.servers)), 10)
        shutil.rmtree(self.directory, ignore_errors=True)

    def spawn_process(self, command, stderr=subprocess.DEVNULL):
        def limit_descriptors():
            resource.setrlimit(resource.RLIMIT_NOFILE, (self.descriptor_limit,) * 2)

        self.processes.append(
            subprocess.Popen(
                command,
                stdout=subprocess.DEVNULL,
                stderr=stderr,
                group=os.getgid(),
                preexec_fn=limit_descriptors if self.descriptor_limit else None,
            )
        )
        return self.processes[-1].pid

    def is_running(self, server_id):
        try:
            arguments = Path(
                os.sep, "proc", str(self.servers[server_id]["pid"]), "cmdline"
            ).read_bytes()
        except OSError:
            return False
        return bytes(self.directory) in arguments

    def send_signal(self, server_id, signal_number):
        os.kill(self.servers[server_id]["pid"], signal_number)

    def restart_server(self, server_id):
        assert wait_until(lambda: not self.is_running(server_id), 30), (
            f"server {server_id} did not stop in 30 s"
        )
        time.sleep(0.2)
        with open(self.directory / f"server-{server_id}.log", "a") as log_file:
            self.servers[server_id]["pid"] = self.spawn_process(
                self.servers[server_id]["command"], log_file
            )

    def replace_cluster(self):
        """Kills all servers, deletes their data, and creates an empty cluster at the same addresses."""
        for server_id in self.servers:
            self.send_signal(server_id, signal.SIGKILL)
        for server_id, server in self.servers.items():
            wait_until(lambda: not self.is_running(server_id), 10)
            shutil.rmtree(server["data_dir"])
            self.restart_server(server_id)
        assert wait_until(
            lambda: (
                self.run_command("init", "--partitions", str(self.partition_count)).returncode == 0
            ),
            30,
        ), "init failed for 30 s"

    def get_port(self, server_id):
        return int(self.servers[server_id]["address"].rsplit(":", 1)[1])

    def send_request(self, method, path, body=None, server_id=1, timeout_s=60):
        """Returns the HTTP status code and the decoded JSON body."""
        connection = http.client.HTTPConnection(
            self.servers[server_id]["http_address"], timeout=timeout_s
        )
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(method, path, payload, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def run_command(self, *arguments, input_text=None):
        return subprocess.run(
            [BINARY, *arguments, "--cluster", self.addresses],
            input=input_text,
            capture_output=True,
            text=True,
        )

    def locate_key(self, key):
        """Returns the output of `stampede locate --json`."""
        return json.loads(self.run_command("locate", key, "--json").stdout)

    def find_key(self, prefix, predicate):
        """Returns the first key with prefix whose location satisfies predicate."""
        keys = (f"{prefix}-{index}" for index in itertools.islice(itertools.count(), 500))
        return next(key for key in keys if predicate(self.locate_key(key)))
