"""The `consistency` of reads."""

import asyncio
import time

import pytest
import stampede
from stampede import Transaction


@pytest.mark.parametrize("consistency", ["strict", "snapshot"])
def test_each_level_sees_acknowledged_writes(cluster, client, table, consistency):
    writes, reads = Transaction(), Transaction(consistency=consistency)
    for key in "abcdefgh":
        writes.put(table, key, row={"key": key})
        reads.get(table, key)
    client.execute(writes)
    assert [result.row["key"] for result in client.execute(reads).results] == list("abcdefgh")
    assert client.get(table, "a", consistency=consistency) == {"key": "a"}
    assert len(client.scan(table, "a", consistency=consistency, limit=5).rows) == 1
    other_client = stampede.AsyncClient(cluster)
    assert asyncio.run(other_client.get(table, "b", consistency=consistency)) == {"key": "b"}
    assert len(asyncio.run(other_client.scan(table, "b", consistency=consistency)).rows) == 1


def test_snapshot_refuses_writes(client, table):
    write = Transaction(consistency="snapshot").put(table, "a", row={})
    with pytest.raises(stampede.InvalidRequestError, match="read-only"):
        client.execute(write, idempotency_key=table, until_settled=True)
    with pytest.raises(stampede.InvalidRequestError, match="read-only"):
        client.prepare(write).execute()
    assert client.get(table, "a") is None
    client.execute(Transaction().put(table, "a", row={}), idempotency_key=table)
    assert client.get(table, "a") == {}


def test_interactive_transaction_refuses_a_snapshot_read(client, table):
    read = Transaction(consistency="snapshot").get(table, "a")
    with pytest.raises(stampede.InvalidRequestError, match="always strict"):
        client.transact(lambda transaction: transaction.read(read))


def test_unknown_level_is_refused(client, table):
    with pytest.raises(ValueError, match='"weak": expected "strict", "snapshot" or "stale"'):
        client.get(table, "a", consistency="weak")
    with pytest.raises(TypeError):
        Transaction(consistency=1)


def test_stale_read_sees_a_write_or_the_state_before_it(client, table):
    client.execute(Transaction().put(table, "a", row={"n": 1}))
    deadline = time.monotonic() + 30
    while (row := client.get(table, "a", consistency="stale")) is None:
        assert time.monotonic() < deadline
    assert row == {"n": 1}
