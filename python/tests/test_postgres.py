"""The example that streams orders into a real PostgreSQL server."""

import contextlib
import math
import os
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import psycopg
import pytest
import stampede
from conftest import BINARY

EXAMPLE = Path(__file__).parents[1] / "examples" / "orders_to_postgres.py"


@pytest.fixture
def database_url():
    """The URL of a new server, which listens only on a Unix socket."""
    directories = [*map(str, Path("/usr/lib/postgresql").glob("*/bin")), os.environ["PATH"]]
    program = shutil.which("pg_ctl", path=os.pathsep.join(directories))
    if program is None:
        pytest.skip("pg_ctl is not installed")
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.getuid() == 0 else None
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        shutil.chown(directory, user or os.getuid())

        def run_pg_ctl(*arguments):
            command = [program, "--silent", "--pgdata", f"{directory}/data", *arguments]
            subprocess.run(command, user=user, cwd=directory, check=True)

        run_pg_ctl("initdb", "--options", "--auth=trust --username=shop --no-sync")
        run_pg_ctl("start", "--log", "log", "--options", f"-h '' -k {directory}")
        try:
            yield f"postgresql://shop@/postgres?host={directory}"
        finally:
            run_pg_ctl("stop", "--mode=immediate")


def test_each_change_is_stored_once_through_crashes(private_servers, database_url):
    addresses = [server["address"] for server in private_servers]
    environment = {**os.environ, "STAMPEDE_CLUSTER": ",".join(addresses)}
    subprocess.run(
        [BINARY, "feed", "create", "postgres", "--table=orders"], env=environment, check=True
    )
    command, example = [sys.executable, EXAMPLE, database_url], runpy.run_path(str(EXAMPLE))
    expected_events = []
    with (
        stampede.Client(addresses) as client,
        psycopg.connect(database_url, autocommit=True) as database,
    ):

        def write_orders(state):
            for number in range(50):
                shopper, row = f"o'shopper\t{number}", {"state": state, "total": number}
                write = stampede.Transaction().put("orders", shopper, "1", row=row)
                client.execute(write, until_settled=True)
                expected_events.append((shopper.encode(), row))

        # Two consumers stop before they acknowledge a page: one before its commit, and one after.
        database.execute(example["SCHEMA"])
        write_orders("reserved")
        for ending in (database.transaction(force_rollback=True), contextlib.nullcontext()):
            with ending, stampede.Client(addresses) as consumer:
                example["store_page"](database, "postgres", consumer.read_feed("postgres"))
        assert database.execute("SELECT count(*) FROM order_events").fetchone() > (0,)

        with subprocess.Popen([*command, "--follow"], env=environment) as process:
            try:
                write_orders("paid")
                subprocess.run(command, env=environment, check=True, timeout=60)
                os.kill(private_servers[0]["pid"], signal.SIGKILL)
                write_orders("shipped")
            finally:
                process.kill()
        subprocess.run(command, env=environment, check=True, timeout=60)
        events = database.execute("SELECT shopper, fields FROM order_events ORDER BY 1, event_id")
        assert events.fetchall() == sorted(expected_events, key=lambda event: event[0])


def test_every_value_is_stored_and_can_be_queried(private_servers, database_url):
    addresses = [server["address"] for server in private_servers]
    environment = {**os.environ, "STAMPEDE_CLUSTER": ",".join(addresses)}
    subprocess.run(
        [BINARY, "feed", "create", "postgres", "--table=orders"], env=environment, check=True
    )
    row = {"state": "paid", "values": [math.nan, math.inf, -math.inf, {"a\0": "b\0"}, b"\xff"]}
    with stampede.Client(addresses) as client:
        client.execute(
            stampede.Transaction().put("orders", "ada", "1", row=row), until_settled=True
        )
    subprocess.run([sys.executable, EXAMPLE, database_url], env=environment, check=True, timeout=60)
    with psycopg.connect(database_url) as database:
        events = database.execute("SELECT fields->>'state', fields->'values' FROM order_events")
        values = ["NaN", "Infinity", "-Infinity", {"a\ufffd": "b\ufffd"}, "ff"]
        assert events.fetchall() == [("paid", values)]


def test_consumer_passes_a_loss_and_reports_it_until_it_is_deleted(private_servers, database_url):
    addresses = [server["address"] for server in private_servers]
    environment = {**os.environ, "STAMPEDE_CLUSTER": ",".join(addresses)}
    creation = [BINARY, "feed", "create", "postgres", "--table=orders", "--max-bytes=1MiB"]
    subprocess.run(creation, env=environment, check=True)

    def run_consumer():
        command = [sys.executable, EXAMPLE, database_url]
        return subprocess.run(command, env=environment, check=False, timeout=60).returncode

    with (
        stampede.Client(addresses) as client,
        psycopg.connect(database_url, autocommit=True) as database,
    ):
        # A partition may exceed its share by 64 MiB.
        large_order = stampede.Transaction().put("orders", "ada", "1", row={"note": 10**6 * "x"})
        for _ in range(80):
            client.execute(large_order, until_settled=True)
        assert run_consumer() == 1
        client.execute(stampede.Transaction().put("orders", "ada", "2", row={}), until_settled=True)
        assert run_consumer() == 1
        later_events = database.execute("SELECT count(*) FROM order_events WHERE order_id = '2'")
        assert later_events.fetchone() == (1,)
        database.execute("DELETE FROM feed_losses")
        assert run_consumer() == 0


def test_change_of_a_later_cluster_is_no_repeat_despite_its_lower_position(database_url):
    example = runpy.run_path(str(EXAMPLE))

    def create_page(data_loss_count, commit_time):
        position = 2**127 | data_loss_count << 96 | commit_time << 32
        fields = {"key": b"ada", "sort_key": b"", "kind": "write", "row": {}, "partition": 0}
        change = SimpleNamespace(**fields, position=position, commit_time_us=commit_time)
        return SimpleNamespace(lost_count=0, changes=[change])

    with psycopg.connect(database_url, autocommit=True) as database:
        database.execute(example["SCHEMA"])
        for page in [create_page(1, 10), create_page(0, 9), create_page(0, 11), create_page(0, 11)]:
            example["store_page"](database, "postgres", page)
        times = database.execute("SELECT commit_time_us FROM order_events ORDER BY event_id")
        assert times.fetchall() == [(10,), (11,)]
