"""Table scans, change feeds, and the example that uses both."""

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
import stampede
from conftest import BINARY, run_cluster

EXAMPLES = Path(__file__).parents[1] / "examples"


def test_table_scan_selects_rows_by_their_fields(client, table):
    transaction = stampede.Transaction()
    for total in range(50):
        transaction.put(table, str(total), row={"total": total}, ttl=600)
    client.execute(transaction)
    rows = list(client.scan_table(table, conditions=[{"field": "total", "lt": 5}]))
    assert sorted((row.key, row.row["total"]) for row in rows) == [(b"%d" % n, n) for n in range(5)]
    assert all(0 < row.ttl <= 600 for row in rows)
    with pytest.raises(stampede.InvalidRequestError):
        next(client.scan_table(""))


def test_async_client_reads_a_table_and_its_feed(cluster, table):
    subprocess.check_call(
        [BINARY, "feed", "create", table, "--table", table, "--cluster", cluster[0]]
    )

    async def run_reads():
        async with stampede.AsyncClient(cluster) as client:
            commit = await client.execute(stampede.Transaction().put(table, "key", row={"n": 1}))
            [row] = [row async for row in client.scan_table(table)]
            page = await client.read_feed(table)
            [change] = page.changes
            assert (change.kind, change.row, change.version) == ("write", {"n": 1}, row.version)
            assert change.transaction_id == commit.transaction_id
            assert abs(change.commit_time_us / 1e6 - time.time()) < 600
            while (page.resolved_time_us or 0) < change.commit_time_us or page.changes:
                page = await client.read_feed(table, page.cursor)
                assert page.changes == []

    asyncio.run(run_reads())


def test_restored_feed_raises_until_it_is_resumed(private_servers, tmp_path, table):
    def run_command(servers, *arguments):
        subprocess.check_call([BINARY, *arguments, "--cluster", servers[0]["address"]])

    run_command(private_servers, "feed", "create", table, "--table", table)
    with stampede.Client(private_servers[0]["address"]) as client:
        client.execute(stampede.Transaction().put(table, "kept", row={}))
        run_command(private_servers, "backup", "--output", tmp_path / "backup")
        client.execute(stampede.Transaction().put(table, "lost", row={}))
    with run_cluster(tmp_path / "restored") as servers:
        run_command(servers, "restore", "--input", tmp_path / "backup")
        with stampede.Client(servers[0]["address"]) as client:
            with pytest.raises(stampede.FeedSuspendedError):
                client.read_feed(table)
            client.resume_feed(table)
            assert [change.key for change in client.read_feed(table).changes] == [b"kept"]


def test_paid_orders_of_the_shop_are_shipped_and_archived(private_servers, tmp_path):
    def run_command(*command):
        environment = {**os.environ, "STAMPEDE_CLUSTER": private_servers[0]["address"]}
        return subprocess.check_output(command, env=environment, text=True, timeout=60)

    run_command(BINARY, "feed", "create", "fulfilment", "--table", "orders")
    run_command(sys.executable, EXAMPLES / "shop.py")
    assert run_command(sys.executable, EXAMPLES / "fulfilment.py").count("Shipped") == 2
    condition, directory = '{"field": "state", "eq": "shipped"}', tmp_path / "archive"
    run_command(BINARY, "archive", "orders", "--if", condition, "--output-directory", directory)
    [path] = directory.glob("*.jsonl")
    assert len(path.read_text().splitlines()) == 2
    assert json.loads(run_command(BINARY, "scan-table", "orders"))["row"]["state"] == "refunded"
