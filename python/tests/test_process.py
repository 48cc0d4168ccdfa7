"""The client across forks, and between the calls of a blocking application."""

import multiprocessing
import os
import socket

import pytest
import stampede
from stampede import Transaction


def test_forked_process_with_a_reused_process_id_gets_its_own_client(cluster, table, monkeypatch):
    process_id = os.getpid()
    monkeypatch.setattr(os, "getpid", lambda: process_id)
    client = stampede.Client(cluster)
    increment = Transaction().update(table, "k", add={"count": 1})
    client.execute(increment)

    def run_worker():
        client.execute(increment)
        fork_depth, _ = stampede._native.get_process_identity()
        assert fork_depth == 1

    worker = multiprocessing.get_context("fork").Process(target=run_worker)
    worker.start()
    worker.join()
    client.execute(increment)
    assert (client.get(table, "k"), worker.exitcode) == ({"count": 3}, 0)


def test_blocking_client_runs_its_timers_between_calls():
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        client = stampede.Client(f"127.0.0.1:{silent_server.getsockname()[1]}", timeout=0.05)
        with pytest.raises(stampede.RetryableError):
            client.connect()
        connection, _ = silent_server.accept()
        connection.settimeout(20)
        # The client closes a connection whose handshake has no answer for 2 s.
        with connection, connection.makefile("rb") as stream, pytest.raises(ConnectionResetError):
            stream.read()
