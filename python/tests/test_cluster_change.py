"""A client whose addresses lead to another cluster."""

import contextlib
import multiprocessing
import os
import signal
import socket
import subprocess
import time

import pytest
import stampede


def wait_until_closed(address):
    deadline = time.monotonic() + 30
    with contextlib.suppress(ConnectionRefusedError):
        while True:
            with contextlib.suppress(ConnectionResetError):
                socket.create_connection(address.rsplit(":", 1)).close()
            assert time.monotonic() < deadline, f"{address} is still open after 30 s"
            time.sleep(0.01)


def test_forked_client_refuses_an_empty_replacement_cluster(private_servers, tmp_path):
    addresses = [server["address"] for server in private_servers]
    client = stampede.Client(addresses, timeout=30)
    client.get("orders", "ada")

    def run_worker():
        with pytest.raises(stampede.ClusterChangedError):
            client.get("orders", "ada")

    for server in private_servers:
        os.kill(server["pid"], signal.SIGKILL)
        wait_until_closed(server["address"])
        wait_until_closed(server["http_address"])
    with contextlib.ExitStack() as stack:
        for server in private_servers:
            command = [*server["command"], f"--data-dir={tmp_path}/empty-{server['id']}"]
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        arguments = ["init", "--partitions=16", "--cluster", ",".join(addresses)]
        subprocess.run([command[0], *arguments], check=True)
        worker = multiprocessing.get_context("fork").Process(target=run_worker)
        worker.start()
        worker.join()
        assert worker.exitcode == 0
