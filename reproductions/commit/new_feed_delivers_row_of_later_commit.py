"""A feed that is created under load delivers a change with the row and version of a later transaction.

Checkouts add to four stock rows, some alone and some with a row of another partition. The feed `old` exists throughout.
The feed `new` of the same table is created, read and deleted repeatedly. A change of one transaction must be equal in both.
With --control, the checkouts pause while `feed create` runs.
"""

import asyncio
import random
import time

import stampede
from recovery_support import IS_CONTROL, Cluster, run_reproduction

SESSION_COUNT, ITEM_COUNT, MAX_CREATION_COUNT, MAX_DURATION_S = 32, 4, 60, 80


async def read_changes(client, name, cursor, changes):
    """Adds the changes of feed `name` to `changes` until a page is empty. Returns the cursor."""
    while True:
        page = await client.read_feed(name, cursor)
        cursor = page.cursor
        changes.update({(change.transaction_id, change.key): change for change in page.changes})
        if not page.changes:
            return cursor


async def run_checkout(client, shopper):
    checkout = stampede.Transaction()
    for index in random.sample(range(ITEM_COUNT), random.choice([1, 2])):
        checkout.update("stock", f"item-{index}", add={"available": -random.randint(1, 9)})
    await client.execute(checkout.update("carts", shopper, add={"count": 1}))


async def run_load(client, duration_s, task=None):
    """Runs checkouts for duration_s, and then until `task` is done."""
    deadline = time.monotonic() + duration_s

    async def run_session(shopper):
        while time.monotonic() < deadline or (task and not task.done()):
            await run_checkout(client, shopper)

    await asyncio.gather(*(run_session(f"shopper-{index}") for index in range(SESSION_COUNT)))


async def compare_feeds(cluster):
    def run_feed_command(*arguments):
        return asyncio.to_thread(cluster.check_command, "feed", *arguments)

    async def create_new_feed():
        await asyncio.sleep(0.05)
        await run_feed_command("create", "new", "--table", "stock")

    deadline, old_cursor = time.monotonic() + MAX_DURATION_S, None
    creation_count = change_count = difference_count = 0
    async with stampede.AsyncClient(cluster.get_seeds(), timeout=20) as client:
        for index in range(ITEM_COUNT):
            row = {"available": 10**9}
            await client.execute(stampede.Transaction().put("stock", f"item-{index}", row=row))
        await run_feed_command("create", "old", "--table", "stock")
        while creation_count < MAX_CREATION_COUNT and time.monotonic() < deadline:
            creation = asyncio.create_task(create_new_feed())
            if IS_CONTROL:
                await creation
            await run_load(client, 0.1, creation)
            await creation
            old_changes, new_changes = {}, {}
            old_cursor = await read_changes(client, "old", old_cursor, old_changes)
            await read_changes(client, "new", None, new_changes)
            await run_feed_command("delete", "new")
            creation_count += 1
            change_count += len(new_changes)
            for identity, new in new_changes.items():
                old = old_changes.get(identity) if new.transaction_id else None
                if old and (old.row, old.version) != (new.row, new.version):
                    difference_count += 1
                    print(
                        f"transaction {new.transaction_id}, {new.key}: feed old has {old.row} with "
                        f"version {old.version}, feed new has {new.row} with version {new.version}"
                    )
    return difference_count > 0, (
        f"{difference_count} of {change_count} changes differed between the two feeds, "
        f"in {creation_count} creations"
    )


def main():
    cluster = Cluster(server_count=3, partition_count=12).create_cluster()
    return asyncio.run(compare_feeds(cluster))


run_reproduction(main)
