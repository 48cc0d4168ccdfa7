"""After most rows are deleted, the freed memory counts against the capacity, so a dead server is never repaired.

--control writes only the rows that remain.
"""

import os
import time

import stampede
from operator_support import IS_CONTROL, log_message, run_scenario, summarize_status, wait_until

ROW_COUNT, BATCH_ROW_COUNT, KEPT_ROW_INTERVAL = 235_000, 200, 5


def check_repair(site):
    servers = site.create_cluster(range(1, 5), 64, memory_limit="256MiB", durability="memory")
    client = stampede.Client(servers[0].address)

    def write_rows(indexes, is_deletion=False):
        for start in range(0, len(indexes), BATCH_ROW_COUNT):
            transaction = stampede.Transaction()
            for index in indexes[start : start + BATCH_ROW_COUNT]:
                transaction.delete("carts", str(index)) if is_deletion else transaction.put(
                    "carts", str(index), row={"v": os.urandom(900)}
                )
            client.execute(transaction)

    write_rows(range(0, ROW_COUNT, KEPT_ROW_INTERVAL if IS_CONTROL else 1))
    if not IS_CONTROL:
        write_rows(
            [index for index in range(ROW_COUNT) if index % KEPT_ROW_INTERVAL], is_deletion=True
        )
    log_message("killing server 4")
    servers.pop().kill_process()
    time.sleep(5)
    is_repaired = wait_until(servers[0].is_ready, 40, 0.5)
    status = site.get_status(servers)
    log_message(summarize_status(status))
    degraded_count = sum(partition["state"] == "degraded" for partition in status["partitions"])
    sizes_mib = [server["byte_count"] >> 20 for server in status["servers"][:3]]
    return (
        not is_repaired,
        f"{degraded_count} of 64 partitions are degraded; the servers hold {sizes_mib} MiB, with a limit of 256 MiB",
    )


run_scenario(check_repair)
