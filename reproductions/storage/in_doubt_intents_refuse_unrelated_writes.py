"""In-doubt intents of an unavailable home make a healthy partition refuse writes to unrelated rows.

`--control` stops the load before the same two servers are killed, so no intent is in doubt.
"""

import asyncio
import collections
import json
import os

import stampede
from storage_support import IS_CONTROL, Cluster, require_condition, run_test

ROW_BYTES, LOOP_COUNT, PROBE_ROW_BYTES = (
    int(os.environ.get("ROW_BYTES", 500_000)),
    int(os.environ.get("LOOP_COUNT", 1000)),
    20_000,
)


async def run_load(cluster):
    def get_json(path):
        return json.loads(cluster.send_request(1, "GET", path)[1])

    keys = {get_json(f"/v1/locate?key=k{index}")["partition"]: f"k{index}" for index in range(200)}
    partitions = get_json("/v1/cluster")["partitions"]
    members = {
        entry["id"]: sorted(entry["replicas"], key=lambda server: server != entry["primary"])
        for entry in partitions
        if entry["id"] in keys
    }
    for home in members:
        killed = members[home][:2]
        healthy = [
            partition
            for partition, servers in members.items()
            if servers[0] not in killed and len(set(servers) - set(killed)) >= 2
        ]
        if len(healthy) >= 2:
            break
    participant, other_home = healthy[:2]
    async with stampede.AsyncClient(list(map(cluster.get_address, cluster.indexes))) as client:

        async def execute_transaction(transaction, timeout):
            try:
                await client.execute(transaction, timeout=timeout)
                return "committed"
            except stampede.StampedeError as error:
                return (
                    f"{error.code}: {str(error)[:70]}" if error.code == "overloaded" else error.code
                )

        def create_probe():
            return (
                stampede.Transaction()
                .update("accounts", keys[other_home], add={"n": 1})
                .update("profiles", keys[participant], add={"n": 1})
            )

        await client.execute(
            stampede.Transaction().put(
                "documents", keys[participant], row={"state": "open", "text": "x" * ROW_BYTES}
            )
        )
        await client.execute(
            stampede.Transaction().put(
                "profiles", keys[participant], row={"text": "x" * PROBE_ROW_BYTES}
            )
        )
        require_condition(
            await execute_transaction(create_probe(), 2) == "committed",
            "the probe fails before the fault",
        )
        codes, is_running = collections.Counter(), True

        async def run_updates(index):
            while is_running:
                codes[
                    await execute_transaction(
                        stampede.Transaction()
                        .update("counters", keys[home], str(index), add={"n": 1})
                        .check(
                            "documents",
                            keys[participant],
                            conditions=[{"field": "state", "eq": "open"}],
                        ),
                        3,
                    )
                ] += 1

        load = asyncio.gather(*map(run_updates, range(LOOP_COUNT)))
        await asyncio.sleep(float(os.environ.get("LOAD_S", 1)))
        if IS_CONTROL:
            is_running = False
            await load
            await asyncio.sleep(2)
        await asyncio.to_thread(cluster.stop_servers, killed)
        await asyncio.sleep(0.5)
        is_running = False
        await load
        print("load:", dict(codes))
        await asyncio.sleep(4)
        outcomes = []
        for _ in range(5):
            outcomes.append(await execute_transaction(create_probe(), 1))
            await asyncio.sleep(0.5)
        local_outcome = await execute_transaction(
            stampede.Transaction().update("profiles", keys[participant], add={"n": 1}), 1
        )
        return (
            "committed" not in outcomes,
            f"unrelated transactions on the idle cluster: {dict(collections.Counter(outcomes))}; the same row alone: {local_outcome}",
        )


def test_outage():
    with Cluster(server_count=5) as cluster:
        cluster.start_cluster()
        cluster.run_command("balance", "pause")
        return asyncio.run(run_load(cluster))


run_test(test_outage)
