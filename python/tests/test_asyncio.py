"""The asyncio client against a real cluster."""

import asyncio
import contextlib
import contextvars
import time

import pytest
import stampede
from stampede import Transaction


def test_concurrent_buyers_get_exactly_the_stock(cluster, table):
    async def sell_out():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            await client.execute(Transaction().put(table, "sku", row={"available": 300}))
            in_stock = [{"field": "available", "gte": 1}]
            sale = Transaction().update(table, "sku", add={"available": -1}, conditions=in_stock)
            sales = [client.execute(sale) for _ in range(500)]
            return await asyncio.gather(*sales, return_exceptions=True)

    result_types = [type(result) for result in asyncio.run(sell_out())]
    assert result_types.count(stampede.Commit) == 300
    assert result_types.count(stampede.ConditionFailedError) == 200


def test_interactive_transaction_reads_concurrently_and_replays(cluster, table):
    async def copy_counts(transaction):
        transaction.update(table, "a", add={"count": 1})
        rows = await asyncio.gather(transaction.get(table, "a"), transaction.get(table, "b"))
        transaction.put(table, "b", row=rows[0])
        return rows, len((await transaction.scan(table, "b")).rows)

    client = stampede.AsyncClient(cluster)
    # Each call runs in its own event loop.
    first = asyncio.run(client.transact(copy_counts, idempotency_key=table))
    assert first == ([{"count": 1}, None], 1)
    assert asyncio.run(client.transact(copy_counts, idempotency_key=table)) is None
    assert asyncio.run(client.get(table, "b")) == {"count": 1}


def test_cancelled_request_is_settled_by_its_id(cluster, table):
    async def cancel_and_settle():
        async with stampede.AsyncClient(cluster) as client:
            prepared = await client.prepare(Transaction().put(table, "k", row={}))
            task = asyncio.create_task(prepared.execute())
            await asyncio.sleep(0)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            status = await client.get_status(transaction_id=prepared.transaction_id)
            return status.status, await client.get(table, "k")

    assert asyncio.run(cancel_and_settle()) in [("committed", {}), ("aborted", None)]


def test_write_that_directly_follows_a_cancellation_is_not_overwritten(cluster, table):
    async def overwrite_drafts():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            for index in range(300):
                draft = Transaction().put(table, f"other-{index}", row={})
                task = asyncio.create_task(client.execute(draft.put(table, str(index), row={})))
                await asyncio.sleep(0)
                task.cancel()
                await client.execute(Transaction().put(table, str(index), row={"is_final": True}))
            return [await client.get(table, str(index)) for index in range(300)]

    assert asyncio.run(overwrite_drafts()) == 300 * [{"is_final": True}]


async def await_in_task_group(call):
    async with asyncio.TaskGroup() as group:
        group.create_task(call)


@pytest.mark.parametrize("mode", ["one_shot", "interactive"])
@pytest.mark.parametrize("depth", [5, 8])
def test_write_that_starts_after_its_nested_cancellation_overwrites_no_ended_write(
    cluster, table, depth, mode
):
    async def occupy_loop():
        while True:
            # A commit takes less than an iteration.
            time.sleep(0.01)
            await asyncio.sleep(0)

    async def write_draft(client, key, level, is_waiting, delay_count):
        async def add_draft(transaction):
            is_waiting.set()
            for _ in range(delay_count):
                await asyncio.sleep(0)
            return transaction.put(table, key, row={})

        if level > 0:
            await await_in_task_group(write_draft(client, key, level - 1, is_waiting, delay_count))
        elif mode == "one_shot":
            await client.execute(await add_draft(Transaction()))
        else:
            await client.transact(add_draft)

    async def overwrite_drafts():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            load = asyncio.create_task(occupy_loop())
            for delay_count in range(12):
                key, is_waiting = str(delay_count), asyncio.Event()
                task = asyncio.create_task(write_draft(client, key, depth, is_waiting, delay_count))
                await is_waiting.wait()
                task.cancel()
                await client.execute(Transaction().put(table, key, row={"is_final": True}))
                await asyncio.wait([task])
            load.cancel()
            return [await client.get(table, str(index)) for index in range(12)]

    assert asyncio.run(overwrite_drafts()) == 12 * [{"is_final": True}]


@pytest.mark.parametrize("depth", [1, 8])
@pytest.mark.parametrize("wrap", [lambda call: asyncio.wait_for(call, 30), await_in_task_group])
def test_write_is_not_overwritten_by_a_cancelled_task_that_waits_for_other_tasks(
    cluster, table, wrap, depth
):
    async def write_draft(client, key, level):
        if level > 0:
            return await wrap(write_draft(client, key, level - 1))
        draft = Transaction().put(table, f"other-{key}", row={}).put(table, key, row={})
        return await client.execute(draft)

    async def overwrite_drafts():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            for index in range(300):
                task = asyncio.create_task(write_draft(client, str(index), depth))
                # The draft is sent before the cancellation, or just after it.
                for _ in range(depth + index % 2):
                    await asyncio.sleep(0)
                task.cancel()
                final = Transaction().put(table, str(index), row={"is_final": True})
                # Blocks the loop, so that the writes run before the cancellation arrives.
                asyncio.get_running_loop().call_soon(time.sleep, 0.002)
                await client.execute(final)
                await asyncio.wait([task])
            return [await client.get(table, str(index)) for index in range(300)]

    assert asyncio.run(overwrite_drafts()) == 300 * [{"is_final": True}]


@pytest.mark.parametrize("converts_cancellation", [False, True])
def test_cancelled_call_ends_although_its_function_suppresses_the_cancellation(
    cluster, table, converts_cancellation
):
    async def cancel_call():
        is_waiting = asyncio.Event()

        async def write_draft(transaction):
            if not is_waiting.is_set():
                await transaction.read(Transaction().get(table, "cart").get(table, "price"))
                is_waiting.set()
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.Future()
                await final_write
                # The outdated read would make the function run again.
                if converts_cancellation:
                    await transaction.get(table, "other")
                    raise ValueError
            transaction.put(table, "cart", row={})

        async with stampede.AsyncClient(cluster, timeout=30) as client:
            task = asyncio.create_task(client.transact(write_draft))
            await is_waiting.wait()
            task.cancel()
            final = Transaction().put(table, "cart", row={"is_final": True})
            final_write = asyncio.create_task(client.execute(final))
            await asyncio.wait([task])
            return task.cancelled(), await client.get(table, "cart")

    assert asyncio.run(cancel_call()) == (True, {"is_final": True})


def test_failed_task_group_in_a_function_does_not_cancel_the_call(cluster, table):
    async def raise_error():
        raise ValueError

    async def write_cart(transaction):
        with pytest.raises(ExceptionGroup):
            await await_in_task_group(raise_error())
        transaction.put(table, "cart", row={})

    async def run_call():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            await client.transact(write_cart)
            return await client.get(table, "cart")

    assert asyncio.run(run_call()) == {}


def test_write_directly_after_the_return_of_the_function_is_rejected(cluster, table):
    async def debit_account(transaction):
        transaction.put(table, "account", row={})

    async def start_debit(transaction):
        transaction.put(table, "order", row={})
        return asyncio.create_task(debit_account(transaction))

    async def run_call():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            debit = await client.transact(start_debit)
            with pytest.raises(stampede.StampedeError) as failure:
                await debit
            rows = [await client.get(table, key) for key in ["order", "account"]]
            return failure.value.code, rows

    assert asyncio.run(run_call()) == ("invalid_request", [{}, None])


@pytest.mark.parametrize("error_type", [None, ValueError, SystemExit, KeyboardInterrupt])
def test_caller_receives_the_context_variables_and_the_exception_of_the_function(
    cluster, table, error_type
):
    order_id = contextvars.ContextVar("order_id")

    async def write_order(transaction):
        order_id.set(order_id.get() + 1)
        transaction.put(table, "order", row={})
        if error_type:
            raise error_type

    async def run_call():
        async with stampede.AsyncClient(cluster, timeout=30) as client:
            order_id.set(6)
            with pytest.raises(error_type) if error_type else contextlib.nullcontext():
                await client.transact(write_order)
            return order_id.get(), await client.get(table, "order")

    try:
        assert asyncio.run(run_call()) == (7, None if error_type else {})
    except (SystemExit, KeyboardInterrupt):
        pytest.fail("the exception stopped the event loop")
