"""If 16 large transactions commit together, the standby stops following, and cannot be promoted.

A pause of their home's server makes that certain. --control runs the same transactions one at a time.
"""

import contextlib
import json
import re
import signal
import threading
import time

import stampede
from copy_support import (
    IS_CONTROL,
    Cluster,
    create_directory,
    run_reproduction,
    spawn_process,
    wait_until,
)
from stampede import Transaction

TRANSACTION_COUNT, ROW_COUNT, ROW_BYTES, PAUSE_S, OBSERVATION_S = 16, 1900, 4000, 3, 25
SERVER_ARGUMENTS = ("--memory-limit", "1500MiB", "--durability", "memory")


def get_cut_ns(standby):
    result = standby.run_command("standby", "status", "--json")
    return int(json.loads(result.stdout)["cut"] or 0) if result.returncode == 0 else 0


def count_intents(cluster, server_id):
    metrics = cluster.send_request("GET", "/metrics", server_id=server_id)[1].decode()
    return int(float(re.search(r"^stampede_intents (\S+)", metrics, re.MULTILINE)[1]))


def main():
    source = Cluster(
        partition_count=2, server_arguments=(*SERVER_ARGUMENTS, "--failure-timeout-ms", "5000")
    ).create_cluster()
    standby = Cluster(partition_count=2, server_arguments=SERVER_ARGUMENTS).create_cluster()
    for partition, server_id in enumerate([1, 3]):
        source.check_command("migrate", partition, "--to", server_id, "--pin")
    seller, administrator = (source.find_key(partition) for partition in range(2))
    client = stampede.Client(source.get_seeds())
    for start in range(0, TRANSACTION_COUNT * ROW_COUNT, 100):
        batch = Transaction()
        for index in range(start, start + 100):
            batch.put(
                "products", seller, f"{index:05}", row={"price": 10, "description": "x" * ROW_BYTES}
            )
        client.execute(batch, until_settled=True)
    log_path = create_directory() / "standby.log"
    with open(log_path, "w") as log_file:
        spawn_process(
            standby.build_command("standby", "--source", source.get_seeds()),
            stdout=log_file,
            stderr=log_file,
        )
    start_ns = time.time_ns()
    assert wait_until(lambda: get_cut_ns(standby) > start_ns, 40), (
        f"the standby has no cut: {log_path.read_text()[-500:]}"
    )
    time.sleep(3)
    barrier, serial_lock = threading.Barrier(TRANSACTION_COUNT + 1), threading.Lock()

    def change_prices(number):
        # The audit row is the largest operation, so its partition is the home.
        repricing = Transaction().put(
            "audit", administrator, str(number), row={"reason": "x" * 200}
        )
        for index in range(number * ROW_COUNT, (number + 1) * ROW_COUNT):
            repricing.update("products", seller, f"{index:05}", set={"price": 9})
        with stampede.Client(source.get_seeds()) as own_client:
            barrier.wait()
            with serial_lock if IS_CONTROL else contextlib.nullcontext():
                own_client.execute(repricing, timeout=30)

    for delay_s in (0.04, 0.02, 0.06, 0.04, 0.1):
        threads = [
            threading.Thread(target=change_prices, args=(number,))
            for number in range(TRANSACTION_COUNT)
        ]
        [thread.start() for thread in threads]
        barrier.wait()
        if not IS_CONTROL:
            # By then the home should have sent its `Prepare`s, and decided at most two transactions.
            time.sleep(delay_s)
            source.signal_servers(signal.SIGSTOP, 3)
            time.sleep(PAUSE_S)
            intent_count = count_intents(source, 1)
            source.signal_servers(signal.SIGCONT, 3)
        [thread.join() for thread in threads]
        if IS_CONTROL or intent_count >= 14:
            break
        time.sleep(3)
    else:
        raise AssertionError(f"only {intent_count} intents were pending during the last pause")
    commit_ns = time.time_ns()
    time.sleep(4)
    is_stuck = not wait_until(lambda: get_cut_ns(standby) > commit_ns + 4e9, OBSERVATION_S)
    print(log_path.read_text().splitlines()[-1])
    frame_error_count = sum(
        standby.read_log(server_id).count("exceeds the limit") for server_id in standby.server_ids
    )
    promotion = standby.run_command("standby", "promote")
    print(
        promotion.stdout + promotion.stderr,
        *re.findall(r"frame body of .*", "".join(map(standby.read_log, standby.server_ids)))[:1],
    )
    return is_stuck or promotion.returncode != 0, (
        f"the cut {'stood still' if is_stuck else 'advanced'} after {TRANSACTION_COUNT} transactions on {ROW_COUNT} rows, the standby's servers "
        f"logged {frame_error_count} oversized frames, and promote exited with {promotion.returncode}"
    )


run_reproduction(main)
