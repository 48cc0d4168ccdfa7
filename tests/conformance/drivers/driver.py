"""The scenarios of the conformance suite in Python. Every other driver has the same ones.

Some also have scenarios for a feature that only their language has.
Usage: driver SCENARIO TABLE ARGUMENT TIMEOUT_MS. The last is the default timeout of the client.
"""

import asyncio
import contextlib
import errno
import sys
from collections.abc import AsyncIterator, Awaitable
from fractions import Fraction

import stampede
from stampede import AsyncInteractiveTransaction, StampedeError, Transaction

ERROR_KINDS = {
    stampede.AccessDeniedError: "access_denied",
    stampede.ConditionFailedError: "condition_failed",
    stampede.FunctionFailedError: "function_failed",
    stampede.InvalidRequestError: "invalid_request",
    stampede.OutcomeUnknownError: "outcome_unknown",
    stampede.RetryableError: "retryable",
}
IN_STOCK: list[stampede.Condition] = [{"field": "available", "gte": 1}]

scenario, table, argument, timeout_ms = sys.argv[1:]
client = stampede.AsyncClient(timeout=int(timeout_ms) / 1000)


class UnprintableError(LookupError):
    """An error whose description fails."""

    def __repr__(self) -> str:
        raise ValueError


async def print_outcome(request: Awaitable[object]) -> StampedeError | None:
    """Print "ok", the kind of the error of `request`, "own_error" or "type_error". Return it."""
    try:
        await request
        print("ok")
    except LookupError:
        print("own_error")
    except TypeError:
        print("type_error")
    except StampedeError as error:
        print(ERROR_KINDS[type(error)])
        return error
    return None


async def synchronize_with_suite(message: str) -> str:
    """Print `message`, and return the suite's answer."""
    print(message, flush=True)
    return await asyncio.to_thread(sys.stdin.readline)


def debit_account(transaction: Transaction | AsyncInteractiveTransaction) -> None:
    """Add a write that must apply exactly once."""
    transaction.update(table, "account", add={"balance": -30})


async def buffer_debit(transaction: AsyncInteractiveTransaction) -> None:
    """Call `debit_account`."""
    debit_account(transaction)


async def open_connections() -> None:
    """Connect to every server."""
    await client.execute(Transaction().delete(table, "absent"), until_settled=True)
    async for _ in client.scan_table(table):
        pass


async def copy_values() -> None:
    """Write literals, and a copy of a row with binary keys."""
    scanned = (await client.scan(table, b"\xff\x00")).rows[0]
    literals = {"max": 2**63 - 1, "min": -(2**63), "odd": 2**53 + 1, "float": 2.0}
    await client.execute(
        Transaction()
        .check(table, b"\xff\x00", scanned.sort_key, conditions=[{"version": scanned.version}])
        .put(table, "copy", scanned.sort_key, row=scanned.row)
        .put(table, "literals", row=literals)
    )


async def check_out() -> None:
    """Commit a checkout, replay it, and fail another one. Query the status of each."""
    chosen = stampede.Chosen(0)
    checkout = Transaction().update(
        table,
        "lamp",
        first_of=["east", "north"],
        add={"available": -1},
        conditions=IN_STOCK,
        label="sold_out",
        return_on_failure=True,
    )
    checkout.put(
        table,
        "lamp",
        "hold",
        row={"warehouse": chosen, "time": stampede.COMMIT_TIME},
        ttl=600,
        on_expire=[stampede.ExpiryUpdate(table, "lamp", chosen, add={"available": 1})],
    )
    checkout.update(
        table,
        "ada",
        set={"name": "Ada"},
        remove=["coupon"],
        append={"items": ["lamp"]},
        conditions=[{"field": "bought", "lte": 1, "default": 0}],
    )
    checkout.delete(table, "cart").get(table, "ada")
    key = await client.generate_key("ada")
    for _ in range(2):
        commit = await client.execute(checkout, idempotency_key=key, retain_results=True)
        name = (commit.get_row(4) or {})["name"]
        print(str(commit.is_replay).lower(), commit.get_sort_key(0).decode(), name)
        if commit.transaction_id:
            print((await client.get_status(transaction_id=commit.transaction_id)).status)
    print((await client.get_status(idempotency_key=key)).status)
    if error := await print_outcome(client.execute(checkout, until_settled=True)):
        print(error.code, error.label, error.operation_index, len(error.rows))
        print((await client.get_status(idempotency_key=error.idempotency_key)).status)


async def scan_pages() -> None:
    """Print the sort keys of each page of a reverse scan."""
    cursor = None
    while True:
        page = await client.scan(
            table,
            "ada",
            prefix="order",
            limit=2,
            reverse=True,
            cursor=cursor,
            consistency="snapshot",
        )
        print(*(row.sort_key.decode() for row in page.rows))
        if (cursor := page.cursor) is None:
            return


async def scan_table() -> None:
    """Print the rows that are in stock."""
    async for row in client.scan_table(table, conditions=IN_STOCK):
        print(row.key.decode(), row.row["available"])


async def read_feed() -> None:
    """Print and acknowledge the changes of the feed with the name of the table."""
    page = await client.read_feed(table)
    while page.changes:
        for change in page.changes:
            available = change.row["available"] if change.row else 0
            print(
                change.partition,
                f"{change.position:032x}",
                change.kind,
                change.key.decode(),
                available,
            )
        page = await client.read_feed(table, page.cursor)
    await client.resume_feed(table)


async def put_row() -> None:
    """Write a row with ARGUMENT bytes."""
    write = Transaction().put(table, "key", row={"blob": bytes(int(argument))})
    await print_outcome(client.execute(write))


async def use_ended_attempt() -> None:
    """Make the first attempt restart, and write to it during the second one and after the end."""
    attempts: list[AsyncInteractiveTransaction] = []

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        await transaction.get(table, "coupon")
        if attempts:
            await print_outcome(buffer_debit(attempts[0]))
            await print_outcome(attempts[0].get(table, "cart"))
        else:
            await client.execute(Transaction().put(table, "coupon", row={}))
        attempts.append(transaction)
        debit_account(transaction)

    await client.transact(run_attempt)
    print(attempts[1].attempt_count)
    await print_outcome(buffer_debit(attempts[1]))


async def read_concurrently() -> None:
    """In each of ARGUMENT transactions, rewrite a debited row after concurrent reads."""

    async def rewrite_account(shopper: str) -> None:
        async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
            transaction.update(table, shopper, add={"balance": -30})
            _, account = await asyncio.gather(
                transaction.get(table, shopper, "coupon"), transaction.get(table, shopper)
            )
            transaction.put(table, shopper, row=account or {})

        await client.transact(run_attempt, until_settled=True)

    await asyncio.gather(*(rewrite_account(str(index)) for index in range(int(argument))))


async def cancel_read() -> None:
    """Give up a read between two writes."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        debit_account(transaction)
        await synchronize_with_suite("ready")
        try:
            await asyncio.wait_for(transaction.get(table, "recommendation"), 0.1)
        except TimeoutError:
            await synchronize_with_suite("cancelled")
        transaction.insert(table, "order", row={})

    await print_outcome(client.transact(run_attempt))


async def fail_function() -> None:
    """Fail with a wrapped transient error or a permanent one, and resend under the same key."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        debit_account(transaction)
        causes = {
            "transient": stampede.RetryableError("timeout", ""),
            "timeout": TimeoutError(),
            "connection": OSError(OSError(errno.EHOSTUNREACH, "")),
        }
        raise LookupError from causes.get(argument)

    key = await client.generate_key()
    await print_outcome(client.transact(run_attempt, idempotency_key=key, until_settled=True))
    await print_outcome(client.transact(buffer_debit, idempotency_key=key))
    await print_outcome(client.transact(run_attempt, idempotency_key=key))


async def ignore_invalid_write() -> None:
    """Return normally after an invalid write."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        debit_account(transaction)
        with contextlib.suppress(stampede.InvalidRequestError):
            if argument == "value":
                transaction.put(table, "order", row={"count": 2**64})
            else:
                await transaction.delete("$reserved", "key").get(table, "cart")

    await print_outcome(client.transact(run_attempt))


async def cancel_write() -> None:
    """Cancel a write in the way that ARGUMENT names once it is sent, and overwrite its row."""

    def add_order(transaction: Transaction | AsyncInteractiveTransaction) -> None:
        transaction.put(table, "cart", row={"quantity": 1}).put(table, "cancelled_order", row={})

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        add_order(transaction)

    await open_connections()
    await synchronize_with_suite("ready")
    add_order(order := Transaction())
    call = client.execute(order) if argument == "one_shot" else client.transact(run_attempt)
    task = asyncio.ensure_future(call)
    await synchronize_with_suite("started")
    task.cancel()
    await asyncio.wait([task])
    await synchronize_with_suite("cancelled")
    await client.execute(Transaction().put(table, "cart", row={"quantity": 2}))
    # A resend would leave as soon as the connection to its server is open.
    await open_connections()


async def overwrite_drafts() -> None:
    """Cancel 200 writes of the kind that ARGUMENT names, and overwrite the cart of each at once.

    Each driver uses the way to cancel that reaches the client last.
    """

    async def write_draft(key: str) -> None:
        def add_draft(transaction: Transaction | AsyncInteractiveTransaction) -> None:
            transaction.put(table, f"draft-{key}", row={}).put(table, key, row={})

        async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
            add_draft(transaction)

        add_draft(draft := Transaction())
        async with asyncio.TaskGroup() as group:
            is_one_shot = argument == "one_shot"
            group.create_task(
                client.execute(draft) if is_one_shot else client.transact(run_attempt)
            )

    await open_connections()
    for index in range(200):
        task = asyncio.create_task(write_draft(str(index)))
        for _ in range(1 + index % 4):
            await asyncio.sleep(0)
        task.cancel()
        await client.execute(Transaction().put(table, str(index), row={"quantity": 2}))
        await asyncio.wait([task])


async def pass_generator() -> None:
    """Pass a function that defers its write as ARGUMENT names, and resend under the same key."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> AsyncIterator[None]:
        debit_account(transaction)
        yield

    async def return_iterator(transaction: AsyncInteractiveTransaction) -> object:
        if argument == "expression":
            return (transaction.delete(table, key) for key in ["account"])
        return map(debit_account, [transaction])

    key = await client.generate_key()
    logic = run_attempt if argument == "function" else return_iterator
    await print_outcome(client.transact(logic, idempotency_key=key))  # type: ignore[arg-type]
    await print_outcome(client.transact(buffer_debit, idempotency_key=key))


async def read_stale_reference() -> None:
    """Replace a row between the read of the reference to it and its own, and crash without it."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        cart = await transaction.get(table, "cart") or {}
        if cart["order"] == 1:
            replacement = Transaction().put(table, "cart", row={"order": 2}).delete(table, "1")
            await client.execute(replacement.put(table, "2", row={}))
        assert await transaction.get(table, str(cart["order"])) is not None
        debit_account(transaction)

    await print_outcome(client.transact(run_attempt))


async def read_under_lock() -> None:
    """In each of ARGUMENT transactions, hold one lock while waiting for a read."""
    lock = asyncio.Lock()

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        async with lock:
            await transaction.get(table, "price")
        debit_account(transaction)

    await asyncio.gather(*(client.transact(run_attempt) for _ in range(int(argument))))


async def clear_expiry_updates() -> None:
    """Update a hold with an empty list of expiry updates."""
    update = Transaction().update(table, "lamp", "hold", set={"quantity": 0}, ttl=600, on_expire=[])
    await client.execute(update)


async def query_without_age() -> None:
    """Print the status of an unused undated key, whose age is the language's null."""
    key = stampede.IdempotencyKey(f"key-{table}", scope="")
    print((await client.get_status(idempotency_key=key, age=None)).status)


async def put_object() -> None:
    """Write an object whose fields are private."""
    try:
        await client.execute(Transaction().put(table, "order", row={"total": Fraction(999, 100)}))
    except TypeError:
        print("rejected")


async def outlast_timeout() -> None:
    """Run a function for longer than its timeout."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        await asyncio.sleep(0.25)
        debit_account(transaction)

    await print_outcome(client.transact(run_attempt, timeout=0.2))


async def wait_in_function() -> None:
    """Wait forever in a call that ends in the way that ARGUMENT names, and resend under its key."""

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        debit_account(transaction)
        await asyncio.Event().wait()

    key, until_settled = await client.generate_key(), argument == "until_settled"
    await print_outcome(
        client.transact(run_attempt, idempotency_key=key, timeout=0.2, until_settled=until_settled)
    )
    await print_outcome(client.transact(buffer_debit, idempotency_key=key))


async def pay_until_settled() -> None:
    """Debit in the way that ARGUMENT names. "failing" and "unprintable" fail in each resend."""
    run_count = 0

    async def run_attempt(transaction: AsyncInteractiveTransaction) -> None:
        nonlocal run_count
        run_count += 1
        if argument == "failing" and run_count > 1:
            transaction.keep_key_open()
            raise LookupError
        if argument == "unprintable" and run_count > 1:
            transaction.keep_key_open()
            raise UnprintableError
        debit_account(transaction)

    await open_connections()
    timeout = int(await synchronize_with_suite("ready")) / 1000
    debit_account(payment := Transaction())
    call = (
        client.execute(payment, timeout=timeout, until_settled=True)
        if argument == "one_shot"
        else client.transact(run_attempt, timeout=timeout, until_settled=True)
    )
    outcome = asyncio.create_task(print_outcome(call))
    if await synchronize_with_suite("started") == "close\n":
        client.close()
    if error := await outcome:
        print(error.idempotency_key)


async def run_checkouts() -> None:
    """For each number from the suite, run that many checkouts in each of ARGUMENT tasks."""
    order_count = 0

    async def run_shopper(checkout_count: int) -> None:
        nonlocal order_count
        for _ in range(checkout_count):
            order_count += 1
            shopper, sku = f"shopper-{order_count}", f"sku-{order_count % 100}"
            checkout = (
                Transaction()
                .update(table, sku, add={"available": -1}, conditions=IN_STOCK)
                .update(table, shopper, add={"balance": -30})
                .insert(table, shopper, "order", row={"sku": sku, "price": 30})
            )
            await client.execute(checkout, until_settled=True)

    while line := await synchronize_with_suite("ready"):
        await asyncio.gather(*(run_shopper(int(line)) for _ in range(int(argument))))


asyncio.run(globals()[scenario]())
