"""Writes that run while their client is closed."""

import asyncio
import os
import signal

import pytest
import stampede
from stampede import Transaction
from test_blocking import pause_process


def add_payment(transaction):
    return transaction.update("accounts", "ada", add={"balance": -30})


async def run_payment(transaction):
    add_payment(transaction)


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("is_interactive", [False, True])
def test_write_that_close_interrupts_can_be_settled(private_servers, is_async, is_interactive):
    addresses = [server["address"] for server in private_servers]

    async def interrupt_payment():
        client = (stampede.AsyncClient if is_async else stampede.Client)(addresses, timeout=600)

        def call_method(method, argument):
            return method(argument) if is_async else asyncio.to_thread(method, argument)

        await call_method(client.execute, Transaction().put("accounts", "ada", row={"balance": 30}))
        for server in private_servers:
            pause_process(server["pid"])
        payment = asyncio.create_task(
            call_method(client.transact, run_payment if is_async else add_payment)
            if is_interactive
            else call_method(client.execute, add_payment(Transaction()))
        )
        await asyncio.sleep(0.2)
        client.close()
        # On a stalled machine, the payment may start only now.
        with pytest.raises((stampede.OutcomeUnknownError, RuntimeError), match="closed") as raised:
            await payment
        return getattr(raised.value, "transaction_id", None)

    try:
        transaction_id = asyncio.run(interrupt_payment())
    finally:
        for server in private_servers:
            os.kill(server["pid"], signal.SIGCONT)
    with stampede.Client(addresses, timeout=60) as client:
        status = transaction_id and client.get_status(transaction_id=transaction_id).status
        assert client.get("accounts", "ada") == {"balance": 0 if status == "committed" else 30}
