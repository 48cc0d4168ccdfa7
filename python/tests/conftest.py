"""Starts real clusters with `stampede local`."""

import contextlib
import json
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest
import stampede

DEFAULT_BINARY = Path(__file__).parents[2] / "target" / "debug" / "stampede"
BINARY = os.environ.get("STAMPEDE_BINARY", DEFAULT_BINARY)


@contextlib.contextmanager
def run_cluster(directory, *arguments, server_count=3):
    """Yield the entries of `servers` in the cluster file."""
    command = [BINARY, "local", f"--servers={server_count}", "--partitions=16", "--workers=1"]
    with subprocess.Popen([*command, "--dir", directory, *arguments]) as process:
        try:
            cluster_file = directory / "cluster.json"
            deadline = time.monotonic() + 60
            while not cluster_file.exists():
                assert process.poll() is None, "stampede local exited"
                assert time.monotonic() < deadline, "stampede local did not start"
                time.sleep(0.02)
            yield json.loads(cluster_file.read_text())["servers"]
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """The addresses of a cluster that all tests share."""
    with run_cluster(tmp_path_factory.mktemp("cluster")) as servers:
        yield [server["address"] for server in servers]


@pytest.fixture
def private_servers(tmp_path):
    """The servers of a cluster that the test may damage."""
    with run_cluster(tmp_path) as servers:
        yield servers


@pytest.fixture(scope="module")
def partial_outage(tmp_path_factory):
    """The addresses of a cluster, a key of an available partition, and an unavailable key."""
    with run_cluster(tmp_path_factory.mktemp("outage"), server_count=6) as servers:

        def fetch_replicas(key):
            command = [BINARY, "locate", key, "--json", "--cluster", servers[0]["address"]]
            return json.loads(subprocess.check_output(command))["replicas"]

        killed_ids = set(fetch_replicas("0")[:2])
        keys = map(str, range(1000))
        available_key = next(key for key in keys if not killed_ids <= set(fetch_replicas(key)))
        for server in servers:
            if server["id"] in killed_ids:
                os.kill(server["pid"], signal.SIGKILL)
        addresses = [server["address"] for server in servers if server["id"] not in killed_ids]
        yield addresses, available_key, "0"


@pytest.fixture
def secure_cluster(tmp_path):
    """The addresses and the credentials directory of a cluster with TLS and tokens."""
    with run_cluster(tmp_path, "--tls") as servers:
        yield [server["address"] for server in servers], tmp_path / "credentials"


@pytest.fixture
def client(cluster):
    with stampede.Client(cluster) as client:
        yield client


@pytest.fixture
def table():
    """The name of a table that no other test uses."""
    return uuid.uuid4().hex
