"""One server's wall clock is an hour ahead for 2 s. Later, `switchover` fences the source although the following process
is dead, and fails, so neither cluster serves. With --control no clock changes.
"""

import time

from cluster_support import IS_CONTROL, Cluster, get_outcome, run_reproduction, start_standby


def main():
    source = Cluster(name="5e1f09c3")
    source.set_clock_offset(3, 0)
    source.create_cluster()
    standby = Cluster(name="5e1f09c3").create_cluster()
    follower = start_standby(source, standby)
    if not IS_CONTROL:
        source.set_clock_offset(3, 3600)
    time.sleep(2)
    source.set_clock_offset(3, 0)
    time.sleep(4)
    follower.kill()
    time.sleep(2)
    source.put_row("orders", "first", {"quantity": 1})

    switchover = standby.run_command(
        "standby", "switchover", "--source", source.get_connection_string()
    )
    print(switchover.stdout, switchover.stderr)
    write = [{"op": "put", "table": "orders", "key": "second", "row": {"quantity": 1}}]
    outcomes = [
        get_outcome(cluster.settle_transaction(write, timeout_s=3)) for cluster in (source, standby)
    ]
    return "committed" not in outcomes, (
        f"switchover exited with {switchover.returncode}; a write is then {outcomes[0]} on the source and "
        f"{outcomes[1]} on the standby, so {outcomes.count('committed')} of 2 clusters serve"
    )


run_reproduction(main)
