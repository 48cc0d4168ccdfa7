"""After a lossy recovery, a feed delivers surviving changes a second time, at higher positions.

--control kills the later survivor while no transaction is in flight.
"""

import contextlib
import random
import threading
import time
import uuid

import stampede
from copy_support import IS_CONTROL, Cluster, run_reproduction, wait_until
from stampede import Transaction

SESSION_COUNT = 32


class Consumer:
    """Skips repeats by their positions, as the manual describes."""

    def __init__(self):
        self.last_positions, self.positions_by_order = {}, {}

    def read_backlog(self, client):
        page = client.read_feed("orders")
        while page.changes:
            for change in page.changes:
                if change.position > self.last_positions.get(change.partition, 0):
                    self.last_positions[change.partition] = change.position
                    self.positions_by_order.setdefault(
                        (change.key, change.transaction_id), []
                    ).append(change.position)
            page = client.read_feed("orders", page.cursor)


def run_checkouts(client, duration_s):
    deadline = time.monotonic() + duration_s

    def run_session():
        while time.monotonic() < deadline:
            checkout = Transaction().update(
                "stock", f"product-{random.randrange(4)}", add={"sold": 1}
            )
            checkout.insert("orders", uuid.uuid4().hex, row={"state": "paid"})
            with contextlib.suppress(stampede.StampedeError):
                client.execute(checkout)

    threads = [threading.Thread(target=run_session) for _ in range(SESSION_COUNT)]
    [thread.start() for thread in threads]
    return threads


def run_trial():
    cluster, consumer = Cluster().create_cluster(), Consumer()
    cluster.check_command("feed", "create", "orders", "--table", "orders")
    with stampede.Client(cluster.get_seeds()) as client:
        threads = run_checkouts(client, 1.5)
        time.sleep(2.5 if IS_CONTROL else 1)
        cluster.stop_servers(3)
        [thread.join() for thread in threads + run_checkouts(client, 0.5)]
        consumer.read_backlog(client)
    cluster.stop_servers(1, 2)
    cluster.erase_disks(1, 2)
    cluster.start_servers()
    cluster.wait_until_ready(path="/healthz")

    def has_recovered():
        return cluster.run_command("recover", "--accept-data-loss", "--yes").returncode == 0

    assert wait_until(has_recovered, 60), "recover failed"
    with stampede.Client(cluster.get_seeds()) as client:
        surviving_count = len(list(client.scan_table("orders")))
        client.resume_feed("orders")
        consumer.read_backlog(client)
    cluster.destroy_cluster()
    repeats = {
        order: positions
        for order, positions in consumer.positions_by_order.items()
        if len(positions) > 1
    }
    for (key, transaction_id), positions in list(repeats.items())[:1]:
        print(
            f"the insert of {key.decode()} by {transaction_id} arrived at positions {', '.join(f'{position:x}' for position in positions)}"
        )
    return len(repeats), surviving_count


def main():
    repeat_counts, surviving_counts = zip(*[run_trial() for _ in range(3)])
    return sum(repeat_counts) > 0, (
        f"in 3 recoveries, {list(repeat_counts)} of {list(surviving_counts)} surviving orders were processed twice by a consumer that skips repeated positions"
    )


run_reproduction(main)
