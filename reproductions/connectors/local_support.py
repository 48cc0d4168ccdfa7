"""Clusters of `stampede local` and a PostgreSQL server for the reproductions. All files go to $TMPDIR."""

import glob
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.environ["STAMPEDE_BINARY"]
IS_CONTROL = "--control" in sys.argv
UNPRIVILEGED_PREFIX = ["unshare", "--map-user=65534", "--map-group=65534"]
_processes, _directories, _postgres_servers = [], [], []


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
        for server in _postgres_servers:
            server.stop_server()
        for process in _processes:
            kill_process_group(process)
        for directory in _directories:
            shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)


def create_directory():
    _directories.append(Path(tempfile.mkdtemp()))
    return _directories[-1]


def spawn_process(command, **options):
    """Starts command as the leader of a new process group."""
    options.setdefault("stdin", subprocess.DEVNULL)
    arguments = [str(argument) for argument in command]
    _processes.append(subprocess.Popen(arguments, start_new_session=True, **options))
    return _processes[-1]


def kill_process_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def wait_until(predicate, timeout_s):
    """Returns whether predicate became true within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


class Cluster:
    """Three server processes under `stampede local`."""

    def __init__(self, partition_count=8, arguments=()):
        self.directory = create_directory() / "cluster"
        log_path = self.directory.with_name("local.log")
        command = [
            BINARY,
            "local",
            "--dir",
            self.directory,
            "--partitions",
            partition_count,
            *arguments,
        ]
        with log_path.open("w") as log:
            self.process = spawn_process(
                [*command, "--", "--memory-limit", "1GiB"], stdout=log, stderr=log
            )
        if not wait_until(lambda: "Ctrl-C" in log_path.read_text(), 60):
            raise RuntimeError(f"the cluster did not start: {log_path.read_text()}")
        exports = dict(re.findall(r"(STAMPEDE_\w+)='?([^'\s]+)", log_path.read_text()))
        self.connection_string = exports["STAMPEDE_CLUSTER"]
        self.environment = {**os.environ, **exports}

    def get_server_pids(self):
        return [
            server["pid"]
            for server in json.loads((self.directory / "cluster.json").read_text())["servers"]
        ]

    def run_command(self, *arguments, check=True, timeout_s=90, **options):
        command = [BINARY, *map(str, arguments)]
        result = subprocess.run(
            command,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout_s,
            **options,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def stop_servers(self):
        self.process.send_signal(signal.SIGINT)
        self.process.wait(60)


class Postgres:
    """A PostgreSQL server on a free loopback port. It runs in a user namespace, because it refuses root."""

    def __init__(self):
        candidates = [shutil.which("initdb"), *glob.glob("/usr/lib/postgresql/*/bin/initdb")]
        self.programs = Path(next(filter(None, candidates))).resolve().parent
        self.directory = create_directory()
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            self.port = probe.getsockname()[1]
        self.url = f"postgresql://shop@127.0.0.1:{self.port}/postgres"
        command = [
            self.programs / "initdb",
            "-D",
            "data",
            "-A",
            "trust",
            "-U",
            "shop",
            "-E",
            "UTF8",
            "--locale=C",
        ]
        subprocess.run(
            [*UNPRIVILEGED_PREFIX, *command],
            check=True,
            stdout=subprocess.DEVNULL,
            cwd=self.directory,
        )
        self.start_server()
        _postgres_servers.append(self)

    def start_server(self):
        command = [
            self.programs / "postgres",
            "-D",
            "data",
            "-p",
            self.port,
            "-h",
            "127.0.0.1",
            "-k",
            "",
        ]
        self.process = spawn_process(
            [*UNPRIVILEGED_PREFIX, *command], stderr=subprocess.DEVNULL, cwd=self.directory
        )
        if not wait_until(lambda: self.run_query("SELECT 1", check=False) == "1", 30):
            raise RuntimeError("PostgreSQL did not start")

    def stop_server(self):
        """An immediate shutdown, after which the next start runs crash recovery."""
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait(30)

    def run_query(self, query, check=True):
        command = [self.programs / "psql", self.url, "-Atc", query]
        return subprocess.run(command, capture_output=True, text=True, check=check).stdout.strip()


def create_example_command(postgres):
    example = Path(os.environ["STAMPEDE_CHECKOUT"]) / "python/examples/orders_to_postgres.py"
    return [sys.executable, str(example), postgres.url]


def run_postgres_example(cluster, postgres):
    command = create_example_command(postgres)
    return subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=90
    )
