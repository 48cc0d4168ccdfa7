"""Keys that this client shares with the command line."""

import json
import subprocess
import time

import pytest
import stampede
from conftest import BINARY


def create_unscoped_key(name):
    """Return `name` for a status query."""
    return stampede.IdempotencyKey(name, scope="")


def send_increment(cluster, table, idempotency_key, **fields):
    """Return the response of `stampede transact`."""
    operation = {"op": "update", "table": table, "key": "k", "add": {"count": 1}}
    body = json.dumps({"idempotency_key": idempotency_key, "operations": [operation], **fields})
    command = [BINARY, "transact", body, "--json", "--cluster", ",".join(cluster)]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)


def test_key_commits_once_across_clients(cluster, client, table):
    increment = stampede.Transaction().update(table, "k", add={"count": 1})
    client.execute(increment, idempotency_key=f"{table}-1")
    assert send_increment(cluster, table, f"{table}-1")["replayed"]
    assert send_increment(cluster, table, f"{table}-2")["status"] == "committed"
    assert client.execute(increment, idempotency_key=f"{table}-2").is_replay
    assert client.get_status(idempotency_key=f"{table}-2").status == "committed"
    with pytest.raises(stampede.StampedeError, match="different operations"):
        client.execute(stampede.Transaction().delete(table, "k"), idempotency_key=f"{table}-2")
    assert client.get(table, "k") == {"count": 2}


@pytest.mark.parametrize("scope", [None, "k", "other"])
def test_generated_key_with_a_scope_commits_once_across_clients(cluster, client, table, scope):
    name = send_increment(cluster, table, None, key_scope="k")["idempotency_key"]
    key = stampede.IdempotencyKey(name, scope=scope)
    increment = stampede.Transaction().update(table, "k", add={"count": 1})
    if scope == "other":
        with pytest.raises(stampede.InvalidRequestError, match="scope"):
            client.execute(increment, idempotency_key=key)
        with pytest.raises(stampede.InvalidRequestError, match="scope"):
            client.transact(lambda t: t.update(table, "k", add={"count": 1}), idempotency_key=key)
        with pytest.raises(stampede.InvalidRequestError, match="scope"):
            client.get_status(idempotency_key=key, age=0.001)
    else:
        assert client.execute(increment, idempotency_key=key).is_replay
        assert client.get_status(idempotency_key=key).status == "committed"
    assert client.get(table, "k") == {"count": 1}


def test_cancelled_key_is_closed_for_every_client(cluster, client, table):
    key = create_unscoped_key(table)
    assert client.get_status(idempotency_key=key, age=0.001).status == "aborted"
    assert send_increment(cluster, table, table)["error"]["code"] == "cancelled"


def test_key_from_before_the_cluster_is_expired(client, table):
    key = create_unscoped_key(table)
    assert client.get_status(idempotency_key=key, age=3600).status == "expired"


def test_cancellation_outlasts_the_retention_of_its_client(cluster, table):
    with stampede.Client(cluster, key_retention=1) as client:
        assert client.get_status(idempotency_key=create_unscoped_key(table)).status == "expired"
    time.sleep(1.1)
    assert send_increment(cluster, table, table)["error"]["code"] == "cancelled"
