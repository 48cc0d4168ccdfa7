"""The blocking client against a real cluster."""

import multiprocessing
import os
import pickle
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import stampede
from stampede import Transaction


def test_values_round_trip(client, table):
    row = {
        "null": None,
        "bool": True,
        "int": -(2**63),
        "float": 1.0,
        "str": "<b>é\0",
        "bytes": b"\xff\0",
        "nested": [1, {"a": [False]}],
    }
    commit = client.execute(Transaction().put(table, b"\xff", row=row).get(table, b"\xff"))
    assert commit.results[0] is None
    assert commit.get_row(1) == row
    assert {name: type(value) for name, value in client.get(table, b"\xff").items()} == {
        name: type(value) for name, value in row.items()
    }


def test_update_changes_fields(client, table):
    client.execute(Transaction().put(table, "k", row={"count": 1, "old": 0, "log": ["a"]}))
    changes = {"set": {"new": "x"}, "add": {"count": 2}, "append": {"log": ["b"]}}
    client.execute(Transaction().update(table, "k", remove=["old"], **changes))
    assert client.get(table, "k") == {"count": 3, "log": ["a", "b"], "new": "x"}


def test_scan_continues_at_its_cursor(client, table):
    rows = Transaction()
    for sort_key in ["a1", "b1", "b2", "b3", "c1"]:
        rows.insert(table, "k", sort_key, row={})
    client.execute(rows)
    first = client.scan(table, "k", prefix="b", reverse=True, limit=2)
    second = client.scan(table, "k", prefix="b", reverse=True, limit=2, cursor=first.cursor)
    assert [row.sort_key for row in first.rows + second.rows] == [b"b3", b"b2", b"b1"]
    assert second.cursor is None


def test_failed_condition_names_its_operation_and_writes_nothing(client, table):
    transaction = Transaction().put(table, "a", row={})
    transaction.check(table, "b", conditions=[{"gte": 1, "field": "available"}])
    with pytest.raises(stampede.ConditionFailedError) as raised:
        client.execute(transaction)
    assert pickle.loads(pickle.dumps(raised.value)).operation_index == 1
    assert client.get(table, "a") is None


def create_cyclic_list():
    items = []
    items.append(items)
    return items


@pytest.mark.parametrize(
    ("arguments", "expected_error", "expected_text"),
    [
        ({"set": {"tags": {1}}}, TypeError, '"tags" must be None'),
        ({"set": {1: 1}}, TypeError, "field name must be str"),
        ({"set": {"n": 2**63}}, stampede.InvalidRequestError, "64-bit"),
        ({"set": {"n": create_cyclic_list()}}, stampede.InvalidRequestError, "32 levels"),
        ({"add": {"n": 1.5}}, TypeError, "must be int, not float"),
        ({"append": {"n": "text"}}, TypeError, "must be a list"),
        ({"remove": "name"}, TypeError, "str"),
        ({"conditions": [{"field": "n", "above": 1}]}, ValueError, "one of eq"),
        ({"ttl": float("nan")}, ValueError, "ttl must be"),
    ],
)
def test_bad_argument_is_rejected_and_adds_no_operation(arguments, expected_error, expected_text):
    transaction = Transaction()
    with pytest.raises(expected_error, match=expected_text):
        transaction.update("table", "key", **arguments)
    assert len(transaction) == 0


def test_idempotency_key_applies_once(client, table):
    increment = Transaction().update(table, "k", add={"count": 1})
    assert not client.execute(increment, idempotency_key=table).is_replay
    assert client.execute(increment, idempotency_key=table).is_replay
    assert client.get(table, "k") == {"count": 1}
    assert client.get_status(idempotency_key=table).status == "committed"
    with pytest.raises(stampede.AlreadyCommittedError, match="different operations"):
        client.execute(Transaction().delete(table, "k"), idempotency_key=table)


def test_unused_key_is_aborted_only_if_its_age_is_known(client, table):
    key = stampede.IdempotencyKey(table, scope="")
    status = client.get_status(idempotency_key=key)
    assert status.status == "expired"
    assert 0 < status.covered_period < 3600, "the covered period starts with the cluster"
    assert client.get_status(idempotency_key=key, age=3600).status == "expired"
    age = status.covered_period / 2
    assert client.get_status(idempotency_key=key, age=age).status == "aborted"
    key = stampede.IdempotencyKey(stampede.generate_key(), scope="")
    assert client.get_status(idempotency_key=key).status == "aborted"


@pytest.mark.parametrize("prefix", [b"", b"\xff"])
def test_query_needs_a_scope_unless_its_key_is_from_an_error(client, table, prefix):
    name = prefix + stampede.generate_key().encode()
    with pytest.raises(stampede.InvalidRequestError, match="key_scope is required"):
        client.get_status(idempotency_key=name)

    def write_after_the_timeout(transaction):
        transaction.put(table, "k", row={})
        time.sleep(0.2)

    with pytest.raises(stampede.RetryableError) as failure:
        client.transact(write_after_the_timeout, idempotency_key=name, timeout=0.1)
    assert failure.value.idempotency_key == (name if prefix else name.decode())
    assert client.get_status(idempotency_key=failure.value.idempotency_key).status == "aborted"


@pytest.mark.parametrize("scope", ["", "ada", b"\xff"])
def test_generated_key_needs_no_other_argument(client, table, scope):
    increment = Transaction().update(table, "ada", add={"count": 1})
    key, unsent_key = client.generate_key(scope), client.generate_key(scope)
    assert type(key) is type(scope)
    for is_replay in (False, True):
        assert client.execute(increment, idempotency_key=key).is_replay == is_replay
    assert client.get_status(idempotency_key=key).status == "committed"
    assert client.get_status(idempotency_key=unsent_key).status == "aborted"


def test_old_uuid_is_not_executed(client, table):
    key = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"
    with pytest.raises(stampede.KeyExpiredError):
        client.execute(Transaction().put(table, "k", row={}), idempotency_key=key)
    unscoped_key = stampede.IdempotencyKey(key, scope="")
    assert client.get_status(idempotency_key=unscoped_key).status == "expired"
    assert client.get(table, "k") is None


def test_exception_of_a_function_closes_its_key_unless_it_is_transient(client, table):
    def fail_with(error):
        def logic(transaction):
            raise error

        with pytest.raises(type(error)):
            client.transact(logic, idempotency_key=table)

    fail_with(stampede.RetryableError("overloaded", "injected"))
    fail_with(ConnectionResetError())
    fail_with(LookupError())
    with pytest.raises(stampede.FunctionFailedError):
        client.transact(lambda transaction: None, idempotency_key=table)


def test_status_query_cancels_a_prepared_transaction(cluster, client, table):
    prepared = client.prepare(Transaction().put(table, "k", row={}))
    with stampede.Client(cluster) as other_client:
        assert other_client.get_status(transaction_id=prepared.transaction_id).status == "aborted"
    with pytest.raises(stampede.TransactionCancelledError):
        prepared.execute()
    assert client.get(table, "k") is None


def test_interactive_increments_from_many_threads_are_not_lost(client, table):
    def increment(transaction):
        count = (transaction.get(table, "k") or {"count": 0})["count"] + 1
        transaction.put(table, "k", row={"count": count})
        assert transaction.get(table, "k") == {"count": count}
        return count

    with ThreadPoolExecutor(8) as executor:
        counts = executor.map(lambda _: client.transact(increment, timeout=30), range(100))
    assert sorted(counts) == list(range(1, 101))


def test_exception_from_inconsistent_reads_is_not_raised(client, table):
    def read_pair(transaction):
        first = transaction.get(table, "a")
        if transaction.attempt_count == 1:
            client.execute(Transaction().put(table, "a", row={}).put(table, "b", row={}))
        assert first == transaction.get(table, "b")
        raise LookupError(transaction.attempt_count)

    with pytest.raises(LookupError, match="2"):
        client.transact(read_pair)


def test_invalid_write_prevents_the_commit_even_if_its_error_is_caught(client, table):
    def write_reserved_table(transaction):
        transaction.put("$keys", "k", row={})
        with pytest.raises(stampede.InvalidRequestError):
            transaction.get(table, "k")
        transaction.put(table, "k", row={})

    with pytest.raises(stampede.InvalidRequestError, match="reserved"):
        client.transact(write_reserved_table)
    assert client.get(table, "k") is None


def test_unreachable_cluster_is_retryable():
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        client = stampede.Client(f"127.0.0.1:{closed_port.getsockname()[1]}", timeout=0.2)
        with pytest.raises(stampede.RetryableError, match="no server is available"):
            client.execute(Transaction().delete("table", "key"))


def test_address_without_a_port_is_invalid_and_not_retryable():
    with pytest.raises(stampede.InvalidRequestError, match='"localhost" is not HOST:PORT'):
        stampede.Client("localhost")


def pause_process(process_id):
    """Send SIGSTOP, and wait until it has reached every thread."""
    os.kill(process_id, signal.SIGSTOP)
    threads = list(Path(f"/proc/{process_id}/task").glob("*/status"))
    while not all("(stopped)" in thread.read_text() for thread in threads):
        time.sleep(0.001)


def test_unanswered_write_is_unknown_until_a_status_query(private_servers, table):
    with stampede.Client([server["address"] for server in private_servers]) as client:
        client.get(table, "k")
        for server in private_servers:
            pause_process(server["pid"])
        try:
            with pytest.raises(stampede.OutcomeUnknownError) as raised:
                client.execute(Transaction().put(table, "k", row={}), timeout=0.3)
        finally:
            for server in private_servers:
                os.kill(server["pid"], signal.SIGCONT)
        status = client.get_status(transaction_id=raised.value.transaction_id).status
        assert (status, client.get(table, "k")) in [("committed", {}), ("aborted", None)]


def test_closed_client_raises(client):
    client.close()
    with pytest.raises(RuntimeError, match="closed"):
        client.get("table", "key")


def test_client_works_on_both_sides_of_a_fork(client, table):
    increment = Transaction().update(table, "k", add={"count": 1})

    def run_worker():
        for _ in range(20):
            client.execute(increment, idempotency_key=stampede.generate_key())
        client.close()

    client.execute(increment, idempotency_key=stampede.generate_key())
    workers = [multiprocessing.get_context("fork").Process(target=run_worker) for _ in range(4)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert client.get(table, "k") == {"count": 81}


def test_label_names_the_first_failing_operation(client, table):
    def check_rows(transaction):
        for index in range(8):
            transaction.update(
                table,
                str(index),
                set={"text": "x" * index},
                conditions=[{"exists": index > 1}],
                label=f"row {index}",
            )
        return transaction

    for run in [
        lambda: client.execute(check_rows(Transaction())),
        lambda: client.execute(check_rows(Transaction()), idempotency_key=table),
        lambda: client.execute(check_rows(Transaction()), idempotency_key=table),
        lambda: client.transact(check_rows),
    ]:
        with pytest.raises(stampede.ConditionFailedError) as raised:
            run()
        assert (raised.value.operation_index, raised.value.label) == (2, "row 2")


def test_scope_is_part_of_a_key(client, table):
    increment = Transaction().update(table, "ada", add={"count": 1})
    keys = [stampede.IdempotencyKey(table, scope=scope) for scope in ["ada", "ada", "bob"]]
    assert [client.execute(increment, idempotency_key=key).is_replay for key in keys] == [
        False,
        True,
        False,
    ]
    assert client.get_status(idempotency_key=keys[0]).status == "committed"


def test_request_until_settled_outlasts_an_outage_and_applies_once(private_servers, table):
    addresses = [server["address"] for server in private_servers]
    increment = Transaction().update(table, "k", add={"count": 1})
    client = stampede.Client(addresses, timeout=0.2)
    client.execute(increment, until_settled=True)
    for server in private_servers:
        pause_process(server["pid"])
    with ThreadPoolExecutor(1) as executor:
        try:
            commit = executor.submit(client.execute, increment, until_settled=True)
            with pytest.raises((stampede.OutcomeUnknownError, stampede.RetryableError)):
                client.execute(Transaction().delete(table, "other"), until_settled=True, timeout=1)
            assert not commit.done()
        finally:
            for server in private_servers:
                os.kill(server["pid"], signal.SIGCONT)
        commit.result()
    assert stampede.Client(addresses).get(table, "k") == {"count": 2}


def test_token_decides_what_a_tls_client_may_do(secure_cluster, table, monkeypatch):
    addresses, credentials = secure_cluster
    monkeypatch.setenv("STAMPEDE_CA_FILE", str(credentials / "ca.pem"))
    monkeypatch.setenv("STAMPEDE_TOKEN_FILE", str(credentials / "read-only.token"))
    write = Transaction().put(table, "k", row={"blob": bytes(500_000)})
    with stampede.Client(addresses, token=(credentials / "read-write.token").read_text()) as writer:
        writer.execute(write)
    with stampede.Client(addresses) as reader:
        assert reader.get(table, "k") == {"blob": bytes(500_000)}
        with pytest.raises(stampede.AccessDeniedError, match="permission_denied"):
            reader.execute(write, idempotency_key=table)
    with pytest.raises(stampede.AccessDeniedError, match="unauthenticated"):
        stampede.Client(addresses, token="wrong").connect()
