"""`promote` succeeds while the source serves, if the source is cut off from the command and the following process.
Both clusters then sell the last unit. With --control no link is cut. It needs its own network namespace.
"""

import subprocess

from cluster_support import (
    IS_CONTROL,
    Cluster,
    get_outcome,
    run_reproduction,
    spawn_process,
    wait_until,
)

REMOTE_GROUP_ID = 4242
SALE = [
    {
        "op": "update",
        "table": "stock",
        "key": "lamp",
        "add": {"available": -1},
        "if": [{"field": "available", "gte": 1}],
    }
]


def main():
    source, standby = (Cluster(partition_count=2).create_cluster() for _ in range(2))
    source.put_row("stock", "lamp", {"available": 1})
    command = standby.build_command("standby", "--source", source.get_connection_string())
    spawn_process(command, stderr=subprocess.DEVNULL, group=REMOTE_GROUP_ID)
    assert wait_until(
        lambda: "following" in standby.run_command("standby", "status").stdout, 40, 0.2
    )
    if not IS_CONTROL:
        ports = ",".join(address.rpartition(":")[2] for address in source.addresses.values())
        rule = f"meta skgid {REMOTE_GROUP_ID} tcp dport {{ {ports} }} drop"
        rules = (
            f"table ip fault {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
        )
        subprocess.run(["nft", rules], check=True)
    # The first attempt can still see the last batch advance the cut.
    for _ in range(3):
        promotion = spawn_process(
            standby.build_command("standby", "promote"), group=REMOTE_GROUP_ID
        )
        if promotion.wait(60) == 0:
            break
    else:
        return False, "promote was refused"
    outcomes = [get_outcome(cluster.settle_transaction(SALE)) for cluster in (source, standby)]
    assert "invalid_request" not in outcomes, outcomes
    return outcomes == [
        "committed"
    ] * 2, f"promote exited with 0, and the two sales of the last unit are {outcomes}"


run_reproduction(main)
