"""Keys and deadlines of processes whose wall clock is wrong, or that pause."""

import os
import signal
import subprocess
import sys
import time

import pytest
import stampede
from conftest import BINARY

SKEWED_PROGRAM = """
import stampede, sys
with stampede.Client(sys.argv[1]) as client:
    increment = stampede.Transaction().update(sys.argv[2], "k", add={"count": 1})
    client.execute(increment)
    client.execute(increment, until_settled=True)
    client.execute(increment, idempotency_key=(key := client.generate_key("k")))
    print(key, client.generate_key())
"""
PAUSED_PROGRAM = """
import os, signal, stampede, sys
with stampede.Client(sys.argv[1], key_retention=1) as client:
    increment = stampede.Transaction().update(sys.argv[2], "k", add={"count": 1})
    print(key := client.generate_key("k"), flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
    client.execute(increment, idempotency_key=key)
"""


@pytest.mark.parametrize("offset", ["+5h", "-30h"])
def test_defaults_work_with_a_wrong_clock(cluster, client, table, offset):
    faketime, addresses = ["faketime", "--exclude-monotonic", "-f", offset], ",".join(cluster)
    command = [*faketime, sys.executable, "-c", SKEWED_PROGRAM, addresses, table]
    keys = subprocess.check_output(command, text=True).split()
    statuses = [client.get_status(idempotency_key=key).status for key in keys]
    assert statuses == ["committed", "aborted"]
    assert client.get(table, "k") == {"count": 3}
    subprocess.run([*faketime, BINARY, "put", table, "k", "{}", "--cluster", addresses], check=True)
    assert client.get(table, "k") == {}


def test_process_that_pauses_beyond_its_retention_does_not_commit_again(cluster, client, table):
    command = [sys.executable, "-c", PAUSED_PROGRAM, ",".join(cluster), table]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        key = stampede.IdempotencyKey(process.stdout.readline().strip(), retention=1)
        os.waitpid(process.pid, os.WUNTRACED)
        try:
            increment = stampede.Transaction().update(table, "k", add={"count": 1})
            client.execute(increment, idempotency_key=key)
            time.sleep(2.5)
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
    assert client.get(table, "k") == {"count": 1}
