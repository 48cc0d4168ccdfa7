"""Which failure a transaction reports, and what its resend repeats."""

import time

import pytest
import stampede
from stampede import Transaction

IN_STOCK = [{"field": "available", "gte": 1}]


def describe_failure(send_request, *arguments, **options):
    with pytest.raises(stampede.AbortedError) as raised:
        send_request(*arguments, **options)
    return raised.value.code, raised.value.label


def list_failures(client, add_writes, read_key):
    """Return the failure of `add_writes` on every path, and of each resend under a key."""

    def write_and_read(transaction):
        add_writes(transaction).get(*read_key)

    failures = [describe_failure(client.prepare(add_writes(Transaction())).execute)]
    for request in [
        (client.execute, add_writes(Transaction())),
        (client.transact, add_writes),
        (client.transact, write_and_read),
    ]:
        keys = [None] + 2 * [stampede.generate_key()]
        failures += [describe_failure(*request, idempotency_key=key, timeout=60) for key in keys]
    return failures


@pytest.mark.parametrize("index", range(8))
def test_repeated_checkout_names_its_order_on_every_path(client, table, index):
    shopper, sku = f"shopper-{index}", f"sku-{index}"

    def add_checkout(transaction):
        transaction.insert(table, shopper, row={"address": "x" * 100}, label="duplicate_order")
        return transaction.update(
            table, sku, add={"available": -1}, conditions=IN_STOCK, label="sold_out"
        )

    client.execute(add_checkout(Transaction().put(table, sku, row={"available": 1})))
    failures = list_failures(client, add_checkout, (table, sku))
    assert set(failures) == {("condition_failed", "duplicate_order")}


@pytest.mark.parametrize(("first_key", "second_key"), [("ada", "lamp"), ("lamp", "ada")])
def test_earlier_operation_without_a_condition_is_named(client, table, first_key, second_key):
    def add_writes(transaction):
        transaction.update(table, first_key, add={"text": 1}, label="first")
        return transaction.update(
            table, second_key, add={"available": -1}, conditions=IN_STOCK, label="second"
        )

    client.execute(Transaction().put(table, first_key, row={"text": ""}))
    failures = list_failures(client, add_writes, (table, second_key))
    assert set(failures) == {("invalid_request", "first")}


def test_resend_with_other_writes_repeats_the_label(client, table):
    for skus in [["lamp"], ["boots", "lamp"]]:

        def check_out(transaction, skus=skus):
            for sku in skus:
                transaction.check(table, sku, conditions=IN_STOCK, label=sku)

        failure = describe_failure(client.transact, check_out, idempotency_key=table)
        assert failure == ("condition_failed", "lamp")


def test_wrapped_transient_exception_leaves_the_key_open(client, table):
    def fail_in_task_group(transaction):
        raise LookupError from ExceptionGroup("tasks", [stampede.RetryableError("timeout", "")])

    with pytest.raises(LookupError):
        client.transact(fail_in_task_group, idempotency_key=table)
    assert client.transact(lambda transaction: "committed", idempotency_key=table) == "committed"


@pytest.mark.parametrize("uses_scan", [False, True])
def test_condition_holds_for_the_version_that_a_written_row_reads_with(client, table, uses_scan):
    def write_twice(transaction, offset=0):
        transaction.update(table, "k", add={"count": 1})
        if uses_scan:
            version = transaction.scan(table, "k").rows[0].version
        else:
            version = transaction.read(Transaction().get(table, "k"))[0].version
        conditions = [{"version": version + offset}, {"field": "count", "gte": 1}]
        transaction.update(table, "k", add={"count": 1}, conditions=conditions, label="second")

    for _ in range(2):
        client.transact(write_twice)
    failure = describe_failure(client.transact, lambda transaction: write_twice(transaction, -1))
    assert (failure, client.get(table, "k")) == (("condition_failed", "second"), {"count": 4})


def put_rows(client, table, row_count):
    for start in range(0, row_count, 1000):
        batch = Transaction()
        for index in range(start, start + 1000):
            batch.put(table, "k", f"{index:036}", row={})
        client.execute(batch, timeout=60)


def test_page_with_a_buffered_insert_has_at_most_10000_rows(client, table):
    put_rows(client, table, 10_000)
    page = client.transact(
        lambda transaction: transaction.put(table, "k", row={}).scan(table, "k", limit=20_000)
    )
    assert len(page.rows) == 10_000
    assert page.cursor is not None


def test_alternating_scans_and_deletes_stay_within_the_size_limit(client, table):
    def drain_queue(transaction):
        for _ in range(700):
            transaction.delete(table, "k", transaction.scan(table, "k", limit=1).rows[0].sort_key)

    put_rows(client, table, 1000)
    client.transact(drain_queue, timeout=60)
    assert len(client.scan(table, "k", limit=1000).rows) == 300


@pytest.mark.parametrize("has_read", [False, True])
def test_function_that_outlasts_the_timeout_commits_nothing(client, table, has_read):
    def write_late(transaction):
        if has_read:
            transaction.get(table, "k")
        time.sleep(0.25)
        transaction.put(table, "k", row={})

    with pytest.raises(stampede.RetryableError):
        client.transact(write_late, timeout=0.2)
    assert client.get(table, "k") is None


def test_status_of_an_id_keeps_its_cause(client, table):
    with pytest.raises(stampede.ConditionFailedError) as raised:
        client.execute(Transaction().delete(table, "k", conditions=IN_STOCK))
    for _ in range(3):
        status = client.get_status(transaction_id=raised.value.transaction_id)
        assert status.error.code == "condition_failed"
        client.execute(Transaction().put(table, "k", row={}))
