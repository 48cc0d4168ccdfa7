"""How a call with `until_settled` ends after one of its requests has had no answer."""

import asyncio
import os
import signal

import pytest
import stampede
from stampede import Transaction
from test_blocking import pause_process


class _UnansweredPayment:
    """A function that pauses all servers before its first commit, and later calls `run_resend`."""

    def __init__(self, servers):
        self.process_ids = [server["pid"] for server in servers]
        self.addresses = [server["address"] for server in servers]
        self.call_count = 0
        self.run_resend = None
        # The scope keeps the whole transaction on the connection that `initial_write` opens.
        self.key = stampede.IdempotencyKey(stampede.generate_key(), scope="ada")
        self.initial_write = Transaction().put("accounts", "ada", row={"balance": 100})

    def resume_servers(self):
        for process_id in self.process_ids:
            os.kill(process_id, signal.SIGCONT)

    def __call__(self, transaction):
        self.call_count += 1
        if self.call_count == 1:
            for process_id in self.process_ids:
                pause_process(process_id)
        else:
            self.run_resend(transaction)
        transaction.update("accounts", "ada", add={"balance": -30})


@pytest.fixture
def payment(private_servers):
    payment = _UnansweredPayment(private_servers)
    yield payment
    payment.resume_servers()


@pytest.mark.parametrize("is_async", [False, True])
def test_transient_exception_after_an_unanswered_commit_causes_a_resend(payment, is_async):
    def fail_once(transaction):
        if payment.call_count == 2:
            raise TimeoutError("the price service did not answer")
        payment.resume_servers()

    async def run_payment(transaction):
        payment(transaction)

    payment.run_resend = fail_once
    if is_async:
        client = stampede.AsyncClient(payment.addresses, timeout=0.5)
        asyncio.run(client.execute(payment.initial_write, timeout=30))
        asyncio.run(client.transact(run_payment, idempotency_key=payment.key, until_settled=True))
    else:
        client = stampede.Client(payment.addresses, timeout=0.5)
        client.execute(payment.initial_write, timeout=30)
        client.transact(payment, idempotency_key=payment.key, until_settled=True)
    assert stampede.Client(payment.addresses).get("accounts", "ada") == {"balance": 70}


@pytest.mark.parametrize("cause", ["close", "invalid_write"])
def test_other_error_after_an_unanswered_commit_is_an_unknown_outcome(payment, cause):
    client = stampede.Client(payment.addresses, timeout=0.5)
    client.execute(payment.initial_write, timeout=30)
    payment.run_resend = {
        "close": lambda transaction: client.close(),
        "invalid_write": lambda transaction: transaction.delete("$reserved", "k"),
    }[cause]
    with pytest.raises(stampede.OutcomeUnknownError) as raised:
        client.transact(payment, idempotency_key=payment.key, until_settled=True)
    payment.resume_servers()
    assert raised.value.idempotency_key == payment.key
    with stampede.Client(payment.addresses, timeout=30) as other_client:
        status = other_client.get_status(transaction_id=raised.value.transaction_id).status
        balance = other_client.get("accounts", "ada")["balance"]
    assert (status, balance) in [("committed", 70), ("aborted", 100)]


def test_error_has_the_generated_key(client, table):
    transaction = Transaction().delete(table, "k", conditions=[{"exists": True}])
    with pytest.raises(stampede.ConditionFailedError) as raised:
        client.execute(transaction, until_settled=True)
    client.execute(Transaction().put(table, "k", row={}))
    with pytest.raises(stampede.ConditionFailedError):
        client.execute(transaction, idempotency_key=raised.value.idempotency_key)


def test_no_request_is_sent_once_the_timeout_has_passed(client, table):
    client.execute(Transaction().delete(table, "k"))
    key = stampede.IdempotencyKey(table, scope="k")
    write = Transaction().put(table, "k", row={})
    # A resend has this timeout if the process was paused in its delay.
    with pytest.raises(stampede.RetryableError):
        client.execute(write, idempotency_key=key, until_settled=True, timeout=0)
    assert client.get(table, "k") is None


def test_lasting_transient_exception_ends_the_call_once_its_commit_is_known_to_have_failed(payment):
    def fail_always(transaction):
        payment.resume_servers()
        transaction.keep_key_open()
        raise LookupError

    def pay_with_a_false_condition(transaction):
        transaction.check("accounts", "ada", conditions=[{"exists": False}])
        payment(transaction)

    payment.run_resend = fail_always
    client = stampede.Client(payment.addresses, timeout=0.5)
    client.execute(payment.initial_write, timeout=30)
    with pytest.raises(LookupError):
        client.transact(
            pay_with_a_false_condition, idempotency_key=payment.key, until_settled=True, timeout=20
        )


def test_cancelled_call_is_not_resent(payment):
    async def cancel_call():
        client = stampede.AsyncClient(payment.addresses, timeout=30)
        for process_id in payment.process_ids:
            pause_process(process_id)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(client.execute(payment.initial_write, until_settled=True), 0.1)
        payment.resume_servers()
        await client.execute(Transaction().delete("carts", "ada"), until_settled=True)
        return await client.get("accounts", "ada")

    assert asyncio.run(cancel_call()) is None
