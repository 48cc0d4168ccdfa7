"""One valid transaction over two partitions ends `stampede standby`, and every restart of it fails too.

--control updates 1,500 rows instead of 2,200.
"""

import json
import os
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

ROW_COUNT, ROW_BYTES = 1500 if IS_CONTROL else 2200, 4000
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", 30))


def get_cut_ns(standby):
    return int(json.loads(standby.check_command("standby", "status", "--json"))["cut"] or 0)


def main():
    source, standby = (Cluster(partition_count=4).create_cluster() for _ in range(2))
    client = stampede.Client(source.get_seeds())
    seller, administrator = source.find_key(1, "seller"), source.find_key(2, "administrator")
    for start in range(0, ROW_COUNT, 100):
        batch = Transaction()
        for index in range(start, start + 100):
            batch.put(
                "products", seller, f"{index:05}", row={"price": 10, "description": "x" * ROW_BYTES}
            )
        client.execute(batch, until_settled=True)
    log_path = create_directory() / "standby.log"

    def start_follower():
        with open(log_path, "a") as log_file:
            return spawn_process(
                standby.build_command("standby", "--source", source.get_seeds()),
                stdout=log_file,
                stderr=log_file,
            )

    follower, start_ns = start_follower(), time.time_ns()
    assert wait_until(lambda: get_cut_ns(standby) > start_ns, 30), (
        f"the standby has no cut: {log_path.read_text()[-500:]}"
    )

    # The audit row is the largest operation, so its partition is the home, and the products are in an intent.
    repricing = Transaction().put("audit", administrator, row={"reason": "x" * 200})
    for index in range(ROW_COUNT):
        repricing.update("products", seller, f"{index:05}", set={"price": 9})
    with stampede.Client(source.get_seeds()) as new_client:
        new_client.execute(repricing, until_settled=True)
    commit_ns, exit_codes, deadline = time.time_ns(), [], time.monotonic() + OBSERVATION_S
    while get_cut_ns(standby) < commit_ns and time.monotonic() < deadline:
        client.execute(Transaction().update("orders", seller, add={"count": 1}), until_settled=True)
        if follower.poll() is not None:
            exit_codes.append(follower.returncode)
            follower = start_follower()
        time.sleep(0.5)
    print("\n".join(log_path.read_text().splitlines()[-3:]))
    print(standby.check_command("standby", "status"))
    is_stuck = get_cut_ns(standby) < commit_ns
    return is_stuck or bool(exit_codes), (
        f"after one transaction on {ROW_COUNT} rows of {ROW_BYTES} bytes, the follower exited {len(exit_codes)} times "
        f"(codes {sorted(set(exit_codes))}), and the cut is {(time.time_ns() - get_cut_ns(standby)) / 1e9:.1f} s old"
    )


run_reproduction(main)
