"""With one wall clock, `export --as-of T` holds a payment that was sent after T, and lacks its earlier order.

Server 1 is repeatedly paused for 40 ms, which causes no failover. Each order commits on server 2. After its
acknowledgement, another client sends the payment to server 1. Any descheduling of the server has the same effect, so
--control keeps the pauses and sends both from one client, whose requests carry its highest timestamp.
"""

import asyncio
import itertools
import json
import random
import signal
import subprocess
import time
from datetime import UTC, datetime, timedelta

import stampede
from harness import (
    BINARY,
    IS_CONTROL,
    Cluster,
    run_reproduction,
    spawn_process,
    wait_until,
)

PAUSE_S, MIN_LAG_US, SESSION_COUNT = 0.04, 20_000, 4
MAX_DURATION_S = 20 if IS_CONTROL else 90
EPOCH = datetime.fromtimestamp(0, UTC)


async def write_row(client, table, key, index):
    """Returns the time of the request and the commit time, in microseconds since 1970."""
    transaction = stampede.Transaction()
    transaction.put(table, key, str(index), row={"time": stampede.COMMIT_TIME})
    transaction.get(table, key, str(index))
    send_time_us = time.time_ns() // 1000
    return send_time_us, (await client.execute(transaction)).get_row(1)["time"]


async def run_trials(cluster, payment_key, order_key):
    """Returns the trial count, and the lag, the commit time and the index of each payment that precedes its order."""
    inversions, indexes, deadline = [], itertools.count(), time.monotonic() + MAX_DURATION_S

    def is_running():
        return time.monotonic() < deadline and not any(
            lag_us > MIN_LAG_US for lag_us, *_ in inversions
        )

    def pause_server():
        while is_running():
            time.sleep(random.uniform(0.01, 0.02))
            cluster.signal_servers(signal.SIGSTOP, 1)
            time.sleep(PAUSE_S)
            cluster.signal_servers(signal.SIGCONT, 1)

    async def pay_order(client, index, order_time_us):
        send_time_us, payment_time_us = await write_row(client, "payments", payment_key, index)
        if payment_time_us < order_time_us:
            inversions.append((send_time_us - payment_time_us, payment_time_us, index))

    async def run_session(shop, payments, tasks):
        while is_running():
            index = next(indexes)
            _, order_time_us = await write_row(shop, "orders", order_key, index)
            tasks.create_task(pay_order(payments, index, order_time_us))

    seeds = cluster.get_seeds()
    async with (
        stampede.AsyncClient(seeds) as shop,
        stampede.AsyncClient(seeds) as payments,
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(asyncio.to_thread(pause_server))
        for _ in range(SESSION_COUNT):
            tasks.create_task(run_session(shop, shop if IS_CONTROL else payments, tasks))
    return next(indexes), sorted(inversions, reverse=True)


def main():
    cluster = Cluster(partition_count=2).create_cluster()
    for partition in (0, 1):
        cluster.check_command("migrate", partition, "--to", partition + 1, "--pin")
    directory = cluster.directory / "backup"
    spawn_process(
        cluster.build_command("backup", "--follow", "--output", directory),
        stderr=subprocess.DEVNULL,
    )

    def export_rows(time_us=None):
        """Returns the table and the sort key of each row at time_us, once the backup has that time."""
        command, results = [BINARY, "export", "--input", directory], []
        if time_us:
            command += ["--as-of", (EPOCH + timedelta(microseconds=time_us)).isoformat()]

        def try_export():
            results.append(subprocess.run(command, capture_output=True, timeout=30))
            return results[-1].returncode == 0

        assert wait_until(try_export, 20), f"the export failed: {results[-1].stderr}"
        rows = map(json.loads, results[-1].stdout.splitlines())
        return {(row["table"], row.get("sort_key")) for row in rows}

    export_rows()
    trial_count, inversions = asyncio.run(
        run_trials(cluster, cluster.find_key(0), cluster.find_key(1))
    )
    wrong_count = 0
    for lag_us, payment_time_us, index in inversions[:3]:
        rows = export_rows(payment_time_us + 1)
        has_order, has_payment = (("orders", str(index)) in rows, ("payments", str(index)) in rows)
        wrong_count += has_payment and not has_order
        print(
            f"payment {index} has a commit time {lag_us / 1000:.1f} ms before it was sent; "
            f"export at that time: has_payment={has_payment}, has_order={has_order}"
        )
    return wrong_count > 0, (
        f"{len(inversions)} of {trial_count} payments have an earlier commit time than their order, "
        f"and {wrong_count} of {len(inversions[:3])} exports at such a time hold the payment without the order"
    )


run_reproduction(main)
