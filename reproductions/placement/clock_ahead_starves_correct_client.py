"""A client whose clock is 10 s ahead reads two unrelated rows once, and exits. A client with a correct clock then starves.

That client updates two hot rows, and two more correct clients join a second later. --control corrects the reader's clock. Needs `faketime`.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from collections import Counter

import stampede
from operator_support import IS_CONTROL, run_scenario

TASK_COUNT = 8


async def run_client(addresses, duration_s, *keys):
    counts, end_time = Counter(), time.monotonic() + float(duration_s)
    transaction = stampede.Transaction()
    for key in keys:
        transaction.update("stock", key, set={"buyer": os.getpid()}, add={"sold": 1})

    async def run_updates(client):
        while (start_time := time.monotonic()) < end_time:
            try:
                await client.execute(transaction)
                counts["committed"] += 1
            except stampede.StampedeError as error:
                counts[error.code] += 1
            counts["longest_ms"] = max(
                counts["longest_ms"], round(1000 * (time.monotonic() - start_time))
            )

    async with stampede.AsyncClient(addresses) as client:
        for ordered_keys in (keys, keys[::-1]):
            await client.execute(
                stampede.Transaction().get("prices", ordered_keys[0]).get("prices", ordered_keys[1])
            )
        await asyncio.gather(*(run_updates(client) for _ in range(TASK_COUNT)))
    print(json.dumps(counts))


def check_fairness(site):
    servers = site.create_cluster([1, 2, 3], 4)
    keys = list({servers[0].locate_key(f"k{index}"): f"k{index}" for index in range(20)}.values())[
        :2
    ]

    def spawn_client(offset, duration_s):
        command = [
            "faketime",
            "-f",
            offset,
            sys.executable,
            __file__,
            "--client",
            servers[0].address,
            str(duration_s),
            *keys,
        ]
        site.processes.append(
            subprocess.Popen(
                command,
                env=dict(os.environ, FAKETIME_DONT_FAKE_MONOTONIC="1"),
                stdout=subprocess.PIPE,
            )
        )
        return site.processes[-1]

    assert spawn_client("+0s" if IS_CONTROL else "+10s", 0).wait(10) == 0
    processes = [spawn_client("+0s", 8)]
    time.sleep(1)
    processes += [spawn_client("+0s", 7) for _ in range(2)]
    results = [json.loads(process.communicate(timeout=30)[0]) for process in processes]
    return max(
        result["longest_ms"] for result in results
    ) > 3000, f"clients with correct clocks: {results}"


if "--client" in sys.argv:
    asyncio.run(run_client(*sys.argv[2:]))
else:
    run_scenario(check_fairness)
