"""The order of the reads and writes of an attempt, and the end of an attempt."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import stampede
from stampede import Transaction, _asyncio


def test_interrupted_read_keeps_the_earlier_writes(cluster, client, table, monkeypatch):
    async def discard_request(request):
        raise TimeoutError

    async def check_out(transaction):
        transaction.update(table, "account", add={"balance": -30})
        with monkeypatch.context() as patch:
            patch.setattr(_asyncio, "_run_request", discard_request)
            with pytest.raises(TimeoutError):
                await transaction.get(table, "recommendation")
        transaction.insert(table, "order", row={})

    asyncio.run(stampede.AsyncClient(cluster).transact(check_out))
    assert client.get(table, "account") == {"balance": -30}


def test_concurrent_reads_see_exactly_the_earlier_writes(cluster, table, monkeypatch):
    run_request = _asyncio._run_request

    async def read_balances(transaction):
        can_start = asyncio.Event()

        async def delay_request(request):
            await can_start.wait()
            return await run_request(request)

        transaction.put(table, "account", row={"balance": 100})
        with monkeypatch.context() as patch:
            patch.setattr(_asyncio, "_run_request", delay_request)
            first_read = asyncio.create_task(transaction.get(table, "account"))
            await asyncio.sleep(0)
        transaction.update(table, "account", add={"balance": -30})
        second_row = await transaction.get(table, "account")
        can_start.set()
        return await first_read, second_row

    rows = asyncio.run(stampede.AsyncClient(cluster).transact(read_balances))
    assert rows == ({"balance": 100}, {"balance": 70})


def test_thread_reads_while_another_converts_the_arguments_of_a_write(client, table):
    barrier = threading.Barrier(2, timeout=30)

    def generate_conditions():
        barrier.wait()
        barrier.wait()
        yield {"exists": False}

    def write_in_two_threads(transaction):
        with ThreadPoolExecutor(1) as executor:
            write = executor.submit(
                transaction.put, table, "a", row={}, conditions=generate_conditions()
            )
            barrier.wait()
            try:
                assert transaction.put(table, "b", row={}).get(table, "b") == {}
            finally:
                barrier.wait()
            write.result()

    client.transact(write_in_two_threads)
    assert (client.get(table, "a"), client.get(table, "b")) == ({}, {})


def assert_attempt_has_ended(attempt, table):
    with pytest.raises(stampede.InvalidRequestError, match="has ended"):
        attempt.update(table, "account", add={"balance": -30})
    with pytest.raises(stampede.InvalidRequestError, match="has ended"):
        attempt.get(table, "cart")


def test_ended_attempt_can_neither_read_nor_write(client, table):
    attempts = []

    def check_out(transaction):
        transaction.get(table, "coupon")
        if attempts:
            assert_attempt_has_ended(attempts[0], table)
        else:
            client.execute(Transaction().put(table, "coupon", row={}))
        attempts.append(transaction)
        transaction.update(table, "account", add={"balance": -30})

    def interrupt_attempt(transaction):
        attempts.append(transaction)
        raise KeyboardInterrupt

    client.transact(check_out)
    with pytest.raises(KeyboardInterrupt):
        client.transact(interrupt_attempt)
    assert len(attempts) == 3
    for attempt in attempts:
        assert_attempt_has_ended(attempt, table)
    assert client.get(table, "account") == {"balance": -30}


def test_index_of_an_invalid_write_counts_the_writes_before_a_read(client, table):
    def write_rows(transaction):
        transaction.put(table, "a", row={}).put(table, "b", row={})
        transaction.get(table, "c")
        if transaction.attempt_count == 1:
            client.execute(Transaction().put(table, "c", row={}))
        else:
            transaction.put(table, "d", row={}, ttl=0)

    with pytest.raises(stampede.StampedeError) as raised:
        client.transact(write_rows)
    assert (raised.value.code, raised.value.operation_index) == ("invalid_request", 2)


@pytest.mark.parametrize("idempotency_key", [None, "checkout"])
def test_cancelled_read_of_an_unavailable_partition_does_not_block_the_commit(
    partial_outage, table, idempotency_key
):
    addresses, available_key, unavailable_key = partial_outage

    async def check_out(transaction):
        transaction.update(table, available_key, add={"balance": -30})
        for _ in range(2):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(transaction.get(table, unavailable_key), 0.1)
        return await transaction.get(table, available_key)

    key = idempotency_key and stampede.IdempotencyKey(idempotency_key, scope=available_key)
    request = stampede.AsyncClient(addresses).transact(check_out, idempotency_key=key, timeout=20)
    assert asyncio.run(request) == {"balance": -30}
    with stampede.Client(addresses) as client:
        assert client.get(table, available_key) == {"balance": -30}
