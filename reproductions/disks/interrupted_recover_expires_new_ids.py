"""After an interrupted and repeated `recover --accept-data-loss`, new transactions have the status `expired`.

With --control, the first command is not interrupted.
"""

import os
import shutil
import subprocess
import time

import stampede
from storage_support import BINARY, IS_CONTROL, Cluster, require_condition, run_test, wait_until

PARTITION_COUNT, QUERY_COUNT, DELAY_S = 2, 20, 20


def query_new_ids(addresses):
    """Returns the status of transactions that get an id now and are never sent, as if the request were lost."""
    statuses = []
    with stampede.Client(addresses) as client:
        for index in range(QUERY_COUNT):
            transaction = stampede.Transaction()
            transaction.put("orders", f"new-{index}", row={"total": index})
            statuses.append(
                client.get_status(transaction_id=client.prepare(transaction).transaction_id).status
            )
    return statuses


def check_repetition():
    with Cluster(3, PARTITION_COUNT, memory_limit="700MiB") as cluster:
        cluster.start_cluster()
        addresses = ",".join(map(cluster.get_address, cluster.indexes))
        with stampede.Client(addresses) as client:
            for index in range(300):
                transaction = stampede.Transaction()
                transaction.put("rows", f"key-{index}", row={"bytes": os.urandom(400_000)})
                client.execute(
                    transaction, idempotency_key=client.generate_key(), until_settled=True
                )
        cluster.stop_servers([2, 3])
        for index in (2, 3):
            shutil.rmtree(cluster.get_data_directory(index))
            cluster.start_server(index)
        time.sleep(2)
        command = [BINARY, "recover", "--accept-data-loss", "--yes", "--cluster", addresses]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def has_elected():
            return cluster.read_log(1).count("forced recovery") > PARTITION_COUNT

        require_condition(
            wait_until(has_elected, 40, 0.002),
            "recover forced no election of every partition in 40 s",
        )
        if not IS_CONTROL:
            require_condition(process.poll() is None, "recover ended before the interruption")
            process.terminate()
        process.wait(60)
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        require_condition(
            result.returncode == 0, f"the repeated recover failed: {result.stdout} {result.stderr}"
        )
        require_condition(
            cluster.wait_until_ready(30), "/readyz was not 200 within 30 s of recover"
        )
        time.sleep(DELAY_S)
        expired_count = query_new_ids(addresses).count("expired")
        return expired_count > 0, (
            f"{expired_count} of {QUERY_COUNT} ids that were issued {DELAY_S} s after the repeated recover are expired; "
            f"it exited with 0 and printed {result.stdout.strip()!r}"
        )


run_test(check_repetition)
